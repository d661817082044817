//! Reads: a key at a position, several keys, or a range.
//!
//! A read is a synchronous walk over whatever is in memory, ours or the kernel's. If it lacks a part
//! of a layer it says so, the part is loaded, and the walk starts again. So a cached read never
//! suspends, a batch loads all that it lacks at once, and no lock is held while waiting.

mod chain;
mod changes;
mod parts;
mod premature;
mod scan;
mod walk;

use std::sync::Arc;

use bytes::Bytes;
use silt_base::{Error, Key, Lsn, Result, planted};

use self::chain::{Chain, Purpose};
use self::parts::{Parts, Stop};
pub use self::premature::replay_once;
use self::walk::Walk;
use crate::storage::Reuse;
use crate::timeline::{Core, Snapshot};
use crate::version::Tag;

/// How many keys of a batch load their blocks together. It bounds the memory that a read pins.
const KEYS_AT_ONCE: usize = 256;

/// The answer to a read, and what it took.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Read {
    /// `None` if the key was never written, or is erased.
    pub value: Option<Bytes>,
    /// The position of the version that was read, or zero if the key is absent.
    pub version: Lsn,
    /// Where an absent key was erased, unless garbage collection has dropped all trace of that.
    pub erased_at: Option<Lsn>,
    pub records_replayed: u32,
    /// The memtables and layers in which the read looked at the key's versions.
    pub layers_visited: u32,
}

impl Core {
    pub async fn get(self: &Arc<Self>, key: Key, at: Lsn) -> Result<Read> {
        Parts::new(&self.shared.cache).complete(|parts| self.try_get(key, at, parts)).await
    }

    pub async fn get_many(
        self: &Arc<Self>,
        keys: &[Key],
        at: Lsn,
        reuse: Reuse,
    ) -> Result<Vec<Read>> {
        keys.iter().try_for_each(|key| self.check_shard(*key))?;
        let mut reads = Vec::with_capacity(keys.len());
        for keys in keys.chunks(KEYS_AT_ONCE) {
            let replay = |chain: Chain| chain.replay(&self.shared);
            reads.extend(self.collect_many(keys, at, Purpose::Read(reuse), replay).await?);
        }
        Ok(reads)
    }

    /// Walks `keys` together, and gives each chain to `finish` as soon as it is complete.
    async fn collect_many<T: Clone>(
        self: &Arc<Self>,
        keys: &[Key],
        at: Lsn,
        purpose: Purpose,
        finish: impl Fn(Chain) -> Result<T>,
    ) -> Result<Vec<T>> {
        let mut answers = vec![None; keys.len()];
        let attempt = |parts: &mut Parts| {
            let open = keys.iter().zip(&answers).filter(|(_, answer)| answer.is_none());
            let mut walks = Vec::from_iter(open.map(|(key, _)| Walk::new(*key, purpose)));
            self.descend(&mut walks, at, parts)?;
            for (answer, walk) in answers.iter_mut().filter(|it| it.is_none()).zip(walks) {
                match walk.finish() {
                    Err(Stop::Lacking) => {}
                    chain => *answer = Some(finish(chain?)?),
                }
            }
            answers.iter().all(Option::is_some).then_some(()).ok_or(Stop::Lacking)
        };
        Parts::new(&self.shared.cache).complete(attempt).await?;
        Ok(answers.into_iter().flatten().collect())
    }

    /// The image to store for the version at `version`, or `None` if a read at `at` finds another.
    ///
    /// The caller knows `at` to be whole, even if no read may ask for it.
    pub async fn rebuild(
        self: &Arc<Self>,
        key: Key,
        version: Lsn,
        at: Lsn,
    ) -> Result<Option<Bytes>> {
        let read = self.collect(key, at, Purpose::Rebuild).await?.replay(&self.shared)?;
        let is_meant = read.version == version || planted::is_on("cleanup-reads-past-its-runs");
        Ok(read.value.filter(|_| is_meant))
    }

    /// If the record at `stamp` is replayed on a [premature] image: whether that gave a wrong value.
    pub async fn examine(self: &Arc<Self>, key: Key, stamp: Lsn) -> Result<Option<bool>> {
        Ok(self.collect(key, stamp, Purpose::Rebuild).await?.was_misread(&self.shared))
    }

