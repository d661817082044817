//! The edits of a table's page.

use serde::{Deserialize, Serialize};
use silt_base::{Error, Result};

use super::tuple::{self, Locker};
use crate::page::{LinePointer, Page, Tid, header};
use crate::redo::slots::Slots;

/// As many tuples as fit on a page if they have no columns.
const SLOT_MAX: u16 = 291;

#[derive(Debug, Serialize, Deserialize)]
pub enum HeapEdit<'a> {
    Insert(#[serde(borrow)] NewTuple<'a>),
    /// Inserts a version that begins and ends with the same column bytes as the one at `old_slot`.
    InsertLike {
        #[serde(borrow)]
        new: NewTuple<'a>,
        old_slot: u16,
        prefix: u16,
        suffix: u16,
    },
    /// Deletes a tuple or, if `next` is elsewhere, marks it as updated.
    Expire {
        slot: u16,
        locker: Locker,
        next: Tid,
        is_hot: bool,
        xid: u32,
    },
    /// Withdraws a speculative insert.
    Withdraw {
        tid: Tid,
        mode: u8,
        xid: u32,
    },
    Lock {
        tid: Tid,
        locker: Locker,
    },
    /// Locks a later version of a row that is being locked.
    LockSuccessor {
        slot: u16,
        locker: Locker,
    },
    OverwriteColumns(u16, #[serde(with = "serde_bytes")] &'a [u8]),
    Freeze {
        slot: u16,
        xmax: u32,
        flags: u16,
        infomask2: u16,
        xvac: Option<u32>,
    },
    Prune {
        /// Pairs of a slot and its target.
        #[serde(borrow)]
        redirected: Slots<'a>,
        #[serde(borrow)]
        dead: Slots<'a>,
        #[serde(borrow)]
        unused: Slots<'a>,
    },
    /// Frees dead slots that no index refers to any more.
    Release(#[serde(borrow)] Slots<'a>),
}

#[derive(Debug, Serialize, Deserialize)]
pub struct NewTuple<'a> {
    pub tid: Tid,
    pub xmin: u32,
    pub xmax: u32,
    pub infomask2: u16,
    pub flags: u16,
    pub hoff: u8,
    /// All that follows the fixed header.
    #[serde(with = "serde_bytes")]
    pub body: &'a [u8],
}

impl HeapEdit<'_> {
    pub fn apply(self, page: &mut Page) -> Result<()> {
        match self {
            Self::Insert(new) => {
                let body_at = new.place_header(page, 0)?;
                page.write(body_at, new.body)
            }
            Self::InsertLike { new, old_slot, prefix, suffix } => {
                new.insert_like(page, old_slot, prefix.into(), suffix.into())
            }
            Self::Expire { slot, locker, next, is_hot, xid } => {
                note_prunable(page, xid);
                expire(tuple::live(page, slot)?, locker, next, is_hot)
            }
            Self::Withdraw { tid, mode, xid } => {
                note_prunable(page, xid);
                let tuple = tuple::live(page, tid.slot)?;
                expire(tuple, Locker { xmax: tuple::XMAX.read(tuple)?, mode }, tid, false)?;
                tuple::XMIN.write(tuple, 0)
            }
            Self::Lock { tid, locker } => lock(tuple::live(page, tid.slot)?, tid, locker),
            Self::LockSuccessor { slot, locker } => locker.take(tuple::live(page, slot)?),
            Self::OverwriteColumns(slot, columns) => overwrite(tuple::live(page, slot)?, columns),
            Self::Freeze { slot, xmax, flags, infomask2, xvac } => {
                let tuple = tuple::live(page, slot)?;
                tuple::XMAX.write(tuple, xmax)?;
                tuple::INFOMASK.write(tuple, flags)?;
                tuple::INFOMASK2.write(tuple, infomask2)?;
                xvac.map_or(Ok(()), |xid| tuple::XVAC.write(tuple, xid))
            }
            Self::Prune { redirected, dead, unused } => prune(page, redirected, dead, unused),
            Self::Release(slots) => {
                point_all(page, slots, LinePointer::UNUSED)?;
                page.trim_unused_slots(1)
            }
        }
    }
}

