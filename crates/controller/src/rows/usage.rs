//! The counters of what has been used, where nothing else would remember it.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use silt_base::{Result, TenantId, TimelineId};

use super::{Key, Row, Timeline, TimelineRef, Transaction};

/// Forks that are reclaimed together would otherwise all conflict on one row.
const TOTALS_PER_TENANT: u128 = 16;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Usage {
    pub tenant: TenantId,
    pub of: UsageOf,
    /// Of computes that have ended.
    pub compute_time: Duration,
    /// Zero for a timeline that has a row, whose WAL can be measured.
    pub wal_bytes: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum UsageOf {
    Timeline(TimelineId),
    /// One of the totals of a tenant's timelines that are gone.
    Reclaimed(u8),
}

impl Usage {
    pub fn of(tenant: TenantId) -> Key<Self> {
        Key::new(format_args!("{tenant}/"))
    }

    pub fn none(tenant: TenantId, of: UsageOf) -> Self {
        Self { tenant, of, compute_time: Duration::ZERO, wal_bytes: 0 }
    }

    async fn read(transaction: &Transaction, tenant: TenantId, of: UsageOf) -> Result<Self> {
        let none = Self::none(tenant, of);
        Ok(transaction.get(&none.key()).await?.unwrap_or(none))
    }

    pub async fn of_timeline(transaction: &Transaction, timeline: TimelineRef) -> Result<Self> {
        Self::read(transaction, timeline.tenant, UsageOf::Timeline(timeline.id)).await
    }

    /// Moves the usage of a timeline whose row is being deleted to its tenant's totals.
    pub async fn retire(transaction: &Transaction, timeline: &Timeline) -> Result<()> {
        let total = UsageOf::Reclaimed((timeline.id.0 % TOTALS_PER_TENANT) as u8);
        let (own, mut total) = tokio::try_join!(
            Self::of_timeline(transaction, timeline.reference()),
            Self::read(transaction, timeline.tenant.id, total),
        )?;
        let wal_bytes = timeline.sealed_at.map_or(0, |end| end.since(timeline.start));
        if wal_bytes > 0 || !own.compute_time.is_zero() {
            total.compute_time += own.compute_time;
            total.wal_bytes += wal_bytes;
            transaction.delete(own.key());
            transaction.put(&total);
        }
        Ok(())
    }

    /// For a tenant that has no timeline left.
    pub fn delete_totals(transaction: &Transaction, tenant: TenantId) {
        for number in 0..TOTALS_PER_TENANT as u8 {
            transaction.delete(Self::none(tenant, UsageOf::Reclaimed(number)).key());
        }
    }
}

impl Row for Usage {
    const TABLE: &str = "usage";

    fn key(&self) -> Key<Self> {
        match self.of {
            UsageOf::Timeline(id) => Key::new(format_args!("{}/{id}", self.tenant)),
            UsageOf::Reclaimed(number) => Key::new(format_args!("{}/total-{number}", self.tenant)),
        }
    }
}
