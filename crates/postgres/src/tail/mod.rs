//! Tells whether WAL of unknown origin is what a timeline has ingested, without the timeline's log.

use std::collections::{BTreeMap, BTreeSet};

use silt_base::{Error, ErrorKind, Lsn, Result, planted};

use crate::history::{last_commit_end, last_record};
use crate::slru::{Outcome, Slru, outcome_in, transactions_on};
use crate::state::{self, ClockSteps, CommitTime, Fingerprint, LastRecord, LatestCommit};
use crate::store::{remainder, scan_all};
use crate::wal::effect::TransactionEffect;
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
pub async fn fork_point(
    store: &impl Store,
    at: Lsn,
    start: Lsn,
    wal: &[u8],
) -> Result<Option<Lsn>> {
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
    Record::decode_intact(record).is_ok_and(|record| {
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
    let mut committed = BTreeSet::new();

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
            Ok(Some(TransactionEffect::Prepare { xid, .. })) if agreed.is_some() => {
                ended.push(key::prepared(xid));
            }
            Ok(Some(TransactionEffect::End(ending))) => {
                let is_commit = ending.outcome == Outcome::Committed;
                let is_news = is_commit && CommitTime(ending.time) > latest.time;
                if is_news {
                    return Ok(false);
                }
                // After a `PREPARE TRANSACTION` that failed late, the ending is a plain abort.
                outcomes.insert(key::prepared(ending.xid), ending.outcome);
                committed.extend(ending.xids().filter(|_| is_commit));
            }
            _ => {}
        }
    }
    let Some(agreed) = agreed else { return Ok(false) };

    // What has ended since then was rolled back, unless the timeline has a later commit.
    let may_be_committed = latest.last_end.is_none_or(|it| it > agreed);
    ended.extend(scan_all(store, every_prepared(), agreed).await?.into_iter().map(|(key, _)| key));
    ended.retain(|key| open.iter().all(|(it, _)| it != key));
    let has_endings = ended.iter().all(|key| {
        outcomes.get(key).is_some_and(|&outcome| may_be_committed || outcome == Outcome::Aborted)
    });

    let just_before = CommitTime(latest.time.0.saturating_sub(1));
    let is_clock_behind = state::read::<ClockSteps>(store, at).await?.around(just_before).is_some();
    let fits = has_endings && unseen.is_empty() && last == last_record(store, at).await?;
    let fits = fits && has_outcomes_of(store, at, start, &committed).await?;
    if fits && (is_clock_behind && may_be_committed || planted::is_on("the-clock-was-behind")) {
        return Err(Error::not_kept("the branch's clock was behind"));
    }
    Ok(fits)
}

/// Whether `committed` has each transaction that the timeline committed from `start` to `at`, and none
/// that it aborted. Ingest takes outcomes from records alone, so that holds for the timeline's own WAL.
async fn has_outcomes_of(
    store: &impl Store,
    at: Lsn,
    start: Lsn,
    committed: &BTreeSet<u32>,
) -> Result<bool> {
    const PAGES_PER_SCAN: usize = 256;
    let mut unread = Some(Slru::Xact.range());
    while let Some(pages) = unread {
        let batch = store.scan(pages.clone(), at, PAGES_PER_SCAN).await?;
        let keys = Vec::from_iter(batch.iter().map(|(key, _)| *key));
        for ((key, page), shared) in batch.iter().zip(store.get_many(&keys, start).await?) {
            let shared = shared.unwrap_or_default();
            let differs = |xid| {
                outcome_in(page, xid)
                    .filter(|&outcome| outcome_in(&shared, xid) != Some(outcome))
                    .is_some_and(|it| (it == Outcome::Committed) != committed.contains(&xid))
            };
            if *page != shared && transactions_on(*key).any(differs) {
                return Ok(false);
            }
        }
        unread = remainder(&pages, &batch, PAGES_PER_SCAN);
    }
    Ok(true)
}

#[cfg(test)]
mod tests;
