//! What becomes of a tenant's old shards on this server after a split.
//!
//! They can be read for as long as they have the WAL, but never uploaded. Like any timeline, one leaves
//! memory only once its WAL is found elsewhere. Until then a rescue has a new shard take that over.

use std::sync::Arc;

use silt_base::{Error, Lsn, Result, Shard, TenantId};
use silt_layers::{TimelineName, noted_shard_count, stored_by_successors};
use silt_objects::Objects;

use crate::open_timelines::{OpenTimelines, Resident};

impl OpenTimelines {
    /// Sends away the shards from before the tenant's last split, and returns the count of that.
    pub async fn retire_split_shards(&self, tenant: TenantId) -> Result<Option<u8>> {
        let Some(count) = noted_shard_count(&self.pool().objects, tenant).await? else {
            return Ok(None);
        };
        let is_old = |name: TimelineName| name.tenant == tenant && name.shard.count < count;
        for old in self.all().iter().filter(|it| is_old(it.layers.name())) {
            old.send_away();
            old.was_split.cancel();
        }
        Shard::all_before(count).for_each(|shard| self.store().release_shard(tenant, shard));
        Ok(Some(count))
    }

    /// The same timeline in memory under a shard from before a split, that which has ingested most.
    pub fn furthest_predecessor(&self, name: TimelineName) -> Option<Arc<Resident>> {
        let open = |shard| self.find_named(TimelineName { shard, ..name });
        name.shard.predecessors().filter_map(open).max_by_key(|it| it.layers.ingested())
    }
}

impl Resident {
    /// Gives `wait` up at a split. An old shard may never get the WAL or the room that it waits for,
    /// and whoever waits keeps it in memory, with its share of the disk.
    pub async fn unless_split<T>(&self, wait: impl Future<Output = T>) -> Result<T> {
        let shard = self.layers.name().shard;
        let outcome = self.was_split.run_until_cancelled(wait).await;
        outcome.ok_or_else(|| Error::superseded(format_args!("shard {shard} was split")))
    }
}

/// How far the shards that `name` was split into have all uploaded, or zero if it was not split.
pub(crate) async fn uploaded_by_successors(objects: &Objects, name: TimelineName) -> Result<Lsn> {
    match noted_shard_count(objects, name.tenant).await? {
        Some(count) if count > name.shard.count => stored_by_successors(objects, name, count).await,
        _ => Ok(Lsn::ZERO),
    }
}
