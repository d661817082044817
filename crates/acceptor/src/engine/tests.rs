//! The threads, on a disk that fails.

use std::time::SystemTime;

use silt_base::{Generation, Lsn, Membership, Term};
use silt_consensus::dates::{Arrival, WallTime};
use silt_consensus::{Action, DiskWatermark, Intent, Request, TermHistory};
use silt_wire::security::ClusterSecrets;
use silt_wire::{Node, NodeOptions, Role};

use super::*;
use crate::UptimeClock;
use crate::disk::breakable::BreakableDisk;

fn start() -> (BreakableDisk, Arc<Engine>) {
    start_with("acceptor-1", UptimeClock::default())
}

fn start_with(node: &str, uptime: UptimeClock) -> (BreakableDisk, Arc<Engine>) {
    let disk = BreakableDisk::new(0);
    let node = node.parse().unwrap();
    let (store, committer, mut reclaimer) = Store::open(
        Arc::new(disk.clone()),
        node,
        None,
        crate::store::MarkKey::new([0; 32]),
        1 << 20,
        Duration::ZERO,
        uptime,
    )
    .unwrap();
    // Leaves the reclaimer nothing to sync for a long while.
    reclaimer.tick(Instant::now() + Duration::from_secs(3600)).unwrap();
    (disk, Engine::start(store, committer, reclaimer).unwrap())
}

#[tokio::test]
async fn a_failed_sync_is_never_acknowledged_and_never_retried() {
    let (disk, engine) = start();
    let id = LogId { tenant: TenantId(1), timeline: TimelineId(1) };
    let write = || engine.perform(vec![(id, Task::Offload(Lsn(1)))]);
    write().await.unwrap();

    disk.fail_next_sync();
    assert!(write().await.is_err());
    assert!(write().await.is_err(), "the disk works again, but what it holds is unknown");
    let failure = engine.stop().unwrap_err();
    assert_eq!(failure.kind(), ErrorKind::Internal, "the node stops, and keeps its disk");
}

#[tokio::test]
async fn a_sync_that_fails_on_the_callers_thread_halts_the_engine_too() {
    let (disk, engine) = start();
    let id = LogId { tenant: TenantId(1), timeline: TimelineId(1) };
    let write_here = async || {
        let (done, answer) = oneshot::channel();
        engine.submit(id, Task::Offload(Lsn(1)), |it| drop(done.send(it))).commit_here();
        matches!(answer.await, Ok(Ok(_)))
    };
    assert!(write_here().await);

    disk.fail_next_sync();
    assert!(!write_here().await);
    assert!(!write_here().await);
    assert_eq!(engine.stop().unwrap_err().kind(), ErrorKind::Internal);
}

#[tokio::test]
async fn a_committer_that_is_stuck_on_a_working_disk_is_a_symptom() {
    let (directory, (_, engine)) = (tempfile::tempdir().unwrap(), start());
    let place = NodeOptions::on_loopback("acceptor-1".parse().unwrap(), directory.path().into());
    let secrets = ClusterSecrets::generate(&[]).unwrap().of(Role::Acceptor);
    let node = Node::start(Role::Acceptor, place, secrets).unwrap();
    let until_symptom_is = async |wanted: bool| {
        while node.health().symptoms().iter().any(|it| it.check == Check::Journal) != wanted {
            tokio::time::sleep(RECLAIM_INTERVAL).await;
        }
    };
    let story = async {
        let (release, released) = std::sync::mpsc::channel::<()>();
        let id = LogId { tenant: TenantId(1), timeline: TimelineId(1) };
        engine.submit(id, Task::Offload(Lsn(1)), move |_| _ = released.recv());
        until_symptom_is(true).await;
        drop(release);
        until_symptom_is(false).await;
    };
    tokio::select! {
        () = engine.watch_committer(node.health()) => unreachable!("it watches for ever"),
        ended = tokio::time::timeout(Duration::from_secs(120), story) => ended.unwrap(),
    }
    engine.stop().unwrap();
}

#[tokio::test]
async fn after_a_long_stop_no_record_hides_a_lost_one_from_the_witnesses() {
    let uptime = UptimeClock::default();
    let (_, engine) = start_with("acceptor-1", uptime.clone());
    let (store, id) = (&engine.store, LogId { tenant: TenantId(1), timeline: TimelineId(1) });
    let members = vec![store.member()];
    let membership = Membership { generation: Generation(1), members, successors: None };
    let vote = Action::Vote { term: Term(1), intent: Intent::Write };
    let vote = Request::lone(store.member(), Lsn(1), membership.into(), vote);
    // The watch sees no stop before its first nap.
    while store.unchecked_stop().is_none() {
        uptime.shift(60);
        tokio::time::sleep(RECLAIM_INTERVAL).await;
    }

    let lost = store.mark().sequence + 1;
    let (done, mut answer) = oneshot::channel();
    engine.submit(id, Task::Request(vote), |it| drop(done.send(it))).commit_here();
    tokio::time::timeout(Duration::from_secs(1), &mut answer).await.ok();
    assert!(store.has_lost(lost), "the disk passes for current");
    assert!(store.mark().sequence < lost, "the vote was not held back");

    while answer.try_recv().is_err() {
        store.unchecked_stop().into_iter().for_each(|stop| store.note_checked(stop));
        tokio::time::sleep(RECLAIM_INTERVAL).await;
    }
    assert!(store.mark().sequence >= lost);
    engine.stop().unwrap();
}

