//! Branches that lose two of their three acceptors' disks.

use std::fs;
use std::time::Duration;

use silt_api::{NodeState, Stranded};
use silt_base::{ErrorKind, Lsn};
use silt_testkit::{Cluster, Credentials, PATIENCE, Session, eventually, until};
use silt_wire::protocol::pages::Subject;

use super::ledger::Ledger;
use crate::costs::meter::Monitors;

const SERVERS: [&str; 2] = ["pageserver-1", "pageserver-2"];
const LOST: [&str; 2] = ["acceptor-1", "acceptor-2"];

/// Starts the nodes on empty directories, and keeps their disks as `NODE.disk`.
pub async fn lose_two_disks(cluster: &Cluster) {
    for node in LOST {
        cluster.kill_node(node).await;
    }
    for node in LOST {
        fs::rename(cluster.dir_of(node), cluster.dir().join(format!("{node}.disk"))).unwrap();
        cluster.start_node(node).await;
    }
    until("the controller has noticed", async || {
        let reasons = LOST.map(|node| format!("{node} is on another disk"));
        let listed = stranded(cluster).await;
        listed.iter().any(|it| reasons.iter().all(|reason| it.missing.contains(reason)))
    })
    .await;
}

async fn stranded(cluster: &Cluster) -> Vec<Stranded> {
    serde_json::from_value(cluster.json("rescue").await).unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rescue_keeps_what_only_the_survivor_has_once_the_operator_agrees() {
    let cluster = Cluster::start().await;
    let mut ledger = Ledger::create(&cluster, "shop").await;
    let early = cluster.lsn("shop/main").await;
    // So that the survivor is part of every quorum.
    cluster.kill_node("acceptor-1").await;
    ledger.write(&cluster).await;
    ledger.stop_compute(&cluster).await;
    let head = cluster.lsn("shop/main").await;
    assert!(stranded(&cluster).await.is_empty());
    lose_two_disks(&cluster).await;
    for node in ["pageserver-1", "pageserver-2"] {
        cluster.kill_node(node).await;
        cluster.start_node(node).await;
    }

    let [listed] = &stranded(&cluster).await[..] else { panic!("one timeline is stranded") };
    assert_eq!((listed.branch.as_deref(), listed.kept_through), (Some("main"), head));
    let greedy = Stranded { kept_through: head + 8, ..listed.clone() };
    assert_eq!(cluster.api().await.rescue(&greedy).await.unwrap_err().kind(), ErrorKind::Conflict);
    assert!(Session::try_connect(&cluster.url("shop/main").await).await.is_err());
    let is_counted =
        async || cluster.try_figure("controller-1", "timelines_stranded").await == Some(1);
    silt_testkit::until("it is counted for the alerts", is_counted).await;

    cluster.silt("rescue shop/main --accept-loss").await;
    assert!(stranded(&cluster).await.is_empty());
    cluster.kill_node("acceptor-3").await;
    ledger.check(&cluster).await;
    ledger.write(&cluster).await;
    ledger.check(&cluster).await;
    cluster.silt(&format!("branch create shop/early --at {early}")).await;
    assert!(cluster.connect("shop/early").await.rows("table ledger").await.is_empty());
    cluster.silt("branch cleanup shop/main").await;
    cluster.silt("scrub shop").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn production_logs_in_after_a_rescue_although_app_is_a_superuser() {
    let cluster = Cluster::start().await;
    let ledger = Ledger::create(&cluster, "shop").await;
    // So that the survivor is part of every quorum.
    cluster.kill_node("acceptor-1").await;
    cluster.connect("shop/main --admin").await.execute("alter role app superuser").await;
    let url = cluster.url("shop/main").await;
    ledger.stop_compute(&cluster).await;
    lose_two_disks(&cluster).await;
    cluster.silt("rescue shop/main --accept-loss").await;
    assert_eq!(Session::connect(&url).await.value("show is_superuser").await, "on");
}

/// A cluster in which `acceptor-3` and object storage have the note `kept`, and only the other two
/// acceptors and the page server that is named have `late`. The branch `beyond` shows both.
async fn shop_with_laggard() -> (Cluster, &'static str, Lsn) {
    let cluster = Cluster::start().await;
    let session = cluster.create_tenant("shop").await;
    session.execute("create table notes as select 'kept' as note").await;
    cluster.silt("branch upload shop/main").await;
    let is_owner = |server: &&str| cluster.log_of(server).contains("claimed a shard");
    let owner = eventually("it is claimed", async || SERVERS.into_iter().find(is_owner)).await;
    cluster.kill_node("acceptor-3").await;
    let kept = cluster.lsn("shop/main").await;
    session.execute("insert into notes values ('late')").await;
    cluster.silt("branch create shop/beyond").await;
    assert_eq!(notes(&cluster, "beyond").await, ["kept", "late"]);
    for branch in ["main", "beyond"] {
        cluster.silt(&format!("compute stop shop/{branch} --kill")).await;
    }
    let controller = Credentials::of_controller(&cluster, "shop").await;
    let (head, subject) = (
        cluster.lsn("shop/main").await,
        Subject { lineage: Some(controller.lineage.clone()), shard: 0 },
    );
    let ingested = controller.server(owner).ingest(subject, head, PATIENCE).await.unwrap();
    assert!(ingested >= head);
    lose_two_disks(&cluster).await;
    cluster.start_node("acceptor-3").await;
    // A read may have gone to it too.
    let other = SERVERS.into_iter().find(|server| *server != owner).unwrap();
    cluster.kill_node(other).await;
    cluster.start_node(other).await;
    (cluster, owner, kept)
}

pub(super) async fn notes(cluster: &Cluster, branch: &str) -> Vec<String> {
    cluster.connect(&format!("shop/{branch}")).await.rows("table notes").await
}

pub(super) async fn stranded_main(cluster: &Cluster) -> Stranded {
    stranded(cluster).await.into_iter().find(|it| it.branch.as_deref() == Some("main")).unwrap()
}

pub(super) async fn until_state_is(cluster: &Cluster, server: &str, state: NodeState) {
    let api = cluster.api().await;
    until("the controller has noticed", async || {
        api.nodes().await.unwrap().iter().any(|it| it.name.as_str() == server && it.state == state)
    })
    .await;
}

async fn return_two_disks(cluster: &Cluster) {
    for node in LOST {
        cluster.kill_node(node).await;
        fs::remove_dir_all(cluster.dir_of(node)).unwrap();
        fs::rename(cluster.dir().join(format!("{node}.disk")), cluster.dir_of(node)).unwrap();
        cluster.start_node(node).await;
        // As the runbook says.
        until("no timeline needs its other disk", async || {
            let listed = cluster.silt("rescue").await;
            let now = cluster.try_figure(node, "timelines_on_other_disks").await;
            !listed.contains(node) && now == Some(0)
        })
        .await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rescue_keeps_what_only_a_page_server_holds_even_if_the_shard_has_moved() {
    for has_moved in [false, true] {
        let (cluster, holder, kept) = shop_with_laggard().await;
        if has_moved {
            cluster.pause_node(holder);
            until_state_is(&cluster, holder, NodeState::Down).await;
            assert!(stranded_main(&cluster).await.kept_through <= kept);
            cluster.resume_node(holder);
            until_state_is(&cluster, holder, NodeState::Up).await;
        }
        let main = stranded_main(&cluster).await;
        assert!(main.kept_through > kept && main.readers_beyond == 0, "{main:?}");
        if !has_moved {
            // No surviving acceptor has stamped that commit, but the shard's page server can read it.
            eventually("it is dated", async || stranded_main(&cluster).await.last_commit_at).await;
        }
        cluster.silt("rescue shop/main --accept-loss").await;
        for node in SERVERS {
            cluster.kill_node(node).await;
            cluster.start_node(node).await;
        }
        assert_eq!(notes(&cluster, "main").await, ["kept", "late"]);
    }
}

/// The page server that has the commit is out of reach. It and the lost disks turn up later.
#[tokio::test(flavor = "multi_thread")]
async fn a_rescue_says_what_it_cannot_reach_and_never_shows_it_again() {
    let (cluster, holder, kept) = shop_with_laggard().await;
    cluster.pause_node(holder);
    until_state_is(&cluster, holder, NodeState::Down).await;
    let main = stranded_main(&cluster).await;
    assert!(main.kept_through <= kept && main.readers_beyond == 1, "{main:?}");
    assert!(main.missing.iter().any(|it| it.starts_with(holder)), "{main:?}");
    cluster.silt(&format!("rescue shop/main --accept-loss --switched-off {holder}")).await;
    cluster.resume_node(holder);
    cluster.connect("shop/main").await.execute("insert into notes values ('new')").await;

    return_two_disks(&cluster).await;
    for branch in ["main", "beyond"] {
        cluster.silt(&format!("compute stop shop/{branch} --kill")).await;
    }
    // So that the server which still has the lost commit gives every page.
    cluster.kill_node(SERVERS.into_iter().find(|server| *server != holder).unwrap()).await;
    assert_eq!(notes(&cluster, "main").await, ["kept", "new"]);
    assert_eq!(notes(&cluster, "beyond").await, ["kept", "late"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_deletion_that_can_be_undone_waits_for_the_lost_disks() {
    let (cluster, ..) = shop_with_laggard().await;
    let api = cluster.api().await.retrying_for(Duration::ZERO);
    api.set_protected("shop", "main", false).await.unwrap();
    let refusal = api.remove_branch("shop", "main", false).await.unwrap_err();
    assert_eq!(refusal.kind(), ErrorKind::Unavailable);
    return_two_disks(&cluster).await;
    cluster.silt("branch undelete shop/main").await;
    assert_eq!(notes(&cluster, "main").await, ["kept", "late"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stuck_restore_blocks_no_fork_and_no_deletion_and_a_rescue_frees_the_space() {
    let cluster = Cluster::start().await;
    let session = cluster.create_tenant("shop").await;
    session.execute("create table notes as select 'kept' as note").await;
    cluster.silt("compute stop shop/main").await;
    cluster.silt("branch upload shop/main").await;
    let at = cluster.lsn("shop/main").await;
    lose_two_disks(&cluster).await;

    cluster.try_silt(&format!("branch restore shop/main --at {at}")).await.failure();
    cluster.silt(&format!("branch create shop/copy --at {at}")).await;
    let copy = cluster.connect(&format!("shop/copy --at {at}")).await;
    assert_eq!(copy.rows("table notes").await, ["kept"]);
    let refusal = Session::try_connect(&cluster.url("shop/copy").await).await.err();
    assert!(format!("{refusal:?}").contains("are on new disks"), "{refusal:?}");
    let export = cluster.dir().join("export");
    cluster.silt(&format!("tenant export shop/main --at {at} --to {}", export.display())).await;

    cluster.silt("tenant delete shop --purge").await;
    assert!(!cluster.tenant_objects().is_empty(), "the disks may yet return");
    cluster.silt("rescue shop --accept-loss").await;
    until("its space is free", async || cluster.tenant_objects().is_empty()).await;
    cluster.create_tenant("shop").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn stand_ins_that_a_hasty_rescue_accepted_take_no_first_write_when_they_reappear() {
    let cluster = Cluster::start().await;
    for tenant in ["hasty", "shop"] {
        cluster.create_tenant(tenant).await.execute("create table notes as select 'kept'").await;
        cluster.silt(&format!("compute stop {tenant}/main")).await;
        cluster.silt(&format!("branch upload {tenant}/main")).await;
    }
    cluster.silt("branch create shop/fork").await;
    lose_two_disks(&cluster).await;
    cluster.silt("rescue hasty/main --accept-loss").await;
    cluster.connect("hasty/main").await;
    cluster.silt("compute stop hasty/main").await;
    let swap_disks = async || {
        for node in LOST {
            cluster.kill_node(node).await;
        }
        for node in LOST {
            let (aside, spare) =
                (cluster.dir().join(format!("{node}.disk")), cluster.dir().join("spare"));
            fs::rename(cluster.dir_of(node), &spare).unwrap();
            fs::rename(&aside, cluster.dir_of(node)).unwrap();
            fs::rename(spare, aside).unwrap();
            cluster.start_node(node).await;
        }
    };
    let is_stranded = async |name| stranded(&cluster).await.iter().any(|it| it.tenant == name);

    // The volumes are found, and later fail to mount again.
    swap_disks().await;
    until("both volumes are noticed", async || is_stranded("hasty").await).await;
    // This stores what the nodes have said.
    cluster.silt("node resume acceptor-3").await;
    swap_disks().await;
    until("both stand-ins are noticed", async || is_stranded("shop").await).await;
    let url = cluster.url("shop/fork").await;
    until("the error says why", async || {
        let refusal = Session::try_connect(&url).await.err().expect("it woke on the stand-ins");
        format!("{refusal:?}").contains("check that their volumes are mounted")
    })
    .await;
}

/// Each question to the lost majority would take 5 s, and count as a wait for a quorum.
#[tokio::test(flavor = "multi_thread")]
async fn a_cleanup_does_not_wait_for_acceptors_that_are_written_off() {
    let cluster = super::survivors::shop().await;
    lose_two_disks(&cluster).await;
    cluster.silt("rescue --accept-loss").await;
    cluster.api().await.cleanup("shop", "main").await.unwrap();
    let waits = Monitors::of(&cluster).await.waits().await;
    let [on_quorums, ..] = waits["POST:/v1/tenants/{tenant}/branches/{branch}/cleanup"];
    assert_eq!(on_quorums, 0, "the cleanup waited for acceptors that are written off");
}
