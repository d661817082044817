//! Copies the catalog to object storage as it changes, and restores it from there.
//!
//! Each controller writes a chain of its own, so none has to lead, and one damaged object loses
//! nothing where there are two. No request waits for the backup. What deletes data does, with
//! [`Backup::cover`], which keeps this true:
//!
//! > The newest backup refers to no timeline, and no LSN of one, that has been deleted.

mod restore;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use object_store::ObjectStoreExt;
use object_store::path::Path;
use silt_base::{Context, Error, NodeName, Result};
use silt_catalog::{Changes, Writes};
use silt_objects::{Objects, classify};
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep, sleep_until};

pub use self::restore::{Restored, restore};
use crate::foundation::Foundation;
use crate::foundation::chain::{self, ChainName};
use crate::metrics::METRICS;
use crate::rows::{Edition, Key, Rows};

/// How often changes are written. That is how much a restore loses, with the time of one request.
const INTERVAL: Duration = Duration::from_millis(500);
/// Those who wait for the backup share one write in this time.
const COVER_INTERVAL: Duration = Duration::from_millis(200);
const FEED_POLL_INTERVAL: Duration = Duration::from_millis(5);
/// How long a commit may take to show among the changes.
const FEED_PATIENCE: Duration = Duration::from_secs(10);
const RETRY_PAUSE: Duration = Duration::from_secs(5);
const ROWS_PER_OBJECT: usize = 1000;
/// A new chain begins at any of these, which bound the work of a restore.
const OBJECTS_MAX: u64 = 8192;
const CHANGED_BYTES_MAX: usize = 256 << 20;
const AGE_MAX: Duration = Duration::from_secs(24 * 3600);
/// The chain before the newest stays, in case the newest is damaged.
const CHAINS_KEPT: usize = 2;
/// A controller that has written nothing for so long is gone, and its chains go too.
const ABANDONED_AFTER: Duration = Duration::from_secs(7 * 24 * 3600);

pub struct Backup {
    me: NodeName,
    rows: Rows,
    objects: Objects,
    foundation: Arc<Foundation>,
    chain: Mutex<Option<Chain>>,
}

/// A chain that is being written. Its methods may be cancelled at any point.
struct Chain {
    name: ChainName,
    began: Instant,
    changes: Changes,
    /// Taken from `changes`, and in no object yet.
    pending: Writes,
    /// The edition after `pending`.
    edition: u64,
    /// An object that may not have been stored. A name never gets two contents, so it goes as it is.
    unsent: Option<(Path, Bytes)>,
    objects_named: u64,
    changed_bytes: usize,
    /// All that was committed before this is stored.
    covers: Instant,
    /// `changes` has missed a commit, so the chain cannot go on.
    is_broken: bool,
}

impl Backup {
    pub fn new(me: NodeName, rows: Rows, objects: Objects, foundation: Arc<Foundation>) -> Self {
        Self { me, rows, objects, foundation, chain: Mutex::default() }
    }

    /// Returns once the backup has every commit that was made before the call, by any controller.
    pub async fn cover(&self) -> Result<()> {
        let asked = Instant::now();
        let mut chain = self.chain.lock().await;
        let outcome = match chain.as_mut().filter(|chain| !chain.is_broken) {
            Some(chain) if chain.covers > asked => Ok(()),
            Some(chain) => {
                sleep_until(chain.covers + COVER_INTERVAL).await;
                self.catch_up(chain).await
            }
            None => self.begin().await.map(|new| *chain = Some(new)),
        };
        outcome.context("back up the catalog")
    }

    /// Keeps the backup current, for as long as the controller runs.
    pub async fn run(&self) {
        tokio::join!(self.keep_writing(), self.keep_renewing());
    }

    async fn keep_writing(&self) {
        let mut is_failing = false;
        loop {
            let mut chain = self.chain.lock().await;
            let outcome = match chain.as_mut().filter(|chain| !chain.is_broken) {
                Some(chain) => chain.store(&self.objects).await,
                None => self.begin().await.map(|new| *chain = Some(new)),
            };
            drop(chain);
            if let Some(error) = outcome.as_ref().err().filter(|_| !is_failing) {
                tracing::warn!(%error, "cannot back up the catalog");
            }
            is_failing = outcome.is_err();
            METRICS.backup_failing.set(is_failing.into());
            sleep(INTERVAL).await;
        }
    }

    /// The old chain goes on while the catalog is scanned for the next.
    async fn keep_renewing(&self) {
        loop {
            sleep(RETRY_PAUSE).await;
            if self.chain.lock().await.as_ref().is_some_and(Chain::is_long) {
                match self.begin().await {
                    Ok(new) => *self.chain.lock().await = Some(new),
                    Err(error) => {
                        tracing::warn!(%error, "cannot begin a new backup of the catalog")
                    }
                }
            }
        }
    }

