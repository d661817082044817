//! A compute that has run for many hours needs a controller no more than a young one.

use silt_testkit::{Cluster, until};

#[tokio::test]
async fn an_old_compute_commits_with_an_acceptor_that_never_knew_it_and_no_controller() {
    let builder = Cluster::builder().embedded().setting("SILT_PLANTED_BUG", "hours-pass-at-once");
    let cluster = builder.start().await;
    cluster.kill_node("acceptor-3").await;
    let session = cluster.create_tenant("shop").await;
    session.execute("create table before ()").await;
    let is_renewed = async || cluster.log_of("compute-1").contains("renewed a compute's");
    until("its credentials are renewed", is_renewed).await;

    cluster.kill_node("controller-1").await;
    cluster.pause_node("acceptor-1");
    cluster.start_node("acceptor-3").await;
    session.execute("create table after ()").await;
}
