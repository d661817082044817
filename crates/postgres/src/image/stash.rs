//! Keeps the pages of a running server's large files in the cluster, and not on this machine.
//!
//! Such a file is sent to the import's *stash* in batches, and the copy gets a sparse file of its
//! length. Beside that lie its *notes*, a byte for each page.
//!
//! Invariant: a page whose note says so is as its batch has it. Every other is as the file has it.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use rustix::fs::{SeekFrom, seek};
use rustix::io::Errno;
use serde::{Deserialize, Serialize};
use silt_base::{Context, Error, Key, KeyRange, Result};

use super::contents::is_blank_page;
use super::{brin_summaries, checksums};
use crate::page::{PAGE_BYTES, header};

/// 32 MiB, which compress to about one layer. A batch is held in memory until it is stored.
pub const BATCH_PAGES: u32 = 4096;

/// Where an import keeps pages that its image may or may not have. Its calls block.
pub trait Stash: Sync {
    /// How many calls may be made side by side.
    fn width(&self) -> usize;

    /// Stores `pages` as the values of the keys from `first` on.
    fn put(&self, batch: u32, first: Key, pages: Bytes) -> Result<()>;

    /// The values that a batch has in `ranges`, which ascend.
    fn get(&self, batch: u32, ranges: Vec<KeyRange>) -> Result<Vec<(Key, Bytes)>>;
}

/// What must be known of a stashed page without reading it.
#[derive(Clone, Copy)]
pub struct Note(u8);

impl Note {
    const LOCAL: u8 = 0;
    const STASHED: u8 = 1;
    const ALL_VISIBLE: u8 = 2;
    const BLANK: u8 = 4;

    pub fn is_all_visible(self) -> bool {
        self.0 & Self::ALL_VISIBLE != 0
    }

    pub fn is_blank(self) -> bool {
        self.0 & Self::BLANK != 0
    }

    /// A page stays here if reading an image may change it, or must refuse it unless recovery
    /// replaces it. A relation's first page also tells what kind it is.
    fn of(page: &[u8], block: u32, has_checksums: bool) -> Result<u8> {
        if block == 0
            || brin_summaries::is_brin(page)?
            || has_checksums && checksums::check_page(page, block).is_err()
        {
            return Ok(Self::LOCAL);
        }
        let is_all_visible = header::FLAGS.read(page)? & header::ALL_VISIBLE != 0;
        Ok(Self::STASHED
            | if is_all_visible { Self::ALL_VISIBLE } else { 0 }
            | if is_blank_page(page)? { Self::BLANK } else { 0 })
    }
}

/// The notes of one file. A file that was never stashed has none.
#[derive(Default)]
pub struct Notes {
    first_batch: u32,
    bytes: Vec<u8>,
}

impl Notes {
    /// `None` if the page `index` of the file is on this machine.
    pub fn get(&self, index: u32) -> Option<Note> {
        self.bytes.get(index as usize).copied().filter(|it| *it != Note::LOCAL).map(Note)
    }

    /// The batch of the page `index`, and the end of the stashed pages that follow it there.
    pub fn run_from(&self, index: u32, limit: u32) -> Option<(u32, u32)> {
        let limit = limit.min((index + 1).next_multiple_of(BATCH_PAGES));
        let end = (index..limit).find(|it| self.get(*it).is_none()).unwrap_or(limit);
        (end > index).then_some((self.first_batch + index / BATCH_PAGES, end))
    }
}

/// A file that has pages in the stash.
#[derive(Clone, Serialize, Deserialize)]
pub struct StashedFile {
    /// The key of its first page.
    pub first: Key,
    /// Its batches have consecutive numbers.
    pub first_batch: u32,
    /// Out of the reach of the source's Postgres.
    pub notes: PathBuf,
}

impl StashedFile {
    pub fn notes(&self) -> Result<Notes> {
        let bytes = fs::read(&self.notes).context(self.notes.display())?;
        Ok(Notes { first_batch: self.first_batch, bytes })
    }

    /// Stashes the batch that begins with the page `start` of `file`.
    pub fn send(
        &self,
        stash: &dyn Stash,
        (file, start): (&File, u32),
        pages: Bytes,
        has_checksums: bool,
    ) -> Result<()> {
        let mut notes = Vec::new();
        for (index, page) in (start..).zip(pages.chunks(PAGE_BYTES)) {
            notes.push(Note::of(page, self.key(index).block, has_checksums)?);
            if notes.last() == Some(&Note::LOCAL) {
                file.write_all_at(page, offset_of(index))?;
            }
        }
        let mut options = File::options();
        let notes_file = options.write(true).create(true).truncate(false).open(&self.notes)?;
        notes_file.write_all_at(&notes, start.into())?;
        stash.put(self.first_batch + start / BATCH_PAGES, self.key(start), pages)
    }

    /// Writes the stashed pages that are `wanted` into the sparse file at `path`.
    pub fn bring_back(
        &self,
        stash: &dyn Stash,
        path: &Path,
        is_wanted: impl Fn(u32) -> bool,
    ) -> Result<()> {
        let mut notes = self.notes()?;
        let wanted = (0..notes.bytes.len() as u32).filter(|it| notes.get(*it).is_some());
        let wanted = Vec::from_iter(wanted.filter(|index| is_wanted(*index)));
        let file = File::options().write(true).open(path).context(path.display())?;
        for indexes in wanted.chunk_by(|one, next| one / BATCH_PAGES == next / BATCH_PAGES) {
            let runs = indexes.chunk_by(|one, next| one + 1 == *next);
            let ranges = runs.map(|run| self.key(run[0])..=self.key(run[run.len() - 1]));
            let pages = stash.get(self.first_batch + indexes[0] / BATCH_PAGES, ranges.collect())?;
            let asked = indexes.iter().map(|index| (self.key(*index), PAGE_BYTES));
            if !asked.eq(pages.iter().map(|(key, page)| (*key, page.len()))) {
                return Err(Error::internal("the cluster gave back other pages than it was sent"));
            }
            for (index, (_, page)) in indexes.iter().zip(pages) {
                file.write_all_at(&page, offset_of(*index))?;
                notes.bytes[*index as usize] = Note::LOCAL;
            }
        }
        Ok(fs::write(&self.notes, notes.bytes)?)
    }

    /// Notes the pages that recovery has written to the sparse `file`, or has cut off. Recovery
    /// writes no page of zeros over one that has contents.
    pub fn note_changes(&self, file: &File) -> Result<()> {
        let (mut notes, mut page) = (self.notes()?, [0; PAGE_BYTES]);
        notes.bytes.truncate((file.metadata()?.len() / PAGE_BYTES as u64) as usize);
        let mut next = 0;
        loop {
            let index = match seek(file, SeekFrom::Data(offset_of(next))) {
                Err(Errno::NXIO) => break,
                found => (found.map_err(std::io::Error::from)? / PAGE_BYTES as u64) as u32,
            };
            let Some(note) = notes.bytes.get_mut(index as usize) else { break };
            file.read_exact_at(&mut page, offset_of(index))?;
            if page != [0; PAGE_BYTES] {
                *note = Note::LOCAL;
            }
            next = index + 1;
        }
        Ok(fs::write(&self.notes, notes.bytes)?)
    }

    fn key(&self, index: u32) -> Key {
        Key { block: self.first.block + index, ..self.first }
    }
}

fn offset_of(index: u32) -> u64 {
    u64::from(index) * PAGE_BYTES as u64
}
