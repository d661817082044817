//! The records of a growing B-tree.

use silt_base::Result;

use super::edit::{BtreeEdit, NewTuple};
use super::layout::{self, NO_SIBLING, Place};
use crate::reader::Reader;
use crate::redo::delta::Delta;
use crate::redo::edit::Edit;
use crate::redo::index_tuple;
use crate::redo::slots::Slots;
use crate::redo::translation::Translation;
use crate::wal::operation::btree::SPLIT_NEW_ON_LEFT;

pub fn insert(translation: &mut Translation) -> Result<()> {
    let slot = translation.main().u16()?;
    translation.edit(0, |delta, data| delta.push(Edit::InsertItem(slot, data.rest())))
}

/// Block 1 is the child whose split the downlink completes.
pub fn insert_downlink(translation: &mut Translation) -> Result<()> {
    insert(translation)?;
    translation.edit(1, complete_split)
}

pub fn insert_in_posting(translation: &mut Translation) -> Result<()> {
    let slot = translation.main().u16()?;
    translation.edit(0, |delta, mut data| {
        let (posting_index, bytes) = (data.u16()?, index_tuple::read(&mut data)?);
        delta.push(BtreeEdit::InsertInPosting(NewTuple { slot, posting_index, bytes }))
    })
}

pub fn split(translation: &mut Translation) -> Result<()> {
    const LEFT: u8 = 0;
    const RIGHT: u8 = 1;
    const OLD_SIBLING: u8 = 2;
    const CHILD: u8 = 3;

    let mut main = translation.main();
    let (level, first_right) = (main.u32()?, main.u16()?);
    let (slot, posting_index) = (main.u16()?, main.u16()?);
    let new_stays = translation.record.operation == SPLIT_NEW_ON_LEFT;
    let (left, right) = (translation.block_number(LEFT)?, translation.block_number(RIGHT)?);
    let sibling = translation.record.block(OLD_SIBLING).map_or(NO_SIBLING, |old| old.page.block);

    translation.edit(LEFT, |delta, mut data| {
        let has_new = new_stays || posting_index != 0;
        let new = has_new.then(|| index_tuple::read(&mut data)).transpose()?;
        let new = new.map(|bytes| NewTuple { slot, posting_index, bytes });
        let high_key = index_tuple::read(&mut data)?;
        delta.push(BtreeEdit::KeepLeft { first_right, high_key, new, new_stays })?;
        delta.set(layout::RIGHT, right)?;
        delta.set(layout::FLAGS, layout::INCOMPLETE_SPLIT | layout::level_flag(level))?;
        delta.set(layout::VACUUM_CYCLE, 0)
    })?;
    translation.edit(RIGHT, |delta, data| {
        Place { left, right: sibling, level }.initialize(delta, 0)?;
        fill(delta, data)
    })?;
    if sibling != NO_SIBLING {
        translation.edit(OLD_SIBLING, |delta, _| delta.set(layout::LEFT, right))?;
    }
    if level > 0 {
        translation.edit(CHILD, complete_split)?;
    }
    Ok(())
}

/// Block 0 is the root, block 1 its left child unless it is a leaf, and block 2 the metapage.
pub fn new_root(translation: &mut Translation) -> Result<()> {
    let mut main = translation.main();
    let (_block, level) = (main.u32()?, main.u32()?);
    translation.edit(0, |delta, data| {
        Place { left: NO_SIBLING, right: NO_SIBLING, level }.initialize(delta, layout::ROOT)?;
        fill(delta, data)
    })?;
    if level > 0 {
        translation.edit(1, complete_split)?;
    }
    translation.edit(2, layout::build_meta)
}

pub fn deduplicate(translation: &mut Translation) -> Result<()> {
    let run_count = usize::from(translation.main().u16()?);
    translation.edit(0, |delta, mut data| {
        delta.push(BtreeEdit::Deduplicate(Slots::read(&mut data, 2 * run_count)?))?;
        delta.clear_flags(layout::FLAGS, layout::HAS_GARBAGE)
    })
}

fn complete_split(delta: &mut Delta, _: Reader) -> Result<()> {
    delta.clear_flags(layout::FLAGS, layout::INCOMPLETE_SPLIT)
}

/// The tuples come as they lie in a page, which is last slot first.
fn fill(delta: &mut Delta, mut data: Reader) -> Result<()> {
    let mut tuples = Vec::new();
    while !data.is_empty() {
        tuples.push(index_tuple::read(&mut data)?);
    }
    tuples.into_iter().rev().try_for_each(|tuple| delta.push(Edit::AppendItem(tuple)))
}
