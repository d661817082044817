//! `silt scrub` while the catalog changes.

use silt_testkit::{Cluster, run};

use crate::branches::transfer_faults::relay;

async fn upload_and_lose_layers(cluster: &Cluster) {
    cluster.connect("damaged/main").await.execute("create table notes as select 1").await;
    cluster.silt("branch upload damaged/main").await;
    let mut layers = cluster.tenant_objects();
    layers.retain(|path| path.iter().any(|part| part == "layers"));
    layers.iter().for_each(|path| std::fs::remove_file(path).unwrap());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_scrub_of_all_keeps_its_findings_when_a_tenant_is_deleted() {
    let cluster = Cluster::start_embedded().await;
    cluster.silt("tenant create damaged").await;
    cluster.silt("tenant create gone").await;
    upload_and_lose_layers(&cluster).await;
    let api = cluster.api().await;
    let delete = move || {
        let api = api.clone();
        async move { api.delete_tenant("gone").await.is_ok() }
    };
    let url = relay(&cluster, "/gone/scrub", delete).await;
    let settings = [("SILT_URL", url), ("SILT_TOKEN", cluster.secret("operator.token"))];
    let scrub = run(cluster.command("scrub").envs(settings)).await;
    assert!(scrub.stdout.contains("missing") && !scrub.stdout.contains("gone"), "{scrub:?}");
}
