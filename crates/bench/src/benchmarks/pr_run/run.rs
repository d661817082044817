//! One pull-request run.

use std::sync::Arc;
use std::time::{Duration, Instant};

use silt_base::{Error, Result};

use super::plan::PlannedRun;
use super::tenants::Tenant;
use crate::application::{Moment, Outcome, Window};
use crate::harness::{Branch, Session, StepCounts};

const TIME_LIMIT: Duration = Duration::from_secs(180);

pub struct Run {
    pub planned: Arc<PlannedRun>,
    pub tenant: Arc<Tenant>,
    pub source: Source,
}

/// Where the run's branch comes from. A prepared branch comes with the moment that it showed.
pub enum Source {
    Head,
    Past,
    ForkOf(Branch, Moment),
    Existing(Branch, Moment),
}

/// Which moment of the primary the branch must show.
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
        self.execute_observed(due, counts, |_, _| ()).await
    }

    /// Shows `observe` the run's session as soon as it is open.
    pub async fn execute_observed(
        &self,
        due: Instant,
        counts: &mut StepCounts,
        observe: impl FnOnce(&Branch, &Session),
    ) -> Result<Finished> {
        let steps = async {
            let (branch, expected) = self.fork().await?;
            counts.end_step("fork", 1).await?;
            let forked = Instant::now();
            let session = branch.connect().await?;
            let connect_time = forked.elapsed();
            observe(&branch, &session);
            counts.end_step("connect", 1).await?;
            let outcome = self.planned.script.run_counting(&session, counts).await?;
            let is_new = !matches!(self.source, Source::Existing(..));
            let pages_read = Some(session.pages_read().await?).filter(|_| is_new);
            drop(session);
            let dropping = Instant::now();
            branch.delete().await?;
            let (wait, fork_time, drop_time) =
                (outcome.finished - due, forked - due, dropping.elapsed());
            counts.end_step("drop", 1).await?;
            Ok(Finished { wait, fork_time, connect_time, drop_time, outcome, pages_read, expected })
        };
        let late = |_| Error::unavailable(format_args!("it did not end within {TIME_LIMIT:?}"));
        tokio::time::timeout(TIME_LIMIT, steps).await.map_err(late)?
    }

    async fn fork(&self) -> Result<(Branch, Expected)> {
        let (main, name) = (&self.tenant.main, format!("pr-{}", self.planned.number));
        Ok(match &self.source {
            Source::Head => {
                let (branch, window) = Window::around(main.fork_to_use(name, None)).await?;
                (branch, Expected::Within(window))
            }
            Source::Past => {
                let (position, window) = {
                    let marks = self.tenant.marks.lock();
                    marks[(self.planned.age * marks.len() as f64) as usize]
                };
                (main.fork_to_use(name, Some(position)).await?, Expected::Within(window))
            }
            Source::ForkOf(parent, moment) => {
                (parent.fork_to_use(name, None).await?, Expected::Exactly(*moment))
            }
            Source::Existing(branch, moment) => (branch.clone(), Expected::Exactly(*moment)),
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
