//! What the host's page cache fetches in the background, and what it keeps when not all fits.

use rustix::fs::{CWD, Mode, mkfifoat};
use silt_testkit::{Cluster, Credentials, Session, files_under, until};

use super::page_cache::{HOST, cached_pages, host_counter, warm_cluster};

/// One row to a page.
async fn create_tenant(cluster: &Cluster, name: &str, pages: i64) {
    let create = format!(
        "CREATE TABLE t (id int PRIMARY KEY, n int, padding text)
            WITH (autovacuum_enabled = off, fillfactor = 10);
        INSERT INTO t SELECT id, 1, repeat('x', 500) FROM generate_series(1, {pages}) id"
    );
    cluster.create_tenant(name).await.execute(&create).await;
    cluster.silt(&format!("compute stop {name}/main")).await;
}

/// The sum of `n` in `count` pages from `first` on, and how many pages were missed for it.
async fn read(cluster: &Cluster, session: &Session, first: i64, count: i64) -> (i64, i64) {
    let before = host_counter(cluster, "pages_fetched").await;
    let sum = format!(
        "SELECT sum((SELECT n FROM t WHERE ctid = format('(%s,1)', block)::tid))
        FROM generate_series({first} + {count} - 1, {first}, -1) block"
    );
    (session.number(&sum).await, host_counter(cluster, "pages_fetched").await - before)
}

/// Reads on a fork of its own, and returns the misses.
async fn run(cluster: &Cluster, tenant: &str, first: i64, count: i64) -> i64 {
    cluster.silt(&format!("branch create {tenant}/run --from main")).await;
    let session = cluster.connect(&format!("{tenant}/run")).await;
    let (sum, misses) = read(cluster, &session, first, count).await;
    assert_eq!(sum, count);
    drop(session);
    cluster.silt(&format!("branch delete {tenant}/run")).await;
    misses
}

#[tokio::test]
async fn beside_a_tenant_of_three_times_the_cache_repeat_runs_find_their_pages() {
    const CACHE_PAGES: i64 = 4096;
    const SHARED: i64 = 400;
    const FRESH: i64 = 1500;
    const ROUNDS: i64 = 3;
    let cluster = Cluster::builder().setting("SILT_PAGE_CACHE", CACHE_PAGES * 8192).start().await;
    create_tenant(&cluster, "large", 3 * CACHE_PAGES).await;
    create_tenant(&cluster, "small", SHARED).await;
    for round in 0..ROUNDS {
        for tenant in ["small", "large"] {
            let misses = run(&cluster, tenant, 0, SHARED).await;
            assert!(
                round == 0 || misses < SHARED / 10,
                "{tenant} missed {misses} in round {round}"
            );
        }
        run(&cluster, "large", 0, SHARED).await;
        run(&cluster, "large", CACHE_PAGES + round * FRESH, FRESH).await;
        assert!(cached_pages(&cluster) <= CACHE_PAGES * 101 / 100, "a little is the indexes'");
    }
    let filled = host_counter(&cluster, "pages_filled").await;
    assert!(filled <= ROUNDS * (3 * SHARED + FRESH), "{filled} pages were filled");
    assert!(host_counter(&cluster, "cache_evictions").await > 0);
}

#[tokio::test]
async fn a_fork_of_the_past_is_filled_with_the_versions_that_no_other_fork_has_seen() {
    const CHANGED: i64 = 500;
    let (cluster, main) = warm_cluster().await;
    let change = format!("UPDATE t SET n = n + 1 WHERE id <= {CHANGED}");
    for branch in ["past", "head"] {
        main.execute(&change).await;
        cluster.silt(&format!("branch create shop/{branch} --from main")).await;
    }
    for (branch, n) in [("head", 2), ("past", 1)] {
        let before = cached_pages(&cluster);
        let session = cluster.connect(&format!("shop/{branch}")).await;
        until("its versions are cached", async || cached_pages(&cluster) >= before + CHANGED).await;
        let before = host_counter(&cluster, "pages_fetched").await;
        assert_eq!(session.number("SELECT sum(n) FROM t").await, n * CHANGED);
        let misses = host_counter(&cluster, "pages_fetched").await - before;
        assert!(misses < CHANGED / 3, "{branch} missed {misses}");
    }
}

