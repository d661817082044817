//! Who may write, and who keeps the log.

use std::time::Duration;

use silt_base::Lsn;
use silt_log_client::Acceptors;
use silt_testkit::{Cluster, Credentials, Session, Signal, send_signal, until};

use super::ledger::Ledger;

#[tokio::test(flavor = "multi_thread")]
async fn draining_moves_awake_and_idle_logs_under_load_though_the_controller_dies() {
    let cluster = Cluster::builder().arguments("--acceptors 5").start().await;
    for spare in ["acceptor-4", "acceptor-5"] {
        cluster.silt(&format!("node drain {spare}")).await;
    }
    let (mut awake, mut idle) =
        (Ledger::create(&cluster, "awake").await, Ledger::create(&cluster, "idle").await);
    idle.write(&cluster).await;
    idle.stop_compute(&cluster).await;
    for spare in ["acceptor-4", "acceptor-5"] {
        cluster.silt(&format!("node resume {spare}")).await;
    }

    let load = awake.begin_load(&cluster).await;
    cluster.silt("node drain acceptor-1 --no-wait").await;
    until("a move has ended", async || cluster.log_of("controller-1").contains("moved a log"))
        .await;
    cluster.silt("node drain acceptor-2 --no-wait").await;
    cluster.kill_node("controller-1").await;
    load.make_progress().await;
    cluster.start_node("controller-1").await;
    for node in ["acceptor-1", "acceptor-2"] {
        cluster.silt(&format!("node drain {node}")).await;
        until("it has dropped its log", async || {
            cluster.try_figure(node, "upload_lag_bytes").await == Some(0)
        })
        .await;
    }
    for node in ["acceptor-1", "acceptor-2", "acceptor-3"] {
        cluster.kill_node(node).await;
    }
    awake.end_load(load).await;
    awake.check(&cluster).await;
    idle.check(&cluster).await;
}

/// Its branches are on the first three of four acceptors.
async fn cluster_that_announces_no_ending() -> (Cluster, Session) {
    let builder = Cluster::builder().setting("SILT_PLANTED_BUG", "endings-go-unannounced");
    let cluster = builder.arguments("--acceptors 4").start().await;
    cluster.silt("node drain acceptor-4").await;
    let session = cluster.create_tenant("shop").await;
    session.execute("create table before ()").await;
    cluster.silt("node resume acceptor-4").await;
    (cluster, session)
}

#[tokio::test]
async fn commits_need_only_two_successors_though_a_move_ended_unannounced() {
    let (cluster, session) = cluster_that_announces_no_ending().await;
    cluster.silt("node drain acceptor-1").await;
    cluster.pause_node("acceptor-1");
    cluster.pause_node("acceptor-2");
    session.execute("create table after ()").await;
}

#[tokio::test]
async fn acceptors_that_hold_no_wal_hear_of_a_move_that_ended_unannounced() {
    let (cluster, _) = cluster_that_announces_no_ending().await;
    let Credentials { dialer, lineage, .. } = Credentials::of_writer(&cluster, "shop").await;
    cluster.silt("compute stop shop/main").await;
    cluster.api().await.upload("shop", "main").await.unwrap();
    let is_trimmed = async || cluster.try_figure("acceptor-2", "upload_lag_bytes").await == Some(0);
    until("it holds WAL", async || !is_trimmed().await).await;
    until("that is trimmed", is_trimmed).await;
    cluster.silt("node drain acceptor-1").await;
    cluster.kill_node("acceptor-4").await;
    let log = Acceptors::new(&dialer).log(lineage.tenant, &lineage.timeline);
    until("they have heard", async || {
        log.last_known_saved(Lsn::MAX).await.ok();
        log.membership().is_some_and(|it| it.everyone().all(|it| it.node.as_str() != "acceptor-1"))
    })
    .await;
}

#[tokio::test]
async fn a_compute_that_has_outlived_its_acceptors_reads_without_a_controller() {
    let builder = Cluster::builder().embedded().arguments("--acceptors 6 --pageservers 1");
    let builder = builder.setting("SILT_SHARED_BUFFERS", "2MiB").setting("SILT_PAGE_CACHE", "0");
    let cluster = builder.setting("SILT_SCRATCH_TARGET", "2MiB").start().await;
    let for_three = async |verb: &str, first: u8| {
        for number in first..first + 3 {
            cluster.silt(&format!("node {verb} acceptor-{number}")).await;
        }
    };
    for_three("drain", 4).await;
    let session = cluster.create_tenant("shop").await;
    session.execute("create table t (filler text)").await;
    for_three("resume", 4).await;
    for_three("drain", 1).await;
    for_three("stop", 1).await;
    session.execute("insert into t select repeat('x', 500) from generate_series(1, 20000)").await;
    assert_eq!(session.number("select count(*) from t").await, 20_000);

    cluster.kill_node("controller-1").await;
    cluster.kill_node("pageserver-1").await;
    cluster.start_node("pageserver-1").await;
    assert_eq!(session.number("select count(*) from t").await, 20_000);
}

