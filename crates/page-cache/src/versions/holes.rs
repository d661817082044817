//! The slots that take no disk. As ranges, they need no more memory than the slots between them.

use std::collections::BTreeMap;

#[derive(Default)]
pub struct Holes {
    /// The end of each range, by its start. No two touch.
    ranges: BTreeMap<u32, u32>,
    count: u32,
}

impl Holes {
    pub fn count(&self) -> u32 {
        self.count
    }

    /// `slot` is no hole yet.
    pub fn add(&mut self, slot: u32) {
        let end = self.ranges.remove(&(slot + 1)).unwrap_or(slot + 1);
        let before = self.ranges.range(..slot).next_back().filter(|(_, end)| **end == slot);
        self.ranges.insert(before.map_or(slot, |(start, _)| *start), end);
        self.count += 1;
    }

    /// Removes the lowest.
    pub fn take(&mut self) -> Option<u32> {
        let (slot, end) = self.ranges.pop_first()?;
        self.ranges.extend((slot + 1 < end).then_some((slot + 1, end)));
        self.count -= 1;
        Some(slot)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn neighbours_join_and_each_slot_comes_back_once() {
        let mut holes = Holes::default();
        [5, 3, 9, 4, 6, 2].into_iter().for_each(|slot| holes.add(slot));
        assert_eq!((holes.count(), holes.ranges.len()), (6, 2));
        assert!(std::iter::from_fn(|| holes.take()).eq([2, 3, 4, 5, 6, 9]));
    }
}
