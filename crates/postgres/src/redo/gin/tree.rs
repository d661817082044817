//! The records of the tree of keys and of the posting trees.

use silt_base::{Error, Result};

use super::edit::{ChildBlock, GinEdit};
use super::layout;
use super::segment::Change;
use crate::page::{NO_SLOT, Tid, header};
use crate::reader::Reader;
use crate::redo::delta::Delta;
use crate::redo::edit::Edit;
use crate::redo::index_tuple;
use crate::redo::translation::Translation;

const IN_POSTING_TREE: u16 = 1 << 0;
const IN_LEAF: u16 = 1 << 1;
const SPLITS_ROOT: u16 = 1 << 2;
/// A split begins with its relation and three blocks, which its images make redundant.
const SPLIT_FLAGS_AT: usize = 24;

pub fn create_posting_tree(translation: &mut Translation) -> Result<()> {
    let mut main = translation.main();
    let length = main.u32()? as usize;
    if length > layout::CONTENTS_BYTES_MAX {
        return Err(Error::damaged("its rows do not fit on a page"));
    }
    translation.edit(0, |delta, _| {
        layout::initialize(delta, layout::POSTING_TREE | layout::LEAF | layout::COMPRESSED)?;
        delta.write(layout::CONTENTS_AT, main.take(length)?)?;
        delta.end_contents_at(layout::CONTENTS_AT + length)
    })
}

/// An insert into an inner page completes the split of the child that is block 1.
pub fn insert(translation: &mut Translation) -> Result<()> {
    let mut main = translation.main();
    let flags = main.u16()?;
    let mut right_child = None;
    if flags & IN_LEAF == 0 {
        let _left_child: ChildBlock = main.array()?;
        right_child = Some(main.array()?);
        translation.edit(1, complete_split)?;
    }
    translation.edit(0, |delta, mut data| match right_child {
        _ if flags & IN_POSTING_TREE == 0 => insert_key(delta, data, right_child),
        None => change_segments(delta, data),
        Some(right) => {
            delta.push(GinEdit::SplitChild { slot: data.u16()?, left: data.array()?, right })
        }
    })
}

fn insert_key(delta: &mut Delta, mut data: Reader, right_child: Option<ChildBlock>) -> Result<()> {
    let (slot, replaces) = (data.u16()?, data.bool()?);
    let tuple = index_tuple::read(data.skip(1)?)?;
    if let Some(right) = right_child {
        let block = u32::from_le_bytes(right).rotate_left(16);
        delta.set_in_item(slot, index_tuple::TID, Tid { block, slot: NO_SLOT })?;
    }
    if replaces {
        delta.push(Edit::RemoveItem(slot))?;
    }
    delta.push(Edit::InsertItem(slot, tuple))
}

pub fn change_segments(delta: &mut Delta, mut data: Reader) -> Result<()> {
    let count = data.u16()?;
    let changes = data.rest();
    for _ in 0..count {
        Change::read(&mut data)?;
    }
    delta.push(GinEdit::ChangeSegments(&changes[..changes.len() - data.rest().len()]))
}

/// The two halves, and the root if it split, come as images. Block 3 is a child that had split.
pub fn split(translation: &mut Translation) -> Result<()> {
    let flags = translation.main().skip(SPLIT_FLAGS_AT)?.u16()?;
    let image_count = if flags & SPLITS_ROOT != 0 { 3 } else { 2 };
    (0..image_count).try_for_each(|id| translation.require_image(id))?;
    if flags & IN_LEAF == 0 {
        translation.edit(3, complete_split)?;
    }
    Ok(())
}

/// Block 0 leaves a posting tree. Block 1 is its parent, and block 2 its left sibling.
pub fn delete_page(translation: &mut Translation) -> Result<()> {
    let mut main = translation.main();
    let (slot, right, reusable_after) = (main.u16()?, main.skip(2)?.u32()?, main.u32()?);
    translation.edit(0, |delta, _| {
        delta.set_flags(layout::FLAGS, layout::DELETED)?;
        delta.set(header::PRUNE_XID, reusable_after)
    })?;
    translation.edit(1, |delta, _| delta.push(GinEdit::RemoveChild { slot }))?;
    translation.edit(2, |delta, _| delta.set(layout::RIGHT, right))
}

fn complete_split(delta: &mut Delta, _: Reader) -> Result<()> {
    delta.clear_flags(layout::FLAGS, layout::INCOMPLETE_SPLIT)
}
