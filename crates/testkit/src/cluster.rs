//! A local cluster that lives as long as one test.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Stdio};

use rustix::process::Signal;
use serde_json::Value;
use silt_api::{Client, ClientOptions, NodeState};
use silt_base::Lsn;
use silt_postgres::version_under_test;
use tempfile::TempDir;
use tokio::process::Command;

use crate::files::{forget_boot, temporary_directory, unpack_cluster};
use crate::{
    Etcd, Outcome, S3, Session, files_under, own_loopback, postgres_program, run, send_signal,
    until,
};

const LOG_LINES_SHOWN: usize = 25;

/// Sets up a [`Cluster`].
pub struct Builder {
    settings: BTreeMap<String, String>,
    arguments: String,
    is_distributed: bool,
    has_small_segments: bool,
    archive: Option<PathBuf>,
    absent: Vec<String>,
}

impl Builder {
    /// Runs on etcd, S3 and two controllers, as every test does if `TEST_DISTRIBUTED` is set. The
    /// objects are still files under `objects` in the cluster's directory.
    pub fn distributed(self) -> Self {
        Self { is_distributed: true, ..self }
    }

    /// Never adds etcd, S3 or a second controller, for a test that sets these up or depends on them.
    pub fn embedded(self) -> Self {
        Self { is_distributed: false, ..self }
    }

    /// Starts on the packed directory of an embedded cluster, moved to an address of its own.
    pub fn unpacked_from(self, archive: PathBuf) -> Self {
        Self { archive: Some(archive), ..self.embedded() }
    }

    /// Leaves these nodes of an [unpacked](Self::unpacked_from) cluster stopped.
    pub fn without_starting(self, nodes: &[&str]) -> Self {
        Self { absent: nodes.iter().map(ToString::to_string).collect(), ..self }
    }

    /// Sets one of the nodes' options by its variable, such as `SILT_SCRATCH_LIMIT`.
    pub fn setting(mut self, name: &str, value: impl ToString) -> Self {
        self.settings.insert(name.to_owned(), value.to_string());
        self
    }

    /// Gateways end no session of a paused host, as if they were frozen with its machine. Otherwise a
    /// test of what such a session may still do would pass for that reason alone. Call it after
    /// planting other bugs.
    pub fn keeping_frozen_sessions(self) -> Self {
        self.also_planting("frozen-hosts-keep-sessions")
    }

    /// A call between nodes whose timeout is 10 s or more never times out. Work that waits for such
    /// a call to a frozen node then never ends, so a test needs no clock to notice that wait.
    pub fn with_endless_calls(self) -> Self {
        self.also_planting("long-calls-never-end")
    }

    /// Gives the acceptors' journals segments of the size that they have in production. Other
    /// clusters have the smallest, so that a start writes an eighth of the zeros.
    pub fn with_default_segments(self) -> Self {
        Self { has_small_segments: false, ..self }
    }

    /// Adds a switch to those that are set already.
    pub fn also_planting(self, switch: &str) -> Self {
        const BUGS: &str = "SILT_PLANTED_BUG";
        let others = self.settings.get(BUGS).cloned().or_else(|| std::env::var(BUGS).ok());
        self.setting(BUGS, format!("{},{switch}", others.unwrap_or_default()))
    }

    pub fn without_setting(mut self, name: &str) -> Self {
        self.settings.remove(name);
        self
    }

    /// Adds to the arguments of `silt up`, as in `--acceptors 4`.
    pub fn arguments(mut self, arguments: &str) -> Self {
        self.arguments = format!("{} {arguments}", self.arguments);
        self
    }

