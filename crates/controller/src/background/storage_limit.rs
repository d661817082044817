//! Holds a tenant to its limit on stored bytes.
//!
//! Once all that it stores reaches the limit, its forks stop. `main` and its protected branches stop
//! only if what they can read reaches it, so that no pull request can take production down.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use silt_api::Timestamp;
use silt_base::{ErrorKind, Lsn, Result, Shard, TimelineId};
use silt_layers::{TimelineName, bytes_stored_for};
use silt_objects::{Objects, classify, tenant_prefix};

use super::GcSchedule;
use crate::computes::Computes;
use crate::history::History;
use crate::rows::{AuditEntry, Branch, Overuse, Rows, Tenant, TenantFacts, Timeline, Work};

/// A tenant is measured about this often while it uploads as much as its limit.
const CHECKS_PER_LIMIT: f64 = 64.0;
/// A restore is never refused, and leaves bytes behind that production cannot read. So production
/// also stops once its ended ancestors hold this many limits. Forks stop long before they add that.
const LIMITS_IN_ENDED_ANCESTORS: u64 = 4;
const STOPS_AT_ONCE: usize = 16;
const MANIFESTS_AT_ONCE: usize = 16;
/// A slower stop goes on by itself, and must not spare the tenant's other branches.
const STOP_PATIENCE: Duration = Duration::from_secs(10);

pub struct StorageLimits {
    pub rows: Rows,
    pub history: Arc<History>,
    pub computes: Arc<Computes>,
    pub objects: Objects,
    pub gc_schedule: GcSchedule,
}

/// What `main` and the protected branches read.
#[derive(Default)]
struct Production {
    /// Their own timelines at the heads, and their ancestors at the forks.
    positions: HashMap<TimelineId, BTreeSet<Lsn>>,
    /// Those of the ancestors that have lost their names, as they stand in objects' names.
    ended: HashSet<String>,
}

/// True with a chance in proportion to the `bytes` that were just stored. That needs no count that
/// all of a tenant's uploads would have to share. WAL is no measure: one record can copy a database.
pub fn is_check_due(tenant: &Tenant, bytes: u64) -> bool {
    let chance = bytes as f64 * CHECKS_PER_LIMIT / tenant.policy.storage_bytes_max as f64;
    rand::random::<f64>() < chance
}

impl StorageLimits {
    /// Measures the tenant, and stops the writers that it has no room for. While there are any, it
    /// checks again and again, to notice when garbage collection has made room.
    pub async fn check(&self, facts: &TenantFacts) -> Result<()> {
        let tenant = self.rows.get(&Tenant::at(&facts.name)).await?;
        let Some(tenant) = tenant.filter(|it| it.facts.id == facts.id && !it.is_being_deleted)
        else {
            return Ok(());
        };
        let (limit, tenant) = (tenant.policy.storage_bytes_max, &tenant);
        let overuse = self.measure(facts, limit).await?;
        let record = self.rows.transact(|transaction| async move {
            let mut now = tenant.check_alive(&transaction).await?;
            // Whoever changed the limit has queued another check.
            if now.policy.storage_bytes_max == limit && now.policy.overuse != overuse {
                now.policy.overuse = overuse;
                transaction.put_settings(&now);
                let entry = AuditEntry::new(None, "tenant.storage-limit", &facts.name).of(facts);
                entry.with_detail(overuse.consequence()).record(&transaction);
            }
            if now.policy.overuse != Overuse::None {
                let again = Work::CheckStorage(facts.clone());
                transaction.put(&again.within(self.gc_schedule.period_min, Timestamp::now()));
            }
            Ok(now)
        });
        let tenant = &record.await?;
        if tenant.policy.overuse == Overuse::None {
            return Ok(());
        }
        let stop = |branch: Branch| async move {
            if tenant.check_room_to_write(branch.is_production()).is_err()
                && let Some(writer) = self.computes.writer(branch.timeline).await?
            {
                let stop = self.computes.stop(&writer, false);
                tokio::time::timeout(STOP_PATIENCE, stop).await.unwrap_or(Ok(()))?;
            }
            Ok(())
        };
        self.rows.scan(Branch::of(facts.id)).try_for_each_concurrent(STOPS_AT_ONCE, stop).await
    }

    async fn measure(&self, facts: &TenantFacts, limit: u64) -> Result<Overuse> {
        let production = self.production(facts).await?;
        let (prefix, mut all_bytes, mut ended_bytes) = (tenant_prefix(facts.id), 0, 0);
        let mut objects = self.objects.list(Some(&prefix));
        while let Some(object) = objects.try_next().await.map_err(classify)? {
            let timeline = object.location.prefix_match(&prefix).and_then(|mut rest| rest.next());
            all_bytes += object.size;
            if timeline.is_some_and(|timeline| production.ended.contains(timeline.as_ref())) {
                ended_bytes += object.size;
            }
        }
        Ok(if all_bytes < limit {
            Overuse::None
        } else if ended_bytes / LIMITS_IN_ENDED_ANCESTORS < limit
            && self.bytes_read_by(facts, &production).await? < limit
        {
            Overuse::ByForks
        } else {
            Overuse::ByProduction
        })
    }

    /// Goes by manifests. In a listing, a merge under way doubles what is kept for forks too.
    async fn bytes_read_by(&self, facts: &TenantFacts, production: &Production) -> Result<u64> {
        let mut shares = Vec::new();
        for (&timeline, positions) in &production.positions {
            for shard in Shard::all(facts.shard_count) {
                let name = TimelineName { tenant: facts.id, timeline, shard };
                shares.push(bytes_stored_for(&self.objects, name, positions));
            }
        }
        let (mut shares, mut bytes) = (stream::iter(shares).buffer_unordered(MANIFESTS_AT_ONCE), 0);
        while let Some(share) = shares.next().await {
            match share {
                // Forks must stop all the same.
                Err(error) if error.kind() == ErrorKind::Damaged => {
                    tracing::warn!(%error, "a shard does not count against its storage limit");
                }
                share => bytes += share?,
            }
        }
        Ok(bytes)
    }

    async fn production(&self, facts: &TenantFacts) -> Result<Production> {
        let mut branches = self.rows.scan(Branch::of(facts.id));
        let mut production = Production::default();
        while let Some(branch) = branches.try_next().await? {
            if branch.is_production()
                && let Some(own) = self.rows.get(&Timeline::at(branch.timeline_ref())).await?
            {
                production.positions.entry(own.id).or_default().insert(Lsn::MAX);
                for timeline in self.history.ancestry(&own).await?.timelines() {
                    production.ended.extend(timeline.is_ended.then(|| timeline.id.to_string()));
                    if let Some(parent) = timeline.parent {
                        production.positions.entry(parent).or_default().insert(timeline.start);
                    }
                }
            }
        }
        Ok(production)
    }
}
