//! The records of a growing hash index.

use silt_base::Result;

use super::layout;
use super::meta::{self, HashEdit};
use crate::redo::edit::Edit;
use crate::redo::translation::Translation;

const SPLIT_CHANGES_MASKS: u8 = 1 << 0;
const SPLIT_BEGINS_PHASE: u8 = 1 << 1;

/// Block 1 is the metapage.
pub fn create_bitmap(translation: &mut Translation) -> Result<()> {
    let bytes = translation.main().u16()?;
    translation.edit(0, |delta, _| layout::build_bitmap(delta, bytes))?;
    translation.edit(1, |delta, _| delta.push(HashEdit::AddFirstBitmap))
}

/// Block 1 is the metapage.
pub fn insert(translation: &mut Translation) -> Result<()> {
    let slot = translation.main().u16()?;
    translation.edit(0, |delta, data| delta.push(Edit::InsertItem(slot, data.rest())))?;
    translation.edit(1, |delta, _| delta.push(HashEdit::CountTuples(1)))
}

pub fn add_overflow_page(translation: &mut Translation) -> Result<()> {
    const ADDED: u8 = 0;
    const OLD_END: u8 = 1;
    const BITMAP: u8 = 2;
    const NEW_BITMAP: u8 = 3;
    const META: u8 = 4;

    let mut main = translation.main();
    let (bitmap_bytes, is_reused) = (main.u16()?, main.bool()?);
    let (added, old_end) = (translation.block_number(ADDED)?, translation.block_number(OLD_END)?);
    let new_bitmap = translation.record.block(NEW_BITMAP).map(|block| block.page.block);

    translation.edit(ADDED, |delta, mut data| {
        layout::initialize_in_bucket(delta, old_end, data.u32()?, layout::OVERFLOW)
    })?;
    translation.edit(OLD_END, |delta, _| delta.set(layout::NEXT, added))?;
    if translation.has_block(BITMAP) {
        translation.edit(BITMAP, |delta, mut data| {
            let (word, bit) = layout::locate_bit(data.u32()?)?;
            delta.set_flags(word, bit)
        })?;
    }
    if new_bitmap.is_some() {
        translation.edit(NEW_BITMAP, |delta, _| layout::build_bitmap(delta, bitmap_bytes))?;
    }
    translation.edit(META, |delta, mut data| {
        if !is_reused {
            delta.push(HashEdit::CountSparePage)?;
            if let Some(block) = new_bitmap {
                delta.push(HashEdit::AddBitmap { block })?;
                delta.push(HashEdit::CountSparePage)?;
            }
        }
        delta.set(meta::FIRST_FREE, data.u32()?)
    })
}

/// Block 0 is the old bucket, block 1 the new one, and block 2 the metapage.
pub fn begin_split(translation: &mut Translation) -> Result<()> {
    let mut main = translation.main();
    let (bucket, old_flags, new_flags, changes) =
        (main.u32()?, main.u16()?, main.u16()?, main.u8()?);
    translation.edit_after_image(0, |delta| {
        delta.set(layout::FLAGS, old_flags)?;
        delta.set(layout::PREVIOUS, bucket)
    })?;
    translation
        .edit(1, |delta, _| layout::initialize_in_bucket(delta, bucket, bucket, new_flags))?;
    translation.edit(2, |delta, mut data| {
        if changes & SPLIT_CHANGES_MASKS != 0 {
            delta.set(meta::LOW_MASK, data.u32()?)?;
            delta.set(meta::HIGH_MASK, data.u32()?)?;
        }
        if changes & SPLIT_BEGINS_PHASE != 0 {
            let phase = data.u32()?;
            delta.set(meta::PHASE, phase)?;
            delta.set(meta::SPARE_PAGES.element(phase)?, data.u32()?)?;
        }
        delta.set(meta::LAST_BUCKET, bucket)
    })
}

/// Gives the old bucket, and then the new one, their flags.
pub fn end_split(translation: &mut Translation) -> Result<()> {
    let mut main = translation.main();
    translation.edit_after_image(0, |delta| delta.set(layout::FLAGS, main.u16()?))?;
    translation.edit_after_image(1, |delta| delta.set(layout::FLAGS, main.u16()?))
}