    pub async fn start(mut self) -> Cluster {
        let dir = tempfile::Builder::new().prefix("silt-test-").tempdir().unwrap();
        let temporary = temporary_directory();
        // Stops the cluster when its input closes, which happens even if the test is killed.
        let janitor = std::process::Command::new("sh")
            .args(["-c", r#"read _; "$0" down; rm -rf --one-file-system "$1""#])
            .args([&Cluster::binary(), &temporary])
            .env("SILT_DIR", dir.path())
            .stdin(Stdio::piped())
            .stdout(Stdio::null())
            .stderr(Stdio::null())
            .process_group(0)
            .spawn()
            .unwrap();
        let services = self.is_distributed.then(|| (Etcd::start(), S3::start(dir.path())));
        if let Some((etcd, s3)) = &services {
            etcd.until_it_listens().await;
            self = self.arguments("--controllers 2").setting("SILT_ETCD", etcd.url());
            self.settings.extend(s3.settings("objects"));
        }
        if self.has_small_segments {
            self = self.also_planting("small-segments");
        }
        let cluster = Cluster { services, dir, temporary, janitor };

        let address = own_loopback();
        if let Some(archive) = &self.archive {
            let nodes = unpack_cluster(archive, cluster.dir(), address, &self.settings).await;
            if !self.absent.is_empty() {
                for node in nodes.iter().filter(|node| !self.absent.contains(node)) {
                    cluster.start_node(node).await;
                }
                return cluster;
            }
        }
        let up = format!("up --detach --address {address} {}", self.arguments);
        run(cluster.command(&up).envs(self.settings)).await.success();
        cluster
    }
}

/// Three acceptors, two page servers, a controller, a compute host and a gateway. Dropping it stops
/// them and deletes their files, which a failed test keeps if `KEEP_FAILED_CLUSTERS` is set.
pub struct Cluster {
    services: Option<(Etcd, S3)>,
    dir: TempDir,
    /// The `TMPDIR` of the nodes and of commands. The janitor deletes it.
    temporary: PathBuf,
    janitor: Child,
}

impl Cluster {
    pub fn builder() -> Builder {
        let is_distributed = std::env::var_os("TEST_DISTRIBUTED").is_some();
        Builder {
            settings: [("SILT_DEFAULT_POSTGRES".into(), version_under_test().to_string())].into(),
            arguments: String::new(),
            is_distributed,
            has_small_segments: true,
            archive: None,
            absent: Vec::new(),
        }
    }

    pub async fn start() -> Self {
        Self::builder().start().await
    }

    /// For a test that counts the nodes, or needs there to be no second controller.
    pub async fn start_embedded() -> Self {
        Self::builder().embedded().start().await
    }

    /// The `silt` that was built with the running test or program.
    pub fn binary() -> PathBuf {
        let program = std::env::current_exe().unwrap();
        let mut directories = program.ancestors().skip(1);
        directories.find(|directory| !directory.ends_with("deps")).unwrap().join("silt")
    }

    pub fn dir(&self) -> &Path {
        self.dir.path()
    }

    /// The catalog of a [distributed](Builder::distributed) cluster.
    pub fn etcd(&mut self) -> &mut Etcd {
        &mut self.services.as_mut().expect("the cluster is distributed").0
    }

    /// The object storage of a [distributed](Builder::distributed) cluster.
    pub fn s3(&mut self) -> &mut S3 {
        &mut self.services.as_mut().expect("the cluster is distributed").1
    }

    /// `silt` with the words of `line`, aimed at this cluster.
    pub fn command(&self, line: &str) -> Command {
        let mut command = Command::new(Self::binary());
        command.args(line.split_whitespace()).env("SILT_DIR", self.dir());
        command.env("TMPDIR", &self.temporary).env_remove("SILT_URL").env_remove("SILT_TOKEN");
        command
    }

    pub async fn try_silt(&self, line: &str) -> Outcome {
        run(&mut self.command(line)).await
    }

    /// What `silt` prints for a command that must succeed.
    pub async fn silt(&self, line: &str) -> String {
        let outcome = self.try_silt(line).await;
        assert_eq!(outcome.code, Some(0), "silt {line}: {}", outcome.stderr);
        outcome.success()
    }

    pub async fn json(&self, line: &str) -> Value {
        serde_json::from_str(&self.silt(&format!("--json {line}")).await).unwrap()
    }

    /// Every controller's, as `SILT_URL` takes them.
    pub async fn api_urls(&self) -> String {
        self.json("status").await["url"].as_str().unwrap().to_owned()
    }

    /// The first controller's.
    pub async fn api_url(&self) -> String {
        self.api_urls().await.split(',').next().unwrap().to_owned()
    }

    /// The text of a file in the cluster's `secrets`, such as `operator.token`.
    pub fn secret(&self, file: &str) -> String {
        fs::read_to_string(self.dir().join("secrets").join(file)).unwrap()
    }

    /// A client of the HTTP API with the operator's token.
    pub async fn api(&self) -> Client {
        let mut options = ClientOptions::new(&self.api_urls().await);
        options.token = Some(self.secret("operator.token"));
        options.ca_file = Some(self.dir().join("secrets/authority.pem"));
        Client::new(options).unwrap()
    }

    /// `branch` is what `silt url` takes: `shop/main`, `shop/main --admin`, `shop/main --at 0/10`.
    pub async fn url(&self, branch: &str) -> String {
        self.silt(&format!("url {branch}")).await
    }

    pub async fn connect(&self, branch: &str) -> Session {
        Session::connect(&self.url(branch).await).await
    }

    /// Makes a tenant, and connects to its first branch.
    pub async fn create_tenant(&self, name: &str) -> Session {
        self.silt(&format!("tenant create {name}")).await;
        self.connect(&format!("{name}/main")).await
    }

    pub async fn lsn(&self, branch: &str) -> Lsn {
        self.silt(&format!("lsn {branch}")).await.parse().unwrap()
    }

    /// Checks every table and index of a branch's database.
    pub async fn amcheck(&self, branch: &str) {
        let url = self.url(&format!("{branch} --admin")).await;
        let checks = ["--install-missing", "--heapallindexed", "--parent-check", &url];
        assert_eq!(run(postgres_program("pg_amcheck").args(checks)).await.success(), "");
    }

    /// One of the figures in a node's last heartbeat, or zero if it has no such figure.
    pub async fn figure(&self, node: &str, name: &str) -> u64 {
        self.try_figure(node, name).await.unwrap_or(0)
    }

    /// For waiting until a figure is zero, which a node that has not reported it must not satisfy.
    pub async fn try_figure(&self, node: &str, name: &str) -> Option<u64> {
        let nodes = self.api().await.nodes().await.unwrap();
        let node = nodes.iter().find(|it| it.name.as_str() == node).unwrap();
        node.load.get(name).copied()
    }

    /// The files of all tenants in object storage.
    pub fn tenant_objects(&self) -> Vec<PathBuf> {
        files_under(&self.dir().join("objects/tenants"))
    }

    pub fn dir_of(&self, node: &str) -> PathBuf {
        self.dir().join(node)
    }

    pub fn log_of(&self, node: &str) -> String {
        fs::read_to_string(self.dir().join(format!("logs/{node}.log"))).unwrap_or_default()
    }

    pub async fn kill_node(&self, node: &str) {
        self.silt(&format!("node stop {node} --kill")).await;
    }

    /// Kills an acceptor, and takes away what it keeps in its machine's memory.
    pub async fn switch_off(&self, node: &str) {
        self.kill_node(node).await;
        forget_boot(&self.dir_of(node));
    }

    /// Like [`Self::switch_off`], but the acceptor stops in order.
    pub async fn shut_down(&self, node: &str) {
        self.silt(&format!("node stop {node}")).await;
        forget_boot(&self.dir_of(node));
    }

    pub async fn start_node(&self, node: &str) {
        self.silt(&format!("node start {node}")).await;
    }

    pub fn pause_node(&self, node: &str) {
        crate::pause::pause(self.pid_of(node));
    }

    pub fn resume_node(&self, node: &str) {
        send_signal(self.pid_of(node), Signal::CONT);
    }

    /// Pauses a compute host, and waits until `controller-1` counts it as down and cannot reach it.
    pub async fn lose_touch_with_host(&self, host: &str) {
        let api = self.api().await;
        self.pause_node(host);
        // Over an open connection, the controller's orders would wait for the host to resume.
        self.kill_node("controller-1").await;
        self.start_node("controller-1").await;
        until("the host counts as down", async || {
            let nodes = api.nodes().await.unwrap();
            nodes.iter().any(|node| node.name.as_str() == host && node.state == NodeState::Down)
        })
        .await;
    }

    /// The process of a node that is running.
    pub fn pid_of(&self, node: &str) -> u32 {
        let text = fs::read_to_string(self.dir().join(format!("run/{node}.pid"))).unwrap();
        text.lines().next().unwrap().parse().unwrap()
    }

    fn show_logs(&self) {
        for file in fs::read_dir(self.dir().join("logs")).into_iter().flatten().flatten() {
            let log = fs::read_to_string(file.path()).unwrap_or_default();
            let lines: Vec<_> = log.lines().collect();
            let tail = &lines[lines.len().saturating_sub(LOG_LINES_SHOWN)..];
            eprintln!("--- {}\n{}", file.path().display(), tail.join("\n"));
        }
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        if std::thread::panicking() {
            self.show_logs();
            self.dir.disable_cleanup(std::env::var_os("KEEP_FAILED_CLUSTERS").is_some());
        }
        // Waiting closes the janitor's input first.
        let _ = self.janitor.wait();
        forget_boot(self.dir());
    }
}
