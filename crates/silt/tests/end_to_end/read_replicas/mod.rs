//! `silt url --replica`: a read-only compute that follows its branch's head.

mod endings;
mod freshness;
mod outages;
mod redo;
mod starts;
mod storage;

use silt_testkit::{Builder, Cluster, Session};

const REPLICA: &str = "shop/main --replica";

/// Its pages leave the buffers and the scratch all the time.
fn with_little_room() -> Builder {
    Cluster::builder().setting("SILT_SHARED_BUFFERS", "2MiB").setting("SILT_SCRATCH_TARGET", "1MiB")
}

/// A session each of whose transactions sees all that was acknowledged before it.
async fn fresh_session(cluster: &Cluster) -> Session {
    let session = cluster.connect(REPLICA).await;
    session.execute("set silt.fresh = on").await;
    session
}

/// Compares all rows of `table`, with their places and the transactions that made them.
async fn assert_same(writer: &Session, fresh: &Session, table: &str) {
    let sql =
        format!("select count(*), sum(hashtext(ctid::text || xmin || it::text)) from {table} it");
    assert_eq!(fresh.value(&sql).await, writer.value(&sql).await, "{table}");
}

/// Tells one run of a Postgres from all others.
async fn start_time(session: &Session) -> String {
    session.value("select pg_postmaster_start_time()").await
}

/// A connection to another database.
async fn connect_to(cluster: &Cluster, branch: &str, database: &str) -> Session {
    let url = cluster.url(branch).await;
    let (server, _) = url.rsplit_once('/').unwrap();
    Session::connect(&format!("{server}/{database}")).await
}
