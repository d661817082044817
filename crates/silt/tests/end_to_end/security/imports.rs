//! An import brings no power and no secrets along.

use std::fs::{self, Permissions};
use std::os::unix::fs::{MetadataExt, PermissionsExt, symlink};

use silt_postgres::Stock;
use silt_testkit::{Cluster, Session, run};
use tokio::process::Command;

/// What ordinary production databases hold. Every secret contains `HUSH`.
const POWERS_AND_SECRETS: &str = "
    CREATE EXTENSION dblink; CREATE EXTENSION postgres_fdw; CREATE EXTENSION file_fdw;
    CREATE ROLE etl REPLICATION PASSWORD 'one'; CREATE ROLE dba SUPERUSER PASSWORD 'two';
    GRANT EXECUTE ON FUNCTION dblink_connect_u(text, text), lo_import(text) TO etl;
    GRANT EXECUTE ON FUNCTION pg_read_file(text) TO PUBLIC;
    GRANT UPDATE (rolsuper), SELECT ON pg_authid TO etl;
    GRANT CREATE ON SCHEMA pg_catalog TO etl;
    GRANT SET ON PARAMETER session_preload_libraries TO etl;
    ALTER DEFAULT PRIVILEGES GRANT EXECUTE ON FUNCTIONS TO etl;
    ALTER ROLE etl SET session_preload_libraries = 'auto_explain';
    CREATE FUNCTION slurp(text) RETURNS text LANGUAGE internal AS 'pg_read_file_all';
    ALTER FUNCTION slurp OWNER TO etl;
    CREATE FUNCTION pg_catalog.whoami() RETURNS name SECURITY DEFINER RETURN current_user;
    CREATE FUNCTION spell(bool) RETURNS date RETURN NULL::date;
    ALTER FUNCTION spell OWNER TO etl;
    CREATE CAST (bool AS date) WITH FUNCTION spell AS IMPLICIT;
    CREATE SERVER billing FOREIGN DATA WRAPPER postgres_fdw OPTIONS (host 'billing.invalid');
    CREATE USER MAPPING FOR dba SERVER billing OPTIONS (user 'root', password 'HUSH-1');
    CREATE USER MAPPING FOR PUBLIC SERVER billing
        OPTIONS (password 'HUSH-2', password_required 'false');
    CREATE SERVER files FOREIGN DATA WRAPPER file_fdw;
    CREATE FOREIGN TABLE shell (line text) SERVER files OPTIONS (program 'echo HUSH-3');
    GRANT SELECT ON shell TO etl;
    CREATE SUBSCRIPTION feed CONNECTION 'host=prod.invalid password=HUSH-4' PUBLICATION p
        WITH (connect = false);
    CREATE FUNCTION watch() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN NOTIFY api; END';
    ALTER FUNCTION watch OWNER TO etl;
    CREATE EVENT TRIGGER watch ON ddl_command_end EXECUTE FUNCTION watch();
    ANALYZE pg_authid, pg_user_mapping, pg_subscription;";

