//! The versions that make up one key's value, gathered from the newest back.

use bytes::Bytes;
use silt_base::{Error, Held, Key, Lsn, Result, Retention};

use super::Read;
use crate::storage::{Cache, Home, Reuse, VersionName};
use crate::store::Shared;
use crate::timeline::Core;
use crate::version::{Kind, Tag};

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Purpose {
    /// Someone asked, so the position is checked.
    Read(Copies),
    /// The store wants the value, to keep it as an image.
    Rebuild,
    /// The store wants only the length of the chain.
    Measure,
}

/// Where else a value that is read is, or will be.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Copies {
    /// The version that the reader has already.
    pub held: Option<Held>,
    /// The reader alone caches the value, so the store does not.
    pub is_left_to_reader: bool,
}

impl Purpose {
    fn held(self) -> Option<Held> {
        match self {
            Self::Read(copies) => copies.held,
            Self::Rebuild | Self::Measure => None,
        }
    }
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
    pub layers_visited: u32,
    /// The reader's copy, for as long as it can be confirmed without finding its version.
    trusted: Option<Held>,
    /// The position of the newest version, which is the one that is read, and its tag.
    version: Lsn,
    newest: Option<Tag>,
    /// The name under which to cache the replayed value.
    name: Option<VersionName>,
    depth: u8,
    /// Newest first.
    records: Vec<(Lsn, Bytes)>,
    base: Option<Bytes>,
}

impl Chain {
    pub fn new(key: Key, purpose: Purpose) -> Self {
        Self {
            key,
            purpose,
            is_complete: false,
            erased_at: None,
            expects: None,
            layers_visited: 0,
            trusted: purpose.held(),
            version: Lsn::ZERO,
            newest: None,
            name: None,
            depth: 0,
            records: Vec::new(),
            base: None,
        }
    }

    /// Enters a timeline that forks at `start`, and is read at `at`.
    ///
    /// What changed since a position shows only while that position is kept: cleanup drops an
    /// erasure together with the last version that it hides.
    pub fn enter(&mut self, start: Lsn, kept: &Retention, at: Lsn) {
        let clipped = self.trusted.map(|held| Held { through: held.through.min(at), ..held });
        self.trusted = clipped
            .filter(|held| held.version <= held.through)
            .filter(|held| held.through <= start || kept.keeps(held.through));
    }

    /// Whether the reader's copy is the answer, unless the key changed after `position`.
    pub fn is_held_through(&self, position: Lsn) -> bool {
        let is_open = !self.is_complete && self.newest.is_none();
        is_open && self.trusted.is_some_and(|held| position <= held.through)
    }

    pub fn take_held(&mut self) {
        if let Some(held) = self.trusted {
            (self.version, self.is_complete) = (held.version, true);
        }
    }

    /// A reader that caches will not ask again, unless the key keeps changing.
    pub fn reuse(&self) -> Reuse {
        match self.purpose {
            Purpose::Read(Copies { held: None, is_left_to_reader: true }) => Reuse::Unlikely,
            _ => Reuse::Likely,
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
            self.is_complete = self.is_held()
                || kind != Kind::Image && self.find_replayed(&writer.shared.cache, writer.home);
            if self.is_complete {
                return Ok(());
            }
        }
        self.link(Some(Tag::of(position)))?;
        self.is_complete = kind != Kind::Delta;
        self.depth = self.depth.saturating_add(u8::from(kind != Kind::Image));
        match (self.purpose, kind) {
            (Purpose::Measure, _) => {}
            (_, Kind::Image) => self.base = Some(value()),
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
        match self.expects.take() {
            Some(expected) if older != Some(expected) => Err(Error::damaged(format_args!(
                "a record for key {} does not follow the version stored before it",
                self.key
            ))),
            _ => Ok(()),
        }
    }

    fn is_held(&self) -> bool {
        self.purpose.held().is_some_and(|held| held.version == self.version)
    }

    fn find_replayed(&mut self, cache: &Cache, writer: Home) -> bool {
        if let (Purpose::Read(copies), Home::Timeline(writer)) = (self.purpose, writer) {
            let name = VersionName(writer.timeline, self.key, self.version);
            self.name = Some(name).filter(|_| !copies.is_left_to_reader);
            self.base = cache.value(name);
        }
        self.base.is_some()
    }

    /// The newest version's tag, and how many records a read of it replays.
    pub fn measurement(&self) -> (Option<Tag>, u8) {
        (self.newest, self.depth)
    }

    pub fn replay(self, shared: &Shared) -> Result<Read> {
        let Self { key, version, layers_visited, mut records, base, name, .. } = self;
        let records_replayed = records.len() as u32;
        let mut value = base;
        if !records.is_empty() {
            records.reverse();
            let replayed = shared.replay.replay(key, value, &records).map_err(|error| {
                Error::damaged(format_args!("replay key {key} up to {version}: {error}"))
            })?;
            if let Some(name) = name {
                shared.cache.keep_value(name, replayed.clone());
            }
            value = Some(replayed);
        }
        Ok(Read { value, version, records_replayed, layers_visited })
    }
}
