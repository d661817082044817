//! Tens of thousands of tenants and branches, nearly all idle, must cost next to nothing.
//!
//! The main job runs on the empty cluster and again, with the same seed, on the full one. Between
//! the two, storage nodes are weighed and watched, and every node is restarted.

pub(super) mod population;

use std::time::{Duration, Instant};

use humantime::parse_duration;
use silt_api::NodeRole;
use silt_base::{Error, Result};
use tokio::time::{sleep, timeout};

use self::population::{Population, Shape};
use super::pr_run;
use crate::harness::{Cluster, LocalNode, Report, progress};

const IDLE_BYTES_GOAL: f64 = 1000.0;
const SLOWDOWN_GOAL: f64 = 1.2;
const RESTART_SECONDS_GOAL: f64 = 5.0;
/// By default a log is uploaded after three minutes, and its timeline leaves five minutes later.
const SLEEP_PATIENCE: Duration = Duration::from_secs(20 * 60);
const POLL_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Debug, clap::Args)]
#[group(id = "idle-fleet")]
pub struct Options {
    #[command(flatten)]
    shape: Shape,
    /// How long idle storage nodes are left to settle, and then watched for input and output
    #[arg(long, default_value = "30s", value_parser = parse_duration)]
    watch: Duration,
    #[command(flatten, next_help_heading = "The main job")]
    job: pr_run::Options,
}

pub async fn run(cluster: &Cluster, options: Options) -> Result<Report> {
    let storage = Storage::of(cluster)?;
    let Options { shape, watch, job } = options;
    shape.check()?;
    let (mut report, job) = (Report::new("fleet"), job.seeded());
    let on_empty = run_main_job(&cluster.part("empty"), &job).await?;

    // New processes, so that growth cannot hide in memory that the main job has freed.
    storage.restart().await?;
    let empty = storage.weigh_idle(watch).await?;
    let mut population = Population::create(cluster, &shape, &mut report).await?;
    let unwritten = storage.weigh_idle(watch).await?;
    population.write(shape.written, &mut report).await?;
    let written = storage.weigh_idle(watch).await?;
    let (per_branch, per_written) = (shape.branches as f64, shape.written as f64);
    report.figure("storage_memory_empty_mb", empty / 1e6);
    report.figure("storage_memory_mb", written / 1e6);
    report.figure("memory_bytes_per_unwritten_branch", (unwritten - empty) / per_branch);
    report.figure("memory_bytes_per_written_branch", (written - unwritten) / per_written);
    report.goal("memory_bytes_per_idle_branch", (written - empty) / per_branch, IDLE_BYTES_GOAL);
    report.goal("idle_input_output_bytes", storage.input_output_during(watch).await?, 0.0);

    let slowest = restart_each_node(cluster, &population, &mut report).await?;
    report.goal("restart_seconds_max", slowest.as_secs_f64(), RESTART_SECONDS_GOAL);
    let on_full = run_main_job(&cluster.part("full"), &job).await?;
    compare(&on_empty, &on_full, &mut report);
    population.check(&mut report).await?;
    Ok(report)
}

async fn run_main_job(cluster: &Cluster, job: &pr_run::Options) -> Result<Report> {
    let report = pr_run::run(cluster, job.clone()).await?;
    cluster.delete_tenants().await?;
    Ok(report)
}

fn compare(on_empty: &Report, on_full: &Report, report: &mut Report) {
    for (label, job) in [("empty cluster", on_empty), ("full cluster", on_full)] {
        job.problems().iter().for_each(|problem| report.problem(format!("{label}: {problem}")));
        report.distribution("run_excess_ms", label, job.samples("excess_ms", "all"));
        report.distribution("run_wait_ms", label, job.samples("wait_ms", "all"));
        report.distribution("run_fork_ms", label, job.samples("steps_ms", "fork"));
    }
    let [empty, full] = [on_empty, on_full].map(|job| job.samples("wait_ms", "all"));
    report.goal("wait_p50_full_over_empty", full.median() / empty.median(), SLOWDOWN_GOAL);
    let [empty, full] = [on_empty, on_full].map(|job| job.samples("excess_ms", "all"));
    report.goal("excess_p99_full_over_empty", full.p99() / empty.p99(), SLOWDOWN_GOAL);
}

/// Times each from its start until a sleeping branch has answered. Returns the slowest.
async fn restart_each_node(
    cluster: &Cluster,
    population: &Population,
    report: &mut Report,
) -> Result<Duration> {
    use NodeRole::*;
    let roles = [Controller, Acceptor, Pageserver, Compute, Gateway];
    let mut slowest = Duration::ZERO;
    for (turn, node) in roles.into_iter().flat_map(|role| cluster.local_nodes(role)).enumerate() {
        progress(format_args!("restarting {}", node.name));
        node.kill().await?;
        let began = Instant::now();
        node.start().await?;
        population.check_written(turn).await?;
        report.figure(format!("restart_seconds_{}", node.name), began.elapsed().as_secs_f64());
        slowest = slowest.max(began.elapsed());
    }
    Ok(slowest)
}

/// All acceptors and page servers together.
struct Storage<'a> {
    cluster: &'a Cluster,
    nodes: Vec<&'a LocalNode>,
}

impl<'a> Storage<'a> {
    fn of(cluster: &'a Cluster) -> Result<Self> {
        let nodes = [NodeRole::Acceptor, NodeRole::Pageserver].map(|it| cluster.local_nodes(it));
        match nodes.concat() {
            nodes if nodes.is_empty() => {
                Err(Error::invalid("this benchmark needs a local cluster"))
            }
            nodes => Ok(Self { cluster, nodes }),
        }
    }

    async fn restart(&self) -> Result<()> {
        for node in &self.nodes {
            node.kill().await?;
            node.start().await?;
        }
        Ok(())
    }

    /// The bytes of memory that they hold once timelines have left it by themselves.
    async fn weigh_idle(&self, settling: Duration) -> Result<f64> {
        progress("waiting until storage nodes are idle");
        let never = |_| Error::unavailable("idle timelines do not leave storage nodes' memory");
        timeout(SLEEP_PATIENCE, self.until_idle()).await.map_err(never)??;
        sleep(settling).await;
        for node in &self.nodes {
            progress(format_args!("{} holds {} MB", node.name, node.memory_bytes()? / 1_000_000));
        }
        self.sum(LocalNode::memory_bytes)
    }

    async fn until_idle(&self) -> Result<()> {
        let is_awake = |node: &silt_api::Node| node.load.get("timelines") > Some(&0);
        loop {
            // First, so that the figures are from after the last write.
            sleep(POLL_INTERVAL).await;
            if !self.cluster.api.nodes().await?.iter().any(is_awake) {
                return Ok(());
            }
        }
    }

    async fn input_output_during(&self, period: Duration) -> Result<f64> {
        let before = self.sum(LocalNode::input_output_bytes)?;
        sleep(period).await;
        Ok(self.sum(LocalNode::input_output_bytes)? - before)
    }

    fn sum(&self, measure: fn(&LocalNode) -> Result<u64>) -> Result<f64> {
        Ok(self.nodes.iter().copied().map(measure).sum::<Result<u64>>()? as f64)
    }
}
