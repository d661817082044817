//! An import answers as its source does.

use std::fs;

use futures::future::join_all;
use silt_postgres::Stock;
use silt_testkit::{Cluster, Session, run, until};
use tokio::process::Command;

use super::import_sources::{COUNT, ORDERS, import, primary, standby_of};

async fn catch_up(primary: &Session, standby: &Session, step: &str) {
    let end = primary.value("SELECT pg_current_wal_flush_lsn()").await;
    let has_all = format!("SELECT coalesce(pg_last_wal_{step}_lsn() >= '{end}', false)");
    until("the standby has all", async || standby.value(&has_all).await == "t").await;
}

#[tokio::test]
async fn a_running_standby_arrives_with_what_it_has_applied_and_no_more() {
    let (cluster, (source, session)) = tokio::join!(Cluster::start(), primary(1));
    let (standby, reader) = standby_of(&source).await;
    let url = format!("postgresql:///postgres?user=postgres&host={}", standby.root().display());
    session.execute(ORDERS).await;
    catch_up(&session, &reader, "replay").await;
    cluster.silt(&format!("tenant import level --from {url}")).await;
    assert_eq!(cluster.connect("level/main").await.number(COUNT).await, 1000);

    reader.execute("SELECT pg_wal_replay_pause()").await;
    let state = "SELECT pg_get_wal_replay_pause_state()";
    until("it has paused", async || reader.value(state).await == "paused").await;
    session.execute("DELETE FROM orders").await;
    catch_up(&session, &reader, "receive").await;
    cluster.silt(&format!("tenant import behind --from {url}")).await;
    assert_eq!(cluster.connect("behind/main").await.number(COUNT).await, 1000);
}

#[tokio::test]
async fn a_standbys_copy_of_a_template_repeats_no_id_and_misses_no_row() {
    let fill = |rows| {
        format!("INSERT INTO events (note) SELECT repeat('x', 100) FROM generate_series(1, {rows})")
    };
    let (cluster, (source, session)) = tokio::join!(Cluster::start(), primary(1));
    let (mut standby, reader) = standby_of(&source).await;
    session.execute("CREATE TABLE events (id serial, note text) WITH (fillfactor = 10, autovacuum_enabled = off)").await;
    session.execute(&fill(500)).await;
    session.execute("CREATE INDEX ids ON events USING brin (id) WITH (pages_per_range = 1)").await;
    session.execute("CREATE DATABASE shop TEMPLATE postgres").await;
    let url = format!("postgresql:///shop?user=postgres&host={}", source.root().display());
    Session::connect(&url).await.execute(&fill(10)).await;
    catch_up(&session, &reader, "replay").await;
    standby.stop().unwrap();

    cluster.silt(&format!("{} --database shop", import(&standby))).await;
    let app = cluster.connect("shop/main").await;
    let is_new = app.number("SELECT nextval('events_id_seq')").await > 510;
    app.execute(&format!("UPDATE events SET id = -id; {}", fill(9000))).await;
    app.execute("SELECT brin_summarize_range('ids', 1500); SET enable_seqscan = off").await;
    let found = app.number("SELECT count(*) FROM events WHERE id < 0").await;
    assert_eq!((is_new, found), (true, 510));
}

#[tokio::test]
async fn only_the_stale_bits_of_a_visibility_map_are_cleared() {
    let (cluster, (mut source, session)) = tokio::join!(Cluster::start(), primary(1));
    session.execute(&format!("{ORDERS}; CREATE INDEX ON orders (id)")).await;
    session.execute("ALTER TABLE orders SET (autovacuum_enabled = off)").await;
    session.execute("VACUUM orders").await;
    session.execute("CHECKPOINT").await;
    let map = session.value("SELECT pg_relation_filepath('orders') || '_vm'").await;
    let stale = fs::read(source.data().join(&map)).unwrap();
    session.execute("DELETE FROM orders WHERE id IN (1, 1000)").await;
    source.stop().unwrap();
    fs::write(source.data().join(&map), stale).unwrap();

    cluster.silt(&import(&source)).await;
    let admin = cluster.connect("shop/main --admin").await;
    admin.execute("SET enable_seqscan = off; SET enable_bitmapscan = off").await;
    assert_eq!(admin.number(&format!("{COUNT} WHERE id > 0")).await, 998);
    admin.execute("CREATE EXTENSION pg_visibility").await;
    assert_eq!(
        admin.number("SELECT all_visible FROM pg_visibility_map_summary('orders')").await,
        3
    );
}