/// Carries out a request on a timeline of which `engine` is the only member.
async fn request(engine: &Engine, action: Action, marks: Vec<DiskWatermark>) {
    let (me, id) = (engine.store.member(), LogId { tenant: TenantId(1), timeline: TimelineId(1) });
    let membership = Membership { generation: Generation(1), members: vec![me], successors: None };
    let request = Request { marks, ..Request::lone(me, Lsn(1), membership.into(), action) };
    engine.perform(vec![(id, Task::Request(request))]).await.unwrap();
}

/// A disk loses `lost` records in a long stop. The peer that knows is asked only after the disk has
/// made `made` new ones, and a client has shown it their mark.
async fn is_exposed_by_a_late_peer(lost: u64, made: u64) -> bool {
    let uptime = UptimeClock::default();
    let (_, engine) = start_with("acceptor-1", uptime.clone());
    let (_, peer) = start_with("acceptor-2", UptimeClock::default());
    let store = &engine.store;
    request(&peer, Action::Configure, vec![store.mark_ahead(lost)]).await;
    while store.unchecked_stop().is_none() {
        uptime.shift(60);
        tokio::time::sleep(RECLAIM_INTERVAL).await;
    }
    while store.must_hold_back_records() {
        store.unchecked_stop().into_iter().for_each(|stop| store.note_checked(stop));
        tokio::time::sleep(RECLAIM_INTERVAL * 4).await;
    }
    for term in (1..=made).map(Term) {
        request(&engine, Action::Vote { term, intent: Intent::Write }, Vec::new()).await;
    }
    request(&peer, Action::Configure, vec![store.mark()]).await;
    let is_exposed = store.is_exposed_by_any(&peer.store.witnessed(store.member().node));
    engine.stop().and(peer.stop()).unwrap();
    is_exposed
}

#[tokio::test]
async fn a_late_peer_exposes_a_disk_that_has_made_fewer_records_than_it_lost() {
    assert!(is_exposed_by_a_late_peer(20, 5).await);
}

#[tokio::test]
async fn a_late_peer_exposes_a_disk_that_has_made_more_records_than_it_lost() {
    assert!(is_exposed_by_a_late_peer(5, 20).await, "the disk passes for current");
}

#[tokio::test]
async fn a_late_peer_does_not_expose_a_disk_that_was_only_stopped() {
    assert!(!is_exposed_by_a_late_peer(0, 20).await);
}

#[tokio::test]
async fn a_late_peer_exposes_a_disk_whose_restore_no_clock_showed() {
    let (_, engine) = start();
    let lost = engine.store.mark_ahead(5);
    for term in (1..=20).map(Term) {
        request(&engine, Action::Vote { term, intent: Intent::Write }, Vec::new()).await;
    }
    engine.stop().unwrap();
    assert!(engine.store.is_exposed_by(lost), "the disk passes for current");
}

#[tokio::test]
async fn wal_that_waited_for_the_disk_is_stamped_when_it_was_saved() {
    let (disk, engine) = start();
    let (id, to) = (LogId { tenant: TenantId(1), timeline: TimelineId(1) }, engine.store.member());
    let members = Membership { generation: Generation(1), members: vec![to], successors: None };
    let (term, start, wal) = (Term(1), Lsn(1000), Bytes::from_iter(0..100));
    let task = |action| Task::Request(Request::lone(to, start, members.clone().into(), action));
    let history = TermHistory::default().continued(term, start, start);
    let election =
        [Action::Vote { term, intent: Intent::Write }, Action::Adopt { history, sealed: false }];
    engine.perform(election.map(|it| (id, task(it))).into()).await.unwrap();

    let (stall, (done, answered)) = (disk.stall(), oneshot::channel());
    let append = task(Action::Append { term, start, bytes: wal.clone(), commit: start });
    engine.submit(id, append, |_| _ = done.send(SystemTime::now()));
    thread::sleep(5 * SYNC_TOLERANCE);
    let stalled_until = WallTime::from(SystemTime::now());
    drop(stall);
    let saving = stalled_until..=answered.await.unwrap().into();

    engine.settle_stamps(id).await;
    let (_, reading) = engine.store.locate(id, 100, Instant::now(), |it| start..it.end).unwrap();
    let [Stamp { arrival: Arrival::At { time, .. }, .. }] = reading.stamps()[..] else {
        panic!("{:?}", reading.stamps())
    };
    assert!(saving.contains(&time), "{time:?} is not within {saving:?}");
    assert_eq!(reading.read().unwrap(), wal);
    engine.stop().unwrap();
}
