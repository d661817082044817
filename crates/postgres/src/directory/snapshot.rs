//! What is read to start Postgres, and how its other files are found afterwards.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use bytes::Bytes;
use silt_base::{Key, Lsn, Result};

use super::bloom;
use super::path::{self, FILE_BLOCKS, RelationPath};
use crate::key::{self, Database};
use crate::page::PAGE_BYTES;
use crate::state::{self, Control, Counters, NextXid};
use crate::status::{Area, SEGMENT_PAGES};
use crate::store::scan_all;
use crate::wal::Boundary;
use crate::{Fork, PageId, RelationFile, Store, Version, history};

/// All of a timeline at one position that is not a page or a relation's size.
#[derive(Clone, Debug)]
pub struct Snapshot {
    pub(super) version: Version,
    pub(super) last_record: Boundary,
    pub(super) control: Control,
    pub(super) counters: Counters,
    pub(super) next_xid: NextXid,
    /// The present keys of [`key::SKELETON`].
    pub(super) skeleton: Vec<(Key, Bytes)>,
}

/// A file whose pages are consecutive keys. An absent key is a page of zeros.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PagedFile {
    /// Within its directory.
    pub name: String,
    pub length: u64,
    pub first: Key,
}

impl PagedFile {
    /// The key of the page that holds the byte at `offset`, which is below the file's length.
    pub fn key_at(&self, offset: u64) -> Key {
        let pages = (offset / PAGE_BYTES as u64) as u32;
        Key { block: self.first.block.saturating_add(pages), ..self.first }
    }
}

impl Snapshot {
    /// Takes one round trip, whatever the number of tables and transactions.
    pub async fn read(store: &impl Store, at: Lsn) -> Result<Self> {
        let (control, last_record, counters, next_xid, skeleton) = futures::try_join!(
            state::read(store, at),
            history::last_record(store, at),
            state::read(store, at),
            state::read(store, at),
            scan_all(store, key::SKELETON, at)
        )?;
        let version = Version::of(Control::traits(&control).major)?;
        Ok(Self { version, last_record, control, counters, next_xid, skeleton })
    }

    /// The Postgres whose data it is.
    pub fn version(&self) -> Version {
        self.version
    }

    /// The end of the last record before the position that was asked for.
    pub fn position(&self) -> Lsn {
        self.last_record.end
    }

    /// The paged files of `directory` that have one of these numbers: all forks and segments of
    /// such relations, or such segments of an SLRU. Only relations take reads, at `at`: of their
    /// sizes from `size_store`, and rarely of the catalogs from `store`.
    pub async fn list(
        &self,
        size_store: &impl Store,
        store: &impl Store,
        at: Lsn,
        directory: &str,
        numbers: RangeInclusive<u32>,
    ) -> Result<Vec<PagedFile>> {
        if let Some(database) = Database::of_path(directory).filter(|_| !numbers.is_empty()) {
            let sizes = |number: &u32| database.relation(*number).range(key::SIZE);
            let sizes = *sizes(numbers.start()).start()..=*sizes(numbers.end()).end();
            let sizes = scan_all(size_store, sizes, at).await?;
            return relation_files(
                &sizes,
                &self.unlogged_blooms(store, at, database, &sizes).await?,
            );
        }
        let Some(area) = Area::of_directory(directory) else { return Ok(Vec::new()) };
        let present = self.counters.segments(area, self.next_xid);
        let segments = present.into_iter().flat_map(|present| present.iter());
        Ok(segments.filter(|it| numbers.contains(it)).map(|it| status_file(area, it)).collect())
    }

    /// The `bloom` indexes of `directory`'s database, if one of `sizes` may be an init fork of
    /// theirs that the WAL left empty.
    async fn unlogged_blooms(
        &self,
        store: &impl Store,
        at: Lsn,
        directory: Database,
        sizes: &[(Key, Bytes)],
    ) -> Result<BTreeSet<RelationFile>> {
        let is_empty_init = |(key, size): &(Key, Bytes)| {
            key.part == Fork::Init as u8 && state::decode_size(size) == Ok(0)
        };
        if self.version.logs_bloom_init_fork || !sizes.iter().any(is_empty_init) {
            return Ok(BTreeSet::new());
        }
        // Only the directory with a database's catalogs has a relation map.
        let homes =
            self.skeleton.iter().filter(|(key, map)| key.kind == key::DATABASE && !map.is_empty());
        match homes.map(|(key, _)| Database::of_key(*key)).find(|home| home.id == directory.id) {
            Some(home) => Box::pin(bloom::index_files(store, at, home)).await,
            None => Ok(BTreeSet::new()),
        }
    }
}

fn status_file(area: Area, segment: u32) -> PagedFile {
    PagedFile {
        name: path::status_segment_name(segment),
        length: u64::from(SEGMENT_PAGES) * PAGE_BYTES as u64,
        first: area.key(segment * SEGMENT_PAGES),
    }
}

/// The files of the forks whose sizes are given.
fn relation_files(
    sizes: &[(Key, Bytes)],
    blooms: &BTreeSet<RelationFile>,
) -> Result<Vec<PagedFile>> {
    let mut files = Vec::new();
    for forks in sizes.chunk_by(|(one, _), (other, _)| one.object == other.object) {
        // Every start resets an unlogged relation, as a crash would. Its init fork sorts last.
        let init = forks.last().filter(|(key, _)| key.part == Fork::Init as u8);
        for (key, size) in init.map_or(forks, std::slice::from_ref) {
            let own = PageId::of_key(*key)?;
            let (stored, blocks) = match state::decode_size(size)? {
                0 if init.is_some() && blooms.contains(&own.relation) => (bloom::METAPAGE, 1),
                blocks => (own, blocks),
            };
            files.extend(fork_files(own.relation, own.fork, stored, blocks));
            if init.is_some() {
                files.extend(fork_files(own.relation, Fork::Main, stored, blocks));
            }
        }
    }
    Ok(files)
}

/// The files that show the fork of page `stored` under the name of `relation` and `fork`.
fn fork_files(
    relation: RelationFile,
    fork: Fork,
    stored: PageId,
    blocks: u32,
) -> impl Iterator<Item = PagedFile> {
    (0..blocks.div_ceil(FILE_BLOCKS).max(1)).map(move |segment| {
        let block = segment * FILE_BLOCKS;
        PagedFile {
            name: RelationPath { relation, fork, segment }.name(),
            length: u64::from((blocks - block).min(FILE_BLOCKS)) * PAGE_BYTES as u64,
            first: PageId { block, ..stored }.key(),
        }
    })
}
