//! Exposes a catalog that has gone back in time, as one restored from a backup has.
//!
//! After a controller has changed the catalog, it raises a count there, shows the count to a
//! majority of the acceptors that are its witnesses, and copies it to object storage. So the true
//! catalog is never behind either, and a backup soon is. A client is told that its change was made
//! once the witnesses have the count or, if there are none, once object storage has it.
//!
//! A count orders the copies of one history. After a restore there are two, and the lost one may have
//! counted further while puts failed. So each copy also names the raise that made it, and a catalog
//! that lacks a raise is refused whatever its count.

mod appointments;
mod checks;
mod marks;
mod raising;
pub(super) mod turns;
mod vouching;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::{Duration, Instant};

use futures::FutureExt;
use silt_api::Timestamp;
use silt_base::{Error, ErrorKind, Result};
use silt_consensus::witness::{Lease, Proof};
use silt_objects::Objects;
use tokio::sync::{Mutex, Semaphore, watch};

use self::checks::check;
use self::raising::Raised;
use super::edition_copies::{EditionCopies, Listing};
use super::shared_raises::{Need, SharedRaises};
use super::{CatalogRestore, Witnesses};
use crate::rows::{Decision, Edition, Key, Raise, Rows, Unconfirmed};

/// Less than it takes to restore a catalog.
const LISTING_LIFE: Duration = Duration::from_millis(500);
const INTERVAL: Duration = Duration::from_millis(500);
/// How often a controller that changes nothing looks at the others' copies.
const LIST_INTERVAL: Duration = Duration::from_secs(5);
const CONFIRM_PATIENCE: Duration = Duration::from_secs(10);
/// A raise notes this many of the changes that it confirms, and leaves the rest to later ones.
const CHANGES_NOTED_MAX: usize = 1000;
/// So few of a controller's requests pile up in a store that hangs.
const RAISES_AT_ONCE: u32 = 4;

#[derive(Clone)]
pub struct CatalogRollbackGuard {
    rows: Rows,
    copies: Arc<EditionCopies>,
    /// `None` where no node can be called, as in a restore.
    witnesses: Option<Arc<Witnesses>>,
    /// How many raises have found no majority of them.
    unwitnessed_raises: Arc<AtomicU64>,
    lease: Arc<parking_lot::Mutex<Lease>>,
    /// Whether the witnesses have found the catalog current since this controller opened it, or it
    /// has had none.
    was_vouched_for: watch::Sender<bool>,
    /// Whether the catalog has the row [`crate::rows::UnvouchedRestore`].
    is_restored: Arc<AtomicBool>,
    witnessed_since: Arc<parking_lot::Mutex<Option<Timestamp>>>,
    /// The newest raise that only witnesses have confirmed, and the commits that it covers.
    uncopied: watch::Sender<Option<(Raise, u64)>>,
    /// The edition that the operator has given up for lost.
    lost: Option<u64>,
    raises: Arc<SharedRaises>,
    places: Arc<Semaphore>,
    /// Held while a raise commits, but not during its first listing or its put.
    seen: Arc<Mutex<Seen>>,
    /// How many of this controller's commits its copies of the count cover.
    commits_copied: Arc<AtomicU64>,
    commits_confirmed: Arc<AtomicU64>,
    /// This controller's start, and whether no raise has succeeded since.
    start: u64,
    is_start_unrecorded: Arc<AtomicBool>,
    /// The latest attempt that has succeeded, and the changes that it has confirmed.
    confirmed: watch::Sender<(u64, Vec<Unconfirmed>)>,
}

#[derive(Default)]
struct Seen {
    /// The true catalog is at least this far. It only rises.
    edition: u64,
    /// How many raises this controller has tried to commit.
    attempts: u64,
    /// The last one that it knows to be committed. Its copy may still be on its way.
    last_raise: Option<Raise>,
    /// The last that it made itself.
    own: Option<Raise>,
    /// The newest of a listing that the catalog has passed.
    copied: Option<Raise>,
    /// Rises whenever a holder of the lock may take in what the catalog says.
    readings: u64,
}

impl CatalogRollbackGuard {
    pub fn new(rows: &Rows, objects: Objects, lost: Option<u64>) -> Self {
        let start = rand::random();
        Self {
            rows: rows.unguarded(),
            copies: Arc::new(EditionCopies::new(objects)),
            witnesses: None,
            unwitnessed_raises: Arc::default(),
            lease: Arc::new(Lease::new(start).into()),
            was_vouched_for: watch::Sender::default(),
            is_restored: Arc::default(),
            witnessed_since: Arc::default(),
            uncopied: watch::Sender::default(),
            commits_confirmed: Arc::default(),
            lost,
            raises: Arc::default(),
            places: Arc::new(Semaphore::new(RAISES_AT_ONCE as usize)),
            seen: Arc::default(),
            commits_copied: Arc::default(),
            start,
            is_start_unrecorded: Arc::default(),
            confirmed: watch::Sender::default(),
        }
    }

