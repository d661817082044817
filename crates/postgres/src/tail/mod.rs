//! Tells whether WAL of unknown origin is what a timeline has ingested, without the timeline's log.

mod replayed;

use silt_base::{Error, ErrorKind, Lsn, Result, planted};

pub use self::replayed::differences;
use crate::Store;
use crate::history::last_commit_end;
use crate::state::{self, Control, Fingerprint, LastRecord};
use crate::wal::frame::Framer;

/// Whether `wal`, which continues the timeline from `start`, has the timeline's own records as far
/// as `at`, and not another writer's. `NotKept` if what would tell is gone or was never stored.
///
/// `start` need not be kept if a commit lies between it and `at`.
pub async fn matches(store: &impl Store, at: Lsn, start: Lsn, wal: &[u8]) -> Result<bool> {
    let saved = state::read::<LastRecord>(store, at).await?.fingerprint;
    if saved.is_none() || planted::is_on("ingested-by-an-earlier-release") {
        return Err(Error::not_kept("an earlier release stored no fingerprint of the saved WAL"));
    }
    let shared = match state::read::<LastRecord>(store, start).await {
        Err(error) if error.kind() == ErrorKind::NotKept => None,
        shared => Some(shared?),
    };
    let mut fingerprint = shared.and_then(|shared| shared.fingerprint);
    let version = state::read::<Control>(store, at).await?.version;
    let (mut framer, mut end) = (Framer::new(version), start);
    while end < at
        && let Ok(Some(frame)) = framer.frame(&wal[end.since(start) as usize..], end, None)
    {
        (end, fingerprint) = (frame.boundary.end, Fingerprint::after(fingerprint, frame.record));
    }
    if end == at
        && shared.is_none()
        && fingerprint.is_none()
        && last_commit_end(store, at).await? <= Some(start)
    {
        return Err(Error::not_kept("it begins before the history window"));
    }
    Ok(end == at && fingerprint == saved)
}

/// A position from which the pages must be kept to check a tail that begins before `at`. `None` if no
/// pages but those at the tail's start would do.
pub async fn evidence_from(store: &impl Store, at: Lsn) -> Result<Option<Lsn>> {
    match state::read::<LastRecord>(store, at).await?.fingerprint {
        Some(_) => last_commit_end(store, at).await,
        None => Ok(None),
    }
}

#[cfg(test)]
mod tests;
