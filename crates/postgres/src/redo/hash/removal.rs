//! The records that remove tuples from a hash index and shorten its chains.

use silt_base::Result;

use super::layout;
use super::meta::{self, HashEdit};
use crate::reader::Reader;
use crate::redo::delta::Delta;
use crate::redo::edit::Edit;
use crate::redo::index_tuple;
use crate::redo::slots::Slots;
use crate::redo::translation::Translation;

/// Names the bucket's primary page, only so that a standby locks it.
const BUCKET: u8 = 0;

/// `XLOG_HASH_MOVE_PAGE_CONTENTS`, `xl_hash_move_page_contents`. Tuples go from block 2 to block 1,
/// which is earlier in the chain.
pub fn move_tuples(translation: &mut Translation) -> Result<()> {
    let ntups = translation.main().u16()?;
    translation.pass_over(BUCKET);
    translation.edit(1, |delta, data| insert_moved(delta, data, ntups))?;
    translation.edit(2, |delta, data| delta.push(Edit::RemoveItems(Slots::rest(data))))
}

/// `XLOG_HASH_SQUEEZE_PAGE`, `xl_hash_squeeze_page`.
pub fn free_overflow_page(translation: &mut Translation) -> Result<()> {
    const WRITE: u8 = 1;
    const FREED: u8 = 2;
    const PREVIOUS: u8 = 3;
    const NEXT: u8 = 4;
    const BITMAP: u8 = 5;
    const META: u8 = 6;

    let mut main = translation.main();
    let (prevblkno, nextblkno, ntups) = (main.u32()?, main.u32()?, main.u16()?);
    let (_is_prim_bucket_same_wrt, is_prev_bucket_same_wrt) = (main.bool()?, main.bool()?);
    let previous_id = if is_prev_bucket_same_wrt { WRITE } else { PREVIOUS };

    translation.pass_over(BUCKET);
    if ntups == 0 && translation.record.version.hash_squeeze_skips_idle_page {
        translation.pass_over(WRITE);
    } else {
        translation.edit(WRITE, |delta, data| insert_moved(delta, data, ntups))?;
    }
    translation.edit(FREED, |delta, _| layout::initialize(delta, layout::UNUSED))?;
    translation.edit(previous_id, |delta, _| delta.set(layout::NEXT, nextblkno))?;
    if translation.has_block(NEXT) {
        translation.edit(NEXT, |delta, _| delta.set(layout::PREVIOUS, prevblkno))?;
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

/// `XLOG_HASH_DELETE`, `xl_hash_delete`.
pub fn vacuum(translation: &mut Translation) -> Result<()> {
    let clear_dead_marking = translation.main().bool()?;
    translation.pass_over(BUCKET);
    translation.edit(1, |delta, data| {
        if clear_dead_marking {
            delta.clear_flags(layout::FLAGS, layout::HAS_DEAD_TUPLES)?;
        }
        delta.push(Edit::RemoveItems(Slots::rest(data)))
    })
}

/// `XLOG_HASH_VACUUM_ONE_PAGE`, `xl_hash_vacuum_one_page`. An insert makes room on block 0.
/// Block 1 is the metapage.
pub fn remove_dead(translation: &mut Translation) -> Result<()> {
    let mut main = translation.main();
    let (_snapshot_conflict_horizon, ntuples) = (main.u32()?, main.u16()?);
    // The high half of `ntuples`, which no page needs; from 16 on, `isCatalogRel` and padding.
    let slots = Slots::read(main.skip(2)?, ntuples)?;
    translation.edit(0, |delta, _| {
        delta.push(Edit::RemoveItems(slots))?;
        delta.clear_flags(layout::FLAGS, layout::HAS_DEAD_TUPLES)
    })?;
    translation.edit(1, |delta, _| delta.push(HashEdit::CountTuples(-i64::from(ntuples))))
}

/// `data` has the slots, and then the tuples.
fn insert_moved(delta: &mut Delta, mut data: Reader, count: u16) -> Result<()> {
    let mut slots = Slots::read(&mut data, count)?.iter();
    slots.try_for_each(|slot| delta.push(Edit::InsertItem(slot, index_tuple::read(&mut data)?)))
}
