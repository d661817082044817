//! Acceptors whose machines restart, on their own disks or on old copies that no witness exposes.

use std::fs;
use std::io::Write;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use silt_acceptor::UptimeClock;
use silt_base::ErrorKind;
use silt_consensus::quorum::{Statuses, committed_in};
use silt_consensus::{Action, DiskWatermark, Reply, Trust};
use silt_log_client::WriterOptions;

use crate::faults::go_back_unseen;
use crate::group::{Group, Timeline, UPTIME_SECONDS, until};

const LIMIT: u64 = 256 << 20;
/// Ample for an answer that should not come.
const TEMPTATION: Duration = Duration::from_secs(2);

async fn until_trust_is(group: &Group, index: usize, timeline: &Timeline, trust: Trust) {
    until("it is trusted that far", async || {
        group.status(index, timeline).await.is_some_and(|it| it.recovery_status.trust == trust)
    })
    .await;
}

/// Fails with `SILT_PLANTED_BUG=old-disk-counts`.
#[tokio::test(flavor = "multi_thread")]
async fn an_old_disk_and_a_laggard_decide_nothing_without_the_third() {
    // Whether or not only its process has restarted.
    for is_rebooted in [true, false] {
        let (mut group, timeline) = Group::with_an_old_disk_and_a_laggard(LIMIT).await;
        group.stop_node(1).await;
        if is_rebooted {
            group.forget_boot(0);
        }
        group.start_node(0);
        group.start_node(2);
        assert_eq!(group.member(0).await, group.members[0], "only the laggard was asked");
        group.member(2).await;

        let log = timeline.log.clone().with_patience(TEMPTATION);
        let options = WriterOptions { patience: TEMPTATION, ..Default::default() };
        let (head, elected, sealed) = tokio::join!(log.head(), log.elect(options), log.seal());
        assert_eq!((head.ok(), elected.ok().map(|(_, end)| end), sealed.ok()), (None, None, None));
        let refusal = timeline.log.outage(TEMPTATION).await;
        assert_eq!(refusal.kind(), ErrorKind::Unavailable);
        group.start_node(1);
        group.check(&timeline).await;
    }
}

/// Fails with `SILT_PLANTED_BUG=old-disk-counts`.
#[tokio::test(flavor = "multi_thread")]
async fn a_disk_from_before_an_election_does_not_revive_the_deposed_writer() {
    let mut group = Group::start(LIMIT).await;
    let mut timeline = group.timeline();
    timeline.write(1, 100).await;
    for index in 0..3 {
        until("it has it all", async || group.serves_all(index, &timeline).await).await;
    }
    group.stop_node(2).await;
    group.stop_node(0).await;
    group.copy_disk(0);
    group.start_node(0);
    let deposed = group.status_once_up(0, &timeline).await.promised;
    timeline.log.depose().await.unwrap();
    group.stop_node(0).await;
    group.stop_node(1).await;
    group.restore_disk(0);
    group.forget_boot(0);
    group.start_node(0);
    group.start_node(2);

    // Both would take its next commit, so they must not be a quorum.
    let mut statuses = Statuses::new();
    for index in [0, 2] {
        statuses.insert(group.members[index], group.status_once_up(index, &timeline).await);
    }
    assert!(statuses.values().all(|status| status.follows(deposed)));
    let membership = timeline.log.membership().unwrap();
    assert_eq!(committed_in(&membership, deposed, &statuses), None);
}

