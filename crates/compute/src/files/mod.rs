//! The files that Postgres sees: storage at the floor, with the scratch laid over it.
//!
//! [`tree`] has the names, [`file`] each file's pages and [`scratch`] their bytes, for which
//! [`disk`] finds room. None of them waits for the network: this module fetches what they lack, and
//! [`mount`] speaks to the kernel.

mod disk;
mod file;
mod medium;
mod mount;
mod scratch;
#[cfg(test)]
mod tests;
mod tree;

use std::collections::HashSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use fuser::Errno;
use parking_lot::{Mutex, MutexGuard};
use silt_base::{Error, Key, Result};
use silt_postgres::directory::{RelationPath, Snapshot};
use tokio::sync::Notify;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use self::disk::STEP_BYTES;
pub use self::disk::{Bounds, Disk};
pub use self::file::lay_pieces;
pub use self::medium::{Lender, Medium};
pub use self::mount::serve;
pub use self::scratch::{Epoch, Scratch};
pub use self::tree::Tree;
use self::tree::{Attributes, Inode, Listing};
use crate::Options;
use crate::fate::Fate;
use crate::metrics::METRICS;
use crate::pace::Pace;
use crate::storage::Storage;
use crate::warming::Warmer;

const PAGE_BYTES: u64 = silt_postgres::page::PAGE_BYTES as u64;
const DATABASES_DIRECTORY: &str = "base";
const MEMORY_LENT_FOR: Duration = Duration::from_secs(30);
/// Leaves the tree's lock to Postgres most of the time.
const REPAYMENT_PAUSE: Duration = Duration::from_millis(2);

/// For whom the kernel reads.
#[derive(Clone, Copy)]
enum Reader {
    Postgres,
    /// On the host's own orders.
    Launcher,
}

pub struct Files {
    tree: Mutex<Tree>,
    /// Held while storage is asked about names, since one answer settles many.
    settling: tokio::sync::Mutex<()>,
    storage: Arc<Storage>,
    warmer: Warmer,
    snapshot: Snapshot,
    pace: Arc<Pace>,
    fate: Fate,
    /// Until Postgres is ready it lists directories only for leftovers, and there are none.
    has_started: AtomicBool,
    /// Signalled by writes while the scratch is above its target.
    pub filling: Notify,
    /// The files that the kernel may have cached, if its cache is being dropped.
    cached: Option<Mutex<HashSet<Inode>>>,
    pub pages_refetched: AtomicU64,
}

impl Files {
    pub fn new(
        tree: Tree,
        storage: Arc<Storage>,
        warmer: Warmer,
        snapshot: Snapshot,
        pace: Arc<Pace>,
        fate: Fate,
        options: &Options,
    ) -> Self {
        Self {
            tree: Mutex::new(tree),
            settling: tokio::sync::Mutex::default(),
            storage,
            warmer,
            snapshot,
            pace,
            fate,
            has_started: AtomicBool::new(false),
            filling: Notify::new(),
            cached: options.drop_cache_every.map(|_| Mutex::default()),
            pages_refetched: AtomicU64::new(0),
        }
    }

    /// From now on listings are true. Must come before the first session.
    pub fn note_start(&self) {
        self.has_started.store(true, Ordering::Release);
    }

    pub fn with_scratch<T>(&self, work: impl FnOnce(&mut Scratch) -> T) -> T {
        work(&mut self.tree.lock().scratch)
    }

    /// Drops the pages last written before `epoch`. The floor must already cover them.
    pub async fn drop_before(self: &Arc<Self>, epoch: Epoch) {
        let files = self.clone();
        let sweep = move || {
            let mut tree = files.tree.lock();
            METRICS.pages_dropped.inc_by(tree.drop_before(epoch));
            files.set_pace(&tree.scratch);
        };
        if let Err(error) = spawn_blocking(sweep).await {
            self.fate.end(Error::internal(error));
        }
    }

    /// Adapts to what others have left of the disk, and leaves them more if it `is_crowded`.
    pub fn share_disk(&self, is_crowded: bool) {
        let scratch = &mut self.tree.lock().scratch;
        if is_crowded
            && scratch.free_bytes() >= STEP_BYTES
            && let Err(error) = scratch.shrink()
        {
            tracing::debug!(%error, "a scratch keeps its room");
        }
        scratch.review_bounds();
        self.set_pace(scratch);
        if is_crowded {
            self.call_keeper(scratch);
        }
    }

    /// Once the compute has lived for long, leaves the host's memory to younger ones.
    pub async fn repay_memory(self: Arc<Self>) {
        sleep(MEMORY_LENT_FOR).await;
        loop {
            let files = self.clone();
            match spawn_blocking(move || files.with_scratch(Scratch::repay_some)).await {
                Ok(Ok(true)) => sleep(REPAYMENT_PAUSE).await,
                Ok(Ok(false)) | Err(_) => return,
                Ok(Err(error)) => return self.fate.end(error),
            }
        }
    }

    /// The paths of the files that were read or written since the last call.
    pub fn take_cached(&self) -> Vec<String> {
        let cached = self.cached.as_ref().map(|cached| std::mem::take(&mut *cached.lock()));
        let tree = self.tree.lock();
        cached.into_iter().flatten().filter_map(|inode| tree.path(inode)).collect()
    }