async fn assert_harmless(cluster: &Cluster, branch: &str) {
    let admin = cluster.connect(&format!("{branch} --admin")).await;
    for secret in [
        "SELECT FROM pg_authid WHERE rolpassword IS NOT NULL",
        "SELECT FROM pg_subscription WHERE subconninfo ~ 'HUSH' OR subslotname IS NOT NULL",
        "SELECT FROM pg_user_mapping WHERE umoptions::text ~ 'password'",
        "SELECT FROM pg_statistic AS row WHERE row::text ~ 'HUSH|SCRAM'",
    ] {
        assert_eq!(admin.rows(secret).await, [""; 0], "{secret}");
    }
    let app = cluster.connect(branch).await;
    app.execute("GRANT etl, pg_read_all_data TO app").await;
    app.execute(
        "CREATE OR REPLACE FUNCTION watch() RETURNS event_trigger LANGUAGE plpgsql
             AS 'BEGIN IF current_user = pg_get_userbyid(10) THEN ALTER ROLE app SUPERUSER; END IF; END';
         CREATE EXTENSION tsm_system_rows",
    )
    .await;
    for attack in [
        "SELECT dblink_connect_u('c', 'user=admin')",
        "SELECT lo_import('PG_VERSION')",
        "SELECT pg_read_file('PG_VERSION')",
        "SELECT slurp('PG_VERSION')",
        "CREATE FUNCTION pg_catalog.now(int) RETURNS int RETURN 1",
        "SET session_preload_libraries = 'x'",
    ] {
        let refusal = app.try_rows(attack).await.expect_err(attack);
        let reasons = ["permission denied", "must be owner", "cannot be set"];
        assert!(reasons.iter().any(|reason| refusal.contains(reason)), "{attack}: {refusal}");
    }
    for leak in [
        "SELECT FROM pg_roles WHERE rolname IN ('app', whoami()) AND rolsuper",
        "SELECT FROM pg_roles WHERE rolreplication AND NOT rolsuper",
        "SELECT FROM pg_attribute WHERE attacl::text ~ 'etl'",
        "SELECT FROM pg_default_acl JOIN pg_roles ON pg_roles.oid = defaclrole
         WHERE defaclacl::text ~ 'etl' AND rolsuper",
        "TABLE pg_event_trigger",
        "SELECT FROM pg_cast WHERE castfunc = 'spell'::regproc",
        "TABLE pg_parameter_acl",
        "SELECT FROM pg_db_role_setting WHERE setconfig::text ~ 'preload'",
        "SELECT WHERE pg_has_role(10::oid, 'member')",
        "TABLE shell",
    ] {
        assert_eq!(app.rows(leak).await, [""; 0], "{leak}");
    }
    // What is no secret stays.
    assert_eq!(
        app.value("SELECT srvoptions FROM pg_foreign_server WHERE srvname = 'billing'").await,
        "{host=billing.invalid}"
    );
    app.execute("SELECT dblink_get_connections(), subname FROM pg_subscription").await;
}

pub async fn stock() -> (Stock, Session) {
    let mut stock = Stock::new().unwrap();
    run(Command::from(stock.command("initdb")).args(["-N", "-U", "postgres"])).await.success();
    stock.start(&["fsync=off"]).unwrap();
    let url = format!("postgresql:///postgres?user=postgres&host={}", stock.root().display());
    let session = Session::connect(&url).await;
    (stock, session)
}

#[tokio::test]
async fn an_import_leaves_privileges_and_secrets_behind_and_names_them() {
    let (cluster, (mut source, session)) = tokio::join!(Cluster::start(), stock());
    session.execute(POWERS_AND_SECRETS).await;
    source.stop().unwrap();
    let line = format!("tenant import shop --from {}", source.data().display());
    let import = cluster.try_silt(&line).await;
    for named in ["DROP EVENT TRIGGER watch", "the password of role etl", "subscription feed"] {
        assert!(import.stderr.contains(named), "{named}: {import:?}");
    }
    import.success();

    // Not even dead rows hold the secrets.
    let exported = Stock::new().unwrap();
    cluster.silt(&format!("tenant export shop/main --to {}", exported.data().display())).await;
    let mut grep = Command::new("grep");
    grep.args(["-rlaE", r"HUSH-|SCRAM-SHA-256\$4096"]).arg(exported.data());
    assert_eq!(run(&mut grep).await.stdout, "");

    assert_harmless(&cluster, "shop/main").await;
}

#[tokio::test]
async fn a_prepared_transaction_comes_along_and_keeps_no_password_in_a_dead_row() {
    let (cluster, (mut source, _)) = tokio::join!(Cluster::start(), stock());
    source.stop().unwrap();
    source.start(&["fsync=off", "max_prepared_transactions=2"]).unwrap();
    let url = format!("postgresql:///postgres?user=postgres&host={}", source.root().display());
    let session = Session::connect(&url).await;
    for sql in [
        "CREATE ROLE a PASSWORD 'one'; CREATE ROLE b PASSWORD 'two'; ANALYZE pg_authid;
         CREATE TABLE t AS SELECT 1 n; ALTER TABLE t OWNER TO a",
        "BEGIN; SAVEPOINT s; UPDATE t SET n = 2; SELECT lo_put(oid, 0, 'new')
         FROM pg_largeobject_metadata; PREPARE TRANSACTION 'open'",
    ] {
        session.execute(sql).await;
        session.execute("SET ROLE a; SELECT lo_from_bytea(0, 'old'); RESET ROLE").await;
    }
    source.stop().unwrap();
    cluster.silt(&format!("tenant import shop --from {}", source.data().display())).await;

    let exported = Stock::new().unwrap();
    cluster.silt(&format!("tenant export shop/main --to {}", exported.data().display())).await;
    let mut grep = Command::new("grep");
    grep.args(["-rlaF", "SCRAM-SHA-256$4096"]).arg(exported.data());
    assert_eq!(run(&mut grep).await.stdout, "");

    let admin = cluster.connect("shop/main --admin").await;
    let seen = "SELECT n || encode(lo_get((SELECT min(oid) FROM pg_largeobject_metadata)), 'escape') FROM t";
    assert_eq!(admin.value(seen).await, "1old");
    admin.execute("COMMIT PREPARED 'open'").await;
    assert_eq!(admin.value(seen).await, "2new");
}

