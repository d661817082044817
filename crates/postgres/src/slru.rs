//! Transaction status: the four arrays that Postgres keeps in its "SLRU" directories.
//!
//! Each is indexed by a 32-bit number that wraps around, and cut into pages and then segment files.

use std::collections::BTreeMap;

use bytes::{BufMut, Bytes};
use silt_base::{Change, Error, Key, KeyRange, Lsn, Result, Value};

use crate::key;
use crate::page::{Field, PAGE_BYTES};
use crate::reader::Reader;

pub const SEGMENT_PAGES: u32 = 32;

const OUTCOME_BITS: u32 = 2;
const OUTCOMES_PER_BYTE: u32 = 8 / OUTCOME_BITS;
const OFFSET_BYTES: u32 = 4;
/// Members come in groups: a lock mode of one byte for each, and then their transactions.
const GROUP_MEMBERS: u32 = 4;
const GROUP_BYTES: u32 = GROUP_MEMBERS * (1 + 4);
/// A time and a replication origin.
const COMMIT_TIME_BYTES: u32 = 8 + 2;

/// A delta is a list of patches. Each is one of these, an offset of two bytes, and its operand.
const OR_BYTE: u8 = 1;
const COPY_BYTES: u8 = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Slru {
    Xact,
    MultiOffsets,
    MultiMembers,
    CommitTimes,
}

impl Slru {
    pub const ALL: [Self; 4] =
        [Self::Xact, Self::MultiOffsets, Self::MultiMembers, Self::CommitTimes];

    pub fn directory(self) -> &'static str {
        match self {
            Self::Xact => "pg_xact",
            Self::MultiOffsets => "pg_multixact/offsets",
            Self::MultiMembers => "pg_multixact/members",
            Self::CommitTimes => "pg_commit_ts",
        }
    }

    pub fn of_directory(directory: &str) -> Option<Self> {
        Self::ALL.into_iter().find(|slru| slru.directory() == directory)
    }

    pub fn key(self, page: u32) -> Key {
        Key { kind: key::STATUS, object: self as u32, block: page, ..Key::MIN }
    }

    pub fn range(self) -> KeyRange {
        self.key(0)..=self.key(u32::MAX)
    }

    pub fn entries_per_segment(self) -> u32 {
        self.entries_per_page() * SEGMENT_PAGES
    }

    fn entries_per_page(self) -> u32 {
        let bytes = PAGE_BYTES as u32;
        match self {
            Self::Xact => bytes * OUTCOMES_PER_BYTE,
            Self::MultiOffsets => bytes / OFFSET_BYTES,
            Self::MultiMembers => bytes / GROUP_BYTES * GROUP_MEMBERS,
            Self::CommitTimes => bytes / COMMIT_TIME_BYTES,
        }
    }

    /// The page of an entry, and its index there.
    pub(crate) fn locate(self, entry: u32) -> (Key, u32) {
        (self.key(entry / self.entries_per_page()), entry % self.entries_per_page())
    }

    /// The segments that hold the entries from `oldest` around to `newest`.
    pub fn segments(self, oldest: u32, newest: u32) -> Segments {
        let segment = |entry| entry / self.entries_per_segment();
        Segments { slru: self, first: segment(oldest), last: segment(newest) }
    }

    /// Starts a page afresh.
    pub fn zero(self, page: u32) -> Change {
        Change::Write(self.key(page), Value::Seed(Bytes::new()))
    }
}

/// Consecutive segments of one area. They wrap around if `last` is below `first`.
#[derive(Clone, Copy, Debug)]
pub struct Segments {
    slru: Slru,
    first: u32,
    last: u32,
}

impl Segments {
    fn number_max(self) -> u32 {
        u32::MAX / self.slru.entries_per_segment()
    }

    pub fn contains(self, segment: u32) -> bool {
        if self.first <= self.last {
            (self.first..=self.last).contains(&segment)
        } else {
            segment <= self.last || (self.first..=self.number_max()).contains(&segment)
        }
    }

    /// In the order of their numbers.
    pub fn iter(self) -> impl Iterator<Item = u32> {
        (0..=self.number_max()).filter(move |segment| self.contains(*segment))
    }

