//! What Postgres keeps only while it runs lies in the scratch, and not in the sandbox's own
//! directory, whose size is fixed.

use silt_testkit::{Cluster, until};

/// `pg_subtrans` takes four bytes for each id since the oldest open transaction, and every start
/// writes all of it anew.
#[tokio::test]
async fn a_forgotten_prepared_transaction_takes_no_room_in_the_sandbox() {
    // More than the SLRU's buffers hold.
    const USE_IDS: &str = "do $$ begin for i in 1..140000 loop \
        begin insert into sink values (1); exception when others then end; end loop; end $$";
    let cluster = Cluster::start().await;
    let session = cluster.create_tenant("shop").await;
    session.execute("create table rows (n int); create unlogged table sink (n int)").await;
    // With this many subtransactions, a reader finds their parent only in `pg_subtrans`.
    let savepoints = "savepoint s; insert into rows values (1);".repeat(100);
    session.execute(&format!("begin; {savepoints} prepare transaction 'forgotten'")).await;
    session.execute(USE_IDS).await;
    cluster.silt("compute stop shop/main").await;

    let admin = cluster.connect("shop/main --admin").await;
    let segments = "select count(*) from pg_ls_dir('pg_subtrans')";
    admin.execute("checkpoint").await;
    assert_eq!(admin.number(segments).await, 3);
    admin.execute("create temp table real_files (name text)").await;
    admin.execute("copy real_files from program 'ls pg_subtrans'").await;
    assert_eq!(admin.rows("table real_files").await, [""; 0]);

    let reader = cluster.connect("shop/main").await;
    reader.execute("begin isolation level repeatable read; select").await;
    admin.execute("commit prepared 'forgotten'").await;
    assert_eq!(reader.number("select count(*) from rows").await, 0);
    reader.execute("commit").await;
    assert_eq!(reader.number("select count(*) from rows").await, 100);
    until("checkpoints remove old segments", async || {
        admin.execute("checkpoint").await;
        admin.number(segments).await == 1
    })
    .await;
}

#[tokio::test]
async fn a_full_queue_of_notifications_fails_only_the_statement_that_adds_to_it() {
    const NOTIFY: &str =
        "select count(pg_notify('a', repeat('x', 7900) || g)) from generate_series(1, 500) g";
    let cluster = Cluster::builder().setting("SILT_SCRATCH_LIMIT", "32MiB").start().await;
    let session = cluster.create_tenant("shop").await;
    let listener = cluster.connect("shop/main").await;
    listener.execute("listen a").await;
    listener.execute("begin; select").await;
    let error = loop {
        if let Err(error) = session.try_rows(NOTIFY).await {
            break error;
        }
    };
    assert!(error.contains("No space left on device"), "{error}");

    session.execute("create table rows as select 1").await;
    let admin = cluster.connect("shop/main --admin").await;
    // It is the next checkpoint that ended the compute.
    admin.execute("checkpoint").await;
    drop(listener);
    until("the queue is emptied", async || {
        let _ = session.try_rows("select pg_notification_queue_usage()").await;
        session.try_rows(NOTIFY).await.is_ok()
    })
    .await;
    assert_eq!(session.rows("table rows").await, ["1"]);
}

/// Parallel queries and exported snapshots can still fill the directory.
#[tokio::test]
async fn a_checkpoint_needs_no_room_in_the_sandbox() {
    let cluster = Cluster::start().await;
    let bystander = cluster.create_tenant("shop").await;
    let admin = cluster.connect("shop/main --admin").await;
    // This fails the checkpoint's new file as a full directory would, and takes no memory.
    let obstruct = "mkdir pg_logical/replorigin_checkpoint.tmp";
    admin.execute(&format!("copy (select where false) to program '{obstruct}'")).await;
    admin.execute("checkpoint").await;
    bystander.execute("select").await;
}
