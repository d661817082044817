//! An acceptor that has stopped in order needs one peer and the catalog, or else its peers alone.

use std::time::Duration;

use silt_testkit::{Cluster, PATIENCE, Session, run, until};
use tokio::process::Command;

/// With no controller, an acceptor that starts can ask only the peers that it had learnt of.
pub(super) async fn until_it_knows_its_peers(cluster: &Cluster, node: &str) {
    until("it knows its peers", async || {
        let known = std::fs::read_to_string(cluster.dir_of(node).join("nodes.toml"));
        let known = known.unwrap_or_default();
        ["acceptor-1", "acceptor-2", "acceptor-3"].iter().all(|peer| known.contains(peer))
    })
    .await;
}

/// Keeps a session through an outage of the quorum, however long the test's commands take. Nor does
/// a timeout end a node's wait for a frozen peer.
pub(super) async fn start_patient() -> Cluster {
    let builder = Cluster::builder().embedded().with_endless_calls();
    builder.setting("SILT_QUORUM_PATIENCE", "9m").start().await
}

/// Takes the 10 s for which a session waits for a majority by default, and longer the slower the
/// machine is: it starts a program and flushes a file a hundred times, which is more than a node's start does.
async fn outlast_the_default_patience(cluster: &Cluster) {
    for _ in 0..100 {
        let work = async {
            cluster.silt("--version").await;
            let path = cluster.dir().join("pace");
            tokio::fs::File::create(path).await.unwrap().sync_all().await.unwrap();
        };
        tokio::join!(work, tokio::time::sleep(Duration::from_millis(100)));
    }
}

/// Starts the acceptors that make a majority, and commits. In a [patient](start_patient) cluster this
/// never ends if they wait for a node that is away, or for an operator. Short waits must not add up either.
pub(super) async fn start_and_commit(cluster: &Cluster, nodes: &[&str], session: &Session) {
    let commit = async {
        futures::future::join_all(nodes.iter().map(|node| cluster.start_node(node))).await;
        session.execute("insert into steps values (1)").await;
    };
    tokio::select! {
        biased;
        done = tokio::time::timeout(PATIENCE, commit) => done.expect("a majority is back"),
        () = outlast_the_default_patience(cluster) => panic!("a majority is back too late"),
    }
}

#[tokio::test]
async fn orderly_reboots_beside_a_dead_acceptor_need_no_operator() {
    let cluster = Cluster::start().await;
    cluster.create_tenant("shop").await.execute("create table steps as select 0 step").await;
    cluster.kill_node("acceptor-3").await;
    for node in ["acceptor-1", "acceptor-2", "acceptor-1"] {
        cluster.silt("compute stop shop/main").await;
        cluster.shut_down(node).await;
        cluster.start_node(node).await;
        cluster.connect("shop/main").await.execute("insert into steps values (1)").await;
    }
    cluster.silt("branch create shop/fork --from main").await;
    assert_eq!(cluster.connect("shop/fork").await.number("select sum(step) from steps").await, 3);
}

#[tokio::test]
async fn a_copy_from_an_orderly_stop_does_not_pass_for_the_disk_that_has_run_since() {
    let cluster = Cluster::start().await;
    let session = cluster.create_tenant("shop").await;
    session.execute("create table steps (step int)").await;
    let disk = cluster.dir_of("acceptor-1");
    let copy = disk.with_extension("copy");
    cluster.shut_down("acceptor-1").await;
    run(Command::new("cp").arg("-a").args([&disk, &copy])).await.success();
    cluster.start_node("acceptor-1").await;
    cluster.kill_node("acceptor-3").await;
    session.execute("insert into steps values (1)").await;
    cluster.silt("compute stop shop/main --kill").await;

    cluster.kill_node("acceptor-2").await;
    cluster.switch_off("acceptor-1").await;
    std::fs::remove_dir_all(&disk).unwrap();
    std::fs::rename(&copy, &disk).unwrap();
    cluster.start_node("acceptor-3").await;
    cluster.start_node("acceptor-1").await;
    assert!(cluster.log_of("acceptor-1").contains("it is an old copy"));
    cluster.start_node("acceptor-2").await;
    cluster.silt("upgrade wait").await;
    assert_eq!(cluster.connect("shop/main").await.number("select count(*) from steps").await, 1);
}

