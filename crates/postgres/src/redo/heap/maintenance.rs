//! The records of pruning and vacuum.

use silt_base::{Error, Result};

use super::edit::HeapEdit;
use crate::page::header;
use crate::reader::known_flags;
use crate::redo::slots::Slots;
use crate::redo::translation::Translation;
use crate::redo::visibility::{self, BOTH_BITS, VisibilityEdit};
use crate::wal::prune::{Freeze, Prune};

/// Tells a standby that decodes WAL about the table. It is no bit of the map.
const VISIBILITYMAP_XLOG_CATALOG_REL: u8 = 0x04;

/// `XLOG_HEAP2_PRUNE`, `VACUUM` and `FREEZE_PAGE`, and from 17 on the three `XLOG_HEAP2_PRUNE_*`.
pub fn prune(translation: &mut Translation) -> Result<()> {
    let record = translation.record;
    translation.edit(0, |delta, data| {
        let prune = Prune::decode(record, data)?;
        let [redirected, dead, unused] =
            [prune.redirected, prune.now_dead, prune.now_unused].map(Slots::of);
        if prune.defragments {
            delta.push(HeapEdit::Prune { redirected, dead, unused })?;
        } else if !prune.now_unused.is_empty() {
            delta.push(HeapEdit::Release(unused))?;
        }
        for Freeze { offsets, xmax, t_infomask2, t_infomask, t_xvac } in prune.freezes {
            for slot in Slots::of(offsets).iter() {
                let (flags, flags2) = (t_infomask, t_infomask2);
                delta.push(HeapEdit::Freeze { slot, xmax, flags, flags2, mover: t_xvac })?;
            }
        }
        Ok(())
    })
}

/// `XLOG_HEAP2_VISIBLE`, `xl_heap_visible`. Block 0 is the map's page, and block 1 the table's,
/// which keeps its LSN because a compute logs no hints.
pub fn mark_visible(translation: &mut Translation) -> Result<()> {
    let mut main = translation.main();
    let (_snapshot_conflict_horizon, flags) = (main.u32()?, main.u8()?);
    let is_flagged = translation.record.version.has_is_catalog_rel;
    let catalog_rel = if is_flagged { VISIBILITYMAP_XLOG_CATALOG_REL } else { 0 };
    let bits = known_flags(flags, BOTH_BITS | catalog_rel)? & BOTH_BITS;
    let heap_page = translation.page(1)?;
    if translation.page(0)? != visibility::map_page(heap_page) {
        return Err(Error::damaged("it marks the wrong part of the visibility map"));
    }
    let entry = visibility::entry_of(heap_page.block);
    translation.edit_unstamped(0, |delta, _| delta.push(VisibilityEdit::Set { entry, bits }))?;
    translation.edit_unstamped(1, |delta, _| delta.set_flags(header::FLAGS, header::ALL_VISIBLE))
}
