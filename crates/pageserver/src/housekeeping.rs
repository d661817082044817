//! The page server's recurring work. It looks only at timelines that are in memory.

use std::collections::HashMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use silt_layers::{Backlog, Store, TimelineName};
use silt_wire::Node;
use silt_wire::protocol::pages::{RESIDENT_BYTES, RESIDENT_LIMIT_BYTES, SHARDS_WITHOUT_ROOM};
use tokio::task::JoinHandle;

use crate::Options;
use crate::metrics::METRICS;
use crate::open_timelines::{OpenTimelines, Resident, SEARCHES_AT_ONCE};

const INTERVAL: Duration = Duration::from_secs(1);
/// After a relief, the same timeline gets no other for this long.
const RELIEF_PAUSE: Duration = Duration::from_secs(2);
const RELIEFS_MAX: usize = 32;
/// After a search that has failed for some timeline.
const SEARCH_PAUSE: Duration = Duration::from_secs(10);
/// Every timeline's WAL is sought elsewhere this often, since a restart would lose a last copy.
const CHECKS_PER_IDLE_TIME: u32 = 5;
const SHED_INTERVAL: Duration = Duration::from_secs(10);

pub(crate) async fn run(
    node: &Node,
    open_timelines: &OpenTimelines,
    options: &Options,
) -> Infallible {
    let mut reliefs: HashMap<TimelineName, JoinHandle<()>> = HashMap::new();
    let mut search: Option<JoinHandle<()>> = None;
    loop {
        open_timelines.evict(|it| it.is_idle_for(options.timeline_idle) && !it.may_be_last_copy());
        // The cluster may be being restored from a backup, which leaves no controller running.
        if node.controllers().are_all_silent() {
            open_timelines.store().forget_manifests();
        }
        let all = open_timelines.all();
        if search.as_ref().is_none_or(JoinHandle::is_finished) {
            let is_due = |it: &&Arc<Resident>| {
                it.is_idle_for(options.timeline_idle)
                    || it.is_unchecked_for(options.timeline_idle / CHECKS_PER_IDLE_TIME)
            };
            let held = Vec::from_iter(
                all.iter().filter(is_due).filter(|it| it.may_be_last_copy()).cloned(),
            );
            let leaving = held.iter().filter(|it| it.is_idle_for(options.timeline_idle));
            leaving.for_each(|it| it.feed.pause());
            search = (!held.is_empty()).then(|| open_timelines.pool().spawn(seek_copies(held)));
        }
        publish(node, &all, open_timelines, options);
        let popular = open_timelines.tenants().popular();
        node.update_status(|status| status.popular = popular);
        reliefs.retain(|_, relief| !relief.is_finished());
        for resident in overloaded(all, options) {
            if reliefs.len() < RELIEFS_MAX {
                let entry = reliefs.entry(resident.layers.name());
                entry.or_insert_with(|| open_timelines.pool().spawn(relieve(resident)));
            }
        }
        tokio::time::sleep(INTERVAL).await;
    }
}

/// Uploads last copies, and so lets idle timelines leave.
async fn seek_copies(held: Vec<Arc<Resident>>) {
    let seek = |resident: Arc<Resident>| async move { resident.seek_another_copy().await };
    let found: Vec<_> =
        stream::iter(held).map(seek).buffer_unordered(SEARCHES_AT_ONCE).collect().await;
    if found.contains(&false) {
        tokio::time::sleep(SEARCH_PAUSE).await;
    }
}

/// Has what is cached of a timeline follow it out of memory, so that an idle one costs none.
pub(crate) async fn shed(store: Store) -> Infallible {
    loop {
        tokio::time::sleep(SHED_INTERVAL).await;
        let store = store.clone();
        // It fails only when the runtime is shutting down.
        let _ = tokio::task::spawn_blocking(move || store.shed()).await;
    }
}

/// The timelines that hold too much outside object storage, the largest first. When many small
/// ones together fill the disk, that is all of them.
fn overloaded(all: Vec<Arc<Resident>>, options: &Options) -> Vec<Arc<Resident>> {
    let mut backlogs: Vec<_> = all.into_iter().map(|one| (one.layers.backlog(), one)).collect();
    let spilled: u64 = backlogs.iter().map(|(backlog, _)| backlog.spilled_bytes).sum();
    let limit = if spilled > options.spill_disk / 2 { 0 } else { options.upload_backlog };
    backlogs.retain(|(backlog, _)| backlog.is_behind || bytes(backlog) > limit);
    backlogs.sort_by_key(|(backlog, _)| std::cmp::Reverse(bytes(backlog)));
    backlogs.into_iter().map(|(_, resident)| resident).collect()
}

fn bytes(backlog: &Backlog) -> u64 {
    backlog.unflushed_bytes + backlog.spilled_bytes
}

/// The owner uploads. Any other server lets go of what the owner has uploaded. One that cannot
/// learn which it is spills to object storage meanwhile, so that ingest needs no controller.
async fn relieve(resident: Arc<Resident>) {
    let timeline = resident.layers.name().timeline;
    let mut lacks_only_the_catalog = false;
    if let Err(error) = resident.ownership.upload().await {
        tracing::debug!(%timeline, %error, "cannot upload a backlog");
        match resident.layers.refresh().await {
            Ok(_) => lacks_only_the_catalog = error.is_retryable(),
            Err(error) => tracing::warn!(%timeline, %error, "cannot reload a manifest"),
        }
    }
    resident.layers.allow_overflow(lacks_only_the_catalog);
    drop(resident);
    tokio::time::sleep(RELIEF_PAUSE).await;
}

fn publish(node: &Node, all: &[Arc<Resident>], open_timelines: &OpenTimelines, options: &Options) {
    let store = open_timelines.store();
    let (disk_bytes, residency) = (store.disk_bytes(), store.residency_totals());
    let lag = all.iter().map(|resident| resident.feed.lag()).max().unwrap_or(0);
    let failed = all.iter().filter(|resident| resident.feed.has_failed()).count();
    let unuploaded = all.iter().map(|resident| bytes(&resident.layers.backlog())).sum();
    node.update_status(|status| {
        status.load = all.len() as u64;
        status.capacity = Some(options.timelines_max as u64);
        let figures = [
            ("timelines", all.len() as u64),
            ("ingest_lag_bytes", lag),
            ("ingested_bytes", METRICS.ingested_bytes.get()),
            ("ingest_buffer_bytes", open_timelines.tenants().ingest_buffer_bytes()),
            ("keys_pending", METRICS.keys_pending.get().cast_unsigned()),
            ("upload_lag_bytes", unuploaded),
            ("disk_bytes", disk_bytes),
            ("failed_timelines", failed as u64),
            ("cache_limit_bytes", options.memory_cache + store.disk_cache_limit()),
            ("memory_limit_bytes", options.memory_limit() + store.disk_index_bytes()),
            ("resident_shards", residency.resident_shards),
            (RESIDENT_BYTES, residency.resident_bytes),
            (RESIDENT_LIMIT_BYTES, residency.limit_bytes),
            (SHARDS_WITHOUT_ROOM, residency.refused_shards),
            ("bytes_without_room", residency.refused_bytes),
        ];
        status.figures.extend(figures.map(|(name, value)| (name.to_owned(), value)));
    });
}
