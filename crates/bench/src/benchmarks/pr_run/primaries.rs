//! The same busy primaries on Silt directly, on Silt through forwarders, and on stock Postgres with
//! two synchronous standbys, in turn.
//!
//! All three get the same rows and the same transactions. On Silt they are measured alone, and then
//! beside runs that fork them. Stock Postgres is measured for as long, with no runs.

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::try_join_all;
use silt_base::{Context, Error, Result};
use silt_forwarder::Route;
use tokio::time::sleep;

use super::plan::Plan;
use super::summary;
use super::tenants::Tenants;
use crate::application::{History, Pace, Primary, Stalls};
use crate::benchmarks::commit::{check_replication, synchronous_standbys};
use crate::harness::{
    Cluster, ProcessorTimes, Report, Samples, Session, StockPostgres, choose_seed, milliseconds,
    progress,
};

const PROCESSOR_GOAL: f64 = 1.5;
const IDLE_MEASURED_FOR: Duration = Duration::from_secs(2);
/// Silt logs no whole pages either.
const STOCK_SETTINGS: [&str; 2] = ["max_wal_size=16GB", "full_page_writes=off"];

#[derive(Debug, clap::Args)]
#[group(id = "primaries")]
pub struct Options {
    /// A superuser's URL of a stock Postgres with two synchronous standbys, as for `commit`
    /// [default: local ones]
    #[arg(long, env = "SILT_REPLICATED_URL", hide_env_values = true)]
    replicated_url: Option<String>,
    #[command(flatten)]
    job: super::Options,
}

/// What one side's primaries did during some time.
struct Stretch {
    /// By primary, the busiest first.
    transactions: Vec<Vec<Range<Instant>>>,
    /// Of the busiest.
    commits: Vec<Duration>,
    period: Range<Instant>,
}

/// What is compared between the sides.
struct Side {
    longest_transaction: Duration,
    /// Of this machine's processors, without runs.
    busy_share: f64,
    paces: Vec<Pace>,
}

pub async fn run(cluster: &Cluster, Options { replicated_url, job }: Options) -> Result<Report> {
    let (plan, mut report) = (Plan::draw(&job, choose_seed(job.seed)), Report::new("primaries"));
    let (idle, ()) = busy_share(sleep(IDLE_MEASURED_FOR)).await?;
    let mut on_silt = Vec::new();
    for (name, route) in [("direct", Route::Direct), ("forwarded", Route::Forwarded)] {
        progress(format_args!("{name} primaries"));
        let part = cluster.part(name);
        on_silt.push((name, measure_silt(&part, (name, route), &job, &plan, &mut report).await?));
        part.delete_tenants().await?;
    }

    progress("primaries on stock Postgres with standbys");
    let (url, _local) = match replicated_url {
        Some(url) => (check_replication(&url).await.map(|()| url)?, None),
        None => {
            let primary = StockPostgres::create(&job.stock, &STOCK_SETTINGS).await?;
            let standbys = synchronous_standbys(&primary, &job.stock).await?;
            (primary.url("postgres"), Some((standbys, primary)))
        }
    };
    let stock = measure_stock(&url, &job, &plan, &on_silt[0].1.paces, &mut report).await?;
    for (name, silt) in on_silt {
        let longest = silt.longest_transaction.div_duration_f64(stock.longest_transaction);
        report.goal(format!("{name}_longest_transaction_over_standbys"), longest, 1.0);
        let processor = (silt.busy_share - idle) / (stock.busy_share - idle);
        report.goal(format!("{name}_this_machines_time_over_standbys"), processor, PROCESSOR_GOAL);
    }
    Ok(report)
}

async fn measure_silt(
    cluster: &Cluster,
    (name, route): (&str, Route),
    job: &super::Options,
    plan: &Plan,
    report: &mut Report,
) -> Result<Side> {
    let mut tenants = Tenants::set_up_by(cluster, plan, route).await?;
    let runs = tenants.prepare(&plan.runs).await?;
    sleep(job.quiet).await;
    let began = Instant::now();
    let (busy_share, (alone, ())) = busy_share(tenants.measure(sleep(job.quiet))).await?;
    let start = Instant::now();
    let (beside, finished) = tenants.measure(super::launch(&runs, start)).await;
    let stretches = [("alone", alone, began..start), ("with runs", beside, start..Instant::now())];
    let [alone, beside] = stretches.map(|(when, phase, period)| {
        let figure = format!("{name}_{}_records_per_second", when.replace(' ', "_"));
        report.figure(figure, phase.records_per_second());
        let transactions = tenants.step_times(period.clone());
        let stretch = Stretch { transactions, commits: phase.commits, period };
        stretch.report(report, &format!("{name} {when}"))
    });
    let figure = format!("{name}_commit_p99_with_runs_over_without");
    report.goal(figure, beside.1 / alone.1, summary::commit_slowdown_goal(job));

    let paces = tenants.paces();
    tenants.stop_primaries().await.context("a primary failed")?;
    for tenant in tenants.busy() {
        tenant.main.stop_compute().await?;
        tenant.history.check_end(&tenant.main.connect().await?).await.context(name)?;
    }
    for (run, finished) in runs.iter().zip(finished) {
        if let Err(error) = finished.and_then(|finished| run.check(&finished)) {
            report.problem(format_args!("{name}: run {}: {error}", run.planned.number));
        }
    }
    Ok(Side { longest_transaction: alone.0.max(beside.0), busy_share, paces })
}

