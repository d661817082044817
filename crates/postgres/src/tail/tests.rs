use bytes::Bytes;
use futures::executor::block_on;
use silt_base::{Change, Error, Key, KeyRange, Value};

use self::Entry::{Commit, CommitOf, CommitPrepared, Other, Prepare, Rollback};
use super::*;
use crate::slru::{Patches, outcome_key, replay};
use crate::state::{Item, NextXid};
use crate::wal::effect::Ending;
use crate::wal::operation::transaction;
use crate::wal::record::{HEADER_BYTES, Header, Manager, checksum, plain};
use crate::wal::{Boundary, layout};

const START: Lsn = Lsn(layout::SEGMENT_BYTES + 8000);
/// The time of the last commit before [`START`].
const SHARED: i64 = 0x0102_0304_0506_0700;
const HOUR: i64 = 3_600_000_000;
/// That of every prepared transaction.
const XID: u32 = 7;

/// A record. Times count from [`SHARED`], and the first two have one length, as have the next three.
#[derive(Clone, Copy)]
enum Entry {
    Commit(i64),
    Prepare(i64),
    CommitPrepared(i64),
    /// Of another transaction than [`XID`].
    CommitOf(u32, i64),
    Rollback(u32),
    Other(usize),
}

fn ending_of(xid: u32, time: i64) -> Vec<u8> {
    let mut body = Ending::rollback_record(xid, Lsn::ZERO).split_off(HEADER_BYTES);
    body[2..10].copy_from_slice(&(SHARED + time).to_le_bytes());
    body
}

/// Its state begins with the magic number, the length of its file and its id.
fn preparation(time: i64) -> Vec<u8> {
    let header = [0x57F9_4534, 82, XID, 0].map(u32::to_le_bytes);
    let state = [header.as_flattened(), &(SHARED + time).to_le_bytes(), &[0; 54]].concat();
    plain(Manager::Transaction, transaction::PREPARE, Lsn::ZERO, &state).split_off(HEADER_BYTES)
}

/// The WAL of some entries, and what ingest stores of them.
#[derive(Default)]
struct Timeline {
    wal: Vec<u8>,
    /// An empty one stands for an erasure.
    values: BTreeMap<(Key, Lsn), Bytes>,
    /// `None` for an earlier release.
    fingerprint: Option<Fingerprint>,
    horizon: Lsn,
}

impl Timeline {
    fn of(entries: &[Entry], fingerprint: Option<Fingerprint>) -> Self {
        let mut timeline = Self { fingerprint, ..Self::default() };
        timeline.put(&LastRecord::new(Boundary { last_start: START, end: START }, fingerprint));
        let mut clock_steps = ClockSteps::default();
        let (time, last_end) = (CommitTime(SHARED), Some(START));
        let mut latest = LatestCommit { time, next_xid: NextXid(3), last_end };
        timeline.put(&latest);
        for entry in entries {
            let body = match *entry {
                Commit(time) => {
                    let main = &(SHARED + time).to_le_bytes().repeat(10)[..78];
                    plain(Manager::Transaction, transaction::COMMIT, Lsn::ZERO, main)
                        .split_off(HEADER_BYTES)
                }
                Prepare(time) => preparation(time),
                CommitPrepared(time) => ending_of(XID, time),
                CommitOf(xid, time) => ending_of(xid, time),
                Rollback(xid) => ending_of(xid, HOUR),
                Other(length) => vec![0; length],
            };
            let info = match entry {
                Commit(_) => transaction::COMMIT,
                Prepare(_) => transaction::PREPARE,
                CommitPrepared(_) | CommitOf(..) => {
                    transaction::COMMIT_PREPARED | transaction::HAS_FLAGS
                }
                Rollback(_) => transaction::ABORT_PREPARED | transaction::HAS_FLAGS,
                Other(_) => transaction::INVALIDATIONS,
            };
            timeline.append(info, &body);
            if let Commit(time) | CommitPrepared(time) | CommitOf(_, time) = *entry {
                let time = CommitTime(SHARED + time);
                clock_steps.note(latest.time, time, false);
                (latest.time, latest.last_end) = (latest.time.max(time), Some(timeline.end()));
            } else if let Prepare(_) = entry {
                let state = [&body[..], &[0; CHECKSUM_BYTES]].concat();
                timeline.values.insert((key::prepared(XID), timeline.end()), state.into());
            }
            if let CommitPrepared(_) | Rollback(XID) = *entry {
                timeline.values.insert((key::prepared(XID), timeline.end()), Bytes::new());
            }
            match *entry {
                CommitPrepared(_) => timeline.set_outcome(XID, Outcome::Committed),
                CommitOf(xid, _) => timeline.set_outcome(xid, Outcome::Committed),
                Rollback(xid) => timeline.set_outcome(xid, Outcome::Aborted),
                _ => {}
            }
            timeline.put(&latest);
            timeline.put(&clock_steps);
        }
        timeline
    }

