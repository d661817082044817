//! Splits a tenant into more shards while it serves, on request or because it has grown.
//!
//! The split is one catalog transaction, which replaces the tenant's owners. So a crash finds it
//! done or not begun, and it takes as long for any size and any number of branches. All else
//! follows when it is next needed:
//!
//! - the old owners are never confirmed again, so they can neither delete nor have WAL trimmed;
//! - a new shard reads the old shard's manifest until it has uploaded one, and ingests from there;
//! - a timeline's [`Uploads`] row is widened by its next upload;
//! - clients learn the new shards from their routes;
//! - garbage collection frees the old shards' layers, as `silt_layers::collect_inherited` explains.

use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use silt_base::Result;

use super::{Auditor, Uploader, within};
use crate::cluster::{Shards, split};
use crate::history::History;
use crate::rows::{AuditEntry, RequestId, Rows, Slot, Tenant, TenantFacts, Timeline, Uploads};

/// How long a split waits for the old owners to upload what the new ones would have to ingest.
const UPLOAD_PATIENCE: Duration = Duration::from_secs(5);
const UPLOADS_AT_ONCE: usize = 32;

pub struct Splitter {
    pub rows: Rows,
    pub shards: Arc<Shards>,
    pub history: Arc<History>,
    pub uploader: Arc<Uploader>,
    pub auditor: Auditor,
    /// The size at which a shard is split.
    pub shard_size: u64,
}

impl Splitter {
    /// Gives the tenant `count` shards, unless it has that many. `request` is `None` if nobody asked.
    pub async fn split(
        &self,
        tenant: &Tenant,
        count: u8,
        request: Option<RequestId>,
    ) -> Result<Tenant> {
        split::check_count(tenant.shard_count(), count)?;
        let (name, upload) = (&tenant.facts.name, self.upload_writers(&tenant.facts));
        if count > tenant.shard_count()
            && let Err(error) = within(UPLOAD_PATIENCE, upload).await
        {
            tracing::info!(tenant = name, %error, "new shards will ingest what is not uploaded");
        }
        let split = self.rows.transact(|transaction| async move {
            let mut tenant = tenant.check_alive(&transaction).await?;
            let before = self.shards.split(&transaction, tenant.facts.id, count).await?;
            if before != count {
                tenant.split_into = Some(count);
                transaction.put(&tenant);
                let entry = match request {
                    Some(request) => tenant.audit(request, "tenant.split"),
                    None => AuditEntry::new(None, "tenant.split", name).of(&tenant.facts),
                };
                entry.with_detail(format!("from {before} shards to {count}")).record(&transaction);
            }
            Ok(tenant)
        });
        split.await
    }

    /// Splits the tenant if what it stores calls for that.
    pub async fn split_if_grown(&self, facts: &TenantFacts) -> Result<()> {
        let tenant = self.rows.get(&Tenant::at(&facts.name)).await?;
        let Some(tenant) = tenant.filter(|it| it.facts.id == facts.id && !it.is_being_deleted)
        else {
            return Ok(());
        };
        let (present, servers) = (tenant.shard_count(), self.shards.server_count());
        let count_for = |bytes| split::count_for(present, bytes, self.shard_size, servers);
        if count_for(u64::MAX) == present {
            return Ok(());
        }
        let bytes = self.auditor.storage(&tenant).await?.bytes;
        let count = count_for(bytes);
        if count > present {
            tracing::info!(tenant = facts.name, bytes, count, "splitting a tenant that has grown");
            self.split(&tenant, count, None).await?;
        }
        Ok(())
    }

    /// Shortens the wait of the first reads from the new shards. Nothing else depends on it.
    async fn upload_writers(&self, tenant: &TenantFacts) -> Result<()> {
        let upload = |timeline: Timeline| async move {
            if timeline.membership.is_none() || timeline.is_ended {
                return Ok(());
            }
            // A brief fork has little WAL, and would otherwise never be uploaded at all.
            let is_lasting = self.rows.get(&Uploads::at(timeline.id)).await?.is_some();
            if is_lasting && self.rows.get(&Slot::at(timeline.id, None)).await?.is_some() {
                let head = self.history.log(&timeline).head().await?;
                self.uploader.upload(&timeline, head).await?;
            }
            Ok(())
        };
        let timelines = self.rows.scan(Timeline::of(tenant.id));
        timelines.try_for_each_concurrent(UPLOADS_AT_ONCE, upload).await
    }
}
