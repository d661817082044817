//! Reads and writes of one paged file, by one process.

use std::ops::Range;

use rustix::io::{Errno, Result};
use silt_preload_protocol::PAGE_BYTES;

use super::Files;
use super::read_ahead::ReadAhead;
use crate::host::{Host, Page};
use crate::path::Kind;
use crate::postgres;
use crate::scratch::{FileId, Location, Miss};

const PAGE: u64 = PAGE_BYTES as u64;

pub struct OpenFile {
    pub id: FileId,
    kind: Kind,
    pub(super) read_ahead: ReadAhead,
}

impl OpenFile {
    pub(super) fn new(id: FileId, kind: Kind) -> Self {
        Self { id, kind, read_ahead: ReadAhead::default() }
    }

    /// Returns how many bytes it read, which is fewer than asked only at the file's end.
    pub fn read(
        &mut self,
        files: &Files<impl Host>,
        offset: u64,
        buffer: &mut [u8],
    ) -> Result<usize> {
        let length = files.scratch.length(self.id).saturating_sub(offset).min(buffer.len() as u64);
        let blocks_end = (offset + length).div_ceil(PAGE) as u32;
        for (block, in_page, in_buffer) in spans(offset, length as usize) {
            let (target, wanted) = (&mut buffer[in_buffer], blocks_end - block);
            if let Ok(page) = target.try_into() {
                self.read_page(files, block, wanted, page)?;
            } else {
                let mut page = [0; PAGE_BYTES];
                self.read_page(files, block, wanted, &mut page)?;
                target.copy_from_slice(&page[in_page]);
            }
        }
        files.scratch.evict_in_passing(&files.host);
        Ok(length as usize)
    }

    pub fn write(&mut self, files: &Files<impl Host>, offset: u64, bytes: &[u8]) -> Result<()> {
        offset
            .checked_add(bytes.len() as u64)
            .filter(|end| end / PAGE < 1 << 32)
            .ok_or(Errno::FBIG)?;
        for (block, in_page, in_buffer) in spans(offset, bytes.len()) {
            let (end, source) = (offset + in_buffer.end as u64, &bytes[in_buffer]);
            match source.try_into() {
                Ok(page) => {
                    files.scratch.write(&files.host, (self.id, self.kind), block, page, end)
                }
                Err(_) => self.change_page(files, block, end, |page| {
                    page[in_page].copy_from_slice(source);
                }),
            }?;
        }
        files.scratch.evict_in_passing(&files.host);
        Ok(())
    }

    pub fn truncate(&mut self, files: &Files<impl Host>, length: u64) -> Result<()> {
        let tail = (length % PAGE) as usize;
        if tail != 0 && length < files.scratch.length(self.id) {
            self.change_page(files, (length / PAGE) as u32, length, |page| page[tail..].fill(0))?;
        } else if self.kind == Kind::Logged && length > files.scratch.length(self.id) {
            files.scratch.wait_for_room_to_grow(&files.host, self.id)?;
        }
        files.scratch.truncate(self.id, length)
    }

    /// A statement that changes an unlogged relation's saved pages, or copies any of them, fills the
    /// scratch though no file grows. So its next read is where it hears of a full disk.
    pub fn admit_read(&self, files: &Files<impl Host>, offset: u64, is_copied: bool) -> Result<()> {
        if self.kind != Kind::Logged || !files.scratch.is_full() {
            return Ok(());
        }
        let location = files.scratch.locate(self.id, (offset / PAGE) as u32)?;
        let needs_slot = is_copied || !matches!(location, Location::InScratch { .. });
        if needs_slot && files.scratch.lock().is_unlogged(self.id)? && postgres::is_changing_pages()
        {
            files.scratch.wait_for_room_for_unlogged(&files.host)?;
        }
        Ok(())
    }

    /// Passes on Postgres's own hint that it will read these bytes.
    pub fn prefetch(&mut self, files: &Files<impl Host>, offset: u64, length: u64) {
        let end = offset.saturating_add(length).min(files.scratch.length(self.id));
        if offset < end {
            self.read_ahead.hint(files, self.id, (offset / PAGE) as u32..end.div_ceil(PAGE) as u32);
        }
    }

    /// Only temporary files are written in parts of pages, each by one process.
    fn change_page(
        &mut self,
        files: &Files<impl Host>,
        block: u32,
        length: u64,
        change: impl FnOnce(&mut Page),
    ) -> Result<()> {
        let mut page = [0; PAGE_BYTES];
        self.read_page(files, block, 1, &mut page)?;
        change(&mut page);
        files.scratch.write(&files.host, (self.id, self.kind), block, &page, length)
    }

    /// `wanted` is how many pages the caller will read from `block` on.
    fn read_page(
        &mut self,
        files: &Files<impl Host>,
        block: u32,
        wanted: u32,
        page: &mut Page,
    ) -> Result<()> {
        self.read_ahead.note_read(block);
        let write_count = files.scratch.write_count(self.id, block);
        let mut location = files.scratch.locate(self.id, block)?;
        while let Some((slot, checksum)) = location.slot() {
            if files.scratch.read(slot, checksum, page) {
                return Ok(());
            }
            // The page may have been evicted meanwhile, and its slot have been used again.
            let again = files.scratch.locate(self.id, block)?;
            if std::mem::replace(&mut location, again) == location
                && !files.scratch.read(slot, checksum, page)
                && files.scratch.locate(self.id, block)? == location
            {
                files.host.fail("a page of its scratch fails its checksum");
                return Err(Errno::IO);
            }
        }
        if location == Location::Zeros {
            page.fill(0);
            return Ok(());
        }
        self.read_ahead.read(files, self.id, (block, location.clone()), wanted, page)?;
        let miss = Miss { file: self.id, block, location, write_count };
        files.scratch.keep(&miss, page, self.read_ahead.is_scan());
        Ok(())
    }
}

/// Cuts a request at page boundaries. Each part is a block, a range in it, and one in the request.
fn spans(offset: u64, length: usize) -> impl Iterator<Item = (u32, Range<usize>, Range<usize>)> {
    let mut done = 0;
    std::iter::from_fn(move || {
        let position = offset + done as u64;
        let start = (position % PAGE) as usize;
        let bytes = Some((PAGE_BYTES - start).min(length - done)).filter(|&bytes| bytes > 0)?;
        done += bytes;
        Some(((position / PAGE) as u32, start..start + bytes, done - bytes..done))
    })
}
