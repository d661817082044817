//! The main job: fork a tenant, connect, migrate, test and drop, while primaries commit.
//!
//! A run's *wait* lasts from when its fork was due until its last test has committed. Its *excess*
//! is that wait less 1.25 times what the same SQL takes on a running, warm, stock Postgres. The
//! result is the p99 of excess, in which a failed or wrong run counts as infinitely late.
//!
//! Runs start on schedule however late earlier ones are. Their answers are checked, and stock
//! Postgres is timed, only after the last has ended, so that neither disturbs them.

mod baseline;
pub mod peak;
mod plan;
mod run;
mod summary;
mod tenants;

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::{join, join_all};
use humantime::parse_duration;
use silt_base::{Error, Result};

use self::plan::Plan;
use self::run::{Finished, Run};
use self::tenants::{Phase, Tenants};
use crate::harness::{Cluster, Report, StockOptions, choose_seed, progress};

const BURST_FACTOR: f64 = 10.0;
/// Lets primaries settle after the set-up, before anything is measured.
const WARM_UP: Duration = Duration::from_secs(3);

#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    /// How many runs; with fewer than 1000, the p99 rests on very few
    #[arg(long, default_value_t = 1000, value_parser = clap::value_parser!(u32).range(1..))]
    runs: u32,
    /// Runs an hour, on average
    #[arg(long, default_value_t = 6000, value_parser = clap::value_parser!(u32).range(1..))]
    rate: u32,
    /// Ten times the rate, with a goal of 1 s of excess in place of 250 ms
    #[arg(long)]
    burst: bool,
    /// Fixes the data, the arrivals and the SQL [default: a new one]
    #[arg(long)]
    seed: Option<u64>,
    /// Tenants with a primary; the nth is an nth of the largest's size
    #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u32).range(1..))]
    tenants: u32,
    /// The size of the largest tenant, in rows of `pull_requests`, which bring about 3 KB each
    #[arg(long, default_value_t = 30_000)]
    largest: usize,
    /// Tables in each tenant that no run uses
    #[arg(long, default_value_t = 0)]
    extra_tables: u64,
    /// How many forks deep each primary's branch is; every ancestor has been written once
    #[arg(long, default_value_t = 0)]
    ancestors: u64,
    /// Shards of the most popular tenant; the nth has an nth as many
    #[arg(long, default_value_t = 1)]
    shards: u8,
    /// Log records a second on the busiest primary
    #[arg(long, default_value_t = 20_000, value_parser = clap::value_parser!(u32).range(1..))]
    records: u32,
    /// Tests in each run's suite
    #[arg(long, default_value_t = 40)]
    tests: usize,
    /// How long primaries are measured without runs, both before and after them
    #[arg(long, default_value = "15s", value_parser = parse_duration)]
    quiet: Duration,
    #[command(flatten)]
    stock: StockOptions,
}

impl Options {
    fn runs_per_hour(&self) -> f64 {
        f64::from(self.rate) * if self.burst { BURST_FACTOR } else { 1.0 }
    }

    /// About how long runs keep arriving.
    pub fn expected_duration(&self) -> Duration {
        Duration::from_hours(1).mul_f64(f64::from(self.runs) / self.runs_per_hour())
    }

    /// With its seed chosen, so that it is the same job each time that it is run.
    pub fn seeded(self) -> Self {
        Self { seed: Some(choose_seed(self.seed)), ..self }
    }
}

pub async fn run(cluster: &Cluster, options: Options) -> Result<Report> {
    run_beside(cluster, options, async {}).await.map(|(report, ())| report)
}

/// Starts `other` with the first run, and keeps the primaries going until it has ended.
pub async fn run_beside<T>(
    cluster: &Cluster,
    options: Options,
    other: impl Future<Output = T>,
) -> Result<(Report, T)> {
    let seed = choose_seed(options.seed);
    let plan = Plan::draw(&options, seed);
    progress(format_args!("loading {} tenants, and starting their primaries", options.tenants));
    let mut tenants = Tenants::set_up(cluster, &plan).await?;
    progress("making the forks, idle branches and cold tenants that runs start from");
    let runs = tenants.prepare(&plan).await?;
    tokio::time::sleep(WARM_UP).await;

    progress("measuring the primaries alone");
    let (before, ()) = tenants.measure(tokio::time::sleep(options.quiet)).await;
    progress(format_args!("{} runs at {} an hour", options.runs, options.runs_per_hour()));
    let (during, (finished, outcome)) = tenants.measure(join(launch(&runs), other)).await;
    progress("measuring the primaries alone again");
    let (after, ()) = tenants.measure(tokio::time::sleep(options.quiet)).await;

    let mut report = Report::new("pr-run");
    report.figure("seed", seed as f64);
    if let Err(error) = tenants.stop_primaries().await {
        report.problem(error.context("a primary failed"));
    }
    let stored_per_live_byte = tenants.stored_bytes_per_live_byte().await;

    progress("checking the answers, and timing the same SQL on stock Postgres");
    let stock_times = baseline::time(&options.stock, &plan, &runs).await?;
    summary::of_runs(&mut report, &options, &runs, finished, &stock_times);
    summary::of_fleet(&mut report, &options, &Phase::join(before, after), &during);
    match stored_per_live_byte {
        Ok(ratio) => report.figure("stored_bytes_per_live_byte", ratio),
        Err(error) => report.problem(error.context("measure the stored bytes")),
    }
    Ok((report, outcome))
}

/// Starts each run when it is due, and waits for all.
async fn launch(runs: &[Arc<Run>]) -> Vec<Result<Finished>> {
    let start = Instant::now();
    let mut tasks = Vec::new();
    for run in runs {
        let (run, due) = (Arc::clone(run), start + run.planned.due);
        tokio::time::sleep_until(due.into()).await;
        let task = tokio::spawn(async move { run.execute(due).await });
        tasks.push(tokio_util::task::AbortOnDropHandle::new(task));
    }
    let ended = join_all(tasks).await;
    ended.into_iter().map(|run| run.map_err(Error::internal)?).collect()
}
