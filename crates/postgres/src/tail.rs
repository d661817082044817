//! Tells whether WAL of unknown origin is what a timeline has ingested, without the timeline's log.

use std::collections::BTreeMap;

use silt_base::{Error, ErrorKind, Lsn, Result, planted};

use crate::history::{last_commit_end, last_record};
use crate::state::{self, CommitTime, Fingerprint, LastRecord, LatestCommit, Setbacks};
use crate::status::Outcome;
use crate::store::scan_all;
use crate::wal::effect::{Ending, TransactionEffect};
use crate::wal::frame::Framer;
use crate::wal::record::Record;
use crate::{Store, key};

/// What a prepared transaction's stored state has after the bytes from its record.
const CHECKSUM_BYTES: usize = 4;

/// Where a fork can go on with the rest of `wal`, which continues the timeline from `start`, and
/// still have all that the timeline has at `at`. `None` if `wal` is another writer's, and `NotKept` if
/// what would tell is gone or was never stored.
///
/// `start` need not be kept if a commit lies between it and `at`.
pub async fn junction(store: &impl Store, at: Lsn, start: Lsn, wal: &[u8]) -> Result<Option<Lsn>> {
    let saved = state::read::<LastRecord>(store, at).await?;
    let shared = match state::read::<LastRecord>(store, start).await {
        Err(error) if error.kind() == ErrorKind::NotKept => None,
        shared => Some(shared?),
    };
    if saved.fingerprint.is_none() || planted::is_on("ingested-by-an-earlier-release") {
        let from = match shared {
            Some(_) => Some(start),
            None => end_of_latest_commit(store, at, start, wal).await?,
        };
        let from = from.ok_or_else(|| Error::not_kept("it begins before the history window"))?;
        let rest = &wal[from.since(start) as usize..];
        return Ok(has_commits_of(store, at, from, rest).await?.then_some(from));
    }
    let mut fingerprint = shared.and_then(|shared| shared.fingerprint);
    let (mut framer, mut end) = (Framer::default(), start);
    while end < at
        && let Ok(Some(frame)) = framer.frame(&wal[end.since(start) as usize..], end, None)
    {
        (end, fingerprint) = (frame.boundary.end, Fingerprint::after(fingerprint, frame.record));
    }
    if end == at
        && shared.is_none()
        && fingerprint.is_none()
        && !has_commit_after(store, at, start).await?
    {
        return Err(Error::not_kept("it begins before the history window"));
    }
    Ok((end == at && fingerprint == saved.fingerprint).then_some(at))
}

/// A position from which the pages must be kept to check a tail that begins before `at`. `None` if no
/// pages but those at the tail's start would do.
pub async fn evidence_from(store: &impl Store, at: Lsn) -> Result<Option<Lsn>> {
    match state::read::<LastRecord>(store, at).await?.fingerprint {
        Some(_) => last_commit_end(store, at).await,
        None if planted::is_on("old-commit-is-evidence") => last_commit_end(store, at).await,
        None => Ok(None),
    }
}

async fn has_commit_after(store: &impl Store, at: Lsn, start: Lsn) -> Result<bool> {
    Ok(last_commit_end(store, at).await? > Some(start))
}

/// Where `wal` has the commit with the latest time that the timeline has at `at`. The two agree up to
/// there, since another writer would not repeat that time.
async fn end_of_latest_commit(
    store: &impl Store,
    at: Lsn,
    start: Lsn,
    wal: &[u8],
) -> Result<Option<Lsn>> {
    let latest = state::read::<LatestCommit>(store, at).await?.time;
    let (mut framer, mut end) = (Framer::default(), start);
    while let Ok(Some(frame)) = framer.frame(&wal[end.since(start) as usize..], end, None)
        && frame.boundary.end <= at
    {
        end = frame.boundary.end;
        // Other records may mention that time, also where the two differ.
        if has_time(frame.record, latest) && is_commit(frame.record) {
            let is_stored = state::read::<LatestCommit>(store, end).await?.time == latest;
            return Ok(is_stored.then_some(end));
        }
    }
    Ok(None)
}

fn is_commit(record: &[u8]) -> bool {
    planted::is_on("any-record-dates-a-tail")
        || Record::decode_intact(record).is_ok_and(|record| {
            matches!(
                TransactionEffect::decode(&record),
                Ok(Some(TransactionEffect::End(ending))) if ending.outcome == Outcome::Committed
            )
        })
}

fn has_time(record: &[u8], time: CommitTime) -> bool {
    let time = time.0.to_le_bytes();
    record.windows(time.len()).any(|bytes| bytes == time)
}

