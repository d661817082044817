//! A survivor's tail that forks need, or that a rescue cannot check, and a silent node's last copy.

use std::net::{Ipv4Addr, SocketAddrV4};

use silt_api::{NodeState, Stranded};
use silt_consensus::{Action, Outcome};
use silt_testkit::{Cluster, Credentials, PATIENCE, run, until};
use silt_wire::protocol::pages::Subject;
use tokio::io::copy_bidirectional;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;

use super::rescue::{lose_two_disks, notes, stranded_main, until_state_is};
use super::survivors::{
    Insider, SURVIVOR, Tail, restart_page_servers, shop, shop_on, shop_with_former_member, strand,
    write,
};

pub(super) const SERVERS: [&str; 2] = ["pageserver-1", "pageserver-2"];

/// Returns the cluster after its rescue.
async fn rescue_after(later_writers: usize, commands: &str) -> Cluster {
    let cluster = strand_after(shop().await, later_writers, commands).await;
    let listed: Vec<Stranded> = serde_json::from_value(cluster.json("rescue").await).unwrap();
    let are_kept = listed.iter().all(|timeline| timeline.readers_beyond == 0);
    assert!(are_kept, "a fork lies beyond the WAL that is kept: {listed:?}");
    cluster.silt("rescue shop --accept-loss").await;
    restart_page_servers(&cluster).await;
    cluster
}

/// Runs `commands`, in which `HEAD` is the LSN after the note `late`. Then only the survivor has that
/// note, and does not know it to be committed.
async fn strand_after(cluster: Cluster, later_writers: usize, commands: &str) -> Cluster {
    let (insider, start) = (Insider::new(&cluster).await, cluster.lsn("shop/main").await);
    insider.until_committed_on(SURVIVOR, start).await;
    cluster.kill_node(SURVIVOR).await;
    let head = write(&cluster, "main", "late").await;
    let history = insider.ask("acceptor-1", Action::Poll).await.status.history;
    let wal = insider.wal(insider.0.lineage.timeline.id, start, head).await;
    for _ in 0..later_writers {
        write(&cluster, "main", "lost").await;
    }
    // A timeline that ends would be uploaded at once.
    let absent = if commands.contains("restore") { &SERVERS[..] } else { &[] };
    for node in absent {
        cluster.kill_node(node).await;
    }
    for command in commands.replace("HEAD", &head.to_string()).split("; ") {
        cluster.silt(command).await;
    }
    for node in SERVERS.iter().filter(|node| !absent.contains(node)) {
        cluster.kill_node(node).await;
    }
    lose_two_disks(&cluster).await;
    for node in SERVERS.into_iter().chain([SURVIVOR]) {
        cluster.start_node(node).await;
    }
    let term = history.term();
    let append = Action::Append { term, start, bytes: wal.into(), commit: start };
    for action in [Action::Adopt { history, sealed: false }, append] {
        assert_eq!(insider.ask(SURVIVOR, action).await.outcome, Outcome::Done);
    }
    cluster
}

