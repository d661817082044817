//! Two futures of one disk, which no clock tells apart.

use std::hash::Hasher;

use siphasher::sip::SipHasher24;

use super::*;

/// Two processes that start on copies of one disk, whose sequence is that of the 100th second.
fn futures_at(date: u64) -> [Bench; 2] {
    let mut bench = Bench::open(BreakableDisk::new(0), Duration::from_secs(100)).unwrap();
    bench.elect(log_id(0), START).unwrap();
    [(); 2].map(|()| Bench::open(bench.disk.snapshot(), Duration::from_secs(date)).unwrap())
}

/// The marks of `count` more appends.
fn work(bench: &mut Bench, count: usize) -> Vec<DiskWatermark> {
    let append = |_| bench.append(log_id(0), 10).map(|_| bench.store.mark()).unwrap();
    (0..count).map(append).collect()
}

/// Has a client show `marks` to a peer, each after `pause`.
fn show(peer: &mut Bench, marks: &[DiskWatermark], pause: Duration) {
    for &mark in marks {
        peer.now += pause;
        let request = Request { marks: vec![mark], ..peer.request(Action::Configure) };
        peer.perform(log_id(0), Task::Request(request)).unwrap();
    }
}

/// One draw in 255 is the same by chance.
#[test]
fn draws_tell_apart_two_futures_with_the_same_sequences() {
    let [mut undone, mut resumed] = futures_at(200);
    let (lost, held) = (work(&mut undone, 200), work(&mut resumed, 300));
    assert!(!lost.iter().any(|mark| resumed.store.has_lost(mark.sequence)));
    let exposing = lost.iter().filter(|&&mark| resumed.store.is_exposed_by(mark)).count();
    assert!(exposing >= 185, "only {exposing} expose the disk");
    assert!(!resumed.store.is_exposed_by_any(&held));
}

#[test]
fn a_peer_that_was_away_keeps_its_mark_when_a_client_shows_it_higher_ones() {
    for restarts in [false, true] {
        let node = "acceptor-2".parse().unwrap();
        let member = Member { node, incarnation: Incarnation(7) };
        let mut peer = Bench::new();
        let marks = Vec::from_iter((1..200).map(|it| peer.store.key.sign(member, it, 1)));
        show(&mut peer, &marks[..5], Duration::ZERO);
        if restarts {
            peer.wait(CHECKPOINT_WAIT).unwrap();
            peer = peer.lose_power();
        } else {
            peer.now += Duration::from_secs(1);
        }
        show(&mut peer, &marks[20..100], Duration::from_millis(10));
        show(&mut peer, &marks[100..110], Duration::from_secs(1));
        assert!(peer.store.witnessed(node).contains(&marks[4]));

        show(&mut peer, &marks[110..], Duration::from_secs(1));
        assert_eq!(peer.store.witnessed(node).len(), 17);
    }
}

/// The sequence alone must do, since the catalog has no more.
#[test]
fn two_futures_jump_apart_although_the_date_is_behind_the_sequence() {
    let after_a_start = futures_at(50);
    let after_a_stop = futures_at(200);
    for bench in &after_a_stop {
        *bench.store.last_stop.lock() = Some(Duration::from_secs(50));
    }
    let passes = [after_a_start, after_a_stop].map(|[mut undone, mut resumed]| {
        let (lost, held) = (work(&mut undone, 5), work(&mut resumed, 20));
        let resumed = resumed.lose_power();
        assert!(!resumed.store.is_exposed_by_any(&held));
        !lost.iter().all(|mark| resumed.store.has_lost(mark.sequence))
    });
    assert_eq!(passes, [false; 2], "the disk passes for current");
}

#[test]
fn a_mark_of_an_earlier_release_exposes_an_old_copy_and_no_other() {
    let [mut sound, _] = futures_at(200);
    let old = sound.disk.snapshot();
    let DiskWatermark { member, sequence, .. } = work(&mut sound, 1)[0];
    let mut hasher = SipHasher24::new_with_key(&[0; 16]);
    hasher.write(&member.incarnation.0.to_le_bytes());
    hasher.write(&sequence.to_le_bytes());
    hasher.write(b"acceptor-1");
    let mark = DiskWatermark { member, sequence, proof: hasher.finish() };

    assert!(Bench::open(old, Duration::from_secs(300)).unwrap().store.is_exposed_by(mark));
    let mut upgraded = sound.restart();
    work(&mut upgraded, 5);
    assert!(!upgraded.store.is_exposed_by(mark));
}

/// A known issue: see the README.
#[test]
#[should_panic(expected = "the disk passes for current")]
fn a_late_peer_exposes_a_disk_that_has_outrun_it_and_restarted() {
    let [mut undone, mut resumed] = futures_at(200);
    let lost = work(&mut undone, 5);
    work(&mut resumed, 20);
    assert!(resumed.restart().store.is_exposed_by_any(&lost), "the disk passes for current");
}
