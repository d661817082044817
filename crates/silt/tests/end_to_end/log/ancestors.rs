//! The rescue of a fork whose parent has lost the WAL that it forks from.

use std::fs;
use std::path::{Path, PathBuf};

use silt_base::{Retention, TimelineId};
use silt_consensus::{Action, Outcome};
use silt_testkit::{Cluster, PATIENCE, eventually, until};
use silt_wire::protocol::control;
use silt_wire::protocol::pages::Subject;

use super::rescue::{lose_two_disks, notes};
use super::survivors::{Insider, SURVIVOR, shop, shop_on, write};

const SERVERS: [&str; 2] = ["pageserver-1", "pageserver-2"];

fn manifest_of(cluster: &Cluster, timeline: TimelineId) -> PathBuf {
    let folders = [&timeline.to_string(), "manifests"];
    let mut paths = cluster.tenant_objects().into_iter();
    paths.find(|path| folders.iter().all(|it| path.iter().any(|part| part == *it))).unwrap()
}

/// As a successor would, that had started from the `old` one.
fn supersede(manifest: &Path, old: &[u8]) {
    let name = manifest.file_name().unwrap().to_str().unwrap();
    let (generation, _) = name.split_once('.').unwrap();
    fs::write(manifest.with_file_name(format!("{generation}.999-0")), old).unwrap();
}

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
            server.clean(subject(), Retention::default(), false).await.ok();
        }
        manifest_of(&cluster, lineage.timeline.id)
    };
    let old = fs::read(upload("first").await).unwrap();
    let manifest = upload("second").await;
    for node in SERVERS {
        cluster.kill_node(node).await;
    }
    supersede(&manifest, &old);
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

#[tokio::test(flavor = "multi_thread")]
async fn a_rescue_does_not_wait_for_wal_that_lies_in_an_ancestor_s_tail() {
    let cluster = strand_a_fork(true).await;
    cluster.silt("rescue shop/fork --accept-loss").await;
    assert_eq!(notes(&cluster, "fork").await, ["old", "late", "first", "second"]);
    cluster.silt("rescue shop/main --accept-loss").await;
    assert_eq!(notes(&cluster, "main").await, ["old", "late"]);
}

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

/// Only the page server that does not own the shard has the note `late`. The owner has uploaded `fork`,
/// which forks after it, and must ingest that again.
async fn strand_a_fork_beside_another_server() -> Cluster {
    let cluster = shop().await;
    let (insider, start) = (Insider::new(&cluster).await, cluster.lsn("shop/main").await);
    insider.until_committed_on(SURVIVOR, start).await;
    cluster.kill_node(SURVIVOR).await;
    let late = write(&cluster, "main", "late").await;
    cluster.silt("branch create shop/fork").await;
    let Insider(credentials) = &insider;
    let controller = control::Client::new(&credentials.dialer, "controller-1".parse().unwrap());
    // The other server must not ingest the fork, or the rescue would give it the shard for that.
    let upload = async |note| {
        let head = write(&cluster, "fork", note).await;
        let (lineage, _) = controller.locate("shop".into(), "fork".into()).await.unwrap();
        let subject = || Subject { lineage: Some(lineage.clone()), shard: 0 };
        let upload_on = async |node| {
            let server = credentials.server(node);
            server.clean(subject(), Retention::default(), false).await.ok()?;
            assert!(server.ingest(subject(), head, PATIENCE).await.unwrap() >= head);
            server.clean(subject(), Retention::default(), false).await.ok().map(|_| node)
        };
        let on_either = async || match upload_on(SERVERS[0]).await {
            None => upload_on(SERVERS[1]).await,
            owner => owner,
        };
        (
            eventually("the owner uploads", on_either).await,
            manifest_of(&cluster, lineage.timeline.id),
        )
    };
    let old = fs::read(upload("first").await.1).unwrap();
    let (owner, manifest) = upload("second").await;
    let other = credentials.server(SERVERS.into_iter().find(|it| *it != owner).unwrap());
    let main = Subject { lineage: Some(credentials.lineage.clone()), shard: 0 };
    assert!(other.ingest(main, late, PATIENCE).await.unwrap() >= late);
    lose_two_disks(&cluster).await;
    cluster.kill_node(owner).await;
    supersede(&manifest, &old);
    cluster.start_node(owner).await;
    cluster.start_node(SURVIVOR).await;
    cluster
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rescue_does_not_wait_for_an_ancestor_s_wal_on_another_page_server() {
    let cluster = strand_a_fork_beside_another_server().await;
    cluster.silt("rescue shop/fork --accept-loss").await;
    assert_eq!(notes(&cluster, "fork").await, ["old", "late", "first", "second"]);
    cluster.silt("rescue shop/main --accept-loss").await;
    assert_eq!(notes(&cluster, "main").await, ["old", "late"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_fork_and_its_ancestor_on_another_page_server_are_rescued_together() {
    let cluster = strand_a_fork_beside_another_server().await;
    cluster.silt("rescue --accept-loss").await;
    assert_eq!(notes(&cluster, "fork").await, ["old", "late", "first", "second"]);
    assert_eq!(notes(&cluster, "main").await, ["old", "late"]);
}

/// As the former owner may be, once the shard has moved for the sake of an ancestor.
#[tokio::test(flavor = "multi_thread")]
async fn a_rescue_keeps_what_a_page_server_off_the_route_has() {
    let cluster = shop_on(Cluster::builder().arguments("--pageservers 4")).await;
    let (insider, start) = (Insider::new(&cluster).await, cluster.lsn("shop/main").await);
    insider.until_committed_on(SURVIVOR, start).await;
    cluster.kill_node(SURVIVOR).await;
    let late = write(&cluster, "main", "late").await;
    let Insider(credentials) = &insider;
    let controller = control::Client::new(&credentials.dialer, "controller-1".parse().unwrap());
    let (lineage, routes) = controller.locate("shop".into(), "main".into()).await.unwrap();
    let mut servers = (1..=4).map(|number| format!("pageserver-{number}"));
    let holder = servers.find(|node| !routes[0].contains(&node.parse().unwrap())).unwrap();
    let main = Subject { lineage: Some(lineage), shard: 0 };
    assert!(credentials.server(&holder).ingest(main, late, PATIENCE).await.unwrap() >= late);
    lose_two_disks(&cluster).await;
    for node in &routes[0] {
        cluster.kill_node(node.as_str()).await;
        cluster.start_node(node.as_str()).await;
    }
    cluster.start_node(SURVIVOR).await;
    cluster.silt("rescue shop/main --accept-loss").await;
    assert_eq!(notes(&cluster, "main").await, ["old", "late"]);
}
