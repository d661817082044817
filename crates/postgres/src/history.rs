//! Finds positions in a timeline's past, without its log.

use std::ops::RangeInclusive;

use silt_base::{ErrorKind, KeyRange, Lsn, Result};

use crate::state::{self, LastRecord, LatestCommit, Running};
use crate::wal::Boundary;
use crate::{Store, key, legacy};

/// The last record that lies wholly before `at`.
pub async fn last_record(store: &impl Store, at: Lsn) -> Result<Boundary> {
    state::read::<LastRecord>(store, at).await.map(Boundary::from)
}

/// Tells the WAL up to `at` from any other that the timeline has had, unless it is too old for that.
pub async fn fingerprint(store: &impl Store, at: Lsn) -> Result<Option<u32>> {
    Ok(state::read::<LastRecord>(store, at).await?.fingerprint.map(u32::from))
}

/// The end of the last commit, `PREPARE` or `ROLLBACK PREPARED` by the end of `range`. It may no
/// longer be kept. `last_change` tells where any of some keys was last written or erased by then.
///
/// Postgres's own recovery to a time goes on until the next commit. That replays what the next
/// transaction did outside MVCC, such as `DROP DATABASE` or `setval`, so a time stops here instead.
pub async fn last_outcome<F: Future<Output = Result<Lsn>>>(
    store: &impl Store,
    range: RangeInclusive<Lsn>,
    last_change: impl Fn(KeyRange) -> F,
) -> Result<Lsn> {
    let end = *range.end();
    let commit = last_commit(store, range).await?;
    if commit >= end {
        return Ok(commit);
    }
    let unended = match state::read_if_present::<Running>(store, commit).await {
        Ok(Some(running)) => running.candidates(state::read(store, end).await?),
        Err(error) if error.kind() != ErrorKind::NotKept => return Err(error),
        _ => vec![0..=u32::MAX],
    };
    let mut last = commit;
    for xids in unended {
        let keys = key::prepared(*xids.start())..=key::prepared(*xids.end());
        last = last.max(last_change(keys).await?);
    }
    Ok(last)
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
