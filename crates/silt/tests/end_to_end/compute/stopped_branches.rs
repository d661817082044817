//! What a clean stop has saved follows a branch through its history.

use std::time::Duration;

use silt_testkit::Cluster;

const SETUP: &str = "create unlogged table jobs (id serial primary key, n int);
    insert into jobs (n) select 1 from generate_series(1, 5000); create sequence invoices cache 5";
/// The rows by scan, and their sum by index.
const STATE: &str = "set enable_seqscan = off;
    select (select count(*) from jobs), (select sum(n) from jobs where id > 0), nextval('invoices')";

/// Runs `change`, and stops the branch. Returns the [`STATE`] that it found.
async fn visit(cluster: &Cluster, branch: &str, change: &str) -> String {
    let session = cluster.connect(&format!("shop/{branch}")).await;
    let state = session.value(STATE).await;
    session.execute(change).await;
    cluster.silt(&format!("compute stop shop/{branch}")).await;
    state
}

async fn with_stopped_main() -> Cluster {
    let cluster = Cluster::start().await;
    cluster.silt("tenant create shop --shards 2").await;
    cluster.connect("shop/main").await.execute(SETUP).await;
    cluster.silt("compute stop shop/main").await;
    cluster
}

#[tokio::test]
async fn forks_resets_restores_and_garbage_collection_keep_each_branchs_own_rows() {
    let cluster = with_stopped_main().await;
    let first_stop = cluster.lsn("shop/main").await;
    cluster.silt("branch create shop/child --from main").await;
    assert_eq!(visit(&cluster, "child", "update jobs set n = 2 where id = 1").await, "5000|5000|1");
    cluster.silt("branch create shop/grandchild --from child").await;
    assert_eq!(visit(&cluster, "main", "delete from jobs where id > 100").await, "5000|5000|1");
    assert_eq!(visit(&cluster, "main", "vacuum jobs").await, "100|100|6");
    assert_eq!(visit(&cluster, "grandchild", "reindex table jobs").await, "5000|5001|6");

    cluster.silt("branch reset shop/child").await;
    assert_eq!(visit(&cluster, "child", "update jobs set n = 3").await, "100|100|11");
    for command in ["protect", "unprotect", "delete", "undelete"] {
        cluster.silt(&format!("branch {command} shop/child")).await;
    }
    assert_eq!(visit(&cluster, "child", "select").await, "100|300|16");
    cluster.silt(&format!("branch restore shop/main --at {first_stop} --keep-as kept")).await;
    assert_eq!(visit(&cluster, "main", "select").await, "5000|5000|1");

    cluster.silt("tenant update shop --history 1s").await;
    tokio::time::sleep(Duration::from_secs(2)).await;
    let expected =
        [("main", "5000|5000|6"), ("kept", "100|100|11"), ("grandchild", "5000|5001|11")];
    for (branch, _) in expected {
        cluster.silt(&format!("branch upload shop/{branch}")).await;
        cluster.silt(&format!("branch cleanup shop/{branch}")).await;
    }
    cluster.silt("down").await;
    std::fs::remove_dir_all(cluster.dir_of("compute-1").join("page-cache")).unwrap();
    cluster.silt("up --detach").await;
    for (branch, state) in expected {
        assert_eq!(visit(&cluster, branch, "select").await, state, "{branch}");
        cluster.amcheck(&format!("shop/{branch}")).await;
    }
}

#[tokio::test]
async fn only_the_changes_that_commit_replace_saved_rows() {
    let cluster = with_stopped_main().await;
    let prepare = "begin; update jobs set n = 2 where id <= 10; prepare transaction 'raise'";
    let steps = [
        ("begin; truncate jobs; rollback", "5000|5000"),
        ("begin; drop table jobs; rollback", "5000|5000"),
        ("begin; alter table jobs set logged; rollback", "5000|5000"),
        ("begin; delete from jobs", "5000|5000"),
        (prepare, "5000|5000"),
        ("commit prepared 'raise'", "5000|5010"),
        ("vacuum full jobs", "5000|5010"),
        ("alter table jobs alter n type bigint using n + 1", "5000|10010"),
        ("reindex table concurrently jobs", "5000|10010"),
        ("drop table jobs; create unlogged table jobs as select 1 id, 7 n", "1|7"),
    ];
    for (visits, (change, rows)) in (0..).zip(steps) {
        visit(&cluster, "main", change).await;
        // Each visit takes five values into its cache.
        let state = format!("{rows}|{}", 10 * visits + 6);
        assert_eq!(visit(&cluster, "main", "select").await, state, "after {change}");
    }
    cluster.amcheck("shop/main").await;
}
