//! A stop that makes no progress loses no unlogged rows, keeps nobody out, and can be killed.

use std::time::Duration;

use rustix::process::Signal;
use silt_testkit::{Cluster, Session, send_signal, try_send_signal, until};
use tokio::time::sleep;

use super::compute_of;
use super::slow_stops::{COUNT, JOBS, connect_patiently, descendants_called, until_cut_off};

const WITH_REFUSALS: &str = "info,silt_gateway=debug";

/// `shop/main` with unlogged rows, whose stop lasts until its checkpointer is continued.
struct Stalling {
    session: Session,
    checkpointer: u32,
    restore: String,
}

async fn stalling(cluster: &Cluster) -> Stalling {
    let session = cluster.create_tenant("shop").await;
    let earlier = cluster.lsn("shop/main").await;
    session.execute(JOBS).await;
    let postmaster = compute_of(cluster, "main").await.unwrap().pid;
    let checkpointer = descendants_called(postmaster, "checkpointer")[0];
    send_signal(checkpointer, Signal::STOP);
    let restore = format!("branch restore shop/main --at {earlier} --keep-as before");
    Stalling { session, checkpointer, restore }
}

#[tokio::test]
async fn a_restore_succeeds_after_a_long_wait() {
    let cluster = Cluster::start().await;
    let Stalling { session, checkpointer, restore } = stalling(&cluster).await;
    let go_on = async {
        until_cut_off(&session).await;
        // Longer than a transaction is retried for.
        sleep(Duration::from_secs(11)).await;
        try_send_signal(checkpointer, Signal::CONT);
    };
    tokio::join!(cluster.silt(&restore), go_on);
    assert_eq!(cluster.connect("shop/before").await.number(COUNT).await, 1000);
}

#[tokio::test]
async fn a_kill_ends_the_wait_of_a_restore_which_tells_of_the_loss() {
    let cluster = Cluster::start().await;
    let Stalling { session, restore, .. } = stalling(&cluster).await;
    let kill = async {
        until_cut_off(&session).await;
        cluster.silt("compute stop shop/main --kill").await;
    };
    let (said, ()) = tokio::join!(cluster.silt(&restore), kill);
    assert!(said.contains("unlogged"), "{said}");
    assert!(!cluster.log_of("controller-1").contains("its stop has stalled"));
}

#[tokio::test]
async fn no_change_kills_a_stop_that_has_unlogged_rows_to_save() {
    let cluster = Cluster::start().await;
    let Stalling { checkpointer, restore, .. } = stalling(&cluster).await;
    let mut stalled = vec![checkpointer];
    let mut stall = async |tenant: &str| {
        let session = cluster.create_tenant(tenant).await;
        session.execute(JOBS).await;
        let compute = cluster.api().await.compute(tenant, "main").await.unwrap();
        stalled.push(descendants_called(compute.pid, "checkpointer")[0]);
        send_signal(*stalled.last().unwrap(), Signal::STOP);
        session
    };
    let sessions = [stall("rotated").await, stall("deleted").await];
    let (restored, rotated, deleted) = tokio::join!(
        cluster.try_silt(&restore),
        cluster.try_silt("branch rotate-password rotated/main"),
        cluster.try_silt("tenant delete deleted"),
    );
    let answers = tokio::join!(sessions[0].try_rows("select"), sessions[1].try_rows("select"));
    for checkpointer in stalled {
        try_send_signal(checkpointer, Signal::CONT);
    }
    let said = restored.failure();
    assert!(said.contains("`silt compute stop --kill` gives up those rows"), "{said}");
    assert!(!(rotated.success() + &deleted.success()).contains("unlogged"));
    assert!(answers.0.is_err() && answers.1.is_err(), "a session has outlived the change");
    let saves = || cluster.log_of("compute-1").matches("stopped compute=").count();
    until("all three have stopped", async || saves() == 3).await;
    cluster.silt("tenant undelete deleted").await;
    for branch in ["shop/before", "rotated/main", "deleted/main"] {
        assert_eq!(connect_patiently(&cluster, branch).await.number(COUNT).await, 1000, "{branch}");
    }
}

