//! The records of statements that insert, change, delete and lock rows.

use silt_base::{Error, Result};

use super::edit::{HeapEdit, NewTuple};
use super::tuple::{self, Locker};
use crate::page::{NO_BLOCK, Tid, header};
use crate::reader::Reader;
use crate::redo::delta::Delta;
use crate::redo::edit::Edit;
use crate::redo::slots::Slots;
use crate::redo::translation::Translation;
use crate::redo::visibility::{self, ALL_FROZEN, BOTH_BITS};
use crate::wal::operation::heap::{HOT_UPDATE, INITIALIZES_PAGE};

/// For an update, this is said of the old version's page.
const WAS_ALL_VISIBLE: u8 = 1 << 0;
const INSERT_FREEZES_PAGE: u8 = 1 << 5;
const DELETE_WITHDRAWS: u8 = 1 << 3;
const DELETE_MOVES_PARTITION: u8 = 1 << 4;
const UPDATE_TARGET_WAS_ALL_VISIBLE: u8 = 1 << 1;
const UPDATE_KEEPS_PREFIX: u8 = 1 << 5;
const UPDATE_KEEPS_SUFFIX: u8 = 1 << 6;
const LOCK_THAWS_PAGE: u8 = 1 << 0;

const IN_ANOTHER_PARTITION: Tid = Tid { block: NO_BLOCK, slot: 0xFFFD };

pub fn insert(translation: &mut Translation) -> Result<()> {
    let mut main = translation.main();
    let (slot, flags) = (main.u16()?, main.u8()?);
    let tid = Tid { block: translation.block_number(0)?, slot };
    let xid = translation.record.xid;
    initialize_if_asked(translation)?;
    unmark_visible_if(flags & WAS_ALL_VISIBLE != 0, translation, 0)?;
    translation.edit(0, |delta, mut data| {
        delta.push(HeapEdit::Insert(read_tuple(&mut data, None, tid, xid)?))
    })
}

pub fn insert_many(translation: &mut Translation) -> Result<()> {
    let mut main = translation.main();
    let (flags, count) = (main.u8()?, main.skip(1)?.u16()?);
    let (block, xid) = (translation.block_number(0)?, translation.record.xid);
    let is_new_page = initialize_if_asked(translation)?;
    unmark_visible_if(flags & WAS_ALL_VISIBLE != 0, translation, 0)?;
    translation.edit(0, |delta, mut data| {
        // A new page is filled from its first slot on, so its slots go unsaid.
        let mut slots = Slots::read(&mut main, if is_new_page { 0 } else { count })?.iter();
        let data_bytes = data.rest().len();
        for number in 1..=count {
            let tid = Tid { block, slot: slots.next().unwrap_or(number) };
            let padding = (data_bytes - data.rest().len()) % 2;
            let length = data.skip(padding)?.u16()?;
            delta.push(HeapEdit::Insert(read_tuple(&mut data, Some(length), tid, xid)?))?;
        }
        if !data.is_empty() {
            return Err(Error::damaged("it has more tuples than it counts"));
        }
        if flags & INSERT_FREEZES_PAGE != 0 {
            delta.set_flags(header::FLAGS, header::ALL_VISIBLE)?;
        }
        Ok(())
    })
}

pub fn delete(translation: &mut Translation) -> Result<()> {
    let Target { slot, locker, flags } = Target::read(&mut translation.main())?;
    let tid = Tid { block: translation.block_number(0)?, slot };
    let xid = translation.record.xid;
    let next = if flags & DELETE_MOVES_PARTITION != 0 { IN_ANOTHER_PARTITION } else { tid };
    unmark_visible_if(flags & WAS_ALL_VISIBLE != 0, translation, 0)?;
    translation.edit(0, |delta, _| {
        delta.push(match flags & DELETE_WITHDRAWS {
            0 => HeapEdit::Expire { slot, locker, next, is_hot: false, xid },
            _ => HeapEdit::Withdraw { tid, mode: locker.mode, xid },
        })
    })
}