impl NewTuple<'_> {
    /// Makes room for the tuple and `extra` bytes more. Returns where its body goes.
    fn place_header(&self, page: &mut Page, extra: usize) -> Result<usize> {
        if self.tid.slot > SLOT_MAX {
            return Err(Error::damaged("a table's page cannot have so many slots"));
        }
        let range =
            page.claim_slot(self.tid.slot, tuple::HEADER_BYTES + self.body.len() + extra)?;
        let body_at = range.start + tuple::HEADER_BYTES;
        let tuple = &mut page.bytes_mut()[range.start..body_at];
        tuple::XMIN.write(tuple, self.xmin)?;
        tuple::XMAX.write(tuple, self.xmax)?;
        tuple::CTID.write(tuple, self.tid)?;
        tuple::INFOMASK2.write(tuple, self.infomask2)?;
        tuple::INFOMASK.write(tuple, self.flags)?;
        tuple::HOFF.write(tuple, self.hoff)?;
        tuple::reset_command(tuple)?;
        Ok(body_at)
    }

    fn insert_like(
        self,
        page: &mut Page,
        old_slot: u16,
        prefix: usize,
        suffix: usize,
    ) -> Result<()> {
        let old_length = tuple::columns(tuple::live(page, old_slot)?)?.len();
        let old_end = page.item_range(old_slot)?.end;
        let old_start = old_end - old_length;
        let bitmap_bytes = usize::from(self.hoff).checked_sub(tuple::HEADER_BYTES);
        let parts = bitmap_bytes.and_then(|bytes| self.body.split_at_checked(bytes));
        let Some((bitmap, changed)) = parts.filter(|_| prefix.max(suffix) <= old_length) else {
            return Err(Error::damaged("an update does not fit the tuple that it builds on"));
        };
        let bitmap_at = self.place_header(page, prefix + suffix)?;
        let prefix_at = bitmap_at + bitmap.len();
        let changed_at = prefix_at + prefix;
        page.write(bitmap_at, bitmap)?;
        page.bytes_mut().copy_within(old_start..old_start + prefix, prefix_at);
        page.write(changed_at, changed)?;
        page.bytes_mut().copy_within(old_end - suffix..old_end, changed_at + changed.len());
        Ok(())
    }
}

fn expire(tuple: &mut [u8], locker: Locker, next: Tid, is_hot: bool) -> Result<()> {
    locker.take(tuple)?;
    tuple::link(tuple, next, is_hot)?;
    tuple::reset_command(tuple)
}

fn lock(tuple: &mut [u8], tid: Tid, locker: Locker) -> Result<()> {
    locker.take(tuple)?;
    // A link can be left from an update that aborted. It stays only if the locker also updates.
    if tuple::is_only_locked(tuple)? {
        tuple::link(tuple, tid, false)?;
    }
    tuple::reset_command(tuple)
}

fn overwrite(tuple: &mut [u8], columns: &[u8]) -> Result<()> {
    let old = tuple::columns(tuple)?;
    if old.len() != columns.len() {
        return Err(Error::damaged("an update in place changes the tuple's length"));
    }
    old.copy_from_slice(columns);
    Ok(())
}

fn prune(page: &mut Page, redirected: Slots, dead: Slots, unused: Slots) -> Result<()> {
    for (slot, target) in redirected.pairs() {
        page.set_line_pointer(slot, LinePointer::redirect(target))?;
    }
    point_all(page, dead, LinePointer::DEAD)?;
    point_all(page, unused, LinePointer::UNUSED)?;
    page.compact()?;
    page.trim_unused_slots(0)
}

fn point_all(page: &mut Page, slots: Slots, pointer: LinePointer) -> Result<()> {
    slots.iter().try_for_each(|slot| page.set_line_pointer(slot, pointer))
}

fn note_prunable(page: &mut Page, xid: u32) {
    // Transaction ids wrap around.
    let precedes = |oldest: u32| (xid.wrapping_sub(oldest) as i32) < 0;
    page.update(header::PRUNE_XID, |old| if old == 0 || precedes(old) { xid } else { old });
}
