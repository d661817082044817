//! A rescue hears every acceptor that is left, keeps all that those have, and fences the writer.

use std::fs;
use std::time::Duration;

use silt_api::{NodeState, Timestamp};
use silt_base::{Lsn, Member, Retention, TimelineId};
use silt_consensus::{Action, Outcome, Reply, Request, TimelineState};
use silt_testkit::{Builder, Cluster, Credentials, PATIENCE, eventually, until};
use silt_wire::protocol::log::{Client, Envelope};
use silt_wire::protocol::pages::Subject;

use super::rescue::{lose_two_disks, notes, stranded_main, until_state_is};

const ACCEPTORS: [&str; 3] = ["acceptor-1", "acceptor-2", "acceptor-3"];
pub(super) const SURVIVOR: &str = "acceptor-3";

/// The note `old` is uploaded, and no more will be unless a test asks.
pub(super) async fn shop() -> Cluster {
    shop_on(Cluster::builder()).await
}

pub(super) async fn shop_on(builder: Builder) -> Cluster {
    let cluster = builder.setting("SILT_LOG_UPLOAD_AGE", "1h").start().await;
    cluster.create_tenant("shop").await.execute("create table notes as select 'old' as note").await;
    cluster.silt("compute stop shop/main").await;
    cluster.silt("branch upload shop/main").await;
    cluster
}

/// Returns the branch's head.
pub(super) async fn write(cluster: &Cluster, branch: &str, note: &str) -> Lsn {
    let (branch, insert) =
        (format!("shop/{branch}"), format!("insert into notes values ('{note}')"));
    cluster.connect(&branch).await.execute(&insert).await;
    cluster.silt(&format!("compute stop {branch}")).await;
    cluster.lsn(&branch).await
}

pub(super) async fn restart_page_servers(cluster: &Cluster) {
    for node in ["pageserver-1", "pageserver-2"] {
        cluster.kill_node(node).await;
        cluster.start_node(node).await;
    }
}

/// Speaks to single acceptors about the timeline that `main` has now.
pub(super) struct Insider(pub(super) Credentials);

impl Insider {
    pub(super) async fn new(cluster: &Cluster) -> Self {
        Self(Credentials::of_controller(cluster, "shop").await)
    }

    fn client(&self, node: &str) -> Client {
        Client::new(&self.0.dialer, node.parse().unwrap())
    }

    pub(super) async fn ask(&self, node: &str, action: Action) -> Reply {
        let (tenant, spec) = (self.0.lineage.tenant, &self.0.lineage.timeline);
        let membership = spec.membership.clone().unwrap();
        let to: Member = membership.everyone().find(|it| it.node.as_str() == node).unwrap();
        let request = Request::lone(to, spec.start, membership.into(), action);
        let envelope = Envelope { tenant, timeline: spec.id, request };
        eventually("it answers", async || self.client(node).step(envelope.clone()).await.ok()?)
            .await
    }

    pub(super) async fn until_committed_on(&self, node: &str, head: Lsn) {
        until("it has caught up", async || {
            self.ask(node, Action::Poll).await.status.commit == head
        })
        .await;
    }

    /// From `acceptor-1`.
    pub(super) async fn wal(&self, timeline: TimelineId, from: Lsn, to: Lsn) -> Vec<u8> {
        let (client, mut wal) = (self.client(ACCEPTORS[0]), Vec::new());
        while from + (wal.len() as u64) < to {
            let (tenant, next) = (self.0.lineage.tenant, from + wal.len() as u64);
            let excerpt = client
                .read(tenant, timeline, next, usize::MAX, Duration::from_secs(1))
                .await
                .unwrap();
            assert!(excerpt.trimmed <= next);
            wal.extend_from_slice(&excerpt.bytes);
        }
        wal
    }
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Tail {
    /// It has the commits `first` and `last`, and nobody else has either.
    Alone,
    /// `first` is uploaded too.
    Overlapping,
    /// It has another commit in the place of `first`.
    Deposed,
    /// Likewise, but `first` is only prepared.
    DeposedByPrepare,
    /// `first` is uploaded, and the history before that has expired.
    Expired,
    /// Likewise, but `first` is only prepared, so what is uploaded of the tail has no commit.
    ExpiredWithoutCommit,
    /// Both `Deposed` and `Expired`.
    DeposedAndExpired,
}

impl Tail {
    fn is_deposed(self) -> bool {
        matches!(self, Self::Deposed | Self::DeposedByPrepare | Self::DeposedAndExpired)
    }

