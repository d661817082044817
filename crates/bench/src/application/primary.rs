//! A tenant's production traffic, paced to a given number of log records a second.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use silt_base::{Error, Result};
use tokio::task::JoinSet;
use tokio::time::timeout;
use tokio_postgres::Statement;
use tokio_postgres::types::ToSql;
use tokio_util::sync::CancellationToken;

use super::history::{CHECKS_PER_STEP, STEPS_WITH_CHECKS, Step, WRITERS_MAX, first_check};
use super::{Dataset, History};
use crate::harness::{Session, exponential, sql_error};

/// Used until Postgres has counted the real number.
const RECORDS_PER_STEP_GUESS: u64 = 50;
/// A writer keeps up as long as a step takes under 80 ms.
const RECORDS_PER_SECOND_PER_WRITER: f64 = 625.0;
const PACING_INTERVAL: Duration = Duration::from_secs(1);
/// A writer that is further behind than this gives up the steps that it missed.
const BACKLOG_MAX: Duration = Duration::from_secs(1);
/// Among faults, a writer gives up a session that is silent for this long, as a pool would.
const SESSION_PATIENCE: Duration = Duration::from_secs(3);
const RECONNECT_PATIENCE: Duration = Duration::from_secs(60);
const RECONNECT_PAUSE: Duration = Duration::from_millis(50);
const COUNT_RECORDS: &str = "select wal_records from pg_stat_wal";

/// Connections that commit until they are stopped or dropped.
pub struct Primary {
    shared: Arc<Shared>,
    monitor: Session,
    /// When the present measurement began, and Postgres's count of records then.
    measured_since: (Instant, u64),
    tasks: JoinSet<Result<()>>,
}

/// What a primary did over some time.
pub struct Traffic {
    pub records_per_second: f64,
    /// How long each `COMMIT` took.
    pub commits: Vec<Duration>,
}

/// How many records a primary's steps have cost so far.
#[derive(Clone, Copy)]
pub struct Pace {
    records: u64,
    steps: u64,
}

struct Shared {
    dataset: Arc<Dataset>,
    history: Arc<History>,
    records_per_second_per_writer: f64,
    /// Totals whose ratio is the records that a step costs, vacuuming included.
    records: AtomicU64,
    steps: AtomicU64,
    commits: Mutex<Vec<Duration>>,
    expects_faults: AtomicBool,
    is_cost_fixed: AtomicBool,
    stop: CancellationToken,
}

impl Primary {
    /// Starts committing to the database at `url`, which holds `dataset` and nothing else yet.
    pub async fn start(
        url: &str,
        dataset: Arc<Dataset>,
        history: Arc<History>,
        records_per_second: f64,
        seed: u64,
    ) -> Result<Self> {
        let writers = (records_per_second / RECORDS_PER_SECOND_PER_WRITER).ceil() as usize;
        let writers = writers.clamp(1, WRITERS_MAX);
        let shared = Arc::new(Shared {
            dataset,
            history,
            records_per_second_per_writer: records_per_second / writers as f64,
            records: AtomicU64::new(RECORDS_PER_STEP_GUESS),
            steps: AtomicU64::new(1),
            commits: Mutex::default(),
            expects_faults: AtomicBool::new(false),
            is_cost_fixed: AtomicBool::new(false),
            stop: CancellationToken::new(),
        });
        let mut tasks = JoinSet::new();
        for number in 0..writers {
            let writer = Writer::connect(url, number, Arc::clone(&shared)).await?;
            tasks.spawn(writer.run(ChaCha8Rng::seed_from_u64(seed.wrapping_add(number as u64))));
        }
        let (session, paced) = (Session::connect(url).await?, Arc::clone(&shared));
        tasks.spawn(async move {
            let outcome = pace(session, &paced).await;
            // The last estimate then stays.
            if paced.expects_faults.load(Relaxed) { Ok(()) } else { outcome }
        });
        let monitor = Session::connect(url).await?;
        let measured_since = (Instant::now(), monitor.number(COUNT_RECORDS).await?);
        Ok(Self { shared, monitor, measured_since, tasks })
    }