    /// Fails with `Damaged` if object storage or a witness has seen a later catalog than this one.
    ///
    /// It does without puts, since it takes a controller to make room in a store that is full.
    pub async fn vouch(&self) -> Result<()> {
        self.was_vouched_for.send_replace(false);
        self.accept_if_lost().await?;
        CatalogRestore::complete_earlier(self.rows.clone(), self.copies.objects.clone()).await?;
        self.look_for_restore().await?;
        self.is_start_unrecorded.store(true, Ordering::SeqCst);
        match self.cover(Need::Everything).await {
            Err(error) if error.kind() == ErrorKind::Unavailable => {
                tracing::warn!(%error, "cannot record the catalog's edition yet");
                Ok(())
            }
            outcome => outcome,
        }
    }

    /// Passes a current catalog, and returns true once it has made an old one current, if told to.
    pub async fn accept_if_lost(&self) -> Result<bool> {
        let _no_raise = self.places.acquire_many(RAISES_AT_ONCE).await;
        let mut seen = self.seen.lock().await;
        let listing = self.copies.list().await?;
        (seen.edition, seen.last_raise, seen.copied) = (listing.latest, None, None);
        seen.own = None;
        self.rows.traces().begin(self.start);
        seen.readings += 1;
        let verdict = match self.ask_witnesses(&mut seen).await {
            Ok(()) => self.check_against(&listing, None).await,
            refusal => refusal,
        };
        match verdict {
            Err(error) if error.kind() == ErrorKind::Damaged && self.lost == Some(seen.edition) => {
                seen.last_raise = None;
                let (rows, objects) = (self.rows.clone(), self.copies.objects.clone());
                let restore = CatalogRestore { rows, objects, lost: seen.edition, late_for: None };
                restore.run().await.map(|()| true)
            }
            verdict => verdict.map(|()| false),
        }
    }

    /// Fails with `Damaged` if the catalog has gone back. It writes nothing.
    pub async fn check_current(&self) -> Result<()> {
        let listing = self.copies.list().await?;
        let own = self.seen.lock().await.own;
        self.check_against(&listing, own).await?;
        self.seen.lock().await.copied = listing.raises.into_iter().max_by_key(|it| it.edition);
        Ok(())
    }

    /// Since when the same witnesses have confirmed all of this controller's changes, if they do.
    pub fn witnessed_since(&self) -> Option<Timestamp> {
        *self.witnessed_since.lock()
    }

    /// Returns once object storage would refuse the catalog that this controller started on.
    pub async fn confirm_start(&self) -> Result<()> {
        let is_due = self.is_start_unrecorded.load(Ordering::SeqCst);
        if is_due { self.confirm().await } else { Ok(()) }
    }

    /// Returns once a catalog that lacks any commit so far, whoever made it, would be refused.
    /// Calls that wait together share one raise.
    pub async fn confirm(&self) -> Result<()> {
        self.confirm_through(None).await
    }

    /// Like [`Self::confirm`], but a raise that began after `decision` will do.
    pub async fn confirm_through(&self, decision: Option<Decision>) -> Result<()> {
        let confirm = async {
            match decision {
                Some(Decision(commits)) => self.confirm_own(commits).await,
                None => self.cover(Need::Everything).await,
            }
        };
        let outcome = tokio::time::timeout(CONFIRM_PATIENCE, confirm).await;
        outcome.map_err(|_| match self.lease.lock().is_held() {
            true => {
                Error::unavailable("the catalog, or the acceptors that witness it, are too slow")
            }
            false => Error::unavailable("object storage or the catalog does not answer"),
        })?
    }

    /// Returns once object storage would refuse a catalog that lacks any commit of this
    /// controller's so far. That holds even if all witnesses are lost.
    pub async fn record(&self) -> Result<()> {
        let commits = self.rows.commits();
        self.confirm_own(commits).await?;
        if self.commits_copied.load(Ordering::SeqCst) < commits {
            self.copy_witnessed().await?;
        }
        Ok(())
    }

    async fn confirm_own(&self, commits: u64) -> Result<()> {
        if self.is_start_unrecorded.load(Ordering::SeqCst) {
            self.cover(Need::Everything).await
        } else if self.commits_confirmed.load(Ordering::SeqCst) < commits {
            self.cover(Need::Commits(commits)).await
        } else {
            Ok(())
        }
    }

    /// Keeps the controllers of releases without a cluster version from starting on any catalog.
    pub async fn shut_out_earlier_releases(&self) -> Result<()> {
        self.copies.shut_out_earlier_releases().await
    }

    /// Records commits in the background, and returns only if the catalog has gone back.
    pub async fn watch(&self) -> Error {
        tokio::select! {
            error = self.record_and_check() => error,
            error = self.keep_witnesses() => error,
            error = self.keep_copying() => error,
            error = self.keep_forgetting_leftovers() => error,
            never = self.keep_forgetting_witnessed() => match never {},
            never = self.keep_deleting_traces() => match never {},
            never = self.forget_confirmed() => match never {},
            never = self.copies.keep_deleting_old() => match never {},
        }
    }

