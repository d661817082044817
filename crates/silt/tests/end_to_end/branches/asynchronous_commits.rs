//! The head of a branch has every commit that has returned, under `synchronous_commit=off` too.

use std::time::Duration;

use futures::future::try_join_all;
use silt_api::CreateBranch;
use silt_testkit::{Builder, Cluster, PATIENCE, Session, Signal, send_signal, until};
use tokio::time::{sleep, timeout};

/// Its Postgres flushes such commits only every ten seconds, unless it is made to.
fn slow_to_flush() -> Builder {
    Cluster::builder().setting("SILT_POSTGRES_SETTINGS", "wal_writer_delay=10s")
}

async fn shop() -> (Cluster, Session) {
    shop_in(slow_to_flush().start().await).await
}

async fn shop_in(cluster: Cluster) -> (Cluster, Session) {
    let main = cluster.create_tenant("shop").await;
    assert_eq!(main.value("SHOW wal_writer_delay").await, "10s");
    main.execute("CREATE TABLE seeds (n int)").await;
    (cluster, main)
}

async fn seeds(cluster: &Cluster, branch: &str) -> i64 {
    cluster.connect(&format!("shop/{branch}")).await.number("SELECT count(*) FROM seeds").await
}

async fn seeds_in_a_new_fork(cluster: &Cluster, name: &str) -> i64 {
    cluster.silt(&format!("branch create shop/{name} --from main")).await;
    seeds(cluster, name).await
}

async fn restart(cluster: &Cluster, nodes: &[&str]) {
    for node in nodes {
        cluster.kill_node(node).await;
        cluster.start_node(node).await;
    }
}

/// Runs `line`, and resumes the paused host once that has had time to give up on it.
async fn run_as_the_host_returns(cluster: &Cluster, line: &str) {
    let resume = async {
        sleep(Duration::from_millis(1500)).await;
        cluster.resume_node("compute-1");
    };
    tokio::join!(cluster.silt(line), resume);
}

/// Holds also if the pause has cost the parent its compute.
async fn assert_fork_is_like_main(cluster: &Cluster) {
    assert_eq!(seeds(cluster, "fork").await, seeds(cluster, "main").await);
}

const ACCEPTORS: [&str; 3] = ["acceptor-1", "acceptor-2", "acceptor-3"];
const SEED: &str = "INSERT INTO seeds VALUES (1)";
const OFF: &str = "SET synchronous_commit = off";

#[tokio::test]
async fn a_fork_has_them_wherever_the_setting_comes_from() {
    let (cluster, main) = shop().await;
    main.execute(&format!("BEGIN; SET LOCAL synchronous_commit = off; {SEED}; COMMIT")).await;
    assert_eq!(seeds_in_a_new_fork(&cluster, "transaction").await, 1);
    let procedure = "PERFORM set_config('synchronous_commit', 'off', true)";
    main.execute(&format!("DO $$ BEGIN {procedure}; {SEED}; COMMIT; END $$")).await;
    assert_eq!(seeds_in_a_new_fork(&cluster, "procedure").await, 2);

    for (owner, name, count) in [("ROLE CURRENT_USER", "role", 3), ("DATABASE app", "database", 4)]
    {
        main.execute(&format!("ALTER {owner} {OFF}")).await;
        // This is the first commit of its compute.
        cluster.silt("branch create shop/parent --from main").await;
        cluster.connect("shop/parent").await.execute(SEED).await;
        cluster.silt(&format!("branch create shop/{name} --from parent")).await;
        assert_eq!(seeds(&cluster, name).await, count);
        cluster.silt("branch delete shop/parent").await;
        main.execute(&format!("ALTER {owner} RESET ALL; {SEED}")).await;
    }
}

#[tokio::test]
async fn the_lsn_a_reset_and_the_state_before_a_restore_have_them() {
    let (cluster, main) = shop().await;
    cluster.silt("branch create shop/fork --from main").await;
    main.execute(&format!("{OFF}; {SEED}")).await;
    let lsn = cluster.lsn("shop/main").await;
    assert_eq!(seeds(&cluster, &format!("main --at {lsn}")).await, 1);

    main.execute(SEED).await;
    cluster.silt("branch reset shop/fork").await;
    assert_eq!(seeds(&cluster, "fork").await, 2);

    main.execute(SEED).await;
    cluster.silt(&format!("branch restore shop/main --at {lsn} --keep-as before")).await;
    assert_eq!((seeds(&cluster, "main").await, seeds(&cluster, "before").await), (1, 3));
}

