//! Sessions that update random rows of sparse tables, as a busy primary's clients do.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::try_join_all;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use silt_base::{Error, Result};
use tokio::task::JoinSet;
use tokio::time::MissedTickBehavior;
use tokio_util::sync::CancellationToken;

use crate::application::SparseTables;
use crate::harness::Branch;

const ROWS_PER_COMMIT: usize = 50;

/// They write until they are stopped or dropped.
pub struct Writers {
    tables: Arc<SparseTables>,
    tasks: JoinSet<Result<()>>,
    stop: CancellationToken,
    began: (Instant, u64),
}

impl Writers {
    /// Together they update `rate` rows a second, or as many as they can.
    pub async fn start(
        branch: &Branch,
        tables: &Arc<SparseTables>,
        count: u64,
        rate: Option<f64>,
        random: &mut impl Rng,
    ) -> Result<Self> {
        let sessions = try_join_all((0..count).map(|_| branch.connect())).await?;
        let (mut tasks, stop) = (JoinSet::new(), CancellationToken::new());
        let rows_per_round = count as f64 * ROWS_PER_COMMIT as f64;
        let period = rate.map(|rate| Duration::from_secs_f64(rows_per_round / rate));
        for (number, session) in (0..).zip(sessions) {
            let (tables, stop) = (tables.clone(), stop.clone());
            let mut random = SmallRng::from_rng(random);
            let mut turns = period.map(|period| {
                let first = tokio::time::Instant::now() + period.mul_f64(random.random());
                let mut turns = tokio::time::interval_at(first, period);
                // A backlog from a restart would raise the load beyond `rate` afterwards.
                turns.set_missed_tick_behavior(MissedTickBehavior::Skip);
                turns
            });
            tasks.spawn(async move {
                while !stop.is_cancelled() {
                    if let Some(turns) = &mut turns {
                        turns.tick().await;
                    }
                    tables.update(&session, (number, count), ROWS_PER_COMMIT, &mut random).await?;
                }
                Ok(())
            });
        }
        Ok(Self { tables: tables.clone(), tasks, stop, began: (Instant::now(), tables.updates()) })
    }

    /// The updates a second since they started.
    pub fn rate(&self) -> f64 {
        (self.tables.updates() - self.began.1) as f64 / self.began.0.elapsed().as_secs_f64()
    }

    /// Waits for the commits under way. Fails if a writer has met an error or a wrong answer.
    pub async fn stop(&mut self) -> Result<()> {
        self.stop.cancel();
        while let Some(outcome) = self.tasks.join_next().await {
            outcome.map_err(Error::internal)??;
        }
        Ok(())
    }
}