    /// Erases every other segment of the area.
    pub fn erase_rest(self) -> impl Iterator<Item = Change> {
        let (start, end) = (self.first * SEGMENT_PAGES, (self.last + 1) * SEGMENT_PAGES);
        let gaps =
            if self.first <= self.last { [0..start, end..u32::MAX] } else { [end..start, 0..0] };
        gaps.into_iter()
            .filter(|gap| !gap.is_empty())
            .map(move |gap| Change::Erase(self.slru.key(gap.start)..=self.slru.key(gap.end - 1)))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    Committed = 1,
    Aborted = 2,
}

/// The page of `pg_xact` that has the outcome of `xid`.
pub fn outcome_key(xid: u32) -> Key {
    Slru::Xact.locate(xid).0
}

/// What that page says of `xid`. `None` if the transaction has not ended.
pub fn outcome_in(page: &[u8], xid: u32) -> Option<Outcome> {
    let (_, index) = Slru::Xact.locate(xid);
    let byte = page.get((index / OUTCOMES_PER_BYTE) as usize)?;
    let bits = byte >> (index % OUTCOMES_PER_BYTE * OUTCOME_BITS) & ((1 << OUTCOME_BITS) - 1);
    [Outcome::Committed, Outcome::Aborted].into_iter().find(|outcome| *outcome as u8 == bits)
}

/// Where the members of `multi` begin, by its page of `pg_multixact/offsets`. Zero is no offset.
pub(crate) fn offset_in(page: &[u8], multi: u32) -> Option<u32> {
    let (_, index) = Slru::MultiOffsets.locate(multi);
    Field::at((index * OFFSET_BYTES) as usize).read(page).ok().filter(|offset| *offset != 0)
}

/// The transaction and the lock mode at `offset`, by its page of `pg_multixact/members`.
pub(crate) fn member_in(page: &[u8], offset: u32) -> Option<(u32, u8)> {
    let (_, mode_at, xid_at) = locate_member(offset);
    Some((Field::at(xid_at as usize).read(page).ok()?, *page.get(mode_at as usize)?))
}

/// The page of a member, and where its lock mode and its transaction lie there.
fn locate_member(offset: u32) -> (Key, u32, u32) {
    let (page, index) = Slru::MultiMembers.locate(offset);
    let (group, member) = (index / GROUP_MEMBERS * GROUP_BYTES, index % GROUP_MEMBERS);
    (page, group + member, group + GROUP_MEMBERS + member * 4)
}

/// How many transactions a page of `pg_xact` shows as committed.
pub(crate) fn commits_on(page: &[u8]) -> u32 {
    page.iter().map(|byte| (byte & !(byte >> 1) & 0b0101_0101).count_ones()).sum()
}

/// Gathers one record's entries into one delta for each page.
#[derive(Default)]
pub struct Patches(BTreeMap<Key, Vec<u8>>);

impl Patches {
    pub fn set_outcome(&mut self, xid: u32, outcome: Outcome) {
        let (page, index) = Slru::Xact.locate(xid);
        let bits = (outcome as u8) << (index % OUTCOMES_PER_BYTE * OUTCOME_BITS);
        self.begin(page, OR_BYTE, index / OUTCOMES_PER_BYTE).put_u8(bits);
    }

    pub fn set_offset(&mut self, multi: u32, offset: u32) {
        let (page, index) = Slru::MultiOffsets.locate(multi);
        self.copy(page, index * OFFSET_BYTES, &offset.to_le_bytes());
    }

    pub fn set_member(&mut self, offset: u32, xid: u32, mode: u8) {
        let (page, mode_at, xid_at) = locate_member(offset);
        self.copy(page, mode_at, &[mode]);
        self.copy(page, xid_at, &xid.to_le_bytes());
    }

    pub fn set_commit_time(&mut self, xid: u32, time: i64, origin: u16) {
        let (page, index) = Slru::CommitTimes.locate(xid);
        let entry = [&time.to_le_bytes()[..], &origin.to_le_bytes()].concat();
        self.copy(page, index * COMMIT_TIME_BYTES, &entry);
    }

    pub fn into_changes(self) -> impl Iterator<Item = Change> {
        self.0.into_iter().map(|(key, delta)| Change::Write(key, Value::Delta(delta.into())))
    }

    fn copy(&mut self, page: Key, offset: u32, bytes: &[u8]) {
        let delta = self.begin(page, COPY_BYTES, offset);
        delta.put_u8(bytes.len() as u8);
        delta.put_slice(bytes);
    }

    fn begin(&mut self, page: Key, patch: u8, offset: u32) -> &mut Vec<u8> {
        let delta = self.0.entry(page).or_default();
        delta.put_u8(patch);
        delta.put_u16_le(offset as u16);
        delta
    }
}

/// Applies deltas made by [`Patches`]. An absent page is all zeros.
pub fn replay(base: Option<&[u8]>, deltas: &[(Lsn, Bytes)]) -> Result<Bytes> {
    let mut page = base.map_or_else(|| vec![0; PAGE_BYTES], <[u8]>::to_vec);
    let outside = || Error::damaged("a patch lies outside its status page");
    for (_, delta) in deltas {
        let mut reader = Reader::new(delta);
        while !reader.is_empty() {
            let (patch, offset) = (reader.u8()?, usize::from(reader.u16()?));
            match patch {
                OR_BYTE => *page.get_mut(offset).ok_or_else(outside)? |= reader.u8()?,
                COPY_BYTES => {
                    let length = usize::from(reader.u8()?);
                    let target = page.get_mut(offset..offset + length).ok_or_else(outside)?;
                    target.copy_from_slice(reader.take(length)?);
                }
                _ => return Err(Error::damaged(format_args!("unknown status patch {patch}"))),
            }
        }
    }
    Ok(page.into())
}