pub(super) async fn assert_all_is_kept(cluster: &Cluster, branch: &str) {
    assert_eq!(notes(cluster, branch).await, ["old", "late"]);
    cluster.silt("scrub shop").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rescue_keeps_a_fork_that_lies_in_the_tail() {
    let cluster = rescue_after(0, "branch create shop/fork").await;
    assert_all_is_kept(&cluster, "fork").await;
    assert_all_is_kept(&cluster, "main").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rescue_keeps_the_tail_of_a_timeline_that_has_ended() {
    let cluster = rescue_after(0, "branch restore shop/main --at HEAD --keep-as before").await;
    assert_all_is_kept(&cluster, "before").await;
    assert_all_is_kept(&cluster, "main").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rescue_keeps_a_fork_of_a_given_lsn_that_lies_in_the_tail() {
    assert_all_is_kept(&rescue_after(0, "branch create shop/fork --at HEAD").await, "fork").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_catalog_from_before_a_rescue_adopts_what_was_committed_after_it() {
    restore_a_catalog_from_before(async |cluster| {
        cluster.silt("rescue shop --accept-loss").await;
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn it_does_so_too_if_the_rescue_was_cut_short() {
    restore_a_catalog_from_before(async |cluster| {
        let (records, aside) =
            (cluster.dir().join("objects/first-members"), cluster.dir().join("aside"));
        std::fs::rename(&records, &aside).unwrap();
        std::fs::write(&records, "no folder").unwrap();
        let mut rescue = cluster.command("rescue shop --accept-loss").spawn().unwrap();
        let is_written_off =
            async || cluster.log_of("controller-1").contains("gave up the later WAL");
        until("the rescue is recorded", is_written_off).await;
        rescue.kill().await.ok();
        cluster.kill_node("controller-1").await;
        std::fs::remove_file(&records).unwrap();
        std::fs::rename(aside, records).unwrap();
        cluster.start_node("controller-1").await;
    })
    .await;
}

async fn restore_a_catalog_from_before(rescue: impl AsyncFnOnce(&Cluster)) {
    let cluster = shop_on(Cluster::builder().embedded()).await;
    let catalog = cluster.dir_of("controller-1").join("catalog.redb");
    cluster.kill_node("controller-1").await;
    let backup = std::fs::read(&catalog).unwrap();
    cluster.start_node("controller-1").await;
    let cluster = strand_after(cluster, 0, "status").await;
    rescue(&cluster).await;
    // Nothing wakes or uploads its parent.
    cluster.silt("branch create shop/fork").await;
    write(&cluster, "fork", "new").await;
    cluster.silt("branch upload shop/fork").await;

    cluster.silt("down").await;
    std::fs::write(catalog, backup).unwrap();
    let refusal = cluster.try_silt("node start controller-1").await.stderr;
    let mut start = cluster.command("node start controller-1");
    start.env("SILT_LOST_CATALOG_EDITION", refusal.split_whitespace().last().unwrap());
    run(&mut start).await.success();
    cluster.silt("up --detach").await;
    let branches = cluster.api().await.all_branches("shop", "").await.unwrap();
    let [_, _, heir] = &branches[..] else { panic!("not all are adopted: {branches:?}") };
    cluster.silt("rescue shop/main --accept-loss").await;
    assert_eq!(notes(&cluster, &heir.name).await, ["old", "late"]);
    assert_eq!(notes(&cluster, "fork").await, ["old", "late", "new"]);
}

/// Fails with `SILT_PLANTED_BUG=forks-need-no-proof`, as does the next.
#[tokio::test(flavor = "multi_thread")]
async fn a_rescue_keeps_a_fork_in_a_tail_whose_writer_is_forgotten() {
    let cluster = rescue_after(2, "branch create shop/fork --at HEAD").await;
    assert_all_is_kept(&cluster, "fork").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rescue_keeps_a_fork_of_an_unwritten_fork_that_was_deleted() {
    let commands =
        "branch create shop/a; branch create shop/fork --from a; branch delete shop/a --purge";
    assert_all_is_kept(&rescue_after(0, commands).await, "fork").await;
}

/// An earlier release's pins name no author, so nothing proves the tail committed.
#[tokio::test(flavor = "multi_thread")]
async fn the_tail_of_an_ended_timeline_is_set_aside_if_an_earlier_release_s_fork_lies_in_it() {
    let commands = "branch restore shop/main --at HEAD --keep-as before";
    let cluster = shop_as_if("forks-need-no-proof").await;
    let tail = format!("tail-{}", Insider::new(&cluster).await.0.lineage.timeline.id);
    let cluster = strand_after(cluster, 0, commands).await;
    cluster.silt("rescue shop --accept-loss").await;
    restart_page_servers(&cluster).await;
    assert_eq!(notes(&cluster, &tail).await, ["old", "late"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_fork_that_an_earlier_release_made_in_the_tail_is_listed_and_can_be_made_again() {
    let cluster = shop_as_if("forks-need-no-proof").await;
    let cluster = strand_after(cluster, 0, "branch create shop/fork").await;
    let at = cluster.lsn("shop/fork").await;
    assert_eq!(stranded_main(&cluster).await.readers_beyond, 1);
    cluster.silt("rescue shop --accept-loss").await;
    cluster.silt(&format!("branch create shop/again --at {at}")).await;
    for branch in ["main", "again"] {
        assert_eq!(notes(&cluster, branch).await, ["old", "late"]);
    }
}

async fn shop_as_if(planted: &str) -> Cluster {
    let others = std::env::var("SILT_PLANTED_BUG").unwrap_or_default();
    shop_on(Cluster::builder().setting("SILT_PLANTED_BUG", format!("{planted},{others}"))).await
}

/// That release has let the history expire, past the last saved commit.
async fn strand_an_earlier_release() -> Cluster {
    let cluster = shop_as_if("ingested-by-an-earlier-release,horizon-passes-a-tail").await;
    let cluster = strand(cluster, Tail::ExpiredWithoutCommit).await;
    until("the tail's start has expired", async || {
        cluster.try_silt("branch cleanup shop/main").await;
        cluster.silt("rescue").await.contains("its start has expired")
    })
    .await;
    cluster
}

#[tokio::test(flavor = "multi_thread")]
async fn a_tail_that_cannot_be_checked_gets_a_branch_of_its_own() {
    let cluster = shop_as_if("ingested-by-an-earlier-release").await;
    let cluster = strand(cluster, Tail::Deposed).await;
    let tail = &format!("tail-{}", stranded_main(&cluster).await.timeline);
    until("it is named", async || cluster.silt("rescue").await.contains(tail)).await;
    cluster.silt("rescue shop/main --accept-loss").await;
    write(&cluster, tail, "new").await;
    restart_page_servers(&cluster).await;
    assert_eq!(notes(&cluster, "main").await, ["old", "first"]);
    let set_aside = notes(&cluster, tail).await;
    let rivals = vec!["never acknowledged"; set_aside.len() - 3];
    let count = format!("{} in all", rivals.len());
    assert_eq!(set_aside, [&["old"][..], &rivals, &[&count, "new"]].concat());
    cluster.silt("scrub shop").await;
    cluster.silt(&format!("branch delete shop/{tail}")).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_tail_whose_start_has_expired_is_kept_as_an_object_until_its_tenant_is_purged() {
    let cluster = strand_an_earlier_release().await;
    let main = stranded_main(&cluster).await;
    let end = Insider::new(&cluster).await.ask(SURVIVOR, Action::Poll).await.status.end;
    cluster.silt("rescue shop/main --accept-loss").await;
    cluster.connect("shop/main").await.execute("commit prepared 'first'").await;
    assert_eq!(notes(&cluster, "main").await, ["old", "first"]);
    cluster.silt("branch cleanup shop/main").await;
    cluster.silt("scrub shop").await;

    let note = main.tail.unwrap();
    let file = cluster.dir().join("objects").join(note.rsplit(' ').next().unwrap());
    let object = std::fs::read(&file).unwrap();
    let (header, wal) = object.split_at(48);
    let start = u64::from_le_bytes(header[32..40].try_into().unwrap());
    assert!(start < main.kept_through.0 && start + wal.len() as u64 == end.0);
    assert!(String::from_utf8_lossy(wal).contains("last"));
    cluster.silt("tenant delete shop --purge").await;
    until("it is deleted", async || !file.exists()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_true_tail_that_cannot_be_checked_stays_on_its_branch() {
    let cluster = shop_as_if("ingested-by-an-earlier-release").await;
    assert_a_rescue_keeps_the_last_commit(strand(cluster, Tail::Overlapping).await).await;
}

/// A known issue: see the README.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the branch lacks its last commit")]
async fn a_true_tail_whose_start_has_expired_stays_on_its_branch() {
    assert_a_rescue_keeps_the_last_commit(strand_an_earlier_release().await).await;
}

async fn assert_a_rescue_keeps_the_last_commit(cluster: Cluster) {
    cluster.silt("rescue shop/main --accept-loss").await;
    let notes = notes(&cluster, "main").await;
    assert!(notes.iter().any(|note| note == "last"), "the branch lacks its last commit");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_full_page_server_does_not_evict_the_last_copy() {
    let cluster = shop_on(Cluster::builder().setting("SILT_TIMELINES_MAX", 3)).await;
    let ingest = async |tenant: &Credentials, through| {
        let subject = Subject { lineage: Some(tenant.lineage.clone()), shard: 0 };
        let server = tenant.server("pageserver-1");
        until("it is ingested", async || {
            server.ingest(subject.clone(), through, PATIENCE).await.is_ok_and(|it| it >= through)
        })
        .await;
    };
    cluster.kill_node(SURVIVOR).await;
    let (main, head) = (Insider::new(&cluster).await.0, write(&cluster, "main", "late").await);
    ingest(&main, head).await;
    cluster.kill_node("pageserver-2").await;
    cluster.start_node("pageserver-2").await;
    lose_two_disks(&cluster).await;
    cluster.start_node(SURVIVOR).await;
    for tenant in ["a", "b", "c", "d"] {
        cluster.silt(&format!("tenant create {tenant}")).await;
        let other = Credentials::of_controller(&cluster, tenant).await;
        ingest(&other, other.lineage.timeline.start).await;
    }
    cluster.silt("rescue shop/main --accept-loss").await;
    assert_eq!(notes(&cluster, "main").await, ["old", "late"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_operator_does_not_evict_the_last_copy() {
    let cluster = shop().await;
    cluster.kill_node(SURVIVOR).await;
    let (main, head) = (Insider::new(&cluster).await.0, write(&cluster, "main", "late").await);
    let subject = Subject { lineage: Some(main.lineage.clone()), shard: 0 };
    assert!(main.server("pageserver-1").ingest(subject, head, PATIENCE).await.unwrap() >= head);
    lose_two_disks(&cluster).await;
    cluster.start_node(SURVIVOR).await;
    cluster.api().await.evict("shop").await.unwrap();
    cluster.silt("rescue shop/main --accept-loss").await;
    assert_eq!(notes(&cluster, "main").await, ["old", "late"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rescue_does_not_give_up_a_page_server_that_stalls() {
    const HOLDER: &str = "pageserver-1";
    let cluster = shop().await;
    cluster.kill_node(SURVIVOR).await;
    let (main, head) = (Insider::new(&cluster).await.0, write(&cluster, "main", "late").await);
    let subject = Subject { lineage: Some(main.lineage.clone()), shard: 0 };
    assert!(main.server(HOLDER).ingest(subject, head, PATIENCE).await.unwrap() >= head);
    lose_two_disks(&cluster).await;
    cluster.kill_node("pageserver-2").await;
    for node in ["pageserver-2", SURVIVOR] {
        cluster.start_node(node).await;
    }
    cluster.pause_node(HOLDER);
    until_state_is(&cluster, HOLDER, NodeState::Down).await;
    let refusal = cluster.try_silt("rescue shop/main --accept-loss").await;
    cluster.resume_node(HOLDER);
    assert!(refusal.stderr.contains(&format!("{HOLDER} does not answer")), "{refusal:?}");
    until_state_is(&cluster, HOLDER, NodeState::Up).await;
    cluster.silt("rescue shop/main --accept-loss").await;
    assert_eq!(notes(&cluster, "main").await, ["old", "late"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn only_its_own_machine_can_tell_a_rescue_that_a_page_server_has_ended() {
    const ENDED: &str = "pageserver-1";
    let cluster = shop().await;
    lose_two_disks(&cluster).await;
    cluster.kill_node(ENDED).await;
    until_state_is(&cluster, ENDED, NodeState::Down).await;
    let (api, listed) = (cluster.api().await, stranded_main(&cluster).await);
    let refusal = api.rescue(&listed).await.unwrap_err().to_string();
    assert!(refusal.contains(&format!("{ENDED} does not answer")), "{refusal}");

    // As one would that was started by hand, and so holds another pid file.
    let node = api.nodes().await.unwrap().into_iter().find(|it| it.name.as_str() == ENDED);
    let listener = TcpListener::bind(node.unwrap().address).await.unwrap();
    let refusal = cluster.try_silt("rescue shop/main --accept-loss").await;
    assert!(refusal.stderr.contains(&format!("{ENDED} does not answer")), "{refusal:?}");
    drop(listener);
    cluster.silt("rescue shop/main --accept-loss").await;
    assert_eq!(notes(&cluster, "main").await, ["old"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rescue_does_not_give_up_a_former_member_that_stalls() {
    let cluster = shop_with_former_member().await;
    cluster.pause_node(SURVIVOR);
    cluster.silt(&format!("node resume {SURVIVOR}")).await;
    until_state_is(&cluster, SURVIVOR, NodeState::Down).await;
    let refusal = cluster.try_silt("rescue shop/main --accept-loss").await;
    cluster.resume_node(SURVIVOR);
    until_state_is(&cluster, SURVIVOR, NodeState::Up).await;
    if refusal.code == Some(0) {
        assert_eq!(notes(&cluster, "main").await, ["old", "late"], "the last copy was given up");
    }
    assert!(refusal.stderr.contains(&format!("{SURVIVOR} does not answer")), "{refusal:?}");
    cluster.silt("rescue shop/main --accept-loss").await;
    assert_eq!(notes(&cluster, "main").await, ["old", "late"]);
}

/// Passes connections on to `address` until the task is ended. From then on they are refused.
async fn relay(firewall: Ipv4Addr, address: SocketAddrV4) -> JoinSet<()> {
    let listener = TcpListener::bind((firewall, address.port())).await.unwrap();
    JoinSet::from_iter([async move {
        let mut connections = JoinSet::new();
        while let Ok((mut near, _)) = listener.accept().await {
            connections.spawn(async move {
                copy_bidirectional(&mut near, &mut TcpStream::connect(address).await?).await
            });
        }
    }])
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rescue_does_not_give_up_a_page_server_behind_a_firewall_that_rejects() {
    const HOLDER: &str = "pageserver-1";
    let cluster = shop().await;
    let nodes = cluster.api().await.nodes().await.unwrap();
    let holder = nodes.iter().find(|it| it.name.as_str() == HOLDER).unwrap();
    let address: SocketAddrV4 = holder.address.parse().unwrap();
    // Another loopback address that is this cluster's own.
    let firewall = Ipv4Addr::from_bits(address.ip().to_bits() ^ 0x00ff_0000);
    let mut passage = relay(firewall, address).await;
    cluster.kill_node(HOLDER).await;
    let mut start = cluster.command(&format!("node start {HOLDER}"));
    run(start.env("SILT_ADVERTISE", firewall.to_string())).await.success();
    cluster.kill_node(SURVIVOR).await;
    let (main, head) = (Insider::new(&cluster).await.0, write(&cluster, "main", "late").await);
    let subject = Subject { lineage: Some(main.lineage.clone()), shard: 0 };
    assert!(main.server(HOLDER).ingest(subject, head, PATIENCE).await.unwrap() >= head);
    lose_two_disks(&cluster).await;
    cluster.kill_node("pageserver-2").await;
    for node in ["pageserver-2", SURVIVOR] {
        cluster.start_node(node).await;
    }
    // The pause stands for the firewall's other direction, in which heartbeats go.
    cluster.pause_node(HOLDER);
    passage.shutdown().await;
    until_state_is(&cluster, HOLDER, NodeState::Down).await;
    let first = cluster.try_silt("rescue shop/main --accept-loss").await;
    let _passage = relay(firewall, address).await;
    cluster.resume_node(HOLDER);
    if first.stderr.contains(&format!("{HOLDER} does not answer")) {
        until_state_is(&cluster, HOLDER, NodeState::Up).await;
        cluster.silt("rescue shop/main --accept-loss").await;
    }
    assert_eq!(notes(&cluster, "main").await, ["old", "late"], "the last copy was given up");
}
