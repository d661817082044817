//! Finds positions in a timeline's past, without its log.

use std::ops::RangeInclusive;

use silt_base::{ErrorKind, Key, Lsn, Result};

use crate::directory::prepared_transactions;
use crate::state::{self, LastRecord, LatestCommit};
use crate::wal::Boundary;
use crate::{Store, legacy};

/// The last record that lies wholly before `at`.
pub async fn last_record(store: &impl Store, at: Lsn) -> Result<Boundary> {
    state::read::<LastRecord>(store, at).await.map(Boundary::from)
}

/// Tells the WAL up to `at` from any other that the timeline has had, unless it is too old for that.
pub async fn fingerprint(store: &impl Store, at: Lsn) -> Result<Option<u32>> {
    Ok(state::read::<LastRecord>(store, at).await?.fingerprint.map(u32::from))
}

/// The position that stands for the end of `range`: it has the same commits, and the same
/// transactions are prepared. That is the end of the last commit record, or of a later `PREPARE` or
/// `ROLLBACK PREPARED`. It may no longer be kept.
///
/// Postgres's own recovery to a time goes on until the next commit. That replays what the next
/// transaction did outside MVCC, such as `DROP DATABASE` or `setval`, so a time stops here instead.
pub async fn last_outcome(store: &impl Store, range: RangeInclusive<Lsn>) -> Result<Lsn> {
    let mut high = *range.end();
    let commit = last_commit(store, range).await?;
    if commit >= high {
        return Ok(commit);
    }
    let (at_commit, wanted) =
        futures::try_join!(prepared_if_kept(store, commit), prepared_if_kept(store, high))?;
    if at_commit == wanted {
        return Ok(commit);
    }
    // The wanted transactions are prepared at `high`. At `low` others are, or it is not kept.
    let (mut low, mut has_changed) = (commit, at_commit.is_some());
    while high.since(low) > 1 {
        let middle = low + high.since(low) / 2;
        match prepared_if_kept(store, middle).await? {
            found if found == wanted => high = middle,
            found => (low, has_changed) = (middle, has_changed || found.is_some()),
        }
    }
    if has_changed { Ok(last_record(store, high).await?.end) } else { Ok(commit) }
}

async fn prepared_if_kept(store: &impl Store, at: Lsn) -> Result<Option<Vec<Key>>> {
    let prepared = async {
        let (running, next_xid) =
            futures::try_join!(state::read_if_present(store, at), state::read(store, at))?;
        prepared_transactions(store, at, running, next_xid).await
    };
    match prepared.await {
        Err(error) if error.kind() == ErrorKind::NotKept => Ok(None),
        prepared => Ok(Some(prepared?.into_iter().map(|(key, _)| key).collect())),
    }
}

/// The end of the last commit record that ends by the end of `range`. It may no longer be kept.
pub async fn last_commit(store: &impl Store, range: RangeInclusive<Lsn>) -> Result<Lsn> {
    let latest = state::read::<LatestCommit>(store, *range.end()).await?;
    match latest.last_end {
        Some(end) => Ok(end),
        None => legacy::search_for_last_commit(store, latest.time, range).await,
    }
}

/// The end of the last commit record at or before `at`. Silt 0.1 did not note it.
pub async fn last_commit_end(store: &impl Store, at: Lsn) -> Result<Option<Lsn>> {
    Ok(state::read::<LatestCommit>(store, at).await?.last_end)
}
