//! Tells a controller which timelines hold log here, and acts on its advice.

use std::cmp::Reverse;
use std::time::{Duration, Instant};

use futures::future::join_all;
use silt_base::{Lsn, Result};
use silt_consensus::{Action, Head, Request};
use silt_log_client::{Acceptors, archive};
use silt_wire::protocol::control::{LogAdvice, LogReport};
use tokio::sync::mpsc::Sender;
use tokio::time::sleep;

use super::BackgroundTasks;
use super::schedule::{Schedule, TICK, Urgency};
use crate::metrics::METRICS;
use crate::store::{Holding, Task};

const LARGEST_SHOWN: usize = 5;
const CALL_TIMEOUT: Duration = Duration::from_secs(5);
const HEAD_PATIENCE: Duration = Duration::from_secs(1);
/// Past this share of the disk limit, every timeline that holds more than most counts as large.
const FILLING_PERCENT: u64 = 25;

impl BackgroundTasks {
    pub(super) async fn report_logs(&self, trims: Sender<(Holding, Lsn)>) -> Result<()> {
        let mut schedule = Schedule::new();
        loop {
            sleep(TICK).await;
            let now = Instant::now();
            let mut holdings = self.engine.store.holdings(now);
            let log_bytes = holdings.iter().map(Holding::bytes).sum();
            self.publish_figures(log_bytes);
            let large = self.large_bytes(log_bytes / holdings.len().max(1) as u64);
            self.publish_largest(&mut holdings, large);

            let rate = |holding: Holding| {
                let (urgency, wants_upload) = self.urgency(&holding, large);
                (holding.id, urgency, (holding, wants_upload))
            };
            if self.engine.store.standing.belongs()
                && let due = schedule.take_due(holdings.into_iter().map(rate).collect(), now)
                && !due.is_empty()
                && let Err(error) = self.report(&due, &trims).await
            {
                tracing::debug!(%error, "cannot report logs");
            }
        }
    }

    fn large_bytes(&self, average: u64) -> u64 {
        let is_filling = self.engine.store.space().percent_used() >= FILLING_PERCENT;
        self.options.log_upload_size.min(if is_filling { average } else { u64::MAX })
    }

    /// How soon to report a timeline, and whether to ask for its upload.
    fn urgency(&self, holding: &Holding, large: u64) -> (Urgency, bool) {
        let is_old = holding.age >= self.options.log_upload_age
            || holding.offloaded > Lsn::ZERO
            || self.is_former_member(holding);
        if holding.bytes() >= large.max(1) {
            (Urgency::Large(holding.bytes()), true)
        } else if holding.status.membership.successors.is_some() {
            (Urgency::Moving, is_old)
        } else if is_old {
            (Urgency::Old(holding.age), true)
        } else {
            (Urgency::Quiet, false)
        }
    }

    async fn report(
        &self,
        batch: &[(Holding, bool)],
        trims: &Sender<(Holding, Lsn)>,
    ) -> Result<()> {
        let reports = batch.iter().map(|(holding, wants_upload)| describe(holding, *wants_upload));
        let control = self.node.control().with_timeout(CALL_TIMEOUT);
        let advice = control.report_logs(self.me(), reports.collect()).await?;
        let checks = batch.iter().zip(advice).map(|((holding, _), advice)| async move {
            let is_safe = !matches!(advice, LogAdvice::Unknown) || self.was_deleted(holding).await;
            if let LogAdvice::Keep { uploaded, .. } = advice
                && uploaded.min(holding.status.commit) > holding.status.trimmed
            {
                trims.try_send((holding.clone(), uploaded)).ok();
            }
            let leave = self.leave(holding, &advice).await;
            let tasks = is_safe.then(|| self.tasks_for(holding, advice));
            tasks.into_iter().flatten().chain([leave]).flatten().map(|task| (holding.id, task))
        });
        self.engine.perform(join_all(checks).await.into_iter().flatten().collect()).await
    }

    fn is_former_member(&self, holding: &Holding) -> bool {
        !holding.status.membership.includes(self.me())
    }

