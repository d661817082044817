//! Reading, adding and replacing a page's items.

use std::ops::Range;

use silt_base::{Error, Result};

use super::line_pointer::line_at;
use super::{Layout, LinePointer, LineState, NO_SLOT, Page, Scalar, aligned, header};

impl Page {
    /// Where the item of `slot` lies in the page, without its padding.
    #[inline]
    pub fn item_range(&self, slot: u16) -> Result<Range<usize>> {
        let layout = self.layout()?;
        let pointer = self.get(layout.line(slot)?);
        let start = layout.footprint(pointer)?.start;
        Ok(start..start + usize::from(pointer.length))
    }

    pub fn item(&self, slot: u16) -> Result<&[u8]> {
        Ok(&self.0[self.item_range(slot)?])
    }

    pub fn item_mut(&mut self, slot: u16) -> Result<&mut [u8]> {
        let range = self.item_range(slot)?;
        Ok(&mut self.0[range])
    }

    pub fn append_item(&mut self, item: &[u8]) -> Result<()> {
        self.insert_item(self.slot_count()? + 1, item)
    }

    /// Adds an item at `slot`, and renumbers those from there on.
    pub fn insert_item(&mut self, slot: u16, item: &[u8]) -> Result<()> {
        let layout = self.open_slot(slot)?;
        let range = self.allocate(layout, slot, item.len())?;
        self.0[range].copy_from_slice(item);
        Ok(())
    }

    /// Makes room for an item at `slot`, which is unused or the next new one, so that no other
    /// item's slot changes. The caller fills the range.
    pub fn claim_slot(&mut self, slot: u16, length: usize) -> Result<Range<usize>> {
        let mut layout = self.layout()?;
        if slot > layout.slot_count() {
            layout = self.open_slot(slot)?;
        } else {
            let pointer = self.get(layout.line(slot)?);
            if pointer.state != LineState::Unused || pointer.length != 0 {
                return Err(Error::damaged(format_args!("slot {slot} is already in use")));
            }
        }
        self.allocate(layout, slot, length)
    }

    /// Adds unused slots until there are `count`.
    pub fn pad_slots(&mut self, count: u16) -> Result<()> {
        (self.slot_count()? + 1..=count).try_for_each(|slot| {
            self.open_slot(slot)?;
            self.set_line_pointer(slot, LinePointer::UNUSED)
        })
    }

    /// Replaces an item where it lies, whatever the new one's size.
    pub fn replace_item(&mut self, slot: u16, item: &[u8]) -> Result<()> {
        let layout = self.layout()?;
        let line = layout.line(slot)?;
        let old = self.get(line);
        let start = self.resize(layout, layout.footprint(old)?, aligned(item.len()))?;
        self.set(line, LinePointer { offset: start as u16, length: item.len() as u16, ..old });
        self.write(start, item)
    }

    /// A page with the same special space and no items.
    pub fn without_items(&self) -> Result<Self> {
        let special = &self.0[self.layout()?.special..];
        let size = u8::try_from(special.len());
        let mut page = Self::empty(size.map_err(|_| Error::damaged("the special space is huge"))?);
        page.write(page.layout()?.special, special)?;
        Ok(page)
    }

    fn open_slot(&mut self, slot: u16) -> Result<Layout> {
        let layout = self.layout()?;
        if slot == NO_SLOT || slot > layout.slot_count() + 1 {
            return Err(Error::damaged(format_args!("slot {slot} would leave a gap")));
        }
        let lower = layout.lower + LinePointer::BYTES;
        if lower > layout.upper {
            return Err(no_room());
        }
        let opened = line_at(slot).range();
        self.0.copy_within(opened.start..layout.lower, opened.end);
        self.set(header::LOWER, lower as u16);
        Ok(Layout { lower, ..layout })
    }

    fn allocate(&mut self, layout: Layout, slot: u16, length: usize) -> Result<Range<usize>> {
        if aligned(length) > layout.upper - layout.lower {
            return Err(no_room());
        }
        let start = layout.upper - aligned(length);
        let (offset, state) = (start as u16, LineState::Normal);
        self.set(header::UPPER, offset);
        self.set(line_at(slot), LinePointer { offset, state, length: length as u16 });
        Ok(start..start + length)
    }

    /// Gives the item at `footprint` a new size by moving its start and all items below it.
    /// Returns the new start.
    pub(super) fn resize(
        &mut self,
        layout: Layout,
        footprint: Range<usize>,
        size: usize,
    ) -> Result<usize> {
        if size == footprint.len() {
            return Ok(footprint.start);
        }
        if size > footprint.len() + (layout.upper - layout.lower) {
            return Err(no_room());
        }
        let shift = (footprint.len() as u16).wrapping_sub(size as u16);
        let upper = (layout.upper as u16).wrapping_add(shift);
        self.0.copy_within(layout.upper..footprint.start, upper.into());
        self.set(header::UPPER, upper);
        for (_, line) in layout.lines() {
            let pointer = self.get(line);
            if pointer.length != 0 && usize::from(pointer.offset) < footprint.start {
                let offset = pointer.offset.wrapping_add(shift);
                self.set(line, LinePointer { offset, ..pointer });
            }
        }
        Ok(footprint.end - size)
    }
}

#[cold]
pub(super) fn no_room() -> Error {
    Error::damaged("an item does not fit on its page")
}