async fn measure_stock(
    url: &str,
    job: &super::Options,
    plan: &Plan,
    paces: &[Pace],
    report: &mut Report,
) -> Result<Side> {
    let (server, prefix) = (Session::connect(url).await?, rand::random::<u32>());
    let busy = &plan.tenants[..plan.shape.primaries()];
    let mut databases = Vec::new();
    for (rank, tenant) in busy.iter().enumerate() {
        let name = format!("bench_{prefix:08x}_{rank}");
        let mut own = reqwest::Url::parse(url).map_err(Error::invalid)?;
        own.set_path(&name);
        server.text(&format!("create database {name}")).await?;
        tenant.load(&Session::connect(own.as_str()).await?).await?;
        databases.push((name, own, Arc::<History>::default()));
    }
    let starts = busy.iter().zip(&databases);
    let starts = starts.map(|(it, (_, url, history))| it.start_primary(url.as_str(), history));
    let mut primaries = try_join_all(starts).await?;
    primaries.iter().zip(paces).for_each(|(primary, &pace)| primary.keep_pace_with(pace));
    sleep(job.quiet).await;

    primaries[0].measure().await;
    let began = Instant::now();
    let length = job.quiet + plan.runs.last().map_or(Duration::ZERO, |run| run.due);
    let (busy_share, ()) = busy_share(sleep(length)).await?;
    let (traffic, period) = (primaries[0].measure().await, began..Instant::now());
    let stretch = Stretch {
        transactions: databases.iter().map(|(.., history)| history.step_times(&period)).collect(),
        commits: traffic.commits,
        period,
    };
    let (longest_transaction, _) = stretch.report(report, "standbys alone");

    try_join_all(primaries.into_iter().map(Primary::stop)).await?;
    for (name, url, history) in databases {
        history.check_end(&Session::connect(url.as_str()).await?).await.context("stock")?;
        server.text(&format!("drop database {name} with (force)")).await?;
    }
    Ok(Side { longest_transaction, busy_share, paces: paces.to_vec() })
}

async fn busy_share<T>(work: impl Future<Output = T>) -> Result<(f64, T)> {
    let before = ProcessorTimes::read(None).await?;
    let outcome = work.await;
    Ok((ProcessorTimes::read(None).await?.busy_share_since(&before), outcome))
}

impl Stretch {
    /// Returns the longest transaction, and the p99 of the busiest primary's commits.
    fn report(self, report: &mut Report, row: &str) -> (Duration, f64) {
        let (commits, name) = (Samples::of_durations(self.commits), row.replace(' ', "_"));
        let times = self.transactions.iter().flatten().map(|it| it.end - it.start);
        let (longest, p99) = (times.clone().max().unwrap_or_default(), commits.p99());
        let rate = commits.count() as f64 / (self.period.end - self.period.start).as_secs_f64();
        report.figure(format!("{name}_commits_per_second"), rate);
        report.distribution("busiest_primary_commit_ms", row, commits);
        report.distribution("transaction_ms", row, Samples::of_durations(times));
        report_stalls(report, row, self.transactions, self.period.start);
        (longest, p99)
    }
}

/// Adds a row with one sample for each primary's `transactions`, which have ended from `since` on.
pub fn report_stalls(
    report: &mut Report,
    row: &str,
    transactions: Vec<Vec<Range<Instant>>>,
    since: Instant,
) {
    let stalls = Vec::from_iter(transactions.into_iter().map(|it| Stalls::among(it, since)));
    let mut add = |table, value: fn(&Stalls) -> f64| {
        report.distribution(table, row, stalls.iter().map(value).collect());
    };
    add("primary_pause_ms", |it| milliseconds(it.longest_pause));
    add("primary_longest_transaction_ms", |it| milliseconds(it.longest_transaction));
    add("primary_starved_transactions", |it| it.starved as f64);
}
