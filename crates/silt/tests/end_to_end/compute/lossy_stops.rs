//! Where a stop has lost unlogged rows, no command reports plain success. Where it has not, none
//! reports a loss.

use rustix::process::Signal;
use silt_testkit::{Cluster, Session, eventually, send_signal, try_send_signal, until};

use super::compute_of;
use super::slow_stops::{
    COUNT, JOBS, connect_patiently, descendants_called, slow_to_stop, until_cut_off,
};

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

#[tokio::test]
async fn a_stop_reports_no_loss_for_a_start_that_it_ends_or_for_a_host_that_pauses() {
    let cluster = Cluster::builder().setting("SILT_SPARE_COMPUTES", 1).start().await;
    let main = cluster.create_tenant("shop").await;
    main.execute(JOBS).await;
    cluster.silt("branch create shop/fork").await;
    let url = cluster.url("shop/fork").await;
    // The first start logs its checkpoint, and is then left to wait for a paused Postgres.
    let (host, running) =
        (cluster.pid_of("compute-1"), compute_of(&cluster, "main").await.unwrap());
    let is_spare = |pid: &u32| *pid != running.pid;
    let spares =
        || Vec::from_iter(descendants_called(host, "bin/postgres").into_iter().filter(is_spare));
    until("there is a spare", async || !spares().is_empty()).await;
    tokio::time::sleep(std::time::Duration::from_secs(1)).await;
    let (paused, forked_at) = (spares(), cluster.lsn("shop/fork").await);
    for &spare in &paused {
        try_send_signal(spare, Signal::STOP);
    }
    let stop = async {
        until("it has logged", async || cluster.lsn("shop/fork").await > forked_at).await;
        cluster.silt("compute stop shop/fork").await;
        for &spare in &paused {
            try_send_signal(spare, Signal::CONT);
        }
    };
    drop(tokio::join!(Session::try_connect(&url), stop));

    cluster.pause_node("compute-1");
    let said = cluster.try_silt("compute stop shop/main").await.failure();
    assert!(said.contains("only if that host returns") && !said.contains(LOSS), "{said}");
    cluster.resume_node("compute-1");
    until("it has stopped", async || {
        cluster.log_of("compute-1").contains(r#"stopped compute="shop/main""#)
    })
    .await;
    assert_eq!(connect_patiently(&cluster, "shop/main").await.number(COUNT).await, 1000);
}

#[tokio::test]
async fn a_stop_that_hears_late_judges_its_own_compute_and_not_the_next() {
    let cluster = Cluster::builder().distributed().start().await;
    cluster.create_tenant("shop").await;
    let urls = cluster.api_urls().await;
    let (_, second) = urls.split_once(',').unwrap();
    let url = cluster.url("shop/main").await;
    let (session, postmaster) = slow_to_stop(&cluster, "main").await;
    let mut stop = cluster.command("compute stop shop/main");
    stop.env("SILT_URL", second).env("SILT_TOKEN", cluster.secret("operator.token"));
    let meanwhile = async {
        until_cut_off(&session).await;
        cluster.pause_node("controller-2");
        send_signal(postmaster, Signal::CONT);
        cluster.silt("node stop compute-1").await;
        cluster.start_node("compute-1").await;
        let next = eventually("it wakes", async || Session::try_connect(&url).await.ok()).await;
        next.execute("insert into jobs values (0)").await;
        cluster.resume_node("controller-2");
        next
    };
    let (stopped, next) = tokio::join!(silt_testkit::run(&mut stop), meanwhile);
    stopped.success();
    assert_eq!(next.number(COUNT).await, 1001);
}