#[tokio::test]
async fn acceptors_that_have_restarted_do_not_hide_them() {
    let (cluster, main) = shop().await;
    main.execute(&format!("{OFF}; {SEED}")).await;
    restart(&cluster, &ACCEPTORS).await;
    assert_eq!(seeds_in_a_new_fork(&cluster, "fork").await, 1);
}

#[tokio::test]
async fn a_fork_waits_for_a_silent_host_that_may_have_one() {
    let (cluster, main) = shop().await;
    main.execute(SEED).await;
    main.execute(&format!("{OFF}; {SEED}")).await;
    cluster.pause_node("compute-1");
    run_as_the_host_returns(&cluster, "branch create shop/fork").await;
    assert_eq!(seeds(&cluster, "fork").await, 2);
}

#[tokio::test]
async fn a_restore_waits_for_a_silent_host_that_may_have_one() {
    let (cluster, main) = shop().await;
    let restore = format!("branch restore shop/main --at {}", cluster.lsn("shop/main").await);
    main.execute(&format!("{OFF}; {SEED}")).await;
    cluster.pause_node("compute-1");
    run_as_the_host_returns(&cluster, &format!("{restore} --keep-as before")).await;
    assert_eq!(seeds(&cluster, "before").await, 1);
}

#[tokio::test]
async fn a_silent_host_holds_up_no_fork_of_a_parent_that_has_none_or_sleeps() {
    let (cluster, main) = shop().await;
    main.execute(SEED).await;
    assert_eq!(seeds_in_a_new_fork(&cluster, "asleep").await, 1);
    cluster.silt("compute stop shop/asleep").await;
    cluster.pause_node("compute-1");
    let once = cluster.api().await.retrying_for(Duration::ZERO);
    once.create_branch("shop", &CreateBranch::fork("first", "main")).await.unwrap();
    restart(&cluster, &ACCEPTORS).await;
    cluster.lsn("shop/asleep").await;
    once.create_branch("shop", &CreateBranch::fork("second", "asleep")).await.unwrap();
    cluster.resume_node("compute-1");
}

#[tokio::test]
async fn a_silent_host_that_never_returns_is_fenced_for_a_fork() {
    let (cluster, main) = shop().await;
    main.execute(&format!("{OFF}; {SEED}")).await;
    cluster.kill_node("compute-1").await;
    cluster.silt("branch create shop/fork").await;
    cluster.start_node("compute-1").await;
    assert_fork_is_like_main(&cluster).await;
}

#[tokio::test]
async fn new_acceptors_that_never_heard_a_silent_host_do_not_hide_them() {
    let cluster = slow_to_flush().arguments("--acceptors 6").start().await;
    let (api, others) = (cluster.api().await, ["acceptor-4", "acceptor-5", "acceptor-6"]);
    try_join_all(others.map(|node| api.drain_node(node))).await.unwrap();
    let (cluster, main) = shop_in(cluster).await;
    try_join_all(others.map(|node| api.resume_node(node))).await.unwrap();
    main.execute(&format!("{OFF}; {SEED}")).await;
    cluster.pause_node("compute-1");
    try_join_all(ACCEPTORS.map(|node| api.drain_node(node))).await.unwrap();
    for node in ACCEPTORS {
        cluster.silt(&format!("node drain {node}")).await;
    }
    run_as_the_host_returns(&cluster, "branch create shop/fork").await;
    let starts = async || cluster.try_silt("compute start shop/fork").await.code == Some(0);
    until("the host is heard again", starts).await;
    assert_fork_is_like_main(&cluster).await;

    // Members that have forgotten a host that stays away fence it in the end.
    cluster.kill_node("compute-1").await;
    restart(&cluster, &others).await;
    api.retrying_for(PATIENCE)
        .create_branch("shop", &CreateBranch::fork("late", "main"))
        .await
        .unwrap();
}

/// A new member counts the writer's silence from the start of its own process, and a host that the
/// controller has long missed may only be cut off from it. So until those members have been in office
/// for a while, nothing tells this pause from a brief one, however long it is.
#[tokio::test]
async fn a_fork_does_not_fence_a_host_that_pauses_briefly_while_its_acceptors_are_replaced() {
    let builder = slow_to_flush().arguments("--acceptors 6").keeping_frozen_sessions();
    let builder = builder.setting("SILT_QUORUM_PATIENCE", "9m").setting("SILT_DOWN_AFTER", "9m");
    let cluster = builder.start().await;
    let (api, others) = (cluster.api().await, ["acceptor-4", "acceptor-5", "acceptor-6"]);
    try_join_all(others.map(|node| api.drain_node(node))).await.unwrap();
    let (cluster, main) = shop_in(cluster).await;
    try_join_all(others.map(|node| api.resume_node(node))).await.unwrap();
    main.execute(SEED).await;
    cluster.pause_node("compute-1");
    let long_enough_to_fence = sleep(Duration::from_secs(10));
    try_join_all(ACCEPTORS.map(|node| api.drain_node(node))).await.unwrap();
    for node in ACCEPTORS {
        cluster.silt(&format!("node drain {node}")).await;
    }
    long_enough_to_fence.await;
    let (once, wanted) = (api.retrying_for(Duration::ZERO), CreateBranch::fork("fork", "main"));
    let fork = once.create_branch("shop", &wanted).await;
    cluster.resume_node("compute-1");
    assert!(fork.is_err(), "only a fence can have let it succeed");
    main.execute(SEED).await;
}

