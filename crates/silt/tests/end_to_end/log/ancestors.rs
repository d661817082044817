//! The rescue of a fork whose parent has lost the WAL that it forks from.

use std::fs;

use silt_base::Retention;
use silt_testkit::{Cluster, PATIENCE, until};
use silt_wire::protocol::control;
use silt_wire::protocol::pages::Subject;

use super::rescue::{lose_two_disks, notes};
use super::survivors::{Insider, SURVIVOR, shop, write};

const SERVERS: [&str; 2] = ["pageserver-1", "pageserver-2"];

/// Nobody has the note `late`. A deposed owner has uploaded `fork`, which forks after it.
async fn strand_a_fork() -> Cluster {
    let cluster = shop().await;
    cluster.kill_node(SURVIVOR).await;
    write(&cluster, "main", "late").await;
    cluster.silt("branch create shop/fork").await;
    let Insider(credentials) = Insider::new(&cluster).await;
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
    cluster
}

/// Fails with `SILT_PLANTED_BUG=rescue-waits-for-lost-ancestors`.
#[tokio::test(flavor = "multi_thread")]
async fn a_rescue_does_not_wait_for_wal_that_an_ancestor_has_lost() {
    let cluster = strand_a_fork().await;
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
