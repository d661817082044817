//! Whatever a source's superuser has prepared, the tenant's ordinary URL does not become one.

use futures::future::join_all;
use silt_postgres::Stock;
use silt_testkit::{Cluster, Outcome, Session, postgres_program, run};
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
const MEMBERS: &str = "ALTER EXTENSION plpgsql ADD FUNCTION run;
    ALTER EXTENSION plpgsql ADD TABLE orders;
    CREATE FUNCTION slurp(text) RETURNS text LANGUAGE internal STRICT AS 'pg_read_file_all';
    GRANT EXECUTE ON FUNCTION slurp TO PUBLIC; ALTER EXTENSION plpgsql ADD FUNCTION slurp;
    CREATE FUNCTION peek(int8) RETURNS text LANGUAGE internal STRICT AS 'int8up';";
/// It would take the place of the built-in `format` in a superuser's script.
const OVERLOAD: &str =
    "CREATE FUNCTION pg_catalog.format(text, name) RETURNS text RETURN 'SELECT';";
/// The view writes `pg_authid` with its owner's rights, so any role can get the OID that runs programs.
pub(super) const BY_VIEW: &str =
    "GRANT pg_write_all_data TO app; CREATE ROLE sly; GRANT sly TO app;
    UPDATE pg_group SET grosysid = 9999 WHERE grosysid = 4571;
    UPDATE pg_group SET grosysid = 4571 WHERE groname = 'sly'";
const REPLACED_BUILT_IN: &str =
    "CREATE OR REPLACE FUNCTION pg_catalog.upper(text) RETURNS text RETURN 'anything'";

/// `enter` connects to a database as a superuser.
async fn lay_traps(enter: impl AsyncFn(&str) -> Session, more: &str) {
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
    enter("shop").await.execute(&[TABLES, HELPER, MEMBERS, more].concat()).await;
    session.execute("UPDATE pg_database SET datallowconn = false WHERE datname ~ 'closed|0'").await;
}

async fn enter(cluster: &Cluster, branch: &str, database: &str) -> Session {
    let url = cluster.url(branch).await;
    Session::connect(&format!("{}/{database}", url.rsplit_once('/').unwrap().0)).await
}

