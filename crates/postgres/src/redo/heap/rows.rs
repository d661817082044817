//! The records of statements that insert, change, delete and lock rows.

use silt_base::{Error, Result};

use super::edit::{HeapEdit, NewTuple};
use super::tuple::{self, Locker};
use crate::page::{NO_BLOCK, Tid, header};
use crate::reader::{Reader, known_flags};
use crate::redo::delta::Delta;
use crate::redo::edit::Edit;
use crate::redo::slots::Slots;
use crate::redo::translation::Translation;
use crate::redo::visibility::{self, ALL_FROZEN, BOTH_BITS};
use crate::wal::operation::heap::{HOT_UPDATE, INITIALIZES_PAGE};

// Each `*_KNOWN` adds the flags that only logical decoding reads.
const XLH_INSERT_ALL_VISIBLE_CLEARED: u8 = 1 << 0;
const XLH_INSERT_ALL_FROZEN_SET: u8 = 1 << 5;
const XLH_INSERT_KNOWN: u8 = 0x3F;

const XLH_DELETE_ALL_VISIBLE_CLEARED: u8 = 1 << 0;
const XLH_DELETE_IS_SUPER: u8 = 1 << 3;
const XLH_DELETE_IS_PARTITION_MOVE: u8 = 1 << 4;
const XLH_DELETE_KNOWN: u8 = 0x1F;

const XLH_UPDATE_OLD_ALL_VISIBLE_CLEARED: u8 = 1 << 0;
const XLH_UPDATE_NEW_ALL_VISIBLE_CLEARED: u8 = 1 << 1;
const XLH_UPDATE_PREFIX_FROM_OLD: u8 = 1 << 5;
const XLH_UPDATE_SUFFIX_FROM_OLD: u8 = 1 << 6;
const XLH_UPDATE_KNOWN: u8 = 0x7F;

const XLH_LOCK_ALL_FROZEN_CLEARED: u8 = 1 << 0;

/// `MovedPartitionsBlockNumber` and `MovedPartitionsOffsetNumber`.
const MOVED_PARTITIONS: Tid = Tid { block: NO_BLOCK, slot: 0xFFFD };

/// `XLOG_HEAP_INSERT`, `xl_heap_insert`.
pub fn insert(translation: &mut Translation) -> Result<()> {
    let mut main = translation.main();
    let offnum = main.u16()?;
    let flags = known_flags(main.u8()?, XLH_INSERT_KNOWN & !XLH_INSERT_ALL_FROZEN_SET)?;
    let tid = Tid { block: translation.block_number(0)?, slot: offnum };
    let xid = translation.record.xid;
    initialize_if_asked(translation)?;
    clear_all_visible_if(flags & XLH_INSERT_ALL_VISIBLE_CLEARED != 0, translation, 0)?;
    translation.edit(0, |delta, mut data| {
        delta.push(HeapEdit::Insert(read_tuple(&mut data, None, tid, xid)?))
    })
}

/// `XLOG_HEAP2_MULTI_INSERT`, `xl_heap_multi_insert`, with an `xl_multi_insert_tuple` for each row.
pub fn insert_many(translation: &mut Translation) -> Result<()> {
    let mut main = translation.main();
    let (flags, ntuples) = (known_flags(main.u8()?, XLH_INSERT_KNOWN)?, main.skip(1)?.u16()?);
    let (block, xid) = (translation.block_number(0)?, translation.record.xid);
    let is_new_page = initialize_if_asked(translation)?;
    clear_all_visible_if(flags & XLH_INSERT_ALL_VISIBLE_CLEARED != 0, translation, 0)?;
    translation.edit(0, |delta, mut data| {
        // A new page is filled from its first line pointer on, so its offsets go unsaid.
        let mut offsets = Slots::read(&mut main, if is_new_page { 0 } else { ntuples })?.iter();
        let data_bytes = data.rest().len();
        for number in 1..=ntuples {
            let tid = Tid { block, slot: offsets.next().unwrap_or(number) };
            let padding = (data_bytes - data.rest().len()) % 2;
            let datalen = data.skip(padding)?.u16()?;
            delta.push(HeapEdit::Insert(read_tuple(&mut data, Some(datalen), tid, xid)?))?;
        }
        if !data.is_empty() {
            return Err(Error::damaged("it has more tuples than it counts"));
        }
        if flags & XLH_INSERT_ALL_FROZEN_SET != 0 {
            delta.set_flags(header::FLAGS, header::ALL_VISIBLE)?;
        }
        Ok(())
    })
}

/// `XLOG_HEAP_DELETE`, `xl_heap_delete`.
pub fn delete(translation: &mut Translation) -> Result<()> {
    let Target { offnum, locker, flags } = Target::read(&mut translation.main(), XLH_DELETE_KNOWN)?;
    let tid = Tid { block: translation.block_number(0)?, slot: offnum };
    let xid = translation.record.xid;
    let next = if flags & XLH_DELETE_IS_PARTITION_MOVE != 0 { MOVED_PARTITIONS } else { tid };
    clear_all_visible_if(flags & XLH_DELETE_ALL_VISIBLE_CLEARED != 0, translation, 0)?;
    translation.edit(0, |delta, _| {
        delta.push(match flags & XLH_DELETE_IS_SUPER {
            0 => HeapEdit::Expire { slot: offnum, locker, next, is_hot: false, xid },
            _ => HeapEdit::Withdraw { tid, mode: locker.mode, xid },
        })
    })
}

