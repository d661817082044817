//! While page servers or acceptors are silent, a statement still ends as it would on a disk.

use silt_testkit::{Cluster, PATIENCE, Signal, send_signal, until};
use tokio::time::timeout;
use tokio_postgres::NoTls;

use super::family;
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

/// Its page of `pg_tablespace` leaves the buffers while it waits for its checkpoint.
#[tokio::test]
async fn a_cancelled_copy_of_a_database_does_not_wait_for_its_own_read() {
    let builder = Cluster::builder().setting("SILT_PAGE_CACHE", 0);
    let builder = builder.setting("SILT_SHARED_BUFFERS", "2MiB");
    let cluster = builder.setting("SILT_POSTGRES_SETTINGS", "autovacuum=off").start().await;
    for (tenant, major) in [("older", 16), ("newer", 17)] {
        cluster.silt(&format!("tenant create {tenant} --postgres {major}")).await;
        // A primary would find the page in its scratch.
        let fork = format!("{tenant}/fork");
        cluster.silt(&format!("branch create {fork}")).await;
        let (copier, watcher) = (cluster.connect(&fork).await, cluster.connect(&fork).await);
        let pid = copier.number("select pg_backend_pid()").await;
        let event = format!("select wait_event from pg_stat_get_activity({pid})");
        let waits_for =
            async |name| until(name, async || watcher.value(&event).await == name).await;
        copier.execute("create database warm strategy file_copy").await;
        watcher.execute("create table filler (n int); select pg_cancel_backend(0)").await;

        let postmaster = cluster.api().await.compute(tenant, "fork").await.unwrap().pid;
        let title = |pid: &i32| std::fs::read_to_string(format!("/proc/{pid}/cmdline"));
        let mut processes = family(postmaster.cast_signed()).into_iter();
        let checkpointer =
            processes.find(|it| title(it).is_ok_and(|it| it.contains("checkpointer")));
        let checkpointer = checkpointer.unwrap().cast_unsigned();
        send_signal(checkpointer, Signal::STOP);
        let copy = timeout(PATIENCE, copier.try_rows("create database copy strategy file_copy"));
        let (copied, ()) = tokio::join!(copy, async {
            waits_for("CheckpointStart").await;
            watcher.execute("insert into filler select generate_series(1, 400000)").await;
            waits_for("CheckpointStart").await;
            PAGE_SERVERS.into_iter().for_each(|node| cluster.pause_node(node));
            send_signal(checkpointer, Signal::CONT);
            waits_for("DataFileRead").await;
            watcher.execute(&format!("select pg_cancel_backend({pid})")).await;
            // Longer than a wait that is cancelled goes on.
            tokio::time::sleep(std::time::Duration::from_secs(2)).await;
            PAGE_SERVERS.into_iter().for_each(|node| cluster.resume_node(node));
        });
        copied.expect("it waits for itself").unwrap_err();
    }
}
