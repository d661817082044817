//! Which WAL a slot reads, and where that is kept.

use silt_postgres::version_under_test;
use silt_testkit::{Cluster, bytes_under, eventually, until};

use super::{Source, ids};

const ACCEPTORS: [&str; 3] = ["acceptor-1", "acceptor-2", "acceptor-3"];
const BULK_TABLE: &str = "create table bulk (filler text) with (autovacuum_enabled = off);
    alter table bulk alter filler set storage plain";
/// About 20 MB of WAL.
const BULK_INSERT: &str =
    "insert into bulk select repeat(md5(n::text), 60) from generate_series(1, 10000) n";

fn archived_bytes(cluster: &Cluster) -> u64 {
    let objects = cluster.tenant_objects().into_iter();
    objects.filter(|it| it.to_str().unwrap().contains("/log/")).map(|it| bytes_under(&it)).sum()
}

async fn until_acceptors_are_empty(cluster: &Cluster) {
    for node in ACCEPTORS {
        let is_empty = async || cluster.try_figure(node, "upload_lag_bytes").await == Some(0);
        until("the WAL is trimmed", is_empty).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_absent_consumers_wal_waits_in_object_storage_until_it_is_read_or_too_old() {
    let cluster = Cluster::builder()
        .setting("SILT_LOG_DISK_LIMIT", "48MiB")
        .setting("SILT_LOG_UPLOAD_AGE", "1s")
        .setting("SILT_POSTGRES_SETTINGS", "max_slot_wal_keep_size=96MB");
    let cluster = &cluster.start().await;
    let source = Source::create(cluster, version_under_test()).await;
    source.execute(BULK_TABLE).await;
    source.create_slot("absent").await;
    // This is trimmed after its upload, and what follows is moved away for lack of room.
    source.execute("insert into orders values (0)").await;
    source.stop().await;
    until_acceptors_are_empty(cluster).await;
    for id in 1..=3 {
        source.execute(&format!("{BULK_INSERT}; insert into orders values ({id})")).await;
    }
    cluster.silt(&format!("tenant split {} --shards 4", source.tenant)).await;
    source.kill().await;
    cluster.silt(&format!("branch upload {}", source.main())).await;
    until_acceptors_are_empty(cluster).await;
    assert!(archived_bytes(cluster) > 55 << 20, "{}", archived_bytes(cluster));

    let session = source.connect().await;
    let count = "set logical_decoding_work_mem = '64kB';
        select count(*) filter (where data ~ '^table public.bulk: INSERT: filler.text.:''[0-9a-f]+''$'),
            count(*) filter (where data like '%orders%')
        from pg_logical_slot_get_changes('absent', null, null)";
    assert_eq!(session.value(count).await, "30000|4");
    let has_spilled = "select spill_bytes > 50e6 from pg_stat_replication_slots";
    assert_eq!(session.value(has_spilled).await, "t");
    until("what was consumed is deleted", async || {
        source.execute("insert into bulk values ('')").await;
        source.checkpoint().await;
        source.inserts("absent").await;
        archived_bytes(cluster) < 10 << 20
    })
    .await;

    for _ in 0..7 {
        source.execute(BULK_INSERT).await;
    }
    source.checkpoint().await;
    source.kill().await;
    let peek = "select count(*) from pg_logical_slot_peek_changes('absent', null, null)";
    let refusal = source.connect().await.try_rows(peek).await.unwrap_err();
    assert!(refusal.contains("can no longer"), "{refusal}");
    until("an invalidated slot holds nothing", async || archived_bytes(cluster) == 0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn decoding_waits_for_wal_that_postgres_has_flushed_and_no_quorum_has() {
    // Answers must get out while no quorum confirms the term, as they can for a moment anyway.
    let cluster = Cluster::builder()
        .also_planting("answers-go-unconfirmed")
        .setting("SILT_QUORUM_PATIENCE", "10m")
        .setting("SILT_POSTGRES_SETTINGS", "wal_writer_delay=10ms;autovacuum=off");
    let cluster = &cluster.start().await;
    let source = Source::create(cluster, version_under_test()).await;
    source.create_slot("feed").await;
    let (writer, reader) = (source.connect().await, source.connect().await);
    let peek =
        |end| format!("select count(*) from pg_logical_slot_peek_changes('feed', {end}, null)");
    reader.execute(&peek("null".into())).await;

    // Postgres's own record of running transactions may come first, and its flush waits.
    let unsaved = eventually("Postgres has flushed unsaved WAL", async || {
        writer.execute("begin; insert into orders values (0)").await;
        let saved = cluster.lsn(&source.main()).await;
        ACCEPTORS[1..].iter().for_each(|node| cluster.pause_node(node));
        writer.execute("insert into orders select generate_series(1, 1000)").await;
        tokio::time::sleep(std::time::Duration::from_secs(1)).await;
        let ahead = format!("select pg_current_wal_flush_lsn() - '{saved}' > 50000");
        if reader.value(&ahead).await == "t" {
            return Some(saved + 30_000);
        }
        ACCEPTORS[1..].iter().for_each(|node| cluster.resume_node(node));
        writer.execute("rollback").await;
        None
    })
    .await;
    reader.execute("set statement_timeout = '2s'").await;
    let refusal = reader.try_rows(&peek(format!("'{unsaved}'"))).await.unwrap_err();
    assert!(refusal.contains("statement timeout"), "{refusal}");
    ACCEPTORS[1..].iter().for_each(|node| cluster.resume_node(node));
    writer.execute("commit").await;
    assert_eq!(source.inserts("feed").await, ids(0..=1000));
}