/// The table is too large to be filled, and the lookups are too scattered to be read ahead.
#[tokio::test]
async fn what_earlier_runs_read_is_fetched_at_a_forks_own_lsn_by_a_host_that_has_lost_it_all() {
    const PAGES: i64 = 3000;
    const LOOKUPS: i64 = 300;
    let cluster = Cluster::builder().setting("SILT_PAGE_CACHE", 2 * PAGES * 8192).start().await;
    create_tenant(&cluster, "shop", PAGES).await;
    let look_up = format!(
        "SELECT sum((SELECT n FROM t WHERE id = 1 + step * 617 % {PAGES}))
        FROM generate_series(1, {LOOKUPS}) step"
    );
    let run = async |branch: &str, n: i64, to_fill: i64| {
        let enough = host_counter(&cluster, "pages_filled").await + to_fill;
        let session = cluster.connect(&format!("shop/{branch}")).await;
        until("it is filled", async || host_counter(&cluster, "pages_filled").await >= enough)
            .await;
        let before = host_counter(&cluster, "pages_fetched").await;
        assert_eq!(session.number(&look_up).await, n * LOOKUPS, "{branch}");
        host_counter(&cluster, "pages_fetched").await - before
    };
    cluster.silt("branch create shop/first --from main").await;
    assert!(run("first", 1, 0).await >= LOOKUPS);
    cluster.silt("compute stop shop/first").await;
    let is_stored = async || host_counter(&cluster, "profiles_stored").await > 0;
    until("the profile is stored", is_stored).await;
    let profiles = || files_under(&cluster.dir().join("objects/read-profiles"));
    assert_eq!(profiles().len(), 1);

    let main = cluster.connect("shop/main").await;
    for branch in ["past", "head"] {
        main.execute("UPDATE t SET n = n + 1").await;
        cluster.silt(&format!("branch create shop/{branch} --from main")).await;
    }
    cluster.silt("compute stop shop/main").await;
    cluster.silt(&format!("node stop {HOST}")).await;
    std::fs::remove_dir_all(cluster.dir_of(HOST).join("page-cache")).unwrap();
    cluster.start_node(HOST).await;
    for (branch, n) in [("head", 3), ("past", 2)] {
        let misses = run(branch, n, LOOKUPS).await;
        assert!(misses < LOOKUPS / 3, "{branch} missed {misses}");
    }
    cluster.silt("tenant delete shop --purge").await;
    until("the profile is deleted", async || profiles().is_empty()).await;
}

/// The index takes a quarter of the cache, and then a cache's worth of other pages is read.
#[tokio::test]
async fn a_large_index_in_use_is_filled_and_outlasts_pages_that_are_read_once() {
    const CACHE_PAGES: i64 = 4096;
    const FRESH: i64 = CACHE_PAGES / 3;
    const ROUNDS: i64 = 4;
    const LEAVES: i64 = 1000;
    let cluster = Cluster::builder().setting("SILT_PAGE_CACHE", CACHE_PAGES * 8192).start().await;
    create_tenant(&cluster, "shop", ROUNDS * FRESH).await;
    let create = format!(
        "CREATE TABLE keys AS SELECT generate_series(1, {LEAVES} * 40) id;
        CREATE INDEX ON keys (id) WITH (fillfactor = 10)"
    );
    let main = cluster.connect("shop/main").await;
    for sql in [&create, "VACUUM ANALYZE keys", "CREATE TABLE to_flush_the_log ()"] {
        main.execute(sql).await;
    }
    let look_up = async |fork: i64, leaves: i64| {
        cluster.silt(&format!("branch create shop/fork{fork} --from main")).await;
        let session = cluster.connect(&format!("shop/fork{fork}")).await;
        let count = format!(
            "SELECT count((SELECT id FROM keys WHERE id = leaf * 40))
            FROM generate_series({leaves}, 1, -1) leaf"
        );
        let before = host_counter(&cluster, "pages_fetched").await;
        assert_eq!(session.number(&count).await, leaves);
        host_counter(&cluster, "pages_fetched").await - before
    };
    // Cached reads earn the credit for the fill.
    for _ in 0..6 {
        run(&cluster, "shop", 0, FRESH / 2).await;
    }
    let before = host_counter(&cluster, "pages_filled").await;
    look_up(1, 1).await;
    look_up(2, 1).await;
    let is_filled = async || host_counter(&cluster, "pages_filled").await >= before + LEAVES;
    until("the index is filled", is_filled).await;
    let reader = cluster.connect("shop/fork2").await;
    assert_eq!(read(&cluster, &reader, FRESH, 3 * FRESH).await.0, 3 * FRESH);
    let before = host_counter(&cluster, "pages_filled").await;
    let misses = look_up(3, LEAVES).await;
    let refilled = host_counter(&cluster, "pages_filled").await - before;
    assert!(misses + refilled < LEAVES / 2, "{misses} missed, and {refilled} filled again");
}

