//! What `app` may do with `REPLICATION`, and what it may not.

use silt_testkit::{Cluster, postgres_program, run};

use super::{Source, on_every_version};

#[tokio::test(flavor = "multi_thread")]
async fn app_publishes_all_tables_and_gets_no_files() {
    on_every_version(&Cluster::start().await, async |source| {
        publishes_all_tables(source).await;
        gets_only_logical_slots_with_listed_plugins(source).await;
        gets_no_backup_and_no_physical_stream(source).await;
    })
    .await;
}

async fn publishes_all_tables(source: &Source<'_>) {
    let session = source.connect().await;
    // This session has now cached that the table is in no publication.
    session.execute("create table notes (text text); insert into notes values ('a')").await;
    session.execute("update notes set text = 'b'").await;
    session.execute("create publication everything for all tables with (publish = 'update')").await;
    let publication = "select pubowner::regrole, puballtables, pubinsert from pg_publication";
    assert_eq!(session.value(publication).await, "app|t|f");
    let tables = "select tablename from pg_publication_tables order by 1";
    assert_eq!(session.rows(tables).await, ["notes", "orders"]);
    let refusal = session.try_rows("update notes set text = 'c'").await.unwrap_err();
    assert!(refusal.contains("does not have a replica identity"), "{refusal}");
    assert_eq!(
        session.value("select current_user, current_setting('is_superuser')").await,
        "app|off"
    );
    session.execute("drop publication everything").await;

    session.execute("create role web; grant web to app; grant create on database app to web").await;
    let as_web = "set role web; create publication theirs for all tables";
    let refusal = session.try_rows(as_web).await.unwrap_err();
    assert!(refusal.contains("must be superuser"), "{refusal}");
}

async fn gets_only_logical_slots_with_listed_plugins(source: &Source<'_>) {
    let session = source.connect().await;
    let logical = |arguments| format!("select pg_create_logical_replication_slot({arguments})");
    for (sql, reason) in [
        ("select pg_create_physical_replication_slot('a', true)".into(), "no physical ones"),
        (logical("'a', 'plpgsql'"), "only the output plugins"),
        (logical("'a', 'plpgsql', true"), "only the output plugins"),
    ] {
        let refusal = session.try_rows(&sql).await.unwrap_err();
        assert!(refusal.contains(reason), "{sql}: {refusal}");
    }
    source.create_slot("a").await;
    source.kill().await;
    assert_eq!(source.slots_of("main").await, ["a"]);
}

async fn gets_no_backup_and_no_physical_stream(source: &Source<'_>) {
    let url = source.cluster.url(&source.main()).await;
    let replicate_at = async |url: &str, mode: &str, command: &str| {
        let url = format!("{url}{}replication={mode}", if url.contains('?') { '&' } else { '?' });
        run(postgres_program("psql").args(["-XAt", &url, "-c", command])).await
    };
    let replicate = async |mode: &str, command: &str| replicate_at(&url, mode, command).await;
    let system = replicate("database", "IDENTIFY_SYSTEM").await.success();
    let lsn = system.split('|').nth(2).unwrap();
    for command in ["BASE_BACKUP (CHECKPOINT 'fast')".into(), format!("START_REPLICATION {lsn}")] {
        let outcome = replicate("database", &command).await;
        assert_eq!(outcome.stdout, "");
        let refusal = outcome.failure();
        assert!(refusal.contains("neither base backups nor physical"), "{command}: {refusal}");
    }
    let refusal = replicate("database", &format!("START_REPLICATION SLOT a {lsn}")).await.failure();
    assert!(refusal.contains("cannot use a logical replication slot"), "{refusal}");
    let refusal = replicate("true", "IDENTIFY_SYSTEM").await.failure();
    assert!(refusal.contains("replication connection"), "{refusal}");

    let replica = source.cluster.url(&format!("{} --replica", source.main())).await;
    let refusal = replicate_at(&replica, "database", "IDENTIFY_SYSTEM").await.failure();
    assert!(refusal.contains("only the writer"), "{refusal}");
}
