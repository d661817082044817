//! Reads and writes of one paged file, by one process.

use std::ops::Range;

use rustix::io::{Errno, Result};
use silt_preload_protocol::PAGE_BYTES;

use super::Files;
use super::read_ahead::ReadAhead;
use crate::host::{Host, Page};
use crate::path::Kind;
use crate::scratch::{FileId, Location};

const PAGE: u64 = PAGE_BYTES as u64;

pub struct OpenFile {
    pub id: FileId,
    kind: Kind,
    pub(super) read_ahead: ReadAhead,
    /// Where the vectored read that is in progress ends.
    expected_end: u64,
}

impl OpenFile {
    pub(super) fn new(id: FileId, kind: Kind) -> Self {
        Self { id, kind, read_ahead: ReadAhead::new(kind), expected_end: 0 }
    }

    /// Says that the next calls of [`Self::read`] are the parts of one read of these bytes, so that
    /// a miss in the first fetches the others with it.
    pub fn expect_read(&mut self, offset: u64, length: u64) {
        self.expected_end = offset.saturating_add(length);
    }

    /// Returns how many bytes it read, which is fewer than asked only at the file's end.
    pub fn read(
        &mut self,
        files: &Files<impl Host>,
        offset: u64,
        buffer: &mut [u8],
    ) -> Result<usize> {
        let file_length = files.scratch.length(self.id);
        let length = file_length.saturating_sub(offset).min(buffer.len() as u64);
        let end = (offset + length).max(self.expected_end.min(file_length));
        let blocks_end = end.div_ceil(PAGE) as u32;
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
        }
        files.scratch.truncate(self.id, length)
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
        let mut location = files.scratch.locate(self.id, block)?;
        while let Location::InScratch { slot, checksum } = location {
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
        self.read_ahead.read(files, self.id, (block, location), wanted, page)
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
