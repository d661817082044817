//! The rounds that a compute asks for, used or not, and the round trips that begin a session.

use silt_testkit::{Cluster, until};

use super::by_hand::ByHand;
use crate::costs::meter::Monitors;

const REPEATS: u64 = 20;
const INSERT: &str = "insert into rows values (2)";

/// How many rounds the compute has asked for, for replies, during [`REPEATS`] runs of `request`.
async fn rounds(monitors: &Monitors, mut request: impl AsyncFnMut()) -> u64 {
    let total = async || {
        monitors.total("silt_compute_port_rounds_total").await
            + monitors.total("silt_compute_writer_rounds_total").await
    };
    request().await;
    let before = total().await;
    for _ in 0..REPEATS {
        request().await;
    }
    total().await - before
}

#[tokio::test]
async fn a_compute_asks_for_no_round_that_a_commit_or_a_forwarder_makes_needless() {
    let cluster = Cluster::builder().embedded().also_planting("rounds-never-age").start().await;
    let direct = cluster.create_tenant("shop").await;
    direct.execute("create table rows as select 1 as n").await;
    let (monitors, url) = (&Monitors::of(&cluster).await, &cluster.url("shop/main").await);
    let (mut forwarded, _) = ByHand::connect(url).await;

    let prepared = direct.client.prepare(INSERT).await.unwrap();
    let insert_twice = async || {
        direct.execute(INSERT).await;
        direct.client.execute(&prepared, &[]).await.unwrap();
    };
    assert_eq!(rounds(monitors, insert_twice).await, 0);
    let read = async || drop(forwarded.query("table rows").await.unwrap());
    assert_eq!(rounds(monitors, read).await, 0);
    assert!(rounds(monitors, async || direct.execute("table rows").await).await >= REPEATS - 1);

    // After its `Begin` has reached the gateway, a login ahead waits for no controller: only for the
    // host, for the round that admits it, and for one more while Postgres starts the backend.
    let mut least = [u64::MAX; 4];
    let waits = async || {
        let all = monitors.waits().await;
        let own = ["forwarded_login", "attach", "postgres_replies"].map(|it| all.get(it));
        std::array::from_fn::<u64, 4, _>(|kind| own.iter().flatten().map(|it| it[kind]).sum())
    };
    for _ in 0..5 {
        let mut login = ByHand::log_in(url).await;
        let (before, ended) = (waits().await, monitors.ended("attach").await);
        login.begin(&[("user", "app")], true).await.unwrap();
        until("it is counted", async || monitors.ended("attach").await > ended).await;
        let after = waits().await;
        least = std::array::from_fn(|kind| least[kind].min(after[kind] - before[kind]));
    }
    assert_eq!(least, [2, 0, 0, 1], "waits for a quorum, the catalog, objects and a node");
}
