//! The records that remove tuples from a hash index and shorten its chains.

use silt_base::{PostgresVersion, Result};

use super::layout;
use super::meta::{self, HashEdit};
use crate::reader::Reader;
use crate::redo::delta::Delta;
use crate::redo::edit::Edit;
use crate::redo::index_tuple;
use crate::redo::slots::Slots;
use crate::redo::translation::Translation;

/// Tuples go from block 2 to block 1, which is earlier in the chain.
pub fn move_tuples(translation: &mut Translation) -> Result<()> {
    let count = translation.main().u16()?;
    translation.edit(1, |delta, data| insert_moved(delta, data, count))?;
    translation.edit(2, |delta, data| delta.push(Edit::RemoveItems(Slots::rest(data))))
}

pub fn free_overflow_page(translation: &mut Translation) -> Result<()> {
    const RECEIVER: u8 = 1;
    const FREED: u8 = 2;
    const PREVIOUS: u8 = 3;
    const NEXT: u8 = 4;
    const BITMAP: u8 = 5;
    const META: u8 = 6;

    let mut main = translation.main();
    let (previous, next, count) = (main.u32()?, main.u32()?, main.u16()?);
    let (_receiver_is_first, receiver_is_previous) = (main.bool()?, main.bool()?);
    let previous_id = if receiver_is_previous { RECEIVER } else { PREVIOUS };

    // From 17 on, a page that receives nothing is not stamped, and may not be named.
    if count > 0 || translation.record.version < PostgresVersion::V17 {
        translation.edit(RECEIVER, |delta, data| insert_moved(delta, data, count))?;
    }
    translation.edit(FREED, |delta, _| layout::initialize(delta, layout::UNUSED))?;
    translation.edit(previous_id, |delta, _| delta.set(layout::NEXT, next))?;
    if translation.has_block(NEXT) {
        translation.edit(NEXT, |delta, _| delta.set(layout::PREVIOUS, previous))?;
    }
    translation.edit(BITMAP, |delta, mut data| {
        let (word, bit) = layout::locate_bit(data.u32()?)?;
        delta.clear_flags(word, bit)
    })?;
    if translation.has_block(META) {
        translation.edit(META, |delta, mut data| delta.set(meta::FIRST_FREE, data.u32()?))?;
    }
    Ok(())
}

pub fn vacuum(translation: &mut Translation) -> Result<()> {
    let removes_all_dead = translation.main().bool()?;
    translation.edit(1, |delta, data| {
        if removes_all_dead {
            delta.clear_flags(layout::FLAGS, layout::HAS_DEAD_TUPLES)?;
        }
        delta.push(Edit::RemoveItems(Slots::rest(data)))
    })
}

/// An insert makes room on block 0. Block 1 is the metapage.
pub fn remove_dead(translation: &mut Translation) -> Result<()> {
    let mut main = translation.main();
    let (_conflict_xid, count) = (main.u32()?, main.u16()?);
    // In 15 the empty upper half of the count, and since then `isCatalogRel` with its padding.
    let slots = Slots::read(main.skip(2)?, count)?;
    translation.edit(0, |delta, _| {
        delta.push(Edit::RemoveItems(slots))?;
        delta.clear_flags(layout::FLAGS, layout::HAS_DEAD_TUPLES)
    })?;
    translation.edit(1, |delta, _| delta.push(HashEdit::CountTuples(-i64::from(count))))
}

/// `data` has the slots, and then the tuples.
fn insert_moved(delta: &mut Delta, mut data: Reader, count: u16) -> Result<()> {
    let mut slots = Slots::read(&mut data, count)?.iter();
    slots.try_for_each(|slot| delta.push(Edit::InsertItem(slot, index_tuple::read(&mut data)?)))
}
