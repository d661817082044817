//! Old copies of the disk.

use std::cell::Cell;
use std::sync::atomic::Ordering;

use silt_consensus::{RecoveryStatus, Trust};

use super::*;

#[test]
fn an_old_copy_is_exposed_however_much_it_does_afterwards() {
    let (mut bench, id) = (Bench::new(), log_id(0));
    bench.elect(id, START).unwrap();
    let (copy, held) = (bench.disk.snapshot(), bench.store.mark());
    bench.append(id, 10).unwrap();
    let lost = bench.store.mark();
    let lost_after_restart = bench.restart().store.mark();

    let mut old = Bench::open(copy, Duration::from_secs(60)).unwrap();
    for _ in 0..3 {
        assert!(old.store.is_exposed_by(lost) && old.store.is_exposed_by(lost_after_restart));
        assert!(!old.store.is_exposed_by(held) && !old.store.is_exposed_by(old.store.mark()));
        (0..10).for_each(|_| drop(old.append(id, 10).unwrap()));
        old.wait(CHECKPOINT_WAIT).unwrap();
        old = old.restart();
    }
}

#[test]
fn a_forged_mark_exposes_nothing() {
    let bench = Bench::new();
    let mark = bench.store.mark();
    for sequence in [1, mark.sequence + 1, u64::MAX] {
        assert!(bench.store.has_lost(sequence));
        assert!(!bench.store.is_exposed_by(DiskWatermark { sequence, ..mark }));
    }
    for change in 1..=0xff {
        assert!(!bench.store.is_exposed_by(DiskWatermark { proof: mark.proof ^ change, ..mark }));
    }
}

#[test]
fn the_marks_of_peers_survive_a_crash() {
    let mut bench = Bench::new();
    let peer = Member { node: "acceptor-2".parse().unwrap(), incarnation: Incarnation(7) };
    let mark = bench.store.key.sign(peer, 99, 1);
    let request = Request { marks: vec![mark], ..bench.request(Action::Configure) };
    bench.perform(log_id(0), Task::Request(request)).unwrap();
    bench.committer.commit(Vec::new(), bench.committer.deadline().unwrap()).unwrap();
    assert_eq!(bench.lose_power().store.witnessed(peer.node), [mark]);
}

#[test]
fn the_marks_that_a_peer_has_jumped_over_survive_crashes_and_checkpoints() {
    let mut bench = Bench::new();
    let peer = Member { node: "acceptor-2".parse().unwrap(), incarnation: Incarnation(7) };
    let marks = [99, 1 << 40].map(|sequence| bench.store.key.sign(peer, sequence, 1));
    let request = Request { marks: marks.into(), ..bench.request(Action::Configure) };
    bench.perform(log_id(0), Task::Request(request)).unwrap();
    bench.committer.commit(Vec::new(), bench.committer.deadline().unwrap()).unwrap();
    for _ in 0..2 {
        bench = bench.lose_power();
        assert_eq!(bench.store.witnessed(peer.node), marks);
        bench.reclaimer.checkpoint(bench.now).unwrap();
    }
}

#[test]
fn the_gap_of_a_long_stop_holds_no_mark_of_the_disk_and_lasts() {
    let (mut bench, id) = (Bench::new(), log_id(0));
    bench.elect(id, START).unwrap();
    let (mut held, mut lost) = (vec![bench.store.mark()], Vec::new());
    // The date may stand anywhere.
    for date in [3600, 0, 7200].map(Duration::from_secs) {
        lost.push(bench.store.mark_ahead(1));
        *bench.store.last_stop.lock() = Some(date);
        for _ in 0..3 {
            bench.append(id, 10).unwrap();
            held.push(bench.store.mark());
        }
    }
    for _ in 0..3 {
        assert!(!bench.store.is_exposed_by_any(&held));
        assert!(lost.iter().all(|&mark| bench.store.is_exposed_by(mark)));
        bench = bench.lose_power();
        bench.reclaimer.checkpoint(bench.now).unwrap();
    }
}

/// Each round is cut short at another write, with dates ahead of the sequence and behind it.
/// Fails with `SILT_PLANTED_BUG=journal-skips-sync`.
#[test]
fn no_crash_around_a_jump_exposes_a_sound_disk() {
    let (mut bench, id) = (Bench::new(), log_id(0));
    bench.elect(id, START).unwrap();
    let mut held = vec![bench.store.mark()];
    for round in 0..600 {
        let year = [57, 200, 0][round as usize % 3];
        *bench.store.last_stop.lock() = Some(Duration::from_secs(year * 365 * 86_400 + round));
        match round % 7 {
            6 => bench.disk.fail_next_sync(),
            changes => bench.disk.die_after(changes * changes),
        }
        let is_done = bench.append(id, 10).is_ok();
        held.push(bench.store.mark());
        if is_done {
            bench.reclaimer.checkpoint(bench.now).ok();
        }
        bench = if round % 2 == 0 { bench.lose_power() } else { bench.restart() };
        assert!(!bench.store.is_exposed_by_any(&held), "round {round}");
        let last = held.last().unwrap().sequence;
        assert!(bench.store.tables.lock().summary.identity.holds(last), "round {round}");
    }
}

#[test]
fn after_a_long_stop_no_reply_counts_until_the_witnesses_have_been_asked() {
    let (mut bench, id) = (Bench::new(), log_id(0));
    bench.elect(id, START).unwrap();
    let (store, naps) = (&bench.store, Cell::new(0));
    let oversleeps_twice = || {
        store.uptime.shift(60);
        naps.replace(naps.get() + 1) < 2
    };
    store.watch_for_gaps(oversleeps_twice).unwrap();
    // So that the stop alone is held against a reply, and neither the watch's end nor its gaps.
    store.watched_until.store(u64::MAX, Ordering::Release);
    let trust = || {
        let mut status = bench.status(id);
        status.recovery_status =
            RecoveryStatus { epoch: store.epoch(), ..RecoveryStatus::default() };
        let asked = status.membership.clone();
        store.stamp_recovery_status(&mut status, &asked);
        status.recovery_status.trust
    };
    assert_eq!(trust(), Trust::Recovering);
    let stop = store.unchecked_stop().unwrap();
    store.note_checked(stop - 1);
    assert_eq!(trust(), Trust::Recovering, "they were asked before this stop");
    store.note_checked(stop);
    assert_eq!(trust(), Trust::Current);
}
