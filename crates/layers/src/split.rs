//! What object storage knows of a tenant's splits, and how their leftovers are freed.
//!
//! A split copies nothing. Each new shard succeeds the old shard's owner: it starts from the old
//! shard's newest manifest, lists its layers where they are, and ignores its siblings' keys.
//!
//! Invariants:
//!
//! 1. The catalog confirms no generation of an old shard again, so its owner deletes nothing that
//!    its last confirmed manifest, or a later one, lists.
//! 2. An owner deletes only objects in its own shard's folder, so never an inherited layer.
//! 3. Once a shard has a confirmed manifest, every later one descends from it, even across further
//!    splits. So the inherited layers that the shard and its successors need only get fewer.
//!
//! By 3, an object of an old shard is garbage once *every* present shard has a confirmed manifest
//! that does not list it, unless it may be the last copy of WAL beyond one of those manifests. That
//! stays true, so a collection may be late, repeated or cut short.

use std::collections::{HashMap, HashSet};

use futures::future::try_join_all;
use object_store::ObjectStoreExt;
use object_store::path::Path;
use silt_base::{Error, Inherited, Lsn, Result, Shard, TenantId, TimelineId, planted};
use silt_objects::{Objects, SHARD_COUNTS, classify, list, shard_counts_prefix, timeline_prefix};

use crate::format::OwnerEpoch;
use crate::metrics::METRICS;
use crate::storage::{Home, delete_all, layer_id};
use crate::{Owner, TimelineName};

/// Notes that the tenant was split into `count` shards. Call it before any of them gets a generation.
///
/// An older catalog repeats the split by this note, and readers learn of it with no controller.
pub async fn note_shard_count(objects: &Objects, tenant: TenantId, count: u8) -> Result<()> {
    let path = shard_counts_prefix(tenant).join(count.to_string());
    objects.put(&path, "".into()).await.map(drop).map_err(classify)
}

/// The greatest count that was noted, or `None` if the tenant was never split.
pub async fn noted_shard_count(objects: &Objects, tenant: TenantId) -> Result<Option<u8>> {
    Ok(counts_under(objects, &shard_counts_prefix(tenant)).await?.remove(&tenant))
}

/// The same for every tenant that was split.
pub async fn noted_shard_counts(objects: &Objects) -> Result<HashMap<TenantId, u8>> {
    counts_under(objects, &SHARD_COUNTS.into()).await
}

async fn counts_under(objects: &Objects, folder: &Path) -> Result<HashMap<TenantId, u8>> {
    let parse = |path: &Path| {
        Some((path.parts().nth(1)?.as_ref().parse().ok()?, path.filename()?.parse().ok()?))
    };
    let mut notes = Vec::from_iter(list(objects, folder).await?.iter().filter_map(parse));
    notes.sort_unstable();
    Ok(notes.into_iter().collect())
}

/// The shards from before a split into `count` that have a folder in a timeline.
pub async fn earlier_shards(
    objects: &Objects,
    tenant: TenantId,
    timeline: TimelineId,
    count: u8,
) -> Result<Vec<Shard>> {
    let prefix = timeline_prefix(tenant, timeline);
    let folders = objects.list_with_delimiter(Some(&prefix)).await.map_err(classify)?;
    let has_folder =
        |shard: &Shard| folders.common_prefixes.contains(&prefix.clone().join(shard.to_string()));
    Ok(Shard::all_before(count).filter(has_folder).collect())
}

/// How far each of the `count` shards that have keys of `old` has stored its timeline.
pub async fn stored_by_successors(objects: &Objects, old: TimelineName, count: u8) -> Result<Lsn> {
    let position = |shard| async move {
        let home = Home::Timeline(TimelineName { shard, ..old });
        let current = home.current_manifest(objects, None).await?;
        Result::<_>::Ok(current.map_or(Lsn::ZERO, |(_, manifest)| manifest.position))
    };
    let successors = Shard::all(count).filter(|shard| shard.overlaps(old.shard));
    Ok(try_join_all(successors.map(position)).await?.into_iter().min().unwrap_or_default())
}

impl Owner {
    /// Has a manifest confirmed, and says what that lists of earlier shards' layers.
    pub async fn inherited(&self) -> Result<Inherited> {
        // Read first. The manifest then lists no more than this, and goes at least as far.
        let (snapshot, shard) = (self.snapshot()?, self.core.shard());
        let records = snapshot.stored.iter().flat_map(|run| &run.layers).map(|it| &it.record);
        let layers = records.filter(|it| it.shard != shard).map(|it| u128::from_be_bytes(it.id.0));
        let layers = layers.collect();
        drop(snapshot);
        Ok(Inherited { shard, uploaded: self.upload().await?, layers })
    }
}

/// Deletes what earlier shards stored of a timeline, and no present shard needs. `reports` has each
/// present shard's [`Owner::inherited`], in order.
pub async fn collect_inherited(
    objects: &Objects,
    tenant: TenantId,
    timeline: TimelineId,
    reports: &[Inherited],
) -> Result<()> {
    let count = reports.first().map_or(1, |report| report.shard.count);
    if !reports.iter().map(|report| report.shard).eq(Shard::all(count)) {
        return Err(Error::internal("layers may be collected only on the word of every shard"));
    }
    let heard = if planted::is_on("collection-ignores-siblings") { &reports[..1] } else { reports };
    let needed = HashSet::<u128>::from_iter(heard.iter().flat_map(|it| &it.layers).copied());
    let uploaded = reports.iter().map(|report| report.uploaded).min().unwrap_or_default();
    let earlier = earlier_shards(objects, tenant, timeline, count).await?;
    let homes = earlier.into_iter().map(|shard| TimelineName { tenant, timeline, shard });
    let collect = |name| collect_folder(objects, Home::Timeline(name), uploaded, &needed);
    try_join_all(homes.map(collect)).await.map(drop)
}

/// The old shard's owner may still be at work, and sees no successor's manifest in its own folder.
/// So a layer goes only if it was listed before the search for holds began: a hold is put first.
async fn collect_folder(
    objects: &Objects,
    home: Home,
    uploaded: Lsn,
    needed: &HashSet<u128>,
) -> Result<()> {
    let stored = HashSet::<_>::from_iter(home.layer_paths(objects).await?);
    let uploaded = if planted::is_on("collection-ignores-holds") { Lsn::MAX } else { uploaded };
    let is_needed =
        |path: &_| layer_id(path).is_some_and(|id| needed.contains(&u128::from_be_bytes(id.0)));
    let used = stored.iter().filter(|path| is_needed(path)).cloned().collect();
    let (unheld, _) = home.objects_before(objects, OwnerEpoch::MAX, uploaded, None, &used).await?;
    let (manifests, mut others): (Vec<_>, _) =
        unheld.into_iter().partition(|path| home.is_manifest(path));
    others.retain(|path| stored.contains(path) || Home::is_end_marker(path));
    // Manifests go first, so that an interruption leaves none that lacks its layers.
    for paths in [manifests, others] {
        let count = paths.len() as u64;
        delete_all(objects, paths).await?;
        METRICS.deleted_objects.inc_by(count);
    }
    Ok(())
}
