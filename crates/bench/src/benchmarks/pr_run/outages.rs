//! Runs arrive on schedule while a script causes one fault after another, and mends each.
//!
//! Stock Postgres is not timed, so a run's whole wait is held against the goal for its delay. The
//! row `calm` shows how much of that is the run's own work.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use humantime::parse_duration;
use silt_api::{Node, NodeRole};
use silt_base::{Context, Error, NodeName, Result};
use silt_forwarder::Route;
use tokio::time::sleep_until;

use super::plan::{Kind, Plan};
use super::run::{Finished, Run};
use super::tenants::Tenants;
use crate::harness::{Cluster, Report, Samples, choose_seed, milliseconds, progress};

const DELAY_GOAL_MS: f64 = 2000.0;

#[derive(Debug, clap::Args)]
#[group(id = "outages")]
pub struct Options {
    /// Faults for `--fault-script` to cause, in turn [default: kill and freeze local storage nodes]
    #[arg(long, value_delimiter = ',', requires = "fault_script")]
    pub faults: Vec<String>,
    /// A program like scripts/far.sh: `strike FAULT` prints the machines that it hit, and `mend`
    /// undoes that
    #[arg(long, env = "SILT_FAULT_SCRIPT")]
    fault_script: Option<PathBuf>,
    /// How long each of those faults lasts
    #[arg(long, default_value = "6s", value_parser = parse_duration)]
    outage: Duration,
    /// The time between two of them
    #[arg(long, default_value = "10s", value_parser = parse_duration)]
    recovery: Duration,
    /// During those faults, primaries connect through forwarders, as with `silt proxy`
    #[arg(long, requires = "faults")]
    forwarded_primaries: bool,
}

/// One fault and the recovery from it.
struct Period {
    name: String,
    began: Instant,
    /// By then the fault was complete.
    struck: Instant,
    ended: Instant,
    machines: Vec<String>,
    /// The compute hosts on them, unless the fault has spared those.
    hosts: Vec<NodeName>,
}

/// A run, with its answers checked.
struct Checked<'a> {
    run: &'a Run,
    due: Instant,
    outcome: Result<Finished>,
}

pub async fn run(cluster: &Cluster, options: Options, mut job: super::Options) -> Result<Report> {
    let script = options.fault_script.as_deref();
    let script = script.ok_or_else(|| Error::invalid("--faults needs --fault-script"))?;
    let length =
        options.recovery + (options.outage + options.recovery) * options.faults.len() as u32;
    // Arrivals are random, so more are drawn than are needed.
    job.runs =
        (2.0 * job.runs_per_hour() * length.div_duration_f64(Duration::from_hours(1))) as u32 + 1;
    let mut plan = Plan::draw(&job, choose_seed(job.seed));
    // Nothing is promised for a cold tenant while object storage is down.
    plan.runs.retain(|run| run.due < length && run.kind != Kind::ColdTenant);
    progress("loading tenants, and making what runs start from");
    let route = if options.forwarded_primaries { Route::Forwarded } else { Route::Direct };
    let mut tenants = Tenants::set_up_by(cluster, &plan, route).await?;
    let runs = tenants.prepare(&plan.runs).await?;
    tenants.expect_faults();
    tenants.records_per_second().await;
    tokio::time::sleep(job.quiet).await;
    let records_per_second = tenants.records_per_second().await;

    let nodes = cluster.api.nodes().await?;
    let start = Instant::now();
    let (finished, periods) =
        tokio::join!(super::launch(&runs, start), strike_each(script, &options, &nodes, start));
    let (periods, mut report) = (periods?, Report::new("failover"));
    if let Err(error) = tenants.stop_primaries().await {
        report.problem(error.context("a primary failed"));
    }
    progress("checking the answers");
    let checked = Vec::from_iter(runs.iter().map(Arc::as_ref).zip(finished).map(|(run, it)| {
        let outcome = it.and_then(|finished| run.check(&finished).map(|()| finished));
        Checked { run, due: start + run.planned.due, outcome }
    }));
    summarize(&mut report, &periods, &checked);
    report.figure("all_records_per_second_without_runs", records_per_second);
    for period in &periods {
        let steps = tenants.step_times(period.began..period.ended);
        let seconds = (period.ended - period.began).as_secs_f64();
        let rates: Samples = steps.iter().map(|times| times.len() as f64 / seconds).collect();
        report.distribution("primary_commits_per_second", &period.name, rates);
        super::primaries::report_stalls(&mut report, &period.name, steps, period.began);
    }
    Ok(report)
}

async fn strike_each(
    script: &Path,
    options: &Options,
    nodes: &[Node],
    start: Instant,
) -> Result<Vec<Period>> {
    let mut ended = start + options.recovery;
    let calm = Period {
        name: "calm".into(),
        began: start,
        struck: start,
        ended,
        machines: vec![],
        hosts: vec![],
    };
    let mut periods = vec![calm];
    for (index, name) in options.faults.iter().enumerate() {
        let began = ended;
        sleep_until(began.into()).await;
        let machines = call(script, &["strike", name]).await?;
        let struck = Instant::now();
        let time = humantime::format_rfc3339_millis(std::time::SystemTime::now());
        progress(format_args!("{time} {name} has hit {}", machines.join(", ")));
        sleep_until((struck + options.outage).into()).await;
        call(script, &["mend"]).await?;
        ended = Instant::now().max(began + options.outage + options.recovery);
        let spares_hosts = matches!(name.as_str(), "kill:gateway" | "freeze:gateway");
        let name = match options.faults[..index].iter().filter(|it| *it == name).count() {
            0 => name.clone(),
            earlier => format!("{name}:{}", earlier + 1),
        };
        let is_hit = |node: &&Node| {
            node.role == NodeRole::Compute
                && !spares_hosts
                && machines.iter().any(|it| node.address.starts_with(&format!("{it}:")))
        };
        let hosts = nodes.iter().filter(is_hit).map(|node| node.name).collect();
        periods.push(Period { name, began, struck, ended, machines, hosts });
    }
    sleep_until(ended.into()).await;
    Ok(periods)
}

