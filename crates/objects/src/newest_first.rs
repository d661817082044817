//! Names that count down, for folders in which new objects keep replacing old ones.
//!
//! A bucket with versioning keeps a marker for each deleted name, and a listing has to pass over
//! them. That makes it slow, and some servers end it early and call it complete. If the newest name
//! sorts first, no marker lies before it.
//!
//! A name is `0-<rank>-<label>`. Earlier releases used the label alone. No label sorts before `0-`,
//! so one listing finds either kind, and the first new object takes over from the old ones.

use futures::TryStreamExt;
use object_store::path::Path;
use silt_base::Result;

use crate::{Objects, classify};

const RANKED: &str = "0-";
/// Sorts before every name. [`object_store::ObjectStore`] cannot limit a listing, so the limit
/// follows this in the offset, where a bucket finds it and any other store ignores it.
const LIMIT: &str = "!";

/// Sorts before the names of all lower ranks. The ranks in one folder must have the same length.
pub fn name(rank: &[u64], label: impl std::fmt::Display) -> String {
    format!("{}-{label}", digits(rank))
}

/// An offset that skips every name whose rank begins with `rank`, and all newer ones.
pub fn past(folder: &Path, rank: &[u64]) -> Path {
    folder.clone().join(format!("{}z", digits(rank)))
}

fn digits(rank: &[u64]) -> String {
    rank.iter().fold(RANKED.into(), |digits, number| format!("{digits}{:016x}", !number))
}

/// False for the names of earlier releases.
pub fn is_ranked(path: &Path) -> bool {
    path.filename().is_some_and(|name| name.starts_with(RANKED))
}

/// The object's name without its rank, if it has one.
pub fn label(path: &Path) -> &str {
    let name = path.filename().unwrap_or_default();
    name.strip_prefix(RANKED).and_then(|rest| rest.split_once('-')).map_or(name, |(_, label)| label)
}

/// The `count` newest objects, in order. If only an earlier release has written to the folder, its
/// names say nothing of their order, so all are returned.
pub async fn newest(objects: &Objects, folder: &Path, count: usize) -> Result<Vec<Path>> {
    let offset = folder.clone().join(format!("{LIMIT}{count}"));
    let listing = objects.list_with_offset(Some(folder), &offset).map_ok(|object| object.location);
    let mut paths: Vec<_> = listing.try_collect().await.map_err(classify)?;
    if !paths.is_empty() && !paths.iter().any(is_ranked) {
        return crate::list(objects, folder).await;
    }
    paths.retain(is_ranked);
    paths.sort_unstable();
    paths.truncate(count);
    Ok(paths)
}

/// How many objects a listing needs, if [`newest`] made its offset.
pub(crate) fn limit_in(offset: &Path) -> Option<usize> {
    offset.filename()?.strip_prefix(LIMIT)?.parse().ok()
}