    /// The traffic since the last call, or since the start. A primary that has died counts no more
    /// records, and [`Self::stop`] says why.
    pub async fn measure(&mut self) -> Traffic {
        let counted = self.monitor.number(COUNT_RECORDS).await.unwrap_or(self.measured_since.1);
        let now = (Instant::now(), counted);
        let before = std::mem::replace(&mut self.measured_since, now);
        let records = now.1.saturating_sub(before.1);
        Traffic {
            records_per_second: records as f64 / (now.0 - before.0).as_secs_f64(),
            commits: std::mem::take(&mut self.shared.commits.lock()),
        }
    }

    /// Goes on at as many steps a second as `other` aims at. A server that has several primaries
    /// counts their records together, so its count cannot pace one.
    pub fn keep_pace_with(&self, other: Pace) {
        self.shared.is_cost_fixed.store(true, Relaxed);
        self.shared.records.store(other.records, Relaxed);
        self.shared.steps.store(other.steps, Relaxed);
    }

    pub fn pace(&self) -> Pace {
        Pace { records: self.shared.records.load(Relaxed), steps: self.shared.steps.load(Relaxed) }
    }

    /// From now on, writers reconnect when they lose their session.
    pub fn expect_faults(&self) {
        self.shared.expects_faults.store(true, Relaxed);
    }

    /// Lets open transactions finish. Fails if any transaction has.
    pub async fn stop(mut self) -> Result<()> {
        self.shared.stop.cancel();
        while let Some(ended) = self.tasks.join_next().await {
            ended.map_err(Error::internal)??;
        }
        Ok(())
    }
}

/// Keeps the cost of a step up to date from Postgres's own count of records.
async fn pace(session: Session, shared: &Shared) -> Result<()> {
    const STEPS_PER_ESTIMATE_MIN: u64 = 200;
    let sample =
        async || Ok::<_, Error>((session.number(COUNT_RECORDS).await?, shared.history.len()));
    let pause = async || shared.stop.run_until_cancelled(tokio::time::sleep(PACING_INTERVAL)).await;
    // Postgres reports late, so at first its count still grows from the loading.
    pause().await;
    let mut before = sample().await?;
    while pause().await.is_some() {
        let Some(now) = shared.stop.run_until_cancelled(sample()).await.transpose()? else { break };
        if now.1 - before.1 >= STEPS_PER_ESTIMATE_MIN && !shared.is_cost_fixed.load(Relaxed) {
            shared.records.fetch_add(now.0.saturating_sub(before.0), Relaxed);
            shared.steps.fetch_add(now.1 - before.1, Relaxed);
            before = now;
        }
    }
    Ok(())
}

struct Writer {
    url: String,
    number: usize,
    shared: Arc<Shared>,
    session: Session,
    add_checks: Statement,
    remove_checks: Statement,
    revise: Statement,
    count_activity: Statement,
    count_step: Statement,
}

impl Writer {
    async fn connect(url: &str, number: usize, shared: Arc<Shared>) -> Result<Self> {
        let session = Session::connect(url).await?;
        // The table is empty when these are planned, and a scan would then look cheapest.
        session.text("set enable_seqscan = off").await?;
        let prepare = async |sql: &str| session.client().prepare(sql).await.map_err(sql_error);
        let last = CHECKS_PER_STEP - 1;
        let add_checks = format!(
            "insert into check_runs
             select id, $2, jsonb_build_object('name', 'ci/' || id % 8, 'commit', md5(id::text))
             from generate_series($1::bigint, $1::bigint + {last}) id"
        );
        let remove_checks = format!("delete from check_runs where id between $1 and $1 + {last}");
        Ok(Self {
            add_checks: prepare(&add_checks).await?,
            remove_checks: prepare(&remove_checks).await?,
            revise: prepare("update pull_requests set revision = revision + 1 where id = $1")
                .await?,
            count_activity: prepare(
                "update repositories set activity = activity + 1 where id = $1",
            )
            .await?,
            count_step: prepare("update writers set steps = steps + 1 where id = $1::bigint")
                .await?,
            url: url.to_owned(),
            number,
            shared,
            session,
        })
    }

