//! The library that is preloaded into Postgres, and what it does with a session's sockets and signals.

use std::fs;

use silt_testkit::{Cluster, files_under};

/// Postgres maps the library, so it would run whatever a disk made of that file.
#[tokio::test]
async fn damage_to_the_hosts_disk_cannot_reach_the_library() {
    let cluster = Cluster::builder().setting("SILT_SPARE_COMPUTES", 0).start().await;
    cluster.create_tenant("shop").await.execute("create table t as select 7 n").await;
    cluster.silt("compute stop shop/main").await;
    for path in files_under(&cluster.dir_of("compute-1")) {
        let is_code = fs::read(&path).is_ok_and(|bytes| bytes.starts_with(b"\x7fELF"));
        assert!(!is_code, "{} is on the disk", path.display());
    }
    assert_eq!(cluster.connect("shop/main").await.number("table t").await, 7);
}
