//! Splits a tenant's shards while it serves, on request or because it has grown.
//!
//! 1. The future owners download their stripes, and follow the WAL as readers. Nothing is recorded.
//! 2. One catalog transaction replaces the owners. So a crash finds the split done or not begun, and
//!    the old owners are never confirmed again: they can neither delete nor have WAL trimmed.
//! 3. A new shard reads the old one's manifest until it has uploaded its own, and clients learn of it
//!    from their routes. That happens when each timeline is next used; [`Splitter::finish`] only hastens it.
//!
//! Merges and cleanup later drop the siblings' keys, and `silt_layers::collect_inherited` frees the rest.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use silt_api::Storage;
use silt_base::{
    ClusterVersion, Error, ErrorKind, Lsn, NodeName, Result, Shard, TenantId, TimelineId,
};
use silt_objects::tenant_prefix;

use super::rescue::is_stranded;
use super::storage_size::add_size;
use super::{Cleaner, Inspector, Uploader, within};
use crate::cluster::{Nodes, Shards, placement, set_owners};
use crate::history::History;
use crate::migrations::VersionKeeper;
use crate::rows::{
    AuditEntry, Caller, Owners, Rows, Tenant, Timeline, TimelineRef, Work, WriteOff,
};

/// A tenant is measured about this often while it uploads as much as one shard may store.
const CHECKS_PER_SHARD_SIZE: f64 = 16.0;
/// A tenant splits by itself only while it could store this many times as much. Until the old shards'
/// layers are freed, it can store twice as much, and it grows meanwhile.
const ROOM_FOR_A_SPLIT: u64 = 3;
/// How long a split waits for steps that only spare the first reads from the new shards a wait.
const CATCH_UP_PATIENCE: Duration = Duration::from_secs(10);
const TIMELINES_AT_ONCE: usize = 16;

/// When tenants split by themselves.
#[derive(Clone)]
pub struct SplitSchedule {
    pub version: Arc<VersionKeeper>,
    /// The most that a shard should store.
    pub shard_size: u64,
}

impl SplitSchedule {
    /// True with a chance in proportion to the `bytes` that were just stored.
    pub fn is_check_due(&self, tenant: &Tenant, bytes: u64) -> bool {
        self.version.current() >= Some(ClusterVersion::PRIMARIES)
            && tenant.facts.shard_count <= Shard::SPLIT_COUNT_MAX / 2
            && rand::random::<f64>() * (self.shard_size as f64)
                < bytes as f64 * CHECKS_PER_SHARD_SIZE
    }
}

pub struct Splitter {
    pub rows: Rows,
    pub nodes: Arc<Nodes>,
    pub shards: Arc<Shards>,
    pub history: Arc<History>,
    pub uploader: Arc<Uploader>,
    pub cleaner: Cleaner,
    pub inspector: Inspector,
    pub schedule: SplitSchedule,
}

impl Splitter {
    /// Gives the tenant `count` shards, unless it has that many. `caller` is `None` if nobody asked.
    pub async fn split(
        &self,
        tenant: &Tenant,
        count: u8,
        caller: Option<Caller>,
    ) -> Result<Tenant> {
        let id = tenant.facts.id;
        let present = self.shards.owners(id).await?;
        let mut nodes = present.nodes();
        if count != present.count() {
            check_count(present.count(), count)?;
            self.check_circumstances(tenant).await?;
            nodes = placement::owners_after_split(&self.nodes.roster(), &nodes, count);
            Box::pin(self.prepare(&present, &nodes)).await?;
            // The download may have taken hours.
            self.check_circumstances(tenant).await?;
        }
        let tenant = self.switch(tenant, &nodes, caller).await?;
        if let Err(error) = within(CATCH_UP_PATIENCE, Box::pin(self.finish(id))).await {
            tracing::info!(tenant = %id, %error, "a task will finish a split");
        }
        Ok(tenant)
    }