/// The table is too large to be filled as a small one, and no two forks look up the same page.
#[tokio::test]
async fn a_table_in_which_forks_read_scattered_pages_is_filled_whole_and_again_where_it_changes() {
    const PAGES: i64 = 1500;
    const CHANGED: i64 = PAGES / 3;
    let cluster = Cluster::builder().setting("SILT_PAGE_CACHE", "64MiB").start().await;
    create_tenant(&cluster, "shop", PAGES).await;
    let fork = async |name: &str| {
        cluster.silt(&format!("branch create shop/{name} --from main")).await;
        cluster.connect(&format!("shop/{name}")).await
    };
    let filled = async || host_counter(&cluster, "pages_filled_scattered").await;
    let scan = async |session: &Session| {
        session.execute("SET max_parallel_workers_per_gather = 0").await;
        let before = host_counter(&cluster, "pages_fetched").await;
        let sum = session.number("SELECT sum(n) FROM t").await;
        (sum, host_counter(&cluster, "pages_fetched").await - before)
    };
    for first in 0..3 {
        let look_up = format!(
            "SELECT sum((SELECT n FROM t WHERE ctid = format('(%s,1)', block)::tid))
            FROM generate_series({first}, {PAGES} - 1, 74) block"
        );
        assert_eq!(fork(&format!("run{first}")).await.number(&look_up).await, 21);
    }
    let early = fork("early").await;
    until("the table is filled", async || filled().await >= PAGES * 9 / 10).await;
    let (sum, misses) = scan(&early).await;
    assert!(sum == PAGES && misses < PAGES / 3, "{sum}, {misses}");

    cluster.connect("shop/main").await.execute("UPDATE t SET n = 2 WHERE id % 3 = 0").await;
    let before = filled().await;
    let late = fork("late").await;
    until("its changes are filled", async || filled().await >= before + CHANGED * 9 / 10).await;
    let (sum, misses) = scan(&late).await;
    assert!(sum == PAGES + CHANGED && misses < CHANGED * 2 / 3, "{sum}, {misses}");
    assert_eq!(scan(&cluster.connect("shop/run0").await).await.0, PAGES);
}

/// Opening a named pipe waits for its other end, as a request to a slow store would.
#[tokio::test]
async fn a_profile_that_is_slow_to_load_holds_up_no_run_and_is_still_waited_for() {
    const PAGES: i64 = 1000;
    let cluster = Cluster::builder().embedded().setting("SILT_PAGE_CACHE", "80MiB").start().await;
    create_tenant(&cluster, "shop", PAGES).await;
    let lineage = Credentials::of_controller(&cluster, "shop").await.lineage;
    let prefix = silt_objects::read_profile_prefix(lineage.tenant, lineage.timeline.id);
    let profile = cluster.dir().join(format!("objects/{prefix}/keys"));
    std::fs::create_dir_all(profile.parent().unwrap()).unwrap();
    mkfifoat(CWD, &profile, Mode::from_raw_mode(0o666)).unwrap();
    cluster.silt("compute stop shop/main").await;
    cluster.api().await.evict("shop").await.unwrap();

    cluster.silt("branch create shop/fork --from main").await;
    let fork = cluster.connect("shop/fork").await;
    until("the table is filled", async || cached_pages(&cluster) > PAGES).await;
    assert_eq!(fork.number("SELECT sum(n) FROM t").await, PAGES);
    let _other_end = std::fs::File::options().read(true).write(true).open(&profile).unwrap();
    until("the host has the empty profile", async || {
        cluster.log_of(HOST).contains("a stored read profile will be replaced")
    })
    .await;
}

/// Large objects are kept in a catalog. Both tenants' are too many to be filled.
#[tokio::test]
async fn one_tenants_large_objects_do_not_steer_the_fills_of_another() {
    const PAGES: i64 = 2500;
    let cluster = Cluster::builder().setting("SILT_PAGE_CACHE", "32MiB").start().await;
    let create = format!(
        "ALTER TABLE pg_largeobject SET (fillfactor = 10);
        SELECT count(lo_from_bytea(0, repeat('x', 500)::bytea)) FROM generate_series(1, {PAGES})"
    );
    for tenant in ["other", "shop"] {
        cluster.silt(&format!("tenant create {tenant}")).await;
        let admin = cluster.connect(&format!("{tenant}/main --admin")).await;
        admin.execute(&format!("SET allow_system_table_mods = on; {create}")).await;
        cluster.silt(&format!("branch create {tenant}/fork --from main")).await;
        cluster.silt(&format!("compute stop {tenant}/main")).await;
    }
    let look_up = format!(
        "SELECT count((SELECT loid FROM pg_largeobject
            WHERE ctid = format('(%s,1)', step * 617 % {PAGES})::tid))
        FROM generate_series(1, {PAGES}) step"
    );
    assert_eq!(cluster.connect("other/fork --admin").await.number(&look_up).await, PAGES);

    let filled = async || host_counter(&cluster, "pages_filled").await;
    let before = filled().await;
    let _fork = cluster.connect("shop/fork").await;
    until("the fill has begun and ended", async || {
        let earlier = filled().await;
        tokio::time::sleep(std::time::Duration::from_secs(1)).await;
        earlier > before && earlier == filled().await
    })
    .await;
    let filled = filled().await - before;
    assert!(filled < PAGES / 2, "{filled} pages were filled");
}