    /// Gathers what a former member must know before it may drop its WAL.
    async fn leave(&self, holding: &Holding, advice: &LogAdvice) -> Option<Task> {
        let (&LogAdvice::Keep { uploaded, .. }, status) = (advice, &holding.status) else {
            return None;
        };
        if !self.is_former_member(holding) || uploaded < status.commit {
            return None;
        }
        if uploaded >= status.end {
            return Some(Task::Leave { uploaded, head: None });
        }
        let log = Acceptors::new(self.node.dialer()).log(holding.id.tenant, &holding.spec());
        // Members that have forgotten a deletion would begin the log anew to give its head.
        if !log.is_remembered().await {
            return None;
        }
        let position = log.with_patience(HEAD_PATIENCE).head().await.ok()?;
        let head = Head { generation: status.membership.generation, position };
        Some(Task::Leave { uploaded, head: Some(head) })
    }

    /// A timeline leaves the catalog only after a majority hold its tombstone. If they still
    /// have its log, it is the catalog that has lost something.
    async fn was_deleted(&self, holding: &Holding) -> bool {
        let log = Acceptors::new(self.node.dialer()).log(holding.id.tenant, &holding.spec());
        log.is_gone().await
    }

    fn tasks_for(&self, holding: &Holding, advice: LogAdvice) -> [Option<Task>; 2] {
        let Holding { start, ref status, offloaded, .. } = *holding;
        let request =
            |membership, action| Task::Request(Request::lone(self.me(), start, membership, action));
        let forget = |is_needless: bool| {
            (is_needless && offloaded > Lsn::ZERO).then(|| self.drop_archive(holding))
        };
        match advice {
            LogAdvice::Unknown => {
                [Some(request(status.membership.clone(), Action::Delete)), forget(true)]
            }
            LogAdvice::Keep { uploaded, membership } => {
                let is_newer = membership.generation > status.membership.generation;
                let configure = is_newer.then(|| request(membership.into(), Action::Configure));
                [configure, forget(uploaded >= offloaded)]
            }
        }
    }

    /// The controller deletes archived log after each upload, but ours may have arrived later.
    /// The caller has the catalog's word on that upload, or [`Self::was_deleted`].
    fn drop_archive(&self, &Holding { id, offloaded, .. }: &Holding) -> Task {
        let objects = self.objects().cloned();
        tokio::spawn(async move {
            archive::discard_before(&objects?, id.tenant, id.timeline, offloaded).await
        });
        Task::ForgetOffloaded(offloaded)
    }

    fn publish_largest(&self, holdings: &mut [Holding], large: u64) {
        holdings.sort_unstable_by_key(|holding| Reverse(holding.bytes()));
        let largest = holdings.iter().take(LARGEST_SHOWN).filter(|holding| holding.bytes() > 0);
        let reports = largest.map(|holding| describe(holding, self.urgency(holding, large).1));
        let reports = reports.collect();
        self.node.update_status(|status| status.largest_logs = reports);
    }

    fn publish_figures(&self, log_bytes: u64) {
        let (space, timelines) =
            (self.engine.store.space(), self.engine.store.timelines_in_memory() as u64);
        METRICS.disk_bytes.set(space.used as i64);
        METRICS.log_bytes.set(log_bytes as i64);
        METRICS.timelines.set(timelines as i64);
        self.node.update_status(|status| {
            status.load = timelines;
            let figures = [
                ("timelines", timelines),
                ("disk_bytes", space.used),
                ("disk_limit_bytes", space.limit),
                ("upload_lag_bytes", log_bytes),
            ];
            status.figures.extend(figures.map(|(name, figure)| (name.to_owned(), figure)));
        });
    }
}

fn describe(Holding { id, status, .. }: &Holding, wants_upload: bool) -> LogReport {
    LogReport {
        tenant: id.tenant,
        timeline: id.timeline,
        trimmed: status.trimmed,
        committed: status.commit,
        flushed: status.end,
        wants_upload,
    }
}