/// Fails with `SILT_PLANTED_BUG=former-member-drops-wal`.
#[tokio::test(flavor = "multi_thread")]
async fn a_former_member_keeps_its_wal_until_that_is_uploaded() {
    let cluster = Cluster::builder().arguments("--acceptors 4").start().await;
    cluster.silt("node drain acceptor-4").await;
    let mut ledger = Ledger::create(&cluster, "shop").await;
    ledger.write(&cluster).await;
    ledger.stop_compute(&cluster).await;
    let page_servers = ["pageserver-1", "pageserver-2"];
    for node in page_servers {
        cluster.kill_node(node).await;
    }
    cluster.silt("node resume acceptor-4").await;
    cluster.silt("node drain acceptor-1").await;
    until("it has been told", async || cluster.log_of("controller-1").contains("moved a log"))
        .await;
    // Several rounds of its reports, and of its figures.
    tokio::time::sleep(Duration::from_secs(3)).await;
    assert!(cluster.figure("acceptor-1", "upload_lag_bytes").await > 0);

    for node in page_servers {
        cluster.start_node(node).await;
    }
    until("it has dropped its WAL", async || {
        cluster.try_figure("acceptor-1", "upload_lag_bytes").await == Some(0)
    })
    .await;
    ledger.check(&cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_deposed_writer_that_wakes_from_a_pause_is_refused() {
    let cluster =
        Cluster::builder().arguments("--compute-hosts 2").keeping_frozen_sessions().start().await;
    let mut ledger = Ledger::create(&cluster, "shop").await;
    let sleeper = ledger.connect(&cluster).await;
    sleeper.execute("begin; insert into ledger values (1000000, md5('1000000'))").await;
    let compute = cluster.api().await.compute("shop", "main").await.unwrap();
    let host = cluster.pid_of(compute.host.as_str());
    send_signal(host, Signal::STOP);

    until("another host takes over", async || {
        cluster.try_silt("compute start shop/main --takeover").await.code == Some(0)
    })
    .await;
    ledger.write(&cluster).await;
    // With no controller to tell it, only the acceptors stand in the sleeper's way.
    cluster.kill_node("controller-1").await;
    send_signal(host, Signal::CONT);
    assert!(sleeper.try_rows("commit").await.is_err());
    cluster.start_node("controller-1").await;
    ledger.check(&cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn commits_go_on_while_each_acceptor_in_turn_is_frozen_or_killed() {
    let cluster = Cluster::start().await;
    let mut ledger = Ledger::create(&cluster, "shop").await;
    let load = ledger.begin_load(&cluster).await;
    for node in ["acceptor-1", "acceptor-2", "acceptor-3"] {
        cluster.pause_node(node);
        load.make_progress().await;
        cluster.resume_node(node);
        load.make_progress().await;
        cluster.kill_node(node).await;
        load.make_progress().await;
        cluster.start_node(node).await;
    }
    ledger.end_load(load).await;
    ledger.check(&cluster).await;
    for node in ["acceptor-1", "acceptor-2", "acceptor-3"] {
        assert!(!cluster.log_of(node).contains("giving up"), "{node} took a crash for damage");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rolling_restart_of_storage_and_the_controller_fails_no_commit() {
    let cluster = Cluster::builder().setting("SILT_LOG_UPLOAD_AGE", "1s").start().await;
    let mut ledger = Ledger::create(&cluster, "shop").await;
    let load = ledger.begin_load(&cluster).await;
    let storage = ["acceptor-1", "acceptor-2", "acceptor-3", "pageserver-1", "pageserver-2"];
    for node in storage.into_iter().chain(["controller-1"]) {
        cluster.silt(&format!("node stop {node}")).await;
        load.make_progress().await;
        cluster.start_node(node).await;
    }
    ledger.end_load(load).await;
    ledger.check(&cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn without_a_majority_a_connection_is_refused_long_before_a_commit_would_be() {
    let cluster = Cluster::builder().setting("SILT_QUORUM_PATIENCE", "1h").start().await;
    let (awake, asleep) =
        (Ledger::create(&cluster, "awake").await, Ledger::create(&cluster, "asleep").await);
    let session = awake.connect(&cluster).await;
    asleep.stop_compute(&cluster).await;
    cluster.kill_node("acceptor-1").await;
    cluster.pause_node("acceptor-2");
    for branch in ["awake/main", "asleep/main"] {
        let refusal = Session::try_connect(&cluster.url(branch).await).await.err().unwrap();
        assert!(refusal.contains("no majority") && refusal.contains("saved is"), "{refusal}");
    }
    cluster.resume_node("acceptor-2");
    awake.check_on(&session).await;
}

/// The runbook has operators wait for that.
#[tokio::test(flavor = "multi_thread")]
async fn a_machine_that_restarts_after_a_peer_was_removed_has_heard_all_its_peers() {
    let cluster = Cluster::builder().arguments("--acceptors 4").start().await;
    let addresses = cluster.dir_of("acceptor-1").join("nodes.toml");
    until("it knows the peer", async || {
        std::fs::read_to_string(&addresses).is_ok_and(|it| it.contains("acceptor-4"))
    })
    .await;
    cluster.kill_node("acceptor-4").await;
    until("it is removed", async || {
        cluster.try_silt("node remove acceptor-4").await.stdout.contains("Removed")
    })
    .await;
    cluster.switch_off("acceptor-1").await;
    cluster.start_node("acceptor-1").await;
    until("it waits for nobody", async || {
        cluster.try_figure("acceptor-1", "peers_unheard").await == Some(0)
    })
    .await;
}
