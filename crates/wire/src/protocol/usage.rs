//! What nodes tell a controller of tenants' usage. Object storage keeps these too, as CBOR.

use std::ops::AddAssign;
use std::time::{Duration, SystemTime};

use serde::{Deserialize, Serialize};
use silt_base::TenantId;

/// Counts hours since 1970.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Hour(pub u64);

impl Hour {
    const SECONDS: u64 = 3600;

    pub fn of(time: impl Into<SystemTime>) -> Self {
        let elapsed = time.into().duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
        Self(elapsed.as_secs() / Self::SECONDS)
    }

    pub fn now() -> Self {
        Self::of(SystemTime::now())
    }

    pub fn start(self) -> SystemTime {
        SystemTime::UNIX_EPOCH + Duration::from_secs(self.0 * Self::SECONDS)
    }
}

/// What is added up. With all of it zero, it says only that the tenant's stored bytes may have changed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Amounts {
    pub compute_micros: u64,
    pub wal_bytes: u64,
    pub forks: u64,
}

impl Amounts {
    /// The later of two readings of one counter.
    pub fn max(self, other: Self) -> Self {
        Self {
            compute_micros: self.compute_micros.max(other.compute_micros),
            wal_bytes: self.wal_bytes.max(other.wal_bytes),
            forks: self.forks.max(other.forks),
        }
    }
}

impl AddAssign for Amounts {
    fn add_assign(&mut self, more: Self) {
        self.compute_micros += more.compute_micros;
        self.wal_bytes += more.wal_bytes;
        self.forks += more.forks;
    }
}

/// What one counter shows. A counter belongs to one process, one tenant and one hour, and only rises.
/// So its readings may be repeated and reordered: the highest counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reading {
    /// A random number.
    pub counter: u64,
    pub tenant: TenantId,
    pub hour: Hour,
    pub amounts: Amounts,
}
