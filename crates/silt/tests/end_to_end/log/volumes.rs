//! Acceptors whose directories are real mount points.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use silt_testkit::{Cluster, Session, until};

use super::ledger::Ledger;

/// Unmounts when it is dropped.
struct Mount(PathBuf);

impl Mount {
    fn new(volume: &Path, point: PathBuf) -> Self {
        fs::create_dir_all(&point).unwrap();
        assert!(
            Command::new("mount").arg("--bind").args([volume, &point]).status().unwrap().success()
        );
        Self(point)
    }
}

impl Drop for Mount {
    fn drop(&mut self) {
        let _ = Command::new("umount").arg("--lazy").arg(&self.0).status();
    }
}

fn volume_of(cluster: &Cluster, node: &str) -> PathBuf {
    cluster.dir().join(format!("{node}.volume"))
}

async fn move_to_a_volume(cluster: &Cluster, node: &str) -> Mount {
    cluster.kill_node(node).await;
    fs::rename(cluster.dir_of(node), volume_of(cluster, node)).unwrap();
    let mount = Mount::new(&volume_of(cluster, node), cluster.dir_of(node));
    let registrations = || cluster.log_of(node).matches("may be given WAL").count();
    let before = registrations();
    cluster.start_node(node).await;
    until("the catalog knows the volume", async || registrations() > before).await;
    mount
}

fn refusals(cluster: &Cluster, node: &str) -> usize {
    cluster.log_of(node).matches("is not mounted").count()
}

fn moves(cluster: &Cluster) -> usize {
    cluster.log_of("controller-1").matches("moved a log").count()
}

#[tokio::test(flavor = "multi_thread")]
async fn acceptors_that_start_without_their_volumes_in_turn_take_no_wal_needs_root() {
    let cluster = Cluster::start_embedded().await;
    let mut ledger = Ledger::create(&cluster, "shop").await;
    ledger.write(&cluster).await;
    ledger.stop_compute(&cluster).await;
    let nodes = ["acceptor-2", "acceptor-3"];
    for node in nodes {
        let mount = move_to_a_volume(&cluster, node).await;
        cluster.kill_node(node).await;
        drop(mount);
        let before = moves(&cluster);
        cluster.try_silt(&format!("node start {node}")).await;
        until("it is refused, or the WAL has moved", async || {
            refusals(&cluster, node) > 0 || moves(&cluster) > before
        })
        .await;
    }

    for node in nodes {
        cluster.kill_node(node).await;
    }
    let _mounts = nodes.map(|node| Mount::new(&volume_of(&cluster, node), cluster.dir_of(node)));
    for node in nodes {
        cluster.start_node(node).await;
    }
    let session = Session::try_connect(&cluster.url("shop/main").await).await;
    assert!(session.is_ok(), "the WAL is only on the stand-ins");
    ledger.write(&cluster).await;
    ledger.check(&cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stand_in_is_refused_once_a_controller_starts_but_not_an_empty_volume_needs_root() {
    let cluster = Cluster::start_embedded().await;
    let mut ledger = Ledger::create(&cluster, "shop").await;
    ledger.write(&cluster).await;
    let node = "acceptor-1";
    let mount = move_to_a_volume(&cluster, node).await;
    cluster.kill_node("controller-1").await;
    cluster.kill_node(node).await;
    drop(mount);
    cluster.start_node(node).await;
    cluster.start_node("controller-1").await;
    until("it is judged", async || refusals(&cluster, node) + moves(&cluster) > 0).await;
    assert_eq!(moves(&cluster), 0, "the WAL has moved to the stand-in");

    cluster.kill_node(node).await;
    let empty = cluster.dir().join("empty");
    fs::create_dir(&empty).unwrap();
    let _mount = Mount::new(&empty, cluster.dir_of(node));
    cluster.start_node(node).await;
    until("the WAL has moved", async || moves(&cluster) > 0).await;
    ledger.write(&cluster).await;
    ledger.check(&cluster).await;
}

/// The volume is lost, and the operator means to go on without one. See the README.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "it is taken for a stand-in")]
async fn an_empty_directory_that_is_meant_to_replace_a_volume_is_let_in_needs_root() {
    let cluster = Cluster::start_embedded().await;
    Ledger::create(&cluster, "shop").await.write(&cluster).await;
    let node = "acceptor-1";
    let mount = move_to_a_volume(&cluster, node).await;
    cluster.kill_node(node).await;
    drop(mount);
    fs::remove_dir_all(volume_of(&cluster, node)).unwrap();
    cluster.try_silt(&format!("node start {node}")).await;
    until("it is judged", async || refusals(&cluster, node) + moves(&cluster) > 0).await;
    assert_eq!(refusals(&cluster, node), 0, "it is taken for a stand-in");
}