/// For WAL that an earlier release ingested, with no fingerprint: whether `wal` has every commit,
/// `PREPARE TRANSACTION` and `ROLLBACK PREPARED` that the timeline has at `at`. That does not show the two to be one.
///
/// Only the latest time of a commit is stored. Another writer's WAL would not repeat it, so the two
/// agree through the record that has it. Another writer's commits after that have earlier times, and
/// so show as a setback of the clock.
async fn has_commits_of(store: &impl Store, at: Lsn, start: Lsn, wal: &[u8]) -> Result<bool> {
    let latest = state::read::<LatestCommit>(store, at).await?;
    let is_time_shared = state::read::<LatestCommit>(store, start).await?.time == latest.time;
    let every_prepared = || key::prepared(0)..=key::prepared(u32::MAX);
    let shared = scan_all(store, every_prepared(), start).await?;
    let open = scan_all(store, every_prepared(), at).await?;
    let mut unseen = Vec::from_iter(open.iter().filter(|prepared| !shared.contains(prepared)));
    let (mut ended, mut outcomes) = (Vec::new(), BTreeMap::new());

    let mut agreed = is_time_shared.then_some(start);
    let (mut framer, mut end) = (Framer::default(), start);
    let mut last = last_record(store, start).await?;
    while let Ok(Some(frame)) = framer.frame(&wal[end.since(start) as usize..], end, None)
        && frame.boundary.end <= at
    {
        (end, last) = (frame.boundary.end, frame.boundary);
        if agreed.is_none() && has_time(frame.record, latest.time) {
            agreed = Some(end);
        }
        unseen.retain(|(_, state)| {
            !frame.record.ends_with(&state[..state.len().saturating_sub(CHECKSUM_BYTES)])
        });
        let Ok(record) = Record::decode_intact(frame.record) else { continue };
        match TransactionEffect::decode(&record) {
            Ok(Some(TransactionEffect::Prepare { xid, .. }))
                if agreed.is_some() && !planted::is_on("tail-undoes-a-late-prepare") =>
            {
                ended.push(key::prepared(xid));
            }
            Ok(Some(TransactionEffect::End(Ending { xid, outcome, time, .. }))) => {
                let is_news = outcome == Outcome::Committed && CommitTime(time) > latest.time;
                if is_news && !planted::is_on("tail-commits-later") {
                    return Ok(false);
                }
                // After a `PREPARE TRANSACTION` that failed late, the ending is a plain abort.
                outcomes.insert(key::prepared(xid), outcome);
            }
            _ => {}
        }
    }
    let Some(agreed) = agreed else { return Ok(false) };

    // What has ended since then was rolled back, unless the timeline has a later commit.
    let may_be_committed = latest.last_end.is_none_or(|it| it > agreed);
    ended.extend(scan_all(store, every_prepared(), agreed).await?.into_iter().map(|(key, _)| key));
    ended.retain(|key| open.iter().all(|(it, _)| it != key));
    ended.retain(|_| !planted::is_on("tail-undoes-a-rollback"));
    let has_endings = ended.iter().all(|key| {
        outcomes.get(key).is_some_and(|&outcome| may_be_committed || outcome == Outcome::Aborted)
    });

    let just_before = CommitTime(latest.time.0.saturating_sub(1));
    let is_clock_behind = state::read::<Setbacks>(store, at).await?.around(just_before).is_some();
    let fits = has_endings && unseen.is_empty() && last == last_record(store, at).await?;
    if fits && (is_clock_behind && may_be_committed || planted::is_on("the-clock-was-behind")) {
        return Err(Error::not_kept("the branch's clock was behind"));
    }
    Ok(fits)
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use futures::executor::block_on;
    use silt_base::{Error, Key, KeyRange};

    use self::Entry::{Commit, CommitPrepared, Other, Prepare, Rollback};
    use super::*;
    use crate::state::{Item, NextXid};
    use crate::wal::operation::transaction;
    use crate::wal::record::{HEADER_BYTES, Header, Manager, checksum, short};
    use crate::wal::{Boundary, layout};

    const START: Lsn = Lsn(layout::SEGMENT_BYTES + 8000);
    /// The time of the last commit before [`START`].
    const SHARED: i64 = 0x0102_0304_0506_0700;
    const HOUR: i64 = 3_600_000_000;
    /// That of every prepared transaction.
    const XID: u32 = 7;

    /// A record. Times count from [`SHARED`], and the first two have one length, as have the next two.
    #[derive(Clone, Copy)]
    enum Entry {
        Commit(i64),
        Prepare(i64),
        CommitPrepared(i64),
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
        short(Manager::Transaction, transaction::PREPARE, Lsn::ZERO, &state).split_off(HEADER_BYTES)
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
            let mut setbacks = Setbacks::default();
            let (time, last_end) = (CommitTime(SHARED), Some(START));
            let mut latest = LatestCommit { time, next_xid: NextXid(3), last_end };
            timeline.put(&latest);
            for entry in entries {
                let body = match *entry {
                    Commit(time) => {
                        let main = &(SHARED + time).to_le_bytes().repeat(10)[..78];
                        short(Manager::Transaction, transaction::COMMIT, Lsn::ZERO, main)
                            .split_off(HEADER_BYTES)
                    }
                    Prepare(time) => preparation(time),
                    CommitPrepared(time) => ending_of(XID, time),
                    Rollback(xid) => ending_of(xid, HOUR),
                    Other(length) => vec![0; length],
                };
                let info = match entry {
                    Commit(_) => transaction::COMMIT,
                    Prepare(_) => transaction::PREPARE,
                    CommitPrepared(_) => transaction::COMMIT_PREPARED | transaction::HAS_FLAGS,
                    Rollback(_) => transaction::ABORT_PREPARED | transaction::HAS_FLAGS,
                    Other(_) => transaction::INVALIDATIONS,
                };
                timeline.append(info, &body);
                if let Commit(time) | CommitPrepared(time) = *entry {
                    let time = CommitTime(SHARED + time);
                    setbacks.note(latest.time, time, false);
                    (latest.time, latest.last_end) = (latest.time.max(time), Some(timeline.end()));
                } else if let Prepare(_) = entry {
                    let state = [&body[..], &[0; CHECKSUM_BYTES]].concat();
                    timeline.values.insert((key::prepared(XID), timeline.end()), state.into());
                }
                if let CommitPrepared(_) | Rollback(XID) = *entry {
                    timeline.values.insert((key::prepared(XID), timeline.end()), Bytes::new());
                }
                timeline.put(&latest);
                timeline.put(&setbacks);
            }
            timeline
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
            let found =
                self.values.iter().filter(|((key, lsn), _)| range.contains(key) && *lsn <= at);
            let latest = BTreeMap::from_iter(found.map(|((key, _), value)| (*key, value.clone())));
            Ok(latest.into_iter().filter(|(_, value)| !value.is_empty()).collect())
        }
    }

    /// Whether a tail that goes on after `tail` may take the place of `saved`. The answer must be
    /// the same with fingerprints and without.
    fn fits(saved: &[Entry], tail: &[Entry]) -> bool {
        let (new, old) =
            (Timeline::of(saved, Some(Fingerprint::default())), Timeline::of(saved, None));
        let expected = joins(&new, tail).inspect(|at| assert_eq!(*at, new.end())).map(|_| START);
        // A refusal keeps the tail out as well.
        match try_join(&old, tail) {
            Err(error) => assert_eq!((error.kind(), expected), (ErrorKind::NotKept, None)),
            Ok(junction) => assert_eq!(junction, expected),
        }
        expected.is_some()
    }

    fn joins(saved: &Timeline, tail: &[Entry]) -> Option<Lsn> {
        try_join(saved, tail).unwrap()
    }

    fn try_join(saved: &Timeline, tail: &[Entry]) -> Result<Option<Lsn>> {
        let tail = Timeline::of(&[tail, &[Commit(HOUR)]].concat(), None);
        block_on(junction(saved, saved.end(), START, &tail.wal))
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

    /// Fails with `SILT_PLANTED_BUG=any-record-dates-a-tail`.
    #[test]
    fn an_old_tail_does_not_join_at_a_record_that_only_mentions_the_last_commit_s_time() {
        let entries = [Rollback(9), Other(80), Other(8)];
        let horizon = Timeline::of(&entries[..2], None).end();
        let saved = Timeline { horizon, ..Timeline::of(&entries, None) };
        let junction = try_join(&saved, &[Rollback(8), Prepare(0), Other(8)]);
        assert_eq!(junction.map_err(|error| error.kind()), Err(ErrorKind::NotKept));
    }

    /// Fails with `SILT_PLANTED_BUG=old-commit-is-evidence`.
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
        let (one, other) = (
            [Commit(1), Other(8), Other(16), Other(8)],
            [Commit(1), Other(16), Other(8), Other(8)],
        );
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

    /// Fails with `SILT_PLANTED_BUG=tail-undoes-a-rollback`.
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

    /// Fails with `SILT_PLANTED_BUG=tail-undoes-a-late-prepare`.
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

    /// Fails with `SILT_PLANTED_BUG=tail-commits-later`.
    #[test]
    fn a_deposed_tail_does_not_commit_what_the_first_release_saw_rolled_back() {
        let own = [Prepare(1), Commit(2), Rollback(XID)];
        let mut saved = Timeline::of(&own, None);
        let time = CommitTime(SHARED + 2);
        saved.put(&LatestCommit { time, next_xid: NextXid(3), last_end: None });
        assert_eq!(joins(&saved, &own), Some(START));
        assert_eq!(joins(&saved, &[Prepare(1), Commit(2), CommitPrepared(3)]), None);
    }

    /// An open bug: see the README's known issues.
    #[test]
    #[should_panic(expected = "the rollback is undone")]
    fn a_deposed_tail_with_a_slow_clock_does_not_commit_what_the_first_release_saw_rolled_back() {
        let mut saved = Timeline::of(&[Prepare(1), Commit(2), Rollback(XID)], None);
        let time = CommitTime(SHARED + 2);
        saved.put(&LatestCommit { time, next_xid: NextXid(3), last_end: None });
        let junction = try_join(&saved, &[Prepare(1), Commit(2), CommitPrepared(1)]);
        assert!(!matches!(junction, Ok(Some(_))), "the rollback is undone");
    }

    #[test]
    fn a_deposed_tail_does_not_replace_other_records() {
        assert!(!fits(&[Commit(2)], &[Commit(1)]));
        assert!(!fits(&[Prepare(2)], &[Prepare(1)]));
        assert!(!fits(&[Commit(1), Other(8)], &[Commit(1), Other(16)]));
    }
}
