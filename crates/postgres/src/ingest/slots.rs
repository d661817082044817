//! Stores what logical decoding keeps in files: slots, their snapshots, and the mappings by which it
//! follows a catalog's rows through `VACUUM FULL`. These records are rare, so each reads the store.

use bytes::Bytes;
use silt_base::{Lsn, Result, Value};

use super::{Before, Output};
use crate::Store;
use crate::state::{self, Item, Slots};
use crate::wal::effect::{Effect, SlotRecord};
use crate::wal::operation::{heap, heap2};
use crate::wal::record::{Manager, Record};

/// Whether [`apply`] has anything to do.
pub fn concerns(record: &Record, effect: &Effect) -> bool {
    matches!(effect, Effect::Slot(_))
        || record.manager == Manager::Heap2
            && record.operation & heap::MASK == heap2::LOGICAL_REWRITE
}

/// Applies the record that ends at `end`.
pub async fn apply(
    record: &Record<'_>,
    effect: &Effect<'_>,
    end: Lsn,
    before: &Before<'_, impl Store>,
    output: &mut Output,
) -> Result<()> {
    let stored = state::read_if_present::<Slots>(before.store, before.at).await?;
    let mut slots = stored.unwrap_or_default();
    match effect {
        Effect::Slot(SlotRecord::Saved { state, snapshot }) => {
            // A checkpoint may have deleted the snapshot just as another process saved the slot. The
            // stored one then stays.
            if let Some(slot) = slots.save(state, end)
                && !snapshot.is_empty()
                && slot.snapshot_at.replace(state.restart_lsn) != Some(state.restart_lsn)
            {
                output.write(slot.snapshot_key(), Value::Image(Bytes::copy_from_slice(snapshot)));
            }
        }
        Effect::Slot(SlotRecord::Dropped { name }) => {
            if let Some(slot) = slots.by_name.remove(*name).filter(|it| it.snapshot_at.is_some()) {
                output.write(slot.snapshot_key(), Value::Image(Bytes::new()));
            }
        }
        _ if slots.by_name.is_empty() => return Ok(()),
        _ => {
            let value = [&record.xid.to_le_bytes(), record.main].concat();
            output.write(Slots::mapping_key(end), Value::Image(value.into()));
            (slots.first_mapping, slots.last_mapping) = (slots.first_mapping.or(Some(end)), end);
        }
    }
    if matches!(effect, Effect::Slot(_)) {
        erase_passed_mappings(&mut slots, end, output);
    }
    output.write(Slots::KEY, Value::Image(slots.encode()));
    Ok(())
}

fn erase_passed_mappings(slots: &mut Slots, end: Lsn, output: &mut Output) {
    let needed_from = slots.wal_needed_from(Lsn::ZERO, end).unwrap_or(end);
    if let Some(first) = slots.first_mapping.filter(|first| *first < needed_from) {
        output.erase(Slots::mapping_key(first)..=Slots::mapping_key(Lsn(needed_from.0 - 1)));
        slots.first_mapping = (needed_from <= slots.last_mapping).then_some(needed_from);
    }
}
