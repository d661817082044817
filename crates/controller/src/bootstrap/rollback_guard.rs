//! Exposes a catalog that has gone back in time, as one restored from a backup has.
//!
//! After a controller has changed the catalog, it raises a count there and then copies the count
//! to object storage. So the true catalog is never behind any copy, and a backup soon is. A client
//! is told that its change was made only after that.
//!
//! A count orders the copies of one history. After a restore there are two, and the lost one may have
//! counted further while puts failed. So each start of a controller leaves a random id in both places.
//! A controller may sleep through a restore, so each copy also names the raise that made it.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use futures::{StreamExt, TryStreamExt};
use object_store::ObjectStoreExt;
use object_store::path::Path;
use silt_base::{Error, ErrorKind, Result};
use silt_objects::{Hedge, Objects, classify};
use tokio::sync::{Mutex, watch};

use super::CatalogRestore;
use crate::rows::{Edition, Key, Raise, Raises, Rows, Starts, Unconfirmed};

/// Holds an empty object for each edition, named after it, so a put that lands late lowers nothing.
const PREFIX: &str = "catalog-editions";
/// Begins the name of a start's empty object there. A later start stands for those that it found.
const START: &str = "start-";
/// The catalog keeps this many starts whose objects are gone, since a put may land late.
const STARTS_KEPT: usize = 256;
/// Less than it takes to restore a catalog.
const LISTING_LIFE: Duration = Duration::from_millis(500);
/// Where earlier releases kept one object for each controller, with the edition in it.
const FORMER_PREFIX: &str = "catalog-edition";
const INTERVAL: Duration = Duration::from_millis(500);
/// How often a controller that changes nothing looks at the others' copies.
const LIST_INTERVAL: Duration = Duration::from_secs(5);
const CONFIRM_PATIENCE: Duration = Duration::from_secs(10);
/// Older copies are deleted once there may be this many.
const COPIES_MAX: u64 = 16;
/// A raise notes this many of the changes that it confirms, and leaves the rest to later ones.
const CHANGES_NOTED_MAX: usize = 1000;

#[derive(Clone)]
pub struct CatalogRollbackGuard {
    rows: Rows,
    objects: Objects,
    /// The edition that the operator has given up for lost.
    lost: Option<u64>,
    /// Held during a raise, so few of a controller's requests pile up in a store that hangs.
    seen: Arc<Mutex<Seen>>,
    /// Every change waits for the raise under way, so one lost request must not hold that up.
    listings: Arc<Hedge>,
    puts: Arc<Hedge>,
    /// This controller's start, and whether no raise has succeeded since.
    start: u64,
    is_start_unrecorded: Arc<AtomicBool>,
    /// The changes that the last successful raise has confirmed.
    confirmed: watch::Sender<Vec<Unconfirmed>>,
}

/// What object storage has seen.
#[derive(Default)]
struct Listing {
    editions: Vec<(u64, Path)>,
    /// Earlier releases did not name them.
    raises: Vec<Raise>,
    starts: Vec<u64>,
}

impl Listing {
    fn latest(&self) -> u64 {
        self.editions.iter().map(|(edition, _)| *edition).max().unwrap_or(0)
    }
}

#[derive(Default)]
struct Seen {
    /// The true catalog is at least this far. It only rises.
    edition: u64,
    /// The last edition that this controller has put in object storage.
    copied: u64,
    /// How many of this controller's commits its copy of the count covers.
    commits: u64,
    /// How many raises this controller has tried to commit.
    attempts: u64,
    /// When the last raise began, and how it ended.
    last_raise: Option<(Instant, Result<()>)>,
}

impl CatalogRollbackGuard {
    pub fn new(rows: &Rows, objects: Objects, lost: Option<u64>) -> Self {
        let (seen, listings, puts, is_start_unrecorded, confirmed) = Default::default();
        let (rows, start) = (rows.unguarded(), rand::random());
        Self { rows, objects, lost, seen, listings, puts, start, is_start_unrecorded, confirmed }
    }

