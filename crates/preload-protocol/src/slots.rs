//! What the library and its host share about logical replication slots.

use std::sync::atomic::AtomicU32;

/// A part of the control block. All of it is from the host, and zero unless the WAL is decoded.
#[repr(C)]
pub struct SlotControl {
    /// How many slots storage keeps.
    pub slots_max: AtomicU32,
    /// How long a slot's snapshot may be.
    pub snapshot_bytes_max: AtomicU32,
    /// Nonzero once the compute is about to stop. Each statement then first saves all slots, since
    /// Postgres may write no WAL during its shutdown checkpoint.
    pub are_due: AtomicU32,
}
