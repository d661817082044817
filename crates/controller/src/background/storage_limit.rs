//! Holds a tenant to its limit on stored bytes.
//!
//! Once all that it stores reaches the limit, its forks stop. `main` and its protected branches stop
//! only for what branches read that are or were protected. No forks-only token can use those, so no
//! pull request can take production down.

use std::collections::{BTreeSet, HashMap};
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
use crate::rows::{
    AuditEntry, Branch, DeletedBranch, LIMITS_KEPT_MAX, Overuse, Rows, Tenant, TenantFacts,
    Timeline, Work,
};

/// A tenant is measured about this often while it uploads as much as its limit.
const CHECKS_PER_LIMIT: f64 = 64.0;
/// Layers that production reads only in part are sampled this often for each limit of their size.
const SAMPLES_PER_LIMIT: u64 = 64;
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

/// Where some branches read: their own timelines at the heads, and their ancestors at the forks.
type Positions = HashMap<TimelineId, BTreeSet<Lsn>>;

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
        let sizes = self.objects.list(Some(&tenant_prefix(facts.id))).map_err(classify);
        let bytes =
            sizes.try_fold(0, |sum, object| std::future::ready(Ok(sum + object.size))).await?;
        let overuse = if bytes < limit { Overuse::None } else { self.blame(facts, limit).await? };
        let is_far_over = bytes / LIMITS_KEPT_MAX >= limit;
        let record = self.rows.transact(|transaction| async move {
            let mut now = tenant.check_alive(&transaction).await?;
            // Whoever changed the limit has queued another check.
            let is_current = now.policy.storage_bytes_max == limit;
            if is_current && now.policy.is_far_over_limit != is_far_over {
                now.policy.is_far_over_limit = is_far_over;
                transaction.put_settings(&now);
            }
            if is_current && now.policy.overuse != overuse {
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

    /// For a tenant that has reached its `limit`.
    async fn blame(&self, facts: &TenantFacts, limit: u64) -> Result<Overuse> {
        let deleted = self.rows.scan(DeletedBranch::starting(facts.id, ""));
        let named = self.rows.scan(Branch::of(facts.id)).map_ok(|it| (it.is_production(), it));
        let mut branches = named.chain(deleted.map_ok(|it| (false, it.branch)));
        let (mut present, mut with_former) = (Positions::new(), Positions::new());
        while let Some((is_production, branch)) = branches.try_next().await? {
            if !is_production && !branch.safeguards.was_protected {
                continue;
            }
            for (timeline, position) in self.positions_of(&branch).await? {
                with_former.entry(timeline).or_default().insert(position);
                if is_production {
                    present.entry(timeline).or_default().insert(position);
                }
            }
        }
        let is_to_blame = self.bytes_read_at(facts, &present, limit).await? >= limit
            || with_former != present
                && self.bytes_read_at(facts, &with_former, limit).await? / LIMITS_KEPT_MAX >= limit;
        Ok(if is_to_blame { Overuse::ByProduction } else { Overuse::ByForks })
    }

    async fn positions_of(&self, branch: &Branch) -> Result<Vec<(TimelineId, Lsn)>> {
        let Some(own) = self.rows.get(&Timeline::at(branch.timeline_ref())).await? else {
            return Ok(Vec::new());
        };
        let ancestry = self.history.ancestry(&own).await?;
        let forks = ancestry.timelines().iter().filter_map(|it| Some((it.parent?, it.start)));
        Ok(forks.chain([(own.id, Lsn::MAX)]).collect())
    }

    /// Goes by manifests. In a listing, a merge under way doubles what is kept for forks too.
    async fn bytes_read_at(&self, facts: &TenantFacts, all: &Positions, limit: u64) -> Result<u64> {
        let mut shares = Vec::new();
        for (&timeline, positions) in all {
            for shard in Shard::all(facts.shard_count) {
                let name = TimelineName { tenant: facts.id, timeline, shard };
                shares.push(bytes_stored_for(
                    &self.objects,
                    name,
                    positions,
                    limit / SAMPLES_PER_LIMIT,
                ));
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
}