    /// 0.1 noted neither where the last commit ended, nor setbacks.
    fn of_first_release(entries: &[Entry]) -> Self {
        let mut timeline = Self::of(entries, None);
        let latest = block_on(state::read(&timeline, timeline.end())).unwrap();
        timeline.put(&LatestCommit { last_end: None, ..latest });
        timeline.put(&ClockSteps::default());
        timeline
    }

    fn set_outcome(&mut self, xid: u32, outcome: Outcome) {
        let mut patches = Patches::default();
        patches.set_outcome(xid, outcome);
        let Some(Change::Write(_, Value::Delta(delta))) = patches.into_changes().next() else {
            panic!("an outcome is one delta");
        };
        let (key, end) = (outcome_key(xid), self.end());
        let page = block_on(self.get(key, end)).unwrap();
        self.values.insert((key, end), replay(page.as_deref(), &[(end, delta)]).unwrap());
    }

    fn append(&mut self, info: u8, body: &[u8]) {
        let (after, length) = (self.end(), (HEADER_BYTES + body.len()) as u32);
        let (previous, manager) = (Lsn::ZERO, Manager::Transaction as u8);
        let mut header = Header { length, xid: 0, previous, info, manager, checksum: 0 };
        header.checksum = checksum(&[&header.encode(), body].concat());
        self.wal.extend(layout::lay_out(&[&header.encode(), body].concat(), after, 0));
        let last_start = layout::skip_header(after);
        let next = |known| Fingerprint::after(Some(known), &header.encode());
        self.fingerprint = self.fingerprint.and_then(next);
        self.put(&LastRecord::new(Boundary { last_start, end: self.end() }, self.fingerprint));
    }

    fn put<T: Item>(&mut self, item: &T) {
        self.values.insert((T::KEY, self.end()), item.encode());
    }

    fn end(&self) -> Lsn {
        START + self.wal.len() as u64
    }
}

impl Store for Timeline {
    async fn get(&self, key: Key, at: Lsn) -> Result<Option<Bytes>> {
        if at < self.horizon {
            return Err(Error::not_kept("it has expired"));
        }
        Ok(self.values.range((key, START)..=(key, at)).last().map(|(_, value)| value.clone()))
    }

    async fn scan(&self, range: KeyRange, at: Lsn, _: usize) -> Result<Vec<(Key, Bytes)>> {
        let found = self.values.iter().filter(|((key, lsn), _)| range.contains(key) && *lsn <= at);
        let latest = BTreeMap::from_iter(found.map(|((key, _), value)| (*key, value.clone())));
        Ok(latest.into_iter().filter(|(_, value)| !value.is_empty()).collect())
    }
}

/// Whether a tail that goes on after `tail` may take the place of `saved`. The answer must be
/// the same with fingerprints and without.
fn fits(saved: &[Entry], tail: &[Entry]) -> bool {
    let (new, old) = (Timeline::of(saved, Some(Fingerprint::default())), Timeline::of(saved, None));
    let expected = joins(&new, tail).inspect(|at| assert_eq!(*at, new.end())).map(|_| START);
    // A refusal keeps the tail out as well.
    match try_join(&old, tail) {
        Err(error) => assert_eq!((error.kind(), expected), (ErrorKind::NotKept, None)),
        Ok(fork_point) => assert_eq!(fork_point, expected),
    }
    expected.is_some()
}

fn joins(saved: &Timeline, tail: &[Entry]) -> Option<Lsn> {
    try_join(saved, tail).unwrap()
}

fn try_join(saved: &Timeline, tail: &[Entry]) -> Result<Option<Lsn>> {
    let tail = Timeline::of(&[tail, &[Commit(HOUR)]].concat(), None);
    block_on(fork_point(saved, saved.end(), START, &tail.wal))
}

#[test]
fn a_true_tail_that_cannot_be_checked_is_not_taken_for_a_deposed_writer_s() {
    let new = Some(Fingerprint::default());
    for (entries, fingerprint, has_expired) in [
        (&[Commit(-HOUR)][..], None, false),
        (&[Commit(1), Other(8)], None, true),
        (&[Prepare(1)], new, true),
    ] {
        let mut saved = Timeline::of(entries, fingerprint);
        saved.horizon = if has_expired { saved.end() } else { START };
        assert_eq!(try_join(&saved, entries).unwrap_err().kind(), ErrorKind::NotKept);
    }
}