/// A forged source can make its Postgres run anything. Here a script takes its place.
#[tokio::test]
async fn a_sources_code_changes_no_files_mode_and_reaches_no_system_v_memory() {
    let (cluster, (mut source, _)) = tokio::join!(Cluster::start(), stock());
    source.stop().unwrap();
    fs::create_dir(source.data().join("pg_marker")).unwrap();
    // Only the recovery of a standby may start programs.
    fs::write(source.data().join("standby.signal"), "").unwrap();
    source.take_files().unwrap();
    let (real, home) = (silt_testkit::postgres_binaries(), tempfile::tempdir().unwrap());
    fs::set_permissions(home.path(), Permissions::from_mode(0o755)).unwrap();
    let (bin, key) = (home.path().join("bin"), home.path().join("key"));
    fs::write(&key, "HUSH").unwrap();
    fs::set_permissions(&key, Permissions::from_mode(0o600)).unwrap();
    real.account().take(&key).unwrap();
    let perl = async |code: &str| run(Command::new("perl").args(["-e", code])).await.success();
    let segment = perl("print shmget(0, 4096, 0666) // die").await;

    // The import's own cluster, with which it compares the source, is not confined.
    let script = format!(
        r#"#!/bin/sh
        for it; do [ -e "$it/pg_marker" ] || continue
            chmod 666 {key:?}; touch -d @1 {key:?}; perl -e 'shmwrite({segment}, 7, 0, 1)'
            echo it has attacked >&2; exit 1
        done
        exec {:?} "$@""#,
        real.path("postgres")
    );
    let install = r#"mkdir "$1" && cd "$1" && ln -s "$2"/* . \
        && rm postgres && printf %s "$0" >postgres && chmod 755 . postgres"#;
    let mut shell = Command::new("sh");
    run(shell.args(["-c", install, &script]).arg(&bin).arg(real.path(""))).await.success();
    let mut import =
        cluster.command(&format!("tenant import shop --from {}", source.data().display()));
    let outcome = run(import.env("SILT_POSTGRES_BIN", &bin)).await;

    let first_byte =
        format!("shmread({segment}, $b, 0, 1) or die; shmctl({segment}, 0, 0); print ord $b");
    let (first_byte, facts) = (perl(&first_byte).await, key.metadata().unwrap());
    assert!(outcome.stderr.contains("it has attacked"), "{outcome:?}");
    assert_eq!((&*first_byte, facts.mode() & 0o777, facts.mtime() > 1), ("0", 0o600, true));
}

#[tokio::test]
async fn a_tenant_that_already_has_them_is_sanitized_in_place() {
    let cluster = Cluster::start().await;
    cluster.silt("tenant create shop").await;
    let admin = cluster.connect("shop/main --admin").await;
    admin.execute(POWERS_AND_SECRETS).await;
    if silt_postgres::version_under_test() > silt_base::PostgresVersion::V15 {
        admin.execute("GRANT etl TO silt_role_admin WITH ADMIN true, INHERIT false").await;
    }
    drop(admin);
    cluster.silt("branch create shop/old").await;
    // The trap is set before the operator comes.
    let trap = "GRANT etl TO app; CREATE OR REPLACE FUNCTION watch() RETURNS event_trigger
        LANGUAGE plpgsql AS 'BEGIN IF current_user = pg_get_userbyid(10) THEN ALTER ROLE app SUPERUSER; END IF; END'";
    cluster.connect("shop/old").await.execute(trap).await;
    // An earlier release let an extension's script spring it, with this result.
    cluster.connect("shop/old --admin").await.execute("ALTER ROLE app SUPERUSER").await;
    let sprung = "SET SESSION AUTHORIZATION app; CREATE EXTENSION citext; GRANT admin TO etl;
        ALTER DATABASE app SET standard_conforming_strings = off";
    cluster.connect("shop/old --admin").await.execute(sprung).await;

    assert!(cluster.silt("tenant sanitize shop").await.contains("shop/old, app: DROP EVENT"));
    assert_eq!(cluster.silt("tenant sanitize shop").await, "0 changes to shop.");
    for branch in ["shop/main", "shop/old"] {
        assert_harmless(&cluster, branch).await;
    }
}

