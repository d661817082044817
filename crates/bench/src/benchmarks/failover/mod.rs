//! Each acceptor and each page server is killed, and later frozen, while the main job runs.
//!
//! The job's time is divided evenly among the faults. The first third of each share is calm, the
//! node is out for the second, and it is back for the third. Beside the job, probes commit and read
//! without pause, so that no delay goes unseen. With `--faults`, [`outages`] does the work instead.

mod probe;

use std::time::{Duration, Instant};

use futures::future::try_join_all;
use silt_api::NodeRole;
use silt_base::{Error, Result};
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use self::probe::{Probe, Record, Timing};
use super::pr_run::{self, outages};
use crate::harness::{Cluster, LocalNode, Report, Samples, progress};

const COMMIT_DELAY_GOAL_MS: f64 = 50.0;
const READ_DELAY_GOAL_MS: f64 = 5000.0;
/// New tenants go to the lightest page server, so with this many each one owns some.
const PROBES_PER_PAGE_SERVER: usize = 2;
const PARTS_OF_A_SHARE: u32 = 3;

#[derive(Clone, Copy)]
enum Fault {
    Killed,
    Frozen,
}

/// A stretch of time during which one thing was true of the cluster. It begins where the last ends.
struct Phase {
    name: String,
    /// The role that was struck, unless all was calm.
    role: Option<NodeRole>,
    ended: Instant,
}

#[derive(Debug, clap::Args)]
#[group(id = "failover")]
pub struct Options {
    #[command(flatten)]
    outages: outages::Options,
    #[command(flatten)]
    job: pr_run::Options,
}

pub async fn run(cluster: &Cluster, Options { outages, job }: Options) -> Result<Report> {
    if !outages.faults.is_empty() {
        return outages::run(cluster, outages, job).await;
    }
    let victims = victims(cluster)?;
    let probe_count = PROBES_PER_PAGE_SERVER * cluster.local_nodes(NodeRole::Pageserver).len();
    let duration = job.expected_duration();
    let mut probes = Vec::new();
    for number in 0..probe_count {
        probes.push(Probe::prepare(cluster, number, duration).await?);
    }

    let part = duration / (PARTS_OF_A_SHARE * victims.len() as u32);
    let disturb = async {
        let is_over = CancellationToken::new();
        let strike = async {
            let _over_however_it_ends = is_over.drop_guard_ref();
            strike_each(&victims, part).await
        };
        tokio::join!(strike, try_join_all(probes.iter().map(|probe| probe.watch(&is_over))))
    };
    let (job, (phases, records)) = pr_run::run_beside(cluster, job, disturb).await?;

    let mut report = Report::new("failover");
    job.problems().iter().for_each(|problem| report.problem(problem));
    let (phases, records) = (phases?, records?);
    for (probe, record) in probes.iter().zip(&records) {
        probe.check(record).await.unwrap_or_else(|error| report.problem(error));
    }
    report.figure("outage_seconds", part.as_secs_f64());
    summarize(&mut report, &job, &phases, &records);
    Ok(report)
}

fn summarize(report: &mut Report, job: &Report, phases: &[Phase], records: &[Record]) {
    let commits = Vec::from_iter(records.iter().flat_map(|record| &record.commits).copied());
    let reads = Vec::from_iter(records.iter().flat_map(|record| &record.reads).copied());
    tabulate(report, "commit_ms", phases, &commits);
    tabulate(report, "read_ms", phases, &reads);
    report.distribution("main_job_ms", "wait", job.samples("wait_ms", "all"));
    report.distribution("main_job_ms", "excess", job.samples("excess_ms", "all"));
    let primary = job.samples("busiest_primary_commit_ms", "with runs");
    report.distribution("main_job_ms", "busiest primary's commit", primary);

    let delay = |role, timings| {
        during(phases, |phase| phase.role == Some(role), timings).max()
            - during(phases, |phase| phase.role.is_none(), timings).median()
    };
    report.goal("commit_delay_max_ms", delay(NodeRole::Acceptor, &commits), COMMIT_DELAY_GOAL_MS);
    // A host may have read a probe's pages ahead, but every run has to ask a page server.
    let read_delay = delay(NodeRole::Pageserver, &reads).max(job.samples("excess_ms", "all").max());
    report.goal("read_delay_max_ms", read_delay, READ_DELAY_GOAL_MS);
}

struct Victim<'a> {
    role: NodeRole,
    node: &'a LocalNode,
    fault: Fault,
}

fn victims(cluster: &Cluster) -> Result<Vec<Victim<'_>>> {
    let mut victims = Vec::new();
    for (role, count_min) in [(NodeRole::Acceptor, 3), (NodeRole::Pageserver, 2)] {
        let nodes = cluster.local_nodes(role);
        if nodes.len() < count_min {
            let needed = format!("a local cluster with at least {count_min} {role} nodes");
            return Err(Error::invalid(format_args!("this benchmark needs {needed}")));
        }
        for fault in [Fault::Killed, Fault::Frozen] {
            victims.extend(nodes.iter().map(|&node| Victim { role, node, fault }));
        }
    }
    Ok(victims)
}

async fn strike_each(victims: &[Victim<'_>], part: Duration) -> Result<Vec<Phase>> {
    let mut phases = Vec::new();
    let mut end_phase = |name, role| phases.push(Phase { name, role, ended: Instant::now() });
    for &Victim { role, node, fault } in victims {
        sleep(part).await;
        end_phase("calm".to_owned(), None);
        let (out, back) = match fault {
            Fault::Killed => ("killed", "restarted"),
            Fault::Frozen => ("frozen", "thawed"),
        };
        progress(format_args!("{} is {out}", node.name));
        let frozen = match fault {
            Fault::Killed => node.kill().await.map(|()| None)?,
            Fault::Frozen => Some(node.freeze()?),
        };
        sleep(part).await;
        end_phase(format!("{role} {out}"), Some(role));
        match frozen {
            Some(frozen) => drop(frozen),
            None => node.start().await?,
        }
        sleep(part).await;
        end_phase(format!("{role} {back}"), Some(role));
    }
    Ok(phases)
}

/// One row for each kind of phase.
fn tabulate(report: &mut Report, table: &'static str, phases: &[Phase], timings: &[Timing]) {
    let mut seen = std::collections::HashSet::new();
    for name in phases.iter().map(|phase| &phase.name).filter(|&name| seen.insert(name)) {
        report.distribution(table, name, during(phases, |phase| phase.name == *name, timings));
    }
}

/// The times of what ended in the chosen phases, so that a fault is charged with what it cut short.
fn during(phases: &[Phase], is_chosen: impl Fn(&Phase) -> bool, timings: &[Timing]) -> Samples {
    let counts = |timing: &&Timing| {
        let phase = phases.iter().find(|phase| timing.ended <= phase.ended).or(phases.last());
        phase.is_some_and(&is_chosen)
    };
    Samples::of_durations(timings.iter().filter(counts).map(|timing| timing.took))
}
