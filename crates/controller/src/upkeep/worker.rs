//! Runs the catalog's queue of tasks, on the controller that leads.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryStreamExt};
use silt_api::Timestamp;
use silt_base::{ErrorKind, Result};

use super::{Cleaner, Foundation, Reclaimer};
use crate::branches::Branches;
use crate::cluster::{Memberships, Nodes};
use crate::metrics::METRICS;
use crate::rows::{Branch, Key, Lane, Receipt, Row, Rows, Task, Work};
use crate::tenants::Tenants;
use crate::transfers::Leases;

const POLL_INTERVAL: Duration = Duration::from_millis(250);
const QUICK_TASKS_AT_ONCE: usize = 64;
const SLOW_TASKS_AT_ONCE: usize = 16;
const RETRY_PAUSE_MIN: Duration = Duration::from_secs(1);
const RETRY_PAUSE_MAX: Duration = Duration::from_secs(60);
const RECEIPTS_KEPT_FOR: Duration = Duration::from_secs(3600);
const RECEIPT_SWEEP_INTERVAL: Duration = Duration::from_secs(600);
const RECEIPTS_PER_TRANSACTION: usize = 100;

pub struct Worker {
    pub rows: Rows,
    pub nodes: Arc<Nodes>,
    pub foundation: Arc<Foundation>,
    pub tenants: Arc<Tenants>,
    pub branches: Arc<Branches>,
    pub memberships: Arc<Memberships>,
    pub cleaner: Arc<Cleaner>,
    pub leases: Leases,
    pub reclaimer: Reclaimer,
}

impl Worker {
    pub async fn run(self: &Arc<Self>) {
        tokio::join!(
            self.run_lane(Lane::Quick, QUICK_TASKS_AT_ONCE),
            self.run_lane(Lane::Slow, SLOW_TASKS_AT_ONCE),
            self.sweep_receipts(),
        );
    }

    async fn run_lane(self: &Arc<Self>, lane: Lane, at_once: usize) {
        // The same work never runs twice at once on one controller.
        let mut running = HashSet::new();
        let mut tasks = FuturesUnordered::new();
        loop {
            for task in self.due(lane, 2 * at_once).await {
                let name = task.work.to_string();
                if running.len() < at_once && running.insert(name.clone()) {
                    let worker = self.clone();
                    let attempt = tokio::spawn(async move { worker.attempt(task).await });
                    tasks.push(async move { (attempt.await, name).1 });
                }
            }
            // Looks again once half are done, so that a long queue costs few reads.
            let enough = running.len() / 2;
            let drain = async {
                while let Some(name) = tasks.next().await {
                    running.remove(&name);
                    if running.len() <= enough {
                        return;
                    }
                }
                std::future::pending().await
            };
            tokio::time::timeout(POLL_INTERVAL, drain).await.ok();
        }
    }

    async fn due(&self, lane: Lane, limit: usize) -> Vec<Task> {
        if !self.nodes.is_leader() || !self.foundation.is_laid() {
            return Vec::new();
        }
        let earliest = self.rows.page(&Task::in_lane(lane), None, limit).await;
        let earliest = earliest.inspect_err(|error| tracing::debug!(%error, "cannot read tasks"));
        let now = Timestamp::now();
        earliest.into_iter().flatten().take_while(|task| task.due <= now).collect()
    }

    /// Runs a task, and deletes it or puts it off.
    async fn attempt(&self, task: Task) {
        let retry = self.perform(&task.work).await.err().map(|error| {
            if error.kind() != ErrorKind::Busy {
                METRICS.tasks_failed.inc();
                tracing::warn!(work = %task.work, %error, "a task failed, and will run again");
            }
            let pause = RETRY_PAUSE_MIN.saturating_mul(2u32.saturating_pow(task.failures));
            let due = Timestamp::now() + pause.min(RETRY_PAUSE_MAX);
            Task { due, work: task.work.clone(), failures: task.failures.saturating_add(1) }
        });
        let recorded = self.rows.write(|transaction| {
            transaction.delete(task.key());
            retry.as_ref().inspect(|retry| transaction.put(*retry));
        });
        match recorded.await {
            Ok(()) => drop(METRICS.tasks_done.inc_by(retry.is_none().into())),
            Err(_) => tokio::time::sleep(RETRY_PAUSE_MIN).await,
        }
    }

    async fn perform(&self, work: &Work) -> Result<()> {
        match work {
            Work::Expire { tenant, branch } => {
                self.branches.delete_if(*tenant, branch, has_expired).await
            }
            Work::FinishChange { tenant, branch } => {
                self.branches.finish_change(*tenant, branch).await
            }
            Work::FinishTenantDeletion(facts) => self.tenants.finish_deletion(facts).await,
            Work::FinishMove(timeline) => self.memberships.repair(*timeline).await,
            Work::ReclaimTenant(tenant) => self.reclaimer.reclaim_tenant(tenant).await,
            Work::Reclaim(timeline) => self.reclaimer.reclaim(*timeline).await,
            Work::ExpireTransfer(id) => self.leases.expire(*id).await,
            Work::Sweep(timeline) => self.reclaimer.sweep(*timeline).await,
            Work::Clean(timeline) => self.cleaner.clean_queued(*timeline).await,
            Work::CleanTenant(tenant) => self.cleaner.queue_tenant(*tenant).await,
        }
    }

    async fn sweep_receipts(&self) {
        loop {
            tokio::time::sleep(RECEIPT_SWEEP_INTERVAL).await;
            if self.nodes.is_leader()
                && let Err(error) = self.delete_old_receipts().await
            {
                tracing::warn!(%error, "cannot delete old receipts");
            }
        }
    }

    async fn delete_old_receipts(&self) -> Result<()> {
        let edge = Timestamp::now() - RECEIPTS_KEPT_FOR;
        let receipts = self.rows.scan(Key::<Receipt>::all());
        let old = receipts.try_filter(|receipt| std::future::ready(receipt.written_at < edge));
        let mut batches =
            old.try_chunks(RECEIPTS_PER_TRANSACTION).map_err(|failed| failed.1).boxed();
        while let Some(batch) = batches.try_next().await? {
            let keys = batch.iter().map(Row::key);
            self.rows.write(|transaction| keys.for_each(|key| transaction.delete(key))).await?;
        }
        Ok(())
    }
}

fn has_expired(branch: &Branch) -> bool {
    branch.expires_at.is_some_and(|due| due <= Timestamp::now())
}
