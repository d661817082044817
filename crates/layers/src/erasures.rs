//! Erased key ranges, each held once however they overlap, and the search for those over a key.

use std::collections::BTreeMap;

use foldhash::HashMap;
use serde::{Deserialize, Serialize};
use silt_base::{Key, KeyRange, Lsn};

/// The bits in each of the two digits of [`pack`].
const DIGIT_BITS: u32 = 72;
/// What a group costs beyond its members, in a table that is half full.
const GROUP_WEIGHT: usize = 2 * size_of::<(Key, Group)>();

/// It hides the versions of the keys `first..=last` that are *below* `position`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Erasure {
    pub first: Key,
    pub last: Key,
    pub position: Lsn,
}

/// A centred interval tree over the bits of keys.
///
/// A range's *height* is the number of low bits that its ends do not share. Ranges of one height
/// with the same high bits form a group, so at each height only one group can cover a key. Postgres
/// erases at a handful of heights: the end of a fork, a relation, a database.
#[derive(Debug, Default)]
pub struct Erasures {
    /// By height, and then by the high bits.
    groups: BTreeMap<u32, HashMap<Key, Group>>,
    weight: usize,
}

/// In the order of their positions. All members cover the key in the middle of the group, so any
/// of them together cover all from their lowest key to their highest.
#[derive(Debug, Default)]
struct Group(Vec<Member>);

/// As in a Fenwick tree, a member sums up those from [`summary_start`] to itself.
#[derive(Debug)]
struct Member {
    erasure: Erasure,
    /// The indexes of the two of those that reach furthest.
    lowest: u32,
    highest: u32,
}

/// Gathers erasures, and joins the parts into which layers have cut them. To be joined, the parts
/// at one position must come one after another, in the order of their keys.
#[derive(Default)]
pub struct Gathered {
    erasures: Vec<Erasure>,
    /// The index of the last at each position.
    last_at: HashMap<Lsn, usize>,
}

impl Erasure {
    pub fn range(&self) -> KeyRange {
        self.first..=self.last
    }
}

impl Erasures {
    pub fn is_empty(&self) -> bool {
        self.groups.is_empty()
    }

    /// An estimate of the memory held.
    pub fn weight(&self) -> usize {
        self.weight
    }

    /// Erasures must come in the order of their positions.
    pub fn insert(&mut self, range: &KeyRange, position: Lsn) {
        if range.is_empty() {
            return;
        }
        let (first, last) = (*range.start(), *range.end());
        let height = height(first, last);
        let groups = self.groups.entry(height).or_default();
        let group = groups.entry(high_bits(first, height)).or_insert_with(|| {
            self.weight += GROUP_WEIGHT;
            Group::default()
        });
        let capacity = group.0.capacity();
        group.push(Erasure { first, last, position });
        self.weight += (group.0.capacity() - capacity) * size_of::<Member>();
    }

    /// The last erasure of `key` at or before `at`.
    pub fn latest(&self, key: Key, at: Lsn) -> Option<Lsn> {
        let heights = self.groups.iter();
        let groups = heights.filter_map(|(height, groups)| groups.get(&high_bits(key, *height)));
        groups.filter_map(|group| group.latest(key, at)).max()
    }

    /// In no order.
    pub fn iter(&self) -> impl Iterator<Item = Erasure> {
        let groups = self.groups.values().flat_map(|groups| groups.values());
        groups.flat_map(|group| &group.0).map(|member| member.erasure)
    }

    /// By first key, then by last key, then by position.
    pub fn sorted(&self) -> Vec<Erasure> {
        let mut erasures = Vec::from_iter(self.iter());
        erasures.sort_unstable();
        erasures
    }
}

impl From<Vec<Erasure>> for Erasures {
    fn from(mut list: Vec<Erasure>) -> Self {
        list.sort_unstable_by_key(|erasure| erasure.position);
        let mut erasures = Self::default();
        list.into_iter().for_each(|erasure| erasures.insert(&erasure.range(), erasure.position));
        erasures
    }
}

impl Group {
    fn push(&mut self, erasure: Erasure) {
        let members = &mut self.0;
        assert!(members.last().is_none_or(|last| last.erasure.position <= erasure.position));
        let index = members.len();
        if index == 0 {
            // Most groups never get a second member.
            members.reserve_exact(1);
        }
        members.push(Member { erasure, lowest: index as u32, highest: index as u32 });
        let mut end = index;
        while end > summary_start(index) {
            let (own, part) = (&members[index], &members[end - 1]);
            let erasure = |index: &u32| &members[*index as usize].erasure;
            let lowest = std::cmp::min_by_key(own.lowest, part.lowest, |it| erasure(it).first);
            let highest = std::cmp::max_by_key(own.highest, part.highest, |it| erasure(it).last);
            (members[index].lowest, members[index].highest) = (lowest, highest);
            end = summary_start(end - 1);
        }
    }

