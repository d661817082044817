//! A whole cluster on this machine, with three members of etcd and S3.

use std::fs;
use std::net::Ipv4Addr;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use parking_lot::Mutex;
use silt_base::{Error, Result};
use tempfile::TempDir;

use super::node::{Kind, Node};
use super::{disk, etcd, network, run};
use crate::workload::Target;

/// The acceptors of one timeline.
pub const MEMBERS: u8 = 3;
/// A variable of the same name wins over each.
const SETTINGS: &str = include_str!("../../settings.env");
/// Every node has an address of its own, so all use the same ports.
pub const PEER_PORT: u16 = 7000;
pub const PUBLIC_PORT: u16 = 7001;
const FIRST_GROUP: u32 = 61_000;
const START_POLLS: u32 = 120;
const START_POLL_PAUSE: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, clap::Args)]
pub struct Layout {
    /// With more than three, logs move off those that are drained or stay away
    #[arg(long, default_value_t = MEMBERS, value_parser = clap::value_parser!(u8).range(3..=9))]
    acceptors: u8,
    /// Do without TLS, so that the gateway hands its clients' sockets to compute hosts
    #[arg(long)]
    plaintext: bool,
    /// Use a directory as object storage instead of S3, which can then lose its mount
    #[arg(long)]
    pub object_directory: bool,
    /// Adds a gateway, so that one can be restarted
    #[arg(skip)]
    pub is_for_upgrade: bool,
}

impl Layout {
    fn counts(self) -> [(Kind, u8); 7] {
        [
            (Kind::Objects, 1),
            (Kind::Etcd, 3),
            (Kind::Controller, 2),
            (Kind::Acceptor, self.acceptors),
            (Kind::Pageserver, 3),
            (Kind::Compute, 2),
            (Kind::Gateway, 1 + u8::from(self.is_for_upgrade)),
        ]
    }
}

pub struct Cluster {
    pub nodes: Vec<Node>,
    pub target: Target,
    pub layout: Layout,
    /// The `silt` that the operator runs, whichever the nodes do.
    pub command_line: PathBuf,
    /// Whether it has a network and mounts of its own, which some faults need.
    pub is_isolated: bool,
    _root: TempDir,
}

impl Cluster {
    /// Starts Silt's nodes on `silt`, and keeps all logs in `out`. `programs` is the folder of this
    /// checkout's `silt` and `silt-test-s3`.
    pub async fn start(
        silt: &Path,
        programs: &Path,
        out: &Path,
        layout: Layout,
        is_isolated: bool,
    ) -> Result<Self> {
        let root = tempfile::Builder::new().prefix("silt-promises-").tempdir()?;
        // Each Postgres runs as a user of its own.
        fs::set_permissions(&root, fs::Permissions::from_mode(0o755))?;
        let mut nodes = lay_out(root.path(), silt, programs, out, layout, is_isolated);
        let scheme = if layout.plaintext { "http" } else { "https" };
        let target = Target {
            url: join(&nodes, Kind::Controller, |it| {
                format!("{scheme}://{}:{PUBLIC_PORT}", it.address)
            }),
            secrets: root.path().join("secrets"),
        };
        let hosts = nodes.iter().map(|node| format!(" --host {}", node.address));
        let init =
            format!("secrets init {}{}", target.secrets.display(), hosts.collect::<String>());
        run(silt, &init).await?;
        configure(&mut nodes, &target, layout);
        if is_isolated {
            network::prepare(&nodes).await?;
        }
        for node in &nodes {
            disk::prepare(node, is_isolated)?;
            node.start()?;
        }
        let command_line = programs.join("silt");
        let cluster = Self { nodes, target, layout, command_line, is_isolated, _root: root };
        cluster.until_up().await?;
        Ok(cluster)
    }

    pub fn of(&self, kind: Kind) -> impl Iterator<Item = &Node> {
        self.nodes.iter().filter(move |node| node.kind == kind)
    }

    /// The nodes that are Silt's.
    pub fn ours(&self) -> impl Iterator<Item = &Node> {
        self.nodes.iter().filter(|node| !matches!(node.kind, Kind::Objects | Kind::Etcd))
    }

    pub async fn stop(self) {
        for node in &self.nodes {
            node.kill().await;
            node.forget_the_boot();
            let _ = disk::until_unmounted(node).await;
            disk::release(node);
        }
    }

