//! Measures stored bytes, WAL and compute time when asked. Only what has ended is counted in rows.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use object_store::path::Path;
use silt_api::{BranchUsage, TenantUsage, Timestamp};
use silt_base::{Result, TimelineId};
use silt_objects::{Objects, classify, image_prefix, tenant_prefix, timeline_prefix};

use crate::history::History;
use crate::rows::{Branch, Row, Rows, Slot, Tenant, Timeline, Usage, UsageOf};

const TIMELINES_AT_ONCE: usize = 32;
/// After this, a timeline's WAL is counted only as far as it is uploaded.
const HEAD_PATIENCE: Duration = Duration::from_secs(2);

pub struct Meter {
    pub rows: Rows,
    pub history: Arc<History>,
    pub objects: Objects,
}

/// What one timeline has used.
#[derive(Clone, Copy, Default)]
struct Used {
    stored_bytes: u64,
    wal_bytes: u64,
    compute_time: Duration,
    has_writer: bool,
}

impl Meter {
    pub async fn branch(
        &self,
        tenant: &Tenant,
        branch: &Branch,
        own: Timeline,
    ) -> Result<BranchUsage> {
        let ancestry = self.history.ancestry(&own).await?;
        let parent = |id| ancestry.timelines().iter().find(|timeline| timeline.id == id);
        let mut all = Vec::new();
        for timeline in timelines_of(branch, parent) {
            let ended = Usage::none(tenant.facts.id, UsageOf::Timeline(timeline.id));
            let ended = self.rows.get(&ended.key()).await?.unwrap_or(ended).compute_time;
            let stored = self.bytes_under(&timeline_prefix(tenant.facts.id, timeline.id)).await?;
            all.push(self.timeline(timeline, ended, stored).await?);
        }
        Ok(add_up(branch, all, self.imported_bytes(tenant).await?))
    }

    pub async fn tenant(&self, tenant: &Tenant) -> Result<TenantUsage> {
        let id = tenant.facts.id;
        // A timeline that is reclaimed between these two reads counts once or not at all.
        let counted = self.rows.all(Usage::of(id)).await?;
        let timelines = self.rows.all(Timeline::of(id)).await?;
        let (branches, stored, imported) = tokio::try_join!(
            self.rows.all(Branch::of(id)),
            self.bytes_by_timeline(tenant),
            self.imported_bytes(tenant),
        )?;
        let ended: HashMap<_, _> = counted.iter().map(|it| (it.of, it.compute_time)).collect();
        let measures = timelines.iter().map(|timeline| {
            let ended = ended.get(&UsageOf::Timeline(timeline.id)).copied().unwrap_or_default();
            let stored = stored.get(&timeline.id.to_string()).copied().unwrap_or(0);
            async move { self.timeline(timeline, ended, stored).await.map(|it| (timeline.id, it)) }
        });
        let measures = stream::iter(Vec::from_iter(measures)).buffer_unordered(TIMELINES_AT_ONCE);
        let used: HashMap<TimelineId, Used> = measures.try_collect().await?;

        let by_id: HashMap<_, _> = timelines.iter().map(|it| (it.id, it)).collect();
        let of_branch = |branch: &Branch| {
            let own = timelines_of(branch, |id| by_id.get(&id).copied());
            add_up(branch, own.iter().map(|timeline| used[&timeline.id]).collect(), imported)
        };
        let gone = || counted.iter().filter(|it| matches!(it.of, UsageOf::Reclaimed(_)));
        let times = gone().map(|it| it.compute_time).chain(used.values().map(|it| it.compute_time));
        Ok(TenantUsage {
            stored_bytes: imported + stored.values().sum::<u64>(),
            wal_bytes: gone()
                .map(|it| it.wal_bytes)
                .chain(used.values().map(|it| it.wal_bytes))
                .sum(),
            compute_seconds: times.sum::<Duration>().as_secs_f64(),
            branches: branches.iter().map(of_branch).collect(),
        })
    }

    /// `ended` is the time of the timeline's computes that have ended.
    async fn timeline(&self, timeline: &Timeline, ended: Duration, stored: u64) -> Result<Used> {
        let slots = self.rows.all(Slot::of(timeline.id)).await?;
        let running = slots.iter().flat_map(Slot::computes);
        let running = running.map(|compute| Timestamp::now().since(compute.created_at));
        let end = match timeline.sealed_at {
            Some(end) => end,
            None => match self.history.log(timeline).with_patience(HEAD_PATIENCE).head().await {
                Ok(head) => head,
                Err(_) => self.history.uploads(timeline).await?.everywhere(),
            },
        };
        Ok(Used {
            stored_bytes: stored,
            wal_bytes: end.since(timeline.start),
            compute_time: ended + running.sum::<Duration>(),
            has_writer: slots.iter().any(|it| it.read_only_at.is_none() && it.current.is_some()),
        })
    }

    async fn imported_bytes(&self, tenant: &Tenant) -> Result<u64> {
        match tenant.owns_image {
            true => self.bytes_under(&image_prefix(tenant.facts.image)).await,
            false => Ok(0),
        }
    }

    async fn bytes_under(&self, prefix: &Path) -> Result<u64> {
        let sizes = self.objects.list(Some(prefix)).map_ok(|object| object.size).map_err(classify);
        sizes.try_fold(0, async |sum, size| Ok(sum + size)).await
    }

    /// By the timeline's id, as it stands in objects' names.
    async fn bytes_by_timeline(&self, tenant: &Tenant) -> Result<HashMap<String, u64>> {
        let (prefix, mut bytes) = (tenant_prefix(tenant.facts.id), HashMap::new());
        let mut objects = self.objects.list(Some(&prefix));
        while let Some(object) = objects.try_next().await.map_err(classify)? {
            let timeline = object.location.prefix_match(&prefix).and_then(|mut rest| rest.next());
            let timeline = timeline.map(|part| part.as_ref().to_owned()).unwrap_or_default();
            *bytes.entry(timeline).or_default() += object.size;
        }
        Ok(bytes)
    }
}

/// The branch's timeline, and those of its own past that a restore has left behind.
fn timelines_of<'a>(
    branch: &Branch,
    find: impl Fn(TimelineId) -> Option<&'a Timeline>,
) -> Vec<&'a Timeline> {
    let is_own = |parent: &&Timeline| parent.is_ended && parent.start >= branch.forked_at;
    std::iter::successors(find(branch.timeline), |it| find(it.parent?).filter(is_own)).collect()
}

/// An import counts as `main`'s.
fn add_up(branch: &Branch, timelines: Vec<Used>, imported_bytes: u64) -> BranchUsage {
    let imported_bytes = if branch.is_fork() { 0 } else { imported_bytes };
    BranchUsage {
        name: branch.name.clone(),
        awake: timelines.first().is_some_and(|own| own.has_writer),
        stored_bytes: imported_bytes + timelines.iter().map(|it| it.stored_bytes).sum::<u64>(),
        wal_bytes: timelines.iter().map(|it| it.wal_bytes).sum(),
        compute_seconds: timelines.iter().map(|it| it.compute_time).sum::<Duration>().as_secs_f64(),
    }
}