    async fn keep_copying(&self) -> Error {
        let mut uncopied = self.uncopied.subscribe();
        loop {
            uncopied.wait_for(Option::is_some).await.map(drop).expect("the sender is in `self`");
            match self.copy_witnessed().await {
                Err(error) if error.kind() == ErrorKind::Damaged => return error,
                Err(_) => tokio::time::sleep(INTERVAL).await,
                Ok(()) => {}
            }
        }
    }

    async fn copy_witnessed(&self) -> Result<()> {
        let Some((raise, commits)) = *self.uncopied.borrow() else { return Ok(()) };
        self.copies.put(raise).await?;
        self.commits_copied.fetch_max(commits, Ordering::SeqCst);
        self.uncopied.send_if_modified(|newest| newest.take_if(|it| it.0 == raise).is_some());
        self.check_current().await
    }

    async fn record_and_check(&self) -> Error {
        let mut listed_at = Instant::now();
        loop {
            tokio::time::sleep(INTERVAL).await;
            let look = async {
                let seen = self.seen.lock().await.edition;
                check(self.edition().await?, seen)?;
                self.confirm_own(self.rows.commits()).await?;
                if listed_at.elapsed() >= LIST_INTERVAL {
                    self.check_current().await?;
                    listed_at = Instant::now();
                    // A controller may have died before it forgot them, or had too many to note.
                    // With the lease, `keep_forgetting_leftovers` sees to them.
                    let is_leased = self.lease.lock().is_held();
                    if !is_leased && self.rows.first(&Key::<Unconfirmed>::all()).await?.is_some() {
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

    /// Silent witnesses fail it only if they cannot be dismissed.
    async fn cover(&self, need: Need) -> Result<()> {
        loop {
            let unwitnessed = self.unwitnessed_raises.load(Ordering::SeqCst);
            match self.raises.cover(need, || self.clone().raise_and_confirm().boxed()).await {
                Err(error)
                    if error.kind() == ErrorKind::Unavailable
                        && self.unwitnessed_raises.load(Ordering::SeqCst) > unwitnessed
                        && Box::pin(self.dismiss_witnesses(false)).await? => {}
                outcome => return outcome,
            }
        }
    }

    async fn raise_and_confirm(self) -> Result<()> {
        let _place = self.places.acquire().await;
        let mut seen = self.seen.lock().await;
        if !self.lease.lock().is_held() {
            drop(seen);
            return self.raise_and_copy(None).await;
        }
        let commits = self.raises.close(|| self.rows.commits());
        let Raised { raise, raises, appointment, .. } = self.raise(&mut seen, None).await?;
        let appointment = appointment.filter(|_| self.lease.lock().is_held());
        drop(seen);
        let Some(appointment) = appointment else {
            return self.raise_and_copy(Some(commits)).await;
        };
        self.have_witnessed(&appointment, raises, 0).await?;
        self.commits_confirmed.fetch_max(commits, Ordering::SeqCst);
        self.uncopied.send_modify(|newest| {
            *newest =
                newest.iter().copied().chain([(raise, commits)]).max_by_key(|it| it.0.attempt);
        });
        Ok(())
    }

    /// A raise without the lease. `commits` is given if the shared raise has been closed.
    async fn raise_and_copy(&self, commits: Option<u64>) -> Result<()> {
        let (listed_at, all) = (Instant::now(), Key::all());
        // Or a catalog that went back under this controller could catch up with another's copies.
        let listing = self.copies.list().await?;
        let changes = self.rows.page(&all, None, CHANGES_NOTED_MAX).await?;
        let mut seen = self.seen.lock().await;
        let commits = commits.unwrap_or_else(|| self.raises.close(|| self.rows.commits()));
        let is_first = self.is_start_unrecorded.load(Ordering::SeqCst);
        let Raised { raise, raises, appointment, .. } =
            self.raise(&mut seen, Some(&listing)).await?;
        drop(seen);
        if listed_at.elapsed() > LISTING_LIFE {
            self.check_unused(raise.edition).await?;
        }
        if let Some(appointment) = &appointment {
            self.have_witnessed(appointment, raises, listing.latest).await?;
        }
        self.copies.put(raise).await?;
        // The put may have been held up through a restore. And of two catalogs that raise together,
        // at least one sees the other's copy here.
        self.check_current().await?;
        if is_first {
            self.is_start_unrecorded.store(false, Ordering::SeqCst);
        }
        if let Some(appointment) = appointment {
            let mut lease = self.lease.lock();
            lease.prove(&appointment, Proof::WitnessesAndCopy);
            if lease.is_held() {
                self.witnessed_since.lock().get_or_insert_with(Timestamp::now);
            }
        }
        self.commits_copied.fetch_max(commits, Ordering::SeqCst);
        self.commits_confirmed.fetch_max(commits, Ordering::SeqCst);
        self.confirmed.send_if_modified(|latest| {
            (latest.0 < raise.attempt).then(|| *latest = (raise.attempt, changes)).is_some()
        });
        Ok(())
    }
}
