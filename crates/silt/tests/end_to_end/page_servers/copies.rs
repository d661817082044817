//! `CREATE DATABASE ... STRATEGY FILE_COPY`: a record of a few bytes that stores a whole database.

use std::time::Duration;

use silt_testkit::{Cluster, Session, eventually, until};

use super::support::*;

const MIB: u64 = 1 << 20;

async fn try_connect(cluster: &Cluster, branch: &str, database: &str) -> Result<Session, String> {
    let url = cluster.url(branch).await;
    let separator = if url.contains('?') { '&' } else { '?' };
    Session::try_connect(&format!("{url}{separator}dbname={database}")).await
}

/// Makes a database called `original` with a table of `rows`.
async fn create_original(cluster: &Cluster, branch: &str, rows: u32) -> Session {
    let session = cluster.connect(branch).await;
    session.execute("create database original").await;
    create_table(&try_connect(cluster, branch, "original").await.unwrap(), rows).await;
    session
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copy_larger_than_the_spill_disk_is_ingested_by_a_server_that_has_claimed_nothing() {
    let builder = without_host_cache().setting("SILT_LOG_UPLOAD_AGE", "1h");
    let builder = builder.setting("SILT_UNFLUSHED_MEMORY", 4 * MIB);
    let cluster = builder.setting("SILT_SPILL_DISK", 8 * MIB).start().await;
    cluster.silt("tenant create shop").await;
    let session = create_original(&cluster, "shop/main", 40_000).await;
    cluster.api().await.upload("shop", "main").await.unwrap();
    for server in SERVERS {
        cluster.kill_node(server).await;
        cluster.start_node(server).await;
    }
    session.execute("create database copy template original strategy file_copy").await;
    cluster.silt("compute stop shop/main --kill").await;

    let connect = async || try_connect(&cluster, "shop/main", "copy").await.ok();
    assert_eq!(try_version(&eventually("the branch starts", connect).await).await, Ok(0));
    cluster.silt("scrub").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn copies_count_towards_the_storage_limit() {
    let cluster = Cluster::start().await;
    cluster.silt("tenant create shop").await;
    cluster.silt("tenant update shop --storage-max 40MiB").await;
    cluster.silt("branch create shop/pr --from main").await;
    let (url, api) = (cluster.url("shop/pr").await, cluster.api().await);
    let session = create_original(&cluster, "shop/pr", 40_000).await;
    api.upload("shop", "pr").await.unwrap();
    for number in 0..4 {
        let copy = format!("create database copy{number} template original strategy file_copy");
        // It may be stopped before the last.
        let _ = session.try_rows(&copy).await;
        api.upload("shop", "pr").await.unwrap();
    }
    eventually("its session ends", async || session.try_rows("select").await.err()).await;
    let refusal = Session::try_connect(&url).await.err().unwrap();
    assert!(refusal.contains("storage limit of 40 MiB"), "{refusal}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_forks_copy_that_takes_for_ever_does_not_keep_main_from_waking() {
    main_wakes_beside_a_hung_copy(4).await;
}

/// With two threads, the tenant has one turn.
#[tokio::test(flavor = "multi_thread")]
async fn a_fork_whose_reads_hang_does_not_keep_its_tenants_last_turn() {
    main_wakes_beside_a_hung_copy(2).await;
}

async fn main_wakes_beside_a_hung_copy(ingest_threads: usize) {
    let builder = without_host_cache().embedded().arguments("--pageservers 1");
    let builder = builder.setting("SILT_LOG_UPLOAD_AGE", "1h");
    let cluster = builder.setting("SILT_INGEST_THREADS", ingest_threads).start().await;
    let main = cluster.create_tenant("shop").await;
    create_table(&main, 10).await;
    cluster.silt("branch create shop/pr --from main").await;
    let session = create_original(&cluster, "shop/pr", 20_000).await;
    let api = cluster.api().await;
    api.upload("shop", "pr").await.unwrap();
    // Ingest will hang on these layers, in or before the copy.
    let fork = api.branch("shop", "pr").await.unwrap().timeline.to_string();
    let mut layers = cluster.tenant_objects();
    layers.retain(|path| path.parent().unwrap().ends_with("layers"));
    layers.retain(|path| path.iter().any(|part| *part == *fork));
    session.execute("create database copy template original strategy file_copy").await;
    cluster.silt("compute stop shop/pr --kill").await;
    let mend = hang_layers(&cluster, layers[0].parent().unwrap()).await;

    let wake_main = async {
        until("the fork's WAL is being ingested", async || {
            cluster.try_figure(SERVERS[0], "ingest_lag_bytes").await > Some(0)
        })
        .await;
        set_version(&main, 1).await;
        cluster.silt("compute stop shop/main --kill").await;
        let connect = async || Session::try_connect(&cluster.url("shop/main").await).await.ok();
        assert_eq!(try_version(&eventually("main starts", connect).await).await, Ok(1));
    };
    let upload_fork = async {
        while api.upload("shop", "pr").await.is_err() {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    tokio::select! {
        () = wake_main => cluster.kill_node(SERVERS[0]).await,
        () = upload_fork => panic!("the copy was ingested without the layers"),
    }
    mend();
}
