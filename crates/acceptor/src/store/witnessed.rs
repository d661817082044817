//! The marks of peers that clients have shown.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use silt_base::NodeName;
use silt_consensus::DiskWatermark;

use super::identity::is_same_stretch;

/// Peers are never forgotten, so the list needs a limit.
const PEERS_MAX: usize = 4096;
/// A mark is dropped once this many later stretches of its disk have been shown.
const STRETCHES_MAX: usize = 16;
/// Room for two disks of a node, since the sequence of a former one may be far ahead of the date.
const MARKS_MAX: usize = 2 * STRETCHES_MAX;
/// So a mark before a pause is kept for at least four seconds, in which its owner asks eight times.
const PAUSE_MIN: Duration = Duration::from_millis(250);
const PAUSES_MAX: usize = 16;

/// The highest mark of each of a node's latest stretches. The highest of all would not do: a disk
/// that has gone back jumps over what it lost, and a client may show its new marks before it asks.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Witnessed {
    /// The highest, which may be of a former incarnation.
    latest: BTreeMap<NodeName, DiskWatermark>,
    /// In rising order, and below `latest`.
    earlier: BTreeMap<NodeName, Vec<DiskWatermark>>,
}

impl Witnessed {
    pub fn is_empty(&self) -> bool {
        self.latest.is_empty()
    }

    /// In rising order.
    pub fn of(&self, node: NodeName) -> impl Iterator<Item = DiskWatermark> {
        self.earlier.get(&node).into_iter().flatten().chain(self.latest.get(&node)).copied()
    }

    /// The mark that goes if `mark` is news.
    pub fn replaced_by(&self, mark: DiskWatermark) -> Option<DiskWatermark> {
        self.of(mark.member.node).find(|&known| are_alike(known, mark))
    }

    /// Returns whether `mark` was news.
    pub fn note(&mut self, mark: DiskWatermark) -> bool {
        let node = mark.member.node;
        let is_alike = |known: &DiskWatermark| are_alike(*known, mark);
        let is_known = self.of(node).any(|it| is_alike(&it) && it.sequence >= mark.sequence);
        if is_known || self.latest.len() >= PEERS_MAX && !self.latest.contains_key(&node) {
            return false;
        }
        let mut marks = Vec::from_iter(self.of(node).filter(|it| !is_alike(it)).chain([mark]));
        marks.sort_by_key(|it| it.sequence);
        let is_of_the_disk = |it: &DiskWatermark| it.member == mark.member;
        let is_disk_over = marks.iter().filter(|it| is_of_the_disk(it)).count() > STRETCHES_MAX;
        if is_disk_over || marks.len() > MARKS_MAX {
            // The lowest of this disk if it has too many, and otherwise the lowest of the others.
            let lowest = marks.iter().position(|it| is_of_the_disk(it) == is_disk_over);
            marks.remove(lowest.expect("one disk cannot fill the list"));
        }
        let is_kept = marks.contains(&mark);
        self.latest.extend(marks.pop().map(|latest| (node, latest)));
        self.earlier.insert(node, marks);
        is_kept
    }
}

fn are_alike(one: DiskWatermark, other: DiskWatermark) -> bool {
    one.member == other.member && is_same_stretch(one.sequence, other.sequence)
}

/// The marks that were replaced after a pause in the news of their node, as when this one was cut
/// off. A restore without a jump may hide in a pause, and only the owner of the mark can tell.
///
/// Has no node that [`Witnessed`] lacks, and is not stored.
#[derive(Default)]
pub struct Pauses {
    last_news: BTreeMap<NodeName, Instant>,
    /// The oldest first.
    marks: BTreeMap<NodeName, VecDeque<DiskWatermark>>,
}

impl Pauses {
    pub fn marks_of(&self, node: NodeName) -> impl Iterator<Item = DiskWatermark> {
        self.marks.get(&node).into_iter().flatten().copied()
    }

    pub fn note_news(&mut self, node: NodeName, replaced: Option<DiskWatermark>, now: Instant) {
        let is_after_pause =
            self.last_news.insert(node, now).is_none_or(|it| it + PAUSE_MIN <= now);
        if let Some(replaced) = replaced.filter(|_| is_after_pause) {
            let marks = self.marks.entry(node).or_default();
            if marks.len() == PAUSES_MAX {
                marks.pop_front();
            }
            marks.push_back(replaced);
        }
    }
}

#[cfg(test)]
mod tests {
    use silt_base::{Incarnation, Member};

    use super::*;

    #[test]
    fn the_highest_marks_of_the_latest_stretches_are_kept_in_whatever_order_they_come() {
        let member = Member { node: "a".parse().unwrap(), incarnation: Incarnation(1) };
        let mark = |stretch: u64, record| DiskWatermark {
            member,
            sequence: (stretch << 32) + record,
            proof: 0,
        };
        let shown = (0..20).flat_map(|stretch| [mark(stretch, 1), mark(stretch, 2)]);
        for shown in [Vec::from_iter(shown.clone()), Vec::from_iter(shown.rev())] {
            let mut witnessed = Witnessed::default();
            shown.iter().for_each(|&mark| _ = witnessed.note(mark));
            assert!(witnessed.of(member.node).eq((4..20).map(|stretch| mark(stretch, 2))));
            assert!(!shown.iter().any(|&mark| witnessed.note(mark)));
        }
    }

    #[test]
    fn former_disks_with_higher_sequences_leave_room_for_the_present_one() {
        let node = "a".parse().unwrap();
        let mut witnessed = Witnessed::default();
        for disk in [3_u64, 4, 2, 1] {
            let member = Member { node, incarnation: Incarnation(disk.into()) };
            let first = disk << 40;
            let mark = |stretch: u64| DiskWatermark {
                member,
                sequence: first + (stretch << 32),
                proof: 0,
            };
            (0..20).for_each(|stretch| _ = witnessed.note(mark(stretch)));
            assert!(witnessed.of(node).filter(|it| it.member == member).eq((4..20).map(mark)));
            assert!(witnessed.of(node).count() <= MARKS_MAX);
        }
    }
}
