//! The records of pruning and vacuum.

use silt_base::{Error, Result};

use super::edit::HeapEdit;
use crate::page::header;
use crate::reader::Reader;
use crate::redo::delta::Delta;
use crate::redo::slots::Slots;
use crate::redo::translation::Translation;
use crate::redo::visibility::{self, BOTH_BITS, VisibilityEdit};

/// Several records begin with a transaction id that only a standby's queries care about.
const CONFLICT_XID_BYTES: usize = 4;

/// The size of `xlhp_freeze_plan`.
const PLAN_BYTES: usize = 12;
/// From 16 on this is among the bits of `xl_heap_visible`, for logical decoding on a standby.
const VISIBILITYMAP_XLOG_CATALOG_REL: u8 = 0x04;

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

/// `xl_heap_freeze_page` in 15, with an `xl_heap_freeze_tuple` for each tuple.
pub fn freeze(translation: &mut Translation) -> Result<()> {
    let count = translation.main().skip(CONFLICT_XID_BYTES)?.u16()?;
    translation.edit(0, |delta, mut data| {
        for _ in 0..count {
            let (xmax, slot) = (data.u32()?, data.u16()?);
            delta.push(read_freezing(&mut data, xmax)?(slot))?;
        }
        Ok(())
    })
}

/// `xl_heap_freeze_page` in 16, where tuples that end up alike share a plan.
pub fn freeze_by_plans(translation: &mut Translation) -> Result<()> {
    let count = usize::from(translation.main().skip(CONFLICT_XID_BYTES)?.u16()?);
    translation.edit(0, |delta, mut data| follow_plans(delta, data.take(count * PLAN_BYTES)?, data))
}

/// `xl_heap_prune` from 17 on, which does the work of all the records above.
pub fn prune_and_freeze(translation: &mut Translation) -> Result<()> {
    let mut main = translation.main();
    translation.edit(0, |delta, data| {
        let Pruning { moves_tuples, plans, redirected, dead, unused, frozen } =
            Pruning::read(&mut main, data)?;
        if [redirected, dead, unused].iter().any(|slots| slots.iter().next().is_some()) {
            delta.push(match moves_tuples {
                true => HeapEdit::Prune { redirected, dead, unused },
                false => HeapEdit::Release(unused),
            })?;
        }
        follow_plans(delta, plans, frozen)
    })
}

/// The parts of that record.
pub struct Pruning<'a> {
    moves_tuples: bool,
    plans: &'a [u8],
    redirected: Slots<'a>,
    dead: Slots<'a>,
    unused: Slots<'a>,
    /// The slots of each plan in turn.
    frozen: Reader<'a>,
}

impl<'a> Pruning<'a> {
    pub fn read(main: &mut Reader, mut data: Reader<'a>) -> Result<Self> {
        const XLHP_CLEANUP_LOCK: u8 = 1 << 2;
        const XLHP_HAS_FREEZE_PLANS: u8 = 1 << 4;
        const XLHP_HAS_REDIRECTIONS: u8 = 1 << 5;
        const XLHP_HAS_DEAD_ITEMS: u8 = 1 << 6;
        const XLHP_HAS_NOW_UNUSED_ITEMS: u8 = 1 << 7;

        let [_reason, flags] = main.array()?;
        let mut plans = &[][..];
        if flags & XLHP_HAS_FREEZE_PLANS != 0 {
            let (count, _padding) = (data.u16()?, data.u16()?);
            plans = data.take(usize::from(count) * PLAN_BYTES)?;
        }
        let mut list = |flag: u8, slots_per_item: usize| {
            let items = if flags & flag != 0 { data.u16()? } else { 0 };
            Slots::read(&mut data, usize::from(items) * slots_per_item)
        };
        Ok(Self {
            moves_tuples: flags & XLHP_CLEANUP_LOCK != 0,
            plans,
            redirected: list(XLHP_HAS_REDIRECTIONS, 2)?,
            dead: list(XLHP_HAS_DEAD_ITEMS, 1)?,
            unused: list(XLHP_HAS_NOW_UNUSED_ITEMS, 1)?,
            frozen: data,
        })
    }

    pub fn unused_count(&self) -> u16 {
        self.unused.iter().count() as u16
    }
}

fn follow_plans(delta: &mut Delta, plans: &[u8], mut slots: Reader) -> Result<()> {
    let mut plans = Reader::new(plans);
    while !plans.is_empty() {
        let xmax = plans.u32()?;
        let freeze = read_freezing(&mut plans, xmax)?;
        Slots::read(&mut slots, plans.u16()?)?.iter().try_for_each(|it| delta.push(freeze(it)))?;
    }
    Ok(())
}

/// Reads the infomasks and `frzflags`, and returns what they do to a slot.
fn read_freezing(
    data: &mut Reader,
    xmax: u32,
) -> Result<impl Fn(u16) -> HeapEdit<'static> + use<>> {
    let (infomask2, flags, [actions, _padding]) = (data.u16()?, data.u16()?, data.array()?);
    let xvac = if actions & INVALIDATES_MOVER != 0 {
        Some(0)
    } else {
        (actions & FREEZES_MOVER != 0).then_some(FROZEN_XID)
    };
    Ok(move |slot| HeapEdit::Freeze { slot, xmax, flags, infomask2, xvac })
}

/// Block 0 is the map's page and block 1 the table's, which gets no new stamp.
pub fn mark_visible(translation: &mut Translation) -> Result<()> {
    let bits = translation.main().skip(CONFLICT_XID_BYTES)?.u8()? & !VISIBILITYMAP_XLOG_CATALOG_REL;
    let heap_page = translation.page(1)?;
    if translation.page(0)? != visibility::map_page(heap_page) || bits & !BOTH_BITS != 0 {
        return Err(Error::damaged("it marks the wrong part of the visibility map"));
    }
    let entry = visibility::entry_of(heap_page.block);
    translation.edit_unstamped(0, |delta, _| delta.push(VisibilityEdit::Set { entry, bits }))?;
    translation.edit_unstamped(1, |delta, _| delta.set_flags(header::FLAGS, header::ALL_VISIBLE))
}
