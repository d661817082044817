//! Acceptors that come back with an empty, old or damaged disk.

use std::fs;
use std::path::Path;
use std::time::Duration;

use silt_consensus::{Action, TimelineState};
use silt_testkit::{Cluster, Credentials, Session, eventually, run, until};
use tokio::process::Command;

use super::ledger::Ledger;
use super::survivors::Insider;

async fn copy_directory(from: &Path, to: &Path) {
    fs::remove_dir_all(to).ok();
    run(Command::new("cp").arg("-a").args([from, to])).await.success();
}

async fn gives_no_answer(cluster: &Cluster) {
    let url = cluster.url("shop/main").await;
    let (head, session) =
        tokio::join!(cluster.try_silt("lsn shop/main"), Session::try_connect(&url));
    head.failure();
    assert!(session.is_err(), "served from a majority that lacks commits");
}

/// Acceptor 1 has lost commits that only acceptor 2 still holds. With acceptors 1 and 3 up, the
/// branch must give no answer; once acceptor 2 is back, it must heal well enough to do without it.
async fn refuses_until_the_witness_returns(cluster: &Cluster, ledger: &mut Ledger) {
    gives_no_answer(cluster).await;
    cluster.start_node("acceptor-2").await;
    ledger.check(cluster).await;
    takes_its_seat_again(cluster, ledger).await;
}

