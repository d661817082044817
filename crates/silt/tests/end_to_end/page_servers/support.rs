//! A table whose contents a test can name, and a look at what page servers hold.

use std::fs;
use std::path::Path;
use std::time::Duration;

use rustix::fs::{CWD, Mode, mkfifoat};
use silt_testkit::{Builder, Cluster, Session, eventually, files_under, until};

pub const SERVERS: [&str; 2] = ["pageserver-1", "pageserver-2"];

/// A cluster in which every read of a compute reaches a page server.
pub fn without_host_cache() -> Builder {
    Cluster::builder().setting("SILT_PAGE_CACHE", "0")
}

/// Makes two tests of a function that takes a [`Builder`]. Without the host's cache no fault of a
/// page server is hidden. With it, as in production, what it keeps must be right too.
macro_rules! with_and_without_host_cache {
    ($($test:ident),+ $(,)?) => {$(
        mod $test {
            #[tokio::test(flavor = "multi_thread")]
            async fn with_host_cache() {
                super::$test(silt_testkit::Cluster::builder()).await;
            }

            #[tokio::test(flavor = "multi_thread")]
            async fn without_host_cache() {
                super::$test(super::without_host_cache()).await;
            }
        }
    )+};
}
pub(super) use with_and_without_host_cache;

/// Makes a table of about 300 bytes a row that compresses poorly, at version 0.
pub async fn create_table(session: &Session, rows: u32) {
    let create = format!(
        "create table notes (id int primary key, version int, text text);
         insert into notes select id, 0, {} from generate_series(1, {rows}) id",
        text("0")
    );
    session.execute(&create).await;
}

/// Rewrites every row.
pub async fn set_version(session: &Session, version: u32) {
    let text = text(&version.to_string());
    session.execute(&format!("update notes set version = {version}, text = {text}")).await;
}

/// The table's version, after checking that every row is there, whole and of that version.
pub async fn try_version(session: &Session) -> Result<u32, String> {
    let sql = format!(
        "select version, count(*) = max(id) and count(distinct id) = max(id) and bool_and(text = {})
         from notes group by version",
        text("version")
    );
    let rows = session.try_rows(&sql).await?;
    let [row] = &rows[..] else { panic!("the table mixes versions: {rows:?}") };
    Ok(row.strip_suffix("|t").expect("rows are missing or wrong").parse().unwrap())
}

/// As a new compute reads it, which has no page of its own.
pub async fn stored_version(cluster: &Cluster, branch: &str) -> u32 {
    cluster.silt(&format!("compute stop {branch}")).await;
    try_version(&cluster.connect(branch).await).await.unwrap()
}

fn text(version: &str) -> String {
    let part = |salt| format!("sha512((id || '{salt}' || {version})::bytea)");
    format!("encode({} || {} || {}, 'base64')", part("a"), part("b"), part("c"))
}

/// The page server that owns a cluster's only shard, and the other one.
pub async fn owner_and_other(cluster: &Cluster, tenant: &str) -> (&'static str, &'static str) {
    cluster.api().await.upload(tenant, "main").await.unwrap();
    eventually("a page server has claimed the shard", async || {
        let mut pairs = [(SERVERS[0], SERVERS[1]), (SERVERS[1], SERVERS[0])].into_iter();
        pairs.find(|(server, _)| cluster.log_of(server).contains("claimed a shard"))
    })
    .await
}

/// For a cluster without computes, whose `SILT_LOG_UPLOAD_AGE` is short.
pub async fn until_the_log_is_trimmed(cluster: &Cluster) {
    // Figures travel in heartbeats, so one that is zero now may be from before the writes.
    tokio::time::sleep(Duration::from_secs(2)).await;
    for acceptor in ["acceptor-1", "acceptor-2", "acceptor-3"] {
        until("the log is trimmed", async || {
            cluster.try_figure(acceptor, "upload_lag_bytes").await == Some(0)
        })
        .await;
    }
}

/// Restarts the only page server such that whatever needs a layer under `objects` hangs, as opening
/// a pipe waits for a writer. The result puts the layers back.
pub async fn hang_layers(cluster: &Cluster, objects: &Path) -> impl FnOnce() + use<> {
    cluster.kill_node(SERVERS[0]).await;
    // The disk cache outlives a restart, and would answer in place of the layers.
    fs::remove_dir_all(cluster.dir_of(SERVERS[0]).join("cache")).unwrap();
    let mut layers = files_under(objects);
    layers.retain(|path| path.parent().unwrap().ends_with("layers"));
    let contents = Vec::from_iter(layers.iter().map(|layer| fs::read(layer).unwrap()));
    for layer in &layers {
        fs::remove_file(layer).unwrap();
        mkfifoat(CWD, layer, Mode::RUSR).unwrap();
    }
    cluster.start_node(SERVERS[0]).await;
    move || {
        for (layer, bytes) in layers.iter().zip(contents) {
            fs::remove_file(layer).and_then(|()| fs::write(layer, bytes)).unwrap();
        }
    }
}
