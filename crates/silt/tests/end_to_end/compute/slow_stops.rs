//! What happens around a clean stop that takes long, and a start that fails, loses no unlogged rows.

use std::fs;
use std::time::Duration;

use rustix::process::Signal;
use silt_testkit::{Cluster, Session, eventually, send_signal, until};

use super::compute_of;

const JOBS: &str = "create unlogged table jobs as select generate_series(1, 1000) id";
const COUNT: &str = "select count(*) from jobs";

/// Fills `jobs` and pauses the postmaster, so that a stop lasts until that is continued.
async fn slow_to_stop(cluster: &Cluster, branch: &str) -> (Session, u32) {
    let session = cluster.connect(&format!("shop/{branch}")).await;
    session.execute(JOBS).await;
    let postmaster = compute_of(cluster, branch).await.unwrap().pid;
    send_signal(postmaster, Signal::STOP);
    (session, postmaster)
}

async fn connect_patiently(cluster: &Cluster, branch: &str) -> Session {
    let url = cluster.url(branch).await;
    eventually("it wakes", async || Session::try_connect(&url).await.ok()).await
}

#[tokio::test]
async fn a_client_that_reconnects_cuts_no_save_of_a_stopping_host_short() {
    let cluster = Cluster::builder().arguments("--compute-hosts 2").start().await;
    cluster.create_tenant("shop").await;
    let host = compute_of(&cluster, "main").await.unwrap().host.to_string();
    let other = if host == "compute-1" { "compute-2" } else { "compute-1" };
    cluster.silt(&format!("node drain {other}")).await;
    cluster.silt("branch create shop/quick --from main").await;
    let _quick = cluster.connect("shop/quick").await;
    cluster.silt(&format!("node resume {other}")).await;
    let (session, postmaster) = slow_to_stop(&cluster, "main").await;

    send_signal(cluster.pid_of(&host), Signal::TERM);
    until("it is cut off", async || session.try_rows("select").await.is_err()).await;
    let finish = async {
        // The host's other branches do not wait for the slowest.
        connect_patiently(&cluster, "shop/quick").await;
        tokio::time::sleep(Duration::from_secs(6)).await;
        let postmaster = rustix::process::Pid::from_raw(postmaster.cast_signed()).unwrap();
        // It is gone if the stop was cut short.
        rustix::process::kill_process(postmaster, Signal::CONT).ok();
    };
    let (session, ()) = tokio::join!(connect_patiently(&cluster, "shop/main"), finish);
    assert_eq!(session.number(COUNT).await, 1000);
}

#[tokio::test]
async fn a_slow_stop_keeps_no_other_idle_compute_from_giving_way() {
    let cluster = Cluster::builder().setting("SILT_COMPUTES_MAX", 2).start().await;
    drop(cluster.create_tenant("shop").await);
    cluster.silt("branch create shop/slow --from main").await;
    let (session, postmaster) = slow_to_stop(&cluster, "slow").await;
    let mut stop = cluster.command("compute stop shop/slow").spawn().unwrap();
    until("it is cut off", async || session.try_rows("select").await.is_err()).await;

    cluster.silt("branch create shop/waiting --from main").await;
    connect_patiently(&cluster, "shop/waiting").await;
    assert!(compute_of(&cluster, "main").await.is_none(), "the idle one has given way");
    send_signal(postmaster, Signal::CONT);
    stop.wait().await.unwrap();
    assert_eq!(connect_patiently(&cluster, "shop/slow").await.number(COUNT).await, 1000);
}

#[tokio::test]
async fn a_host_that_cannot_run_postgres_empties_no_unlogged_table() {
    let cluster = Cluster::builder().setting("SILT_SPARE_COMPUTES", 0).start().await;
    cluster.create_tenant("shop").await.execute(JOBS).await;
    cluster.silt("compute stop shop/main").await;
    let scratches = cluster.dir_of("compute-1").join("computes");
    until("the last scratch is gone", async || fs::remove_dir(&scratches).is_ok()).await;

    fs::write(&scratches, "no directory can be made in a file").unwrap();
    assert!(Session::try_connect(&cluster.url("shop/main").await).await.is_err());
    fs::remove_file(&scratches).unwrap();
    fs::create_dir(&scratches).unwrap();
    assert_eq!(cluster.connect("shop/main").await.number(COUNT).await, 1000);
}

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
