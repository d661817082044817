//! The records of a shrinking B-tree.
//!
//! An empty leaf goes in two steps. It is first cut off from above, with any ancestors that have
//! no other child, and is then *half dead*. Each page of that stem is then unlinked from its
//! siblings, the topmost first.

use silt_base::{PostgresVersion, Result};

use super::edit::BtreeEdit;
use super::layout::{self, NO_SIBLING, Place};
use super::posting::TID_REPURPOSED;
use crate::page::{Field, HEADER_BYTES, NO_SLOT, Tid};
use crate::redo::delta::Delta;
use crate::redo::edit::Edit;
use crate::redo::index_tuple;
use crate::redo::slots::Slots;
use crate::redo::translation::Translation;
use crate::wal::operation::btree::DELETE;

/// A deleted page may be reused once no snapshot is as old as this.
const REUSABLE_AFTER: Field<u64> = Field::at(HEADER_BYTES);
const DELETED_CONTENTS_END: usize = HEADER_BYTES + 8;

pub fn remove_tuples(translation: &mut Translation) -> Result<()> {
    let mut main = translation.main();
    let is_vacuum = translation.record.operation != DELETE;
    let ends_cycle = is_vacuum && translation.record.version >= PostgresVersion::V18;
    if !is_vacuum {
        let _conflict_xid = main.u32()?;
    }
    let (removed_count, shortened_count) = (main.u16()?, main.u16()?);
    translation.edit(0, |delta, mut data| {
        let removed = Slots::read(&mut data, removed_count)?;
        for slot in Slots::read(&mut data, shortened_count)?.iter() {
            let row_count = data.u16()?;
            delta.push(BtreeEdit::RemoveRows(slot, Slots::read(&mut data, row_count)?))?;
        }
        delta.push(Edit::RemoveItems(removed))?;
        if ends_cycle {
            delta.set(layout::VACUUM_CYCLE, 0)?;
        }
        delta.clear_flags(layout::FLAGS, layout::HAS_GARBAGE)
    })
}

/// Block 0 is the leaf, and block 1 the page above the stem.
pub fn mark_half_dead(translation: &mut Translation) -> Result<()> {
    let mut main = translation.main();
    let (parent_slot, _leaf) = (main.u16()?, main.skip(2)?.u32()?);
    let (left, right, stem_top) = (main.u32()?, main.u32()?, main.u32()?);
    translation.edit(0, |delta, _| build_half_dead(delta, left, right, stem_top))?;
    translation.edit(1, |delta, _| delta.push(BtreeEdit::RemoveChild(parent_slot)))
}

pub fn unlink(translation: &mut Translation) -> Result<()> {
    const TARGET: u8 = 0;
    const LEFT: u8 = 1;
    const RIGHT: u8 = 2;
    const LEAF_BELOW: u8 = 3;

    let mut main = translation.main();
    let place = Place { left: main.u32()?, right: main.u32()?, level: main.u32()? };
    let reusable_after = main.skip(4)?.u64()?;
    let (leaf_left, leaf_right, stem_top) = (main.u32()?, main.u32()?, main.u32()?);

    translation.edit(TARGET, |delta, _| {
        place.initialize(delta, layout::DELETED | layout::HAS_FULL_XID)?;
        delta.set(REUSABLE_AFTER, reusable_after)?;
        delta.end_contents_at(DELETED_CONTENTS_END)
    })?;
    if place.left != NO_SIBLING {
        translation.edit(LEFT, |delta, _| delta.set(layout::RIGHT, place.right))?;
    }
    translation.edit(RIGHT, |delta, _| delta.set(layout::LEFT, place.left))?;
    if translation.has_block(LEAF_BELOW) {
        translation
            .edit(LEAF_BELOW, |delta, _| build_half_dead(delta, leaf_left, leaf_right, stem_top))?;
    }
    Ok(())
}

/// A half-dead leaf holds one tuple without a key, which points at the top of its stem.
fn build_half_dead(delta: &mut Delta, left: u32, right: u32, stem_top: u32) -> Result<()> {
    let mut marker = [0; index_tuple::HEADER_BYTES];
    index_tuple::TID.write(&mut marker, Tid { block: stem_top, slot: NO_SLOT })?;
    index_tuple::INFO.write(&mut marker, index_tuple::HEADER_BYTES as u16 | TID_REPURPOSED)?;
    Place { left, right, level: 0 }.initialize(delta, layout::HALF_DEAD)?;
    delta.push(Edit::AppendItem(&marker))
}