    /// Splits the tenant of a timeline that has grown, if what it stores calls for that.
    pub async fn split_if_grown(&self, grown: TimelineRef) -> Result<()> {
        let Some(timeline) = self.rows.get(&Timeline::at(grown)).await? else { return Ok(()) };
        let tenant = self.rows.get(&Tenant::at(&timeline.tenant.name)).await?;
        let Some(tenant) = tenant.filter(|it| it.facts.id == grown.tenant && !it.is_being_deleted)
        else {
            return Ok(());
        };
        // What merges have replaced since the last split would otherwise count twice.
        if !self.history.is_unreachable(&timeline).await? {
            self.cleaner.collect_inherited(&timeline).await?;
        }
        let (present, servers) = (tenant.shard_count(), self.shards.server_count());
        let count_for = |bytes| Shard::count_for(present, bytes, self.schedule.shard_size, servers);
        if count_for(u64::MAX) == present {
            return Ok(());
        }
        let bytes = self.inspector.storage(&tenant).await?.bytes;
        let (name, count) = (&tenant.facts.name, count_for(bytes));
        if count == present {
            return Ok(());
        }
        // An import is not copied, and does not count against the limit.
        let own =
            add_size(&self.inspector.objects, &tenant_prefix(grown.tenant), Storage::default())
                .await?
                .bytes;
        if own > tenant.policy.storage_bytes_max / ROOM_FOR_A_SPLIT {
            tracing::warn!(tenant = name, bytes, "a tenant is too near its storage limit to split");
            return Ok(());
        }
        tracing::info!(tenant = name, bytes, count, "splitting a tenant that has grown");
        self.split(&tenant, count, None).await.map(drop)
    }

    /// The new shards could not ingest WAL that only the old ones still have. An old catalog may lack
    /// timelines, which could not be checked for that.
    async fn check_circumstances(&self, tenant: &Tenant) -> Result<()> {
        if self.schedule.version.read().await? < ClusterVersion::PRIMARIES {
            return Err(Error::conflict("shards can be split only after `silt upgrade finish`"));
        }
        self.cleaner.deletions.pass().await.map_err(|held| match held.kind() {
            ErrorKind::Busy => Error::conflict(held).context("shards cannot be split yet"),
            _ => held,
        })?;
        let mut timelines = self.rows.scan(Timeline::of(tenant.facts.id));
        while let Some(timeline) = timelines.try_next().await? {
            if is_stranded(&self.nodes.roster(), &timeline)
                && !self.history.is_unreachable(&timeline).await?
                && self.rows.get(&WriteOff::at(timeline.id)).await?.is_none()
            {
                return Err(Error::conflict(format_args!(
                    "shards cannot be split while most acceptors of timeline {} are away; bring them \
                     back, or see `silt rescue`",
                    timeline.id
                )));
            }
        }
        Ok(())
    }

    /// Returns once each of `nodes` has downloaded the stripes of its new shard that are in use.
    async fn prepare(&self, present: &Owners, nodes: &[NodeName]) -> Result<()> {
        let (tenant, held) = (present.tenant, self.shards.held_by_owners(present).await);
        let future = Vec::from_iter(Shard::all(nodes.len() as u8).zip(nodes.iter().copied()));
        let downloads = future.iter().zip(held.iter().cycle()).map(|(&(shard, node), held)| {
            self.nodes.unless_down(node, self.shards.residency.prepare(node, tenant, shard, held))
        });
        try_join_all(Vec::from_iter(downloads)).await?;
        let active = held.into_iter().flat_map(|it| it.timelines).collect();
        let future = &future;
        let catch_up = self.for_each_timeline(tenant, active, |timeline| async move {
            let head = self.upload(&timeline).await?;
            if self.cleaner.computes.writer(timeline.id).await?.is_some() {
                let lineage = self.history.ancestry(&timeline).await?.lineage();
                let follow =
                    |&(shard, node)| self.shards.residency.follow(node, &lineage, shard, head);
                try_join_all(Vec::from_iter(future.iter().map(follow))).await?;
            }
            Ok(())
        });
        if let Err(error) = within(CATCH_UP_PATIENCE, catch_up).await {
            tracing::info!(%tenant, %error, "new shards will ingest what is not uploaded");
        }
        Ok(())
    }

