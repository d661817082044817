//! The settings that an operator gives a compute host do what they say, or are refused at its start.

use silt_testkit::{Cluster, Session, run};

#[tokio::test]
async fn lines_of_postgresql_conf_apply_and_add_to_the_preloaded_libraries() {
    let settings = "search_path = 'shop, public' # ours\nshared_preload_libraries = 'auto_explain'";
    let cluster = Cluster::builder().setting("SILT_POSTGRES_SETTINGS", settings).start().await;
    let session = cluster.create_tenant("shop").await;
    assert_eq!(session.value("show search_path").await, "shop, public");
    session.execute("create extension pg_stat_statements; select 1").await;
    assert!(session.number("select count(*) from pg_stat_statements").await > 0);
    assert_eq!(session.value("show auto_explain.log_min_duration").await, "-1");
}

#[tokio::test]
async fn no_login_is_subject_to_the_servers_transaction_timeout() {
    let cluster =
        Cluster::builder().setting("SILT_POSTGRES_SETTINGS", "transaction_timeout=1").start().await;
    cluster.silt("tenant create shop --postgres 17").await;
    let session = cluster.connect("shop/main").await;
    let ending = session.try_rows("select pg_sleep(60)").await.unwrap_err();
    assert!(ending.contains("transaction timeout"), "{ending}");
}

#[tokio::test]
async fn a_host_offers_only_the_versions_that_start_with_its_settings() {
    let cluster = Cluster::builder()
        .setting("SILT_POSTGRES_SETTINGS", "transaction_timeout=1h")
        .start()
        .await;
    cluster.silt("tenant create new --postgres 17").await;
    assert_eq!(cluster.connect("new/main").await.value("show transaction_timeout").await, "1h");
    cluster.silt("tenant create old --postgres 16").await;
    let error = Session::try_connect(&cluster.url("old/main").await).await.err().unwrap();
    assert!(error.contains("host") && !error.contains("transaction_timeout"), "{error}");
    assert!(cluster.log_of("compute-1").contains("transaction_timeout"));
}

#[tokio::test]
async fn a_host_does_not_start_with_a_setting_that_cannot_apply() {
    let cluster = Cluster::start().await;
    cluster.kill_node("compute-1").await;
    for (setting, cause) in [
        ("wrok_mem=8MB", "wrok_mem"),
        ("work_mem=plenty", "work_mem"),
        ("shared_preload_libraries=absent", "absent"),
        ("wal_level=logical", "wal_level"),
        ("search_path='shop", "search_path"),
    ] {
        let mut start = cluster.command("node start compute-1");
        let error = run(start.env("SILT_POSTGRES_SETTINGS", setting)).await.failure();
        assert!(error.contains(cause), "{error}");
    }
}
