//! The most runs an hour that a cluster finishes: a fixed number are kept going, each starting when
//! another ends. Waits mean little in such a closed loop, so stock Postgres is not timed.

use std::sync::Arc;
use std::time::Instant;

use futures::{StreamExt, stream};
use silt_base::{Error, Result};
use tokio_util::task::AbortOnDropHandle;

use super::plan::Plan;
use super::run::{Finished, Run};
use super::summary;
use super::tenants::Tenants;
use crate::harness::{Cluster, Report, choose_seed, progress};

#[derive(Debug, clap::Args)]
#[group(id = "peak")]
#[command(mut_args(hide_schedule))]
pub struct Options {
    /// How many runs are kept going
    #[arg(long, default_value_t = 16, value_parser = clap::value_parser!(u16).range(1..))]
    at_once: u16,
    #[command(flatten)]
    job: super::Options,
}

/// Arrivals are not scheduled here, and nothing is compared or counted.
fn hide_schedule(option: clap::Arg) -> clap::Arg {
    let is_unused = ["rate", "burst", "floor", "counted_runs"].contains(&option.get_id().as_str());
    option.hide(is_unused)
}

pub async fn run(cluster: &Cluster, Options { at_once, job }: Options) -> Result<Report> {
    let plan = Plan::draw(&job, choose_seed(job.seed));
    progress("loading tenants, and making what runs start from");
    let mut tenants = Tenants::set_up(cluster, &plan).await?;
    let runs = tenants.prepare(&plan.runs).await?;
    tokio::time::sleep(job.quiet).await;

    let (quiet, ()) = tenants.measure(tokio::time::sleep(job.quiet)).await;
    progress(format_args!("{} runs, {at_once} at once", job.runs));
    let (busy, finished) = tenants.measure(keep_going(&runs, at_once.into())).await;

    progress("checking the answers");
    let mut report = Report::new("peak");
    if let Err(error) = tenants.stop_primaries().await {
        report.problem(error.context("a primary failed"));
    }
    summary::of_waits(&mut report, &job, &runs, finished);
    summary::of_fleet(&mut report, &job, &quiet, &busy);
    Ok(report)
}

/// The outcomes are in the order of `runs`.
async fn keep_going(runs: &[Arc<Run>], at_once: usize) -> Vec<Result<Finished>> {
    let started = stream::iter(runs.iter().cloned().enumerate()).map(async |(index, run)| {
        let task = tokio::spawn(async move { run.execute(Instant::now()).await });
        (index, AbortOnDropHandle::new(task).await.map_err(Error::internal).flatten())
    });
    let mut ended: Vec<_> = started.buffer_unordered(at_once).collect().await;
    ended.sort_by_key(|(index, _)| *index);
    ended.into_iter().map(|(_, outcome)| outcome).collect()
}
