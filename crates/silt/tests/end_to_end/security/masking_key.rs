//! The key that reverses a masked copy's hashes reaches no part of a local cluster.

use std::fs;

use silt_testkit::Cluster;

const KEY: &str = "the key to the hashes";

#[tokio::test]
async fn silt_up_neither_stores_nor_passes_on_the_masking_key() {
    let cluster = Cluster::builder().setting("SILT_MASKING_KEY", KEY).start().await;
    let file = cluster.dir().join("cluster.toml");
    let plan = fs::read_to_string(&file).unwrap();
    let environment = fs::read(format!("/proc/{}/environ", cluster.pid_of("acceptor-1"))).unwrap();
    assert!(!plan.contains(KEY) && !String::from_utf8_lossy(&environment).contains(KEY));

    let of_0_2 = plan.replace("[settings]", &format!("[settings]\nSILT_MASKING_KEY = {KEY:?}"));
    assert_ne!(of_0_2, plan);
    fs::write(&file, of_0_2).unwrap();
    cluster.silt("status").await;
    assert_eq!(fs::read_to_string(&file).unwrap(), plan);
}
