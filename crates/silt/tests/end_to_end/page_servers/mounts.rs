//! Object storage on a volume that is unmounted under running nodes.

use std::fs;

use rustix::fs::{CWD, RenameFlags, renameat_with};
use silt_testkit::{files_under, until};

use super::support::*;

#[tokio::test(flavor = "multi_thread")]
async fn nothing_is_uploaded_to_an_empty_mount_point() {
    let builder = without_host_cache().embedded().setting("SILT_LOG_UPLOAD_AGE", "100ms");
    let cluster = builder.start().await;
    let session = cluster.create_tenant("shop").await;
    create_table(&session, 1000).await;
    cluster.silt("branch upload shop/main").await;

    let [objects, other] = ["objects", "other"].map(|name| cluster.dir().join(name));
    fs::create_dir(&other).unwrap();
    let swap = || renameat_with(CWD, &objects, CWD, &other, RenameFlags::EXCHANGE).unwrap();
    swap();
    set_version(&session, 1).await;
    until("an upload is refused", async || {
        assert_eq!(files_under(&objects).len(), 0, "a node wrote to the mount point");
        cluster.log_of("controller-1").contains("an upload failed")
    })
    .await;
    swap();
    assert_eq!(files_under(&other).len(), 0, "a node wrote to the mount point");

    cluster.silt("compute stop shop/main").await;
    until_the_log_is_trimmed(&cluster).await;
    for server in ["pageserver-1", "pageserver-2"] {
        cluster.kill_node(server).await;
        fs::remove_dir_all(cluster.dir_of(server).join("cache")).unwrap();
        cluster.start_node(server).await;
    }
    assert_eq!(stored_version(&cluster, "shop/main").await, 1);
}
