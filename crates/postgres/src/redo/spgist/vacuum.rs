//! The records of an SP-GiST index's vacuum.

use silt_base::Result;

use super::edit::{SpGistEdit, StandIn};
use super::insertion::Mover;
use crate::format::Format;
use crate::page::NO_SLOT;
use crate::redo::edit::Edit;
use crate::redo::slots::Slots;
use crate::redo::translation::Translation;

pub fn leaves(translation: &mut Translation) -> Result<()> {
    let mut main = translation.main();
    let (dead_count, removed_count) = (main.u16()?, main.u16()?);
    let (promoted_count, relinked_count) = (main.u16()?, main.u16()?);
    Mover::read(&mut main)?;
    let mut slots = |count| Slots::read(&mut main, count);
    let (dead, removed) = (slots(dead_count)?, slots(removed_count)?);
    let (promoted, heads) = (slots(promoted_count)?, slots(promoted_count)?);
    let (relinked, successors) = (slots(relinked_count)?, slots(relinked_count)?);

    translation.edit(0, |delta, _| {
        delta.push(SpGistEdit::Retire(dead, StandIn::Dead))?;
        delta.push(SpGistEdit::Retire(removed, StandIn::Placeholder))?;
        // A parent points at a chain's head, so a survivor takes the slot of a head that goes.
        for (survivor, head) in promoted.iter().zip(heads.iter()) {
            delta.push(SpGistEdit::Swap(survivor, head))?;
        }
        delta.push(SpGistEdit::Retire(promoted, StandIn::Placeholder))?;
        let mut links = relinked.iter().zip(successors.iter());
        links.try_for_each(|(slot, next)| delta.push(SpGistEdit::Chain { slot, next }))
    })
}

/// Nothing points at the leaves of a root, so they need no stand-ins.
pub fn root(translation: &mut Translation) -> Result<()> {
    let mut main = translation.main();
    let count = main.u16()?;
    Mover::read(main.skip(2)?)?;
    translation.edit(0, |delta, _| delta.push(Edit::RemoveItems(Slots::read(&mut main, count)?)))
}

pub fn redirects(translation: &mut Translation) -> Result<()> {
    let mut main = translation.main();
    let (count, first_trimmed, _conflict_xid) = (main.u16()?, main.u16()?, main.u32()?);
    main.skip(Format::of(translation.record.version).catalog_flag_bytes)?;
    translation.edit(0, |delta, _| {
        delta.push(SpGistEdit::ExpireRedirects(Slots::read(&mut main, count)?))?;
        if first_trimmed != NO_SLOT {
            delta.push(SpGistEdit::TrimPlaceholders(first_trimmed))?;
        }
        Ok(())
    })
}
