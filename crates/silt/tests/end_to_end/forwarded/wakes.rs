//! A forwarder tells a slow wake from a frozen gateway.

use std::time::Duration;

use futures::future::join_all;
use silt_forwarder::{Forwarder, Options};
use silt_testkit::{Cluster, Session};
use tokio::time::sleep;

use crate::costs::meter::Monitors;

#[tokio::test]
async fn a_pool_gets_one_backend_for_each_client_from_a_slow_wake_and_gets_past_a_frozen_gateway() {
    const CLIENTS: u64 = 60;
    let cluster = Cluster::builder().arguments("--gateways 2 --pageservers 1").start().await;
    cluster.silt("tenant create shop").await;
    let url = cluster.url("shop/main").await;
    let forwarder = Forwarder::start(&url, Options::default()).await.unwrap();
    cluster.pause_node("pageserver-1");
    let thaw = async {
        // Long enough for each gateway's head start to pass.
        sleep(Duration::from_secs(5)).await;
        cluster.resume_node("pageserver-1");
    };
    let pool = join_all((0..CLIENTS).map(|_| Session::connect(forwarder.url())));
    let (pool, ()) = tokio::join!(pool, thaw);
    let begun = Monitors::of(&cluster).await.total("silt_gateway_attach_seconds_count").await;
    assert_eq!(begun, CLIENTS);
    drop(pool);

    for gateway in ["gateway-1", "gateway-2"] {
        let forwarder = Forwarder::start(&url, Options::default()).await.unwrap();
        Session::connect(forwarder.url()).await;
        cluster.pause_node(gateway);
        Session::connect(forwarder.url()).await.execute("select").await;
        cluster.resume_node(gateway);
    }
}