    /// The value that a `delta` which is not stored yet makes of the key at such a position.
    pub async fn rebuild_with(
        self: &Arc<Self>,
        key: Key,
        at: Lsn,
        delta: (Lsn, Bytes),
    ) -> Result<Option<Bytes>> {
        let chain = self.collect(key, at, Purpose::Rebuild).await?;
        Ok(chain.followed_by(delta).replay(&self.shared)?.value)
    }

    /// The version of a key at such a position, and at least the records that reading it replays.
    pub async fn measure(self: &Arc<Self>, key: Key, at: Lsn) -> Result<(Option<Tag>, u8)> {
        Ok(self.collect(key, at, Purpose::Measure).await?.measurement())
    }

    /// As [`Self::measure`], for ascending keys, which share the pages of directories.
    pub async fn measure_many(
        self: &Arc<Self>,
        keys: &[Key],
        at: Lsn,
    ) -> Result<Vec<(Option<Tag>, u8)>> {
        self.collect_many(keys, at, Purpose::Measure, |chain| Ok(chain.measurement())).await
    }

    async fn collect(self: &Arc<Self>, key: Key, at: Lsn, purpose: Purpose) -> Result<Chain> {
        Parts::new(&self.shared.cache).complete(|parts| self.walk(key, at, purpose, parts)).await
    }

    fn try_get(self: &Arc<Self>, key: Key, at: Lsn, parts: &mut Parts) -> Result<Read, Stop> {
        self.check_shard(key)?;
        Ok(self.walk(key, at, Purpose::Read(Reuse::Likely), parts)?.replay(&self.shared)?)
    }

    fn walk(
        self: &Arc<Self>,
        key: Key,
        at: Lsn,
        purpose: Purpose,
        parts: &mut Parts,
    ) -> Result<Chain, Stop> {
        let mut walk = Walk::new(key, purpose);
        self.descend(std::slice::from_mut(&mut walk), at, parts)?;
        walk.finish()
    }

    fn check_shard(&self, key: Key) -> Result<()> {
        let stray = || Error::invalid(format_args!("key {key} is not on {}", self.home));
        self.shard().holds(key).then_some(()).ok_or_else(stray)
    }

    /// Where a read at `at` goes on. An image is the same at every position, but must know which is
    /// read, since it may have lost layers that only earlier ones need.
    pub fn position_in_parent(&self, at: Lsn) -> Lsn {
        if self.forks_from_image() { at } else { at.min(self.start) }
    }

    pub fn forks_from_image(&self) -> bool {
        self.parent.as_ref().is_some_and(|parent| parent.parent.is_none())
    }

    /// Checks a position that [`Self::lineage`] gave against the `snapshot` that will be read.
    fn check_entry(
        self: &Arc<Self>,
        core: &Self,
        snapshot: &Snapshot,
        at: Lsn,
    ) -> Result<(), Stop> {
        if core.parent.is_none() && !snapshot.kept.keeps(at) {
            let mut line = std::iter::successors(Some(self), |core| core.parent.as_ref());
            if let Some(root) = line.find(|core| core.forks_from_image()) {
                let own = root.snapshot();
                own.check_kept(root, at)?;
                // Its ingest may be what reads, and can get past this only with a newer manifest.
                // Before that position, a sibling's cleanup has merely come first.
                if at >= own.stored_upto {
                    return Err(Stop::Outdated(root.clone()));
                }
            }
        }
        Ok(snapshot.check_readable(core, at)?)
    }

    /// This timeline and its ancestors, each with the position at which a read at `at` sees it.
    /// Those that fork at or after that position have nothing to say, and are left out.
    fn lineage(self: &Arc<Self>, at: Lsn) -> impl Iterator<Item = (&Arc<Self>, Lsn)> {
        std::iter::successors(Some((self, at)), |&(core, at)| {
            Some((core.parent.as_ref()?, core.position_in_parent(at)))
        })
        .filter(|(core, at)| *at > core.start || core.parent.is_none())
    }
}
