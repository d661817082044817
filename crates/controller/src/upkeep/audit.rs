//! Answers operators' questions about what is stored: one page, and the space used.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use silt_api::{Page, Storage};
use silt_base::{Error, Key, Result, Shard};
use silt_objects::{Objects, classify, image_prefix, tenant_prefix};

use crate::cluster::Shards;
use crate::history::{History, Point};
use crate::rows::Tenant;

pub struct Auditor {
    pub shards: Arc<Shards>,
    pub history: Arc<History>,
    pub objects: Objects,
}

impl Auditor {
    pub async fn page(&self, point: &Point, key: Key) -> Result<Page> {
        let (tenant, lsn) = (&point.timeline.tenant, point.position);
        let shard = Shard::of(key, self.shards.count(tenant.id).await?);
        let ancestry = &self.history.ancestry(&point.timeline).await?;
        let read = self.shards.ask_any(tenant.id, shard, |server| async move {
            server.read(ancestry.subject(shard), lsn, vec![key], false).await
        });
        let page = read.await?.pages.pop().ok_or_else(|| Error::internal("an empty answer"))?;
        let key = silt_postgres::key::describe(key);
        let absent = || Error::not_found(format_args!("there is no page {key} at {lsn}"));
        let bytes = page.value.ok_or_else(absent)?.to_vec();
        let (records_replayed, layers_visited) = (page.records_replayed, page.layers_visited);
        Ok(Page { key, lsn, bytes, records_replayed, layers_visited })
    }

    pub async fn storage(&self, tenant: &Tenant) -> Result<Storage> {
        let import = tenant.owns_image.then(|| image_prefix(tenant.facts.image));
        let prefixes = stream::iter(import.into_iter().chain([tenant_prefix(tenant.facts.id)]));
        let objects =
            prefixes.flat_map(|prefix| self.objects.list(Some(&prefix))).map_err(classify);
        let add = |sum: Storage, object: object_store::ObjectMeta| async move {
            Ok(Storage { objects: sum.objects + 1, bytes: sum.bytes + object.size })
        };
        objects.try_fold(Storage::default(), add).await
    }
}