/// Returns the words that the script prints.
async fn call(script: &Path, arguments: &[&str]) -> Result<Vec<String>> {
    let output = tokio::process::Command::new(script).args(arguments).output().await;
    let output = output.context(script.display())?;
    if !output.status.success() {
        return Err(Error::invalid(String::from_utf8_lossy(&output.stderr).trim()));
    }
    Ok(String::from_utf8_lossy(&output.stdout).split_whitespace().map(Into::into).collect())
}

fn summarize(report: &mut Report, periods: &[Period], runs: &[Checked]) {
    let (mut worst, mut failed_elsewhere) = ([0.0_f64; 2], 0_u32);
    for (index, period) in periods.iter().enumerate() {
        let (on_it, others): (Vec<_>, Vec<_>) = runs
            .iter()
            .filter(|run| run.period_among(periods) == index)
            .partition(|run| run.was_on_a_machine_of(period));
        for (run, may_fail) in
            on_it.iter().map(|run| (run, true)).chain(others.iter().map(|run| (run, false)))
        {
            match &run.outcome {
                Err(error) if !(may_fail && error.is_retryable()) => {
                    let after = run.due.saturating_duration_since(period.struck);
                    let number = run.run.planned.number;
                    report.problem(format_args!(
                        "{}: run {number}, due {after:.1?} after it: {error}",
                        period.name
                    ));
                    failed_elsewhere += 1;
                }
                _ => {}
            }
        }
        for (is_reopened, table) in [(false, "wait_ms"), (true, "reopened_wait_ms")] {
            let is_wanted =
                |it: &&&Checked| (it.run.planned.kind == Kind::IdleBranch) == is_reopened;
            let waits = times(others.iter().filter(is_wanted).copied(), |it| it.wait);
            let worst = &mut worst[usize::from(is_reopened)];
            *worst = worst.max(waits.max());
            report.distribution(table, &period.name, waits);
        }
        let step = |time| times(others.iter().copied().filter(|it| it.outcome.is_ok()), time);
        report.distribution("fork_ms", &period.name, step(|it| it.fork_time));
        report.distribution("connect_ms", &period.name, step(|it| it.connect_time));
        report.distribution("drop_ms", &period.name, step(|it| it.drop_time));
        if !on_it.is_empty() {
            let failed = on_it.iter().filter(|run| run.outcome.is_err()).count();
            report.figure(format!("{}_runs_on_it", period.name), on_it.len() as f64);
            report.figure(format!("{}_failed_runs_on_it", period.name), failed as f64);
            // Some of these may have been placed on the host just after it was hit.
            let doubtful = on_it.iter().filter(|run| !run.was_led_to(period)).count();
            report.figure(format!("{}_excused_by_host_alone", period.name), doubtful as f64);
        }
    }
    report.figure("runs", runs.len() as f64);
    report.goal("failed_runs_elsewhere", failed_elsewhere.into(), 0.0);
    report.goal("wait_max_ms", worst[0], DELAY_GOAL_MS);
    report.goal("reopened_wait_max_ms", worst[1], DELAY_GOAL_MS);
}

/// A run that failed is infinitely late.
fn times<'a>(
    runs: impl Iterator<Item = &'a Checked<'a>>,
    time: fn(&Finished) -> Duration,
) -> Samples {
    runs.map(|run| run.outcome.as_ref().map_or(f64::INFINITY, |it| milliseconds(time(it))))
        .collect()
}

impl Checked<'_> {
    /// The one in which it ended, so that a fault is charged with what it cut short.
    fn period_among(&self, periods: &[Period]) -> usize {
        let ended = self.run.trace.lock().ended.unwrap_or(self.due);
        periods.iter().rposition(|period| period.began <= ended).unwrap_or(0)
    }

    /// Whether it had its URL before the fault, and that led to a machine that was hit.
    fn was_led_to(&self, period: &Period) -> bool {
        self.run.trace.lock().forked.as_ref().is_some_and(|(forked, branch)| {
            *forked <= period.struck
                && period.machines.iter().any(|it| branch.url.contains(&format!("@{it}:")))
        })
    }

    /// A fork's compute starts before its URL is returned, and need not be beside the first gateway. So
    /// a run that was under way and has failed also counts if the cluster says that its compute was there.
    fn was_on_a_machine_of(&self, period: &Period) -> bool {
        let ran_there =
            self.run.trace.lock().host.as_ref().is_some_and(|it| is_among(it, &period.hosts));
        self.was_led_to(period) || self.outcome.is_err() && self.due <= period.struck && ran_there
    }
}

fn is_among(answer: &Result<NodeName>, hosts: &[NodeName]) -> bool {
    match answer {
        Ok(host) => hosts.contains(host),
        Err(error) => error
            .to_string()
            .split([' ', ':'])
            .any(|word| hosts.iter().any(|it| it.as_str() == word)),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_compute_was_on_a_host_only_if_the_answer_names_that_very_host() {
        let hit = ["compute-1".parse().unwrap()];
        let says = |text: &str| is_among(&Err(Error::unavailable(text)), &hit);
        assert!(is_among(&Ok(hit[0]), &hit) && !is_among(&"compute-2".parse(), &hit));
        assert!(says("compute-1 is down") && says("compute-1: connection failed: no answer"));
        assert!(!says("compute-12 is down") && !says("shop/pr-1 is asleep"));
    }
}