#[tokio::test]
async fn a_restore_waits_for_the_save_of_a_stopping_host() {
    let cluster = Cluster::builder().arguments("--compute-hosts 2").start().await;
    let Stalling { session, checkpointer, restore } = stalling(&cluster).await;
    let host = compute_of(&cluster, "main").await.unwrap().host.to_string();
    send_signal(cluster.pid_of(&host), Signal::INT);
    until_cut_off(&session).await;
    sleep(Duration::from_secs(2)).await;
    let go_on = async {
        sleep(Duration::from_secs(4)).await;
        try_send_signal(checkpointer, Signal::CONT);
    };
    tokio::join!(cluster.silt(&restore), go_on);
    assert_eq!(connect_patiently(&cluster, "shop/before").await.number(COUNT).await, 1000);
}

#[tokio::test]
async fn a_stopping_host_takes_a_kill() {
    let cluster = Cluster::builder().arguments("--compute-hosts 2").start().await;
    let Stalling { session, .. } = stalling(&cluster).await;
    let host = compute_of(&cluster, "main").await.unwrap().host.to_string();
    send_signal(cluster.pid_of(&host), Signal::INT);
    until_cut_off(&session).await;
    cluster.silt("compute stop shop/main --kill").await;
    assert_eq!(connect_patiently(&cluster, "shop/main").await.number(COUNT).await, 0);
}

#[tokio::test]
async fn another_tenant_gets_the_place_of_a_stalled_stop() {
    let cluster = Cluster::builder().setting("SILT_COMPUTES_MAX", 2).start().await;
    drop(cluster.create_tenant("late").await);
    cluster.silt("compute stop late/main").await;
    let busy = cluster.create_tenant("busy").await;
    let Stalling { session, checkpointer, .. } = stalling(&cluster).await;
    let enter = async {
        until_cut_off(&session).await;
        connect_patiently(&cluster, "late/main").await;
        try_send_signal(checkpointer, Signal::CONT);
    };
    tokio::join!(cluster.silt("compute stop shop/main"), enter);
    assert_eq!(busy.number("select 1").await, 1);
}

/// Logs in during the stop that `stop` begins, which takes longer than a gateway tries a silent host.
async fn log_in_during_a_long_stop(cluster: &Cluster, stop: impl Future<Output = ()>) {
    let Stalling { session, checkpointer, .. } = stalling(cluster).await;
    let url = cluster.url("shop/main").await;
    let go_on = async {
        sleep(Duration::from_secs(13)).await;
        try_send_signal(checkpointer, Signal::CONT);
    };
    let log_in = async {
        until_cut_off(&session).await;
        tokio::join!(Session::try_connect(&url), go_on).0
    };
    assert_eq!(tokio::join!(stop, log_in).1.unwrap().number(COUNT).await, 1000);
    assert_eq!(refusals(cluster), 0);
}

/// The tests' driver would hide one by trying the URL's next address, which libpq does not do.
fn refusals(cluster: &Cluster) -> usize {
    cluster.log_of("gateway-1").matches("refused a client").count()
}

#[tokio::test]
async fn a_login_waits_for_a_long_stop() {
    let cluster = Cluster::builder().setting("SILT_LOG", WITH_REFUSALS).start().await;
    let stop = async { drop(cluster.silt("compute stop shop/main").await) };
    log_in_during_a_long_stop(&cluster, stop).await;
}

#[tokio::test]
async fn a_login_waits_for_a_long_stop_on_a_stopping_host() {
    let builder = Cluster::builder().arguments("--compute-hosts 2");
    let cluster = builder.setting("SILT_LOG", WITH_REFUSALS).start().await;
    let stop = async {
        let host = compute_of(&cluster, "main").await.unwrap().host.to_string();
        send_signal(cluster.pid_of(&host), Signal::INT);
    };
    log_in_during_a_long_stop(&cluster, stop).await;
}

#[tokio::test]
async fn a_login_waits_for_the_restart_of_the_only_host() {
    let cluster = Cluster::builder().setting("SILT_LOG", WITH_REFUSALS);
    let cluster = cluster.setting("SILT_DOWN_AFTER", "60s").start().await;
    cluster.silt("tenant create late").await;
    let url = cluster.url("late/main").await;
    let Stalling { session, checkpointer, .. } = stalling(&cluster).await;
    let restart = async {
        cluster.silt("node stop compute-1").await;
        cluster.start_node("compute-1").await;
    };
    let go_on = async {
        sleep(Duration::from_secs(1)).await;
        try_send_signal(checkpointer, Signal::CONT);
    };
    let log_in = async {
        until_cut_off(&session).await;
        tokio::join!(Session::try_connect(&url), go_on).0
    };
    tokio::join!(restart, log_in).1.unwrap();
    assert_eq!(refusals(&cluster), 0);
}