    async fn switch(
        &self,
        tenant: &Tenant,
        nodes: &[NodeName],
        caller: Option<Caller>,
    ) -> Result<Tenant> {
        let (id, count) = (tenant.facts.id, nodes.len() as u8);
        let switch = self.rows.transact(|transaction| async move {
            let mut tenant = tenant.check_alive(&transaction).await?;
            let before = transaction.get(&Owners::at(id)).await?;
            let before = before.ok_or_else(|| Tenant::not_found(&tenant.facts.name))?;
            if before.count() != count {
                check_count(before.count(), count)?;
                set_owners(&transaction, Some(&before), Some(&before.split(nodes)));
                tenant.policy.split_into = Some(count);
                transaction.put_settings(&tenant);
                transaction.put(&Work::FinishSplit(id).backstop());
                let entry = AuditEntry::new(caller, "tenant.split", &tenant.facts.name);
                let detail = format_args!("from {} to {count} shards", before.count());
                entry.of(&tenant.facts).with_detail(detail).record(&transaction);
            }
            Ok(tenant)
        });
        switch.await
    }

    /// Has the new shards upload the timelines that are in use and keep them on their disks, and page
    /// servers let go of the old shards.
    pub async fn finish(&self, tenant: TenantId) -> Result<()> {
        let owners = match self.shards.owners(tenant).await {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
            owners => owners?,
        };
        self.publish(tenant, owners.count()).await?;
        self.shards.retire_split_shards(tenant).await?;
        let held = self.shards.held_by_owners(&owners).await;
        let active = held.into_iter().flat_map(|it| it.timelines).collect();
        let routes = &self.shards.routes(tenant).await?;
        let take_up = self.for_each_timeline(tenant, active, |timeline| async move {
            let lineage = self.history.ancestry(&timeline).await?.lineage();
            self.shards.residency.warm(&lineage, routes).await?;
            self.upload(&timeline).await.map(drop)
        });
        take_up.await
    }

    /// Has the catalog's edition confirmed, and then notes a split into `count` shards in object storage.
    /// So an older catalog is either refused, or repeats the split when an operator accepts it.
    pub async fn publish(&self, tenant: TenantId, count: u8) -> Result<()> {
        self.history.search.rollback_guard.record().await?;
        if Shard::all_before(count).next().is_some()
            && let Some(timeline) = self.rows.first(&Timeline::of(tenant)).await?
            && count > timeline.tenant.shard_count
        {
            silt_layers::note_shard_count(&self.inspector.objects, tenant, count).await?;
        }
        Ok(())
    }

    /// Uploads up to the head, and returns that.
    async fn upload(&self, timeline: &Timeline) -> Result<Lsn> {
        if timeline.membership.is_none() {
            return Ok(timeline.start);
        }
        self.uploader.upload(timeline, self.history.log(timeline).head().await?).await
    }

    /// Passes over those that are gone. One that fails holds up no other.
    async fn for_each_timeline<Done: Future<Output = Result<()>>>(
        &self,
        tenant: TenantId,
        ids: BTreeSet<TimelineId>,
        work: impl Fn(Timeline) -> Done,
    ) -> Result<()> {
        let work = &work;
        let visit = |id| async move {
            match self.rows.get(&Timeline::at(TimelineRef { tenant, id })).await? {
                Some(timeline) if !timeline.is_ended => work(timeline).await,
                _ => Ok(()),
            }
        };
        let outcomes = stream::iter(ids).map(visit).buffer_unordered(TIMELINES_AT_ONCE);
        outcomes.fold(Ok(()), |first, outcome| std::future::ready(first.and(outcome))).await
    }
}

fn check_count(present: u8, wanted: u8) -> Result<()> {
    if Shard::can_split(present, wanted) {
        return Ok(());
    }
    let allowed = (present..=Shard::SPLIT_COUNT_MAX).filter(|it| Shard::can_split(present, *it));
    let advice = match Vec::from_iter(allowed.map(|it| it.to_string())).join(", ") {
        none if none.is_empty() => "it cannot be split further".into(),
        allowed => format!("it can go to {allowed}"),
    };
    Err(Error::conflict(format_args!(
        "the tenant's shard count is {present}, and cannot become {wanted}: a split doubles it once or \
         more, up to {}, so {advice}",
        Shard::SPLIT_COUNT_MAX
    )))
}
