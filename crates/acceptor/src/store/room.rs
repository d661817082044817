//! How the disk is shared when it runs short.
//!
//! A tenant may hold a multiple of the space that is still free, as a switch shares its buffers
//! among ports. So the heaviest is slowed and refused first, and leaves room for the others
//! however many they are. Alone, a tenant is slowed at 67% of the limit and refused at 80%.
//!
//! Log that is not committed cannot move to object storage, and a hostile writer need never commit
//! it. So it has a much lower limit, below the share at which others' log starts to move.
//! It is not counted against repairs, since only a repair can commit it.

use silt_consensus::{Backpressure, RUN_BYTES_MAX};

const SLOWED_AT_MULTIPLE: u64 = 2;
const REFUSED_AT_MULTIPLE: u64 = 4;
/// A slowed writer may use up what is left to it in about this long.
const SLOWING_SECONDS: u64 = 2;
const SLOWEST_BYTES_PER_SECOND: u64 = 1 << 20;

/// For one timeline. An honest writer stops sending at a quarter of this.
const UNCOMMITTED_BYTES_MAX: u64 = RUN_BYTES_MAX as u64;
/// A tenant's timelines together may leave one of this many shares of the limit uncommitted.
const UNCOMMITTED_SHARES: u64 = 4;

const SEGMENT_BYTES_MIN: u64 = if cfg!(test) { 4 << 10 } else { 2 << 20 };
const SEGMENT_BYTES_MAX: u64 = 16 << 20;
const SEGMENTS_IN_LIMIT: u64 = 64;

/// The journal's size beside its limit.
#[derive(Clone, Copy, Debug)]
pub struct Space {
    pub limit: u64,
    pub used: u64,
    /// The file system has run out, whatever the limit says.
    pub is_disk_full: bool,
}

impl Space {
    pub fn percent_used(self) -> u64 {
        if self.is_disk_full { 100 } else { self.used.saturating_mul(100) / self.limit }
    }

    /// Whether a writer may add to the bytes that it, and all its `tenant`, have not committed.
    pub fn takes_uncommitted(self, own: u64, tenant: u64) -> bool {
        let share = (self.limit / UNCOMMITTED_SHARES).max(UNCOMMITTED_BYTES_MAX);
        own < UNCOMMITTED_BYTES_MAX && tenant < share
    }

    /// What is left if `bytes` are not counted.
    pub fn without(self, bytes: u64) -> Self {
        Self { used: self.used.saturating_sub(bytes), ..self }
    }

    /// The room for a tenant whose timelines hold `held` bytes of log.
    pub fn room_for(self, held: u64) -> Backpressure {
        let free = if self.is_disk_full { 0 } else { self.limit.saturating_sub(self.used) };
        let allowance = free.saturating_mul(REFUSED_AT_MULTIPLE);
        if held >= allowance {
            Backpressure::Full
        } else if held >= free.saturating_mul(SLOWED_AT_MULTIPLE) {
            // Each byte written also lowers the allowance.
            let left = (allowance - held) / (REFUSED_AT_MULTIPLE + 1);
            Backpressure::Low {
                bytes_per_second: (left / SLOWING_SECONDS).max(SLOWEST_BYTES_PER_SECOND),
            }
        } else {
            Backpressure::Plenty
        }
    }
}

pub(super) fn segment_bytes(limit: u64) -> u32 {
    // A test's cluster then starts without filling 150 MiB with zeros.
    if silt_base::planted::is_on("small-segments") {
        return SEGMENT_BYTES_MIN as u32;
    }
    (limit / SEGMENTS_IN_LIMIT).clamp(SEGMENT_BYTES_MIN, SEGMENT_BYTES_MAX) as u32
}
