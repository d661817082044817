//! Tenants' usage by the hour. None of it is in the catalog; `journal/usage.md` says why.
//!
//! 1. Compute hosts and controllers count in a [`Meter`].
//! 2. Now and then each saves its readings as one object, a *batch*.
//! 3. The leader measures the tenants that the batches name, merges the readings into their
//!    [ledgers](ledger), and only then deletes the batches.

mod ledger;
mod stored;
#[cfg(test)]
mod tests;

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::path::Path;
use silt_api::{Timestamp, UsageQuery};
use silt_base::{Error, Result, TenantId};
use silt_objects::{Objects, delete_all, usage_batches_prefix, usage_prefix};
use silt_wire::protocol::usage::{Hour, Reading};
use silt_wire::protocol::{compute, control};
use silt_wire::{Dialer, Meter, Role};
use tokio::time::{sleep, timeout};

use self::ledger::{DAYS_SHOWN, Entries, HOURS_PER_DAY, Ledger};
use crate::background::Inspector;
use crate::branches::check_version;
use crate::cluster::Nodes;
use crate::migrations::VersionKeeper;
use crate::rollback::DeletionGate;
use crate::rows::{Owners, Rows};

/// Each time costs about five requests to object storage for each tenant that was in use.
const MERGE_INTERVAL: Duration = Duration::from_mins(15);
/// Bounds the memory that a backlog takes.
const BATCHES_AT_ONCE: usize = 512;
const REQUESTS_AT_ONCE: usize = 32;
const FLUSH_TIMEOUT: Duration = Duration::from_secs(30);
const FEATURE: &str = "figures of usage";

pub struct Usage {
    pub rows: Rows,
    pub objects: Objects,
    pub deletions: DeletionGate,
    pub nodes: Arc<Nodes>,
    pub meter: Arc<Meter>,
    pub version: Arc<VersionKeeper>,
    pub inspector: Inspector,
    pub dialer: Dialer,
}

impl Usage {
    pub async fn of_tenant(&self, tenant: TenantId, query: UsageQuery) -> Result<silt_api::Usage> {
        check_version(self.version.read().await?, FEATURE)?;
        if query.from.zip(query.to).is_some_and(|(from, to)| from > to) {
            return Err(Error::invalid("from is later than to"));
        }
        let next = Hour::now().0 + 1;
        let end = query.to.map_or(next, |to| Hour::of(to).0.min(next));
        let start = query.from.map_or(end.saturating_sub(HOURS_PER_DAY), |from| Hour::of(from).0);
        let start = start.max(next.saturating_sub(DAYS_SHOWN * HOURS_PER_DAY + 1));
        let ledger = Ledger { objects: &self.objects, tenant };
        Ok(silt_api::Usage { hours: ledger.show(Hour(start)..Hour(end)).await? })
    }

    pub async fn save_batch(&self, readings: Vec<Reading>) -> Result<()> {
        let today = ledger::day(Hour::now());
        stored::put(&self.objects, usage_batches_prefix(), today, &readings).await
    }

    /// Saves what this controller has counted.
    pub async fn save_own(&self) -> Result<()> {
        self.meter.save(self.version.current(), |readings| self.save_batch(readings)).await
    }

    pub async fn save_last(&self) {
        if !matches!(timeout(Meter::LAST_SAVE_TIMEOUT, self.save_own()).await, Ok(Ok(()))) {
            tracing::info!("the last minutes of tenants' usage may not be saved");
        }
    }

    pub async fn run(&self) {
        let save = async {
            loop {
                sleep(Meter::SAVE_INTERVAL).await;
                if let Err(error) = self.save_own().await {
                    tracing::warn!(%error, "cannot save tenants' usage");
                }
            }
        };
        let merge = async {
            loop {
                sleep(MERGE_INTERVAL).await;
                if self.nodes.is_leader()
                    && let Err(error) = self.merge_batches().await
                {
                    tracing::warn!(%error, "cannot add up tenants' usage");
                }
            }
        };
        tokio::join!(save, merge);
    }

    /// Has every node that is up save its readings, and merges them.
    pub async fn collect_now(&self) -> Result<()> {
        check_version(self.version.read().await?, FEATURE)?;
        let up = Vec::from_iter(
            self.nodes
                .roster()
                .all()
                .filter(|it| !it.is_down())
                .map(|it| (it.row.role, it.row.name)),
        );
        let flushes = up.into_iter().map(|(role, name)| async move {
            let flushed = match role {
                Role::Compute => {
                    let host = compute::Client::new(&self.dialer, name);
                    host.with_timeout(FLUSH_TIMEOUT).flush_usage().await
                }
                Role::Controller => {
                    let controller = control::Client::new(&self.dialer, name);
                    controller.with_timeout(FLUSH_TIMEOUT).flush_usage().await
                }
                _ => Ok(()),
            };
            flushed.map_err(|error| error.context(format_args!("{name} has not saved its usage")))
        });
        let flushed: Result<()> = join_all(flushes).await.into_iter().collect();
        self.merge_batches().await.and(flushed)
    }

    /// It is safe to cut short, and to run on two controllers at once.
    async fn merge_batches(&self) -> Result<()> {
        let batches = silt_objects::list(&self.objects, &usage_batches_prefix()).await?;
        let mut outcome = Ok(());
        for batches in batches.chunks(BATCHES_AT_ONCE) {
            outcome = outcome.and(Box::pin(self.merge(batches.into())).await);
        }
        outcome
    }

    async fn merge(&self, batches: Vec<Path>) -> Result<()> {
        let reads = stream::iter(batches).map(|path| async move {
            let readings = stored::get_if_intact::<Vec<Reading>>(&self.objects, &path).await?;
            Ok::<_, Error>(readings.map(|readings| (path, readings)))
        });
        let mut reads = reads.buffer_unordered(REQUESTS_AT_ONCE);
        let (mut by_tenant, mut merged) = (HashMap::<_, Entries>::new(), Vec::new());
        while let Some(batch) = reads.try_next().await? {
            let Some((path, readings)) = batch else { continue };
            merged.push(path);
            for reading in readings {
                by_tenant.entry(reading.tenant).or_default().note_reading(reading);
            }
        }
        let records = stream::iter(by_tenant).map(|(tenant, entries)| self.record(tenant, entries));
        // One tenant's failure must not keep the others waiting.
        let outcomes: Vec<_> = records.buffer_unordered(REQUESTS_AT_ONCE).collect().await;
        outcomes.into_iter().collect::<Result<()>>()?;
        delete_all(&self.objects, merged).await
    }

    async fn record(&self, tenant: TenantId, mut entries: Entries) -> Result<()> {
        let now = Timestamp::now();
        match self.inspector.stored_bytes(tenant).await {
            Ok(bytes) => entries.note_stored_bytes(now, bytes),
            Err(error) => {
                tracing::warn!(%tenant, %error, "cannot measure a tenant; it is tried again");
                self.meter.touch(tenant);
            }
        }
        Ledger { objects: &self.objects, tenant }.add(entries).await?;
        // A tenant's reclaim removes this row and then the ledger. So one of us sees the other's work.
        if self.rows.get(&Owners::at(tenant)).await?.is_none() {
            let objects = self.deletions.pass().await?;
            delete_all(objects, silt_objects::list(objects, &usage_prefix(tenant)).await?).await?;
        }
        Ok(())
    }
}
