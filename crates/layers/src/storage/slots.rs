//! Which chunk each slot of the disk cache holds, and which slot to reuse next.
//!
//! Eviction is first in, first out, with a second chance for a chunk that was read. Pinned
//! chunks stay out of that queue, so a disk that is full of them makes no eviction slower.

use std::collections::VecDeque;
use std::ops::Range;

use foldhash::HashMap;

use super::labels::ChunkName;
use crate::format::LayerId;

/// The memory that a slot takes here.
pub const BYTES_PER_SLOT: u64 = (size_of::<Slot>() + 2 * size_of::<u32>()) as u64;
const NO_SLOT: u32 = u32::MAX;

/// Invariant: a slot is in `queue` at most once, and is there if it holds a chunk with no pin.
#[derive(Default)]
pub struct Slots {
    capacity: usize,
    slots: Vec<Slot>,
    /// Only layers that have a chunk here, or a pin.
    layers: HashMap<LayerId, LayerSlots>,
    free: Vec<usize>,
    queue: VecDeque<u32>,
    /// The pinned chunks, whether they are here yet or not.
    pinned: u64,
    /// How many chunks have left although they were pinned, as damaged ones do.
    pinned_losses: u64,
}

#[derive(Clone, Copy, Default)]
struct Slot {
    /// `None` while the slot is free or being filled.
    layer: Option<LayerId>,
    number: u32,
    was_read: bool,
    is_queued: bool,
}

#[derive(Default)]
struct LayerSlots {
    by_number: Vec<u32>,
    filled: u32,
    /// Each range of chunks that is pinned, and how often. Ranges of different shards may overlap.
    pins: Vec<(Range<u64>, u32)>,
}

impl LayerSlots {
    fn is_pinned(&self, number: u64) -> bool {
        self.pins.iter().any(|(numbers, _)| numbers.contains(&number))
    }

    fn unpinned(&self, numbers: &Range<u64>) -> impl Iterator<Item = u64> {
        numbers.clone().filter(|number| !self.is_pinned(*number))
    }
}

impl Slots {
    pub fn capacity(&self) -> usize {
        self.capacity
    }

    /// How many slots the file has.
    pub fn allocated(&self) -> usize {
        self.slots.len()
    }

    pub fn pinned(&self) -> u64 {
        self.pinned
    }

    pub fn pinned_losses(&self) -> u64 {
        self.pinned_losses
    }

    /// Adds a slot as an earlier process left it.
    pub fn restore(&mut self, label: Option<ChunkName>) {
        self.slots.push(Slot::default());
        self.give_back(self.slots.len() - 1, label);
    }

    /// The pinned chunks in slot `first` and beyond.
    pub fn pinned_from(&self, first: usize) -> impl Iterator<Item = (usize, ChunkName)> {
        self.slots.iter().enumerate().skip(first).filter_map(|(index, slot)| {
            let name = (slot.layer?, slot.number.into());
            self.is_pinned(name).then_some((index, name))
        })
    }

    /// Returns whether slots were dropped. A pin does not prevent that.
    pub fn resize(&mut self, capacity: usize) -> bool {
        self.capacity = capacity.min(NO_SLOT as usize);
        if self.slots.len() <= capacity {
            return false;
        }
        (capacity..self.slots.len()).for_each(|slot| self.empty(slot));
        self.slots.truncate(capacity);
        self.free.retain(|slot| *slot < capacity);
        self.queue.retain(|slot| (*slot as usize) < capacity);
        true
    }

    /// This does not count as a use.
    pub fn slot_of(&self, (layer, number): ChunkName) -> Option<usize> {
        let slot = *self.layers.get(&layer)?.by_number.get(number as usize)?;
        (slot != NO_SLOT).then_some(slot as usize)
    }

    pub fn find(&mut self, name: ChunkName) -> Option<usize> {
        let slot = self.slot_of(name)?;
        self.slots[slot].was_read = true;
        Some(slot)
    }

    pub fn is_pinned(&self, (layer, number): ChunkName) -> bool {
        self.layers.get(&layer).is_some_and(|layer| layer.is_pinned(number))
    }

    /// How many of these chunks of a layer are here.
    pub fn count_of(&self, layer: LayerId, numbers: &Range<u64>) -> u64 {
        let slots = self.layers.get(&layer).map_or(&[][..], |it| &it.by_number);
        let within = |number: u64| slots.len().min(number as usize);
        let slots = &slots[within(numbers.start)..within(numbers.end)];
        slots.iter().filter(|slot| **slot != NO_SLOT).count() as u64
    }

    pub fn names_of(&self, layer: LayerId) -> Vec<ChunkName> {
        let slots = self.layers.get(&layer).into_iter().flat_map(|it| &it.by_number);
        (0..).zip(slots).filter(|(_, slot)| **slot != NO_SLOT).map(|(it, _)| (layer, it)).collect()
    }

    /// Empties the slot that holds `name`, which is then the caller's alone.
    pub fn take(&mut self, name: ChunkName) -> Option<usize> {
        self.slot_of(name).inspect(|&slot| self.empty(slot))
    }

