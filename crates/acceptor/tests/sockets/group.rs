//! Three acceptors in this process, each with its own port and directory.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use bytes::Bytes;
use rand::{RngCore, SeedableRng};
use silt_acceptor::{Options, UptimeClock};
use silt_base::{
    ComputeId, Generation, ImageId, Lineage, Lsn, Member, Membership, NodeName, PostgresVersion,
    Result, TenantId, Term, TimelineId, TimelineSpec,
};
use silt_consensus::{Action, Outcome, Reply, Request, Status, TermHistory};
use silt_log_client::{Acceptors, Log, Writer, WriterOptions};
use silt_wire::protocol::log::{self, Envelope};
use silt_wire::security::ClusterSecrets;
use silt_wire::{ComputeMode, Dialer, Node, NodeEntry, NodeOptions, Principal, Role, Secrets};
use tempfile::TempDir;
use tokio::task::JoinHandle;

pub const START: Lsn = Lsn(1 << 24);
/// An address at which nothing listens.
pub const NOWHERE: &str = "127.0.0.1:1";
/// Added to the nodes' uptimes, so that they have some to lose however young this machine is.
pub const UPTIME_SECONDS: i64 = 3600;
const CLUSTER_ID: u128 = 7;
const PATIENCE: Duration = Duration::from_secs(120);

pub struct Group {
    root: TempDir,
    secrets: ClusterSecrets,
    options: Options,
    /// Has a controller's credentials, and serves nothing.
    pub client: Node,
    running: [Option<(Node, JoinHandle<Result<()>>)>; 3],
    pub members: Vec<Member>,
    /// Those of the nodes' machines.
    pub uptimes: [UptimeClock; 3],
    /// Where nodes that start from now on look for controllers.
    pub controllers: Vec<String>,
    /// The first node of each pair cannot dial the second.
    cuts: Vec<(NodeName, NodeName)>,
}

/// A timeline, and all that was acknowledged on it.
pub struct Timeline {
    pub tenant: TenantId,
    pub spec: TimelineSpec,
    pub log: Log,
    pub saved: Vec<u8>,
}

pub fn name(index: usize) -> NodeName {
    format!("acceptor-{index}").parse().unwrap()
}