#[tokio::test]
async fn a_crashed_parent_recovers_none_that_its_forks_lack() {
    let cluster = Cluster::builder().start().await;
    let main = cluster.create_tenant("shop").await;
    main.execute("CREATE TABLE seeds (n int)").await;
    main.execute(&format!("{OFF}; {SEED}")).await;
    // Postgres's WAL writer sends it to the third alone.
    cluster.pause_node("acceptor-1");
    cluster.pause_node("acceptor-2");
    sleep(Duration::from_secs(1)).await;
    cluster.kill_node("compute-1").await;
    cluster.kill_node("acceptor-3").await;
    restart(&cluster, &ACCEPTORS[..2]).await;
    cluster.start_node("compute-1").await;
    let api = cluster.api().await;
    let forks = ["fork", "second", "third"].map(|name| CreateBranch::fork(name, "main"));
    try_join_all(forks.iter().map(|fork| api.create_branch("shop", fork))).await.unwrap();
    cluster.start_node("acceptor-3").await;
    // The next election has to hear the third.
    cluster.kill_node("acceptor-1").await;
    let starts = async || cluster.try_silt("compute start shop/main").await.code == Some(0);
    until("the parent starts", starts).await;
    cluster.start_node("acceptor-1").await;
    assert_fork_is_like_main(&cluster).await;
}

/// All else rests on this, even if other replies come to need no quorum.
#[tokio::test]
async fn such_a_commit_returns_only_once_a_majority_knows_of_it() {
    let (cluster, main) = shop().await;
    main.execute(&format!("{OFF}; BEGIN; {SEED}")).await;
    cluster.pause_node("acceptor-1");
    cluster.pause_node("acceptor-2");
    let mut commit = std::pin::pin!(main.execute("COMMIT"));
    let early = timeout(Duration::from_millis(500), &mut commit).await;
    cluster.resume_node("acceptor-1");
    assert!(early.is_err(), "it returned when one acceptor knew of it");
    commit.await;
    cluster.kill_node("acceptor-3").await;
    cluster.resume_node("acceptor-2");
    assert_eq!(seeds_in_a_new_fork(&cluster, "fork").await, 1);
}

#[tokio::test]
async fn an_export_and_a_diff_have_them() {
    let (cluster, main) = shop().await;
    cluster.silt("branch create shop/fork --from main").await;
    main.execute(&format!("{OFF}; CREATE TABLE later ()")).await;
    assert!(cluster.silt("diff shop/fork shop/main").await.contains("later"));

    main.execute(SEED).await;
    let (lsn, _download) = cluster.api().await.export("shop", "main", None).await.unwrap();
    assert_eq!(seeds(&cluster, &format!("main --at {lsn}")).await, 1);
}

#[tokio::test]
async fn a_fork_waits_for_a_parent_that_is_slow_to_stop() {
    let (cluster, main) = shop().await;
    let postmaster = cluster.api().await.compute("shop", "main").await.unwrap().pid;
    main.execute(&format!("{OFF}; {SEED}")).await;
    send_signal(postmaster, Signal::STOP);
    let resume = async {
        sleep(Duration::from_secs(2)).await;
        send_signal(postmaster, Signal::CONT);
    };
    let stop = cluster.silt("compute stop shop/main");
    let (_, seeds, ()) = tokio::join!(stop, seeds_in_a_new_fork(&cluster, "fork"), resume);
    assert_eq!(seeds, 1);
}

/// The new acceptors hear nothing of them until the writer's next request.
#[tokio::test]
async fn they_are_saved_before_the_wal_moves_to_other_acceptors() {
    let cluster = slow_to_flush().arguments("--acceptors 4").start().await;
    cluster.silt("node drain acceptor-4").await;
    let (cluster, main) = shop_in(cluster).await;
    cluster.silt("node resume acceptor-4").await;
    main.execute(&format!("{OFF}; {SEED}")).await;
    cluster.silt("node drain acceptor-1").await;
    cluster.silt("compute stop shop/main --kill").await;
    assert_eq!(seeds(&cluster, "main").await, 1);
}
