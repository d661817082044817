//! `silt diff` calls two schemas the same only if it has seen that they are.

use std::os::unix::fs::symlink;

use silt_testkit::{Cluster, run};

const DIFF: &str = "diff shop/main shop/fork";

#[tokio::test]
async fn an_update_of_an_extension_is_a_difference() {
    let cluster = Cluster::start().await;
    let schema = "CREATE EXTENSION pg_trgm VERSION '1.3';
        CREATE TABLE a (id bigint GENERATED ALWAYS AS IDENTITY)";
    cluster.create_tenant("shop").await.execute(schema).await;
    cluster.silt("branch create shop/fork --from main").await;
    cluster.connect("shop/fork").await.execute("ALTER EXTENSION pg_trgm UPDATE").await;
    let diff = cluster.try_silt(DIFF).await.success();
    assert!(diff.contains("-Extension pg_trgm has version 1.3"), "{diff}");
    assert!(diff.contains("+Extension pg_trgm has function public.strict_word_sim"), "{diff}");

    // Of what else `pg_dump` leaves out, an identity's type counts, and a temporary index does not.
    let fork = cluster.connect("shop/fork").await;
    let changes = "ALTER SEQUENCE a_id_seq AS smallint;
        CREATE TEMP TABLE x (a int) PARTITION BY LIST (a);
        CREATE TEMP TABLE y PARTITION OF x DEFAULT; CREATE INDEX ON ONLY x (a)";
    fork.execute(changes).await;
    let diff = cluster.try_silt(DIFF).await.success();
    let shown =
        ["+Sequence public.a_id_seq has type smallint", "Invalid"].map(|it| diff.contains(it));
    assert_eq!(shown, [true, false], "{diff}");
}

#[tokio::test]
async fn a_closed_database_is_not_called_the_same() {
    let cluster = Cluster::start().await;
    let app = cluster.create_tenant("shop").await;
    app.execute("CREATE DATABASE other ALLOW_CONNECTIONS false").await;
    cluster.silt("branch create shop/fork --from main").await;
    assert!(cluster.try_silt(DIFF).await.failure().contains("cannot tell"));
    app.execute("CREATE TABLE added ()").await;
    assert!(cluster.try_silt(DIFF).await.success().contains("-CREATE TABLE public.added"));
}

#[tokio::test]
async fn the_tenants_own_pg_dump_comes_before_the_one_on_the_path() {
    let (cluster, programs) = (Cluster::start().await, tempfile::tempdir().unwrap());
    cluster.silt("tenant create shop").await;
    cluster.silt("branch create shop/fork --from main").await;
    for name in ["pg_dump", "pg_dumpall"] {
        symlink("/bin/false", programs.path().join(name)).unwrap();
    }
    let path = format!("{}:{}", programs.path().display(), std::env::var("PATH").unwrap());
    assert!(run(cluster.command(DIFF).env("PATH", path)).await.success().contains("the same"));
}

#[tokio::test]
async fn a_closed_template1_is_named_and_passed_over() {
    let cluster = Cluster::start().await;
    cluster.silt("tenant create shop").await;
    let admin = cluster.connect("shop/main --admin").await;
    admin.execute("REVOKE CONNECT ON DATABASE template1 FROM PUBLIC").await;
    cluster.silt("branch create shop/fork --from main").await;
    let said = cluster.try_silt(DIFF).await;
    assert!(said.stderr.contains("\"template1\" is closed"), "{said:?}");
    assert!(said.success().contains("the same"));
}

#[tokio::test]
async fn a_table_that_app_may_not_read_is_compared() {
    let cluster = Cluster::start().await;
    cluster.silt("tenant create shop").await;
    let schema =
        "CREATE ROLE other; CREATE SCHEMA AUTHORIZATION other CREATE TABLE orders (id serial)";
    cluster.connect("shop/main --admin").await.execute(schema).await;
    cluster.silt("branch create shop/fork --from main").await;
    assert!(cluster.try_silt(DIFF).await.success().contains("the same"));
    cluster
        .connect("shop/fork --admin")
        .await
        .execute("ALTER TABLE other.orders ADD note text")
        .await;
    assert!(cluster.try_silt(DIFF).await.success().contains("+    note text"));
}

#[tokio::test]
async fn the_superuser_that_a_fork_is_given_is_no_difference() {
    let cluster = Cluster::start().await;
    cluster.silt("tenant create shop").await;
    cluster.silt("tenant update shop --fork-superuser true").await;
    cluster.silt("branch create shop/fork --from main").await;
    assert!(cluster.try_silt(DIFF).await.success().contains("the same"));
    cluster.connect("shop/fork").await.execute("ALTER ROLE app REPLICATION").await;
    assert!(cluster.try_silt(DIFF).await.success().contains("+ALTER ROLE app"));
}

#[tokio::test]
async fn a_fork_alone_is_compared_with_its_first_state_by_any_token_that_may_use_it() {
    let cluster = Cluster::start().await;
    let main = cluster.create_tenant("shop").await;
    main.execute("CREATE TABLE orders (id int); CREATE UNLOGGED TABLE jobs (id serial)").await;
    let token = cluster.silt("token create --tenant shop --forks-only --from main").await;
    let as_ci = async |line: &str| run(cluster.command(line).env("SILT_TOKEN", &token)).await;
    as_ci("branch create shop/fork --from main").await.success();
    as_ci("diff shop/fork --exit-code").await.success();

    let fork = cluster.connect("shop/fork").await;
    fork.execute("ALTER TABLE orders ADD note text").await;
    let middle = cluster.lsn("shop/fork").await;
    fork.execute("ALTER TABLE orders ADD undone text").await;
    main.execute("CREATE TABLE invoices ()").await;
    cluster.silt(&format!("branch restore shop/fork --at {middle}")).await;
    let diff = as_ci("diff shop/fork").await.success();
    let changes = Vec::from_iter(diff.lines().skip(2).filter(|it| it.starts_with(['+', '-'])));
    assert_eq!(changes, ["-    id integer", "+    id integer,", "+    note text"]);

    cluster.silt("branch create shop/other --from main").await;
    assert!(as_ci("diff shop/other").await.failure().contains("token"));
    assert!(as_ci("diff shop/main").await.failure().contains("is no fork"));
    as_ci("branch reset shop/fork").await.success();
    as_ci("diff shop/fork --exit-code").await.success();
}