#[tokio::test(flavor = "multi_thread")]
async fn after_a_power_cut_all_three_count_again_even_where_one_lagged() {
    let mut group = Group::start(LIMIT).await;
    let (mut known, mut unknown) = (group.timeline(), group.timeline());
    known.write(5, 1000).await;
    group.switch_off(2).await;
    known.write(5, 1000).await;
    unknown.write(5, 1000).await;
    group.switch_off(0).await;
    group.switch_off(1).await;
    (0..3).for_each(|index| group.start_node(index));
    for timeline in [&known, &unknown] {
        for index in 0..3 {
            until_trust_is(&group, index, timeline, Trust::Current).await;
        }
    }
    group.stop_node(0).await;
    for timeline in [&mut known, &mut unknown] {
        timeline.write(1, 100).await;
        group.check(timeline).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn doubts_outlive_the_process_until_an_operator_vouches() {
    let mut group = Group::start(LIMIT).await;
    let mut timeline = group.timeline();
    timeline.write(5, 1000).await;
    group.stop_node(2).await;
    group.switch_off(0).await;
    for _ in 0..2 {
        group.start_node(0);
        assert_eq!(
            group.status_once_up(0, &timeline).await.recovery_status.trust,
            Trust::Recovering
        );
        group.stop_node(0).await;
    }
    group.start_node(0);
    until("the operator is heard", async || {
        group.calls(0).vouch(group.members[0], None).await.is_ok()
    })
    .await;
    timeline.write(5, 1000).await;
    group.stop_node(0).await;
    group.start_node(0);
    group.check(&timeline).await;
}

/// Node 0 goes back, with its boot witness, to before a commit that node 2 has missed. Its uptime
/// goes back by `lost_seconds`. Only node 1 has the commit, and it is not running.
async fn resume_beside_a_laggard(lost_seconds: i64) -> (Group, Timeline) {
    let mut group = Group::start(LIMIT).await;
    let mut timeline = group.timeline();
    until("the laggard has been greeted", async || {
        let expected = group.status_once_up(2, &timeline).await.recovery_status.uptimes;
        expected.iter().any(|it| it.member == group.members[0])
    })
    .await;
    group.stop_node(2).await;
    group.stop_node(0).await;
    group.copy_disk(0);
    let witness = group.boot_witnesses(0).remove(0);
    let memory = fs::read(&witness).unwrap();
    group.start_node(0);
    timeline.write(1, 100).await;
    group.stop_node(0).await;
    group.stop_node(1).await;

    group.restore_disk(0);
    fs::write(witness, memory).unwrap();
    group.uptimes[0].shift(-lost_seconds);
    group.start_node(0);
    group.start_node(2);
    (group, timeline)
}

/// Fails with `SILT_PLANTED_BUG=resumed-counts`.
#[tokio::test(flavor = "multi_thread")]
async fn a_machine_that_goes_back_together_with_its_memory_loses_no_commit() {
    let (mut group, timeline) = resume_beside_a_laggard(60).await;
    for index in [0, 2] {
        group.status_once_up(index, &timeline).await;
    }
    let log = timeline.log.clone().with_patience(TEMPTATION);
    let options = WriterOptions { patience: TEMPTATION, ..Default::default() };
    let (head, elected) = tokio::join!(log.head(), log.elect(options));
    assert_eq!((head.ok(), elected.ok().map(|(_, end)| end)), (None, None), "a commit is lost");
    until_trust_is(&group, 0, &timeline, Trust::Recovering).await;
    group.start_node(1);
    group.check(&timeline).await;
}

/// Both that answer are just as they would be if the process had only been stopped meanwhile, and
/// then they carry on without the third. A known issue: see the README.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "a commit is lost")]
async fn a_machine_that_goes_back_and_leaves_no_trace_in_its_clock_loses_no_commit() {
    let (_group, timeline) = resume_beside_a_laggard(0).await;
    assert!(timeline.log.head().await.unwrap() >= timeline.end(), "a commit is lost");
}

/// The peer gets its evidence only after it has answered, and no client shows it to the old copy.
#[tokio::test(flavor = "multi_thread")]
async fn a_peer_that_has_answered_before_still_exposes_a_running_acceptor() {
    let mut group = Group::start(LIMIT).await;
    let (timeline, member) = (group.timeline(), group.members[0]);
    let Reply { sequence, proof, .. } = go_back_unseen(&mut group, &timeline).await;
    for index in 0..3 {
        until_trust_is(&group, index, &timeline, Trust::Current).await;
    }
    tokio::time::sleep(TEMPTATION).await;
    assert_eq!(group.member(0).await, member);

    let mut evidence = timeline.envelope(group.members[1], Action::Configure);
    evidence.request.marks = vec![DiskWatermark { member, sequence, proof }];
    group.calls(1).step(evidence).await.unwrap();
    until("it gives up its disk", async || group.member(0).await != member).await;
}

/// Fails with `SILT_PLANTED_BUG=resumed-counts`.
#[tokio::test(flavor = "multi_thread")]
async fn a_machine_whose_uptime_leaps_must_hear_its_peers() {
    let mut group = Group::start(LIMIT).await;
    let mut timeline = group.timeline();
    timeline.write(1, 100).await;
    group.stop_node(1).await;
    group.stop_node(2).await;
    let epoch = group.status_once_up(0, &timeline).await.recovery_status.epoch;
    // A leap passes for a delay if the watch had to wait for something else in that very nap.
    until("a leap is noticed", async || {
        group.uptimes.iter().for_each(|clock| clock.shift(60));
        tokio::time::sleep(TEMPTATION / 4).await;
        group.status_once_up(0, &timeline).await.recovery_status.epoch > epoch
    })
    .await;
    assert_eq!(group.status_once_up(0, &timeline).await.recovery_status.trust, Trust::Recovering);
    group.start_node(1);
    group.start_node(2);
    until_trust_is(&group, 0, &timeline, Trust::Current).await;
}

/// No clock shows either restore. `tell` writes a generation to the `device`, as the kernel would.
async fn notice_restores(device: &str, tell: impl Fn(&fs::File, u64)) {
    let root = tempfile::tempdir().unwrap();
    fs::create_dir(root.path().join("dev")).unwrap();
    let device = fs::File::create(root.path().join("dev").join(device)).unwrap();
    tell(&device, 0);
    let mut group = Group::start(LIMIT).await;
    let timeline = group.timeline();
    group.stop_node(0).await;
    group.uptimes[0] = UptimeClock::with_root(root.path());
    group.uptimes[0].shift(UPTIME_SECONDS);

    for (generation, is_running) in [(1, true), (2, false)] {
        group.stop_node(2).await;
        group.start_node(0);
        until_trust_is(&group, 0, &timeline, Trust::Current).await;
        if !is_running {
            group.stop_node(0).await;
        }
        tell(&device, generation);
        if !is_running {
            group.start_node(0);
        }
        assert_eq!(
            group.status_once_up(0, &timeline).await.recovery_status.trust,
            Trust::Recovering
        );
        group.start_node(2);
        until_trust_is(&group, 0, &timeline, Trust::Current).await;
        group.stop_node(0).await;
    }
}

fn write_vmclock(device: &fs::File, disruption_marker: u64, flags: u64, counter: u64) {
    for (at, field) in [(16, disruption_marker), (24, flags), (104, counter)] {
        device.write_all_at(&field.to_le_bytes(), at).unwrap();
    }
}

/// Fails with `SILT_PLANTED_BUG=resumed-counts`, as do the next two.
#[tokio::test(flavor = "multi_thread")]
async fn a_restore_that_the_hypervisor_tells_of_is_noticed_at_once() {
    notice_restores("vmclock0", |device, generation| write_vmclock(device, 0, 1 << 8, generation))
        .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restore_is_noticed_by_a_vmclock_without_a_generation_counter() {
    notice_restores("vmclock0", |device, generation| write_vmclock(device, generation, 0, 0)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restore_that_only_the_kernels_log_shows_is_noticed() {
    notice_restores("kmsg", |mut device, generation| {
        let message = match generation {
            0 => "random: crng init done",
            _ => "random: crng reseeded due to virtual machine fork",
        };
        let record = format!("5,{},1234567,-;{message}\n", 400 + generation);
        device.write_all(record.as_bytes()).unwrap();
    })
    .await;
}

/// Its last holder discards a log that is gone, if an old catalog does not know it either.
#[tokio::test(flavor = "multi_thread")]
async fn an_old_disk_and_a_laggard_do_not_show_that_a_log_is_gone() {
    let mut group = Group::start(LIMIT).await;
    let mut timeline = group.timeline();
    group.stop_node(2).await;
    group.stop_node(0).await;
    group.copy_disk(0);
    group.leave_tail(1, &timeline, 1).await;
    group.stop_node(1).await;
    // Node 0 needs a peer to start. That one goes back too, so that no mark exposes the copy.
    group.copy_disk(2);
    let witness = group.boot_witnesses(2).remove(0);
    let memory = fs::read(&witness).unwrap();
    group.start_node(0);
    group.start_node(2);
    group.member(0).await;
    group.stop_node(2).await;
    group.restore_disk(2);
    fs::write(witness, memory).unwrap();
    timeline.saved = vec![7; 1 << 20];
    assert_eq!(group.leave_tail(0, &timeline, 1).await, timeline.end());
    group.switch_off(0).await;
    group.restore_disk(0);
    (0..3).for_each(|index| group.start_node(index));
    until_trust_is(&group, 0, &timeline, Trust::Behind).await;
    until_trust_is(&group, 2, &timeline, Trust::Current).await;

    assert!(!timeline.log.is_gone().await, "the only copy of a commit would be discarded");
    group.check(&timeline).await;
}
