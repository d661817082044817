//! Holds a tenant to its limit on stored bytes.
//!
//! Once all that it stores reaches the limit, its forks stop. `main` and its protected branches stop
//! only if their own lineages reach it, so that no pull request can take production down.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use silt_api::Timestamp;
use silt_base::Result;
use silt_objects::{Objects, classify, tenant_prefix};

use super::GcSchedule;
use crate::computes::Computes;
use crate::history::History;
use crate::rows::{AuditEntry, Branch, Overuse, Rows, Tenant, TenantFacts, Timeline, Work};

/// A tenant is measured about this often while it uploads as much as its limit.
const CHECKS_PER_LIMIT: f64 = 64.0;
const STOPS_AT_ONCE: usize = 16;
/// A slower stop goes on by itself, and must not spare the tenant's other branches.
const STOP_PATIENCE: Duration = Duration::from_secs(10);

pub struct StorageLimits {
    pub rows: Rows,
    pub history: Arc<History>,
    pub computes: Arc<Computes>,
    pub objects: Objects,
    pub gc_schedule: GcSchedule,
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
        let production = self.production_timelines(facts).await?;
        let (prefix, mut all_bytes, mut production_bytes) = (tenant_prefix(facts.id), 0, 0);
        let mut objects = self.objects.list(Some(&prefix));
        while let Some(object) = objects.try_next().await.map_err(classify)? {
            let timeline = object.location.prefix_match(&prefix).and_then(|mut rest| rest.next());
            all_bytes += object.size;
            if timeline.is_some_and(|timeline| production.contains(timeline.as_ref())) {
                production_bytes += object.size;
            }
        }
        Ok(match (all_bytes >= limit, production_bytes >= limit) {
            (false, _) => Overuse::None,
            (true, false) => Overuse::ByForks,
            (true, true) => Overuse::ByProduction,
        })
    }

    /// The ids of the timelines that production reads, as they stand in objects' names.
    async fn production_timelines(&self, facts: &TenantFacts) -> Result<HashSet<String>> {
        let (mut branches, mut ids) = (self.rows.scan(Branch::of(facts.id)), HashSet::new());
        while let Some(branch) = branches.try_next().await? {
            if branch.is_production()
                && let Some(timeline) = self.rows.get(&Timeline::at(branch.timeline_ref())).await?
            {
                let ancestry = self.history.ancestry(&timeline).await?;
                ids.extend(ancestry.timelines().iter().map(|timeline| timeline.id.to_string()));
            }
        }
        Ok(ids)
    }
}
