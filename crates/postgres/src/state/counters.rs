//! The numbers that Postgres hands out, and the oldest of them that are still in use.
//!
//! All but the next OID only move forward, around a circle of 32 bits.

use serde::{Deserialize, Serialize};
use silt_base::Key;

use crate::slru::{Segments, Slru};

/// Lower transaction ids have fixed meanings, and are skipped when the counter wraps.
const FIRST_NORMAL_XID: u32 = 3;

/// Whether `number` is ahead of `other` on the circle.
pub fn follows(number: u32, other: u32) -> bool {
    (number.wrapping_sub(other) as i32) > 0
}

fn advance(counter: &mut u32, to: u32) -> bool {
    let moves = follows(to, *counter);
    if moves {
        *counter = to;
    }
    moves
}

/// The next transaction id in the low half, and the number of wraparounds in the high half.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct NextXid(pub u64);

impl NextXid {
    pub fn xid(self) -> u32 {
        self.0 as u32
    }

    /// Notes that `xid` has been handed out.
    pub fn pass(&mut self, xid: u32) {
        if xid >= FIRST_NORMAL_XID {
            self.reach(xid.wrapping_add(1).max(FIRST_NORMAL_XID));
        }
    }

    /// Notes that every id before `xid` has been handed out.
    pub fn reach(&mut self, xid: u32) {
        if xid >= FIRST_NORMAL_XID && follows(xid, self.xid()) {
            self.0 = self.0.saturating_add(xid.wrapping_sub(self.xid()).into());
        }
    }
}

/// The transactions whose commit times may be asked for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CommitTimeSpan {
    pub oldest: u32,
    pub newest: u32,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counters {
    pub next_oid: u32,
    pub next_multi: u32,
    pub next_member: u32,
    pub oldest_xid: u32,
    pub oldest_xid_database: u32,
    pub oldest_multi: u32,
    pub oldest_multi_database: u32,
    /// No checkpoint has this one. It may be earlier than the oldest multixact's first member.
    pub oldest_member: u32,
    /// `None` while commit times are not tracked.
    pub commit_times: Option<CommitTimeSpan>,
}

impl Counters {
    pub fn advance_multi(&mut self, next_multi: u32, next_member: u32) {
        advance(&mut self.next_multi, next_multi);
        advance(&mut self.next_member, next_member);
    }

    pub fn advance_oldest_xid(&mut self, xid: u32, database: u32) {
        if advance(&mut self.oldest_xid, xid) {
            self.oldest_xid_database = database;
        }
    }

    pub fn advance_oldest_multi(&mut self, multi: u32, database: u32) {
        if advance(&mut self.oldest_multi, multi) {
            self.oldest_multi_database = database;
        }
    }

    /// The pages that Postgres reads as it starts, one after another, to clear what follows the
    /// last entry of each. Nearly every transaction changes one of them.
    pub fn last_pages(&self, next_xid: NextXid) -> impl Iterator<Item = Key> + use<> {
        let places = [
            Slru::Xact.locate(next_xid.xid()),
            Slru::MultiOffsets.locate(self.next_multi),
            Slru::MultiMembers.locate(self.next_member),
        ];
        places.into_iter().filter(|(_, index)| *index > 0).map(|(key, _)| key)
    }

    /// The files of `slru` that exist. Deriving them saves a read at every start, and guarantees
    /// Postgres the pages of the next numbers, which it reads before it has written them.
    pub fn segments(&self, slru: Slru, next_xid: NextXid) -> Option<Segments> {
        let (oldest, next) = match slru {
            Slru::Xact => (self.oldest_xid, next_xid.xid()),
            // Truncation keeps the entry before the oldest.
            Slru::MultiOffsets => (self.oldest_multi.saturating_sub(1), self.next_multi),
            Slru::MultiMembers => (self.oldest_member, self.next_member),
            Slru::CommitTimes => (self.commit_times?.oldest, next_xid.xid()),
        };
        Some(slru.segments(oldest, next))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_start_reads_the_last_page_of_each_array_unless_it_is_yet_to_be_begun() {
        let counters = Counters { next_multi: 2049, next_member: 1636, ..Counters::default() };
        let pages = Vec::from_iter(counters.last_pages(NextXid(1 << 32 | 70_000)));
        assert_eq!(pages, [Slru::Xact.key(2), Slru::MultiOffsets.key(1)]);
    }

    #[test]
    fn the_next_id_never_moves_back_and_wraps_into_a_new_epoch() {
        let mut next = NextXid(u64::from(u32::MAX) - 5);
        for stale in [0, 2, u32::MAX - 6, 1 << 31] {
            next.pass(stale);
            assert_eq!(next.xid(), u32::MAX - 5);
        }
        next.pass(u32::MAX);
        assert_eq!(next, NextXid(1 << 32 | 3));
        next.pass(u32::MAX - 1);
        next.pass(9);
        assert_eq!(next, NextXid(1 << 32 | 10));
    }
}
