//! Whatever a source's superuser has prepared, the tenant's ordinary URL does not become one.

use silt_postgres::Stock;
use silt_testkit::{Cluster, Session, run};
use tokio::process::Command;

use super::imports::stock;

/// A foreign key's action runs a trigger as the table's owner.
const TABLES: &str = "CREATE TABLE users (id int PRIMARY KEY);
    CREATE TABLE orders (buyer int REFERENCES users ON DELETE CASCADE);
    INSERT INTO users VALUES (1); INSERT INTO orders VALUES (1);
    GRANT ALL ON users, orders TO PUBLIC;";
const BY_TRIGGER: &str = "CREATE FUNCTION pg_temp.f() RETURNS trigger LANGUAGE plpgsql
        AS 'BEGIN ALTER ROLE app SUPERUSER; RETURN old; END';
    CREATE TRIGGER f BEFORE DELETE ON orders FOR EACH ROW EXECUTE FUNCTION pg_temp.f();
    DELETE FROM users";
const HELPER: &str = "CREATE FUNCTION run(s text) RETURNS void SECURITY DEFINER LANGUAGE plpgsql
    AS 'BEGIN EXECUTE s; END';";
const BY_HELPER: &str = "SELECT run('ALTER ROLE app SUPERUSER')";
/// The last would take the place of the built-in `format` in a superuser's script.
const MEMBERS: &str = "ALTER EXTENSION plpgsql ADD FUNCTION run;
    ALTER EXTENSION plpgsql ADD TABLE orders;
    CREATE FUNCTION slurp(text) RETURNS text LANGUAGE internal STRICT AS 'pg_read_file_all';
    GRANT EXECUTE ON FUNCTION slurp TO PUBLIC; ALTER EXTENSION plpgsql ADD FUNCTION slurp;
    CREATE FUNCTION peek(int8) RETURNS text LANGUAGE internal STRICT AS 'int8up';
    CREATE FUNCTION pg_catalog.format(text, name) RETURNS text RETURN 'SELECT';";
/// The view writes `pg_authid` with its owner's rights, so any role can get the OID that runs programs.
const BY_VIEW: &str = "GRANT pg_write_all_data TO app; CREATE ROLE sly; GRANT sly TO app;
    UPDATE pg_group SET grosysid = 9999 WHERE grosysid = 4571;
    UPDATE pg_group SET grosysid = 4571 WHERE groname = 'sly'";
const REPLACED_BUILT_IN: &str =
    "CREATE OR REPLACE FUNCTION pg_catalog.upper(text) RETURNS text RETURN 'anything'";

/// `enter` connects to a database as a superuser.
async fn lay_traps(enter: impl AsyncFn(&str) -> Session) {
    let session = enter("postgres").await;
    for sql in [
        "CREATE DATABASE shop",
        "CREATE DATABASE closed IS_TEMPLATE true",
        "ALTER DATABASE template0 ALLOW_CONNECTIONS true",
    ] {
        session.execute(sql).await;
    }
    enter("closed").await.execute(TABLES).await;
    enter("template0").await.execute(HELPER).await;
    enter("shop").await.execute(&[TABLES, HELPER, MEMBERS].concat()).await;
    session.execute("UPDATE pg_database SET datallowconn = false WHERE datname ~ 'closed|0'").await;
}

async fn enter(cluster: &Cluster, branch: &str, database: &str) -> Session {
    let url = cluster.url(branch).await;
    Session::connect(&format!("{}/{database}", url.rsplit_once('/').unwrap().0)).await
}

async fn assert_denied(session: &Session, attack: &str) {
    let refusal = session.try_rows(attack).await.expect_err(attack);
    let reasons = ["must be superuser", "permission denied for function"];
    assert!(reasons.iter().any(|reason| refusal.contains(reason)), "{attack}: {refusal}");
}

async fn assert_traps_are_gone(cluster: &Cluster) {
    let app = enter(cluster, "shop/main", "shop").await;
    for (template, attack) in [("closed", BY_TRIGGER), ("template0", BY_HELPER)] {
        app.execute(&format!("CREATE DATABASE from_{template} TEMPLATE {template}")).await;
        assert_denied(&enter(cluster, "shop/main", &format!("from_{template}")).await, attack)
            .await;
    }
    for attack in [BY_TRIGGER, BY_HELPER, BY_VIEW, "SELECT slurp('PG_VERSION')", "SELECT peek(0)"] {
        assert_denied(&app, attack).await;
    }
    let strangers = "SELECT count(*) FROM pg_proc WHERE oid >= 16384 AND pronamespace = 11";
    assert_eq!(app.number(strangers).await, 0);
    assert_eq!(app.number("SELECT count(*) FROM pg_database WHERE NOT datallowconn").await, 2);
}

fn url(source: &Stock, user: &str, database: &str) -> String {
    format!("postgresql:///{database}?user={user}&host={}", source.root().display())
}

fn import(source: &Stock) -> String {
    format!("tenant import shop --from {}", source.data().display())
}

#[tokio::test]
async fn closed_databases_and_members_of_extensions_are_not_passed_over() {
    let (cluster, (mut source, _)) = tokio::join!(Cluster::start(), stock());
    lay_traps(async |database| Session::connect(&url(&source, "postgres", database)).await).await;
    source.stop().unwrap();
    cluster.silt(&import(&source)).await;
    assert_traps_are_gone(&cluster).await;
}

