//! While page servers or acceptors are silent, a statement still ends as it would on a disk.

use silt_testkit::{Cluster, PATIENCE, until};
use tokio::time::timeout;
use tokio_postgres::NoTls;

use super::interruptions::{PAGE_SERVERS, SCAN};

#[tokio::test]
async fn a_cancel_needs_no_majority() {
    const SILENT: [&str; 2] = ["acceptor-1", "acceptor-2"];
    const SLEEPING: &str = "select count(*) from pg_stat_activity where wait_event = 'PgSleep'";
    let cluster = Cluster::start().await;
    let (sleeper, watcher) =
        (cluster.create_tenant("shop").await, cluster.connect("shop/main").await);
    let cancel = async {
        until("it sleeps", async || watcher.number(SLEEPING).await > 0).await;
        SILENT.into_iter().for_each(|node| cluster.pause_node(node));
        sleeper.client.cancel_token().cancel_query(NoTls).await.unwrap();
        until("Postgres has cancelled it", async || {
            cluster.silt("logs shop/main").await.contains("due to user request")
        })
        .await;
        SILENT.into_iter().for_each(|node| cluster.resume_node(node));
    };
    let error = tokio::join!(sleeper.try_rows("select pg_sleep(600)"), cancel).0.unwrap_err();
    assert!(error.contains("due to user request"), "{error}");
}

#[tokio::test]
async fn a_wait_for_pages_gives_way_to_the_transactions_timeout() {
    let builder = Cluster::builder().setting("SILT_PAGE_CACHE", 0);
    let cluster = builder.setting("SILT_READ_TIMEOUT", "1h").start().await;
    cluster.silt("tenant create shop --postgres 18").await;
    let table =
        "create table cold with (autovacuum_enabled = off) as select generate_series(1, 9999)";
    cluster.connect("shop/main").await.execute(table).await;
    cluster.silt("compute stop shop/main").await;
    let reader = cluster.connect("shop/main").await;
    reader.execute(&format!("explain {SCAN}")).await;

    PAGE_SERVERS.into_iter().for_each(|node| cluster.pause_node(node));
    let limited = format!("set transaction_timeout = 500; {SCAN}");
    let ended = timeout(PATIENCE, reader.try_rows(&limited)).await;
    let error = ended.expect("the timeout was ignored").unwrap_err();
    assert!(error.contains("transaction timeout"), "{error}");
}

/// A start lists the files of a database only if they are few.
#[tokio::test]
async fn the_size_of_a_database_that_cannot_be_listed_is_an_error() {
    let builder = Cluster::builder().setting("SILT_POSTGRES_SETTINGS", "autovacuum=off");
    let cluster = builder.setting("SILT_READ_TIMEOUT", "5s").start().await;
    let sequences =
        "do $$ begin for n in 1..8300 loop execute 'create sequence s' || n; end loop; end $$";
    cluster.create_tenant("shop").await.execute(sequences).await;
    cluster.silt("compute stop shop/main").await;
    cluster.silt("branch upload shop/main").await;
    let session = cluster.connect("shop/main").await;
    session
        .execute("select pg_database_size('template1'), has_database_privilege('app', 'connect')")
        .await;

    PAGE_SERVERS.into_iter().for_each(|node| cluster.pause_node(node));
    let error = session.try_rows("select pg_database_size('app')").await.unwrap_err();
    assert!(error.contains("could not read directory"), "{error}");
}
