//! The records of pruning and vacuum.

use silt_base::{Error, Result};

use super::edit::HeapEdit;
use crate::page::header;
use crate::redo::slots::Slots;
use crate::redo::translation::Translation;
use crate::redo::visibility::{self, BOTH_BITS, VisibilityEdit};

/// Several records begin with a transaction id that only a standby's queries care about.
const CONFLICT_XID_BYTES: usize = 4;

const FREEZES_MOVER: u8 = 0x02;
const INVALIDATES_MOVER: u8 = 0x04;
const FROZEN_XID: u32 = 2;

pub fn prune(translation: &mut Translation) -> Result<()> {
    let mut main = translation.main();
    let (redirected_count, dead_count) = (main.skip(CONFLICT_XID_BYTES)?.u16()?, main.u16()?);
    translation.edit(0, |delta, mut data| {
        let redirected = Slots::read(&mut data, 2 * usize::from(redirected_count))?;
        let dead = Slots::read(&mut data, dead_count)?;
        delta.push(HeapEdit::Prune { redirected, dead, unused: Slots::rest(data) })
    })
}

pub fn vacuum(translation: &mut Translation) -> Result<()> {
    let count = translation.main().u16()?;
    translation
        .edit(0, |delta, mut data| delta.push(HeapEdit::Release(Slots::read(&mut data, count)?)))
}

pub fn freeze(translation: &mut Translation) -> Result<()> {
    let count = translation.main().skip(CONFLICT_XID_BYTES)?.u16()?;
    translation.edit(0, |delta, mut data| {
        for _ in 0..count {
            let (xmax, slot, infomask2, flags) =
                (data.u32()?, data.u16()?, data.u16()?, data.u16()?);
            let [actions, _padding] = data.array()?;
            let xvac = if actions & INVALIDATES_MOVER != 0 {
                Some(0)
            } else {
                (actions & FREEZES_MOVER != 0).then_some(FROZEN_XID)
            };
            delta.push(HeapEdit::Freeze { slot, xmax, flags, infomask2, xvac })?;
        }
        Ok(())
    })
}

/// Block 0 is the map's page and block 1 the table's, which gets no new stamp.
pub fn mark_visible(translation: &mut Translation) -> Result<()> {
    let bits = translation.main().skip(CONFLICT_XID_BYTES)?.u8()?;
    let heap_page = translation.page(1)?;
    if translation.page(0)? != visibility::map_page(heap_page) || bits & !BOTH_BITS != 0 {
        return Err(Error::damaged("it marks the wrong part of the visibility map"));
    }
    let entry = visibility::entry_of(heap_page.block);
    translation.edit_unstamped(0, |delta, _| delta.push(VisibilityEdit::Set { entry, bits }))?;
    translation.edit_unstamped(1, |delta, _| delta.set_flags(header::FLAGS, header::ALL_VISIBLE))
}
