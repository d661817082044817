//! With a page server on each compute host's machine, forks read their pages without the network.

use silt_testkit::{Cluster, run, until};

use super::page_cache::counter_of;

const MACHINES: [&str; 2] = ["1", "2"];
/// One to a page, and more than the hosts cache.
const ROWS: i64 = 1500;

/// All misses so far, and those that have crossed the network.
async fn misses(cluster: &Cluster) -> [i64; 2] {
    let mut sums = [0; 2];
    for host in MACHINES.map(|it| format!("compute-{it}")) {
        sums[0] += counter_of(cluster, &host, "miss_seconds_count").await;
        sums[1] += counter_of(cluster, &host, "distant_misses_total").await;
    }
    sums
}

/// Changes every row, and reads that in a new fork. Returns how many of its misses were distant.
async fn run_on_a_fork(cluster: &Cluster, tenant: &str, round: i64) -> i64 {
    let main = cluster.connect(&format!("{tenant}/main")).await;
    main.execute(&format!("UPDATE t SET n = {round}")).await;
    cluster.silt(&format!("branch create {tenant}/run-{round}")).await;
    cluster.silt(&format!("compute stop {tenant}/main")).await;
    let [all, distant] = misses(cluster).await;
    let fork = cluster.connect(&format!("{tenant}/run-{round}")).await;
    assert_eq!(fork.number("SELECT sum(n) FROM t").await, round * ROWS);
    let after = misses(cluster).await;
    assert!(after[0] > all, "it has missed nothing");
    after[1] - distant
}

#[tokio::test(flavor = "multi_thread")]
async fn forks_read_from_their_own_machine_while_its_page_server_answers() {
    let builder = Cluster::builder().arguments("--pageservers 2 --compute-hosts 2");
    let cluster = builder.setting("SILT_PAGE_CACHE", "4MiB").embedded().start().await;
    for (role, machine) in ["pageserver", "compute"].map(|it| MACHINES.map(|at| (it, at))).concat()
    {
        cluster.kill_node(&format!("{role}-{machine}")).await;
        let mut start = cluster.command(&format!("node start {role}-{machine}"));
        run(start.env("SILT_MACHINE", machine)).await.success();
    }
    for (tenant, shards) in [("one", 1), ("two", 1), ("sharded", 2)] {
        cluster.silt(&format!("tenant create {tenant} --shards {shards}")).await;
        let fill = format!(
            "CREATE TABLE t WITH (autovacuum_enabled = off, fillfactor = 10) AS
             SELECT 0 AS n, repeat('x', 500) FROM generate_series(1, {ROWS});
             CREATE TABLE unread WITH (autovacuum_enabled = off, fillfactor = 10) AS TABLE t"
        );
        cluster.connect(&format!("{tenant}/main")).await.execute(&fill).await;
        cluster.api().await.upload(tenant, "main").await.unwrap();
        let distant = run_on_a_fork(&cluster, tenant, 1).await;
        assert_eq!(distant > 0, shards > 1, "{tenant} has {distant} distant misses");
    }

    let mut round = 1;
    until("the fork's machine has both shards", async || {
        round += 1;
        run_on_a_fork(&cluster, "sharded", round).await == 0
    })
    .await;
    let fork = cluster.connect(&format!("sharded/run-{round}")).await;
    let host = cluster.api().await.compute("sharded", &format!("run-{round}")).await.unwrap().host;
    cluster.kill_node(&host.as_str().replace("compute", "pageserver")).await;
    let before = misses(&cluster).await;
    assert_eq!(fork.number("SELECT count(*) FROM unread").await, ROWS);
    assert!(misses(&cluster).await[1] > before[1]);
}