    /// Fails with `Damaged` if object storage has seen a later catalog than this one.
    ///
    /// It does without puts, since it takes a controller to make room in a store that is full.
    pub async fn vouch(&self) -> Result<()> {
        let mut seen = self.seen.lock().await;
        let listing = self.list().await?;
        seen.edition = listing.latest().max(self.latest_former_copy().await?);
        let verdict = check(self.edition().await?, seen.edition);
        let verdict = verdict
            .and(check_starts(&self.starts().await?, &listing.starts, seen.edition))
            .and(check_raises(&self.raises().await?, &listing.raises, seen.edition));
        match verdict {
            Err(_) if self.lost == Some(seen.edition) => {
                CatalogRestore { rows: self.rows.clone(), lost: seen.edition }.run().await?;
                self.note_starts(&listing.starts).await?;
            }
            verdict => verdict?,
        }
        self.is_start_unrecorded.store(true, Ordering::SeqCst);
        match self.raise(&mut seen).await {
            Err(error) if error.kind() == ErrorKind::Unavailable => {
                tracing::warn!(%error, "cannot record the catalog's edition yet");
                Ok(())
            }
            outcome => outcome,
        }
    }

    /// Returns once the catalog that this controller started on would be refused.
    pub async fn confirm_start(&self) -> Result<()> {
        if self.is_start_unrecorded.load(Ordering::SeqCst) { self.confirm().await } else { Ok(()) }
    }

    /// Returns once a catalog that lacks any commit so far, whoever made it, would be refused.
    /// Calls that wait together share one raise.
    pub async fn confirm(&self) -> Result<()> {
        let (asked, rollback_guard) = (Instant::now(), self.clone());
        let confirm = async move {
            let mut seen = rollback_guard.seen.clone().lock_owned().await;
            match &seen.last_raise {
                Some((began, outcome)) if *began > asked => outcome.clone(),
                // In a task of its own, since others count on it even if this caller gives up.
                _ => tokio::spawn(async move { rollback_guard.raise(&mut seen).await })
                    .await
                    .map_err(Error::internal)?,
            }
        };
        let outcome = tokio::time::timeout(CONFIRM_PATIENCE, confirm).await;
        outcome.map_err(|_| Error::unavailable("object storage does not answer"))?
    }

    /// Returns once a catalog that lacks any commit of this controller's so far would be refused.
    pub async fn record(&self) -> Result<()> {
        let commits = self.rows.commits();
        let mut seen = self.seen.lock().await;
        let is_due = seen.commits < commits || self.is_start_unrecorded.load(Ordering::SeqCst);
        if is_due { self.raise(&mut seen).await } else { Ok(()) }
    }

    /// Records commits in the background, and returns only if the catalog has gone back.
    pub async fn watch(&self) -> Error {
        tokio::select! {
            error = self.record_and_check() => error,
            never = self.forget_confirmed() => match never {},
        }
    }

    /// Apart from the raises, since no answer needs it, and it must go on if the next one hangs.
    async fn forget_confirmed(&self) -> Infallible {
        let mut confirmed = self.confirmed.subscribe();
        loop {
            let changes = confirmed.borrow_and_update().clone();
            match self.rows.forget_confirmed(&changes).await {
                Ok(()) => confirmed.changed().await.expect("the sender is in `self`"),
                Err(_) => tokio::time::sleep(INTERVAL).await,
            }
        }
    }

    async fn record_and_check(&self) -> Error {
        let (mut tidied, mut listed_at) = (0, Instant::now());
        loop {
            tokio::time::sleep(INTERVAL).await;
            let look = async {
                let seen = self.seen.lock().await.edition;
                check(self.edition().await?, seen)?;
                self.record().await?;
                let copied = self.seen.lock().await.copied;
                if copied >= tidied + COPIES_MAX {
                    self.delete_copies_before(copied).await?;
                    tidied = copied;
                }
                if listed_at.elapsed() >= LIST_INTERVAL {
                    self.check_against(&self.list().await?).await?;
                    listed_at = Instant::now();
                    // A controller may have died before it forgot them, or had too many to note.
                    if self.rows.first(&Key::<Unconfirmed>::all()).await?.is_some() {
                        self.confirm().await?;
                    }
                }
                Ok::<_, Error>(())
            };
            match look.await {
                Err(error) if error.kind() == ErrorKind::Damaged => return error,
                Err(error) => tracing::debug!(%error, "cannot record the catalog's edition"),
                Ok(()) => {}
            }
        }
    }

    async fn edition(&self) -> Result<u64> {
        Ok(self.rows.get(&Key::<Edition>::all()).await?.unwrap_or_default().0)
    }

