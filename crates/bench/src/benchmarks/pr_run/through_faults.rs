//! The main job for a cluster whose machines fail meanwhile. It keeps when and where each run was,
//! and leaves it to the caller to say which failures a fault excuses.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::{join_all, try_join_all};
use silt_base::{Error, ErrorKind, Result};
use tokio_util::task::AbortOnDropHandle;

use super::plan::{Plan, PlannedRun};
use super::run::{Finished, Run};
use super::summary::ALLOWANCE;
use super::tenants::Tenants;
use super::{Options, baseline};
use crate::application::Primary;
use crate::harness::{
    Cluster, Locating, Outage, StepCounts, Whereabouts, choose_seed, milliseconds, progress,
};

/// There are too many runs to time each on stock Postgres. So a few are timed for each tenant and
/// kind of migration, and the fastest stands for them all, which can only overstate the excess.
const STOCK_RUNS_PER_GROUP: usize = 2;

pub struct Job {
    options: Options,
    plan: Plan,
    tenants: Tenants,
    runs: Vec<Arc<Run>>,
}

/// One run. Its answers have been checked if it came from [`Job::finish`].
pub struct Traced<T> {
    /// Its number, tenant and kind.
    pub name: String,
    pub due: Instant,
    pub ended: Instant,
    /// `None` if it never had a session.
    pub session: Option<Whereabouts>,
    pub outcome: Result<T>,
}

/// The runs as they ended.
pub struct Launched(Vec<Traced<Finished>>);

/// Of a run whose every answer was right.
pub struct Times {
    pub wait: Duration,
    pub excess_ms: f64,
    pub fork: Duration,
    pub connect: Duration,
    pub drop: Duration,
}

impl Job {
    /// Loads the tenants and starts their primaries. With a `length`, runs keep arriving for about
    /// that long, whatever `--runs` says.
    pub async fn prepare(
        cluster: &Cluster,
        mut options: Options,
        length: Option<Duration>,
    ) -> Result<Self> {
        if let Some(length) = length {
            let hours = length.div_duration_f64(Duration::from_hours(1));
            options.runs = (hours * options.runs_per_hour()).ceil() as u32;
        }
        let plan = Plan::draw(&options, choose_seed(options.seed));
        progress("loading tenants, and making what runs start from");
        let tenants = Tenants::set_up(cluster, &plan).await?;
        let runs = tenants.prepare(&plan.runs).await?;
        tokio::time::sleep(options.quiet).await;
        Ok(Self { options, plan, tenants, runs })
    }

    /// Starts each run when it is due, counted from now, and waits for all.
    pub async fn launch(&self) -> Result<Launched> {
        progress(format_args!("{} runs at {} an hour", self.runs.len(), self.rate()));
        let (start, mut tasks) = (Instant::now(), Vec::new());
        for run in &self.runs {
            let (run, due) = (Arc::clone(run), start + run.planned.due);
            tokio::time::sleep_until(due.into()).await;
            tasks.push(AbortOnDropHandle::new(tokio::spawn(trace(run, due))));
        }
        try_join_all(tasks).await.map(Launched).map_err(Error::internal)
    }

    pub fn rate(&self) -> f64 {
        self.options.runs_per_hour()
    }

    /// Stops the primaries, and returns the outages of their connections or what went wrong.
    pub async fn stop_primaries(&mut self) -> Vec<Result<Vec<Outage>>> {
        join_all(self.tenants.take_primaries().into_iter().map(Primary::stop_after_faults)).await
    }

    /// Checks every answer, and times the SQL on stock Postgres. A wrong answer is `Damaged`.
    pub async fn finish(self, launched: Launched) -> Result<Vec<Traced<Times>>> {
        progress("checking the answers, and timing the same SQL on stock Postgres");
        let group = |run: &PlannedRun| (run.tenant, run.script.migration_shape());
        let mut sampled = HashMap::<_, Vec<_>>::new();
        for run in &self.plan.runs {
            let sample = sampled.entry(group(run)).or_default();
            sample.extend((sample.len() < STOCK_RUNS_PER_GROUP).then(|| Arc::clone(run)));
        }
        let sample = sampled.values().flatten().cloned().collect();
        let stock_times = baseline::time_some(&self.options, &self.plan, sample).await?;
        let judge = |run: &Run, finished: Finished| {
            run.check(&finished).map_err(|error| Error::new(ErrorKind::Damaged, error))?;
            let stock = sampled[&group(&run.planned)].iter().map(|it| stock_times[it.number]).min();
            let Finished { wait, fork_time: fork, connect_time: connect, drop_time, .. } = finished;
            let excess_ms =
                milliseconds(wait) - ALLOWANCE * milliseconds(stock.unwrap_or_default());
            Ok(Times { wait, excess_ms, fork, connect, drop: drop_time })
        };
        let judged = self.runs.iter().zip(launched.0).map(|(run, traced)| {
            let Traced { name, due, ended, session, outcome } = traced;
            Traced { name, due, ended, session, outcome: outcome.and_then(|it| judge(run, it)) }
        });
        Ok(judged.collect())
    }
}

async fn trace(run: Arc<Run>, due: Instant) -> Traced<Finished> {
    let (mut locating, counts) = (None, &mut StepCounts::off());
    let observe = |branch: &_, session: &_| locating = Some(Locating::start(branch, session));
    let outcome = run.execute_observed(due, counts, observe).await;
    let ended = Instant::now();
    let session = match locating {
        Some(locating) => Some(locating.finish().await),
        None => None,
    };
    let PlannedRun { number, tenant, kind, class, .. } = &*run.planned;
    let name = format!("run {number} (tenant {tenant}, {}, {})", kind.name(), class.name());
    Traced { name, due, ended, session, outcome }
}