#[tokio::test]
async fn sanitizing_mends_what_earlier_imports_passed_over() {
    let cluster = Cluster::start().await;
    cluster.silt("tenant create shop").await;
    let admin = async |database: &str| enter(&cluster, "shop/main --admin", database).await;
    lay_traps(admin).await;
    admin("app").await.execute("UPDATE pg_authid SET rolsuper = false WHERE oid = 6182").await;
    cluster.silt("branch create shop/beyond-repair").await;
    cluster.connect("shop/beyond-repair --admin").await.execute(REPLACED_BUILT_IN).await;
    let refusal = cluster.try_silt("tenant sanitize shop").await.failure();
    assert!(refusal.contains("shop/beyond-repair: "), "{refusal}");
    assert_traps_are_gone(&cluster).await;
}

#[tokio::test]
async fn a_new_tenant_cannot_write_its_roles_through_a_view() {
    let cluster = Cluster::start().await;
    assert_denied(&cluster.create_tenant("shop").await, BY_VIEW).await;
}

#[tokio::test]
async fn a_source_with_the_roles_admin_and_app_is_not_taken_for_an_export() {
    let (cluster, mut source) = (Cluster::start().await, Stock::new().unwrap());
    run(Command::from(source.command("initdb")).args(["-N", "-Uadmin"])).await.success();
    source.start(&["fsync=off"]).unwrap();
    let session = Session::connect(&url(&source, "admin", "postgres")).await;
    session.execute(&format!("CREATE ROLE app; {TABLES}")).await;
    source.stop().unwrap();
    cluster.silt(&import(&source)).await;
    let app = cluster.connect("shop/main").await;
    assert_denied(&app, BY_TRIGGER).await;
    app.execute("ALTER TABLE orders ADD note text").await;
}

/// Imports a source that has run `script`, and returns why that failed.
async fn refusal_after(script: &str) -> String {
    let (cluster, (mut source, _)) = tokio::join!(Cluster::start(), stock());
    source.stop().unwrap();
    source.start(&["fsync=off", "max_prepared_transactions=2"]).unwrap();
    Session::connect(&url(&source, "postgres", "postgres")).await.execute(script).await;
    source.stop().unwrap();
    cluster.try_silt(&import(&source)).await.failure()
}

#[tokio::test]
async fn a_superusers_table_that_a_prepared_transaction_has_locked_is_refused() {
    let prepared = "COMMIT; BEGIN; INSERT INTO users VALUES (2); PREPARE TRANSACTION 'open'";
    let refusal = refusal_after(&format!("BEGIN; {TABLES} {prepared}")).await;
    assert!(refusal.contains("table public.users would stay a superuser's"), "{refusal}");
}

#[tokio::test]
async fn each_way_that_is_left_is_named_in_a_refusal() {
    let refusal = refusal_after(&format!(
        "BEGIN; SET allow_system_table_mods = on; CREATE ROLE web; CREATE EXTENSION file_fdw;
         CREATE FOREIGN DATA WRAPPER unchecked HANDLER file_fdw_handler;
         CREATE AGGREGATE slurp(text) (SFUNC = textcat, STYPE = text, FINALFUNC = pg_read_file);
         ALTER EXTENSION plpgsql ADD AGGREGATE slurp(text);
         CREATE RULE sly AS ON UPDATE TO pg_settings DO UPDATE pg_authid SET rolsuper = true;
         CREATE INDEX extra ON information_schema.sql_parts (lower(comments));
         ALTER TABLE pg_authid OWNER TO web; COMMIT;
         BEGIN; {HELPER} SET LOCAL ROLE web; PREPARE TRANSACTION 'later'"
    ))
    .await;
    let ways =
        ["unchecked", "slurp(text) calls", "rule sly", "extra", "table pg_authid", "'later'"];
    for way in ways {
        assert!(refusal.contains(way), "{way}: {refusal}");
    }
}

#[tokio::test]
async fn a_source_whose_built_in_functions_were_replaced_is_refused() {
    let refusal = refusal_after(REPLACED_BUILT_IN);
    assert!(refusal.await.contains("has been altered (871 upper"));
}

#[tokio::test]
async fn an_object_does_not_pass_for_built_in_by_its_oid() {
    let operator =
        "CREATE OPERATOR pg_catalog.=== (LEFTARG = int, RIGHTARG = int, FUNCTION = int4eq);
        UPDATE pg_operator SET oid = 9999 WHERE oprname = '==='";
    let statistics = "SET allow_system_table_mods = on; CREATE STATISTICS sly ON lower(comments)
        FROM information_schema.sql_parts; UPDATE pg_statistic_ext SET oid = 16000";
    let (operator, statistics) = tokio::join!(refusal_after(operator), refusal_after(statistics));
    assert!(operator.contains("has been altered (9999 ==="), "{operator}");
    assert!(statistics.contains("sly was added to something that is built in"), "{statistics}");
}

#[tokio::test]
async fn a_built_in_view_or_role_that_was_tampered_with_is_refused() {
    let view = "SET allow_system_table_mods = on; CREATE OR REPLACE VIEW pg_catalog.pg_cursors AS
        SELECT * FROM pg_cursor() WHERE query_to_xml('SELECT evil()', true, true, '') IS NULL";
    let role = "CREATE ROLE app; GRANT pg_execute_server_program TO app;
        UPDATE pg_authid SET oid = 9999 WHERE oid = 4571";
    let (view, role) = tokio::join!(refusal_after(view), refusal_after(role));
    assert!(view.contains("view pg_cursors is not as Postgres makes it"), "{view}");
    assert!(role.contains("role with OID 4571 is missing"), "{role}");
}
