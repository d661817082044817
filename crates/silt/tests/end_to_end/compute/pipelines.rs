//! Requests that a client sends without waiting for replies.

use futures::FutureExt;
use futures::future::join_all;
use silt_testkit::{Cluster, PATIENCE};
use tokio::io::AsyncWriteExt;
use tokio::time::timeout;

use super::interruptions::{PAGE_SERVERS, SCAN, reader_of_a_cold_table};
use super::thaws::protocol::{Client, query};

/// With one thread, the driver has queued all requests before it writes any.
#[tokio::test]
async fn a_pipeline_shares_a_round_and_no_statement_keeps_earlier_replies_back() {
    share_a_round(Cluster::start().await).await;
}

#[tokio::test]
async fn so_does_a_pipeline_from_a_gateway_on_another_machine() {
    let builder = Cluster::builder().setting("SILT_PLANTED_BUG", "host-seems-remote");
    share_a_round(builder.start().await).await;
}

async fn share_a_round(cluster: Cluster) {
    let (session, api) = (cluster.create_tenant("shop").await, cluster.api().await);
    let rounds =
        async || api.compute("shop", "main").await.unwrap().timing.unwrap().quorum_rounds.count;
    let pipeline = async |count: usize, width: usize| {
        let requests = Vec::from_iter((0..count).map(|n| format!("select rpad('{n}', {width})")));
        let before = rounds().await;
        let replies = join_all(requests.iter().map(|sql| session.value(sql))).await;
        assert!(replies.into_iter().eq((0..count).map(|n| format!("{n:<width$}"))));
        rounds().await - before
    };
    // On a starved machine, one that takes long sends some of its replies early.
    let mut fewest = u64::MAX;
    for _ in 0..20 {
        fewest = fewest.min(pipeline(10, 5).await);
    }
    assert_eq!(fewest, 1);
    // More than one read of requests, and more than may be held of replies.
    pipeline(2000, 3000).await;

    let holder = cluster.connect("shop/main").await;
    let spin = "do 'begin while not pg_try_advisory_xact_lock(8) loop end loop; end'";
    for check_interval in ["'1h'", "0"] {
        session.execute(&format!("set client_connection_check_interval = {check_interval}")).await;
        for endless in [spin, "select pg_advisory_xact_lock(8)"] {
            holder.execute("select pg_advisory_lock(8)").await;
            let earlier = ["select 1", "select 1 / 0", "select 3"].map(|sql| session.try_rows(sql));
            let (mut earlier, mut last) = (join_all(earlier), Box::pin(session.execute(endless)));
            assert!(
                (&mut earlier).now_or_never().is_none() && (&mut last).now_or_never().is_none()
            );
            let replies = timeout(PATIENCE, earlier).await.expect(endless);
            assert!(replies.iter().map(Result::is_ok).eq([true, false, true]), "{replies:?}");
            holder.execute("select pg_advisory_unlock(8)").await;
            last.await;
        }
    }
}

#[tokio::test]
async fn a_wait_for_page_servers_keeps_no_earlier_reply_back() {
    let builder = Cluster::builder().setting("SILT_PAGE_CACHE", 0);
    let cluster = builder.setting("SILT_READ_TIMEOUT", "1h").start().await;
    let session = reader_of_a_cold_table(&cluster).await;
    session.execute("select 1").await;

    PAGE_SERVERS.into_iter().for_each(|node| cluster.pause_node(node));
    let mut earlier = join_all(["select 1", "select 2"].map(|sql| session.number(sql)));
    let mut last = Box::pin(session.number(SCAN));
    assert!((&mut earlier).now_or_never().is_none() && (&mut last).now_or_never().is_none());
    assert_eq!(timeout(PATIENCE, earlier).await.expect("the earlier replies"), [1, 2]);
    assert!((&mut last).now_or_never().is_none(), "the table was cached");
    PAGE_SERVERS.into_iter().for_each(|node| cluster.resume_node(node));
    assert_eq!(last.await, 100_000);
}

#[tokio::test]
async fn a_client_that_has_closed_its_sending_side_gets_all_its_replies() {
    const SPIN: &str = "do $$ begin while clock_timestamp() < now() + '0.3s' loop end loop; end $$";
    let cluster = Cluster::start().await;
    cluster.silt("tenant create shop").await;
    let mut client = Client::connect(&cluster.url("shop/main").await.parse().unwrap()).await;
    client.send(&["select 1", SPIN].map(query).concat()).await;
    client.0.shutdown().await.unwrap();
    client.skip_past(b"CDO").await;
}
