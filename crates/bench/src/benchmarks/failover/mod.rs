//! One node or machine after another fails while the main job runs.
//!
//! The goal holds for each fault alone: the p99 of excess stays within 2 s; no run fails but those
//! that had a session on the machine; those get their error within 5 s; and every primary commits
//! again within 3 s. Beside the job, probes commit, read and log in without pause, so that no delay
//! goes unseen.
//!
//! `local` strikes the nodes of a cluster on this machine. Separate machines strike themselves, by
//! a `timetable` that the benchmark only reads. `summary` holds both against the goal.

mod fault;
mod local;
mod probe;
mod summary;
mod timetable;

use std::path::PathBuf;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use silt_api::NodeRole;
use silt_base::Result;
use tokio_util::sync::CancellationToken;

use self::probe::Probe;
use self::timetable::Timetable;
use super::pr_run;
use super::pr_run::through_faults::Job;
use crate::harness::{Cluster, Report, Session};

/// New tenants go to the lightest page server and host, so with this many each one has some.
const PROBES_PER_NODE: usize = 2;
/// What `docs/limits.md` recommends to clients whose gateways have no load balancer.
const TCP_USER_TIMEOUT: Duration = Duration::from_secs(4);

#[derive(Debug, clap::Args)]
#[group(id = "failover")]
pub struct Options {
    /// When each of the separate machines strikes itself, as `scripts/bench-cluster.sh timetable`
    /// prints it. Runs then arrive for as long as it lasts
    #[arg(long)]
    timetable: Option<PathBuf>,
    #[command(flatten)]
    pub job: pr_run::Options,
}

pub async fn run(cluster: &Cluster, Options { timetable, job }: Options) -> Result<Report> {
    let nodes = cluster.api.nodes().await?;
    let timetable = timetable.map(|path| Timetable::read(&path, &nodes)).transpose()?;
    let victims = if timetable.is_none() { local::victims(cluster)? } else { Vec::new() };
    let length = timetable.as_ref().map_or(job.expected_duration(), Timetable::length_of_runs);
    let count = |role| nodes.iter().filter(|node| node.role == role).count();
    let probe_count = PROBES_PER_NODE * count(NodeRole::Pageserver).max(count(NodeRole::Compute));
    let probes = (0..probe_count).map(|number| Probe::prepare(cluster, number, length));
    let probes = try_join_all(probes).await?;
    let mut job = Job::prepare(cluster, job, timetable.as_ref().map(|_| length)).await?;
    Session::give_up_on_silent_machines_after(TCP_USER_TIMEOUT);
    if let Some(timetable) = &timetable {
        timetable.until_runs_begin().await?;
    }

    let is_over = CancellationToken::new();
    let strike = async {
        let _over_however_it_ends = is_over.drop_guard_ref();
        match timetable {
            Some(timetable) => Ok(timetable.follow().await),
            None => local::strike_each(&victims, length).await,
        }
    };
    let watch = join_all(probes.iter().map(|probe| probe.watch(&is_over)));
    let (launched, faults, records) = tokio::join!(job.launch(), strike, watch);

    let mut report = Report::new("failover");
    let (launched, faults, outages) = (launched?, faults?, job.stop_primaries().await);
    for (probe, record) in probes.iter().zip(&records) {
        probe.check(record).await.unwrap_or_else(|error| report.problem(error));
    }
    report.figure("runs_per_hour", job.rate());
    let runs = job.finish(launched).await?;
    summary::of_primaries(&mut report, &faults, outages);
    summary::of_faults(&mut report, &faults, &runs, &records);
    Ok(report)
}
