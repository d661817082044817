//! Removing items, and closing the gaps that they leave.
//!
//! Where the other items end up matters as much as what they hold: a later record assumes that the
//! page has the room that it had in Postgres.

use silt_base::{Error, Result};

use super::items::no_room;
use super::line_pointer::line_at;
use super::{LinePointer, LineState, Page, header};

/// Postgres removes this few items one at a time, which leaves the rest in another order.
const REMOVED_SINGLY_MAX: usize = 2;

impl Page {
    /// Removes an item, and renumbers those after it.
    pub fn remove_item(&mut self, slot: u16) -> Result<()> {
        let layout = self.layout()?;
        let line = layout.line(slot)?;
        let footprint = layout.footprint(self.get(line))?;
        self.0.copy_within(line.range().end..layout.lower, line.range().start);
        self.set_slot_count(layout.slot_count() - 1);
        self.resize(self.layout()?, footprint, 0).map(drop)
    }

    /// Removes the items of `slots`, which ascend, and renumbers the rest.
    pub fn remove_items(
        &mut self,
        slots: impl DoubleEndedIterator<Item = u16> + ExactSizeIterator,
    ) -> Result<()> {
        if slots.len() <= REMOVED_SINGLY_MAX {
            return slots.rev().try_for_each(|slot| self.remove_item(slot));
        }
        let mut slots = slots.peekable();
        let mut kept = 0;
        for (slot, line) in self.layout()?.lines() {
            if slots.next_if_eq(&slot).is_none() {
                kept += 1;
                self.set(line_at(kept), self.get(line));
            }
        }
        if let Some(slot) = slots.next() {
            return Err(Error::damaged(format_args!("slot {slot} is absent or out of order")));
        }
        self.set_slot_count(kept);
        self.compact()
    }

    /// Removes an item without changing the slot of any other.
    pub fn vacate_slot(&mut self, slot: u16) -> Result<()> {
        let layout = self.layout()?;
        let line = layout.line(slot)?;
        let footprint = layout.footprint(self.get(line))?;
        if slot == layout.slot_count() {
            self.set_slot_count(slot - 1);
        } else {
            self.set(line, LinePointer::UNUSED);
        }
        self.resize(self.layout()?, footprint, 0).map(drop)
    }

    /// Packs the items against the special space, the first slot's highest.
    pub fn compact(&mut self) -> Result<()> {
        let layout = self.layout()?;
        let before = self.0;
        let mut upper = layout.special;
        // Neighbours that stay neighbours move in one copy. This is the source of the pending one.
        let mut run = upper..upper;
        for (_, line) in layout.lines() {
            let pointer = self.get(line);
            if pointer.length == 0 || pointer.state == LineState::Unused {
                continue;
            }
            let footprint = layout.footprint(pointer)?;
            if footprint.len() > upper - layout.lower {
                return Err(no_room());
            }
            if footprint.end != run.start {
                self.write(upper, &before[run])?;
                run = footprint.clone();
            }
            run.start = footprint.start;
            upper -= footprint.len();
            self.set(line, LinePointer { offset: upper as u16, ..pointer });
        }
        self.set(header::UPPER, upper as u16);
        self.write(upper, &before[run])
    }
}