    async fn run(mut self, mut random: ChaCha8Rng) -> Result<()> {
        let shared = Arc::clone(&self.shared);
        let mut due = Instant::now();
        for number in 0.. {
            let cost = shared.records.load(Relaxed) as f64 / shared.steps.load(Relaxed) as f64;
            let gap = exponential(cost / shared.records_per_second_per_writer, &mut random);
            due = due.max(Instant::now() - BACKLOG_MAX) + Duration::from_secs_f64(gap);
            if shared.stop.run_until_cancelled(tokio::time::sleep_until(due.into())).await.is_none()
            {
                break;
            }
            let step = choose_step(&shared.dataset, &mut random);
            let began = Instant::now();
            if !shared.expects_faults.load(Relaxed) {
                self.take_step(number, step).await?;
                shared.history.record_time(began);
                continue;
            }
            while !matches!(
                timeout(SESSION_PATIENCE, self.take_step(number, step)).await,
                Ok(Ok(()))
            ) {
                let held = timeout(RECONNECT_PATIENCE, self.reconnect()).await;
                match held.map_err(|_| Error::unavailable("a writer cannot reconnect"))? {
                    held if held == number => {}
                    held if held == number + 1 => {
                        shared.history.record_acknowledged(self.number);
                        break;
                    }
                    held => {
                        return Err(Error::damaged(format_args!(
                            "{held} of {number} commits are there"
                        )));
                    }
                }
            }
            shared.history.record_time(began);
        }
        Ok(())
    }

    /// Returns how many of this writer's steps are committed. The lock waits for one in doubt.
    async fn reconnect(&mut self) -> usize {
        let count = format!("select steps from writers where id = {} for update", self.number);
        loop {
            if let Ok(new) = Self::connect(&self.url, self.number, Arc::clone(&self.shared)).await {
                *self = new;
                if let Ok(Ok(held)) = timeout(SESSION_PATIENCE, self.session.number(&count)).await {
                    return held as usize;
                }
            }
            tokio::time::sleep(RECONNECT_PAUSE).await;
        }
    }

    /// Opens a transaction and makes the step's changes, in one round trip.
    async fn write(&self, number: usize, step: Step) -> Result<(), tokio_postgres::Error> {
        let first_check = |number| first_check(self.number, number);
        let mut calls = vec![(&self.add_checks, vec![first_check(number), step.checked])];
        if let Some(expired) = number.checked_sub(STEPS_WITH_CHECKS) {
            calls.push((&self.remove_checks, vec![first_check(expired)]));
        }
        calls.push((&self.count_step, vec![self.number]));
        calls.extend(step.pull_requests.map(|id| (&self.revise, vec![id])));
        calls.push((&self.count_activity, vec![step.repository]));

        let client = self.session.client();
        let execute = async |(statement, ids): (&Statement, Vec<usize>)| {
            let ids: Vec<i64> = ids.into_iter().map(|id| id as i64).collect();
            let parameters: Vec<&(dyn ToSql + Sync)> = ids.iter().map(|id| id as _).collect();
            client.execute(statement, &parameters).await
        };
        let changes = futures::future::try_join_all(calls.into_iter().map(execute));
        futures::try_join!(client.batch_execute("begin"), changes).map(drop)
    }

    async fn take_step(&self, number: usize, step: Step) -> Result<()> {
        self.write(number, step).await.map_err(sql_error)?;
        self.shared.history.record_commit_sent(self.number, number, step);
        let sent = Instant::now();
        self.session.text("commit").await?;
        let took = sent.elapsed();
        self.shared.history.record_acknowledged(self.number);
        self.shared.commits.lock().push(took);
        Ok(())
    }
}

fn choose_step(dataset: &Dataset, random: &mut impl Rng) -> Step {
    let mut pull_requests = std::array::from_fn(|_| dataset.busy_pull_requests.choose(random));
    let checked = pull_requests[0];
    pull_requests.sort_unstable();
    Step { repository: dataset.repositories.choose(random), pull_requests, checked }
}
