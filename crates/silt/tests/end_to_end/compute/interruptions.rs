//! Stops and pauses that find a backend in the middle of a request.

use std::time::{Duration, SystemTime};

use futures::StreamExt;
use silt_testkit::{Cluster, Session, Signal, send_signal, until};

use super::{STATE, status_field};

const PAGE_SERVERS: [&str; 2] = ["pageserver-1", "pageserver-2"];
const SCAN: &str = "select count(*) from cold";
const READING: &str = "select count(*) from pg_stat_activity where wait_event = 'DataFileRead'";

/// A session that has all that it needs for [`SCAN`] but the table's pages.
async fn reader_of_a_cold_table(cluster: &Cluster) -> Session {
    let table = "create table cold with (autovacuum_enabled = off) \
        as select generate_series(1, 100000) n";
    cluster.create_tenant("shop").await.execute(table).await;
    cluster.silt("compute stop shop/main").await;
    let reader = cluster.connect("shop/main").await;
    reader.execute(&format!("explain {SCAN}")).await;
    reader
}

#[tokio::test]
async fn a_host_that_stops_while_a_backend_reads_saves_asynchronous_commits() {
    let builder = Cluster::builder().setting("SILT_PAGE_CACHE", 0);
    let cluster = builder.setting("SILT_POSTGRES_SETTINGS", "wal_writer_delay=10s").start().await;
    let reader = reader_of_a_cold_table(&cluster).await;
    let writer = cluster.connect("shop/main").await;
    writer.execute("create table rows (n int); insert into rows values (0)").await;
    writer.execute(&format!("set synchronous_commit = off; {READING}")).await;

    let host = cluster.pid_of("compute-1");
    PAGE_SERVERS.into_iter().for_each(|node| cluster.pause_node(node));
    let stop = async {
        until("the read waits", async || writer.number(READING).await > 0).await;
        writer.execute("insert into rows values (1)").await;
        writer.execute("insert into rows values (2)").await;
        send_signal(host, Signal::TERM);
    };
    tokio::join!(reader.try_rows(SCAN), stop).0.unwrap_err();
    PAGE_SERVERS.into_iter().for_each(|node| cluster.resume_node(node));
    until("the host has stopped", async || {
        status_field(host.cast_signed(), STATE).is_none_or(|state| state == "Z")
    })
    .await;

    cluster.start_node("compute-1").await;
    assert_eq!(cluster.connect("shop/main").await.rows("table rows").await, ["0", "1", "2"]);
}

/// For all that Postgres can tell, its branch has a new compute by then.
#[tokio::test]
async fn a_running_query_sends_nothing_that_it_read_a_second_after_its_host_was_paused() {
    const LEASE: Duration = Duration::from_secs(1);
    // Each row is longer than the buffer in which Postgres collects its output.
    const TIMES: &str = "copy (select extract(epoch from clock_timestamp()), repeat('x', 20000), \
        pg_sleep(0.05) from generate_series(1, 100000)) to stdout";
    let cluster = Cluster::start().await;
    let session = cluster.create_tenant("shop").await;
    let mut rows = std::pin::pin!(session.client.copy_out(TIMES).await.unwrap());
    rows.next().await.unwrap().unwrap();

    cluster.pause_node("compute-1");
    let host = cluster.pid_of("compute-1").cast_signed();
    until("the host is paused", async || status_field(host, STATE).unwrap() == "T").await;
    let lease_end = (SystemTime::UNIX_EPOCH.elapsed().unwrap() + LEASE).as_secs_f64();
    let received = rows.take_until(tokio::time::sleep(4 * LEASE)).collect::<Vec<_>>().await;
    cluster.resume_node("compute-1");
    for row in received {
        let row = String::from_utf8(row.unwrap().into()).unwrap();
        let read_at: f64 = row.split('\t').next().unwrap().parse().unwrap();
        assert!(read_at < lease_end, "a row was read {} s too late", read_at - lease_end);
    }
}
