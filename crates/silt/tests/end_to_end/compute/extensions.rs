//! Extensions with indexes of their own keep them across a fork and a restart.

use silt_testkit::Cluster;

/// Pages leave Postgres and the scratch all the time, also while an index is built.
async fn tiny_cluster() -> Cluster {
    let builder = Cluster::builder().setting("SILT_SHARED_BUFFERS", "2MiB");
    let cluster = builder.setting("SILT_SCRATCH_TARGET", "256KiB").start().await;
    cluster.create_tenant("shop").await;
    cluster
}

/// Runs `change` on a fork alone. Each side must then answer `query` by `index`, before and after
/// its compute is killed: the parent with `answers[0]`, and the fork with `answers[1]`.
async fn diverge(cluster: &Cluster, change: &str, query: &str, index: &str, answers: [&str; 2]) {
    cluster.silt("branch create shop/fork --from main").await;
    cluster.connect("shop/fork --admin").await.execute(change).await;
    for (branch, answer) in ["shop/main", "shop/fork"].into_iter().zip(answers) {
        for _ in 0..2 {
            let session = cluster.connect(&format!("{branch} --admin")).await;
            session.execute("set enable_seqscan = off").await;
            assert!(session.rows(&format!("explain {query}")).await.concat().contains(index));
            assert_eq!(session.value(query).await, answer, "{branch}");
            cluster.silt(&format!("compute stop {branch} --kill")).await;
        }
    }
}

#[tokio::test]
async fn postgis() {
    let cluster = tiny_cluster().await;
    let set_up = "create extension postgis;
        create table places as select n, st_transform(st_point(n / 1000.0, 45, 4326), 3857) place
            from generate_series(1, 50000) n;
        create index by_place on places using gist (place)";
    cluster.connect("shop/main --admin").await.execute(set_up).await;
    let query = "select count(*) from places
        where place && st_transform(st_makeenvelope(0.0005, 44, 10.0005, 46, 4326), 3857)";
    let change = "delete from places where n % 2 = 0; insert into places table places";
    diverge(&cluster, &format!("{change} limit 7"), query, "by_place", ["10000", "5007"]).await;
}

/// It logs generic records, as pgvector does, which Debian 12 does not package.
#[tokio::test]
async fn bloom() {
    let cluster = tiny_cluster().await;
    let set_up = "create extension bloom;
        create table items as select n, n % 100 as kind from generate_series(1, 50000) n;
        create index by_signature on items using bloom (kind, n)";
    cluster.connect("shop/main --admin").await.execute(set_up).await;
    let query = "select count(*) from items where kind = 7";
    let change = "delete from items where n % 200 = 7;
        insert into items select n, 7 from generate_series(50001, 59000) n";
    diverge(&cluster, change, query, "by_signature", ["500", "9250"]).await;
}

/// From Postgres 16 on, bloom does not log its init fork.
#[tokio::test]
async fn an_unlogged_bloom_index_works_after_a_fork_and_a_crash() {
    let cluster = Cluster::start().await;
    cluster.create_tenant("shop").await;
    let session = cluster.connect("shop/main --admin").await;
    session.execute("create extension bloom; set allow_in_place_tablespaces = on").await;
    session.execute("create tablespace other location ''").await;
    let changes = [
        ("created", "select"),
        ("truncated", "truncate truncated"),
        ("reindexed", "reindex table reindexed"),
        ("concurrent", "reindex table concurrently concurrent"),
        ("moved", "reindex (tablespace other) table moved"),
        ("altered", "alter table altered set logged; alter table altered set unlogged"),
        ("aborted", "begin; truncate aborted; rollback"),
        ("nested", "begin; truncate nested; savepoint s; truncate nested; rollback to s; commit"),
        ("staged", "begin; truncate staged; prepare transaction 'staged'"),
    ];
    for (table, change) in changes {
        session.execute(&format!("create unlogged table {table} as select 1 x")).await;
        session.execute(&format!("create index on {table} using bloom (x)")).await;
        session.execute(change).await;
    }
    cluster.silt("branch create shop/fork --from main").await;
    cluster.silt("compute stop shop/main --kill").await;

    for branch in ["shop/main", "shop/fork"] {
        let session = cluster.connect(&format!("{branch} --admin")).await;
        session.execute("commit prepared 'staged'").await;
        session.execute("set enable_seqscan = off").await;
        for (table, _) in changes {
            session.execute(&format!("insert into {table} values (1), (2)")).await;
            let query = format!("select x from {table} where x = 1");
            assert!(session.rows(&format!("explain {query}")).await.concat().contains("_x_idx"));
            assert_eq!(session.rows(&query).await, ["1"], "{table} of {branch}");
        }
    }
}
