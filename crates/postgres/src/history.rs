//! Finds positions in a timeline's past, without its log.

use std::ops::RangeInclusive;

use silt_base::{Lsn, Result};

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

/// The end of the last commit record that ends by the end of `range`. It may no longer be kept.
///
/// Postgres's own recovery to a time goes on until the next commit. That replays what the next
/// transaction did outside MVCC, such as `DROP DATABASE` or `setval`, so a time stops here instead.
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
