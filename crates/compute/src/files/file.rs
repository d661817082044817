//! One file: the pages that Postgres wrote, laid over what the file held at the start.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use silt_base::{Error, Key, Result, planted};
use silt_postgres::page::{may_be_sequence, was_never_logged};
use silt_postgres::redo::restore_hints;

use super::PAGE_BYTES;
use super::scratch::{Epoch, Extent, Extents, HALF_BYTES, Scratch, Slot};

/// What a file's unwritten parts read as.
#[derive(Clone, Debug, Default)]
pub enum Base {
    #[default]
    Zeros,
    /// Bytes at offsets, with zeros between.
    Pieces(Vec<(u64, Bytes)>),
    /// Consecutive keys from this one on, at the floor.
    Stored(Key),
}

struct Page {
    slot: Slot,
    /// Which halves the slot holds.
    halves: [bool; 2],
}

/// Invariant: a page is read from storage only if it is inherited or was dropped, so a block that
/// was truncated away never comes back from a floor that still has it.
#[derive(Default)]
pub struct File {
    length: u64,
    base: Base,
    /// How much of the base no truncation has touched.
    inherited: u64,
    /// Whether the log carries this file's changes, so that storage can give its pages back.
    is_logged: bool,
    pages: BTreeMap<u32, Page>,
    /// A bit for each page that was dropped from the scratch.
    dropped: Vec<u64>,
}

/// A read whose local parts are filled in.
#[derive(Default)]
pub struct Reading {
    pub bytes: Vec<u8>,
    pub missing: Vec<Missing>,
}

/// A part of a [`Reading`] that storage has.
pub struct Missing {
    pub key: Key,
    pub was_dropped: bool,
    in_page: Range<usize>,
    in_buffer: usize,
}

impl Reading {
    /// Completes the read with the value of each missing key, in order. An absent key is a hole.
    pub fn complete(mut self, values: &[Option<Bytes>]) -> Result<Vec<u8>> {
        for (missing, page) in self.missing.iter().zip(values) {
            let Some(page) = page else { continue };
            let Ok(mut page) = page[..].try_into() else {
                return Err(Error::damaged(format_args!("{} is not a whole page", missing.key)));
            };
            restore_hints(missing.key, &mut page);
            let part = &page[missing.in_page.clone()];
            self.bytes[missing.in_buffer..][..part.len()].copy_from_slice(part);
        }
        Ok(self.bytes)
    }

    fn miss(&mut self, next: Missing) {
        match self.missing.last_mut() {
            Some(last) if last.key == next.key => last.in_page.end = next.in_page.end,
            _ => self.missing.push(next),
        }
    }
}

impl File {
    pub fn new(base: Base, length: u64, is_logged: bool) -> Self {
        Self { length, base, inherited: length, is_logged, ..Self::default() }
    }

    pub fn length(&self) -> u64 {
        self.length
    }

    pub fn read(&self, scratch: &mut Scratch, offset: u64, size: u64) -> Result<Reading> {
        let end = (offset + size).min(self.length).max(offset);
        let mut reading = Reading { bytes: vec![0; (end - offset) as usize], missing: Vec::new() };
        if let Base::Pieces(pieces) = &self.base {
            let inherited = (end.min(self.inherited).saturating_sub(offset)) as usize;
            lay_pieces(pieces, offset, &mut reading.bytes[..inherited]);
        }
        let mut extents = Extents::default();
        for half in halves(offset..end) {
            let in_buffer = (half.offset - offset) as usize;
            let was_dropped = self.was_dropped(half.page);
            match (self.pages.get(&half.page), &self.base) {
                (Some(page), _) if page.halves[half.index()] => {
                    extents.push(half.extent(page.slot, in_buffer));
                }
                (_, Base::Stored(first)) if was_dropped || half.offset < self.inherited => {
                    let key = Key { block: first.block + half.page, ..*first };
                    reading.miss(Missing { key, was_dropped, in_page: half.in_page(), in_buffer });
                }
                _ => {}
            }
        }
        scratch.read(&extents, &mut reading.bytes)?;
        Ok(reading)
    }

    /// Takes what the kernel writes back: whole halves, but for the one that ends the file.
    pub fn write(&mut self, scratch: &mut Scratch, offset: u64, bytes: &[u8]) -> Result<()> {
        if !offset.is_multiple_of(HALF_BYTES) {
            return Err(Error::internal(format_args!("a write began at byte {offset}")));
        }
        self.length = self.length.max(offset + bytes.len() as u64);
        let bytes = padded(bytes);
        let mut extents = Extents::default();
        for half in halves(offset..offset + bytes.len() as u64) {
            let in_buffer = (half.offset - offset) as usize;
            let held = self.pages.get(&half.page).map(|page| (page.slot, page.halves));
            let is_kept = match half.index() {
                0 => self.must_keep(half, &bytes[in_buffer..]),
                _ => held.is_some_and(|(slot, _)| scratch.stamp(slot) == Epoch::KEPT),
            };
            let stamp = if is_kept || !self.is_logged { Epoch::KEPT } else { scratch.epoch() };
            let (slot, mut halves) = match held {
                Some(held) => held,
                None => (scratch.allocate(stamp)?, [false; 2]),
            };
            scratch.restamp(slot, stamp);
            halves[half.index()] = true;
            self.pages.insert(half.page, Page { slot, halves });
            extents.push(half.extent(slot, in_buffer));
        }
        scratch.write(&extents, &bytes)
    }