    /// A slot that is the caller's alone.
    pub fn vacate(&mut self) -> Option<usize> {
        if let Some(slot) = self.free.pop() {
            return Some(slot);
        }
        if self.slots.len() < self.capacity {
            self.slots.push(Slot::default());
            return Some(self.slots.len() - 1);
        }
        loop {
            let next = self.queue.pop_front()? as usize;
            let slot = &mut self.slots[next];
            slot.is_queued = false;
            if slot.layer.is_none_or(|layer| self.layers[&layer].is_pinned(slot.number.into())) {
                continue;
            }
            if !std::mem::take(&mut slot.was_read) {
                self.empty(next);
                return Some(next);
            }
            self.enqueue(next);
        }
    }

    /// Ends the caller's use of a slot, which now `holds` a chunk or nothing.
    pub fn give_back(&mut self, slot: usize, holds: Option<ChunkName>) {
        let Some((id, number)) = holds.filter(|name| self.slot_of(*name).is_none()) else {
            return self.free.push(slot);
        };
        let layer = self.layers.entry(id).or_default();
        layer.by_number.resize(layer.by_number.len().max(number as usize + 1), NO_SLOT);
        layer.by_number[number as usize] = slot as u32;
        layer.filled += 1;
        self.slots[slot] =
            Slot { layer: Some(id), number: number as u32, was_read: false, ..self.slots[slot] };
        if !layer.is_pinned(number) {
            self.enqueue(slot);
        }
    }

    pub fn pin(&mut self, id: LayerId, numbers: &Range<u64>) {
        let layer = self.layers.entry(id).or_default();
        if let Some((_, count)) = layer.pins.iter_mut().find(|(other, _)| other == numbers) {
            *count += 1;
        } else {
            self.pinned += layer.unpinned(numbers).count() as u64;
            layer.pins.reserve_exact(1);
            layer.pins.push((numbers.clone(), 1));
        }
    }

    pub fn unpin(&mut self, id: LayerId, numbers: &Range<u64>) {
        let layer = self.layers.get_mut(&id).expect("a pinned layer is listed");
        let place = layer.pins.iter().position(|(other, _)| other == numbers);
        let place = place.expect("a pin is listed");
        layer.pins[place].1 -= 1;
        if layer.pins[place].1 > 0 {
            return;
        }
        layer.pins.swap_remove(place);
        for number in Vec::from_iter(layer.unpinned(numbers)) {
            self.pinned -= 1;
            self.slot_of((id, number)).into_iter().for_each(|slot| self.enqueue(slot));
        }
        self.drop_if_unused(id);
    }

    fn enqueue(&mut self, slot: usize) {
        if !std::mem::replace(&mut self.slots[slot].is_queued, true) {
            self.queue.push_back(slot as u32);
        }
    }

    fn empty(&mut self, slot: usize) {
        let Some(id) = self.slots[slot].layer.take() else { return };
        let layer = self.layers.get_mut(&id).expect("a cached layer is listed");
        layer.by_number[self.slots[slot].number as usize] = NO_SLOT;
        layer.filled -= 1;
        self.pinned_losses += u64::from(layer.is_pinned(self.slots[slot].number.into()));
        self.drop_if_unused(id);
    }

    fn drop_if_unused(&mut self, id: LayerId) {
        if matches!(&self.layers[&id], LayerSlots { filled: 0, pins, .. } if pins.is_empty()) {
            self.layers.remove(&id);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use rand::rngs::SmallRng;
    use rand::{RngCore, SeedableRng};

    use super::*;

    #[test]
    fn eviction_takes_no_pinned_chunk_and_finds_any_other() {
        const CHUNKS: u64 = 8;
        let mut random = SmallRng::seed_from_u64(1);
        let (mut slots, mut pins) = (Slots::default(), Vec::<(LayerId, Range<u64>)>::new());
        let mut model = std::collections::HashMap::<usize, ChunkName>::new();
        for _ in 0..20_000 {
            let mut below = |limit: u64| random.next_u64() % limit;
            let name @ (layer, _) = (LayerId([below(6) as u8; 16]), below(CHUNKS));
            let known = model.iter().find(|(_, it)| **it == name).map(|(slot, _)| *slot);
            assert_eq!(slots.find(name), known);
            let chunks = pins.iter().flat_map(|(layer, it)| it.clone().map(|it| (*layer, it)));
            let pinned = HashSet::<ChunkName>::from_iter(chunks);
            assert_eq!(slots.pinned(), pinned.len() as u64);
            match below(20) {
                0 => {
                    slots.resize(below(40) as usize);
                    model.retain(|slot, _| *slot < slots.capacity());
                }
                1 if pins.len() < 8 => {
                    pins.push((layer, below(name.1 + 1)..name.1 + 1));
                    slots.pin(layer, &pins[pins.len() - 1].1);
                }
                2 if !pins.is_empty() => {
                    let (layer, numbers) = pins.swap_remove(below(pins.len() as u64) as usize);
                    slots.unpin(layer, &numbers);
                }
                3 if known.is_some() => {
                    let slot = slots.take(name).unwrap();
                    slots.give_back(slot, None);
                    model.remove(&slot);
                }
                _ if known.is_some() => {}
                _ => match slots.vacate() {
                    Some(slot) => {
                        assert!(model.insert(slot, name).is_none_or(|it| !pinned.contains(&it)));
                        slots.give_back(slot, Some(name));
                    }
                    None => {
                        let unevictable = model.values().filter(|it| pinned.contains(it));
                        assert_eq!(unevictable.count(), slots.capacity());
                    }
                },
            }
        }
    }
}
