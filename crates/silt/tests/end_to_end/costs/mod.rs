//! What each step of a run waits for, counted on a cluster with TLS, S3 and three members of etcd.

mod frozen_objects;
pub mod meter;
mod past;
mod psql;

use silt_api::{At, CreateBranch, CreateTenant};
use silt_testkit::{Cluster, until};

use self::meter::{Meter, Row};
use self::psql::Psql;

/// Round trips one after another. Lower a number when you save one. Raising one needs a reason in
/// `docs/guarantees.md`.
///
/// `quorum` is a majority of acceptors, `catalog` etcd, `objects` S3, and `node` one other node.
/// `host` counts the requests that Postgres makes on its channels, each of which wakes the compute
/// host's runtime. `mailbox` counts its queries for cached pages, hints included. For a new Postgres,
/// both depend on its major version. Blank lines let changes to different rows merge.
///
/// A reply's round passes through the host too, but counts only under `quorum`. One that no reply
/// needs is not counted here, but in `forwarded/counts.rs`.
#[rustfmt::skip]
const COSTS: &[Row] = &[
    //                                       quorum catalog objects node host mailbox
    ("a tenant's first fork",               [     1,      8,      0,   0,   0,      0]),

    ("a fork",                              [     2,      4,      0,   0,   0,      0]),

    ("a fork at an LSN",                    [     1,      4,      0,   1,   0,      0]),

    ("a fork of a branch that sleeps",      [     2,      5,      0,   0,   0,      0]),

    ("a first connection",                  [     6,      7,      0,   6,  10,     56]),

    ("a select",                            [     1,      0,      0,   0,   0,      0]),

    ("an answer of 64 kB",                  [     1,      0,      0,   0,   0,      0]),

    ("a select of a page that is cached",   [     1,      0,      0,   0,   0,      1]),

    ("a commit",                            [     1,      0,      0,   0,   1,      0]),

    ("a transaction of four statements",    [     3,      0,      0,   0,   1,      0]),

    ("a drop",                              [     3,      5,      0,   1,   0,      0]),

    ("a run's question for the authority",  [     0,      1,      0,   0,   0,      0]),

    ("a started fork, to its first answer", [     7,      2,      0,   4,  10,     60]),
];

const SCHEMA: &str = "
    CREATE TABLE items AS SELECT generate_series(1, 5000) AS id;
    CREATE TABLE orders (id int);
    INSERT INTO orders VALUES (0);
    VACUUM (FREEZE, ANALYZE);";

#[tokio::test(flavor = "multi_thread")]
async fn each_step_of_a_run_waits_for_just_what_the_table_says() {
    let mut meter = Meter::start(COSTS).await;
    put_to_sleep(&meter.cluster, "asleep").await;
    meter.cluster.silt("tenant create shop").await;
    let mut main = Psql::connect(&meter.cluster.url("shop/main").await).await;
    main.run("CREATE TABLE early ();").await;
    let past = At::Position(meter.cluster.lsn("shop/main").await);
    main.run(SCHEMA).await;
    for run in 0.. {
        first_fork(&mut meter, &format!("new-{run}")).await;
        ordinary_fork(&mut meter, &format!("ordinary-{run}")).await;
        started_fork(&mut meter, &format!("started-{run}")).await;
        let wanted =
            CreateBranch { at: Some(past), ..CreateBranch::fork(format!("past-{run}"), "main") };
        let api = meter.cluster.api().await;
        meter.count("a fork at an LSN", api.create_branch("shop", &wanted)).await.unwrap();
        let wanted = CreateBranch::fork(format!("fork-{run}"), "main");
        let fork = api.create_branch("asleep", &wanted);
        meter.count("a fork of a branch that sleeps", fork).await.unwrap();
        if meter.is_settled() {
            break;
        }
    }
    meter.check();
}

/// Makes a tenant whose acceptors no longer know whether its last writer has left commits unsaved.
async fn put_to_sleep(cluster: &Cluster, tenant: &str) {
    cluster.silt(&format!("tenant create {tenant}")).await;
    cluster.silt(&format!("compute start {tenant}/main")).await;
    cluster.silt(&format!("compute stop {tenant}/main")).await;
    for acceptor in ["acceptor-1", "acceptor-2", "acceptor-3"] {
        cluster.kill_node(acceptor).await;
        cluster.start_node(acceptor).await;
    }
}

/// The controller has not cached any of the rows.
async fn first_fork(meter: &mut Meter, tenant: &str) {
    let (api, wanted) = (meter.cluster.api().await, CreateBranch::fork("first", "main"));
    api.create_tenant(&CreateTenant::named(tenant)).await.unwrap();
    meter.count("a tenant's first fork", api.create_branch(tenant, &wanted)).await.unwrap();
}

async fn ordinary_fork(meter: &mut Meter, name: &str) {
    let (api, wanted) = (meter.cluster.api().await, CreateBranch::fork(name, "main"));
    let fork = meter.count("a fork", api.create_branch("shop", &wanted)).await.unwrap();
    let mut psql = meter.count("a first connection", Psql::connect(&fork.url.unwrap())).await;

    // Each is done once before it is counted, so that Postgres has the catalog's pages for it.
    let select = "SELECT 1;";
    psql.run(select).await;
    assert_eq!(meter.count("a select", psql.run(select)).await, ["1"]);

    let long = "SELECT repeat('x', 1000) FROM generate_series(1, 64);";
    psql.run(long).await;
    assert_eq!(meter.count("an answer of 64 kB", psql.run(long)).await.len(), 64);

    // The host has the page from the forks before this one, and this Postgres has not read it.
    let page = |block: u32| format!("SELECT id FROM items WHERE ctid = '({block},1)';");
    psql.run(&page(0)).await;
    let found = meter.count("a select of a page that is cached", psql.run(&page(10))).await;
    assert_eq!(found, ["2261"]);

    let insert = "INSERT INTO orders VALUES (1);";
    psql.run(insert).await;
    meter.count("a commit", psql.run(insert)).await;
    let transaction = format!("BEGIN; {insert} {insert} COMMIT;");
    meter.count("a transaction of four statements", psql.run(&transaction)).await;
    assert_eq!(psql.run("SELECT count(*) FROM orders;").await, ["5"]);

    psql.close().await;
    api.delete_branch("shop", name).await.unwrap();
}

/// As `silt run` makes and drops it.
async fn started_fork(meter: &mut Meter, name: &str) {
    let (api, monitors) = (meter.cluster.api().await, meter.monitors.clone());
    let fork = CreateBranch::fork(name, "main");
    let wanted = CreateBranch { start: true, ttl_seconds: Some(600), ..fork };
    meter.count("a run's question for the authority", api.authority("shop")).await.unwrap();
    let starts = monitors.ended("start_ahead").await;
    let to_first_answer = async {
        let (fork, confirmation) = api.begin_fork("shop", &wanted).await.unwrap();
        confirmation.await.unwrap();
        // Or the login would race with the start, and might repeat some of it.
        until("it has started", async || monitors.ended("start_ahead").await > starts).await;
        let mut psql = Psql::connect(&fork.url.unwrap()).await;
        assert_eq!(psql.run("SELECT 1;").await, ["1"]);
        psql
    };
    let psql = meter.count("a started fork, to its first answer", to_first_answer).await;
    psql.close().await;
    meter.count("a drop", api.delete_branch("shop", name)).await.unwrap();
}