    /// Whether the log may never describe the page that begins with `header`.
    fn must_keep(&self, half: Half, header: &[u8]) -> bool {
        let is_new = half.offset >= self.inherited;
        let is_unlogged = is_new && was_never_logged(header);
        (is_unlogged || (half.page == 0 && may_be_sequence(header)))
            && !planted::is_on(crate::keeper::IGNORES_TRANSACTIONS)
    }

    pub fn truncate(&mut self, scratch: &mut Scratch, length: u64) -> Result<()> {
        let kept_pages = length.div_ceil(PAGE_BYTES) as u32;
        for page in self.pages.split_off(&kept_pages).into_values() {
            scratch.release(page.slot);
        }
        self.dropped.truncate(kept_pages.div_ceil(u64::BITS) as usize);
        if let Some(word) = self.dropped.get_mut((kept_pages / u64::BITS) as usize) {
            *word &= (1 << (kept_pages % u64::BITS)) - 1;
        }
        self.inherited = self.inherited.min(length);
        self.length = length;

        // What is left of the last page must not show again if the file grows.
        let tail = length..u64::from(kept_pages) * PAGE_BYTES;
        for half in halves(tail) {
            if let Some(page) = self.pages.get(&half.page).filter(|it| it.halves[half.index()]) {
                scratch.clear_from(page.slot.offset() + half.in_page().start as u64)?;
            }
        }
        Ok(())
    }

    pub fn release(self, scratch: &mut Scratch) {
        self.pages.into_values().for_each(|page| scratch.release(page.slot));
    }

    /// From now on no page of this file is dropped.
    pub fn keep_all(&mut self, scratch: &mut Scratch) {
        if std::mem::take(&mut self.is_logged) {
            self.pages.values().for_each(|page| scratch.restamp(page.slot, Epoch::KEPT));
        }
    }

    /// Drops the pages last written before `epoch`, and returns their number.
    pub fn drop_before(&mut self, scratch: &mut Scratch, epoch: Epoch) -> u64 {
        let before = self.pages.len();
        self.pages.retain(|&number, page| {
            if scratch.stamp(page.slot) >= epoch {
                return true;
            }
            // Only the first half says whether a page may go. Its write will stamp the page anew.
            if !page.halves[0] {
                scratch.restamp(page.slot, Epoch::KEPT);
                return true;
            }
            scratch.release(page.slot);
            let word = (number / u64::BITS) as usize;
            self.dropped.resize(self.dropped.len().max(word + 1), 0);
            self.dropped[word] |= 1 << (number % u64::BITS);
            false
        });
        (before - self.pages.len()) as u64
    }

    fn was_dropped(&self, page: u32) -> bool {
        let word = self.dropped.get((page / u64::BITS) as usize);
        word.is_some_and(|word| word >> (page % u64::BITS) & 1 == 1)
    }
}

/// The part of a request that lies within one half of one page.
#[derive(Clone, Copy)]
struct Half {
    page: u32,
    offset: u64,
    length: usize,
}

impl Half {
    fn index(self) -> usize {
        (self.offset % PAGE_BYTES / HALF_BYTES) as usize
    }

    fn in_page(self) -> Range<usize> {
        let start = (self.offset % PAGE_BYTES) as usize;
        start..start + self.length
    }

    fn extent(self, slot: Slot, in_buffer: usize) -> Extent {
        let in_scratch = slot.offset() + self.offset % PAGE_BYTES;
        Extent { in_buffer, in_scratch, length: self.length }
    }
}

fn halves(mut range: Range<u64>) -> impl Iterator<Item = Half> {
    std::iter::from_fn(move || {
        let offset = range.start;
        range.start = (offset + 1).next_multiple_of(HALF_BYTES).min(range.end);
        let length = range.start.checked_sub(offset).filter(|&length| length > 0)? as usize;
        Some(Half { page: (offset / PAGE_BYTES) as u32, offset, length })
    })
}

fn padded(bytes: &[u8]) -> Cow<'_, [u8]> {
    let length = bytes.len().next_multiple_of(HALF_BYTES as usize);
    let mut bytes = Cow::Borrowed(bytes);
    if length > bytes.len() {
        bytes.to_mut().resize(length, 0);
    }
    bytes
}

/// Copies into `buffer`, which begins at `offset` of the file, the pieces that overlap it.
pub fn lay_pieces(pieces: &[(u64, Bytes)], offset: u64, buffer: &mut [u8]) {
    for (start, piece) in pieces {
        let from = offset.max(*start);
        let to = (offset + buffer.len() as u64).min(start + piece.len() as u64);
        if from < to {
            buffer[(from - offset) as usize..(to - offset) as usize]
                .copy_from_slice(&piece[(from - start) as usize..(to - start) as usize]);
        }
    }
}
