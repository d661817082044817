//! Catches an acceptor that comes back with an old copy of its disk.
//!
//! Each reply says how far the acceptor's journal is durable. Clients repeat these marks to all
//! members, and acceptors report their own to the catalog. A disk that is shown a mark of its own
//! that it does not contain has lost what it promised, and must become a new incarnation.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use silt_base::Member;

/// Evidence that a member's journal was once durable up to `sequence`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskWatermark {
    pub member: Member,
    pub sequence: u64,
    /// Made and checked by acceptors alone, so that no client can forge a mark.
    pub proof: u64,
}

/// The highest mark seen of each member.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Marks(BTreeMap<Member, DiskWatermark>);

impl Marks {
    pub fn note(&mut self, mark: DiskWatermark) {
        let highest = self.0.entry(mark.member).or_insert(mark);
        if mark.sequence > highest.sequence {
            *highest = mark;
        }
    }

    pub fn of(&self, member: Member) -> Option<DiskWatermark> {
        self.0.get(&member).copied()
    }

    pub fn iter(&self) -> impl Iterator<Item = DiskWatermark> {
        self.0.values().copied()
    }
}

/// How one run of an acceptor found its journal.
///
/// Numbering resumes from the wall clock, not from the last record. That leaves a gap which this
/// disk never used, so new records cannot hide a rollback from a witness that turns up late.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Boot {
    member: Member,
    recovered: u64,
    resumed: u64,
}

impl Boot {
    /// `recovered` is the sequence of the journal's last record.
    pub fn new(member: Member, recovered: u64, unix_nanoseconds: u64) -> Self {
        Self { member, recovered, resumed: unix_nanoseconds.max(recovered + 1) }
    }

    /// The sequence of this run's first record.
    pub fn first_sequence(&self) -> u64 {
        self.resumed
    }

    /// Whether `mark` proves that this disk, now durable up to `durable`, is an old copy.
    pub fn is_exposed_by(&self, mark: DiskWatermark, durable: u64) -> bool {
        let in_gap = self.recovered < mark.sequence && mark.sequence < self.resumed;
        mark.member == self.member && (in_gap || mark.sequence > durable)
    }
}

#[cfg(test)]
mod tests {
    use silt_base::Incarnation;

    use super::*;

    #[test]
    fn new_records_do_not_hide_a_rollback() {
        let member = Member { node: "a".parse().unwrap(), incarnation: Incarnation(1) };
        let boot = Boot::new(member, 10, 1000);
        let exposed =
            |sequence| boot.is_exposed_by(DiskWatermark { member, sequence, proof: 0 }, 1005);
        assert_eq!(
            [10, 11, 999, 1000, 1005, 1006].map(exposed),
            [false, true, true, false, false, true]
        );

        let earlier_life = Member { incarnation: Incarnation(0), ..member };
        assert!(
            !boot.is_exposed_by(
                DiskWatermark { member: earlier_life, sequence: 11, proof: 0 },
                1005
            )
        );
    }
}
