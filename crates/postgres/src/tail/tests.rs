use std::collections::BTreeMap;

use bytes::Bytes;
use futures::executor::block_on;
use silt_base::PostgresVersion::V15;
use silt_base::{Key, KeyRange};

use self::Entry::{Commit, CommitOf, CommitPrepared, Other, Prepare, Rollback};
use super::*;
use crate::state::{CommitTime, Item, LatestCommit, NextXid};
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
    values: BTreeMap<(Key, Lsn), Bytes>,
    /// `None` for an earlier release.
    fingerprint: Option<Fingerprint>,
    horizon: Lsn,
}

impl Timeline {
    fn of(entries: &[Entry], fingerprint: Option<Fingerprint>) -> Self {
        let mut timeline = Self { fingerprint, ..Self::default() };
        timeline.put(&LastRecord::new(Boundary { last_start: START, end: START }, fingerprint));
        timeline.put(&Control::new(V15, 0, Default::default()));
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
                (latest.time, latest.last_end) = (latest.time.max(time), Some(timeline.end()));
            }
            timeline.put(&latest);
        }
        timeline
    }

    fn append(&mut self, info: u8, body: &[u8]) {
        let (after, length) = (self.end(), (HEADER_BYTES + body.len()) as u32);
        let (previous, manager) = (Lsn::ZERO, Manager::Transaction as u8);
        let mut header = Header { length, xid: 0, previous, info, manager, checksum: 0 };
        header.checksum = checksum(&[&header.encode(), body].concat());
        self.wal.extend(layout::lay_out(V15, &[&header.encode(), body].concat(), after, 0));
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

    async fn scan(&self, _: KeyRange, _: Lsn, _: usize) -> Result<Vec<(Key, Bytes)>> {
        unreachable!("a fingerprint is one key")
    }
}

fn fingerprinted(entries: &[Entry]) -> Timeline {
    Timeline::of(entries, Some(Fingerprint::default()))
}

/// Whether a tail that goes on after `tail` may take the place of `saved`.
fn check(saved: &Timeline, tail: &[Entry]) -> Result<bool, ErrorKind> {
    let tail = Timeline::of(&[tail, &[Commit(HOUR)]].concat(), None);
    block_on(matches(saved, saved.end(), START, &tail.wal)).map_err(|error| error.kind())
}

fn fits(saved: &[Entry], tail: &[Entry]) -> bool {
    check(&fingerprinted(saved), tail).unwrap()
}

#[test]
fn a_true_tail_that_cannot_be_checked_is_not_taken_for_a_deposed_writer_s() {
    let mut saved = fingerprinted(&[Prepare(1)]);
    saved.horizon = saved.end();
    assert_eq!(check(&saved, &[Prepare(1)]), Err(ErrorKind::NotKept));
}

/// The two writers commit the same transactions, and their last records have the same bounds.
#[test]
fn no_tail_replaces_or_is_dropped_for_what_was_saved_without_a_fingerprint() {
    let own = [Commit(2), Other(8), Other(16), CommitOf(8, 1)];
    let deposed = [Commit(2), Other(16), Other(8), CommitOf(8, 0)];
    for tail in [own, deposed] {
        assert_eq!(check(&Timeline::of(&own, None), &tail), Err(ErrorKind::NotKept));
    }
    assert!(fits(&own, &own) && !fits(&own, &deposed));
}

#[test]
fn an_earlier_release_s_last_commit_is_not_evidence_enough() {
    for fingerprint in [None, Some(Fingerprint::default())] {
        let saved = Timeline::of(&[Commit(1)], fingerprint);
        let evidence = block_on(evidence_from(&saved, saved.end())).unwrap();
        assert_eq!(evidence, fingerprint.map(|_| saved.end()));
    }
}

#[test]
fn a_tail_that_begins_before_the_horizon_is_known_by_its_last_saved_commit_and_what_follows() {
    let entries = [Other(8), Commit(1), Prepare(2), Other(9000)];
    let mut saved = fingerprinted(&entries);
    saved.horizon = saved.end();
    assert_eq!(check(&saved, &entries), Ok(true));
    assert_eq!(check(&saved, &[Other(8), Commit(3), Prepare(2), Other(9000)]), Ok(false));
    assert_eq!(check(&saved, &[Other(8), Commit(1), Prepare(3), Other(9000)]), Ok(false));
}

#[test]
fn a_tail_does_not_fit_if_only_its_last_records_do() {
    assert!(!fits(&[Other(8), Other(16), Other(8)], &[Other(16), Other(8), Other(8)]));
}

#[test]
fn a_tail_fits_the_wal_that_it_continues() {
    let saved = [Other(150), Commit(2), Commit(1), Prepare(3), Other(9000)];
    assert!((1..=saved.len()).all(|count| fits(&saved[..count], &saved)));
}

#[test]
fn a_tail_fits_whatever_the_order_of_its_commits_times() {
    for entries in [
        &[Commit(-1)][..],
        &[Commit(-HOUR)],
        &[Commit(1), Commit(-HOUR), Other(8)],
        &[Commit(-HOUR), Commit(1), Other(8)],
    ] {
        assert!(fits(entries, entries));
    }
}

#[test]
fn a_deposed_tail_does_not_replace_the_commit_of_a_writer_whose_clock_is_behind() {
    assert!(!fits(&[Commit(1), Commit(-HOUR)], &[Commit(1), Commit(2)]));
    assert!(!fits(&[Commit(-HOUR)], &[Commit(1)]));
}

#[test]
fn a_deposed_tail_does_not_change_how_a_prepared_transaction_ended() {
    let endings =
        [Rollback(XID), Rollback(XID + 1), CommitPrepared(1), CommitPrepared(4), Other(8)];
    for [first, second] in [[Prepare(1), Commit(2)], [Commit(2), Prepare(3)]] {
        for (saved, own) in endings.into_iter().enumerate() {
            for (tail, other) in endings.into_iter().enumerate() {
                assert_eq!(fits(&[first, second, own], &[first, second, other]), saved == tail);
            }
        }
    }
}

#[test]
fn a_deposed_tail_does_not_replace_other_records() {
    assert!(!fits(&[Commit(2)], &[Commit(1)]));
    assert!(!fits(&[Prepare(2)], &[Prepare(1)]));
    assert!(!fits(&[Commit(1), Other(8)], &[Commit(1), Other(16)]));
}