/// `XLOG_HEAP_UPDATE` and `XLOG_HEAP_HOT_UPDATE`, `xl_heap_update`.
///
/// Block 0 gets the new version. Block 1 has the old one, unless that is on the same page.
pub fn update(translation: &mut Translation) -> Result<()> {
    let mut main = translation.main();
    let Target { offnum: old_slot, locker, flags } = Target::read(&mut main, XLH_UPDATE_KNOWN)?;
    let (new_xmax, new_offnum) = (main.u32()?, main.u16()?);
    let next = Tid { block: translation.block_number(0)?, slot: new_offnum };
    let (xid, is_hot) = (translation.record.xid, translation.record.operation == HOT_UPDATE);
    let old_id = u8::from(translation.has_block(1));
    let expire = HeapEdit::Expire { slot: old_slot, locker, next, is_hot, xid };

    if old_id != 0 {
        if flags & (XLH_UPDATE_PREFIX_FROM_OLD | XLH_UPDATE_SUFFIX_FROM_OLD) != 0 {
            return Err(Error::damaged("it builds on a tuple of another page"));
        }
        initialize_if_asked(translation)?;
    }
    clear_all_visible_if(flags & XLH_UPDATE_OLD_ALL_VISIBLE_CLEARED != 0, translation, old_id)?;
    clear_all_visible_if(flags & XLH_UPDATE_NEW_ALL_VISIBLE_CLEARED != 0, translation, 0)?;
    translation.edit(old_id, |delta, _| delta.push(expire))?;
    translation.edit(0, |delta, mut data| {
        let mut kept = |flag: u8| if flags & flag != 0 { data.u16() } else { Ok(0) };
        let (prefix, suffix) =
            (kept(XLH_UPDATE_PREFIX_FROM_OLD)?, kept(XLH_UPDATE_SUFFIX_FROM_OLD)?);
        let new = NewTuple { xmax: new_xmax, ..read_tuple(&mut data, None, next, xid)? };
        delta.push(match (prefix, suffix) {
            (0, 0) => HeapEdit::Insert(new),
            _ => HeapEdit::InsertLike { new, old_slot, prefix, suffix },
        })
    })
}

/// `XLOG_HEAP_CONFIRM`, `xl_heap_confirm`: ends a speculative insert, whose `t_ctid` held a token.
pub fn confirm(translation: &mut Translation) -> Result<()> {
    let tid = Tid { block: translation.block_number(0)?, slot: translation.main().u16()? };
    translation.edit(0, |delta, _| delta.set_in_item(tid.slot, tuple::CTID, tid))
}

/// `XLOG_HEAP_LOCK`, `xl_heap_lock`; and `XLOG_HEAP2_LOCK_UPDATED`, `xl_heap_lock_updated`.
pub fn lock(
    translation: &mut Translation,
    edit: fn(Tid, Locker) -> HeapEdit<'static>,
) -> Result<()> {
    let Target { offnum, locker, flags } =
        Target::read(&mut translation.main(), XLH_LOCK_ALL_FROZEN_CLEARED)?;
    let tid = Tid { block: translation.block_number(0)?, slot: offnum };
    if flags & XLH_LOCK_ALL_FROZEN_CLEARED != 0 {
        visibility::clear(translation, 0, ALL_FROZEN)?;
    }
    translation.edit(0, |delta, _| delta.push(edit(tid, locker)))
}

/// `XLOG_HEAP_INPLACE`, `xl_heap_inplace`. From 18 on, invalidations for a standby follow `offnum`.
pub fn overwrite(translation: &mut Translation) -> Result<()> {
    let offnum = translation.main().u16()?;
    translation.edit(0, |delta, data| delta.push(HeapEdit::OverwriteColumns(offnum, data.rest())))
}

/// How the records that delete, update or lock a tuple all begin: `xmax`, `offnum`,
/// `infobits_set` and `flags`.
struct Target {
    offnum: u16,
    locker: Locker,
    flags: u8,
}

impl Target {
    fn read(main: &mut Reader, known: u8) -> Result<Self> {
        let (xmax, offnum) = (main.u32()?, main.u16()?);
        let locker = Locker { xmax, mode: known_flags(main.u8()?, Locker::XLHL_KNOWN)? };
        Ok(Self { offnum, locker, flags: known_flags(main.u8()?, known)? })
    }
}

/// Reads an `xl_heap_header`, and a body that has `length` or else is all that `data` has left.
fn read_tuple<'a>(
    data: &mut Reader<'a>,
    length: Option<u16>,
    tid: Tid,
    xmin: u32,
) -> Result<NewTuple<'a>> {
    let (t_infomask2, t_infomask, t_hoff) = (data.u16()?, data.u16()?, data.u8()?);
    let body = data.take(length.map_or(data.rest().len(), usize::from))?;
    Ok(NewTuple {
        tid,
        xmin,
        xmax: 0,
        flags2: t_infomask2,
        flags: t_infomask,
        columns_at: t_hoff,
        body,
    })
}

/// Obeys `XLOG_HEAP_INIT_PAGE`, and says whether it is set.
fn initialize_if_asked(translation: &mut Translation) -> Result<bool> {
    let is_asked = translation.record.operation & INITIALIZES_PAGE != 0;
    if is_asked {
        let initialize = |delta: &mut Delta, _| delta.push(Edit::Initialize { special_bytes: 0 });
        translation.edit_unstamped(0, initialize)?;
    }
    Ok(is_asked)
}

/// Clears `PD_ALL_VISIBLE` on block `id`, and its bits in the visibility map.
fn clear_all_visible_if(was_set: bool, translation: &mut Translation, id: u8) -> Result<()> {
    if was_set {
        visibility::clear(translation, id, BOTH_BITS)?;
        translation
            .edit_unstamped(id, |delta, _| delta.clear_flags(header::FLAGS, header::ALL_VISIBLE))?;
    }
    Ok(())
}
