//! The entries that lead from a slot to its item.

use std::ops::Range;

use silt_base::{Error, Result};

use super::{Field, HEADER_BYTES, Layout, NO_SLOT, Page, Scalar, aligned, header};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LineState {
    Unused = 0,
    Normal = 1,
    /// The offset is the slot of a newer version of the row.
    Redirect = 2,
    Dead = 3,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LinePointer {
    pub offset: u16,
    pub state: LineState,
    /// Zero if there is no item.
    pub length: u16,
}

impl LinePointer {
    pub const UNUSED: Self = Self { offset: 0, state: LineState::Unused, length: 0 };
    pub const DEAD: Self = Self { offset: 0, state: LineState::Dead, length: 0 };

    pub fn redirect(slot: u16) -> Self {
        Self { offset: slot, state: LineState::Redirect, length: 0 }
    }
}

/// Fifteen bits of offset, two of state, fifteen of length.
impl Scalar for LinePointer {
    const BYTES: usize = 4;

    #[inline]
    fn load(bytes: &[u8]) -> Self {
        use LineState::*;
        let bits = u32::load(bytes);
        Self {
            offset: (bits & 0x7FFF) as u16,
            state: [Unused, Normal, Redirect, Dead][(bits >> 15 & 3) as usize],
            length: (bits >> 17) as u16,
        }
    }

    #[inline]
    fn store(self, bytes: &mut [u8]) {
        let offset = u32::from(self.offset & 0x7FFF);
        (offset | (self.state as u32) << 15 | u32::from(self.length) << 17).store(bytes);
    }
}

impl Layout {
    pub fn slot_count(self) -> u16 {
        ((self.lower - HEADER_BYTES) / LinePointer::BYTES) as u16
    }

    /// The line pointer of every slot, in order.
    pub fn lines(self) -> impl DoubleEndedIterator<Item = (u16, Field<LinePointer>)> {
        (1..self.slot_count() + 1).map(|slot| (slot, line_at(slot)))
    }

    #[inline]
    pub fn line(self, slot: u16) -> Result<Field<LinePointer>> {
        if slot == NO_SLOT || slot > self.slot_count() {
            return Err(Error::damaged(format_args!("the page has no slot {slot}")));
        }
        Ok(line_at(slot))
    }

    /// The bytes that an item takes up, with its padding.
    #[inline]
    pub(super) fn footprint(self, pointer: LinePointer) -> Result<Range<usize>> {
        let start = usize::from(pointer.offset);
        let end = start + aligned(pointer.length.into());
        if pointer.length == 0 || start < self.upper || end > self.special {
            return Err(Error::damaged(format_args!("{pointer:?} leads to no item")));
        }
        Ok(start..end)
    }
}

/// `slot` must be one that a checked layout has, or has room for.
#[inline]
pub(super) fn line_at(slot: u16) -> Field<LinePointer> {
    Field::at(HEADER_BYTES + usize::from(slot - 1) * LinePointer::BYTES)
}

impl Page {
    pub fn slot_count(&self) -> Result<u16> {
        Ok(self.layout()?.slot_count())
    }

    pub fn line_pointer(&self, slot: u16) -> Result<LinePointer> {
        Ok(self.get(self.layout()?.line(slot)?))
    }

    pub fn set_line_pointer(&mut self, slot: u16, pointer: LinePointer) -> Result<()> {
        self.set(self.layout()?.line(slot)?, pointer);
        Ok(())
    }

    /// Drops unused slots from the end, leaving at least `keep`, and notes whether any remain.
    pub fn trim_unused_slots(&mut self, keep: u16) -> Result<()> {
        let layout = self.layout()?;
        let is_unused = |line| self.get::<LinePointer>(line).state == LineState::Unused;
        let last_kept = layout.lines().rfind(|&(slot, line)| slot <= keep || !is_unused(line));
        let count = last_kept.map_or(0, |(slot, _)| slot);
        let has_free = layout.lines().take(count.into()).any(|(_, line)| is_unused(line));
        self.set_slot_count(count);
        let hint = if has_free { header::HAS_FREE_LINES } else { 0 };
        self.update(header::FLAGS, |flags| flags & !header::HAS_FREE_LINES | hint);
        Ok(())
    }

    pub(super) fn set_slot_count(&mut self, count: u16) {
        self.set(header::LOWER, HEADER_BYTES as u16 + count * LinePointer::BYTES as u16);
    }
}