    pub async fn until_up(&self) -> Result<()> {
        let api = self.target.api()?;
        let wanted = self.ours().count();
        for _ in 0..START_POLLS {
            let nodes = api.nodes().await.unwrap_or_default();
            if nodes.iter().filter(|node| node.state == silt_api::NodeState::Up).count() == wanted {
                return Ok(());
            }
            tokio::time::sleep(START_POLL_PAUSE).await;
        }
        Err(Error::unavailable("the cluster did not start: see its logs"))
    }
}

fn lay_out(
    root: &Path,
    silt: &Path,
    programs: &Path,
    out: &Path,
    layout: Layout,
    is_isolated: bool,
) -> Vec<Node> {
    let [second, third] = [(); 2].map(|()| rand::random_range(1..255));
    let members =
        layout.counts().into_iter().flat_map(|(kind, count)| (1..=count).map(move |n| (kind, n)));
    let nodes = members.zip(1..).map(|((kind, number), host)| {
        let name = format!("{kind:?}-{number}").to_lowercase();
        Node {
            kind,
            address: Ipv4Addr::new(127, second, third, host),
            group: is_isolated.then_some(FIRST_GROUP + u32::from(host)),
            has_own_session: is_isolated && layout.is_for_upgrade,
            disk: root.join(&name),
            log: out.join(format!("{name}.log")),
            program: Mutex::new(match kind {
                Kind::Objects => programs.join("silt-test-s3"),
                Kind::Etcd => "etcd".into(),
                _ => silt.into(),
            }),
            name,
            arguments: Vec::new(),
            variables: Vec::new(),
            process: None.into(),
            exits: Vec::new().into(),
            reboots: 0.into(),
        }
    });
    nodes.collect()
}

fn configure(nodes: &mut [Node], target: &Target, layout: Layout) {
    let directory = join(nodes, Kind::Objects, |it| it.dir().display().to_string());
    let object_store = if layout.object_directory { &directory } else { "s3://silt" };
    let store = join(nodes, Kind::Objects, |it| format!("http://{}:{PUBLIC_PORT}", it.address));
    let etcd = join(nodes, Kind::Etcd, |it| format!("http://{}:{PUBLIC_PORT}", it.address));
    let peers = etcd::peers(nodes);
    let controllers = join(nodes, Kind::Controller, |it| format!("{}:{PEER_PORT}", it.address));
    let plaintext = (!target.has_tls()).to_string();
    let mut bugs = std::env::var("SILT_PLANTED_BUG").unwrap_or_default();
    if layout.plaintext {
        // Gateways would end a paused host's sessions before it is replaced, and no fence would be tried.
        bugs += ",frozen-hosts-keep-sessions";
    }
    for node in nodes {
        let (name, dir) = (&node.name, node.dir().display().to_string());
        let [peer, public] =
            [PEER_PORT, PUBLIC_PORT].map(|port| format!("{}:{port}", node.address));
        let line = match node.kind {
            Kind::Objects => format!("{dir} --listen {public}"),
            Kind::Etcd => format!(
                "--name {name} --data-dir {dir} --initial-cluster {peers} \
                 --listen-peer-urls http://{peer} --initial-advertise-peer-urls http://{peer} \
                 --listen-client-urls http://{public} --advertise-client-urls http://{public} \
                 --auto-compaction-retention 1m --experimental-initial-corrupt-check --logger zap"
            ),
            role => format!(
                "serve {} --name {name} --dir {dir} --listen {peer} --controllers {controllers} \
                 --secrets {} --object-store {object_store}",
                format!("{role:?}").to_lowercase(),
                target.secrets.display()
            ),
        };
        node.arguments = line.split_whitespace().map(str::to_owned).collect();
        let settings = SETTINGS.lines().filter_map(|line| line.split_once('='));
        let settings = settings.filter(|(name, _)| std::env::var_os(name).is_none());
        let own = [("SILT_HTTP_LISTEN", &*public), ("SILT_POSTGRES_LISTEN", &*public)];
        let all = settings.chain(silt_test_s3::client_settings(&store)).chain(own);
        let all = all.chain([("SILT_ETCD", &*etcd), ("SILT_PLAINTEXT", &*plaintext)]);
        let all = all.chain([("SILT_PLANTED_BUG", &*bugs)]);
        node.variables = all.map(|(name, value)| (name.to_owned(), value.to_owned())).collect();
    }
}

/// Describes each node of one kind, with commas between.
pub fn join(nodes: &[Node], kind: Kind, describe: impl Fn(&Node) -> String) -> String {
    nodes.iter().filter(|node| node.kind == kind).map(describe).collect::<Vec<_>>().join(",")
}