    fn is_prepared(self) -> bool {
        matches!(self, Self::DeposedByPrepare | Self::ExpiredWithoutCommit)
    }
}

/// Leaves the survivor as a power cut does: with flushed WAL, and an older commit position.
async fn strand_with(tail: Tail) -> Cluster {
    strand(shop().await, tail).await
}

pub(super) async fn strand(cluster: Cluster, tail: Tail) -> Cluster {
    let (insider, start) = (Insider::new(&cluster).await, cluster.lsn("shop/main").await);
    insider.until_committed_on(SURVIVOR, start).await;
    cluster.kill_node(SURVIVOR).await;
    // It would keep the pages at `start` from expiring.
    if tail.is_deposed() {
        cluster.silt("branch create shop/rival").await;
    }
    let main = insider.0.lineage.timeline.id;
    let first = if tail.is_prepared() {
        let prepare = "begin; insert into notes values ('first'); prepare transaction 'first'";
        cluster.connect("shop/main").await.execute(prepare).await;
        cluster.silt("compute stop shop/main").await;
        cluster.lsn("shop/main").await
    } else {
        write(&cluster, "main", "first").await
    };
    let mut wal = insider.wal(main, start, first).await;
    if tail != Tail::Alone {
        cluster.silt("branch upload shop/main").await;
    }
    if matches!(tail, Tail::Expired | Tail::DeposedAndExpired) {
        cluster.silt("tenant update shop --history 1s").await;
        let api = cluster.api().await;
        let horizon = async || api.cleanup("shop", "main").await.unwrap().horizon;
        until("the history has expired", async || horizon().await > start).await;
    }
    if tail == Tail::ExpiredWithoutCommit {
        cluster.silt("tenant update shop --history 0s").await;
        cluster.silt("branch cleanup shop/main").await;
    }
    if tail.is_deposed() {
        let mut count = 1;
        while write(&cluster, "rival", "never acknowledged").await <= first {
            count += 1;
        }
        let end = write(&cluster, "rival", &format!("{count} in all")).await;
        let rival = cluster.api().await.branch("shop", "rival").await.unwrap().timeline;
        wal = insider.wal(rival, start, end).await;
    } else {
        wal.extend(insider.wal(main, first, write(&cluster, "main", "last").await).await);
    }
    lose_two_disks(&cluster).await;
    restart_page_servers(&cluster).await;
    cluster.start_node(SURVIVOR).await;
    let term = insider.ask(SURVIVOR, Action::Poll).await.status.history.term();
    let append = Action::Append { term, start, bytes: wal.into(), commit: start };
    assert_eq!(insider.ask(SURVIVOR, append).await.outcome, Outcome::Done);

    until("the tail is shown", async || {
        cluster.silt("rescue").await.contains("only acceptor-3 has the WAL from")
    })
    .await;
    cluster
}

async fn rescue_with(tail: Tail) -> Vec<String> {
    let cluster = strand_with(tail).await;
    cluster.silt("rescue shop/main --accept-loss").await;
    if tail.is_prepared() {
        cluster.connect("shop/main").await.execute("commit prepared 'first'").await;
    }
    write(&cluster, "main", "new").await;
    cluster.silt("branch upload shop/main").await;
    restart_page_servers(&cluster).await;
    cluster.silt("scrub shop").await;
    notes(&cluster, "main").await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rescue_keeps_the_commits_that_the_survivor_does_not_know_to_be_committed() {
    for tail in [Tail::Alone, Tail::Overlapping] {
        assert_eq!(rescue_with(tail).await, ["old", "first", "last", "new"]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rescue_that_is_repeated_tells_of_the_same_loss() {
    let cluster = strand_with(Tail::Alone).await;
    let (api, listed) = (cluster.api().await, stranded_main(&cluster).await);
    let first = api.rescue(&listed).await.unwrap().kept_through;
    assert_eq!(api.rescue(&listed).await.unwrap().kept_through, first);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rescue_prefers_a_saved_commit_to_the_tail_of_a_deposed_writer() {
    assert_eq!(rescue_with(Tail::Deposed).await, ["old", "first", "new"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rescue_prefers_a_saved_prepared_transaction_to_the_tail_of_a_deposed_writer() {
    assert_eq!(rescue_with(Tail::DeposedByPrepare).await, ["old", "first", "new"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rescue_keeps_a_tail_that_begins_before_the_history_window() {
    let notes = rescue_with(Tail::Expired).await;
    assert_eq!(notes, ["old", "first", "last", "new"], "the survivor's tail is dropped");
}

/// Fails with `SILT_PLANTED_BUG=horizon-passes-a-tail`.
#[tokio::test(flavor = "multi_thread")]
async fn a_rescue_keeps_an_old_tail_of_which_no_commit_was_uploaded() {
    assert_eq!(rescue_with(Tail::ExpiredWithoutCommit).await, ["old", "first", "last", "new"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rescue_joins_no_deposed_writer_s_tail_that_begins_before_the_history_window() {
    assert_eq!(rescue_with(Tail::DeposedAndExpired).await, ["old", "first", "new"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rescue_that_keeps_a_tail_keeps_the_times_before_the_last_saved_commit() {
    let cluster = strand_with(Tail::Overlapping).await;
    let first = eventually("it is dated", async || stranded_main(&cluster).await.last_commit_at);
    let just_before = Timestamp(first.await.0 - 1);
    cluster.silt("rescue shop/main --accept-loss").await;
    cluster.silt(&format!("branch create shop/past --at {just_before}")).await;
    assert_eq!(notes(&cluster, "past").await, ["old"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rescue_waits_for_a_survivor_that_stalls() {
    let cluster = shop().await;
    cluster.kill_node(ACCEPTORS[0]).await;
    write(&cluster, "main", "late").await;
    lose_two_disks(&cluster).await;
    restart_page_servers(&cluster).await;
    cluster.pause_node(SURVIVOR);
    let refusal = cluster.try_silt("rescue shop/main --accept-loss").await;
    assert!(refusal.code != Some(0) && refusal.stderr.contains(SURVIVOR), "{refusal:?}");
    until_state_is(&cluster, SURVIVOR, NodeState::Down).await;
    assert!(stranded_main(&cluster).await.missing.contains(&format!("{SURVIVOR} is down")));
    cluster.resume_node(SURVIVOR);
    until_state_is(&cluster, SURVIVOR, NodeState::Up).await;
    cluster.silt("rescue shop/main --accept-loss").await;
    assert_eq!(notes(&cluster, "main").await, ["old", "late"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rescue_fences_the_survivor_and_takes_no_silence_for_a_dead_writer() {
    let cluster = shop().await;
    // Its pin keeps the old timeline from being deleted.
    cluster.silt("branch create shop/fork").await;
    let insider = Insider::new(&cluster).await;
    let timeline_state = async || insider.ask(SURVIVOR, Action::Poll).await.status.timeline_state;
    let _writer = cluster.connect("shop/main").await;
    cluster.lose_touch_with_host("compute-1").await;
    lose_two_disks(&cluster).await;
    let refusal = cluster.try_silt("rescue shop/main --accept-loss").await;
    assert!(refusal.stderr.contains("compute-1 may still run a writer"), "{refusal:?}");
    assert_eq!(timeline_state().await, TimelineState::Open);

    cluster.kill_node("compute-1").await;
    cluster.silt("rescue shop/main --accept-loss --switched-off compute-1").await;
    cluster.kill_node(SURVIVOR).await;
    cluster.start_node(SURVIVOR).await;
    assert_eq!(timeline_state().await, TimelineState::Sealed);
    cluster.start_node("compute-1").await;
    assert_eq!(notes(&cluster, "main").await, ["old"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn members_that_a_rescue_could_not_reach_are_fenced_when_they_return() {
    let cluster = shop().await;
    let insider = Insider::new(&cluster).await;
    // With no survivor, nobody else can tell them.
    for node in ACCEPTORS {
        cluster.kill_node(node).await;
    }
    for node in ACCEPTORS {
        until_state_is(&cluster, node, NodeState::Down).await;
    }
    let off = ACCEPTORS.join(",");
    cluster.silt(&format!("rescue shop/main --accept-loss --switched-off {off}")).await;
    for node in &ACCEPTORS[..2] {
        cluster.start_node(node).await;
        let timeline_state = async || insider.ask(node, Action::Poll).await.status.timeline_state;
        until("it is fenced", async || timeline_state().await == TimelineState::Sealed).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rescue_of_one_branch_points_to_the_ended_timeline_that_it_needs() {
    let cluster = shop().await;
    let head = write(&cluster, "main", "late").await;
    cluster.silt(&format!("branch restore shop/main --at {head}")).await;
    lose_two_disks(&cluster).await;
    let listed = cluster.silt("rescue shop/main").await;
    assert!(listed.contains("see `silt rescue shop`"), "{listed}");
    let refusal = cluster.try_silt("rescue shop/main --accept-loss").await;
    assert!(
        refusal.code != Some(0) && refusal.stderr.contains("see `silt rescue shop`"),
        "{refusal:?}"
    );
    cluster.silt("rescue shop --accept-loss").await;
    assert!(cluster.silt("rescue shop/main").await.contains("Nothing to rescue"));
    assert_eq!(notes(&cluster, "main").await, ["old", "late"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_idle_timeline_does_not_leave_a_page_server_with_the_last_copy() {
    const IDLE: Duration = Duration::from_secs(2);
    let idle = format!("{}s", IDLE.as_secs());
    let cluster = shop_on(Cluster::builder().setting("SILT_TIMELINE_IDLE", &idle)).await;
    cluster.kill_node(SURVIVOR).await;
    let (insider, head) = (Insider::new(&cluster).await, write(&cluster, "main", "late").await);
    let server = insider.0.server("pageserver-1");
    let keep_in_use = async {
        loop {
            let subject = Subject { lineage: Some(insider.0.lineage.clone()), shard: 0 };
            server.ingest(subject, head, Duration::ZERO).await.ok();
            tokio::time::sleep(IDLE / 40).await;
        }
    };
    let disaster = async {
        let subject = Subject { lineage: Some(insider.0.lineage.clone()), shard: 0 };
        assert!(server.ingest(subject, head, PATIENCE).await.unwrap() >= head);
        lose_two_disks(&cluster).await;
        cluster.start_node(SURVIVOR).await;
    };
    tokio::select! {
        () = disaster => {}
        () = keep_in_use => {}
    }
    tokio::time::sleep(3 * IDLE).await;
    cluster.silt("rescue shop/main --accept-loss").await;
    assert_eq!(notes(&cluster, "main").await, ["old", "late"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rescue_keeps_an_upload_that_a_successor_s_manifest_outranks() {
    const SERVERS: [&str; 2] = ["pageserver-1", "pageserver-2"];
    let cluster = shop().await;
    let manifest = || {
        let mut paths = cluster.tenant_objects().into_iter();
        paths.find(|path| path.iter().any(|part| part == "manifests")).unwrap()
    };
    cluster.kill_node(SURVIVOR).await;
    let (insider, old) = (Insider::new(&cluster).await, fs::read(manifest()).unwrap());
    let head = write(&cluster, "main", "late").await;
    // A cleanup uploads, and does not tell the catalog how far. Only the owner's succeeds.
    for server in SERVERS.map(|node| insider.0.server(node)) {
        let subject = || Subject { lineage: Some(insider.0.lineage.clone()), shard: 0 };
        assert!(server.ingest(subject(), head, PATIENCE).await.unwrap() >= head);
        server.clean(subject(), Retention::default(), false).await.ok();
    }
    for node in SERVERS {
        cluster.kill_node(node).await;
    }
    assert_ne!(fs::read(manifest()).unwrap(), old);
    // As a successor would, that had started from the old one.
    let name = manifest().file_name().unwrap().to_str().unwrap().to_owned();
    let (generation, _) = name.split_once('.').unwrap();
    fs::write(manifest().with_file_name(format!("{generation}.999-0")), old).unwrap();
    lose_two_disks(&cluster).await;
    for node in SERVERS.into_iter().chain([SURVIVOR]) {
        cluster.start_node(node).await;
    }
    cluster.silt("rescue shop/main --accept-loss").await;
    assert_eq!(notes(&cluster, "main").await, ["old", "late"]);
}

/// Only `SURVIVOR` has the note `late`, and it is no longer a member.
pub(super) async fn shop_with_former_member() -> Cluster {
    let cluster = shop().await;
    let (insider, head) = (Insider::new(&cluster).await, write(&cluster, "main", "late").await);
    insider.until_committed_on(SURVIVOR, head).await;
    cluster.silt("up --detach --acceptors 4").await;
    // Without page servers nothing is uploaded, so the former member keeps its WAL.
    for node in ["pageserver-1", "pageserver-2"] {
        cluster.kill_node(node).await;
    }
    cluster.silt(&format!("node drain {SURVIVOR}")).await;
    cluster.silt(&format!("node stop {SURVIVOR}")).await;
    cluster.kill_node("acceptor-4").await;
    fs::remove_dir_all(cluster.dir_of("acceptor-4")).unwrap();
    lose_two_disks(&cluster).await;
    for node in ["acceptor-4", "pageserver-1", "pageserver-2", SURVIVOR] {
        cluster.start_node(node).await;
    }
    cluster
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rescue_keeps_what_only_a_former_member_has() {
    let cluster = shop_with_former_member().await;
    cluster.silt("rescue shop/main --accept-loss").await;
    assert_eq!(notes(&cluster, "main").await, ["old", "late"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_runbook_s_way_back_from_mounting_all_volumes_too_fast_loses_nothing() {
    go_back_from_mounting_all_volumes(false).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_runbook_s_way_back_needs_no_look_at_a_controller_s_log() {
    go_back_from_mounting_all_volumes(true).await;
}

/// The WAL has moved to directories that stood in for volumes, and all three volumes come back at once.
async fn go_back_from_mounting_all_volumes(watches_states: bool) {
    let cluster = shop().await;
    let swaps_seen = |node| {
        cluster.log_of("controller-1").matches(&format!("{node} is on another disk")).count()
    };
    let swap = async |nodes: &[&'static str]| {
        let before = Vec::from_iter(nodes.iter().copied().map(swaps_seen));
        for node in nodes {
            cluster.kill_node(node).await;
        }
        for node in nodes.iter().filter(|_| watches_states) {
            until_state_is(&cluster, node, NodeState::Down).await;
        }
        for node in nodes {
            let [other, aside] =
                ["other", "aside"].map(|it| cluster.dir().join(format!("{node}.{it}")));
            fs::create_dir_all(&other).unwrap();
            fs::rename(cluster.dir_of(node), &aside).unwrap();
            fs::rename(&other, cluster.dir_of(node)).unwrap();
            fs::rename(aside, other).unwrap();
            cluster.start_node(node).await;
        }
        // Until then, a node's count is still that of the disk that it has left.
        for (node, before) in nodes.iter().zip(before) {
            match watches_states {
                true => until_state_is(&cluster, node, NodeState::Up).await,
                false => until("its heartbeat is heard", async || swaps_seen(node) > before).await,
            }
        }
    };
    let swap_one_by_one = async || {
        for node in ACCEPTORS {
            let moves = || cluster.log_of("controller-1").matches("moved a log").count();
            let before = moves();
            swap(&[node]).await;
            until("the WAL has moved", async || moves() > before).await;
            let left = async || cluster.try_figure(node, "timelines_on_other_disks").await;
            until("no timeline needs its other disk", async || left().await == Some(0)).await;
        }
    };
    let is_listed = async || cluster.silt("rescue").await.contains("shop/main");
    swap_one_by_one().await;
    write(&cluster, "main", "late").await;
    swap(&ACCEPTORS).await;
    until("it is stranded", is_listed).await;

    swap(&ACCEPTORS).await;
    until("it is not", async || !is_listed().await).await;
    // The first two to return may have moved the WAL onto the disk that the third was last seen on.
    for node in ACCEPTORS {
        let left = async || cluster.try_figure(node, "timelines_on_other_disks").await;
        until("no timeline needs its other disk", async || left().await == Some(0)).await;
    }
    swap_one_by_one().await;
    assert_eq!(notes(&cluster, "main").await, ["old", "late"]);
}