#[test]
fn an_old_tail_joins_an_earlier_release_s_wal_at_a_commit_that_is_kept() {
    let commit = Timeline::of(&[Other(8), Commit(1)], None).end();
    let entries = [Other(8), Commit(1), Prepare(2), Other(8)];
    for count in 2..=entries.len() {
        let saved = Timeline { horizon: commit, ..Timeline::of(&entries[..count], None) };
        assert_eq!(joins(&saved, &entries), Some(commit));
        assert!(try_join(&saved, &[Other(8), Commit(3), Prepare(2), Other(8)]).is_err());
    }
    let saved = Timeline { horizon: commit, ..Timeline::of(&entries, None) };
    assert_eq!(joins(&saved, &[Other(8), Commit(1), Prepare(3), Other(8)]), None);
}

#[test]
fn an_old_tail_does_not_join_at_a_record_that_only_mentions_the_last_commit_s_time() {
    let entries = [Rollback(9), Other(80), Other(8)];
    let horizon = Timeline::of(&entries[..2], None).end();
    let saved = Timeline { horizon, ..Timeline::of(&entries, None) };
    let fork_point = try_join(&saved, &[Rollback(8), Prepare(0), Other(8)]);
    assert_eq!(fork_point.map_err(|error| error.kind()), Err(ErrorKind::NotKept));
}

#[test]
fn an_earlier_release_s_last_commit_is_not_evidence_enough() {
    for fingerprint in [None, Some(Fingerprint::default())] {
        let saved = Timeline::of(&[Commit(1)], fingerprint);
        let evidence = block_on(evidence_from(&saved, saved.end())).unwrap();
        assert_eq!(evidence, fingerprint.map(|_| saved.end()));
    }
}

/// Only a fingerprint tells these apart.
#[test]
fn an_earlier_release_may_have_stored_the_same_of_two_writers() {
    let stored = |entries| {
        let values = Timeline::of(entries, None).values.into_iter();
        BTreeMap::from_iter(values.map(|((key, _), value)| (key, value)))
    };
    let (one, other) =
        ([Commit(1), Other(8), Other(16), Other(8)], [Commit(1), Other(16), Other(8), Other(8)]);
    assert_eq!(stored(&one), stored(&other));
}

#[test]
fn a_tail_fits_while_the_clock_is_behind() {
    for entries in [&[Commit(-HOUR)][..], &[Commit(1), Commit(-HOUR), Other(8)]] {
        let saved = Timeline::of(entries, Some(Fingerprint::default()));
        assert_eq!(joins(&saved, entries), Some(saved.end()));
    }
}

#[test]
fn a_tail_that_begins_before_the_horizon_is_known_by_its_last_saved_commit_and_what_follows() {
    let entries = [Other(8), Commit(1), Prepare(2), Other(9000)];
    let mut saved = Timeline::of(&entries, Some(Fingerprint::default()));
    saved.horizon = saved.end();
    assert_eq!(joins(&saved, &entries), Some(saved.end()));
    assert_eq!(joins(&saved, &[Other(8), Commit(3), Prepare(2), Other(9000)]), None);
    assert_eq!(joins(&saved, &[Other(8), Commit(1), Prepare(3), Other(9000)]), None);
}

#[test]
fn a_tail_does_not_fit_if_only_its_last_records_do() {
    let saved = Timeline::of(&[Other(8), Other(16), Other(8)], Some(Fingerprint::default()));
    assert_eq!(joins(&saved, &[Other(16), Other(8), Other(8)]), None);
}

#[test]
fn the_last_record_of_an_earlier_release_has_no_fingerprint() {
    let old: LastRecord = postcard::from_bytes(&[100, 40]).unwrap();
    assert_eq!((Boundary::from(old).last_start, old.fingerprint), (Lsn(60), None));
}

#[test]
fn a_tail_fits_the_wal_that_it_continues() {
    let saved = [Other(150), Commit(2), Commit(1), Prepare(3), Other(9000)];
    assert!((1..=saved.len()).all(|count| fits(&saved[..count], &saved)));
    let after_a_setback = [Commit(-HOUR), Commit(1), Other(8)];
    assert!(fits(&after_a_setback, &after_a_setback));
}

#[test]
fn a_tail_fits_when_its_first_commit_was_overtaken_on_its_way_to_the_log() {
    assert!(fits(&[Commit(-1)], &[Commit(-1)]));
}

#[test]
fn a_deposed_tail_does_not_replace_the_commit_of_a_writer_whose_clock_is_behind() {
    assert!(!fits(&[Commit(1), Commit(-HOUR)], &[Commit(1), Commit(2)]));
    assert!(!fits(&[Commit(-HOUR)], &[Commit(1)]));
}

