//! Erased key ranges, cut into disjoint pieces so that one search finds all that cover a key.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use silt_base::{Key, KeyRange, Lsn};

/// An erasure at position `P` hides the versions of its keys that are *below* `P`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Erasures {
    /// By first key. Pieces never overlap.
    pieces: BTreeMap<Key, Piece>,
    /// The positions in all pieces together.
    positions: usize,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Piece {
    last: Key,
    /// Ascending, and never empty.
    positions: Vec<Lsn>,
}

impl Erasures {
    pub fn is_empty(&self) -> bool {
        self.pieces.is_empty()
    }

    /// An estimate of the memory held.
    pub fn weight(&self) -> usize {
        2 * (self.pieces.len() * size_of::<(Key, Piece)>() + self.positions * size_of::<Lsn>())
    }

    pub fn insert(&mut self, range: &KeyRange, position: Lsn) {
        if range.is_empty() {
            return;
        }
        let (first, last) = (*range.start(), *range.end());
        self.split_before(first);
        if let Some(beyond) = successor(last) {
            self.split_before(beyond);
        }
        let mut next = Some(first);
        while let Some(key) = next.filter(|key| *key <= last) {
            let following = self.pieces.range(key..=last).next().map(|(start, _)| *start);
            let piece = self.pieces.entry(key).or_insert_with(|| Piece {
                last: following.and_then(predecessor).unwrap_or(last),
                positions: Vec::new(),
            });
            if let Err(index) = piece.positions.binary_search(&position) {
                piece.positions.insert(index, position);
                self.positions += 1;
            }
            next = successor(piece.last);
        }
    }

    /// Makes sure that no piece holds both `key` and a smaller key.
    fn split_before(&mut self, key: Key) {
        let Some(before) = predecessor(key) else { return };
        if let Some((_, piece)) = self.pieces.range_mut(..key).next_back()
            && piece.last >= key
        {
            let tail = piece.clone();
            piece.last = before;
            self.positions += tail.positions.len();
            self.pieces.insert(key, tail);
        }
    }

    /// Every position at which `key` was erased, ascending.
    pub fn positions(&self, key: Key) -> &[Lsn] {
        match self.pieces.range(..=key).next_back() {
            Some((_, piece)) if piece.last >= key => &piece.positions,
            _ => &[],
        }
    }

    /// The last erasure of `key` at or before `at`.
    pub fn latest(&self, key: Key, at: Lsn) -> Option<Lsn> {
        let positions = self.positions(key);
        positions[..positions.partition_point(|position| *position <= at)].last().copied()
    }

    /// The pieces, in the order of their keys.
    pub fn iter(&self) -> impl Iterator<Item = (KeyRange, &[Lsn])> {
        self.pieces.iter().map(|(first, piece)| (*first..=piece.last, piece.positions.as_slice()))
    }

    pub fn extend(&mut self, other: &Self) {
        for (range, positions) in other.iter() {
            positions.iter().for_each(|position| self.insert(&range, *position));
        }
    }

    /// The part that lies inside `range`.
    pub fn within(&self, range: &KeyRange) -> Self {
        let (first, last) = (*range.start(), *range.end());
        let mut inside = Self::default();
        let overlapping = self.pieces.range(..=last).rev();
        for (start, piece) in overlapping.take_while(|(_, piece)| piece.last >= first) {
            let clipped = Piece { last: piece.last.min(last), positions: piece.positions.clone() };
            inside.positions += clipped.positions.len();
            inside.pieces.insert(first.max(*start), clipped);
        }
        inside
    }
}

/// The next key in order, unless `key` is the last.
pub fn successor(key: Key) -> Option<Key> {
    let (high, low) = pack(key);
    match low == pack(Key::MAX).1 {
        false => Some(unpack(high, low + 1)),
        true => (key != Key::MAX).then(|| unpack(high + 1, 0)),
    }
}

fn predecessor(key: Key) -> Option<Key> {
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
        assert_eq!((predecessor(key), successor(Key::MAX)), (None, None));
        type Fill = fn(&mut Key);
        let steps: [(Fill, Key); 4] = [
            (|key| key.block = u32::MAX, Key { part: 1, ..Key::MIN }),
            (|key| key.part = u8::MAX, Key { object: 1, ..Key::MIN }),
            (|key| key.object = u32::MAX, Key { space: 1, ..Key::MIN }),
            (|key| key.space = u64::MAX, Key { kind: 1, ..Key::MIN }),
        ];
        for (fill, next) in steps {
            fill(&mut key);
            assert_eq!((successor(key), predecessor(next)), (Some(next), Some(key)));
        }
    }

    #[test]
    fn overlapping_ranges_match_a_plain_list() {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let key = |block| Key { block, ..Key::MIN };
        let (mut erasures, mut list) = (Erasures::default(), Vec::new());
        for _ in 0..60 {
            let range = key(random.random_range(0..50))..=key(random.random_range(0..50));
            let position = Lsn(random.random_range(0..100));
            erasures.insert(&range, position);
            list.push((range, position));
            let (window, at) = (key(10)..=key(30), Lsn(random.random_range(0..100)));
            for key in (0..52).map(key) {
                let covering = list.iter().filter(|(range, _)| range.contains(&key));
                let latest = covering.map(|(_, erased)| *erased).filter(|it| *it <= at).max();
                assert_eq!(erasures.latest(key, at), latest);
                let inside = latest.filter(|_| window.contains(&key));
                assert_eq!(erasures.within(&window).latest(key, at), inside);
            }
        }
    }
}
