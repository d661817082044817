//! A timeline's logical replication slots, and how much WAL they hold.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use silt_base::{Key, KeyRange, Lsn};

use super::Item;
use crate::key;
use crate::wal::effect::SlotState;

/// Bounds what one record makes ingest write. The library lets Postgres make no more.
pub const SLOTS_MAX: usize = 20;
/// No slot holds more WAL than this, whatever Postgres's `max_slot_wal_keep_size` is.
const HELD_WAL_BYTES_MAX: u64 = 64 << 30;

/// Absent until the first slot is made.
///
/// A timeline inherits its parent's value, so a slot counts only if it was saved after the timeline began.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Slots {
    pub by_name: BTreeMap<String, Slot>,
    /// No mapping of a rewritten catalog is stored before this. `None` if none is stored at all.
    pub first_mapping: Option<Lsn>,
    /// The end of the last record whose mappings were stored.
    pub last_mapping: Lsn,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Slot {
    /// Postgres's file.
    #[serde(with = "serde_bytes")]
    pub state: Vec<u8>,
    /// The end of the record that had that file.
    pub saved_at: Lsn,
    pub is_persistent: bool,
    /// It will read no WAL before this. `None` if Postgres has invalidated it.
    pub holds_from: Option<Lsn>,
    /// Unique among the slots, and below [`SLOTS_MAX`]. It names the key of the slot's snapshot.
    pub number: u32,
    /// The LSN of that snapshot, if one is stored.
    pub snapshot_at: Option<Lsn>,
}

impl Item for Slots {
    const KEY: Key = Key { kind: key::SLOTS, ..Key::MIN };
}

impl Slot {
    pub fn snapshot_key(&self) -> Key {
        Key { object: 1, block: self.number, ..Slots::KEY }
    }
}

impl Slots {
    /// Takes the state in a record that ends at `end`. `None` if there is no room for a new slot.
    pub fn save(&mut self, state: &SlotState, end: Lsn) -> Option<&mut Slot> {
        let earlier = self.by_name.get(state.name);
        let is_free = |number: &u32| self.by_name.values().all(|it| it.number != *number);
        let number = earlier.map(|it| it.number).or_else(|| (0..SLOTS_MAX as u32).find(is_free))?;
        let holds_from = match state.restart_lsn {
            _ if state.is_invalidated => None,
            // Postgres saves a new slot before it reserves WAL for it, so no upload can come between.
            Lsn::ZERO => earlier.map_or(Some(end), |it| it.holds_from),
            restart_lsn => Some(restart_lsn.min(end)),
        };
        let slot = Slot {
            state: state.file.into(),
            saved_at: end,
            is_persistent: state.is_persistent,
            holds_from,
            number,
            snapshot_at: earlier.and_then(|it| it.snapshot_at),
        };
        Some(self.by_name.entry(state.name.into()).insert_entry(slot).into_mut())
    }

    /// The first WAL that a slot may still read, of those that were saved after `start`, as of `at`.
    pub fn wal_needed_from(&self, start: Lsn, at: Lsn) -> Option<Lsn> {
        let own = self.by_name.values().filter(|slot| slot.saved_at > start);
        let oldest = own.filter_map(|slot| slot.holds_from).min()?;
        Some(oldest.max(start).max(Lsn(at.0.saturating_sub(HELD_WAL_BYTES_MAX))))
    }

    /// The key of the mappings in the record that ends at `end`.
    pub fn mapping_key(end: Lsn) -> Key {
        Key { space: end.0, ..Self::KEY }
    }

    /// The keys of all that are stored.
    pub fn mappings(&self) -> Option<KeyRange> {
        Some(Self::mapping_key(self.first_mapping?)..=Self::mapping_key(self.last_mapping))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn state(name: &str, restart_lsn: u64) -> SlotState<'_> {
        let restart_lsn = Lsn(restart_lsn);
        SlotState { file: &[], name, is_persistent: true, restart_lsn, is_invalidated: false }
    }

    #[test]
    fn wal_is_held_from_before_a_slot_reserves_it_and_for_no_fork() {
        let mut slots = Slots::default();
        let needed = |slots: &Slots, start| slots.wal_needed_from(Lsn(start), Lsn(900));
        slots.save(&state("feed", 0), Lsn(100));
        slots.save(&state("feed", 0), Lsn(200));
        assert_eq!(needed(&slots, 50), Some(Lsn(100)));
        slots.save(&state("other", 400), Lsn(450));
        slots.save(&state("feed", 300), Lsn(500));
        assert_eq!([needed(&slots, 50), needed(&slots, 500)], [Some(Lsn(300)), None]);
        slots.save(&SlotState { is_invalidated: true, ..state("feed", 0) }, Lsn(600));
        assert_eq!(needed(&slots, 50), Some(Lsn(400)));
    }

    #[test]
    fn slots_are_limited_in_number_and_in_the_wal_that_they_hold() {
        let mut slots = Slots::default();
        let names = (0..SLOTS_MAX + 5).map(|it| format!("s{it}"));
        let saved = names.filter(|name| slots.save(&state(name, 80), Lsn(90)).is_some());
        assert_eq!(saved.count(), SLOTS_MAX);
        slots.by_name.remove("s7");
        assert_eq!(slots.save(&state("new", 80), Lsn(90)).unwrap().number, 7);
        assert_eq!(slots.wal_needed_from(Lsn(50), Lsn(100 << 30)), Some(Lsn(36 << 30)));
    }
}