/// Shows that acceptor 1 becomes a full member, with no operator.
async fn takes_its_seat_again(cluster: &Cluster, ledger: &mut Ledger) {
    until("acceptor 1 is a member", async || {
        cluster.try_figure("acceptor-1", "upload_lag_bytes").await > Some(0)
    })
    .await;
    until("the change is over", async || cluster.log_of("controller-1").contains("moved a log"))
        .await;
    cluster.kill_node("acceptor-2").await;
    ledger.write(cluster).await;
    ledger.check(cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_empty_disk_does_not_vote_until_it_has_caught_up() {
    let cluster = Cluster::start().await;
    let mut ledger = Ledger::create(&cluster, "shop").await;
    cluster.kill_node("acceptor-3").await;
    ledger.write(&cluster).await;
    ledger.stop_compute(&cluster).await;
    cluster.kill_node("acceptor-1").await;
    cluster.kill_node("acceptor-2").await;
    fs::remove_dir_all(cluster.dir_of("acceptor-1")).unwrap();
    cluster.start_node("acceptor-1").await;
    cluster.start_node("acceptor-3").await;
    refuses_until_the_witness_returns(&cluster, &mut ledger).await;
}

/// Fails with `SILT_PLANTED_BUG=trust-vanished-disks`.
#[tokio::test(flavor = "multi_thread")]
async fn acceptors_that_boot_before_their_volumes_are_mounted_lose_nothing() {
    /// Lets the controller act on what it sees. Nothing should come of that, so there is no event
    /// to wait for.
    const TEMPTATION: Duration = Duration::from_secs(2);
    let cluster = Cluster::start().await;
    let mut ledger = Ledger::create(&cluster, "shop").await;
    ledger.write(&cluster).await;
    ledger.stop_compute(&cluster).await;
    let nodes = ["acceptor-1", "acceptor-2", "acceptor-3"];
    let volume = |node| cluster.dir().join(format!("{node}.volume"));
    for node in nodes {
        cluster.kill_node(node).await;
        fs::rename(cluster.dir_of(node), volume(node)).unwrap();
    }
    futures::future::join_all(nodes.map(|node| cluster.start_node(node))).await;

    for node in nodes {
        tokio::time::sleep(TEMPTATION).await;
        cluster.kill_node(node).await;
        fs::remove_dir_all(cluster.dir_of(node)).unwrap();
        fs::rename(volume(node), cluster.dir_of(node)).unwrap();
        cluster.start_node(node).await;
    }
    ledger.write(&cluster).await;
    ledger.check(&cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_fork_takes_no_first_write_on_directories_that_stand_in_for_volumes() {
    let cluster = Cluster::start().await;
    let mut ledger = Ledger::create(&cluster, "shop").await;
    ledger.write(&cluster).await;
    ledger.stop_compute(&cluster).await;
    cluster.silt("branch upload shop/main").await;
    cluster.silt("branch create shop/fork").await;
    let nodes = ["acceptor-2", "acceptor-3"];
    let volume = |node| cluster.dir().join(format!("{node}.volume"));
    for node in nodes {
        cluster.kill_node(node).await;
    }
    for node in nodes {
        fs::rename(cluster.dir_of(node), volume(node)).unwrap();
        cluster.start_node(node).await;
    }
    until("both stand-ins are noticed", async || {
        cluster.silt("rescue").await.contains("shop/main")
    })
    .await;
    let url = cluster.url("shop/fork").await;
    until("the error says why", async || {
        let refusal = Session::try_connect(&url).await.err().expect("it woke on the stand-ins");
        format!("{refusal:?}").contains("check that their volumes are mounted")
    })
    .await;

    for node in nodes {
        cluster.kill_node(node).await;
    }
    for node in nodes {
        fs::remove_dir_all(cluster.dir_of(node)).unwrap();
        fs::rename(volume(node), cluster.dir_of(node)).unwrap();
        cluster.start_node(node).await;
    }
    let fork = eventually("it wakes", async || Session::try_connect(&url).await.ok()).await;
    ledger.check_on(&fork).await;
}

/// The fork is woken before the second is noticed.
#[tokio::test(flavor = "multi_thread")]
async fn a_fork_that_was_woken_beside_one_stand_in_does_not_move_onto_a_second() {
    /// Lets the controller act on what it sees. Nothing should come of that.
    const TEMPTATION: Duration = Duration::from_secs(3);
    let cluster = Cluster::start().await;
    let mut ledger = Ledger::create(&cluster, "shop").await;
    ledger.write(&cluster).await;
    ledger.stop_compute(&cluster).await;
    cluster.silt("branch upload shop/main").await;
    cluster.silt("branch create shop/fork").await;
    let (url, nodes) = (cluster.url("shop/fork").await, ["acceptor-2", "acceptor-3"]);
    let volume = |node| cluster.dir().join(format!("{node}.volume"));
    let start_on_a_stand_in = async |node| {
        fs::rename(cluster.dir_of(node), volume(node)).unwrap();
        cluster.start_node(node).await;
        until("it is noticed", async || {
            cluster.try_figure(node, "timelines_on_other_disks").await > Some(0)
        })
        .await;
    };
    let wake =
        async || eventually("it wakes", async || Session::try_connect(&url).await.ok()).await;
    for node in nodes {
        cluster.kill_node(node).await;
    }
    start_on_a_stand_in("acceptor-2").await;
    wake().await.execute("create table notes as select 'early' as note").await;
    start_on_a_stand_in("acceptor-3").await;
    tokio::time::sleep(TEMPTATION).await;
    wake().await.execute("insert into notes values ('late')").await;
    cluster.silt("compute stop shop/fork").await;

    for node in nodes {
        cluster.kill_node(node).await;
    }
    for node in nodes {
        fs::remove_dir_all(cluster.dir_of(node)).unwrap();
        fs::rename(volume(node), cluster.dir_of(node)).unwrap();
        cluster.start_node(node).await;
    }
    let fork = wake().await;
    assert_eq!(fork.rows("select note from notes order by 1").await, ["early", "late"]);
    ledger.check_on(&fork).await;
}

/// No mount changes here, so nothing tells the stand-ins from two disks that were emptied in turn.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the WAL is only on the stand-ins")]
async fn volumes_that_return_together_after_stand_ins_took_over_in_turn_serve_their_branch() {
    let cluster = Cluster::start_embedded().await;
    let mut ledger = Ledger::create(&cluster, "shop").await;
    ledger.write(&cluster).await;
    ledger.stop_compute(&cluster).await;
    let nodes = ["acceptor-2", "acceptor-3"];
    let volume = |node| cluster.dir().join(format!("{node}.volume"));
    let moves = || cluster.log_of("controller-1").matches("moved a log").count();
    for node in nodes {
        let before = moves();
        cluster.kill_node(node).await;
        fs::rename(cluster.dir_of(node), volume(node)).unwrap();
        cluster.start_node(node).await;
        until("the WAL has moved", async || {
            moves() > before
                && cluster.try_figure(node, "timelines_on_other_disks").await == Some(0)
        })
        .await;
    }
    ledger.write(&cluster).await;
    ledger.stop_compute(&cluster).await;

    for node in nodes {
        cluster.kill_node(node).await;
    }
    for node in nodes {
        fs::remove_dir_all(cluster.dir_of(node)).unwrap();
        fs::rename(volume(node), cluster.dir_of(node)).unwrap();
        cluster.start_node(node).await;
    }
    let session = Session::try_connect(&cluster.url("shop/main").await).await;
    assert!(session.is_ok(), "the WAL is only on the stand-ins");
    ledger.check(&cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_catalog_alone_exposes_an_old_disk() {
    let cluster = Cluster::start().await;
    let mut ledger = Ledger::create(&cluster, "shop").await;
    let (disk, copy) = (cluster.dir_of("acceptor-1"), cluster.dir().join("copy"));
    ledger.write(&cluster).await;
    cluster.kill_node("acceptor-3").await;
    cluster.pause_node("acceptor-1");
    copy_directory(&disk, &copy).await;
    cluster.resume_node("acceptor-1");
    ledger.write(&cluster).await;
    ledger.stop_compute(&cluster).await;

    cluster.kill_node("acceptor-2").await;
    cluster.silt("node stop acceptor-1").await;
    copy_directory(&copy, &disk).await;
    cluster.start_node("acceptor-1").await;
    cluster.start_node("acceptor-3").await;
    refuses_until_the_witness_returns(&cluster, &mut ledger).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_old_disk_that_starts_before_the_controller_loses_no_commit() {
    let cluster = Cluster::start_embedded().await;
    let mut ledger = Ledger::create(&cluster, "shop").await;
    let (disk, copy) = (cluster.dir_of("acceptor-1"), cluster.dir().join("copy"));
    cluster.kill_node("acceptor-3").await;
    cluster.pause_node("acceptor-1");
    copy_directory(&disk, &copy).await;
    cluster.resume_node("acceptor-1");
    ledger.write(&cluster).await;
    for node in ["compute-1", "acceptor-1", "acceptor-2", "controller-1"] {
        cluster.kill_node(node).await;
    }

    copy_directory(&copy, &disk).await;
    tokio::join!(cluster.start_node("acceptor-1"), cluster.start_node("acceptor-3"));
    assert!(cluster.log_of("acceptor-1").contains("only peers vouch"));
    for node in ["controller-1", "compute-1"] {
        cluster.start_node(node).await;
    }
    refuses_until_the_witness_returns(&cluster, &mut ledger).await;
}

/// Fails with `SILT_PLANTED_BUG=old-disk-counts`.
#[tokio::test(flavor = "multi_thread")]
async fn an_old_disk_that_no_witness_exposes_loses_no_commit() {
    let cluster = Cluster::start_embedded().await;
    let mut ledger = Ledger::create(&cluster, "shop").await;
    let (disk, copy) = (cluster.dir_of("acceptor-1"), cluster.dir().join("copy"));
    let load = ledger.begin_load(&cluster).await;
    cluster.kill_node("acceptor-3").await;
    cluster.kill_node("controller-1").await;
    cluster.pause_node("acceptor-1");
    copy_directory(&disk, &copy).await;
    cluster.resume_node("acceptor-1");
    ledger.end_load(load).await;
    cluster.kill_node("compute-1").await;
    cluster.kill_node("acceptor-2").await;
    cluster.switch_off("acceptor-1").await;

    copy_directory(&copy, &disk).await;
    for node in ["controller-1", "compute-1", "acceptor-3", "acceptor-1"] {
        cluster.start_node(node).await;
    }
    gives_no_answer(&cluster).await;
    cluster.start_node("acceptor-2").await;
    ledger.check(&cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn after_a_power_cut_and_a_lost_disk_the_error_names_the_way_out() {
    let cluster = Cluster::start().await;
    let mut ledger = Ledger::create(&cluster, "shop").await;
    ledger.write(&cluster).await;
    ledger.stop_compute(&cluster).await;
    for node in ["acceptor-1", "acceptor-2", "acceptor-3"] {
        cluster.switch_off(node).await;
    }
    fs::remove_dir_all(cluster.dir_of("acceptor-3")).unwrap();
    for node in ["acceptor-1", "acceptor-2", "acceptor-3"] {
        cluster.start_node(node).await;
    }
    let advice = "acceptor-1 and acceptor-2 may have started on an old copy of a disk, and must \
                  first catch up with acceptor-3; if that cannot be, see `silt node vouch`";
    until("the error says why", async || {
        cluster.try_silt("lsn shop/main").await.failure().contains(advice)
    })
    .await;

    cluster.silt("node vouch acceptor-1").await;
    cluster.silt("node vouch acceptor-2").await;
    ledger.write(&cluster).await;
    until("the change is over", async || {
        cluster.try_figure("acceptor-3", "timelines_on_other_disks").await == Some(0)
    })
    .await;
    cluster.kill_node("acceptor-1").await;
    ledger.check(&cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_reboot_beside_a_lost_disk_is_explained_wherever_one_looks() {
    let cluster = Cluster::start().await;
    let mut ledger = Ledger::create(&cluster, "shop").await;
    ledger.write(&cluster).await;
    cluster.silt("branch create shop/fork").await;
    let url = cluster.url("shop/fork").await;
    cluster.silt("compute start shop/fork").await;
    cluster.switch_off("acceptor-1").await;
    cluster.switch_off("acceptor-3").await;
    fs::remove_dir_all(cluster.dir_of("acceptor-3")).unwrap();
    for node in ["acceptor-1", "acceptor-3"] {
        cluster.start_node(node).await;
    }
    cluster.try_silt("branch delete shop/fork").await.failure();

    let nodes = cluster.api().await.nodes().await.unwrap();
    let start = nodes.into_iter().find(|it| it.name.as_str() == "acceptor-1").unwrap().start;
    let vouch = format!("node vouch acceptor-1 --start {}", start.unwrap());
    let advice = &format!(
        "must first catch up with the former disk of acceptor-3. Bring that back; or if it is lost \
         and acceptor-1 was not restored from a snapshot or a backup, run `silt {vouch}`"
    );
    for command in ["status", "rescue"] {
        until("it says why", async || cluster.silt(command).await.contains(advice)).await;
    }
    until("a client is told why", async || {
        Session::try_connect(&url).await.is_err_and(|error| format!("{error:?}").contains(advice))
    })
    .await;

    cluster.silt(&vouch).await;
    until("nothing waits", async || !cluster.silt("status").await.contains("branches wait")).await;
    ledger.check(&cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_full_acceptor_that_missed_a_deletion_counts_again_after_a_reboot() {
    let cluster = Cluster::start().await;
    let mut ledger = Ledger::create(&cluster, "shop").await;
    ledger.write(&cluster).await;
    let head = cluster.lsn("shop/main").await;
    let kept = Insider(Credentials::of_controller(&cluster, "shop").await);
    until("it holds some of the log", async || {
        kept.ask("acceptor-3", Action::Poll).await.status.end >= head
    })
    .await;
    cluster.switch_off("acceptor-3").await;
    cluster.create_tenant("gone").await.execute("create table missed ()").await;
    let gone = Insider(Credentials::of_controller(&cluster, "gone").await);
    cluster.silt("tenant delete gone --purge").await;
    until("its log is deleted", async || {
        gone.ask("acceptor-1", Action::Poll).await.status.timeline_state == TimelineState::Deleted
    })
    .await;

    let mut start = cluster.command("node start acceptor-3");
    let bugs = std::env::var("SILT_PLANTED_BUG").unwrap_or_default() + ",no-room-for-timelines";
    run(start.env("SILT_PLANTED_BUG", bugs)).await.success();
    let figure = async |name| cluster.try_figure("acceptor-3", name).await;
    until("it has heard its peers, and owes only the deletion", async || {
        (figure("peers_unheard").await, figure("timelines_behind").await) == (Some(0), Some(1))
    })
    .await;
    cluster.kill_node("acceptor-1").await;
    ledger.write(&cluster).await;
    ledger.check(&cluster).await;
}

/// Its machine has gone on running, so it cannot have been resumed from a snapshot.
#[tokio::test(flavor = "multi_thread")]
async fn a_process_that_was_only_stopped_counts_without_the_third() {
    let cluster = Cluster::start().await;
    let mut ledger = Ledger::create(&cluster, "shop").await;
    ledger.write(&cluster).await;
    cluster.kill_node("acceptor-3").await;
    cluster.pause_node("acceptor-1");
    // Longer than any gap that an acceptor overlooks.
    tokio::time::sleep(Duration::from_secs(6)).await;
    cluster.resume_node("acceptor-1");
    ledger.check(&cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn machines_restart_one_after_another_under_load_and_no_commit_fails() {
    let cluster = Cluster::builder().setting("SILT_QUORUM_PATIENCE", "2m").start().await;
    let mut ledger = Ledger::create(&cluster, "shop").await;
    let load = ledger.begin_load(&cluster).await;
    for node in ["acceptor-1", "acceptor-2", "acceptor-3"] {
        cluster.switch_off(node).await;
        load.make_progress().await;
        cluster.start_node(node).await;
        // As the runbook says.
        until("it has heard its peers", async || {
            cluster.try_figure(node, "peers_unheard").await == Some(0)
        })
        .await;
    }
    ledger.end_load(load).await;
    ledger.check(&cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_disk_rolled_back_under_load_fails_no_commit_and_loses_none() {
    let cluster = Cluster::start().await;
    let mut ledger = Ledger::create(&cluster, "shop").await;
    let (disk, copy) = (cluster.dir_of("acceptor-1"), cluster.dir().join("copy"));
    let load = ledger.begin_load(&cluster).await;
    cluster.pause_node("acceptor-1");
    copy_directory(&disk, &copy).await;
    cluster.resume_node("acceptor-1");
    cluster.kill_node("acceptor-3").await;
    load.make_progress().await;
    cluster.start_node("acceptor-3").await;

    cluster.kill_node("acceptor-1").await;
    copy_directory(&copy, &disk).await;
    cluster.start_node("acceptor-1").await;
    assert!(cluster.log_of("acceptor-1").contains("old copy"));
    until("the change is over", async || cluster.log_of("controller-1").contains("moved a log"))
        .await;
    cluster.kill_node("acceptor-2").await;
    ledger.end_load(load).await;
    ledger.check(&cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_journal_damaged_in_the_middle_is_repaired_from_peers() {
    // So that the damage is in the last segment, where it could pass for a torn end.
    let cluster = Cluster::builder().with_default_segments().start().await;
    let mut ledger = Ledger::create(&cluster, "shop").await;
    cluster.kill_node("acceptor-3").await;
    ledger.write(&cluster).await;
    ledger.stop_compute(&cluster).await;
    cluster.silt("node stop acceptor-1").await;
    let segment = cluster.dir_of("acceptor-1").join("journal/segment-000000000000");
    let mut bytes = fs::read(&segment).unwrap();
    let middle = bytes.iter().rposition(|&byte| byte != 0).unwrap() / 2;
    bytes[middle..middle + 2000].fill(0xAA);
    fs::write(&segment, bytes).unwrap();

    cluster.start_node("acceptor-1").await;
    until("it is repaired", async || cluster.log_of("acceptor-1").contains("repaired damaged log"))
        .await;
    // Now a page server with nothing cached has only the repaired copy to read.
    for node in ["acceptor-2", "pageserver-1", "pageserver-2"] {
        cluster.kill_node(node).await;
    }
    for node in ["acceptor-3", "pageserver-1", "pageserver-2"] {
        cluster.start_node(node).await;
    }
    ledger.check(&cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn two_intact_acceptors_carry_on_without_the_third_and_without_a_controller() {
    let cluster = Cluster::builder().setting("SILT_QUORUM_PATIENCE", "2m").start().await;
    let mut ledger = Ledger::create(&cluster, "shop").await;
    let load = ledger.begin_load(&cluster).await;
    for node in ["controller-1", "acceptor-3", "acceptor-2", "acceptor-1"] {
        cluster.kill_node(node).await;
    }
    tokio::join!(cluster.start_node("acceptor-1"), cluster.start_node("acceptor-2"));
    ledger.end_load(load).await;
    cluster.start_node("controller-1").await;
    ledger.check(&cluster).await;
}