    async fn raise(&self, seen: &mut Seen) -> Result<()> {
        let began = Instant::now();
        let outcome = self.raise_and_copy(seen).await;
        seen.last_raise = Some((began, outcome.clone()));
        outcome
    }

    async fn raise_and_copy(&self, seen: &mut Seen) -> Result<()> {
        if self.is_start_unrecorded.load(Ordering::SeqCst) {
            self.record_start(seen.edition).await?;
        }
        let listed_at = Instant::now();
        // Or a catalog that went back under this controller could catch up with another's copies.
        let listing = &self.list().await?;
        seen.edition = seen.edition.max(listing.latest());
        seen.attempts += 1;
        let (commits, least, attempt) = (self.rows.commits(), seen.edition, seen.attempts);
        let raise = self.rows.transact(|transaction| async move {
            let keys = (Key::all(), Key::all(), Key::all(), Key::all());
            let (edition, starts, raises, changes) = tokio::try_join!(
                transaction.get(&keys.0),
                transaction.get(&keys.1),
                transaction.get(&keys.2),
                self.rows.page(&keys.3, None, CHANGES_NOTED_MAX),
            )?;
            let Edition(edition) = edition.unwrap_or_default();
            check(edition, least)?;
            check_starts_again(&starts.unwrap_or_default(), listing)?;
            let mut raises = raises.unwrap_or_default();
            check_raises(&raises, &listing.raises, listing.latest())?;
            let raise = Raise { edition: edition + 1, start: self.start, attempt };
            raises.add(raise, listing.latest());
            transaction.put(&raises);
            transaction.put(&Edition(raise.edition));
            Ok((raise, changes))
        });
        let (raise, changes) = raise.await?;
        seen.edition = raise.edition;
        if listed_at.elapsed() > LISTING_LIFE {
            self.check_unused(seen.edition).await?;
        }
        self.put(&path_of_raise(raise)).await?;
        (seen.commits, seen.copied) = (commits, seen.edition);
        self.is_start_unrecorded.store(false, Ordering::SeqCst);
        self.confirmed.send_replace(changes);
        Ok(())
    }

    /// For an edition that this controller has made and not put yet, so that no other can have.
    async fn check_unused(&self, edition: u64) -> Result<()> {
        let listing = self.list().await?;
        if listing.editions.iter().any(|(listed, _)| *listed == edition) {
            // The raise has made an old copy look current.
            self.rows.write(|transaction| transaction.put(&Edition(0))).await?;
            return check(0, listing.latest());
        }
        self.check_against(&listing).await
    }

    async fn check_against(&self, listing: &Listing) -> Result<()> {
        check(self.edition().await?, listing.latest())?;
        check_starts_again(&self.starts().await?, listing)?;
        check_raises(&self.raises().await?, &listing.raises, listing.latest())
    }

    /// It lists after its put, so of two catalogs that start together at least one is refused.
    async fn record_start(&self, edition: u64) -> Result<()> {
        let listed = self.list().await?.starts;
        check_starts(&self.starts().await?, &listed, edition)?;
        self.note_starts(&listed).await?;
        self.put(&path_of_start(self.start)).await?;
        let now = self.list().await?;
        check_starts(&self.starts().await?, &now.starts, now.latest().max(edition))?;
        // Only those from before its first put, or two controllers could delete each other's.
        if !listed.contains(&self.start) {
            self.delete(listed.into_iter().map(path_of_start).collect()).await.ok();
        }
        Ok(())
    }

    async fn starts(&self) -> Result<Starts> {
        Ok(self.rows.get(&Key::all()).await?.unwrap_or_default())
    }

    async fn raises(&self) -> Result<Raises> {
        Ok(self.rows.get(&Key::all()).await?.unwrap_or_default())
    }

    /// Makes these starts, and this controller's, the newest that the catalog knows.
    async fn note_starts(&self, listed: &[u64]) -> Result<()> {
        let note = self.rows.transact(|transaction| async move {
            let Starts(mut known) = transaction.get(&Key::all()).await?.unwrap_or_default();
            known.retain(|start| *start != self.start && !listed.contains(start));
            known.drain(..known.len().saturating_sub(STARTS_KEPT));
            known.extend(listed.iter().chain([&self.start]));
            transaction.put(&Starts(known));
            Ok(())
        });
        note.await
    }

    async fn put(&self, path: &Path) -> Result<()> {
        let put = || async { self.objects.put(path, "".into()).await.map_err(classify) };
        hedged(&self.puts, put).await.map(drop)
    }