#[tokio::test]
async fn what_superusers_made_answers_as_it_did() {
    const SCHEMA: &str = "
        CREATE ROLE shop; CREATE ROLE app; CREATE ROLE web; CREATE ROLE second SUPERUSER;
        CREATE SCHEMA own AUTHORIZATION shop CREATE TABLE notes (n int);
        CREATE SCHEMA apps AUTHORIZATION app CREATE TABLE notes (n int);
        INSERT INTO own.notes VALUES (1), (2); INSERT INTO apps.notes VALUES (4);
        ALTER TABLE own.notes ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
        ALTER TABLE apps.notes ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
        CREATE POLICY every ON apps.notes TO postgres USING (true);
        CREATE POLICY few ON own.notes TO postgres, web USING (n = 1);
        ALTER ROLE postgres SET timezone = 'Asia/Tokyo';
        ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO web WITH GRANT OPTION;
        ALTER DEFAULT PRIVILEGES REVOKE ALL ON TYPES FROM PUBLIC, postgres;
        ALTER DEFAULT PRIVILEGES REVOKE ALL ON FUNCTIONS FROM PUBLIC;
        ALTER DEFAULT PRIVILEGES IN SCHEMA public GRANT ALL ON FUNCTIONS TO web;
        CREATE VIEW every AS TABLE own.notes UNION TABLE apps.notes;
        CREATE FUNCTION note() RETURNS int SECURITY DEFINER LANGUAGE sql
            AS 'INSERT INTO own.notes VALUES (8) RETURNING n';
        CREATE VIEW seconds AS TABLE own.notes UNION ALL TABLE every;
        ALTER VIEW seconds OWNER TO second";
    const QUESTIONS: [&str; 6] = [
        "SELECT note()",
        "SELECT sum(n) FROM every",
        "SELECT sum(n) FROM seconds",
        "TABLE later",
        "SELECT rolconfig FROM pg_roles WHERE rolname = 'postgres'",
        "SELECT defaclrole::regrole || ' ' || cardinality(defaclacl) FROM pg_default_acl ORDER BY 1",
    ];
    let answers = async |session: &Session| {
        session.execute("SET ROLE postgres; CREATE TABLE later AS SELECT 1; SET ROLE web").await;
        let mut answers = Vec::new();
        for question in QUESTIONS {
            answers.push(session.rows(question).await);
        }
        session.execute("SET ROLE app").await;
        answers.push(session.rows("SELECT count(*) FROM apps.notes").await);
        answers
    };
    let (cluster, (source, session)) = tokio::join!(Cluster::start(), primary(1));
    session.execute(SCHEMA).await;
    let url = format!("postgresql:///postgres?user=postgres&host={}", source.root().display());
    cluster.silt(&format!("tenant import shop --from {url}")).await;
    assert_eq!(answers(&cluster.connect("shop/main --admin").await).await, answers(&session).await);
    // The source's own `app` could not migrate this either.
    let owner = cluster.url("shop/main").await.replacen("//app.", "//postgres.", 1);
    Session::connect(&owner).await.execute("DROP VIEW every CASCADE").await;
}

#[tokio::test]
async fn only_former_superusers_bypass_row_security_and_a_function_stays_with_its_table() {
    const SCHEMA: &str = "
        CREATE ROLE second SUPERUSER; SET ROLE second; CREATE TABLE notes (n serial);
        CREATE FUNCTION wipe() RETURNS void SECURITY DEFINER LANGUAGE sql
            AS 'TRUNCATE notes RESTART IDENTITY'";
    let (cluster, (source, session)) = tokio::join!(Cluster::start(), primary(1));
    session.execute(SCHEMA).await;
    let url = format!("postgresql:///postgres?user=postgres&host={}", source.root().display());
    cluster.silt(&format!("tenant import shop --from {url}")).await;
    let app = cluster.connect("shop/main").await;
    app.execute("SELECT wipe()").await;
    let exempt = "SELECT rolname FROM pg_roles WHERE rolbypassrls > rolsuper ORDER BY 1";
    assert_eq!(app.rows(exempt).await, ["postgres", "second"]);
}