pub async fn until(what: &str, mut holds: impl AsyncFnMut() -> bool) {
    let began = Instant::now();
    while !holds().await {
        assert!(began.elapsed() < PATIENCE, "never saw that {what}");
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}

fn copy_directory(from: &Path, to: &Path) {
    fs::remove_dir_all(to).ok();
    fs::create_dir(to).unwrap();
    for entry in fs::read_dir(from).unwrap().map(Result::unwrap) {
        fs::copy(entry.path(), to.join(entry.file_name())).unwrap();
    }
}

impl Drop for Group {
    fn drop(&mut self) {
        (0..3).for_each(|index| self.forget_boot(index));
    }
}

impl Group {
    pub async fn start(log_disk_limit: u64) -> Self {
        let (root, secrets) =
            (tempfile::tempdir().unwrap(), ClusterSecrets::generate(&[]).unwrap());
        let place = NodeOptions::on_loopback("client".parse().unwrap(), root.path().join("client"));
        let client = Node::start(Role::Controller, place, secrets.of(Role::Controller)).unwrap();
        let options = Options {
            log_disk_limit,
            log_upload_age: PATIENCE,
            log_upload_size: u64::MAX,
            uptime: UptimeClock::default(),
        };
        let mut group = Self {
            root,
            secrets,
            options,
            client,
            running: Default::default(),
            members: Vec::new(),
            uptimes: Default::default(),
            controllers: Vec::new(),
            cuts: Vec::new(),
        };
        silt_objects::claim(&group.objects(), CLUSTER_ID).await.unwrap();
        group.uptimes.iter().for_each(|clock| clock.shift(UPTIME_SECONDS));
        (0..3).for_each(|index| group.start_node(index));
        for index in 0..3 {
            let member = group.member(index).await;
            group.members.push(member);
        }
        group
    }

    /// Nodes 0 and 1 have saved writes that node 2 missed, and node 0's disk has then gone back to
    /// before them. Only node 1 is running.
    pub async fn with_an_old_disk_and_a_laggard(log_disk_limit: u64) -> (Self, Timeline) {
        let mut group = Self::start(log_disk_limit).await;
        let mut timeline = group.timeline();
        timeline.write(5, 1000).await;
        group.stop_node(2).await;
        group.stop_node(0).await;
        group.copy_disk(0);
        group.start_node(0);
        timeline.write(5, 1000).await;
        group.stop_node(0).await;
        group.restore_disk(0);
        (group, timeline)
    }

    pub fn copy_disk(&self, index: usize) {
        copy_directory(&self.journal_of(index), &self.root.path().join(format!("copy-{index}")));
    }

    pub fn restore_disk(&self, index: usize) {
        copy_directory(&self.root.path().join(format!("copy-{index}")), &self.journal_of(index));
    }

    pub fn boot_witnesses(&self, index: usize) -> Vec<PathBuf> {
        let place = format!("{}/{}", self.root.path().file_name().unwrap().display(), name(index));
        let place = place.replace(|it: char| !it.is_ascii_alphanumeric(), "-");
        let files = fs::read_dir("/dev/shm").into_iter().flatten().flatten().map(|it| it.path());
        files.filter(|file| file.to_string_lossy().contains(&place)).collect()
    }

    /// Removes a node's boot witness, as a restart of its machine does.
    pub fn forget_boot(&self, index: usize) {
        self.boot_witnesses(index).into_iter().for_each(|file| drop(fs::remove_file(file)));
    }

    pub async fn switch_off(&mut self, index: usize) {
        self.stop_node(index).await;
        self.forget_boot(index);
    }

    pub fn journal_of(&self, index: usize) -> PathBuf {
        self.root.path().join(name(index).as_str()).join("journal")
    }

    pub fn objects_dir(&self) -> PathBuf {
        self.root.path().join("objects")
    }

    pub fn objects(&self) -> silt_objects::Objects {
        silt_objects::open(self.objects_dir().to_str().unwrap()).unwrap()
    }

    pub fn start_node(&mut self, index: usize) {
        self.start_node_with(index, self.secrets.of(Role::Acceptor), self.options.clone());
    }

    /// Starts a node that accepts none of the group's credentials.
    pub fn start_node_with_other_secrets(&mut self, index: usize) {
        let secrets = ClusterSecrets::generate(&[]).unwrap().of(Role::Acceptor);
        self.start_node_with(index, secrets, self.options.clone());
    }

    pub fn start_node_with_limit(&mut self, index: usize, log_disk_limit: u64) {
        let options = Options { log_disk_limit, ..self.options.clone() };
        self.start_node_with(index, self.secrets.of(Role::Acceptor), options);
    }

    fn start_node_with(&mut self, index: usize, secrets: Secrets, options: Options) {
        let mut place =
            NodeOptions::on_loopback(name(index), self.root.path().join(name(index).as_str()));
        place.object_store = Some(self.objects_dir().display().to_string());
        place.controllers = self.controllers.clone();
        let node = Node::start(Role::Acceptor, place, secrets).unwrap();
        node.learn_cluster_id(CLUSTER_ID);
        self.share_addresses(Some(&node));
        let options = Options { uptime: self.uptimes[index].clone(), ..options };
        let task = tokio::spawn(silt_acceptor::run(node.clone(), options));
        self.running[index] = Some((node, task));
    }

    /// From the next start of any node on, node `from` cannot dial node `to`.
    pub fn cut(&mut self, from: usize, to: usize) {
        self.cuts.push((name(from), name(to)));
    }

    /// The same for the client.
    pub fn cut_client(&mut self, to: usize) {
        self.cuts.push((self.client.name(), name(to)));
    }

    pub fn heal(&mut self) {
        self.cuts.clear();
        self.share_addresses(None);
    }

    /// Does for the running nodes, and one that is `starting`, what controllers' heartbeats do.
    fn share_addresses(&self, starting: Option<&Node>) {
        let nodes = self.running.iter().flatten().map(|(node, _)| node).chain(starting);
        for learner in nodes.clone().chain([&self.client]) {
            let entry = |node: &Node| {
                let is_cut = self.cuts.contains(&(learner.name(), node.name()));
                let address = if is_cut { NOWHERE } else { node.address() }.to_owned();
                (node.name(), NodeEntry { role: Role::Acceptor, address })
            };
            learner.dialer().directory().learn(nodes.clone().map(entry));
        }
    }

    pub async fn stop_node(&mut self, index: usize) {
        let (node, task) = self.running[index].take().unwrap();
        node.stopping().cancel();
        task.await.unwrap().unwrap();
    }

    pub fn address(&self, index: usize) -> String {
        self.running[index].as_ref().unwrap().0.address().to_owned()
    }

    pub fn node(&self, index: usize) -> &Node {
        &self.running[index].as_ref().unwrap().0
    }

    /// Waits until a node serves, and returns who it then is.
    pub async fn member(&self, index: usize) -> Member {
        let (node, _) = self.running[index].as_ref().unwrap();
        let mut incarnation = None;
        until("the acceptor serves", async || {
            incarnation = node.status().incarnation;
            incarnation.is_some()
        })
        .await;
        Member { node: node.name(), incarnation: incarnation.unwrap() }
    }

    pub fn timeline(&self) -> Timeline {
        self.timeline_of(TenantId::generate())
    }

    pub fn timeline_of(&self, tenant: TenantId) -> Timeline {
        let membership = Membership {
            generation: Generation(1),
            members: self.members.clone(),
            successors: None,
        };
        let spec =
            TimelineSpec { id: TimelineId::generate(), start: START, membership: Some(membership) };
        let log = Acceptors::new(self.client.dialer()).log(tenant, &spec).with_patience(PATIENCE);
        Timeline { tenant, spec, log, saved: Vec::new() }
    }

    pub fn new_client_of(&self, timeline: &Timeline) -> Log {
        Acceptors::new(self.client.dialer()).log(timeline.tenant, &timeline.spec)
    }

    /// Opens connections of its own, with the credentials of `principal`.
    pub fn dialer_of(&self, principal: &Principal) -> Dialer {
        self.client.dialer().with_token(self.client.secrets().sign(principal).unwrap())
    }

    pub fn calls(&self, index: usize) -> log::Client {
        log::Client::new(self.client.dialer(), name(index))
    }

    pub async fn poll(&self, index: usize, timeline: &Timeline) -> Option<Reply> {
        self.calls(index).step(timeline.envelope(self.members[index], Action::Poll)).await.ok()?
    }

    pub async fn status(&self, index: usize, timeline: &Timeline) -> Option<Status> {
        let reply = self.poll(index, timeline).await?;
        (reply.outcome == Outcome::Polled).then_some(reply.status)
    }

    /// Gives one acceptor alone the first term's WAL, uncommitted, in runs of 1 MiB. Stops after
    /// `runs_max`, or when it is full.
    pub async fn leave_tail(&self, index: usize, timeline: &Timeline, runs_max: usize) -> Lsn {
        let (term, mut end) = (Term(1), START);
        let step = async |action| {
            let mut envelope = timeline.envelope(self.members[index], action);
            envelope.request.from_writer = true;
            self.calls(index).step(envelope).await.unwrap().unwrap()
        };
        let history = TermHistory::default().continued(term, START, START);
        step(Action::Adopt { history, sealed: false }).await;
        for _ in 0..runs_max {
            let bytes = vec![7; 1 << 20].into();
            let reply = step(Action::Append { term, start: end, bytes, commit: START }).await;
            if reply.outcome == Outcome::Refused {
                break;
            }
            end = reply.status.end;
        }
        end
    }

    pub async fn status_once_up(&self, index: usize, timeline: &Timeline) -> Status {
        let mut status = None;
        until("the acceptor answers", async || {
            status = self.status(index, timeline).await;
            status.is_some()
        })
        .await;
        status.unwrap()
    }

    /// Whether one acceptor alone serves exactly what was acknowledged.
    pub async fn serves_all(&self, index: usize, timeline: &Timeline) -> bool {
        let mut log = Vec::new();
        loop {
            let (client, from) = (self.calls(index), START + log.len() as u64);
            match client
                .read(timeline.tenant, timeline.spec.id, from, usize::MAX, Duration::ZERO)
                .await
            {
                Ok(excerpt) if !excerpt.bytes.is_empty() => log.extend_from_slice(&excerpt.bytes),
                _ => break,
            }
        }
        assert!(timeline.saved.starts_with(&log), "{} served wrong bytes", name(index));
        log.len() == timeline.saved.len()
    }

    /// Reads the timeline as a page server does, and compares it with what was acknowledged.
    pub async fn check(&self, timeline: &Timeline) {
        let (mut reader, mut log) = (timeline.log.reader(START, self.objects()), Vec::new());
        assert!(timeline.log.head().await.unwrap() >= timeline.end());
        until("the whole log is read", async || {
            log.extend(reader.read(timeline.end()).await.unwrap_or_default());
            log.len() >= timeline.saved.len()
        })
        .await;
        assert!(log.starts_with(&timeline.saved));
    }
}

impl Timeline {
    pub fn end(&self) -> Lsn {
        START + self.saved.len() as u64
    }

    /// A compute of this timeline, whose credentials are `age` old.
    pub fn compute(
        &self,
        ancestors: Vec<TimelineSpec>,
        mode: ComputeMode,
        age: Duration,
    ) -> Principal {
        let (tenant, timeline) = (self.tenant, self.spec.clone());
        let lineage = Lineage {
            tenant,
            shard_count: 1,
            timeline,
            ancestors,
            image: ImageId(0),
            postgres: PostgresVersion::V15,
        };
        let (id, lineage) = (ComputeId::generate(), Arc::new(lineage));
        Principal::Compute { id, lineage, mode, issued_at: SystemTime::now() - age }
    }

    pub async fn elect(&self) -> Writer {
        let (writer, end) = self
            .log
            .elect(WriterOptions { patience: PATIENCE, ..Default::default() })
            .await
            .unwrap();
        assert_eq!(end, self.end());
        writer
    }

    pub async fn commit(&mut self, writer: &Writer, length: usize) -> Result<()> {
        let mut run = vec![0; length];
        rand_chacha::ChaCha8Rng::seed_from_u64(self.end().0).fill_bytes(&mut run);
        let (run, appender) = (Bytes::from(run), writer.clone());
        let sent = run.clone();
        let end = tokio::task::spawn_blocking(move || appender.append(sent)).await.unwrap()?;
        writer.wait_saved(end).await?;
        self.saved.extend_from_slice(&run);
        Ok(())
    }

    /// One writer's whole life.
    pub async fn write(&mut self, commits: usize, length: usize) {
        let writer = self.elect().await;
        for _ in 0..commits {
            self.commit(&writer, length).await.unwrap();
        }
        writer.close().await;
    }

    pub fn envelope(&self, to: Member, action: Action) -> Envelope {
        let membership = Arc::new(self.spec.membership.clone().unwrap());
        let request = Request::lone(to, self.spec.start, membership, action);
        Envelope { tenant: self.tenant, timeline: self.spec.id, request }
    }
}
