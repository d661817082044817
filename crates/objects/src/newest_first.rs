//! Names that count down, for folders in which new objects keep replacing old ones.
//!
//! A bucket with versioning keeps a marker for each deleted name, and a listing has to pass over
//! them. That makes it slow, and some servers end it early and call it complete. If the newest name
//! sorts first, no marker lies before it.
//!
//! A name is `0-<rank>-<label>`. Earlier releases used the label alone. No label sorts before `0-`,
//! so one listing finds either kind, and the first new object takes over from the old ones.

use bytes::Bytes;
use futures::TryStreamExt;
use futures::channel::oneshot;
use object_store::ObjectStoreExt;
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
    list_newest(objects, folder, count, |_| ()).await
}

/// As [`newest`] for one object. That is also read, if it is ranked, while the listing still waits
/// for the store's mark to be checked. So it takes two requests in series, and not three.
pub async fn newest_with_contents(
    objects: &Objects,
    folder: &Path,
) -> Result<(Vec<Path>, Option<(Path, Result<Bytes>)>)> {
    let (sender, listed) = oneshot::channel();
    let mut sender = Some(sender);
    let listing = list_newest(objects, folder, 1, move |path| {
        if let Some(sender) = sender.take_if(|_| is_ranked(path)) {
            sender.send(path.clone()).ok();
        }
    });
    let contents = async {
        let Ok(path) = listed.await else { return Ok(None) };
        let bytes = async { objects.get(&path).await?.bytes().await }.await;
        Ok(Some((path, bytes.map_err(classify))))
    };
    futures::try_join!(listing, contents)
}

async fn list_newest(
    objects: &Objects,
    folder: &Path,
    count: usize,
    on_listed: impl FnMut(&Path),
) -> Result<Vec<Path>> {
    let offset = folder.clone().join(format!("{LIMIT}{count}"));
    let listing = objects.list_with_offset(Some(folder), &offset).map_ok(|object| object.location);
    let mut paths: Vec<_> = listing.inspect_ok(on_listed).try_collect().await.map_err(classify)?;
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

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::time::Duration;

    use object_store::memory::InMemory;
    use object_store::throttle::{ThrottleConfig, ThrottledStore};

    use super::*;
    use crate::bucket::Bucket;
    use crate::identity::Guard;

    const ROUND_TRIP: Duration = Duration::from_millis(20);

    #[tokio::test(start_paused = true)]
    async fn the_newest_object_takes_two_round_trips_and_only_the_cluster_s_store_gives_it() {
        let delays = ThrottleConfig {
            wait_get_per_call: ROUND_TRIP,
            wait_list_per_call: ROUND_TRIP,
            ..ThrottleConfig::default()
        };
        let store: Objects = Arc::new(ThrottledStore::new(InMemory::new(), delays));
        let of_cluster = |id| -> Objects {
            Arc::new(Bucket::new(store.clone(), Guard::new("bucket", move || Some(id))))
        };
        crate::identity::claim(&store, 1).await.unwrap();
        let folder = Path::from("folder");
        for rank in [1, 2] {
            let path = folder.clone().join(name(&[rank], "object"));
            store.put(&path, rank.to_string().into()).await.unwrap();
        }
        let started = tokio::time::Instant::now();
        let (paths, read) = newest_with_contents(&of_cluster(1), &folder).await.unwrap();
        assert_eq!(started.elapsed(), 2 * ROUND_TRIP);
        assert_eq!(read, Some((paths[0].clone(), Ok("2".into()))));
        assert!(newest_with_contents(&of_cluster(!1), &folder).await.is_err());
        let (paths, read) = newest_with_contents(&of_cluster(1), &"empty".into()).await.unwrap();
        assert_eq!((paths, read), (Vec::new(), None));
    }
}
