//! Runs the catalog's queue of tasks, on the controller that leads.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryStreamExt};
use silt_api::Timestamp;
use silt_base::Result;
use silt_catalog::at_leisure;

use super::{Cleaner, LONG_CALL, Reclaimer, Running, StorageLimits, queue, within};
use crate::audit_log::{ARCHIVE_AFTER, AuditLog};
use crate::bootstrap::Bootstrap;
use crate::branches::Branches;
use crate::cluster::{Memberships, Nodes};
use crate::rows::{Group, Key, Lane, RECEIPTS_KEPT_FOR, Receipt, Row, Rows, Task, Work};
use crate::tenants::Tenants;
use crate::transfers::Leases;

const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// Looking past the backlog of an outage must not keep the catalog busy.
const PAUSE_PER_LOOK: u32 = 8;
const PAUSE_MAX: Duration = Duration::from_secs(2);
/// One outage holds up all tasks of a kind, so each kind has places of its own.
const QUICK_TASKS_PER_KIND: usize = 64;
/// With more tasks than this under way, there is a backlog, and new ones hurry.
const TASKS_AT_LEISURE_MAX: usize = QUICK_TASKS_PER_KIND * 3 / 4;
/// Every task can be cut short at any point, and is then run again.
const QUICK_TASK_DEADLINE: Duration = Duration::from_secs(600);
const SLOW_TASKS_AT_ONCE: usize = 16;
/// A slow task can take hours, so one tenant may not have every place.
const SLOW_TASKS_PER_TENANT: usize = SLOW_TASKS_AT_ONCE / 2;
const SWEEP_INTERVAL: Duration = Duration::from_secs(600);
/// Each sweep lists the objects of all tenants.
const ORPHAN_SWEEP_INTERVAL: Duration = Duration::from_hours(6);
const RECEIPTS_PER_TRANSACTION: usize = 100;

pub struct Worker {
    pub rows: Rows,
    pub nodes: Arc<Nodes>,
    pub bootstrap: Arc<Bootstrap>,
    pub tenants: Arc<Tenants>,
    pub branches: Arc<Branches>,
    pub memberships: Arc<Memberships>,
    pub cleaner: Cleaner,
    pub leases: Leases,
    pub reclaimer: Reclaimer,
    pub storage_limits: StorageLimits,
    pub audit_log: AuditLog,
}

impl Worker {
    pub async fn run(self: &Arc<Self>) {
        tokio::join!(
            self.run_lane(Lane::Quick, Running::new(usize::MAX, QUICK_TASKS_PER_KIND)),
            self.run_lane(Lane::Slow, Running::new(SLOW_TASKS_AT_ONCE, SLOW_TASKS_PER_TENANT)),
            self.sweep_catalog(),
            self.reclaimer.collect_staging_files(),
            self.sweep_orphans(),
        );
    }

    async fn run_lane(self: &Arc<Self>, lane: Lane, mut running: Running<String, Group>) {
        let mut tasks = FuturesUnordered::new();
        loop {
            let began = Instant::now();
            if self.nodes.is_leader() && self.bootstrap.is_laid() {
                for task in queue::take_due(&self.rows, lane, &mut running).await {
                    let (name, worker) = (task.work.to_string(), self.clone());
                    let may_wait =
                        task.work.ends_a_run() && running.count() <= TASKS_AT_LEISURE_MAX;
                    let attempt = async move { worker.attempt(task).await };
                    let attempt = match may_wait {
                        true => tokio::spawn(at_leisure(attempt)),
                        false => tokio::spawn(attempt),
                    };
                    tasks.push(async move { (attempt.await, name).1 });
                }
            }
            // Looks again once half are done, so that a long queue costs few reads.
            let enough = running.count() / 2;
            let drain = async {
                while let Some(name) = tasks.next().await {
                    running.finish(&name);
                    if running.count() <= enough {
                        return;
                    }
                }
                std::future::pending().await
            };
            let pause = (began.elapsed() * PAUSE_PER_LOOK).clamp(POLL_INTERVAL, PAUSE_MAX);
            tokio::time::timeout(pause, drain).await.ok();
        }
    }