    async fn list(&self) -> Result<Listing> {
        let add = |mut listing: Listing, object: object_store::ObjectMeta| {
            let name = object.location.filename().unwrap_or_default();
            let raise = parse_raise(name);
            let edition = raise.map(|raise| raise.edition).or(name.parse().ok());
            listing.editions.extend(edition.map(|edition| (edition, object.location.clone())));
            listing.raises.extend(raise);
            listing.starts.extend(name.strip_prefix(START).and_then(|id| id.parse::<u64>().ok()));
            std::future::ready(Ok(listing))
        };
        let list = || async {
            let objects = self.objects.list(Some(&PREFIX.into())).map_err(classify);
            objects.try_fold(Listing::default(), add).await
        };
        hedged(&self.listings, list).await
    }

    /// `copied` is known to be in object storage, which a listing would not prove.
    async fn delete_copies_before(&self, copied: u64) -> Result<()> {
        let old = self.list().await?.editions.into_iter().filter(|(edition, _)| *edition < copied);
        self.delete(old.map(|(_, path)| path).collect()).await
    }

    /// Together, since several controllers can make copies faster than one deletes them singly.
    async fn delete(&self, paths: Vec<Path>) -> Result<()> {
        let mut deletions =
            self.objects.delete_stream(futures::stream::iter(paths).map(Ok).boxed());
        while let Some(deletion) = deletions.next().await {
            match deletion.map_err(classify) {
                Err(error) if error.kind() != ErrorKind::NotFound => return Err(error),
                _ => {}
            }
        }
        Ok(())
    }

    async fn latest_former_copy(&self) -> Result<u64> {
        let later = |latest: u64, object: object_store::ObjectMeta| async move {
            let stored = self.objects.get(&object.location).await.map_err(classify)?;
            let bytes = stored.bytes().await.map_err(classify)?;
            let edition = String::from_utf8_lossy(&bytes).parse().map_err(|_| {
                Error::damaged(format_args!("the object {} is not a number", object.location))
            })?;
            Ok(latest.max(edition))
        };
        let former = self.objects.list(Some(&FORMER_PREFIX.into())).map_err(classify);
        former.try_fold(0, later).await
    }
}

async fn hedged<T, F>(hedge: &Hedge, request: impl Fn() -> F) -> Result<T>
where
    F: Future<Output = Result<T>>,
{
    hedge.race(request(), request()).await
}

fn path_of_raise(Raise { edition, start, attempt }: Raise) -> Path {
    Path::from(format!("{PREFIX}/{edition}-{start}-{attempt}"))
}

fn parse_raise(name: &str) -> Option<Raise> {
    let mut numbers = name.splitn(3, '-').map(|number| number.parse().ok());
    Some(Raise { edition: numbers.next()??, start: numbers.next()??, attempt: numbers.next()?? })
}

fn path_of_start(start: u64) -> Path {
    Path::from(format!("{PREFIX}/{START}{start}"))
}

fn check(edition: u64, seen: u64) -> Result<()> {
    if edition < seen {
        return Err(old_copy(&format!("it is at edition {edition}"), seen));
    }
    Ok(())
}

/// `known` must have been read after `listed`.
fn check_starts(Starts(known): &Starts, listed: &[u64], seen: u64) -> Result<()> {
    if listed.iter().any(|start| !known.contains(start)) {
        return Err(old_copy("a controller has started on another since", seen));
    }
    Ok(())
}

/// For a running controller, under which another catalog may have been restored.
fn check_starts_again(known: &Starts, listing: &Listing) -> Result<()> {
    check_starts(known, &listing.starts, listing.latest())
}

/// `known` must have been read after `listed`.
fn check_raises(known: &Raises, listed: &[Raise], seen: u64) -> Result<()> {
    if listed.iter().any(|raise| known.lacks(raise)) {
        return Err(old_copy("a controller has changed another since", seen));
    }
    Ok(())
}

fn old_copy(evidence: &str, seen: u64) -> Error {
    Error::damaged(format_args!(
        "the catalog is an old copy: {evidence}, and the cluster has used edition {seen}. Bring \
         back the newest catalog. Only if that is lost for good, read \"The catalog\" in \
         docs/runbook.md, and start with --lost-catalog-edition {seen}"
    ))
}
