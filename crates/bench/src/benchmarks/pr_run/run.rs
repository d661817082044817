//! One pull-request run.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use silt_api::Compute;
use silt_base::{Error, NodeName, Result};
use silt_forwarder::Statistics;

use super::plan::PlannedRun;
use super::tenants::Tenant;
use crate::application::{Moment, Outcome, Window};
use crate::harness::{Branch, RunsBranch, StepCounts};

/// Writes WAL, and changes no answer.
const LONE_COMMIT: &str = "update writers set steps = steps where id = 0";
const TIME_LIMIT: Duration = Duration::from_secs(180);

pub struct Run {
    pub planned: Arc<PlannedRun>,
    pub tenant: Arc<Tenant>,
    pub source: Source,
    pub trace: Mutex<Trace>,
}

/// What is known of a run even if it fails.
#[derive(Default)]
pub struct Trace {
    /// When it had its branch.
    pub forked: Option<(Instant, Branch)>,
    /// Its compute's host after the tests, or else after its failure. An error names a silent one.
    pub host: Option<Result<NodeName>>,
    pub ended: Option<Instant>,
}

/// Where the run's branch comes from. A prepared branch comes with the moment that it showed.
pub enum Source {
    Head,
    Past,
    ForkOf(Branch, Moment),
    Existing(Branch, Moment),
}

/// Which moment of the primary the branch must show.
#[expect(clippy::large_enum_variant, reason = "there is one for each run")]
enum Expected {
    Within(Window),
    Exactly(Moment),
}

pub struct Finished {
    pub wait: Duration,
    /// From when the run was due.
    pub fork_time: Duration,
    pub connect_time: Duration,
    pub drop_time: Duration,
    pub outcome: Outcome,
    /// By Postgres. Unknown for a reopened branch, whose statistics began earlier.
    pub pages_read: Option<u64>,
    /// As it was after the last test. `None` if a controller could not say.
    pub compute: Option<Compute>,
    /// The same for its forwarder, unless it connected directly.
    pub forwarder: Option<Statistics>,
    expected: Expected,
}

impl Run {
    pub async fn execute(&self, due: Instant) -> Result<Finished> {
        self.execute_counting(due, &mut StepCounts::off()).await
    }

    pub async fn execute_counting(
        &self,
        due: Instant,
        counts: &mut StepCounts,
    ) -> Result<Finished> {
        let steps = async {
            let (fork, expected) = self.fork().await?;
            counts.end_step("fork", 1).await?;
            let forked = Instant::now();
            self.trace.lock().forked = Some((forked, fork.branch.clone()));
            let session = fork.connect().await?;
            let connect_time = forked.elapsed();
            counts.end_step("connect", 1).await?;
            let outcome = self.planned.script.run_timed(&session, counts).await?;
            let connect_time = connect_time + outcome.connect_time;
            if counts.is_on() {
                session.text(LONE_COMMIT).await?;
                counts.end_step("commit", 1).await?;
            }
            let (compute, forwarder) = (self.find_compute().await, fork.statistics());
            let outcome = self.planned.script.audit(&session, outcome).await?;
            let is_new = !matches!(self.source, Source::Existing(..));
            let pages_read = Some(session.pages_read().await?).filter(|_| is_new);
            drop(session);
            let branch = fork.finish().await?;
            counts.skip().await?;
            let dropping = Instant::now();
            branch.delete().await?;
            let (wait, fork_time, drop_time) =
                (outcome.finished - due, forked - due, dropping.elapsed());
            counts.end_step("drop", 1).await?;
            Ok(Finished {
                wait,
                fork_time,
                connect_time,
                drop_time,
                outcome,
                pages_read,
                compute,
                forwarder,
                expected,
            })
        };
        let late = |_| Error::unavailable(format_args!("it did not end within {TIME_LIMIT:?}"));
        let outcome = tokio::time::timeout(TIME_LIMIT, steps).await;
        self.trace.lock().ended = Some(Instant::now());
        let outcome = outcome.map_err(late)?;
        if outcome.is_err() {
            self.find_compute().await;
        }
        outcome
    }

    async fn find_compute(&self) -> Option<Compute> {
        let (_, branch) = self.trace.lock().forked.clone()?;
        let compute = branch.compute_without_retries().await;
        self.trace.lock().host.get_or_insert_with(|| compute.clone().map(|it| it.host));
        compute.ok()
    }

    async fn fork(&self) -> Result<(RunsBranch, Expected)> {
        let PlannedRun { number, is_ordinary, route, .. } = *self.planned;
        let fork = async |parent: &Branch, at| {
            parent.fork_for_a_run(format!("pr-{number}"), at, is_ordinary, route).await
        };
        Ok(match &self.source {
            Source::Head => {
                let (branch, window) = Window::around(fork(&self.tenant.main, None)).await?;
                (branch, Expected::Within(window))
            }
            Source::Past => {
                let (position, window) = {
                    let marks = self.tenant.marks.lock();
                    marks[(self.planned.age * marks.len() as f64) as usize]
                };
                (fork(&self.tenant.main, Some(position)).await?, Expected::Within(window))
            }
            Source::ForkOf(parent, moment) => {
                (fork(parent, None).await?, Expected::Exactly(*moment))
            }
            Source::Existing(branch, moment) => {
                (RunsBranch::reopen(branch.clone(), route).await?, Expected::Exactly(*moment))
            }
        })
    }

    /// Checks that the branch showed the right moment, and that every answer was of that moment.
    pub fn check(&self, finished: &Finished) -> Result<()> {
        let shown = finished.outcome.moment;
        match finished.expected {
            Expected::Within(window) => self.tenant.history.check(shown, window)?,
            Expected::Exactly(moment) if moment == shown => {}
            Expected::Exactly(moment) => {
                return Err(Error::damaged(format_args!("it shows {shown:?}, not {moment:?}")));
            }
        }
        self.planned.script.check(&finished.outcome, self.tenant.model(shown, self.planned.depth))
    }
}
