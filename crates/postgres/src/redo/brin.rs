//! BRIN indexes: a summary tuple for each range of a table's blocks, and a *range map* that says
//! where each summary is.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use silt_base::{Error, Lsn, Result, Value};

use super::delta::Delta;
use super::edit::Edit;
use super::translation::Translation;
use crate::page::{Array, Field, HEADER_BYTES, PAGE_BYTES, Page, Scalar, Tid, header};
use crate::reader::Reader;
use crate::wal::record::Image;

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

/// `bt_blkno`: the first table block of a summary's range.
const SUMMARY_HEAP_BLOCK: Field<u32> = Field::at(0);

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

/// What the image of a BRIN page tells of the range map.
pub enum CopiedPage {
    /// A metapage that was logged without its free space, as the map's pages then are too.
    Meta(MapShape),
    /// The slot of each summary, and the first table block of its range.
    Summaries(Vec<(u16, u32)>),
}

/// What it takes to find a range's entry in the map. A stored format.
#[derive(Serialize, Deserialize)]
pub struct MapShape {
    blocks_per_range: u32,
    /// The map takes up the index's blocks from one to this.
    pub last_block: u32,
}

/// `None` for any other page, of which only the last two bytes are looked at.
pub fn copied_page(image: &Image) -> Result<Option<CopiedPage>> {
    let mut buffer = Vec::new();
    let (start, end) = image.halves(&mut buffer)?;
    let kind = end.last_chunk().map(|kind| u16::from_le_bytes(*kind));
    if !matches!(kind, Some(META_PAGE | SUMMARY_PAGE)) {
        return Ok(None);
    }
    let page = Page::from_bytes(&image.restore()?)?;
    if usize::from(page.get(header::SPECIAL)) != PAGE_BYTES - usize::from(SPECIAL_BYTES) {
        return Ok(None);
    }
    if kind == Some(META_PAGE) {
        let blocks_per_range = page.get(META_BLOCKS_PER_RANGE);
        let shape = MapShape { blocks_per_range, last_block: page.get(META_LAST_MAP_BLOCK) };
        let has_hole = start.len() + end.len() < PAGE_BYTES;
        return Ok((has_hole && blocks_per_range != 0).then_some(CopiedPage::Meta(shape)));
    }
    let summary = |slot| Some((slot, SUMMARY_HEAP_BLOCK.read(page.item(slot).ok()?).ok()?));
    let summaries: Vec<_> = (1..=page.slot_count().unwrap_or(0)).filter_map(summary).collect();
    Ok((!summaries.is_empty()).then_some(CopiedPage::Summaries(summaries)))
}

/// A page of a copied map as Silt 0.1 had it, which is blank, and the LSN of its image. The deltas
/// of [`MapShape::link`] leave that LSN in the page. `None` for any other kind of page.
pub fn map_as_copied(page: &[u8]) -> Option<(Lsn, Bytes)> {
    let mut page = Page::from_bytes(page).ok().filter(|page| page.get(PAGE_KIND) == MAP_PAGE)?;
    let is_brin = usize::from(page.get(header::SPECIAL)) == PAGE_BYTES - usize::from(SPECIAL_BYTES);
    page.zero_free_space().ok().filter(|()| is_brin)?;
    Some((page.get(header::LSN), Bytes::copy_from_slice(page.bytes())))
}

impl MapShape {
    /// The blocks of the map that lead to the `summaries` of `block`, each with its delta.
    pub fn link(&self, block: u32, summaries: &[(u16, u32)]) -> Result<Vec<(u32, Value)>> {
        let mut deltas = BTreeMap::<u32, Delta>::new();
        for &(slot, heap_block) in summaries {
            let entry = map_entry(heap_block, self.blocks_per_range)?;
            let map_block = 1 + heap_block / self.blocks_per_range / RANGE_MAP.length as u32;
            if map_block <= self.last_block && self.last_block < block {
                deltas.entry(map_block).or_default().set(entry, Tid { block, slot })?;
            }
        }
        Ok(deltas.into_iter().map(|(block, delta)| (block, delta.to_value())).collect())
    }
}