#[test]
fn a_deposed_tail_does_not_undo_a_rollback_prepared() {
    let after_a_commit = |last| [Prepare(1), Commit(2), last];
    let saved = after_a_commit(Rollback(XID));
    assert!(!fits(&saved, &after_a_commit(CommitPrepared(3))));
    assert!(!fits(&saved, &after_a_commit(Rollback(XID + 1))));
    for own in [saved, after_a_commit(CommitPrepared(1))] {
        assert!(fits(&own, &own));
    }
}

#[test]
fn a_deposed_tail_does_not_undo_the_rollback_of_what_was_prepared_after_the_last_commit() {
    let after_a_prepare = |last| [Commit(2), Prepare(3), last];
    let saved = after_a_prepare(Rollback(XID));
    for deposed in [CommitPrepared(4), CommitPrepared(1), Rollback(XID + 1)] {
        assert!(!fits(&saved, &after_a_prepare(deposed)));
    }
    for own in [Rollback(XID), CommitPrepared(4), CommitPrepared(1), Other(8)] {
        assert!(fits(&after_a_prepare(own), &after_a_prepare(own)));
    }
}

#[test]
fn a_deposed_tail_does_not_commit_what_the_first_release_saw_rolled_back() {
    let own = [Prepare(1), Commit(2), Rollback(XID)];
    let mut saved = Timeline::of(&own, None);
    let time = CommitTime(SHARED + 2);
    saved.put(&LatestCommit { time, next_xid: NextXid(3), last_end: None });
    assert_eq!(joins(&saved, &own), Some(START));
    assert_eq!(joins(&saved, &[Prepare(1), Commit(2), CommitPrepared(3)]), None);
    let saved = Timeline::of_first_release(&[Commit(2), Rollback(9)]);
    assert_eq!(joins(&saved, &[Commit(2), CommitOf(8, 3)]), None);
}

#[test]
fn a_deposed_tail_with_a_slow_clock_does_not_commit_what_the_first_release_saw_rolled_back() {
    let mut saved = Timeline::of(&[Prepare(1), Commit(2), Rollback(XID)], None);
    let time = CommitTime(SHARED + 2);
    saved.put(&LatestCommit { time, next_xid: NextXid(3), last_end: None });
    let fork_point = try_join(&saved, &[Prepare(1), Commit(2), CommitPrepared(1)]);
    assert!(!matches!(fork_point, Ok(Some(_))), "the rollback is undone");
}

#[test]
fn a_deposed_tail_does_not_drop_a_commit_that_the_first_release_saw_out_of_order() {
    for (own, deposed) in [
        (CommitPrepared(1), Rollback(XID)),
        (CommitOf(8, 1), CommitOf(9, 1)),
        (CommitOf(u32::MAX, 1), Rollback(9)),
    ] {
        let saved = Timeline::of_first_release(&[Prepare(1), Commit(2), own]);
        assert_eq!(joins(&saved, &[Prepare(1), Commit(2), deposed]), None);
    }
}

#[test]
fn a_true_tail_fits_the_outcomes_that_the_first_release_stored() {
    // The second ending of `XID` leaves both bits set.
    let own = [Prepare(1), CommitOf(8, 3), Rollback(XID), CommitPrepared(2), CommitOf(1 << 20, 1)];
    for count in 1..=own.len() {
        let mut saved = Timeline::of_first_release(&own[..count]);
        assert_eq!(joins(&saved, &own), Some(START));
        saved.values.retain(|(key, _), _| *key != outcome_key(XID));
        assert_eq!(joins(&saved, &own), Some(START), "with the page truncated away");
    }
    let saved = Timeline::of_first_release(&own);
    let start = Timeline::of(&own[..2], None).end();
    let rest = &saved.wal[start.since(START) as usize..];
    assert_eq!(block_on(fork_point(&saved, saved.end(), start, rest)).unwrap(), Some(start));
}

/// An open bug: see the README's known issues.
#[test]
#[should_panic(expected = "the saved records are replaced")]
fn a_deposed_tail_with_the_same_outcomes_does_not_replace_what_the_first_release_saved() {
    let saved = Timeline::of_first_release(&[Commit(2), Other(8), Other(16), CommitOf(8, 1)]);
    let fork_point = try_join(&saved, &[Commit(2), Other(16), Other(8), CommitOf(8, 0)]);
    assert!(!matches!(fork_point, Ok(Some(_))), "the saved records are replaced");
}

#[test]
fn a_deposed_tail_does_not_replace_other_records() {
    assert!(!fits(&[Commit(2)], &[Commit(1)]));
    assert!(!fits(&[Prepare(2)], &[Prepare(1)]));
    assert!(!fits(&[Commit(1), Other(8)], &[Commit(1), Other(16)]));
}
