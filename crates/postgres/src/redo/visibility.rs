//! The visibility map: two bits for each page of a table.
//!
//! Records may clear bits without naming the map's page, which may not exist yet. An absent page
//! is therefore an empty one.

use serde::{Deserialize, Serialize};
use silt_base::{Lsn, Result, Value};

use super::delta::Delta;
use super::translation::Translation;
use crate::page::{Array, Field, HEADER_BYTES, PAGE_BYTES, Page, header};
use crate::{Fork, PageId};

pub(super) const ALL_VISIBLE: u8 = 1 << 0;
pub(super) const ALL_FROZEN: u8 = 1 << 1;
pub(super) const BOTH_BITS: u8 = ALL_VISIBLE | ALL_FROZEN;

const MAP: Array<u8> = Array::at(HEADER_BYTES, PAGE_BYTES - HEADER_BYTES);
const BITS_PER_ENTRY: u32 = 2;
const ENTRIES_PER_BYTE: u32 = u8::BITS / BITS_PER_ENTRY;
const ENTRIES_PER_PAGE: u32 = MAP.length as u32 * ENTRIES_PER_BYTE;

/// The block of the map that describes `heap_block`.
pub fn page_of(heap_block: u32) -> u32 {
    heap_block / ENTRIES_PER_PAGE
}

/// How many blocks of the map describe a table of `heap_blocks`.
pub fn pages_for(heap_blocks: u32) -> u32 {
    heap_blocks.div_ceil(ENTRIES_PER_PAGE)
}

/// When a table shrinks to `heap_blocks`: the map's new last block and its change, if that block
/// also describes pages that are gone.
pub fn truncate(heap_blocks: u32) -> Option<(u32, Value)> {
    let entry = entry_of(heap_blocks);
    (entry != 0).then(|| {
        let mut delta = Delta::default();
        delta.push(VisibilityEdit::ClearFrom { entry }).expect("an empty delta has room");
        (page_of(heap_blocks), delta.to_value())
    })
}

pub(super) fn map_page(heap_page: PageId) -> PageId {
    PageId { fork: Fork::Visibility, block: page_of(heap_page.block), ..heap_page }
}

pub(super) fn entry_of(heap_block: u32) -> u16 {
    (heap_block % ENTRIES_PER_PAGE) as u16
}

/// Clears `bits` for the record's block `id`.
pub(super) fn clear(translation: &mut Translation, id: u8, bits: u8) -> Result<()> {
    let heap_page = translation.page(id)?;
    let entry = entry_of(heap_page.block);
    let (map, edit) = (map_page(heap_page), VisibilityEdit::Clear { entry, bits });
    // Since the minor releases 17.11 and 18.6 a record may name the page, and then it stamps it.
    match translation.record.blocks.iter().find(|block| block.page == map) {
        Some(named) => translation.edit(named.id, |delta, _| delta.push(edit)),
        None => translation.implied(map).push(edit),
    }
}

/// Of these, only setting a bit stamps the page.
#[derive(Debug, Serialize, Deserialize)]
pub(super) enum VisibilityEdit {
    Set { entry: u16, bits: u8 },
    Clear { entry: u16, bits: u8 },
    ClearFrom { entry: u16 },
}

impl VisibilityEdit {
    pub fn apply(self, page: &mut Page, position: Lsn) -> Result<()> {
        if page.is_new() {
            *page = Page::empty(0);
        }
        match self {
            Self::Set { entry, bits } => {
                let (byte, shift) = locate(entry)?;
                if page.get(byte) >> shift & BOTH_BITS != bits {
                    page.update(byte, |old| old | bits << shift);
                    page.set(header::LSN, position);
                }
            }
            Self::Clear { entry, bits } => {
                let (byte, shift) = locate(entry)?;
                page.update(byte, |old| old & !(bits << shift));
            }
            Self::ClearFrom { entry } => {
                let (byte, shift) = locate(entry)?;
                page.update(byte, |old| old & !(u8::MAX << shift));
                page.bytes_mut()[usize::from(byte.offset()) + 1..].fill(0);
            }
        }
        Ok(())
    }
}

fn locate(entry: u16) -> Result<(Field<u8>, u32)> {
    let entry = u32::from(entry);
    Ok((MAP.element(entry / ENTRIES_PER_BYTE)?, entry % ENTRIES_PER_BYTE * BITS_PER_ENTRY))
}
