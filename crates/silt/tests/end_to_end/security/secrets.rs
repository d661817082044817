//! No role that a URL can take reads what superusers keep.

use silt_base::PostgresVersion;
use silt_postgres::Binaries;
use silt_testkit::{Cluster, Session, run};
use tokio::process::Command;

/// Has `admin` run `setup` on `main`, and gives `check` the URL of a fork.
async fn in_forks_of_every_version(setup: &str, check: impl AsyncFn(&str, PostgresVersion)) {
    let cluster = Cluster::start().await;
    for version in PostgresVersion::ALL {
        cluster.silt(&format!("tenant create v{version} --postgres {version}")).await;
        cluster.connect(&format!("v{version}/main --admin")).await.execute(setup).await;
        cluster.silt(&format!("branch create v{version}/pr")).await;
        check(&cluster.url(&format!("v{version}/pr")).await, version).await;
    }
}

async fn assert_denied(session: &Session, statement: &str) {
    let refusal = session.try_rows(statement).await.expect_err(statement);
    assert!(refusal.contains("permission denied"), "{statement}: {refusal}");
}

#[tokio::test]
async fn a_reader_of_all_data_reads_no_password() {
    let setup = "CREATE ROLE one PASSWORD 'first'; CREATE ROLE two PASSWORD 'second';
        CREATE FOREIGN DATA WRAPPER wrapper; CREATE SERVER billing FOREIGN DATA WRAPPER wrapper;
        CREATE USER MAPPING FOR one SERVER billing OPTIONS (password 'hunter1');
        CREATE USER MAPPING FOR two SERVER billing OPTIONS (password 'hunter2');
        CREATE TABLE notes AS SELECT generate_series(1, 9) AS id;
        ANALYZE pg_authid, pg_user_mapping, notes";
    in_forks_of_every_version(setup, async |url, version| {
        let app = Session::connect(url).await;
        app.execute("GRANT pg_read_all_data TO app").await;
        app.execute(
            "CREATE FUNCTION show(text[], text[]) RETURNS bool LANGUAGE plpgsql STABLE
                AS $$ BEGIN RAISE '%', $1; END $$;
            CREATE OPERATOR <<< (function = show, leftarg = text[], rightarg = text[], restrict = scalarltsel)",
        )
        .await;
        for statement in [
            "SELECT rolpassword FROM pg_authid",
            "SELECT it FROM pg_authid it",
            "COPY pg_authid TO STDOUT",
            "SELECT FROM pg_shadow WHERE passwd > ''",
            "TABLE pg_user_mapping",
            "TABLE information_schema._pg_user_mappings",
            "CREATE VIEW own AS TABLE pg_user_mapping; TABLE own",
            "SELECT FROM pg_user_mapping WHERE umoptions <<< '{}'",
            "TABLE pg_subscription",
            "TABLE pg_statistic",
            "TABLE pg_toast.pg_toast_1418",
        ] {
            assert_denied(&app, statement).await;
        }
        let sampled = "SELECT tablename FROM pg_stats it WHERE it::text ~ 'SCRAM-|hunter|,notes,'";
        assert_eq!(app.rows(sampled).await, ["notes"]);
        app.execute("SELECT rolname FROM pg_authid; TABLE pg_user; TABLE pg_user_mappings").await;
        let mut dump = Command::new(Binaries::find(version).unwrap().path("pg_dump"));
        let dump = run(dump.arg(url)).await.success();
        assert!(dump.contains("CREATE USER MAPPING FOR one") && !dump.contains("hunter"), "{dump}");
    })
    .await;
}

#[tokio::test]
async fn bypassrls_does_not_pass_a_superusers_row_security() {
    let setup = "CREATE ROLE heir BYPASSRLS ROLE app;
        CREATE TABLE audit AS SELECT 1; CREATE TABLE own AS SELECT 1; GRANT ALL ON audit, own TO PUBLIC;
        ALTER TABLE audit ENABLE ROW LEVEL SECURITY;
        ALTER TABLE own ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY, OWNER TO app";
    in_forks_of_every_version(setup, async |url, _| {
        let app = Session::connect(url).await;
        assert_eq!(app.number("SELECT count(*) FROM audit").await, 0);
        app.execute("SET ROLE heir").await;
        assert_eq!(app.number("TABLE own").await, 1);
        assert_denied(&app, "TABLE audit").await;
        assert_denied(&app, "DELETE FROM audit").await;
    })
    .await;
}

#[tokio::test]
async fn bypassrls_opens_the_tables_of_an_app_that_is_a_superuser() {
    let cluster = Cluster::start().await;
    let table = "CREATE TABLE own AS SELECT 1; GRANT ALL ON own TO PUBLIC;
        ALTER TABLE own ENABLE ROW LEVEL SECURITY";
    cluster.create_tenant("shop").await.execute(table).await;
    cluster.connect("shop/main --admin").await.execute("CREATE ROLE jobs LOGIN BYPASSRLS").await;
    cluster.silt("tenant update shop --fork-superuser true").await;
    cluster.silt("branch create shop/pr").await;
    let url = cluster.url("shop/pr").await.replacen("//app.", "//jobs.", 1);
    assert_eq!(Session::connect(&url).await.number("TABLE own").await, 1);
    // Even here, the branch's password does not open the operators' role.
    assert!(Session::try_connect(&url.replacen("//jobs.", "//admin.", 1)).await.is_err());
}
