//! What cleanup keeps, and what is said of the rest.

use silt_api::Timestamp;
use silt_testkit::until;

use super::support::*;

#[tokio::test(flavor = "multi_thread")]
async fn cleanup_keeps_branch_points_and_leases_and_names_the_oldest_position_left() {
    let cluster = without_host_cache().start().await;
    let api = cluster.api().await;
    let session = cluster.create_tenant("shop").await;
    create_table(&session, 10_000).await;
    let mut positions = vec![cluster.lsn("shop/main").await];
    for version in 1..=9 {
        set_version(&session, version).await;
        positions.push(cluster.lsn("shop/main").await);
    }
    cluster.silt(&format!("branch create shop/kept --from main --at {}", positions[2])).await;
    let leased = cluster.connect(&format!("shop/main --at {}", positions[5])).await;
    // A restarted writer leases nothing of the past.
    api.start_compute("shop", "main", silt_api::StartCompute { takeover: true }).await.unwrap();
    assert!(session.try_rows("insert into notes values (0)").await.is_err());
    api.upload("shop", "main").await.unwrap();
    let before = api.storage("shop").await.unwrap().bytes;

    let no_history = silt_api::UpdateTenant { history_seconds: Some(0), ..Default::default() };
    api.update_tenant("shop", &no_history).await.unwrap();
    silt_testkit::until("cleanup has returned the space", async || {
        api.cleanup("shop", "main").await.unwrap();
        api.storage("shop").await.unwrap().bytes < before * 3 / 4
    })
    .await;
    api.evict("shop").await.unwrap();

    assert_eq!(try_version(&leased).await, Ok(5));
    assert_eq!(stored_version(&cluster, "shop/kept").await, 2);
    assert_eq!(stored_version(&cluster, "shop/main").await, 9);
    for command in ["branch create shop/late --from main", "page get shop/main pg_xact/0"] {
        let refusal = cluster.try_silt(&format!("{command} --at {}", positions[3])).await.failure();
        assert!(refusal.contains("oldest"), "{refusal}");
    }
    cluster.silt("scrub").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_time_is_found_in_a_branch_or_in_its_ancestors() {
    let cluster = without_host_cache().start().await;
    let mut session = cluster.create_tenant("shop").await;
    create_table(&session, 100).await;
    let mut times = vec![Timestamp::now()];
    for version in 1..=4 {
        if version == 3 {
            cluster.silt("branch create shop/child --from main").await;
            set_version(&session, 100).await;
            session = cluster.connect("shop/child").await;
        }
        set_version(&session, version).await;
        times.push(Timestamp::now());
    }
    for (version, time) in (0..).zip(times) {
        let past = cluster.connect(&format!("shop/child --at {time}")).await;
        assert_eq!(try_version(&past).await, Ok(version));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn overflow_that_a_page_server_left_after_a_purge_is_deleted() {
    let cluster = without_host_cache().embedded().start().await;
    cluster.silt("tenant create shop").await;
    cluster.silt("branch create shop/pr").await;
    let api = cluster.api().await;
    let tenant = api.tenant("shop").await.unwrap().id;
    let mut homes = Vec::new();
    for branch in ["main", "pr"] {
        let timeline = api.branch("shop", branch).await.unwrap().timeline;
        homes
            .push(cluster.dir().join(format!("objects/tenants/{tenant}/{timeline}/0-of-1/layers")));
    }
    // Its deletion shows that the purge has swept the timeline.
    let leave = |home: &std::path::Path, owner_epoch: &str| {
        std::fs::create_dir_all(home).unwrap();
        let path = home.join(format!("{owner_epoch}-{:032x}", 1));
        std::fs::write(&path, "a layer").map(|()| path).unwrap()
    };
    let early = leave(&homes[1], "0.0");
    cluster.silt("branch delete shop/pr").await;
    until("the branch is purged", async || !early.exists()).await;
    tokio::time::sleep(std::time::Duration::from_secs(1)).await;

    cluster.kill_node("controller-1").await;
    let (needed, left) = (leave(&homes[0], "0.0"), leave(&homes[1], "0.0"));
    // A file that cannot be examined fails the listing of this other tenant.
    let other = cluster.dir().join(format!("objects/tenants/{}", silt_base::TenantId(1)));
    std::fs::create_dir(&other).unwrap();
    std::os::unix::fs::symlink("loop", other.join("loop")).unwrap();
    cluster.start_node("controller-1").await;
    until("the overflow is deleted", async || !left.exists()).await;
    assert!(needed.exists());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_dropped_table_leaves_the_import_once_no_branch_can_read_it() {
    /// 64 MB that do not compress, so that whole layers lie within the table.
    const TABLES: &str = "create table kept as select 7 n;
        create table bulk (body bytea);
        alter table bulk alter body set storage plain;
        insert into bulk select string_agg(sha512(int4send(n)), '')
            from generate_series(1, 1000000) n group by n / 125";
    let mut stock = silt_postgres::Stock::new().unwrap();
    let mut initdb = tokio::process::Command::from(stock.command("initdb"));
    silt_testkit::run(initdb.args(["-N", "-U", "postgres"])).await.success();
    stock.start(&["fsync=off"]).unwrap();
    let source = format!("postgresql:///postgres?user=postgres&host={}", stock.root().display());
    silt_testkit::Session::connect(&source).await.execute(TABLES).await;

    let cluster = without_host_cache().start().await;
    let api = cluster.api().await;
    cluster.silt(&format!("tenant import shop --from {source}")).await;
    cluster.silt("branch create shop/old").await;
    let imported = api.storage("shop").await.unwrap().bytes;
    cluster.connect("shop/main --admin").await.execute("drop table bulk").await;
    cluster.silt("compute stop shop/main").await;
    let no_history = silt_api::UpdateTenant { history_seconds: Some(0), ..Default::default() };
    api.update_tenant("shop", &no_history).await.unwrap();
    let clean = async || {
        cluster.silt("branch cleanup shop/main").await;
        api.storage("shop").await.unwrap().bytes
    };
    assert!(clean().await >= imported);

    cluster.silt("branch delete shop/old").await;
    until("the import has shrunk", async || clean().await < imported - (30 << 20)).await;
    api.evict("shop").await.unwrap();
    assert_eq!(cluster.connect("shop/main --admin").await.rows("table kept").await, ["7"]);
    assert_eq!(api.cleanup_progress("shop", "main").await.unwrap().done_bytes, 0);
    cluster.silt("scrub").await;
}
