//! Bytes that rot, in a cache and in object storage.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::Path;

use silt_testkit::{Builder, Session, bytes_under, files_under};

use super::support::*;

with_and_without_host_cache!(
    a_lost_manifest_is_not_taken_for_a_branch_without_writes,
    a_damaged_or_missing_object_is_an_error_that_scrub_names_and_no_other_tenant_feels,
);

/// Flips one byte in every 4 KiB of the middle of the file, in place.
fn rot(path: &Path) {
    let file = fs::File::options().read(true).write(true).open(path).unwrap();
    let length = file.metadata().unwrap().len();
    for offset in (length / 8..length / 8 * 7).step_by(4096) {
        let mut byte = [0];
        file.read_exact_at(&mut byte, offset).unwrap();
        file.write_all_at(&[!byte[0]], offset).unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_damaged_cache_is_fetched_again() {
    let cluster = without_host_cache().setting("SILT_MEMORY_CACHE", "1MiB").start().await;
    create_table(&cluster.create_tenant("shop").await, 50_000).await;
    let (owner, other) = owner_and_other(&cluster, "shop").await;
    cluster.kill_node(other).await;
    assert_eq!(stored_version(&cluster, "shop/main").await, 0);

    let cache = cluster.dir_of(owner).join("cache");
    assert!(bytes_under(&cache) > 5 << 20, "the table should be in the disk cache");
    let is_reported = async || cluster.try_figure(owner, "disk_bytes").await > Some(5 << 20);
    silt_testkit::until("the server reports its disk", is_reported).await;
    files_under(&cache).iter().for_each(|file| rot(file));
    assert_eq!(stored_version(&cluster, "shop/main").await, 0);
    cluster.silt("scrub").await;
}

async fn a_lost_manifest_is_not_taken_for_a_branch_without_writes(builder: Builder) {
    let builder = builder.setting("SILT_LOG_UPLOAD_AGE", "100ms");
    let cluster =
        builder.setting("SILT_INGEST_WAIT", "1s").setting("SILT_READ_TIMEOUT", "3s").start().await;
    create_table(&cluster.create_tenant("shop").await, 1000).await;
    cluster.silt("branch create shop/child --from main").await;
    set_version(&cluster.connect("shop/child").await, 1).await;
    cluster.silt("compute stop shop/main").await;
    cluster.silt("compute stop shop/child").await;
    until_the_log_is_trimmed(&cluster).await;

    let api = cluster.api().await;
    let child = api.branch("shop", "child").await.unwrap().timeline.to_string();
    for path in cluster.tenant_objects() {
        if [child.as_str(), "manifests"].iter().all(|name| path.iter().any(|part| part == *name)) {
            fs::remove_file(path).unwrap();
        }
    }
    api.evict("shop").await.unwrap();
    let scrub = cluster.try_silt("scrub shop").await;
    assert!(scrub.stdout.contains("the manifest that reaches"), "{scrub:?}");
    assert!(Session::try_connect(&cluster.url("shop/child").await).await.is_err());
    assert_eq!(stored_version(&cluster, "shop/main").await, 0);
}

async fn a_damaged_or_missing_object_is_an_error_that_scrub_names_and_no_other_tenant_feels(
    builder: Builder,
) {
    let cluster = builder.start().await;
    let api = cluster.api().await;
    create_table(&cluster.create_tenant("shop").await, 20_000).await;
    create_table(&cluster.create_tenant("other").await, 100).await;
    cluster.silt("compute stop shop/main").await;
    api.upload("shop", "main").await.unwrap();
    cluster.silt("scrub").await;

    let layer = cluster.tenant_objects().into_iter().max_by_key(|path| bytes_under(path)).unwrap();
    let (name, intact) = (layer.file_name().unwrap().to_str().unwrap(), fs::read(&layer).unwrap());
    let harms: [fn(&Path); 2] = [rot, |path| fs::remove_file(path).unwrap()];
    for harm in harms {
        harm(&layer);
        api.evict("shop").await.unwrap();
        let url = cluster.url("shop/main").await;
        let read = async { try_version(&Session::try_connect(&url).await?).await };
        read.await.unwrap_err();
        let scrub = cluster.try_silt("scrub shop").await;
        assert!(scrub.stdout.contains(name), "{scrub:?}");
        scrub.failure();
        assert_eq!(stored_version(&cluster, "other/main").await, 0);
        cluster.silt("compute stop shop/main --kill").await;
    }

    fs::write(&layer, intact).unwrap();
    api.evict("shop").await.unwrap();
    assert_eq!(stored_version(&cluster, "shop/main").await, 0);
    cluster.silt("scrub").await;
}
