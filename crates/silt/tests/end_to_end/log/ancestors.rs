//! The rescue of a fork whose parent has lost the WAL that it forks from.

use std::fs;

use silt_base::Retention;
use silt_consensus::{Action, Outcome};
use silt_testkit::{Cluster, PATIENCE, until};
use silt_wire::protocol::control;
use silt_wire::protocol::pages::Subject;

use super::rescue::{lose_two_disks, notes};
use super::survivors::{Insider, SURVIVOR, shop, write};

const SERVERS: [&str; 2] = ["pageserver-1", "pageserver-2"];

/// Nobody has the note `late`, unless it `is_in_the_tail` of the survivor. A deposed owner has uploaded
/// `fork`, which forks after it.
async fn strand_a_fork(is_in_the_tail: bool) -> Cluster {
    let cluster = shop().await;
    let (insider, start) = (Insider::new(&cluster).await, cluster.lsn("shop/main").await);
    insider.until_committed_on(SURVIVOR, start).await;
    cluster.kill_node(SURVIVOR).await;
    let head = write(&cluster, "main", "late").await;
    let history = insider.ask("acceptor-1", Action::Poll).await.status.history;
    let wal = insider.wal(insider.0.lineage.timeline.id, start, head).await;
    cluster.silt("branch create shop/fork").await;
    let Insider(credentials) = &insider;
    let controller = control::Client::new(&credentials.dialer, "controller-1".parse().unwrap());
    // A cleanup uploads, and does not tell the catalog how far. Only the owner's succeeds.
    let upload = async |note| {
        let head = write(&cluster, "fork", note).await;
        let (lineage, _) = controller.locate("shop".into(), "fork".into()).await.unwrap();
        for server in SERVERS.map(|node| credentials.server(node)) {
            let subject = || Subject { lineage: Some(lineage.clone()), shard: 0 };
            assert!(server.ingest(subject(), head, PATIENCE).await.unwrap() >= head);
            server.clean(subject(), Retention::default()).await.ok();
        }
        let folders = [&lineage.timeline.id.to_string(), "manifests"];
        let mut paths = cluster.tenant_objects().into_iter();
        paths.find(|path| folders.iter().all(|it| path.iter().any(|part| part == *it))).unwrap()
    };
    let old = fs::read(upload("first").await).unwrap();
    let manifest = upload("second").await;
    for node in SERVERS {
        cluster.kill_node(node).await;
    }
    // As a successor would, that had started from the old one.
    let name = manifest.file_name().unwrap().to_str().unwrap();
    let (generation, _) = name.split_once('.').unwrap();
    fs::write(manifest.with_file_name(format!("{generation}.999-0")), old).unwrap();
    lose_two_disks(&cluster).await;
    for node in SERVERS.into_iter().chain([SURVIVOR]) {
        cluster.start_node(node).await;
    }
    if is_in_the_tail {
        let append =
            Action::Append { term: history.term(), start, bytes: wal.into(), commit: start };
        for action in [Action::Adopt { history, sealed: false }, append] {
            assert_eq!(insider.ask(SURVIVOR, action).await.outcome, Outcome::Done);
        }
    }
    cluster
}

/// Fails with `SILT_PLANTED_BUG=rescue-waits-for-lost-ancestors`.
#[tokio::test(flavor = "multi_thread")]
async fn a_rescue_does_not_wait_for_wal_that_lies_in_an_ancestor_s_tail() {
    let cluster = strand_a_fork(true).await;
    cluster.silt("rescue shop/fork --accept-loss").await;
    assert_eq!(notes(&cluster, "fork").await, ["old", "late", "first", "second"]);
    cluster.silt("rescue shop/main --accept-loss").await;
    assert_eq!(notes(&cluster, "main").await, ["old", "late"]);
}

/// Fails with `SILT_PLANTED_BUG=rescue-waits-for-lost-ancestors`.
#[tokio::test(flavor = "multi_thread")]
async fn a_rescue_does_not_wait_for_wal_that_an_ancestor_has_lost() {
    let cluster = strand_a_fork(false).await;
    let refusal = async || cluster.try_silt("rescue shop/fork --accept-loss").await;
    let first = refusal().await;
    assert!(first.stderr.contains("Rescue that timeline first"), "{first:?}");
    cluster.silt("rescue shop/main --accept-loss").await;
    assert_eq!(notes(&cluster, "main").await, ["old"]);
    let second = refusal().await;
    assert!(second.stderr.contains("--purge"), "{second:?}");

    cluster.silt("branch delete shop/fork --purge").await;
    cluster.silt("rescue shop --accept-loss").await;
    let is_done = async || cluster.silt("rescue").await.contains("Nothing to rescue");
    until("nothing is stranded", is_done).await;
}
