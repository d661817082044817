//! Commands that copy a database's files, of which the WAL names only the directories.

use silt_testkit::{Cluster, Session, until};

use super::copies::connect;

const MOVE: &str = "ALTER DATABASE orders SET TABLESPACE space";

#[tokio::test]
async fn storage_has_the_pages_that_were_copied_from_a_template_that_its_session_prunes() {
    const TOUCH: &str = "UPDATE pg_class SET relpages = relpages WHERE relname";
    // A login to the copy might prune them.
    const COPIED_PAGES: &str = "SELECT lower, upper
        FROM pg_database, pg_read_binary_file(format('base/%s/1259', oid)) file,
            generate_series(1, length(file), 8192) start, page_header(substr(file, start, 8192))
        WHERE datname = 'copy' ORDER BY start";
    let builder = Cluster::builder().setting("SILT_POSTGRES_SETTINGS", "autovacuum=off");
    let cluster = builder.start().await;
    cluster.create_tenant("shop").await.execute("CREATE DATABASE source").await;
    let source = connect(&cluster, "shop/main", "source").await;
    let surround_its_row = format!(
        "CREATE EXTENSION pageinspect; DO $$ BEGIN FOR n IN 1..200 LOOP
            EXECUTE format('CREATE VIEW v%s AS SELECT', n);
            IF n = 100 THEN {TOUCH} = 'pg_tablespace'; END IF;
        END LOOP; END $$"
    );
    source.execute(&surround_its_row).await;
    source.execute("CREATE DATABASE warm STRATEGY file_copy").await;
    source.execute(&format!("{TOUCH} ~ '^v[0-9]'")).await;

    // This makes the copy read the row of `pg_tablespace` after its checkpoint, and prune that page.
    let other = cluster.connect("shop/main --admin").await;
    other.execute(&format!("BEGIN; {TOUCH} = 'pg_tablespace'; LOCK pg_shdepend")).await;
    let copy = source.execute("CREATE DATABASE copy TEMPLATE source STRATEGY file_copy");
    tokio::join!(copy, async {
        let waiting = "SELECT count(*) FROM pg_locks WHERE NOT granted";
        until("the copy waits", async || other.number(waiting).await > 0).await;
        other.execute("COMMIT").await;
    });
    let copied = source.rows(COPIED_PAGES).await;
    cluster.silt("branch create shop/fork").await;
    assert_eq!(connect(&cluster, "shop/fork", "source").await.rows(COPIED_PAGES).await, copied);

    let work = "SELECT max(relnatts) FROM pg_class; CREATE TABLE orders AS SELECT 7 id";
    connect(&cluster, "shop/main", "copy").await.execute(work).await;
    cluster.silt("compute stop shop/main").await;
    assert_eq!(connect(&cluster, "shop/main", "copy").await.number("TABLE orders").await, 7);
}

async fn with_a_database_to_move() -> (Cluster, Session) {
    let settings = "autovacuum=off;wal_writer_delay=10s";
    let cluster = Cluster::builder().setting("SILT_POSTGRES_SETTINGS", settings).start().await;
    cluster.create_tenant("shop").await.execute("CREATE DATABASE orders").await;
    let admin = cluster.connect("shop/main --admin").await;
    admin.execute("SET allow_in_place_tablespaces = on").await;
    admin.execute("CREATE TABLESPACE space LOCATION ''").await;
    (cluster, admin)
}

#[tokio::test]
async fn a_move_that_fails_leaves_no_copy_in_storage() {
    let (cluster, admin) = with_a_database_to_move().await;
    let other = cluster.connect("shop/main").await;
    other.execute("BEGIN; ALTER DATABASE orders CONNECTION LIMIT 50").await;
    admin.execute("SET lock_timeout = '100ms'").await;
    let refusal = admin.try_rows(MOVE).await.unwrap_err();
    assert!(refusal.contains("lock timeout"), "{refusal}");
    other.execute("ROLLBACK").await;
    connect(&cluster, "shop/main", "orders").await.execute("CREATE TABLE later AS SELECT 7").await;

    cluster.silt("branch create shop/fork").await;
    cluster.connect("shop/fork --admin").await.execute(MOVE).await;
    cluster.silt("compute stop shop/fork").await;
    assert_eq!(connect(&cluster, "shop/fork", "orders").await.number("TABLE later").await, 7);
}

#[tokio::test]
async fn a_move_that_has_returned_leaves_no_old_files_after_a_crash() {
    let (cluster, admin) = with_a_database_to_move().await;
    admin.execute(MOVE).await;
    cluster.silt("compute stop shop/main --kill").await;

    let admin = cluster.connect("shop/main --admin").await;
    admin.execute("ALTER DATABASE orders SET TABLESPACE pg_default").await;
    assert_eq!(admin.try_rows("DROP TABLESPACE space").await, Ok(Vec::new()));
}

#[tokio::test]
async fn a_creation_that_has_failed_leaves_no_copy_in_a_fork() {
    let (cluster, admin) = with_a_database_to_move().await;
    let template = connect(&cluster, "shop/main", "orders").await;
    let lose_a_file =
        "CREATE TABLE lost (); UPDATE pg_class SET relfilenode = 999999 WHERE relname = 'lost'";
    template.execute(lose_a_file).await;
    let create = "CREATE DATABASE copy TEMPLATE orders TABLESPACE space STRATEGY wal_log";
    let refusal = template.try_rows(create).await.unwrap_err();
    assert!(refusal.contains("999999"), "{refusal}");

    cluster.silt("branch create shop/fork").await;
    for session in [cluster.connect("shop/fork --admin").await, admin] {
        assert_eq!(session.try_rows("DROP TABLESPACE space").await, Ok(Vec::new()));
    }
}