#[tokio::test]
async fn acceptors_that_stopped_in_order_take_commits_before_any_controller_is_back() {
    let cluster = start_patient().await;
    let session = cluster.create_tenant("shop").await;
    session.execute("create table steps (step int)").await;
    let acceptors = ["acceptor-1", "acceptor-2", "acceptor-3"];
    for node in acceptors {
        cluster.shut_down(node).await;
    }
    cluster.kill_node("controller-1").await;
    start_and_commit(&cluster, &acceptors, &session).await;
    // It needs the acceptors as witnesses, while they still hold their tickets.
    cluster.start_node("controller-1").await;
    cluster.silt("branch create shop/fork --from main").await;
    assert_eq!(cluster.connect("shop/fork").await.number("select count(*) from steps").await, 1);
}

#[tokio::test]
async fn a_restart_beside_a_dead_acceptor_needs_no_controller() {
    let cluster = start_patient().await;
    let session = cluster.create_tenant("shop").await;
    session.execute("create table steps (step int)").await;
    cluster.kill_node("acceptor-3").await;
    cluster.silt("node stop acceptor-1").await;
    cluster.kill_node("controller-1").await;
    start_and_commit(&cluster, &["acceptor-1"], &session).await;
    assert_eq!(session.number("select count(*) from steps").await, 1);
}

/// An open bug: see the known issues in README.md.
#[tokio::test]
#[should_panic(expected = "the commit waits")]
async fn nor_does_a_reboot_during_which_another_acceptor_dies() {
    let cluster = start_patient().await;
    let session = cluster.create_tenant("shop").await;
    session.execute("create table steps (step int)").await;
    cluster.shut_down("acceptor-1").await;
    for node in ["controller-1", "acceptor-3"] {
        cluster.kill_node(node).await;
    }
    cluster.start_node("acceptor-1").await;
    let awaits_only_the_dead = async || {
        let log = cluster.log_of("acceptor-1");
        log.contains(r#"does not vote until it hears these peers peers=["acceptor-3"]"#)
    };
    let goes_on_waiting = async {
        until("the wait shows", awaits_only_the_dead).await;
        // A fix might log the same, and then commit after all.
        tokio::time::sleep(Duration::from_secs(3)).await;
    };
    tokio::select! {
        biased;
        () = session.execute("insert into steps values (1)") => {}
        () = goes_on_waiting => {
            // Or the cluster's stop would wait for it too.
            cluster.kill_node("compute-1").await;
            panic!("the commit waits")
        }
    }
}

/// There is no tenant, so no client carries a mark.
#[tokio::test]
async fn a_ticket_is_of_no_use_once_an_earlier_copy_has_run_without_the_catalog() {
    let cluster = Cluster::start_embedded().await;
    let disk = cluster.dir_of("acceptor-1");
    let [earlier, stopped] = ["earlier", "stopped"].map(|name| disk.with_extension(name));
    until_it_knows_its_peers(&cluster, "acceptor-1").await;
    cluster.shut_down("acceptor-1").await;
    // As from just before the stop. Peers would expose a copy from before the last start.
    run(Command::new("cp").arg("-a").args([&disk, &earlier])).await.success();
    std::fs::remove_file(earlier.join("journal/ticket")).unwrap();
    cluster.kill_node("controller-1").await;

    let log_has = |words| cluster.log_of("acceptor-1").matches(words).count();
    std::fs::rename(&disk, &stopped).unwrap();
    std::fs::rename(&earlier, &disk).unwrap();
    cluster.start_node("acceptor-1").await;
    until("it counts", async || log_has("has heard what a peer holds") == 2).await;
    cluster.switch_off("acceptor-1").await;

    std::fs::remove_dir_all(&disk).unwrap();
    std::fs::rename(&stopped, &disk).unwrap();
    cluster.start_node("controller-1").await;
    cluster.start_node("acceptor-1").await;
    until("it is exposed", async || log_has("it is an old copy") > 0).await;
}

/// The frozen peer holds each start up before it has spent its ticket.
#[tokio::test(flavor = "multi_thread")]
async fn a_stop_during_a_start_needs_no_operator() {
    let cluster = start_patient().await;
    let session = cluster.create_tenant("shop").await;
    session.execute("create table steps (step int)").await;
    cluster.pause_node("acceptor-3");
    let opened = cluster.dir_of("acceptor-1").join("journal/ticket-opened");
    for _ in 0..2 {
        cluster.silt("node stop acceptor-1").await;
        let mut start = cluster.command("node start acceptor-1").spawn().unwrap();
        while !opened.exists() && start.try_wait().unwrap().is_none() {
            tokio::time::sleep(Duration::from_millis(2)).await;
        }
        cluster.try_silt("node stop acceptor-1").await;
        start.wait().await.unwrap();
        start_and_commit(&cluster, &["acceptor-1"], &session).await;
        until("the ticket is spent", async || !opened.exists()).await;
    }
    cluster.resume_node("acceptor-3");
    assert_eq!(session.number("select count(*) from steps").await, 2);
}
