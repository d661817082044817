//! What is read to start Postgres, and how its other files are found afterwards.

use bytes::Bytes;
use silt_base::{Key, Lsn, Result};

use super::path::{self, FILE_BLOCKS, RelationPath};
use crate::key::{self, Database};
use crate::page::PAGE_BYTES;
use crate::state::{self, Control, Counters, NextXid};
use crate::status::{Area, SEGMENT_PAGES};
use crate::store::scan_all;
use crate::wal::Boundary;
use crate::{Fork, PageId, RelationFile, Store, history};

/// All of a timeline at one position that is not a page or a relation's size.
#[derive(Clone, Debug)]
pub struct Snapshot {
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

/// The files of one directory that are looked up together: all forks and segments of relations with
/// neighbouring numbers, or one segment of transaction status.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Batch(u32);

impl Batch {
    /// `None` if no paged file can have this path.
    pub fn of(path: &str) -> Option<Self> {
        if let Some(file) = RelationPath::parse(path) {
            return Some(Self(neighbours(file.relation).0.number));
        }
        let (directory, name) = path.rsplit_once('/')?;
        Area::of_directory(directory).and(path::status_segment(name)).map(Self)
    }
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
        Ok(Self { last_record, control, counters, next_xid, skeleton })
    }

    /// The end of the last record before the position that was asked for.
    pub fn position(&self) -> Lsn {
        self.last_record.end
    }

    /// The stored files in the [`Batch`] of `path`. Only relations take a read, at `at`.
    pub async fn lookup(&self, store: &impl Store, at: Lsn, path: &str) -> Result<Vec<PagedFile>> {
        if let Some(file) = RelationPath::parse(path) {
            let (first, last) = neighbours(file.relation);
            let sizes = *first.range(key::SIZE).start()..=*last.range(key::SIZE).end();
            return relation_files(&scan_all(store, sizes, at).await?);
        }
        let status = path.rsplit_once('/').and_then(|(directory, name)| {
            let (area, segment) = (Area::of_directory(directory)?, path::status_segment(name)?);
            let present = self.counters.segments(area, self.next_xid)?;
            present.contains(segment).then(|| status_file(area, segment))
        });
        Ok(status.into_iter().collect())
    }

    /// The stored files of `directory`, apart from those of [`Snapshot::boot`].
    pub async fn list(
        &self,
        store: &impl Store,
        at: Lsn,
        directory: &str,
    ) -> Result<Vec<PagedFile>> {
        if let Some(database) = Database::of_path(directory) {
            return relation_files(&scan_all(store, database.range(key::SIZE), at).await?);
        }
        let Some(area) = Area::of_directory(directory) else { return Ok(Vec::new()) };
        let present = self.counters.segments(area, self.next_xid);
        let segments = present.into_iter().flat_map(|present| present.iter());
        Ok(segments.map(|segment| status_file(area, segment)).collect())
    }
}

/// The first and the last relation of a batch. Every session opens dozens of catalogs, and a
/// table's indexes are mostly made soon after it.
fn neighbours(relation: RelationFile) -> (RelationFile, RelationFile) {
    const USER_NUMBERS_PER_BATCH: u32 = 256;
    let span = if relation.is_built_in() {
        RelationFile::FIRST_USER_NUMBER
    } else {
        USER_NUMBERS_PER_BATCH
    };
    let first = RelationFile { number: relation.number - relation.number % span, ..relation };
    (first, RelationFile { number: first.number + (span - 1), ..relation })
}

fn status_file(area: Area, segment: u32) -> PagedFile {
    PagedFile {
        name: path::status_segment_name(segment),
        length: u64::from(SEGMENT_PAGES) * PAGE_BYTES as u64,
        first: area.key(segment * SEGMENT_PAGES),
    }
}

/// The files of the forks whose sizes are given.
fn relation_files(sizes: &[(Key, Bytes)]) -> Result<Vec<PagedFile>> {
    let mut files = Vec::new();
    for forks in sizes.chunk_by(|(one, _), (other, _)| one.object == other.object) {
        // Every start resets an unlogged relation, as a crash would. Its init fork sorts last.
        let init = forks.last().filter(|(key, _)| key.part == Fork::Init as u8);
        for (key, size) in init.map_or(forks, std::slice::from_ref) {
            let (stored, blocks) = (PageId::of_key(*key)?, state::decode_size(size)?);
            files.extend(fork_files(stored, stored.fork, blocks));
            if init.is_some() {
                files.extend(fork_files(stored, Fork::Main, blocks));
            }
        }
    }
    Ok(files)
}

/// The files that show the fork of page `stored` under the name of `fork`.
fn fork_files(stored: PageId, fork: Fork, blocks: u32) -> impl Iterator<Item = PagedFile> {
    (0..blocks.div_ceil(FILE_BLOCKS).max(1)).map(move |segment| {
        let block = segment * FILE_BLOCKS;
        PagedFile {
            name: RelationPath { relation: stored.relation, fork, segment }.name(),
            length: u64::from((blocks - block).min(FILE_BLOCKS)) * PAGE_BYTES as u64,
            first: PageId { block, ..stored }.key(),
        }
    })
}
