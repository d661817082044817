//! A host may be frozen between the order to start a new fork and that fork's election.

use silt_api::CreateBranch;
use silt_testkit::{Cluster, Session, eventually};

#[tokio::test]
async fn a_new_forks_writer_is_not_elected_after_a_rotation_has_fenced_it() {
    let cluster = Cluster::start_embedded().await;
    cluster.create_tenant("shop").await;
    // The controller's connection to the host is open from here on.
    cluster.connect("shop/main").await.execute("CREATE TABLE t AS SELECT 7 AS n").await;
    cluster.silt("compute stop shop/main").await;
    let api = cluster.api().await;

    // The orders to start the writer and to admit its clients wait in the host's socket.
    cluster.pause_node("compute-1");
    let wanted = CreateBranch { start: true, ..CreateBranch::fork("frozen", "main") };
    api.create_branch("shop", &wanted).await.unwrap();
    cluster.lose_touch_with_host("compute-1").await;
    let url = api.rotate_password("shop", "frozen").await.unwrap().url.unwrap();

    // A controller would have the host stop that writer.
    cluster.kill_node("controller-1").await;
    cluster.resume_node("compute-1");
    let outcome = eventually("the start has ended", async || {
        let log = cluster.log_of("compute-1");
        log.lines().find(|line| line.contains("shop/frozen")).map(str::to_owned)
    })
    .await;
    assert!(!outcome.contains("started"), "an offered login would reach it: {outcome}");

    cluster.start_node("controller-1").await;
    let session = eventually("it wakes", async || Session::try_connect(&url).await.ok()).await;
    assert_eq!(session.number("SELECT n FROM t").await, 7);
}