/// Imports a source whose first superuser is `first`, and has `app` give the `answers`.
async fn assert_answers_of_app(first: &str, schema: &str, answers: &[(&str, &str)]) {
    let (cluster, mut source) = (Cluster::start().await, Stock::new().unwrap());
    run(Command::from(source.command("initdb")).args(["-N", "-U", first])).await.success();
    source.start(&["fsync=off"]).unwrap();
    let url = format!("postgresql:///postgres?user={first}&host={}", source.root().display());
    Session::connect(&url).await.execute(schema).await;
    cluster.silt(&format!("tenant import shop --from {url}")).await;
    let app = cluster.connect("shop/main").await;
    for (question, answer) in answers {
        assert_eq!(app.value(question).await, *answer, "{first}: {question}");
    }
}

#[tokio::test]
async fn under_forced_row_security_a_superusers_function_stays_with_its_table() {
    let schema = "CREATE TABLE notes (n serial); INSERT INTO notes VALUES (1);
        ALTER TABLE notes ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
        CREATE VIEW every AS TABLE notes;
        CREATE FUNCTION wipe() RETURNS void SECURITY DEFINER LANGUAGE sql
            AS 'TRUNCATE notes RESTART IDENTITY'";
    let migration = "ALTER TABLE notes ADD text text; CREATE TABLE later AS SELECT 2 AS n;
        CREATE OR REPLACE VIEW every AS TABLE later; TABLE every";
    let answers = [("TABLE every", "1"), ("SELECT wipe()", ""), (migration, "2")];
    join_all(["app", "admin"].map(|first| assert_answers_of_app(first, schema, &answers))).await;
}

#[tokio::test]
async fn a_first_superuser_app_keeps_its_default_privileges() {
    let schema = "CREATE ROLE web; ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO web";
    let question = "CREATE TABLE later (); SELECT has_table_privilege('web', 'later', 'select')";
    assert_answers_of_app("app", schema, &[(question, "t")]).await;
}

#[tokio::test]
async fn a_sources_own_app_stays_under_row_security() {
    let schema = "CREATE ROLE app; CREATE TABLE notes AS SELECT generate_series(1, 2) AS n;
        GRANT SELECT ON notes TO app; REVOKE CONNECT ON DATABASE postgres FROM PUBLIC;
        ALTER TABLE notes ENABLE ROW LEVEL SECURITY; CREATE POLICY few ON notes USING (n = 1)";
    let answers = [("SELECT count(*) FROM notes", "1")];
    join_all(["postgres", "admin"].map(|first| assert_answers_of_app(first, schema, &answers)))
        .await;
}

const GUARDED: &str = "CREATE TABLE notes AS SELECT generate_series(1, 3) AS n;
    ALTER TABLE notes ENABLE ROW LEVEL SECURITY; CREATE VIEW shown AS SELECT count(*) FROM notes;
    GRANT SELECT ON notes, shown TO PUBLIC";

#[tokio::test]
async fn an_ordinary_admin_keeps_its_members_and_its_row_security() {
    let schema = format!(
        "{GUARDED}; CREATE ROLE admin; CREATE ROLE web IN ROLE admin; ALTER VIEW shown OWNER TO admin;
        CREATE POLICY few ON notes TO admin USING (n = 1)"
    );
    let as_web = "GRANT web TO app; SET ROLE web; SELECT count(*) FROM notes";
    assert_answers_of_app("postgres", &schema, &[("TABLE shown", "1"), (as_web, "1")]).await;
}

#[tokio::test]
async fn a_second_superusers_view_has_all_rows_of_a_member_of_app() {
    let schema = format!(
        "{GUARDED}; CREATE ROLE dba SUPERUSER; CREATE ROLE app; CREATE ROLE migrator IN ROLE app;
        ALTER TABLE notes OWNER TO migrator; ALTER VIEW shown OWNER TO dba; REVOKE ALL ON notes FROM PUBLIC"
    );
    assert_answers_of_app("postgres", &schema, &[("TABLE shown", "3")]).await;
}

#[tokio::test]
async fn the_first_superusers_members_keep_the_policies_of_a_second() {
    let schema = format!(
        "{GUARDED}; CREATE ROLE dba SUPERUSER ROLE postgres; CREATE ROLE web IN ROLE postgres;
        CREATE ROLE shop; ALTER TABLE notes OWNER TO shop; ALTER VIEW shown OWNER TO web;
        CREATE POLICY few ON notes TO dba USING (n = 1)"
    );
    assert_answers_of_app("postgres", &schema, &[("TABLE shown", "1")]).await;
}

