//! The versions that make up one key's value, gathered from the newest back.

use bytes::Bytes;
use silt_base::{Error, Key, Lsn, Result};

use super::Read;
use super::premature::{Premature, replay_once};
use crate::storage::{Cache, Home, Reuse, VersionName};
use crate::store::Shared;
use crate::timeline::Core;
use crate::version::{Kind, Tag};

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Purpose {
    /// Someone asked, so the position is checked. The store caches what is likely to be reused.
    Read(Reuse),
    /// The store wants the value, to keep it as an image.
    Rebuild,
    /// The store wants only the length of the chain.
    Measure,
}

pub struct Chain {
    pub key: Key,
    pub purpose: Purpose,
    /// No older version matters.
    pub is_complete: bool,
    /// The latest erasure met so far.
    pub erased_at: Option<Lsn>,
    /// What the next version must be, according to the delta that was taken last.
    pub expects: Option<Tag>,
    /// How many records came before one that is not as expected, and what was expected. That is
    /// damage, unless [`silt_base::Replay::as_of_earlier_release`] gives the expected version.
    mismatch: Option<(usize, Tag)>,
    pub layers_visited: u32,
    /// A measurement that meets a later version takes the chain for full. See [`Core::measured_upto`].
    pub measured_upto: Lsn,
    /// The position of the newest version, which is the one that is read, and its tag.
    version: Lsn,
    newest: Option<Tag>,
    /// The name under which to cache the replayed value.
    name: Option<VersionName>,
    depth: u8,
    /// Newest first.
    records: Vec<(Lsn, Bytes)>,
    base: Option<Bytes>,
    /// Whether `base` is from the image at the root, which no cleanup has made.
    is_imported: bool,
}

impl Chain {
    pub fn new(key: Key, purpose: Purpose) -> Self {
        Self {
            key,
            purpose,
            is_complete: false,
            erased_at: None,
            expects: None,
            mismatch: None,
            layers_visited: 0,
            measured_upto: Lsn::MAX,
            version: Lsn::ZERO,
            newest: None,
            name: None,
            depth: 0,
            records: Vec::new(),
            base: None,
            is_imported: false,
        }
    }

    pub fn reuse(&self) -> Reuse {
        match self.purpose {
            Purpose::Read(reuse) => reuse,
            Purpose::Rebuild | Purpose::Measure => Reuse::Likely,
        }
    }

    /// Takes the next older version, which `writer` wrote.
    pub fn take(
        &mut self,
        writer: &Core,
        position: Lsn,
        kind: Kind,
        value: impl FnOnce() -> Bytes,
    ) -> Result<()> {
        if self.erased_at.is_some_and(|erased_at| position < erased_at) {
            self.is_complete = true;
            return Ok(());
        }
        if self.newest.is_none() {
            self.version = position.max(writer.start);
            self.is_complete =
                kind != Kind::Image && self.find_replayed(&writer.shared.cache, writer.home);
            if self.is_complete {
                return Ok(());
            }
        }
        self.link(Some(Tag::of(position)))?;
        self.is_complete = kind != Kind::Delta;
        self.depth = self.depth.saturating_add(u8::from(kind != Kind::Image));
        match (self.purpose, kind) {
            (Purpose::Measure, _) if position > self.measured_upto => {
                (self.depth, self.is_complete) = (u8::MAX, true);
            }
            (Purpose::Measure, _) => {}
            (_, Kind::Image) => {
                (self.base, self.is_imported) = (Some(value()), writer.parent.is_none());
            }
            (_, Kind::Delta | Kind::Seed) => self.records.push((position, value())),
        }
        Ok(())
    }

    /// Ends a measurement with what a directory knows of the rest of the chain.
    pub fn take_summary(&mut self, last: Tag, depth: u8) -> Result<()> {
        self.is_complete = true;
        self.depth = self.depth.saturating_add(depth);
        self.link(Some(last))
    }

    /// Checks that `older`, or the absence of any, is what the last delta was written after.
    pub fn link(&mut self, older: Option<Tag>) -> Result<()> {
        self.newest = self.newest.or(older);
        let Some(expected) = self.expects.take().filter(|it| older != Some(*it)) else {
            return Ok(());
        };
        if older.is_none() || self.purpose == Purpose::Measure || self.mismatch.is_some() {
            return Err(broken_link(self.key));
        }
        self.mismatch = Some((self.records.len(), expected));
        Ok(())
    }

    fn find_replayed(&mut self, cache: &Cache, writer: Home) -> bool {
        if let (Purpose::Read(reuse), Home::Timeline(writer)) = (self.purpose, writer) {
            let name = VersionName(writer.timeline, self.key, self.version);
            self.name = Some(name).filter(|_| reuse == Reuse::Likely);
            self.base = cache.value(name);
        }
        self.base.is_some()
    }

    /// Adds a delta that is newer than all versions of this complete chain.
    pub fn followed_by(mut self, delta: (Lsn, Bytes)) -> Self {
        self.version = delta.0;
        self.records.insert(0, delta);
        self.mismatch = self.mismatch.map(|(newer, expected)| (newer + 1, expected));
        self
    }

    /// The newest version's tag, and how many records a read of it replays.
    pub fn measurement(&self) -> (Option<Tag>, u8) {
        (self.newest, self.depth)
    }

    /// `None` unless it ends in a premature image.
    pub fn was_misread(mut self, shared: &Shared) -> Option<bool> {
        self.records.reverse();
        let image = self.base.filter(|_| !self.is_imported)?;
        Some(Premature::find(&*shared.replay, self.key, &image, &self.records)?.was_misread())
    }

    pub fn replay(self, shared: &Shared) -> Result<Read> {
        let Self { key, version, layers_visited, mut records, base, name, mismatch, .. } = self;
        let records_replayed = records.len() as u32;
        let is_for_image = self.purpose == Purpose::Rebuild;
        let replay = |base, mut records: Vec<_>| {
            records.reverse();
            let replayed = match self.is_imported {
                true => shared.replay.replay(key, base, &records),
                false => replay_once(&*shared.replay, key, base, &records, is_for_image),
            };
            replayed.map_err(|error| {
                Error::damaged(format_args!("replay key {key} up to {version}: {error}"))
            })
        };
        let mut value = base;
        if let Some((newer, expected)) = mismatch {
            let older = match records.split_off(newer) {
                older if older.is_empty() => value,
                older => Some(replay(value, older)?),
            };
            let earlier = older.and_then(|it| shared.replay.as_of_earlier_release(key, &it));
            let followed = earlier.filter(|(position, _)| Tag::of(*position) == expected);
            value = Some(followed.ok_or_else(|| broken_link(key))?.1);
        }
        if !records.is_empty() {
            let replayed = replay(value, records)?;
            if let Some(name) = name {
                shared.cache.keep_value(name, replayed.clone());
            }
            value = Some(replayed);
        }
        let erased_at = self.erased_at.filter(|_| value.is_none());
        Ok(Read { value, version, erased_at, records_replayed, layers_visited })
    }
}

fn broken_link(key: Key) -> Error {
    Error::damaged(format_args!(
        "a record for key {key} does not follow the version stored before it"
    ))
}
