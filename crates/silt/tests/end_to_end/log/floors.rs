//! No head and no writer lies below what page servers have uploaded, whatever acceptors say.

use silt_consensus::Action;
use silt_testkit::{Cluster, Session, until};

use super::survivors::{Insider, shop_on};

const ACCEPTORS: [&str; 3] = ["acceptor-1", "acceptor-2", "acceptor-3"];

#[tokio::test(flavor = "multi_thread")]
async fn acceptors_that_have_forgotten_a_branch_give_it_no_head_no_fork_and_no_writer() {
    let cluster = shop_on(Cluster::builder().also_planting("index-hides-rows")).await;
    let insider = Insider::new(&cluster).await;
    for node in ACCEPTORS {
        until("it has dropped the WAL", async || {
            let status = insider.ask(node, Action::Poll).await.status;
            status.trimmed == status.end
        })
        .await;
    }
    let url = cluster.url("shop/main").await;
    cluster.silt("down").await;
    cluster.silt("up --detach").await;

    let (head, fork, session) = tokio::join!(
        cluster.try_silt("lsn shop/main"),
        cluster.try_silt("branch create shop/fork"),
        Session::try_connect(&url)
    );
    head.failure();
    fork.failure();
    assert!(session.is_err(), "it woke without its commits");
    until("the host says why", async || cluster.log_of("compute-1").contains("lack WAL up to"))
        .await;
}
