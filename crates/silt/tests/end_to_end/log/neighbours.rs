//! Commits go on through what others do: an operator's restarts, and another tenant's burst.

use std::cell::Cell;
use std::time::Duration;

use futures::future::join_all;
use silt_api::CreateBranch;
use silt_base::ErrorKind;
use silt_testkit::{Cluster, until};

use super::ledger::Ledger;

#[tokio::test(flavor = "multi_thread")]
async fn a_rolling_restart_of_storage_and_controllers_fails_no_commit_and_no_fork() {
    // Short ages, so that uploads and trims go on throughout.
    let builder = Cluster::builder().distributed().setting("SILT_LOG_UPLOAD_AGE", "1s");
    let cluster = builder.setting("SILT_FLOOR_AGE", "1s").start().await;
    let mut ledger = Ledger::create(&cluster, "shop").await;
    let load = ledger.begin_load(&cluster).await;
    let (mut entries_before, nodes) = (0, cluster.api().await.nodes().await.unwrap());
    let serves_users = |node: &&str| node.starts_with("compute") || node.starts_with("gateway");
    for node in nodes.iter().map(|node| node.name.as_str()).filter(|node| !serves_users(node)) {
        cluster.silt(&format!("node stop {node}")).await;
        load.make_progress().await;
        cluster.silt(&format!("branch create shop/without-{node}")).await;
        let fork = cluster.connect(&format!("shop/without-{node}")).await;
        let entries = fork.number("select count(*) from ledger").await;
        assert!(entries > entries_before, "without {node}: {entries} after {entries_before}");
        entries_before = entries;
        cluster.silt(&format!("branch delete shop/without-{node}")).await;
        cluster.start_node(node).await;
    }
    ledger.end_load(load).await;
    ledger.check(&cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn one_tenants_burst_of_log_and_of_forks_starves_no_other() {
    const BULK: &str = "create table bulk as select repeat(md5(n::text), 50)
        from generate_series(1, 10000) n; drop table bulk";
    let cluster = Cluster::builder().setting("SILT_REQUESTS_MAX", 8).start().await;
    let mut ledger = Ledger::create(&cluster, "quiet").await;
    let (loud, api) = (cluster.create_tenant("loud").await, cluster.api().await);
    let impatient = api.retrying_for(Duration::ZERO);
    let (bulks, refusals) = (Cell::new(0), Cell::new(0));

    let write_in_bulk = async {
        loop {
            loud.execute(BULK).await;
            bulks.update(|count| count + 1);
        }
    };
    let fork_in_bulk = join_all((0..32).map(async |_| {
        loop {
            let wanted = CreateBranch::fork(format!("fork-{}", rand::random::<u64>()), "main");
            if let Err(error) = impatient.create_branch("loud", &wanted).await {
                assert_eq!(error.kind(), ErrorKind::Busy, "{error}");
                refusals.update(|count| count + 1);
                tokio::time::sleep(Duration::from_millis(5)).await;
            }
        }
    }));
    let carry_on = async {
        until("the burst is on", async || bulks.get() > 0 && refusals.get() > 0).await;
        let (load, bulks_before) = (ledger.begin_load(&cluster).await, bulks.get());
        for round in 0.. {
            load.make_progress().await;
            let wanted = CreateBranch::fork(format!("fork-{round}"), "main");
            impatient.create_branch("quiet", &wanted).await.unwrap();
            if round >= 10 && bulks.get() >= bulks_before + 5 {
                break;
            }
        }
        ledger.end_load(load).await;
    };
    tokio::select!(() = write_in_bulk => (), _ = fork_in_bulk => (), () = carry_on => ());
    ledger.check(&cluster).await;
}
