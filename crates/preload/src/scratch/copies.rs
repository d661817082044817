//! Keeps pages that were read from storage, so that their next read asks nobody.
//!
//! A *copy* lies over its *origin*, the entry that says where in storage the page is. Storage gives
//! the same page until Postgres writes it, and a write replaces both. So a copy is dropped by putting
//! its origin back, which needs no page server.

use std::sync::atomic::Ordering::Relaxed;

use super::page_table::Entry;
use super::slots::List;
use super::{FileId, Location, Locked, Scratch};
use crate::host::Page;

/// A page that was not in the scratch when its read began.
pub struct Miss {
    pub file: FileId,
    pub block: u32,
    pub location: Location,
    /// From before `location` was looked up.
    pub write_count: u32,
}

impl Scratch {
    /// Keeps the page that storage gave for `miss`, if there is room. It never waits or fails.
    ///
    /// A scan takes only room that is free, or it would push out all pages that are in use.
    pub fn keep(&self, miss: &Miss, page: &Page, is_scan: bool) {
        let is_wanted = matches!(miss.location, Location::Evicted(_))
            || self.control.keeps_inherited_pages.load(Relaxed) != 0;
        let overlap = if is_scan { 0 } else { 2 * self.batch() };
        if !is_wanted || self.droppable() >= self.target().saturating_add(overlap) {
            return;
        }
        let Some(slot) = self.slots.allocate(&self.lock().guard, self.crowded_above()) else {
            return;
        };
        let checksum = self.fill(slot, page);
        let locked = self.lock();
        let kept = checksum.ok().and_then(|checksum| locked.lay_copy(miss, slot, checksum));
        locked.move_slot(slot, kept.map_or(List::Free, |()| List::Copies));
    }
}

impl Locked<'_> {
    /// Where the page is, but for a copy.
    pub fn locate_origin(&self, file: FileId, block: u32) -> rustix::io::Result<Location> {
        Ok(match self.locate(file, block)? {
            Location::Copied { slot, .. } => {
                self.location_of(self.record(file)?, block, self.origin(slot))
            }
            location => location,
        })
    }

    pub(super) fn origin(&self, slot: u32) -> Entry {
        Entry::unpack(self.scratch.slots.get(slot).flushed_lsn_or_origin.get())
    }

    /// Drops the copy that was used longest ago, and returns its slot, which is then detached.
    pub(super) fn drop_oldest_copy(&self) -> Option<u32> {
        let Scratch { slots, names, .. } = self.scratch;
        let slot = slots.first(&self.guard, List::Copies)?;
        let (record, block) =
            (names.record_at(slots.get(slot).file.get()), slots.get(slot).block.get());
        let before = self.table(record).replace(block, self.origin(slot));
        assert!(matches!(before, Some(Entry::Copied { slot: named, .. }) if named == slot));
        self.move_slot(slot, List::Detached);
        Some(slot)
    }

    /// Does nothing if the page was written or truncated during the read. Its location alone cannot
    /// tell: the new page may have been evicted too, with the same patch.
    fn lay_copy(&self, miss: &Miss, slot: u32, checksum: u32) -> Option<()> {
        let Miss { file, block, ref location, write_count } = *miss;
        let is_rewritten = self.scratch.write_count(file, block) != write_count;
        #[cfg(test)]
        let is_rewritten = is_rewritten && !silt_base::planted::is_on("copies-hide-writes");
        if is_rewritten || self.locate(file, block).ok()? != *location {
            return None;
        }
        let copy = Entry::Copied { slot, checksum };
        let origin = self.table(self.record(file).ok()?).replace(block, copy)?;
        assert!(matches!(origin, Entry::Unwritten | Entry::Evicted { .. }));
        let record = self.scratch.slots.get(slot);
        record.file.set(file.index);
        record.block.set(block);
        record.flushed_lsn_or_origin.set(origin.pack());
        Some(())
    }
}