    fn latest(&self, key: Key, at: Lsn) -> Option<Lsn> {
        let mut end = self.0.partition_point(|member| member.erasure.position <= at);
        while let Some(index) = end.checked_sub(1) {
            let Member { erasure, lowest, highest } = self.0[index];
            if erasure.range().contains(&key) {
                return Some(erasure.position);
            }
            let summary =
                self.0[lowest as usize].erasure.first..=self.0[highest as usize].erasure.last;
            end = if summary.contains(&key) { index } else { summary_start(index) };
        }
        None
    }
}

impl Gathered {
    pub fn add(&mut self, part: Erasure) {
        let before = self.last_at.get(&part.position).map(|index| &mut self.erasures[*index]);
        let reach = |before: &Erasure| before.first..=before.last.successor().unwrap_or(Key::MAX);
        match before.filter(|before| reach(before).contains(&part.first)) {
            Some(before) => before.last = before.last.max(part.last),
            None => {
                self.last_at.insert(part.position, self.erasures.len());
                self.erasures.push(part);
            }
        }
    }

    pub fn finish(self) -> Vec<Erasure> {
        self.erasures
    }
}

fn summary_start(index: usize) -> usize {
    index & (index + 1)
}

fn height(first: Key, last: Key) -> u32 {
    let (first, last) = (pack(first), pack(last));
    match (first.0 ^ last.0).checked_ilog2() {
        Some(bit) => DIGIT_BITS + bit + 1,
        None => (first.1 ^ last.1).checked_ilog2().map_or(0, |bit| bit + 1),
    }
}

/// `key` with its lowest `height` bits cleared.
fn high_bits(key: Key, height: u32) -> Key {
    let (high, low) = pack(key);
    match height.checked_sub(DIGIT_BITS) {
        Some(bits) => unpack(high >> bits << bits, 0),
        None => unpack(high, low >> height << height),
    }
}

pub fn predecessor(key: Key) -> Option<Key> {
    let (high, low) = pack(key);
    match low.checked_sub(1) {
        Some(low) => Some(unpack(high, low)),
        None => Some(unpack(high.checked_sub(1)?, pack(Key::MAX).1)),
    }
}

/// A key as a number of two digits that sorts as the key does.
fn pack(key: Key) -> (u128, u128) {
    let high = u128::from(key.kind) << 64 | u128::from(key.space);
    (high, u128::from(key.object) << 40 | u128::from(key.part) << 32 | u128::from(key.block))
}

fn unpack(high: u128, low: u128) -> Key {
    let (kind, space) = ((high >> 64) as u8, high as u64);
    Key { kind, space, object: (low >> 40) as u32, part: (low >> 32) as u8, block: low as u32 }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn neighbours_carry_across_every_field() {
        let mut key = Key::MIN;
        assert_eq!((predecessor(key), Key::MAX.successor()), (None, None));
        type Fill = fn(&mut Key);
        let steps: [(Fill, Key); 4] = [
            (|key| key.block = u32::MAX, Key { part: 1, ..Key::MIN }),
            (|key| key.part = u8::MAX, Key { object: 1, ..Key::MIN }),
            (|key| key.object = u32::MAX, Key { space: 1, ..Key::MIN }),
            (|key| key.space = u64::MAX, Key { kind: 1, ..Key::MIN }),
        ];
        for (fill, next) in steps {
            fill(&mut key);
            assert_eq!((key.successor(), predecessor(next)), (Some(next), Some(key)));
        }
    }

    #[test]
    fn overlapping_ranges_match_a_plain_list() {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let mut keys = Vec::from_iter((0..40).map(|block| Key { block, ..Key::MIN }));
        let far = [Key { object: 3, ..Key::MIN }, Key { space: 1, ..Key::MIN }, Key::MAX];
        keys.extend(far.into_iter().flat_map(|key| [predecessor(key).unwrap(), key]));
        let (mut erasures, mut list) = (Erasures::default(), Vec::new());
        for step in 0..600 {
            let [first, last] = [(); 2].map(|()| keys[random.random_range(0..keys.len())]);
            erasures.insert(&(first..=last), Lsn(step / 2));
            list.push((first..=last, Lsn(step / 2)));
            let at = Lsn(random.random_range(0..=step));
            for key in &keys {
                let covering = list.iter().filter(|(range, _)| range.contains(key));
                let latest = covering.map(|(_, erased)| *erased).filter(|it| *it <= at).max();
                assert_eq!(erasures.latest(*key, at), latest);
            }
        }
    }
}
