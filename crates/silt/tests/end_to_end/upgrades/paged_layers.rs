//! Release 0.3 cannot read directories with pages, so they are written only after the upgrade.

use silt_testkit::{Cluster, files_under, until};

use super::release::Upgraded;
use crate::branches::import_sources::primary;

/// The format of a manifest that lists such a layer.
const PAGED: u8 = 4;

/// How many manifests of tenants, or of images, are in that format.
fn paged_manifests(cluster: &Cluster, folder: &str) -> usize {
    let mut files = files_under(&cluster.dir().join("objects").join(folder));
    files.retain(|path| path.parent().unwrap().ends_with("manifests"));
    let contents = files.iter().filter_map(|path| std::fs::read(path).ok());
    contents.filter(|bytes| bytes.first() == Some(&PAGED)).count()
}

#[tokio::test]
async fn page_servers_and_imports_write_pages_once_the_upgrade_is_finished() {
    let (Upgraded { cluster, .. }, (source, _session)) =
        tokio::join!(Upgraded::from("version-6"), primary(1));
    let from = format!("postgresql:///postgres?user=postgres&host={}", source.root().display());
    cluster.silt(&format!("tenant import before --from {from}")).await;
    let session = cluster.connect("before/main").await;
    session.execute("create table t as select id, 0 as n from generate_series(1, 5000) id").await;
    cluster.silt("branch upload before/main").await;
    assert_eq!(["tenants", "images"].map(|folder| paged_manifests(&cluster, folder)), [0, 0]);

    cluster.silt("upgrade finish").await;
    cluster.silt(&format!("tenant import after --from {from}")).await;
    assert_eq!(paged_manifests(&cluster, "images"), 1);
    until("the page server has learnt the version", async || {
        session.execute("update t set n = 1 where id % 2 = 0").await;
        cluster.silt("branch upload before/main").await;
        paged_manifests(&cluster, "tenants") > 0
    })
    .await;
    cluster.silt("branch create before/fork").await;
    let fork = cluster.connect("before/fork").await;
    assert_eq!(fork.value("select count(*), sum(n) from t").await, "5000|2500");
    assert_eq!(
        cluster.connect("after/main").await.value("select to_regclass('t') is null").await,
        "t"
    );
}