    async fn attempt(&self, task: Task) {
        let deadline = if task.work.lane() == Lane::Slow { LONG_CALL } else { QUICK_TASK_DEADLINE };
        let perform = || within(deadline, self.perform(&task.work));
        if queue::attempt(&self.rows, &task, perform).await.is_err() {
            tokio::time::sleep(queue::RETRY_PAUSE_MIN).await;
        }
    }

    async fn perform(&self, work: &Work) -> Result<()> {
        match work {
            Work::Expire { tenant, branch } => self.branches.expire(*tenant, branch).await,
            Work::FinishChange { tenant, branch } => {
                self.branches.finish_change(*tenant, branch).await
            }
            Work::FinishTenantDeletion(facts) => {
                self.tenants.finish_deletion(facts).await?;
                self.reclaimer.history.search.note_tenant_deletion(facts).await
            }
            Work::Seal(timeline) => self.branches.seal_late(*timeline).await,
            Work::EndSessions(timeline, old) => self.branches.end_sessions(*timeline, old).await,
            Work::TellProtection { tenant, branch } => {
                self.branches.tell_protection(*tenant, branch).await
            }
            Work::FinishMove(timeline) => self.memberships.finish_move(*timeline).await,
            Work::ReclaimTenant(tenant) => self.reclaimer.reclaim_tenant(tenant).await,
            Work::Reclaim(timeline) => self.reclaimer.reclaim(*timeline).await,
            Work::ExpireTransfer(id) => self.leases.expire(*id).await,
            Work::Sweep(timeline) => self.reclaimer.sweep(*timeline).await,
            Work::Clean(timeline) => self.cleaner.clean_queued(*timeline).await,
            Work::CleanTenant(tenant) => self.cleaner.queue_tenant(*tenant).await,
            Work::PurgeBranch { tenant, branch, id } => {
                self.branches.purge_if_due(*tenant, branch, *id).await
            }
            Work::PurgeTenant(facts) => self.tenants.purge(facts).await,
            Work::CheckStorage(facts) => self.storage_limits.check(facts).await,
        }
    }

    async fn sweep_catalog(&self) {
        loop {
            tokio::time::sleep(SWEEP_INTERVAL).await;
            if !self.nodes.is_leader() {
                continue;
            }
            if let Err(error) = queue::mend(&self.rows).await {
                tracing::warn!(%error, "cannot look through the tasks");
            }
            let strays =
                self.reclaimer.computes.end_stray_readers(Key::all(), "a branch has changed");
            if let Err(error) = strays.await {
                tracing::warn!(%error, "cannot stop a read-only compute");
            }
            if let Err(error) = self.delete_old_receipts().await {
                tracing::warn!(%error, "cannot delete old receipts");
            }
            if let Err(error) =
                self.audit_log.archive_before(Timestamp::now() - ARCHIVE_AFTER).await
            {
                tracing::warn!(%error, "cannot move the audit log to object storage");
            }
        }
    }

    async fn sweep_orphans(&self) {
        loop {
            let mut pause = POLL_INTERVAL;
            if self.nodes.is_leader() && self.bootstrap.is_laid() {
                pause = ORPHAN_SWEEP_INTERVAL;
                if let Err(error) = self.reclaimer.sweep_overflow().await {
                    tracing::warn!(%error, "cannot look for overflow that was left behind");
                }
                if let Err(error) = self.reclaimer.sweep_profiles().await {
                    tracing::warn!(%error, "cannot look for read profiles that were left behind");
                }
            }
            tokio::time::sleep(pause).await;
        }
    }

    async fn delete_old_receipts(&self) -> Result<()> {
        let edge = self.rows.clock().ago(RECEIPTS_KEPT_FOR);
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
