//! The stretches of time that the cluster's time has passed twice, or a host's clock has misdated.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use silt_api::Timestamp;
use silt_base::TenantId;

use super::{Key, Row};

const DOUBTS_MAX: usize = 64;

/// A commit that was made, or is dated, between `from` and `to` may be dated wrongly `by` so much.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClockUncertainty {
    pub from: Timestamp,
    pub to: Timestamp,
    pub by: Duration,
}

impl ClockUncertainty {
    fn joined(self, other: Self) -> Self {
        Self {
            from: self.from.min(other.from),
            to: self.to.max(other.to),
            by: self.by.max(other.by),
        }
    }
}

/// The row exists only if there is a doubt.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ClockUncertainties {
    /// `None` for the cluster's time. Only earlier releases wrote a tenant's row, about its hosts.
    tenant: Option<TenantId>,
    /// In order, and apart. Never forgotten, only merged.
    #[serde(rename = "intervals")]
    doubts: Vec<ClockUncertainty>,
}

impl ClockUncertainties {
    pub fn at(tenant: Option<TenantId>) -> Key<Self> {
        tenant.map_or_else(|| Key::new("all"), Key::new)
    }

    pub fn none(tenant: Option<TenantId>) -> Self {
        Self { tenant, doubts: Vec::new() }
    }

    pub fn covers(&self, doubt: ClockUncertainty) -> bool {
        self.doubts.iter().any(|old| old.joined(doubt) == *old)
    }

    pub fn add(&mut self, new: ClockUncertainty) {
        let met = self.doubts.extract_if(.., |old| old.from <= new.to && new.from <= old.to);
        let joined = met.fold(new, ClockUncertainty::joined);
        self.doubts.push(joined);
        self.doubts.sort_by_key(|doubt| doubt.from);
        if self.doubts.len() > DOUBTS_MAX {
            let oldest = self.doubts.remove(0);
            self.doubts[0] = self.doubts[0].joined(oldest);
        }
    }

    /// The earliest and the latest time that `time` may stand for, if it is in doubt.
    pub fn bounds(&self, time: Timestamp) -> Option<[Timestamp; 2]> {
        let doubt = self.doubts.iter().find(|it| (it.from..=it.to).contains(&time))?;
        Some([doubt.from.max(time - doubt.by), doubt.to.min(time + doubt.by)])
    }
}

impl Row for ClockUncertainties {
    const TABLE: &str = "doubts";

    fn key(&self) -> Key<Self> {
        Self::at(self.tenant)
    }
}

/// The cluster's time at a recent comparison of clocks. A controller that starts goes on from it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct LastComparison(pub Timestamp);

impl Row for LastComparison {
    const TABLE: &str = "last-comparison";

    fn key(&self) -> Key<Self> {
        Key::all()
    }
}