/// Block 0 gets the new version. Block 1 has the old one, unless that is on the same page.
pub fn update(translation: &mut Translation) -> Result<()> {
    let mut main = translation.main();
    let Target { slot: old_slot, locker, flags } = Target::read(&mut main)?;
    let (new_xmax, new_slot) = (main.u32()?, main.u16()?);
    let next = Tid { block: translation.block_number(0)?, slot: new_slot };
    let (xid, is_hot) = (translation.record.xid, translation.record.operation == HOT_UPDATE);
    let old_id = u8::from(translation.has_block(1));
    let expire = HeapEdit::Expire { slot: old_slot, locker, next, is_hot, xid };

    if old_id != 0 {
        if flags & (UPDATE_KEEPS_PREFIX | UPDATE_KEEPS_SUFFIX) != 0 {
            return Err(Error::damaged("it builds on a tuple of another page"));
        }
        initialize_if_asked(translation)?;
    }
    unmark_visible_if(flags & WAS_ALL_VISIBLE != 0, translation, old_id)?;
    unmark_visible_if(flags & UPDATE_TARGET_WAS_ALL_VISIBLE != 0, translation, 0)?;
    translation.edit(old_id, |delta, _| delta.push(expire))?;
    translation.edit(0, |delta, mut data| {
        let mut kept = |flag: u8| if flags & flag != 0 { data.u16() } else { Ok(0) };
        let (prefix, suffix) = (kept(UPDATE_KEEPS_PREFIX)?, kept(UPDATE_KEEPS_SUFFIX)?);
        let new = NewTuple { xmax: new_xmax, ..read_tuple(&mut data, None, next, xid)? };
        delta.push(match (prefix, suffix) {
            (0, 0) => HeapEdit::Insert(new),
            _ => HeapEdit::InsertLike { new, old_slot, prefix, suffix },
        })
    })
}

/// Completes a speculative insert, whose tuple held a token in place of its link.
pub fn confirm(translation: &mut Translation) -> Result<()> {
    let tid = Tid { block: translation.block_number(0)?, slot: translation.main().u16()? };
    translation.edit(0, |delta, _| delta.set_in_item(tid.slot, tuple::CTID, tid))
}

pub fn lock(
    translation: &mut Translation,
    edit: fn(Tid, Locker) -> HeapEdit<'static>,
) -> Result<()> {
    let Target { slot, locker, flags } = Target::read(&mut translation.main())?;
    let tid = Tid { block: translation.block_number(0)?, slot };
    if flags & LOCK_THAWS_PAGE != 0 {
        visibility::clear(translation, 0, ALL_FROZEN)?;
    }
    translation.edit(0, |delta, _| delta.push(edit(tid, locker)))
}

pub fn overwrite(translation: &mut Translation) -> Result<()> {
    let slot = translation.main().u16()?;
    translation.edit(0, |delta, data| delta.push(HeapEdit::OverwriteColumns(slot, data.rest())))
}

/// How the records that delete, update or lock a tuple all begin.
struct Target {
    slot: u16,
    locker: Locker,
    flags: u8,
}

impl Target {
    fn read(main: &mut Reader) -> Result<Self> {
        let (xmax, slot, mode, flags) = (main.u32()?, main.u16()?, main.u8()?, main.u8()?);
        Ok(Self { slot, locker: Locker { xmax, mode }, flags })
    }
}

/// Reads a tuple whose body has `length`, or else is all that `data` has left.
fn read_tuple<'a>(
    data: &mut Reader<'a>,
    length: Option<u16>,
    tid: Tid,
    xmin: u32,
) -> Result<NewTuple<'a>> {
    let (infomask2, flags, hoff) = (data.u16()?, data.u16()?, data.u8()?);
    let body = data.take(length.map_or(data.rest().len(), usize::from))?;
    Ok(NewTuple { tid, xmin, xmax: 0, infomask2, flags, hoff, body })
}

fn initialize_if_asked(translation: &mut Translation) -> Result<bool> {
    let is_asked = translation.record.operation & INITIALIZES_PAGE != 0;
    if is_asked {
        let initialize = |delta: &mut Delta, _| delta.push(Edit::Initialize { special_bytes: 0 });
        translation.edit_unstamped(0, initialize)?;
    }
    Ok(is_asked)
}

/// Notes, on the page and in the map, that some transactions may not see all of block `id`.
fn unmark_visible_if(was_marked: bool, translation: &mut Translation, id: u8) -> Result<()> {
    if was_marked {
        visibility::clear(translation, id, BOTH_BITS)?;
        translation
            .edit_unstamped(id, |delta, _| delta.clear_flags(header::FLAGS, header::ALL_VISIBLE))?;
    }
    Ok(())
}
