//! BRIN indexes: a summary tuple for each range of a table's blocks, and a *range map* that says
//! where each summary is.

use silt_base::{Error, Result};

use super::delta::Delta;
use super::edit::Edit;
use super::translation::Translation;
use crate::page::{Array, Field, HEADER_BYTES, PAGE_BYTES, Scalar, Tid};
use crate::reader::Reader;

const SPECIAL_BYTES: u8 = 8;
const PAGE_KIND: Field<u16> = Field::at(PAGE_BYTES - 2);
const META_PAGE: u16 = 0xF091;
const MAP_PAGE: u16 = 0xF092;
const SUMMARY_PAGE: u16 = 0xF093;

const META_MAGIC: Field<u32> = Field::at(HEADER_BYTES);
const META_VERSION: Field<u32> = Field::at(HEADER_BYTES + 4);
const META_BLOCKS_PER_RANGE: Field<u32> = Field::at(HEADER_BYTES + 8);
const META_LAST_MAP_BLOCK: Field<u32> = Field::at(HEADER_BYTES + 12);
const META_END: usize = HEADER_BYTES + 16;
const BRIN_MAGIC: u32 = 0xA810_9CFA;

const RANGE_MAP: Array<Tid> =
    Array::at(HEADER_BYTES, (PAGE_BYTES - HEADER_BYTES - SPECIAL_BYTES as usize) / Tid::BYTES);

/// Set on top of the type when the record puts the first summary on a page.
const INITIALIZES_PAGE: u8 = 0x80;
const CREATE: u8 = 0x00;
const INSERT: u8 = 0x10;
const MOVE: u8 = 0x20;
const REPLACE: u8 = 0x30;
const EXTEND_MAP: u8 = 0x40;
const DESUMMARIZE: u8 = 0x50;

pub(super) fn translate(translation: &mut Translation) -> Result<()> {
    let mut main = translation.main();
    match translation.record.operation & !INITIALIZES_PAGE {
        CREATE => translation.edit(0, |delta, _| build_meta(delta, main)),
        INSERT => insert(translation, &mut main),
        MOVE => {
            let old_slot = main.u16()?;
            translation.edit(2, |delta, _| delta.push(Edit::VacateSlot(old_slot)))?;
            insert(translation, main.skip(2)?)
        }
        REPLACE => {
            let slot = main.u16()?;
            translation.edit(0, |delta, data| delta.push(Edit::ReplaceItem(slot, data.rest())))
        }
        EXTEND_MAP => extend_map(translation),
        DESUMMARIZE => desummarize(translation),
        _ => super::unknown_type(),
    }
}

fn build_meta(delta: &mut Delta, mut main: Reader) -> Result<()> {
    initialize(delta, META_PAGE)?;
    delta.set(META_MAGIC, BRIN_MAGIC)?;
    delta.set(META_BLOCKS_PER_RANGE, main.u32()?)?;
    delta.set(META_VERSION, main.u16()?.into())?;
    delta.end_contents_at(META_END)
}

/// Block 0 gets the summary, and block 1 is the map's page.
fn insert(translation: &mut Translation, main: &mut Reader) -> Result<()> {
    let (heap_block, blocks_per_range, slot) = (main.u32()?, main.u32()?, main.u16()?);
    let is_new_page = translation.record.operation & INITIALIZES_PAGE != 0;
    let summary = Tid { block: translation.block_number(0)?, slot };
    translation.edit(0, |delta, data| {
        if is_new_page {
            initialize(delta, SUMMARY_PAGE)?;
        }
        delta.push(Edit::FillSlot(slot, data.rest()))
    })?;
    translation.edit(1, |delta, _| delta.set(map_entry(heap_block, blocks_per_range)?, summary))
}

/// Block 0 is the metapage, and block 1 the map's new page.
fn extend_map(translation: &mut Translation) -> Result<()> {
    let block = translation.main().u32()?;
    translation.edit(0, |delta, _| {
        delta.set(META_LAST_MAP_BLOCK, block)?;
        delta.end_contents_at(META_END)
    })?;
    translation.edit(1, |delta, _| initialize(delta, MAP_PAGE))
}

/// Block 0 is the map's page, and block 1 loses the summary.
fn desummarize(translation: &mut Translation) -> Result<()> {
    let mut main = translation.main();
    let (blocks_per_range, heap_block, slot) = (main.u32()?, main.u32()?, main.u16()?);
    translation
        .edit(0, |delta, _| delta.set(map_entry(heap_block, blocks_per_range)?, Tid::NONE))?;
    translation.edit(1, |delta, _| delta.push(Edit::VacateSlot(slot)))
}

fn map_entry(heap_block: u32, blocks_per_range: u32) -> Result<Field<Tid>> {
    let range = heap_block.checked_div(blocks_per_range);
    let range = range.ok_or_else(|| Error::damaged("its ranges have no blocks"))?;
    RANGE_MAP.element(range % RANGE_MAP.length as u32)
}

fn initialize(delta: &mut Delta, kind: u16) -> Result<()> {
    delta.push(Edit::Initialize { special_bytes: SPECIAL_BYTES })?;
    delta.set(PAGE_KIND, kind)
}