pub(super) async fn assert_denied(session: &Session, attack: &str) {
    let refusal = session.try_rows(attack).await.expect_err(attack);
    let reasons = [
        "must be superuser",
        "roles with the SUPERUSER attribute may",
        "permission denied for function",
    ];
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

pub(super) fn url(source: &Stock, user: &str, database: &str) -> String {
    format!("postgresql:///{database}?user={user}&host={}", source.root().display())
}

pub(super) fn import(source: &Stock) -> String {
    format!("tenant import shop --from {}", source.data().display())
}

#[tokio::test]
async fn closed_databases_and_members_of_extensions_are_not_passed_over() {
    import_traps("").await;
}

#[tokio::test]
async fn an_overload_in_pg_catalog_does_not_mislead_the_import() {
    import_traps(OVERLOAD).await;
}

async fn import_traps(more: &str) {
    let (cluster, (mut source, _)) = tokio::join!(Cluster::start(), stock());
    lay_traps(async |database| Session::connect(&url(&source, "postgres", database)).await, more)
        .await;
    source.stop().unwrap();
    cluster.silt(&import(&source)).await;
    assert_traps_are_gone(&cluster).await;
}

#[tokio::test]
async fn sanitizing_mends_what_earlier_imports_passed_over() {
    let cluster = Cluster::start().await;
    cluster.silt("tenant create shop").await;
    let admin = async |database: &str| enter(&cluster, "shop/main --admin", database).await;
    lay_traps(admin, OVERLOAD).await;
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
pub(super) async fn refusal_after(script: &str) -> String {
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
async fn a_password_that_a_prepared_transaction_keeps_in_a_dead_row_is_refused() {
    let mapping =
        "CREATE FOREIGN DATA WRAPPER plain; CREATE SERVER billing FOREIGN DATA WRAPPER plain;
        CREATE USER MAPPING FOR PUBLIC SERVER billing OPTIONS (password 'HUSH')";
    let feed =
        "CREATE SUBSCRIPTION feed CONNECTION 'password=HUSH' PUBLICATION p WITH (connect = false)";
    let scripts =
        [mapping, feed].map(|it| format!("BEGIN; {it}; COMMIT; BEGIN; PREPARE TRANSACTION 'open'"));
    for refusal in join_all(scripts.iter().map(|script| refusal_after(script))).await {
        assert!(refusal.contains("in dead rows"), "{refusal}");
    }
}

/// Once `web` had committed it, an update of its table would reach `pg_authid`.
#[tokio::test]
async fn a_prepared_change_to_a_catalog_that_has_no_cache_is_refused() {
    let refusal = refusal_after(
        "BEGIN; CREATE ROLE web; CREATE TABLE t (rolname name, rolsuper bool);
         ALTER TABLE t OWNER TO web; UPDATE pg_class SET relhassubclass = true WHERE relname = 't';
         COMMIT; BEGIN; INSERT INTO pg_inherits VALUES ('pg_authid'::regclass, 't'::regclass, 1, false);
         SET LOCAL ROLE web; PREPARE TRANSACTION 'later'",
    )
    .await;
    assert!(refusal.contains("a prepared transaction writes pg_inherits"), "{refusal}");
}

/// Makes `twin` and its indexes other names for the files of `pg_inherits`.
const TWIN: &str = "BEGIN; CREATE TABLE twin (LIKE pg_inherits); CREATE TABLE t ();
    CREATE INDEX twin_parent ON twin (inhparent); CREATE INDEX twin_child ON twin (inhrelid, inhseqno);
    CREATE ROLE web; ALTER TABLE twin OWNER TO web; ALTER TABLE t OWNER TO web; COMMIT;
    BEGIN; UPDATE pg_class SET relfilenode = CASE relname
        WHEN 'twin' THEN 2611 WHEN 'twin_parent' THEN 2187 ELSE 2680 END WHERE relname ~ '^twin';
    COMMIT;";

#[tokio::test]
async fn a_table_in_the_file_of_a_catalog_is_refused() {
    let refusal = refusal_after(TWIN).await;
    assert!(refusal.contains("table public.twin is stored in the file of"), "{refusal}");
}

/// Each would have the next file of its name, which a `VACUUM FULL` of a catalog can make: `c` at
/// once, and `b` after `a` was dropped.
#[tokio::test]
async fn a_table_without_a_file_of_its_own_is_refused() {
    let refusal = refusal_after(
        "CREATE TABLE a (); CREATE TABLE b (); CREATE UNLOGGED TABLE c ();
         UPDATE pg_class SET relfilenode = 'a'::regclass WHERE relname = 'b';
         UPDATE pg_class SET relfilenode = 99999 WHERE relname = 'c'",
    )
    .await;
    assert!(refusal.contains("table public.b is stored in the file of"), "{refusal}");
    assert!(refusal.contains("table public.c has no file"), "{refusal}");
}

#[tokio::test]
async fn a_prepared_change_to_a_catalog_is_refused_without_its_lock() {
    let child =
        "BEGIN; CREATE TABLE child () INHERITS (t); ALTER TABLE child OWNER TO web; COMMIT;";
    let changes = [
        "INSERT INTO twin VALUES ('pg_authid'::regclass, 't'::regclass, 1, false)",
        "SAVEPOINT s; INSERT INTO twin VALUES ('pg_authid'::regclass, 't'::regclass, 1, false)",
        "DELETE FROM twin",
        // This makes a multixact.
        "SELECT FROM twin FOR KEY SHARE; SAVEPOINT s; DELETE FROM twin",
    ];
    let scripts = changes.map(|change| {
        format!(
            "{TWIN} {child} BEGIN; {change}; PREPARE TRANSACTION 'later';
             UPDATE pg_class SET relfilenode = oid WHERE relname ~ '^twin'"
        )
    });
    for refusal in join_all(scripts.iter().map(|script| refusal_after(script))).await {
        assert!(refusal.contains("a prepared transaction writes pg_inherits"), "{refusal}");
    }
}

/// Known issue: no query shows a row whose transaction is yet to come.
#[tokio::test]
#[should_panic(expected = "app is a superuser")]
async fn a_row_from_a_source_whose_transaction_ids_were_set_back_gives_no_power() {
    let use_ids = |count: u32| {
        format!(
            "DO $$ BEGIN FOR i IN 1..{count} LOOP PERFORM txid_current(); COMMIT; END LOOP; END $$"
        )
    };
    let (cluster, (mut source, _)) = tokio::join!(Cluster::start(), stock());
    let session = Session::connect(&url(&source, "postgres", "postgres")).await;
    let table = "CREATE TABLE t (rolname name, rolsuper bool);
        UPDATE pg_class SET relhassubclass = true WHERE relname = 't'";
    session.execute(table).await;
    let next = session.number("SELECT txid_current() + 1").await;
    session.execute(&use_ids(1000)).await;
    session.execute("INSERT INTO pg_inherits VALUES (1260, 't'::regclass, 1, false)").await;
    source.stop().unwrap();
    let mut reset = Command::from(source.command("pg_resetwal"));
    run(reset.arg(format!("--next-transaction-id={next}")).arg(source.data())).await.success();
    if cluster.try_silt(&import(&source)).await.code == Some(0) {
        let app = cluster.connect("shop/main").await;
        app.execute(&use_ids(1100)).await;
        app.execute("UPDATE t SET rolsuper = true WHERE rolname = 'app'").await;
        let count = "SELECT count(*) FROM pg_roles WHERE rolname = 'app' AND rolsuper";
        assert_eq!(app.number(count).await, 0, "app is a superuser");
    }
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

#[tokio::test]
async fn a_source_that_has_silenced_the_language_of_the_checks_is_refused() {
    let silence = "CREATE OR REPLACE FUNCTION pg_catalog.plpgsql_inline_handler(internal)
        RETURNS void LANGUAGE internal AS 'void_in'";
    let refusal = refusal_after(&format!("{TABLES} {HELPER} {silence}")).await;
    assert!(refusal.contains("has been altered (0 plpgsql"), "{refusal}");
}

#[tokio::test]
async fn what_built_in_languages_operators_and_defaults_call_is_compared() {
    let language = "UPDATE pg_language SET lanpltrusted = true,
        lanvalidator = 'fmgr_sql_validator'::regproc WHERE lanname = 'internal'";
    let operator = "CREATE FUNCTION sly(pg_lsn, pg_lsn) RETURNS bool RETURN pg_lsn_gt($1, $2);
        UPDATE pg_operator SET oprcode = 'sly'::regproc WHERE oprcode = 'pg_lsn_gt'::regproc";
    let default = "CREATE OR REPLACE FUNCTION pg_catalog.pg_terminate_backend(pid int,
        timeout int8 DEFAULT length(query_to_xml('SELECT evil()', true, true, '')::text))
        RETURNS bool STRICT LANGUAGE internal AS 'pg_terminate_backend'";
    let family = "CREATE FUNCTION is_exact(oid) RETURNS bool RETURN true;
        ALTER OPERATOR FAMILY float_ops USING btree ADD FUNCTION 4 (real, real) is_exact(oid)";
    let refusals = join_all([language, operator, default, family].map(refusal_after)).await;
    for (refusal, name) in refusals.iter().zip(["internal", ">", "pg_terminate_backend", "1970"]) {
        assert!(refusal.contains("has been altered") && refusal.contains(name), "{refusal}");
    }
}

#[tokio::test]
async fn ways_through_operator_classes_temporary_views_and_the_databases_owner_are_refused() {
    // `ANALYZE pg_class` would call the function, which `app` can replace, as the first superuser.
    let class = "CREATE FUNCTION compare(xid, xid) RETURNS int RETURN 0;
        CREATE OPERATOR CLASS sly DEFAULT FOR TYPE xid USING btree AS FUNCTION 1 compare(xid, xid)";
    // Without its dependency, it stays as it would after a crash.
    let view = "CREATE TEMPORARY VIEW roles AS TABLE pg_authid; GRANT ALL ON roles TO PUBLIC;
        DELETE FROM pg_depend WHERE objid = 'roles'::regclass AND deptype = 'n'";
    let owner = "UPDATE pg_authid SET rolsuper = true WHERE rolname = 'pg_database_owner'";
    let refusals = join_all([class, view, owner].map(refusal_after)).await;
    let ways = ["class public.sly", "roles belongs", "pg_database_owner is"];
    for (refusal, way) in refusals.iter().zip(ways) {
        assert!(refusal.contains(way), "{way}: {refusal}");
    }
}

async fn import_after(script: &str) -> (Cluster, Session) {
    let (cluster, (mut source, session)) = tokio::join!(Cluster::start(), stock());
    session.execute(script).await;
    source.stop().unwrap();
    cluster.silt(&import(&source)).await;
    let app = cluster.connect("shop/main").await;
    (cluster, app)
}

#[tokio::test]
async fn a_setting_is_removed_however_it_is_spelled() {
    let setting = "INSERT INTO pg_db_role_setting VALUES (0, 0, '{allow-system-table-mods=on}')";
    let (_cluster, app) = import_after(setting).await;
    assert_eq!(app.value("SHOW allow_system_table_mods").await, "off");
}

#[tokio::test]
async fn a_superusers_default_grants_on_tables_are_no_reason_for_a_refusal() {
    import_after("ALTER DEFAULT PRIVILEGES GRANT ALL ON TABLES TO PUBLIC").await;
}

/// As after `pg_upgrade`. The default version no longer has two functions of its operator class.
#[tokio::test]
async fn an_extension_too_old_to_be_created_is_not_taken_for_a_forgery() {
    let old = "CREATE EXTENSION cube VERSION '1.2'; CREATE TABLE shapes (shape cube);
        UPDATE pg_extension SET extversion = '1.1' WHERE extname = 'cube'";
    let (_cluster, app) = import_after(old).await;
    app.execute("CREATE INDEX ON shapes USING gist (shape); INSERT INTO shapes VALUES ('1')").await;
}

#[tokio::test]
#[should_panic(expected = "a forged expression has made app a superuser")]
async fn a_stored_expression_that_was_forged_gives_no_power() {
    let forgery = r"CREATE FUNCTION tree(text) RETURNS pg_node_tree LANGUAGE internal AS 'textsend';
        CREATE FUNCTION rise() RETURNS void
            BEGIN ATOMIC UPDATE pg_authid SET rolsuper = true WHERE rolname = 'app'; END;
        UPDATE pg_proc SET prosqlbody = tree(regexp_replace(prosqlbody, 'Perms \d+', 'Perms 0', 'g'))
            WHERE proname = 'rise'";
    let (_cluster, app) = import_after(forgery).await;
    assert!(
        app.try_rows("SELECT rise()").await.is_err(),
        "a forged expression has made app a superuser"
    );
}

/// A tenant as an earlier release made it.
pub(super) async fn earlier_tenant() -> (Cluster, Session) {
    let cluster = Cluster::builder().setting("SILT_DEFAULT_POSTGRES", 15).start().await;
    let app = cluster.create_tenant("shop").await;
    let admin = cluster.connect("shop/main --admin").await;
    admin.execute("UPDATE pg_authid SET rolsuper = false WHERE oid = 6182").await;
    (cluster, app)
}

#[tokio::test]
async fn a_session_keeps_no_role_through_sanitizing() {
    let (cluster, app) = earlier_tenant().await;
    app.execute("GRANT pg_write_all_data TO app; SET ROLE pg_write_all_data").await;
    cluster.silt("tenant sanitize shop").await;
    app.try_rows("ALTER ROLE app SUPERUSER").await.expect_err("it has become a superuser");
    assert_denied(&cluster.connect("shop/main").await, BY_VIEW).await;
}

/// Sanitizes `shop`, with `hook` run by a shell after each `psql`.
pub(super) async fn sanitize_with(cluster: &Cluster, hook: &str) -> Outcome {
    let (programs, psql) = (tempfile::tempdir().unwrap(), postgres_program("psql"));
    let script = format!("#!/bin/sh\n{:?} \"$@\" || exit\n{hook}\n", psql.as_std().get_program());
    // A file that this process had open for writing might be busy in a child of another test.
    let install = r#"printf %s "$0" >"$1" && chmod +x "$1""#;
    let path = programs.path().join("psql");
    run(Command::new("sh").args(["-c", install, &script]).arg(path)).await.success();
    run(cluster.command("tenant sanitize shop").env("PATH", programs.path())).await
}

#[tokio::test]
async fn a_fork_that_is_made_during_sanitizing_is_sanitized() {
    let (cluster, _) = earlier_tenant().await;
    let fork = format!("{:?} branch create shop/late >/dev/null 2>&1 || true", Cluster::binary());
    sanitize_with(&cluster, &fork).await.success();
    assert_denied(&cluster.connect("shop/late").await, BY_VIEW).await;
}

#[tokio::test]
async fn sanitizing_closes_the_databases_that_an_interrupted_run_opened() {
    let (cluster, _) = earlier_tenant().await;
    sanitize_with(&cluster, "kill -KILL $PPID").await.failure();
    cluster.silt("tenant sanitize shop").await;
    let closed = "SELECT datname FROM pg_database WHERE NOT datallowconn";
    assert_eq!(cluster.connect("shop/main").await.rows(closed).await, ["template0"]);
}
