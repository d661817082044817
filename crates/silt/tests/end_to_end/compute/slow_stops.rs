//! What happens around a clean stop that takes long, and a start that fails, loses no unlogged rows.

use std::fs;
use std::time::Duration;

use rustix::process::Signal;
use silt_testkit::{Cluster, Session, eventually, send_signal, try_send_signal, until};

use super::compute_of;

pub const JOBS: &str = "create unlogged table jobs as select generate_series(1, 1000) id";
pub const COUNT: &str = "select count(*) from jobs";

/// Fills `jobs` and pauses the postmaster, so that a stop lasts until that is continued.
pub async fn slow_to_stop(cluster: &Cluster, branch: &str) -> (Session, u32) {
    let session = cluster.connect(&format!("shop/{branch}")).await;
    session.execute(JOBS).await;
    let postmaster = compute_of(cluster, branch).await.unwrap().pid;
    send_signal(postmaster, Signal::STOP);
    (session, postmaster)
}

pub async fn until_cut_off(session: &Session) {
    until("it is cut off", async || session.try_rows("select").await.is_err()).await;
}

/// The processes below `ancestor` whose command line has `name` in it.
pub fn descendants_called(ancestor: u32, name: &str) -> Vec<u32> {
    let is_called = |pid: &u32| {
        fs::read_to_string(format!("/proc/{pid}/cmdline")).is_ok_and(|it| it.contains(name))
    };
    super::family(ancestor.cast_signed())
        .into_iter()
        .map(i32::cast_unsigned)
        .filter(is_called)
        .collect()
}

pub async fn connect_patiently(cluster: &Cluster, branch: &str) -> Session {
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
async fn a_slow_shutdown_keeps_the_next_value_of_a_sequence() {
    let cluster = Cluster::start().await;
    let session = cluster.create_tenant("shop").await;
    session.execute("create sequence invoices; select nextval('invoices')").await;
    let postmaster = compute_of(&cluster, "main").await.unwrap().pid;
    let checkpointer = descendants_called(postmaster, "checkpointer")[0];
    send_signal(checkpointer, Signal::STOP);
    let go_on = async {
        until_cut_off(&session).await;
        tokio::time::sleep(Duration::from_secs(5)).await;
        try_send_signal(checkpointer, Signal::CONT);
    };
    tokio::join!(cluster.silt("compute stop shop/main"), go_on);
    assert_eq!(cluster.connect("shop/main").await.number("select nextval('invoices')").await, 2);
}

#[tokio::test]
async fn a_displaced_compute_finishes_its_stop_and_keeps_nobody_out_meanwhile() {
    let cluster = Cluster::builder().setting("SILT_COMPUTES_MAX", 2).start().await;
    cluster.silt("tenant create other").await;
    let _main = cluster.create_tenant("shop").await;
    cluster.silt("branch create shop/slow --from main").await;
    let (session, postmaster) = slow_to_stop(&cluster, "slow").await;

    connect_patiently(&cluster, "other/main").await;
    until_cut_off(&session).await;
    try_send_signal(postmaster, Signal::CONT);
    cluster.silt("compute stop other/main").await;
    assert_eq!(connect_patiently(&cluster, "shop/slow").await.number(COUNT).await, 1000);
}

#[tokio::test]
async fn a_start_that_fails_before_it_admits_a_client_voids_no_saved_rows() {
    let cluster = Cluster::builder().setting("SILT_SPARE_COMPUTES", 1).start().await;
    cluster.create_tenant("shop").await.execute(JOBS).await;
    cluster.silt("compute stop shop/main").await;
    // Only the second start's spare has the settings that the third needs.
    assert_eq!(cluster.connect("shop/main").await.number(COUNT).await, 1000);
    cluster.silt("compute stop shop/main").await;
    let (host, url) = (cluster.pid_of("compute-1"), cluster.url("shop/main").await);
    until("only a spare is left", async || descendants_called(host, "bin/postgres").len() == 1)
        .await;
    tokio::time::sleep(Duration::from_secs(1)).await;
    let spare = descendants_called(host, "bin/postgres")[0];
    send_signal(spare, Signal::STOP);

    let fail = async {
        tokio::time::sleep(Duration::from_secs(2)).await;
        send_signal(spare, Signal::KILL);
    };
    drop(tokio::join!(Session::try_connect(&url), fail));
    assert_eq!(connect_patiently(&cluster, "shop/main").await.number(COUNT).await, 1000);
}

#[tokio::test]
async fn the_state_that_a_restore_or_a_deletion_keeps_has_its_unlogged_rows() {
    let cluster = Cluster::start().await;
    let session = cluster.create_tenant("shop").await;
    let earlier = cluster.lsn("shop/main").await;
    session.execute(JOBS).await;
    cluster.silt(&format!("branch restore shop/main --at {earlier} --keep-as before")).await;
    let session = cluster.connect("shop/before").await;
    assert_eq!(session.number(COUNT).await, 1000);

    for verb in ["protect", "unprotect", "delete", "undelete"] {
        cluster.silt(&format!("branch {verb} shop/before")).await;
    }
    assert_eq!(cluster.connect("shop/before").await.number(COUNT).await, 1000);
}

#[tokio::test]
async fn a_postgres_that_will_not_stop_does_not_prevent_a_restore() {
    let cluster = Cluster::start().await;
    let _session = cluster.create_tenant("shop").await;
    let earlier = cluster.lsn("shop/main").await;
    send_signal(compute_of(&cluster, "main").await.unwrap().pid, Signal::STOP);
    cluster.silt(&format!("branch restore shop/main --at {earlier}")).await;
    assert_eq!(cluster.connect("shop/main").await.number("select 1").await, 1);
}

#[tokio::test]
async fn a_controller_that_was_paused_in_a_deletion_spares_the_undeleted_tenant() {
    let cluster = Cluster::builder().distributed().start().await;
    cluster.create_tenant("shop").await;
    let urls = cluster.api_urls().await;
    let (first, second) = urls.split_once(',').unwrap();
    let through = |url: &str, line: &str| {
        let mut command = cluster.command(line);
        command.env("SILT_URL", url).env("SILT_TOKEN", cluster.secret("operator.token"));
        command
    };
    let url = cluster.url("shop/main").await;
    let (session, postmaster) = slow_to_stop(&cluster, "main").await;
    let mut deletion = through(first, "tenant delete shop").spawn().unwrap();
    until_cut_off(&session).await;
    cluster.pause_node("controller-1");
    send_signal(postmaster, Signal::CONT);
    for line in ["tenant delete shop", "tenant undelete shop"] {
        silt_testkit::run(&mut through(second, line)).await.success();
    }
    let session = eventually("it wakes", async || Session::try_connect(&url).await.ok()).await;

    cluster.resume_node("controller-1");
    deletion.wait().await.unwrap();
    assert_eq!(session.number(COUNT).await, 1000);
}