    /// Writes a chain up to its first restorable object.
    async fn begin(&self) -> Result<Chain> {
        let catalog = self.rows.catalog().await?;
        let changes = catalog.follow().await?;
        let first_edition = self.foundation.witness.advance().await?;
        let mut chain = Chain::new(ChainName { controller: self.me, first_edition }, changes);
        let mut after = String::new();
        loop {
            let page = catalog.range("", &after, ROWS_PER_OBJECT).await?;
            let Some(last) = page.last() else { break };
            after = last.key.clone();
            chain.name_next(&page.into_iter().map(|it| (it.key, Some(it.value))).collect(), 0);
            chain.send(&self.objects).await?;
        }
        // The changes must reach past the end of the scan, or they would not overwrite all of it
        // that is newer than they are.
        self.catch_up(&mut chain).await?;
        if let Err(error) = self.delete_old_chains().await {
            tracing::warn!(%error, "cannot delete old backups of the catalog");
        }
        Ok(chain)
    }

    /// Changes come in order, so once a new edition is among them, all earlier commits are.
    async fn catch_up(&self, chain: &mut Chain) -> Result<()> {
        let began = Instant::now();
        let edition = self.foundation.witness.advance().await?;
        let deadline = Instant::now() + FEED_PATIENCE;
        while chain.take_changes()? < edition {
            if Instant::now() > deadline {
                chain.is_broken = true;
                return Err(Error::unavailable("the catalog does not report its changes"));
            }
            sleep(FEED_POLL_INTERVAL).await;
        }
        chain.store(&self.objects).await.map(|()| chain.covers = began)
    }

    async fn delete_old_chains(&self) -> Result<()> {
        let chains = chain::list(&self.objects).await?;
        let written_at = |chain: &[chain::Segment]| {
            let times = chain.iter().map(|it| it.object.last_modified.timestamp());
            times.max().unwrap_or_default()
        };
        let now = chains.values().map(|chain| written_at(chain)).max().unwrap_or_default();
        let is_whole = |chain: &[chain::Segment]| chain.iter().any(|it| it.edition > 0);
        let own = chains.iter().filter(|(name, it)| name.controller == self.me && is_whole(it));
        let oldest_kept = own.rev().take(CHAINS_KEPT).last().map(|(name, _)| *name);
        let old = chains.iter().filter(|(name, chain)| match name.controller == self.me {
            true => Some(**name) < oldest_kept,
            false => now - written_at(chain) > ABANDONED_AFTER.as_secs() as i64,
        });
        let paths = old.flat_map(|(_, chain)| chain).map(|it| Ok(it.object.location.clone()));
        let deletions =
            self.objects.delete_stream(futures::stream::iter(Vec::from_iter(paths)).boxed());
        deletions.try_for_each(|_| async { Ok(()) }).await.map_err(classify)
    }
}

impl Chain {
    fn new(name: ChainName, changes: Changes) -> Self {
        let began = Instant::now();
        let (pending, edition, unsent, objects_named, changed_bytes, is_broken) =
            Default::default();
        let covers = began;
        Self {
            name,
            began,
            changes,
            pending,
            edition,
            unsent,
            objects_named,
            changed_bytes,
            covers,
            is_broken,
        }
    }

    fn is_long(&self) -> bool {
        self.objects_named > OBJECTS_MAX
            || self.changed_bytes > CHANGED_BYTES_MAX
            || self.began.elapsed() > AGE_MAX
    }

    /// Returns the edition that they reach.
    fn take_changes(&mut self) -> Result<u64> {
        let writes = self.changes.take().inspect_err(|_| self.is_broken = true)?;
        let edition =
            Key::<Edition>::all().find_in(&writes).inspect_err(|_| self.is_broken = true)?;
        if edition.is_some_and(|it| it.0 < self.edition) {
            self.is_broken = true;
            return Err(Error::damaged("the catalog has gone back"));
        }
        self.edition = edition.map_or(self.edition, |it| it.0);
        self.pending.extend(writes);
        Ok(self.edition)
    }

    /// Stores the changes that have been seen.
    async fn store(&mut self, objects: &Objects) -> Result<()> {
        self.send(objects).await?;
        self.take_changes()?;
        let writes = std::mem::take(&mut self.pending);
        if !writes.is_empty() {
            self.changed_bytes += self.name_next(&writes, self.edition);
        }
        self.send(objects).await
    }

    /// Returns the object's size.
    fn name_next(&mut self, writes: &Writes, edition: u64) -> usize {
        assert!(self.unsent.is_none(), "objects are stored in order");
        let path = self.name.path(self.objects_named, edition);
        let bytes = chain::encode(&path, writes);
        self.objects_named += 1;
        self.unsent.insert((path, bytes)).1.len()
    }

    async fn send(&mut self, objects: &Objects) -> Result<()> {
        if let Some((path, bytes)) = &self.unsent {
            objects.put(path, bytes.clone().into()).await.map_err(classify)?;
            self.unsent = None;
        }
        Ok(())
    }
}
