//! GiST indexes.
//!
//! Until its parent knows of a split, the left half is marked so that searches follow its right
//! link. The record that tells the parent replaces the mark with its own position.

use silt_base::{Error, Lsn, Result};

use super::delta::Delta;
use super::edit::Edit;
use super::index_tuple;
use super::slots::Slots;
use super::translation::Translation;
use crate::format::Format;
use crate::page::{Field, HEADER_BYTES, NO_BLOCK, PAGE_BYTES, Page, header};

const SPECIAL_BYTES: u8 = 16;
const SPECIAL: usize = PAGE_BYTES - SPECIAL_BYTES as usize;
const SPLIT_POSITION: Field<Lsn> = Field::at(SPECIAL);
const RIGHT: Field<u32> = Field::at(SPECIAL + 8);
const FLAGS: Field<u16> = Field::at(SPECIAL + 12);
const PAGE_KIND: Field<u16> = Field::at(SPECIAL + 14);
const GIST_PAGE: u16 = 0xFF81;
const ROOT_BLOCK: u32 = 0;

const LEAF: u16 = 1 << 0;
const DELETED: u16 = 1 << 1;
const FOLLOW_RIGHT: u16 = 1 << 3;
const HAS_GARBAGE: u16 = 1 << 4;

/// A deleted page may be reused once no snapshot is as old as this.
const REUSABLE_AFTER: Field<u64> = Field::at(HEADER_BYTES);
const DELETED_CONTENTS_END: usize = HEADER_BYTES + 8;

const UPDATE: u8 = 0x00;
const REMOVE_DEAD: u8 = 0x10;
const REUSE_PAGE: u8 = 0x20;
const SPLIT: u8 = 0x30;
const DELETE_PAGE: u8 = 0x60;
const ADVANCE_POSITION: u8 = 0x70;

/// Makes a page of an unlogged index look as if its build had written it. Scans notice splits by
/// comparing such pages' LSNs, which come from a counter that starts again with each compute.
pub fn forget_fake_lsns(page: &mut Page) {
    /// `GistBuildLSN`, which is below the counter's first value.
    const BUILD_LSN: Lsn = Lsn(1);
    if usize::from(page.get(header::SPECIAL)) == SPECIAL && page.get(PAGE_KIND) == GIST_PAGE {
        page.set(header::LSN, BUILD_LSN);
        page.set(SPLIT_POSITION, Lsn::ZERO);
    }
}

pub(super) fn translate(translation: &mut Translation) -> Result<()> {
    match translation.record.operation {
        UPDATE => update(translation),
        REMOVE_DEAD => remove_dead(translation),
        SPLIT => split(translation),
        DELETE_PAGE => delete_page(translation),
        REUSE_PAGE | ADVANCE_POSITION => Ok(()),
        _ => super::unknown_type(),
    }
}

fn update(translation: &mut Translation) -> Result<()> {
    let mut main = translation.main();
    let (removed_count, added_count) = (main.u16()?, main.u16()?);
    translation.edit(0, |delta, mut data| {
        if (removed_count, added_count) == (1, 1) {
            return delta.push(Edit::ReplaceItem(data.u16()?, index_tuple::read(&mut data)?));
        }
        if removed_count > 0 {
            delta.push(Edit::RemoveItems(Slots::read(&mut data, removed_count)?))?;
        }
        index_tuple::append_all(delta, data)
    })?;
    complete_split_of_child(translation, 1)
}

fn remove_dead(translation: &mut Translation) -> Result<()> {
    let mut main = translation.main();
    let (_conflict_xid, count) = (main.u32()?, main.u16()?);
    main.skip(Format::of(translation.record.version).catalog_flag_bytes)?;
    translation.edit(0, |delta, _| {
        delta.push(Edit::RemoveItems(Slots::read(&mut main, count)?))?;
        delta.clear_flags(FLAGS, HAS_GARBAGE)
    })
}

/// The resulting pages are the blocks from 1 on, left to right. A root that splits comes first.
fn split(translation: &mut Translation) -> Result<()> {
    let mut main = translation.main();
    let (old_right, old_position) = (main.u32()?, Lsn(main.skip(4)?.u64()?));
    let (was_leaf, count, marks_left_pages) = (main.bool()?, main.skip(1)?.u16()?, main.bool()?);
    let count = u8::try_from(count).map_err(|_| Error::damaged("it makes too many pages"))?;
    let splits_root = translation.block_number(1)? == ROOT_BLOCK;
    let level = if was_leaf { LEAF } else { 0 };
    let mark = if marks_left_pages && !splits_root { FOLLOW_RIGHT } else { 0 };

    for id in 1..=count {
        let (right, flags) = if translation.block_number(id)? == ROOT_BLOCK {
            (NO_BLOCK, 0)
        } else if id < count {
            (translation.block_number(id + 1)?, level | mark)
        } else {
            (old_right, level)
        };
        translation.edit(id, |delta, mut data| {
            initialize(delta, old_position, right, flags)?;
            let _tuple_count = data.u32()?;
            index_tuple::append_all(delta, data)
        })?;
    }
    complete_split_of_child(translation, 0)
}

/// Block 0 is an empty leaf, and block 1 its parent.
fn delete_page(translation: &mut Translation) -> Result<()> {
    let mut main = translation.main();
    let (reusable_after, parent_slot) = (main.u64()?, main.u16()?);
    translation.edit(0, |delta, _| {
        delta.set_flags(FLAGS, DELETED)?;
        delta.set(REUSABLE_AFTER, reusable_after)?;
        delta.end_contents_at(DELETED_CONTENTS_END)
    })?;
    translation.edit(1, |delta, _| delta.push(Edit::RemoveItem(parent_slot)))
}

/// An image cannot hold this change, since it was taken before the record had a position.
fn complete_split_of_child(translation: &mut Translation, id: u8) -> Result<()> {
    if !translation.has_block(id) {
        return Ok(());
    }
    translation.edit_after_image(id, |delta| {
        delta.push(Edit::StampAt { at: SPLIT_POSITION.offset() })?;
        delta.clear_flags(FLAGS, FOLLOW_RIGHT)
    })
}

fn initialize(delta: &mut Delta, split_position: Lsn, right: u32, flags: u16) -> Result<()> {
    delta.push(Edit::Initialize { special_bytes: SPECIAL_BYTES })?;
    delta.set(SPLIT_POSITION, split_position)?;
    delta.set(RIGHT, right)?;
    delta.set(FLAGS, flags)?;
    delta.set(PAGE_KIND, GIST_PAGE)
}