#[tokio::test]
async fn an_app_with_noinherit_inherits_nothing() {
    let schema = format!(
        "{GUARDED}; CREATE ROLE shop; CREATE ROLE app NOINHERIT IN ROLE shop; ALTER TABLE notes OWNER TO shop"
    );
    let count = "SELECT count(*) FROM notes";
    let answers = [(count, "0"), (&format!("SET ROLE shop; {count}"), "3"), ("TABLE shown", "3")];
    assert_answers_of_app("postgres", &schema, &answers).await;
}

#[tokio::test]
async fn a_member_of_app_stays_under_row_security() {
    let schema = format!(
        "{GUARDED}; CREATE ROLE app; CREATE ROLE web IN ROLE app; ALTER VIEW shown OWNER TO web;
        REVOKE ALL ON notes FROM PUBLIC; GRANT SELECT ON notes TO web"
    );
    assert_answers_of_app("postgres", &schema, &[("TABLE shown", "0")]).await;
}

#[tokio::test]
async fn a_second_superusers_function_runs_under_its_name() {
    let schema = format!(
        "{GUARDED}; ALTER TABLE notes FORCE ROW LEVEL SECURITY; CREATE TABLE places AS SELECT 'public';
        CREATE ROLE web; CREATE ROLE dba SUPERUSER; SET ROLE dba; CREATE EXTENSION hstore;
        CREATE SCHEMA dba; CREATE TABLE dba.places AS SELECT 'own';
        ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO web;
        CREATE FUNCTION public.ask(query text, OUT answer text) SECURITY DEFINER LANGUAGE plpgsql
            AS 'BEGIN EXECUTE query INTO answer; END'"
    );
    let answers = [
        ("SELECT ask('TABLE places'), ask('SELECT current_user')", "own|dba"),
        ("SELECT ask('SELECT count(*) FROM notes')", "3"),
        ("CREATE TABLE later AS SELECT 2; SELECT ask('TABLE later')", "2"),
        ("SELECT ask('DELETE FROM later RETURNING *')", "2"),
        ("SELECT rolsuper FROM pg_roles WHERE rolname = 'dba'", "f"),
        ("SET ROLE dba; CREATE TABLE t (); SELECT has_table_privilege('web', 't', 'select')", "t"),
    ];
    assert_answers_of_app("postgres", &schema, &answers).await;
}

#[tokio::test]
async fn a_second_superusers_function_can_make_schemas_and_temporary_tables() {
    let schema = "CREATE ROLE app; CREATE ROLE dba SUPERUSER;
        ALTER DATABASE postgres OWNER TO app; REVOKE TEMPORARY ON DATABASE postgres FROM PUBLIC;
        SET ROLE app; CREATE TABLE stamps (who name DEFAULT current_user);
        SET ROLE dba; CREATE FUNCTION stamp() RETURNS name SECURITY DEFINER LANGUAGE sql
            AS 'INSERT INTO stamps DEFAULT VALUES RETURNING who';
        CREATE FUNCTION make() RETURNS void SECURITY DEFINER LANGUAGE sql
            AS 'CREATE SCHEMA made; CREATE TEMPORARY TABLE scratch ()'";
    let answers = [("SELECT stamp()", "dba"), ("SELECT make()", "")];
    assert_answers_of_app("postgres", schema, &answers).await;
}

#[tokio::test]
async fn app_can_revoke_a_membership_that_a_superuser_granted() {
    let (cluster, directory) = (Cluster::start().await, Stock::new().unwrap());
    cluster.silt("tenant create source --postgres 17").await;
    // An `app` of the source's own would keep just the rights that it had.
    let roles = "ALTER ROLE app RENAME TO shop; CREATE ROLE staff; CREATE ROLE web IN ROLE staff";
    cluster.connect("source/main --admin").await.execute(roles).await;
    cluster.silt(&format!("tenant export source/main --to {}", directory.data().display())).await;
    cluster.silt(&import(&directory)).await;
    let is_member = "SELECT pg_has_role('web', 'staff', 'usage')";
    let change = format!("{is_member}; REVOKE staff FROM web; {is_member}");
    assert_eq!(cluster.connect("shop/main").await.rows(&change).await, ["t", "f"]);
}
