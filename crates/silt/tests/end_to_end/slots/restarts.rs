//! A slot has all that it needs after a stop or a crash, and no other timeline has the slot.

use silt_testkit::Cluster;

use super::{Source, ids, on_every_version};

#[tokio::test(flavor = "multi_thread")]
async fn a_slot_misses_nothing_across_stops_and_crashes() {
    on_every_version(&Cluster::start().await, async |source| {
        restarts_amid_open_transactions(source).await;
        follows_a_rewritten_catalog(source).await;
        passes_a_clean_stop_and_repeats_nothing(source).await;
        gets_a_large_message_or_its_sender_an_error(source).await;
    })
    .await;
}

/// Without the snapshot at its `restart_lsn`, decoding skips commits until it has built another.
async fn restarts_amid_open_transactions(source: &Source<'_>) {
    source.create_slot("amid").await;
    let mut sessions = [source.connect().await, source.connect().await];
    sessions[1].execute("begin").await;
    for id in 1..=4 {
        sessions[0].execute(&format!("begin; insert into orders values ({id})")).await;
        sessions[1].execute("commit").await;
        source.checkpoint().await;
        assert_eq!(source.inserts("amid").await, ids((id > 1).then_some(id - 1)));
        sessions.swap(0, 1);
    }
    source.execute("insert into orders values (5)").await;
    sessions[1].execute("commit").await;
    source.checkpoint().await;
    sessions[0].execute("begin; insert into orders values (-1)").await;
    source.kill().await;
    source.execute("insert into orders values (6)").await;
    assert_eq!(source.inserts("amid").await, ids([5, 4, 6]), "{}", source.version);
    source.drop_slot("amid").await;
}

/// Without the mappings, the row lacks the column that it had.
async fn follows_a_rewritten_catalog(source: &Source<'_>) {
    source.create_slot("rewritten").await;
    let migration = "begin; insert into orders values (11); alter table orders add total int;
        insert into orders values (12, 7); alter table orders drop total;
        insert into orders values (13); commit";
    source.execute(migration).await;
    for catalog in ["pg_attribute", "pg_class"] {
        source.admin().await.execute(&format!("vacuum full {catalog}")).await;
    }
    // Neither a save of the slot, nor one of a later slot, may erase them.
    source.create_slot("later").await;
    source.stop().await;
    let rows = ["id[integer]:11", "id[integer]:12 total[integer]:7", "id[integer]:13"];
    assert_eq!(source.inserts("rewritten").await, rows, "{}", source.version);
    source.drop_slot("rewritten").await;
    source.drop_slot("later").await;
}

/// The stop saves the sequence and the unlogged table in records that Postgres does not know.
async fn passes_a_clean_stop_and_repeats_nothing(source: &Source<'_>) {
    source.create_slot("stopped").await;
    source.execute("create sequence ids start 21; create unlogged table cache as select 1").await;
    source.execute("insert into orders values (nextval('ids'))").await;
    source.stop().await;
    source.execute("insert into orders values (nextval('ids'))").await;
    assert_eq!(source.inserts("stopped").await, ids([21, 22]));
    source.execute("insert into orders values (23)").await;
    assert_eq!(source.inserts("stopped").await, ids([23]));
    source.stop().await;
    assert_eq!(source.inserts("stopped").await, ids([]), "{}", source.version);
    source.drop_slot("stopped").await;
}

async fn gets_a_large_message_or_its_sender_an_error(source: &Source<'_>) {
    source.create_slot("messages").await;
    let session = source.connect().await;
    let emit =
        |bytes: u32| format!("select pg_logical_emit_message(true, 'big', repeat('x', {bytes}))");
    let refusal = session.try_rows(&emit(50 << 20)).await.unwrap_err();
    assert!(refusal.contains("too large for logical replication"), "{refusal}");
    session.execute(&emit(1 << 20)).await;
    let lengths = "select length(split_part(data, 'content:', 2))
        from pg_logical_slot_get_changes('messages', null, null) where data like 'message%big%'";
    assert_eq!(session.number(lengths).await, 1 << 20);
}

#[tokio::test(flavor = "multi_thread")]
async fn only_the_timeline_that_made_a_lasting_slot_has_it() {
    let cluster = &Cluster::start().await;
    let source = Source::create(cluster, silt_postgres::version_under_test()).await;
    let tenant = &source.tenant;
    source.create_slot("kept").await;
    source.create_slot("dropped").await;
    source.drop_slot("dropped").await;
    let session = source.connect().await;
    session.execute("select pg_create_logical_replication_slot('brief', 'pgoutput', true)").await;
    source.kill().await;
    assert_eq!(source.slots_of("main").await, ["kept"]);

    source.execute("insert into orders values (1)").await;
    cluster.silt(&format!("branch create {tenant}/fork")).await;
    let fork = cluster.connect(&format!("{tenant}/fork")).await;
    let settings = "select current_setting('wal_level'), current_setting('max_wal_senders')";
    assert_eq!(fork.value(settings).await, "replica|0");
    assert_eq!(source.slots_of("fork").await, [""; 0]);
    let past = format!("main --at {}", cluster.lsn(&source.main()).await);
    assert_eq!(source.slots_of(&past).await, [""; 0]);
    assert_eq!(source.slots_of("main --replica").await, [""; 0]);
    source.create_slot("replayed").await;
    source.drop_slot("replayed").await;
    assert_eq!(source.slots_of("main --replica").await, [""; 0]);
    source.switch("fork", true).await;
    assert_eq!(source.slots_of("fork").await, [""; 0]);
    assert_eq!(source.inserts("kept").await, ids([1]));

    // A consumer that went on would hold rows that the branch no longer has.
    let before = cluster.lsn(&source.main()).await;
    source.execute("insert into orders values (2)").await;
    cluster.silt(&format!("branch restore {tenant}/main --at {before} --keep-as old")).await;
    assert_eq!(source.slots_of("main").await, [""; 0]);
    assert_eq!(source.slots_of("old").await, [""; 0]);
    source.create_slot("kept").await;
    source.execute("insert into orders values (3)").await;
    source.kill().await;
    assert_eq!(source.inserts("kept").await, ids([3]));

    // The slot could not decode this row, and must not pass over it.
    source.switch("main", false).await;
    source.execute("insert into orders values (4)").await;
    source.switch("main", true).await;
    assert_eq!(source.slots_of("main").await, [""; 0]);
}
