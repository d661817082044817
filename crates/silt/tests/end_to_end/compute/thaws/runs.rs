//! The fork of a `silt run` is started as it is made, and is fenced like any other branch.

use silt_api::CreateBranch;
use silt_testkit::{Cluster, Credentials, Session};
use silt_wire::protocol::compute;

use super::{Freeze, READ};

/// Makes `shop/run`, and a session that has the pages to read it.
async fn begin_a_run(cluster: &Cluster) -> Session {
    let fork = CreateBranch::fork("run", "main");
    let fork = CreateBranch { start: true, ttl_seconds: Some(600), ..fork };
    cluster.api().await.create_branch("shop", &fork).await.unwrap();
    let session = cluster.connect("shop/run").await;
    session.execute(READ).await;
    session
}

#[tokio::test]
async fn a_run_s_fork_fails_over_and_answers_nothing_stale() {
    let Freeze { cluster, forwarder, .. } = Freeze::prepare().await;
    let session = begin_a_run(&cluster).await;
    let host = cluster.api().await.compute("shop", "run").await.unwrap().host.to_string();
    cluster.lose_touch_with_host(&host).await;
    cluster.connect("shop/run").await.execute("update rows set n = 2").await;
    Freeze { cluster, host, forwarder }.thaw(session.try_rows(READ)).await.unwrap_err();
}

#[tokio::test]
async fn a_late_cancel_of_its_start_does_not_end_its_run() {
    let Freeze { cluster, .. } = Freeze::prepare().await;
    let session = begin_a_run(&cluster).await;
    let running = cluster.api().await.compute("shop", "run").await.unwrap();
    let controller = Credentials::of_controller(&cluster, "shop").await;
    let host = compute::Client::new(&controller.dialer, running.host);
    assert!(host.cancel_start(running.id).await.unwrap().is_some());
    assert_eq!(session.number("update rows set n = n + 1 returning n").await, 2);

    cluster.silt("compute stop shop/run --kill").await;
    assert!(host.cancel_start(running.id).await.unwrap().is_none());
}
