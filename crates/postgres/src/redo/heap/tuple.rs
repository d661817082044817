//! The header of a table's tuple.

use serde::{Deserialize, Serialize};
use silt_base::{Error, Result};

use crate::page::{Field, LineState, Page, Tid};

pub const XMIN: Field<u32> = Field::at(0);
pub const XMAX: Field<u32> = Field::at(4);
/// The log does not carry command ids, so replay makes them all zero.
const COMMAND: Field<u32> = Field::at(8);
/// A `VACUUM FULL` from before PostgreSQL 9.0 put its transaction in the command id's place.
pub const XVAC: Field<u32> = COMMAND;
/// The next version of the row, or the tuple itself.
pub const CTID: Field<Tid> = Field::at(12);
pub const INFOMASK2: Field<u16> = Field::at(18);
pub const INFOMASK: Field<u16> = Field::at(20);
/// Where the columns begin, past the header and the bitmap of nulls.
pub const HOFF: Field<u8> = Field::at(22);
pub const HEADER_BYTES: usize = 23;

const KEY_SHARE_LOCK: u16 = 0x0010;
const COMBINED_COMMAND: u16 = 0x0020;
const EXCLUSIVE_LOCK: u16 = 0x0040;
const LOCK_ONLY: u16 = 0x0080;
pub const XMIN_COMMITTED: u16 = 0x0100;
const XMAX_COMMITTED: u16 = 0x0400;
pub const XMAX_INVALID: u16 = 0x0800;
const XMAX_IS_MULTI: u16 = 0x1000;
const MOVED: u16 = 0xC000;
const LOCK_FLAGS: u16 = KEY_SHARE_LOCK | EXCLUSIVE_LOCK | XMAX_IS_MULTI;

const KEYS_UPDATED: u16 = 0x2000;
pub const HOT_UPDATED: u16 = 0x4000;
pub const HEAP_ONLY: u16 = 0x8000;

/// The transaction or multixact that deletes or locks a tuple.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Locker {
    pub xmax: u32,
    /// How it holds the tuple, in the log's own packing.
    pub mode: u8,
}

impl Locker {
    /// Each bit of `mode`, with what it sets in [`INFOMASK`] and in [`INFOMASK2`].
    const MODES: [(u8, u16, u16); 5] = [
        (0x01, XMAX_IS_MULTI, 0),
        (0x02, LOCK_ONLY, 0),
        (0x04, EXCLUSIVE_LOCK, 0),
        (0x08, KEY_SHARE_LOCK, 0),
        (0x10, 0, KEYS_UPDATED),
    ];

    /// Replaces all that the tuple says of its previous locker.
    pub fn take(self, tuple: &mut [u8]) -> Result<()> {
        let stale = LOCK_FLAGS | LOCK_ONLY | XMAX_COMMITTED | XMAX_INVALID | MOVED;
        let mut flags = INFOMASK.read(tuple)? & !stale;
        let mut infomask2 = INFOMASK2.read(tuple)? & !KEYS_UPDATED;
        for (bit, first, second) in Self::MODES {
            if self.mode & bit != 0 {
                flags |= first;
                infomask2 |= second;
            }
        }
        INFOMASK.write(tuple, flags)?;
        INFOMASK2.write(tuple, infomask2)?;
        XMAX.write(tuple, self.xmax)
    }
}

/// The transactions that made and ended a tuple. `pg_xact` says whether they committed.
pub struct Lifetime {
    pub xmin: u32,
    /// By a hint bit, or because the tuple is frozen.
    pub is_xmin_committed: bool,
    /// Zero if there is none, or if `xmax` is a multixact.
    pub deleter: u32,
    /// `xmax`, if that is a multixact of which one member deleted or updated the tuple.
    pub deleting_multi: Option<u32>,
}

impl Lifetime {
    pub fn of(tuple: &[u8]) -> Result<Self> {
        let flags = INFOMASK.read(tuple)?;
        let is_deleted = flags & XMAX_INVALID == 0 && !is_only_locked(tuple)?;
        let (xmax, is_multi) = (XMAX.read(tuple)?, flags & XMAX_IS_MULTI != 0);
        Ok(Self {
            xmin: XMIN.read(tuple)?,
            is_xmin_committed: flags & XMIN_COMMITTED != 0,
            deleter: if is_deleted && !is_multi { xmax } else { 0 },
            deleting_multi: (is_deleted && is_multi).then_some(xmax),
        })
    }
}

/// The tuple at `slot`, which must be neither dead nor redirected.
pub fn live(page: &mut Page, slot: u16) -> Result<&mut [u8]> {
    if page.line_pointer(slot)?.state != LineState::Normal {
        return Err(Error::damaged(format_args!("slot {slot} holds no tuple")));
    }
    page.item_mut(slot)
}

/// Whether the tuple has been deleted, updated or withdrawn, whatever became of that transaction.
pub fn may_be_deleted(tuple: &[u8]) -> Result<bool> {
    let has_xmax = INFOMASK.read(tuple)? & XMAX_INVALID == 0 && XMAX.read(tuple)? != 0;
    Ok(has_xmax && !is_only_locked(tuple)? || XMIN.read(tuple)? == 0)
}

pub fn is_only_locked(tuple: &[u8]) -> Result<bool> {
    let flags = INFOMASK.read(tuple)?;
    Ok(flags & LOCK_ONLY != 0 || flags & LOCK_FLAGS == EXCLUSIVE_LOCK)
}

/// Points the tuple at `next`. A hot version is on the same page and in no index.
pub fn link(tuple: &mut [u8], next: Tid, is_hot: bool) -> Result<()> {
    INFOMASK2.update(tuple, |flags| flags & !HOT_UPDATED | if is_hot { HOT_UPDATED } else { 0 })?;
    CTID.write(tuple, next)
}

pub fn reset_command(tuple: &mut [u8]) -> Result<()> {
    INFOMASK.update(tuple, |flags| flags & !COMBINED_COMMAND)?;
    COMMAND.write(tuple, 0)
}

/// The bytes after the header and the bitmap of nulls.
pub fn columns(tuple: &mut [u8]) -> Result<&mut [u8]> {
    let start = usize::from(HOFF.read(tuple)?);
    tuple.get_mut(start..).ok_or_else(|| Error::damaged("a tuple is shorter than its header"))
}