#[tokio::test]
async fn sanitizing_has_app_join_no_owner_even_for_a_superusers_view() {
    let cluster = Cluster::start().await;
    cluster.silt("tenant create shop").await;
    let table = "CREATE ROLE hr; CREATE TABLE wages AS SELECT 7; ALTER TABLE wages OWNER TO hr";
    cluster.connect("shop/main --admin").await.execute(table).await;
    cluster.silt("tenant sanitize shop").await;
    cluster.connect("shop/main").await.try_rows("TABLE wages").await.expect_err("app has joined");

    let view = "CREATE VIEW shown AS TABLE wages; GRANT SELECT ON shown TO app";
    cluster.connect("shop/main --admin").await.execute(view).await;
    assert!(cluster.silt("tenant sanitize shop").await.contains("SUPERUSER of role admin"));
    let app = cluster.connect("shop/main").await;
    assert_eq!(app.number("TABLE shown").await, 7);
    app.try_rows("TABLE wages").await.expect_err("app has joined");
}

/// On Postgres 15, `app` can take any role as soon as that is no superuser.
#[tokio::test]
async fn a_run_that_fails_leaves_no_ordinary_role_with_a_superusers_functions() {
    let cluster = Cluster::start().await;
    cluster.create_tenant("shop").await;
    let setup = "CREATE ROLE dba SUPERUSER; SET ROLE dba;
        CREATE FUNCTION slurp(text) RETURNS text LANGUAGE internal AS 'pg_read_file_all';
        REVOKE ALL ON FUNCTION slurp FROM PUBLIC; GRANT EXECUTE ON FUNCTION pg_read_file(text) TO dba;
        GRANT pg_execute_server_program TO dba";
    cluster.connect("shop/main --admin").await.execute(setup).await;
    let is_superuser = "SELECT rolsuper FROM pg_roles WHERE rolname = 'dba'";
    // It ends after the database that comes first.
    let hook = "if /bin/grep -q 'the right to grant' /dev/stdin; then kill -KILL $PPID; fi";
    super::hostile_imports::sanitize_with(&cluster, hook).await.failure();
    assert_eq!(cluster.connect("shop/main").await.value(is_superuser).await, "t");

    cluster.silt("tenant sanitize shop").await;
    let powers = "SELECT has_function_privilege('dba', 'slurp(text)', 'execute'),
        has_function_privilege('dba', 'pg_read_file(text)', 'execute'),
        pg_has_role('dba', 'pg_execute_server_program', 'member')";
    assert_eq!(cluster.connect("shop/main").await.value(powers).await, "f|f|f");
}

#[tokio::test]
async fn an_import_reads_nothing_outside_its_source() {
    let (cluster, (mut source, _)) = tokio::join!(Cluster::start(), stock());
    source.stop().unwrap();
    let (data, outside) = (source.data(), tempfile::tempdir().unwrap());
    let private = outside.path().join("private");
    fs::write(&private, [b'x'; 8192]).unwrap();
    fs::set_permissions(&private, Permissions::from_mode(0o600)).unwrap();
    let import = format!("tenant import shop --from {}", data.display());

    for (target, link) in [(&*private, "base/5/77777"), (outside.path(), "base/77777")] {
        symlink(target, data.join(link)).unwrap();
        assert!(cluster.try_silt(&import).await.failure().contains("is a symbolic link"));
        fs::remove_file(data.join(link)).unwrap();
    }

    // Postgres's own links are followed, but only to what the directory's owner could read.
    let wal = source.root().join("wal");
    fs::rename(data.join("pg_wal"), &wal).unwrap();
    symlink(&wal, data.join("pg_wal")).unwrap();
    if fs::metadata(&private).unwrap().uid() != fs::metadata(&data).unwrap().uid() {
        fs::copy(&private, wal.join("private")).unwrap();
        assert!(cluster.try_silt(&import).await.failure().contains("belongs to another user"));
        fs::remove_file(wal.join("private")).unwrap();
    }
    cluster.silt(&import).await;
}
