//! Where a stop has lost unlogged rows, no command reports plain success.

use rustix::process::Signal;
use silt_testkit::{Cluster, send_signal, until};

use super::slow_stops::{COUNT, JOBS, connect_patiently, slow_to_stop, until_cut_off};

const LOSS: &str = "could not save its unlogged tables";

#[tokio::test]
async fn a_stop_that_loses_unlogged_rows_says_so() {
    let cluster = Cluster::start().await;
    cluster.create_tenant("shop").await;
    let (session, postmaster) = slow_to_stop(&cluster, "main").await;
    let kill = async {
        until("it is cut off", async || session.try_rows("select").await.is_err()).await;
        send_signal(postmaster, Signal::KILL);
    };
    let (stop, ()) = tokio::join!(cluster.try_silt("compute stop shop/main"), kill);
    assert!(stop.stderr.contains("could not save its unlogged tables"), "{}", stop.stderr);
    assert_eq!(cluster.connect("shop/main").await.number(COUNT).await, 0);
}

#[tokio::test]
async fn so_does_one_that_a_kill_overtakes_and_so_does_its_repeat() {
    let cluster = Cluster::start().await;
    cluster.create_tenant("shop").await;
    let (session, _) = slow_to_stop(&cluster, "main").await;
    let url = format!("{}/v1/tenants/shop/branches/main/compute/stop", cluster.api_url().await);
    let stop = async || {
        let request =
            reqwest::Client::new().post(&url).bearer_auth(cluster.secret("operator.token"));
        let request = request.header("Idempotency-Key", "one-and-the-same-stop");
        request.json(&serde_json::json!({})).send().await.unwrap().text().await.unwrap()
    };
    let kill = async {
        until_cut_off(&session).await;
        cluster.silt("compute stop shop/main --kill").await;
    };
    let (first, ()) = tokio::join!(stop(), kill);
    assert!(first.contains(LOSS), "{first}");
    assert_eq!(stop().await, first);
    cluster.silt("compute stop shop/main").await;
}

#[tokio::test]
async fn so_does_every_command_whose_compute_went_with_its_host() {
    let cluster = Cluster::start().await;
    let main = cluster.create_tenant("shop").await;
    let earlier = cluster.lsn("shop/main").await;
    for fork in ["logged", "stopped", "deleted", "rotated"] {
        cluster.silt(&format!("branch create shop/{fork}")).await;
        let session = cluster.connect(&format!("shop/{fork}")).await;
        session.execute(if fork == "logged" { "create table jobs ()" } else { JOBS }).await;
    }
    main.execute(JOBS).await;
    cluster.silt("branch protect shop/deleted").await;
    cluster.silt("branch unprotect shop/deleted").await;
    cluster.kill_node("compute-1").await;
    cluster.start_node("compute-1").await;

    cluster.silt("compute stop shop/logged").await;
    assert!(cluster.try_silt("compute stop shop/stopped").await.failure().contains(LOSS));
    assert_eq!(connect_patiently(&cluster, "shop/stopped").await.number(COUNT).await, 0);
    cluster.silt("compute stop shop/stopped").await;
    for line in [
        &format!("branch restore shop/main --at {earlier}"),
        "branch delete shop/deleted",
        "branch rotate-password shop/rotated",
        "tenant delete shop",
    ] {
        let said = cluster.silt(line).await;
        assert!(said.contains("unlogged"), "{line}: {said}");
    }
}
