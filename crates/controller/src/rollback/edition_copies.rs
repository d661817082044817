//! The copies of the catalog's edition in object storage.
//!
//! Each is an empty object that is named after its raise, so a put that lands late lowers nothing.
//! The newest sort first, and more are kept than are listed, so no listing reaches a deleted name.

use std::convert::Infallible;
use std::time::Duration;

use object_store::ObjectStoreExt;
use object_store::path::Path;
use parking_lot::Mutex;
use silt_base::{Error, Result};
use silt_objects::{Hedge, Objects, classify, delete_all, newest_first};

use crate::rows::{Raise, Raises};

const FOLDER: &str = "catalog-editions";
/// Where the first releases kept one object for each controller, with the edition in it.
const LEGACY_FOLDER: &str = "catalog-edition";
/// Earlier releases do not see today's copies, so they would take a backup from before the upgrade
/// for the true catalog. They exit, and quote this name, if such an object is not a number.
const UPGRADED: &str = "upgraded-so-run-a-newer-release";
/// Enough to reach a settled edition while several controllers raise at once.
const LISTED: usize = 8;
/// One more, which the server looks for to say whether the listing goes on.
const KEPT: usize = LISTED + 1;
const DELETED_AT_ONCE_MIN: usize = 3;
const DELETION_INTERVAL: Duration = Duration::from_millis(500);

pub struct EditionCopies {
    pub(super) objects: Objects,
    /// Changes share a raise, so one lost request must not hold that up.
    listings: Hedge,
    puts: Hedge,
    /// The copies that this controller has put and not deleted, oldest first.
    own: Mutex<Vec<Path>>,
}

/// What object storage has seen.
pub struct Listing {
    pub latest: u64,
    /// The newest ones. The first releases did not name them.
    pub raises: Vec<Raise>,
}

impl EditionCopies {
    pub fn new(objects: Objects) -> Self {
        let (listings, puts, own) = Default::default();
        Self { objects, listings, puts, own }
    }

    pub async fn put(&self, Raise { edition, start, attempt }: Raise) -> Result<()> {
        let name = newest_first::name(&[edition], format_args!("{edition}-{start}-{attempt}"));
        let path = Path::from(FOLDER).join(name);
        let put = || async { self.objects.put(&path, "".into()).await.map_err(classify) };
        self.puts.insist(put).await?;
        // Puts overlap, and may end in any order.
        let mut own = self.own.lock();
        let place = own.partition_point(|older| *older > path);
        if own.get(place) != Some(&path) {
            own.insert(place, path);
        }
        Ok(())
    }

    pub async fn list(&self) -> Result<Listing> {
        let folder = FOLDER.into();
        let list = || newest_first::newest(&self.objects, &folder, LISTED);
        let paths = self.listings.insist(list).await?;
        let labels = || paths.iter().map(newest_first::label);
        let editions = labels().filter_map(|label| label.split('-').next()?.parse().ok());
        let mut latest = editions.max().unwrap_or(0);
        if !paths.iter().any(newest_first::is_ranked) {
            latest = latest.max(self.latest_legacy_copy().await?);
        }
        Ok(Listing { latest, raises: labels().filter_map(parse_raise).collect() })
    }

    /// The raises of `listing`, and all older ones unless it reaches one that `known` has settled. A
    /// lost catalog's puts may land late, and any number may sort before those of its successor.
    pub async fn extend(&self, listing: &Listing, known: &Raises) -> Result<Listing> {
        let (latest, mut raises) = (listing.latest, listing.raises.clone());
        if raises.len() >= LISTED && !raises.iter().any(|raise| known.has_settled(raise)) {
            let paths = silt_objects::list(&self.objects, &FOLDER.into()).await?;
            let all = paths.iter().map(newest_first::label).filter_map(parse_raise);
            // Later ones may have been made since `known` was read.
            raises.extend(all.filter(|raise| raise.edition <= latest));
        }
        Ok(Listing { latest, raises })
    }

    /// Deletes nothing until this controller has put a copy, since a listed one may not last.
    pub async fn keep_deleting_old(&self) -> Infallible {
        let mut has_swept = false;
        loop {
            tokio::time::sleep(DELETION_INTERVAL).await;
            let first = self.own.lock().first().cloned();
            let outcome = match first {
                None => Ok(()),
                // Once, whatever comes of it: this listing has to pass over every deleted name.
                Some(first) if !std::mem::replace(&mut has_swept, true) => self.sweep(&first).await,
                Some(_) => self.delete_own().await,
            };
            if let Err(error) = outcome {
                tracing::debug!(%error, "cannot delete old copies of the catalog's edition");
            }
        }
    }

    /// Deletes what controllers have left from before the copy `own`.
    async fn sweep(&self, own: &Path) -> Result<()> {
        let mut paths = silt_objects::list(&self.objects, &FOLDER.into()).await?;
        paths.sort_unstable();
        let old = paths.into_iter().skip(KEPT).filter(|path| path > own);
        delete_all(&self.objects, old.collect()).await
    }

    /// Each controller keeps its own newest copies, and so the newest of all are kept.
    async fn delete_own(&self) -> Result<()> {
        let old: Vec<_> = {
            let mut own = self.own.lock();
            let count = own.len().saturating_sub(KEPT);
            if count < DELETED_AT_ONCE_MIN {
                return Ok(());
            }
            // A failure leaves them to the next sweep, so that the list stays short.
            own.drain(..count).collect()
        };
        delete_all(&self.objects, old).await
    }

    pub async fn shut_out_earlier_releases(&self) -> Result<()> {
        let path = Path::from(LEGACY_FOLDER).join(UPGRADED);
        self.objects.put(&path, UPGRADED.into()).await.map(drop).map_err(classify)
    }

    async fn latest_legacy_copy(&self) -> Result<u64> {
        let mut latest = 0;
        let paths = silt_objects::list(&self.objects, &LEGACY_FOLDER.into()).await?;
        for path in paths.into_iter().filter(|path| path.filename() != Some(UPGRADED)) {
            let stored = self.objects.get(&path).await.map_err(classify)?;
            let bytes = stored.bytes().await.map_err(classify)?;
            let damaged = |_| Error::damaged(format_args!("the object {path} is not a number"));
            latest = latest.max(String::from_utf8_lossy(&bytes).parse().map_err(damaged)?);
        }
        Ok(latest)
    }
}

fn parse_raise(label: &str) -> Option<Raise> {
    let mut numbers = label.splitn(3, '-').map(|number| number.parse().ok());
    Some(Raise { edition: numbers.next()??, start: numbers.next()??, attempt: numbers.next()?? })
}