    fn tree(&self) -> Result<MutexGuard<'_, Tree>, Errno> {
        let tree = self.tree.lock();
        self.fate.check().map(|()| tree).map_err(|_| Errno::EIO)
    }

    async fn look_up(&self, parent: Inode, name: &str) -> Result<Attributes, Errno> {
        let path = self.tree()?.join(parent, name);
        let is_relation = RelationPath::parse(&path).is_some();
        if is_relation {
            self.warmer.note_lookup(path);
        }
        if self.tree()?.unsettled_path(parent, name).is_some() {
            self.settle(parent, name, is_relation).await?;
        }
        self.tree()?.look_up(parent, name)
    }

    async fn settle(&self, parent: Inode, name: &str, is_relation: bool) -> Result<(), Errno> {
        let _alone = self.settling.lock().await;
        let Some(path) = self.tree()?.unsettled_path(parent, name) else { return Ok(()) };
        let ask = |floor| self.snapshot.lookup(&*self.storage, floor, &path);
        let stored = self.fetch(self.storage.at_floor(ask), is_relation).await?;
        self.tree()?.settle(parent, Some(name), stored);
        Ok(())
    }

    async fn list(&self, directory: Inode) -> Result<Listing, Errno> {
        let unlisted = self.tree()?.unlisted_path(directory);
        let has_started = self.has_started.load(Ordering::Acquire);
        if !has_started && unlisted.as_deref() == Some(DATABASES_DIRECTORY) {
            return Ok(Listing::new());
        }
        if let Some(path) = unlisted.filter(|_| has_started) {
            let ask = |floor| self.snapshot.list(&*self.storage, floor, &path);
            let stored = self.fetch(self.storage.at_floor(ask), false).await?;
            self.tree()?.settle(directory, None, stored);
        }
        let mut listing = self.tree()?.list(directory)?;
        if let Some(path) = self.tree()?.path(directory).filter(|_| !has_started) {
            // A start would try to reset the unlogged relations that guesses are bringing in.
            listing.retain(|(name, _)| RelationPath::parse(&format!("{path}/{name}")).is_none());
        }
        Ok(listing)
    }

    async fn read(
        &self,
        inode: Inode,
        offset: u64,
        size: u64,
        reader: Reader,
    ) -> Result<Vec<u8>, Errno> {
        self.note_cached(inode);
        let (reading, length) = {
            let mut tree = self.tree()?;
            let (file, scratch) = tree.file(inode)?;
            (self.or_discard(file.read(scratch, offset, size))?, file.length())
        };
        if reading.missing.is_empty() {
            return Ok(reading.bytes);
        }
        let path = self.tree()?.path(inode).filter(|path| RelationPath::parse(path).is_some());
        let is_relation = path.is_some();
        if let (Some(path), Reader::Postgres) = (path, reader) {
            self.warmer.note_miss(path, offset..offset + size, length);
        }
        // The floor is read after the scratch, and rises before a page leaves it.
        let keys: Vec<Key> = reading.missing.iter().map(|missing| missing.key).collect();
        let refetched = reading.missing.iter().filter(|missing| missing.was_dropped).count() as u64;
        let complete = async { reading.complete(&self.storage.pages(&keys).await?) };
        let bytes = self.fetch(complete, is_relation).await?;
        self.pages_refetched.fetch_add(refetched, Ordering::Relaxed);
        METRICS.pages_refetched.inc_by(refetched);
        Ok(bytes)
    }

    fn write(&self, inode: Inode, offset: u64, bytes: &[u8]) -> Result<(), Errno> {
        self.note_cached(inode);
        let mut tree = self.tree()?;
        let (file, scratch) = tree.file(inode)?;
        self.or_discard(file.write(scratch, offset, bytes))?;
        self.set_pace(scratch);
        self.call_keeper(scratch);
        Ok(())
    }

    fn truncate(&self, inode: Inode, length: u64) -> Result<(), Errno> {
        let mut tree = self.tree()?;
        let (file, scratch) = tree.file(inode)?;
        self.or_discard(file.truncate(scratch, length))?;
        self.set_pace(scratch);
        Ok(())
    }

    /// Frees a removed file's pages, and with them the writers that they slowed.
    fn forget(&self, inode: Inode, times: u64) {
        let mut tree = self.tree.lock();
        tree.forget(inode, times);
        self.set_pace(&tree.scratch);
    }

    fn set_pace(&self, scratch: &Scratch) {
        self.pace.follow_scratch(scratch.used_bytes(), scratch.bounds().limit);
    }

    fn call_keeper(&self, scratch: &Scratch) {
        if scratch.used_bytes() > scratch.bounds().target {
            self.filling.notify_one();
        }
    }

    fn note_cached(&self, inode: Inode) {
        if let Some(cached) = &self.cached {
            cached.lock().insert(inode);
        }
    }

    /// A read that storage cannot answer fails its query, and harms nothing else. Postgres
    /// starts without reading a relation, so only the failure of another read fails a start.
    async fn fetch<T>(
        &self,
        read: impl Future<Output = Result<T>>,
        is_relation: bool,
    ) -> Result<T, Errno> {
        self.fate.guard(read).await.map_err(|_| Errno::EIO)?.map_err(|error| {
            tracing::warn!(%error, "a compute cannot read from storage");
            if !is_relation && !self.has_started.load(Ordering::Acquire) {
                self.fate.end(error);
            }
            Errno::EIO
        })
    }

    /// Postgres never hears of a failed write-back, and would read the page's old version next.
    fn or_discard<T>(&self, result: Result<T>) -> Result<T, Errno> {
        result.map_err(|error| {
            self.fate.end(error);
            Errno::EIO
        })
    }
}
