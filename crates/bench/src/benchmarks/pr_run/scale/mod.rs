//! The customer's whole load at once: idle tenants and branches, awake computes, busy primaries, and
//! pull-request runs. The defaults are a quarter of it, which one load generator can drive.
//!
//! Four phases follow each other: no runs; runs that arrive at random; as many runs as the cluster
//! finishes; and, if asked for, random arrivals again while someone else breaks machines. Only in
//! that last phase may anything fail. A wrong answer or a lost commit is a problem in any.

mod awake;
mod phase;

use std::sync::Arc;
use std::time::{Duration, Instant};

use humantime::parse_duration;
use silt_api::CreateTenant;
use silt_base::{Error, Result};
use tokio::time::sleep;

use self::awake::Awake;
use self::phase::{Load, Phase};
use super::plan::Plan;
use super::run::Run;
use super::tenants::Tenants;
use crate::benchmarks::fleet::population::{self, Population};
use crate::harness::{Cluster, Outage, Report, Samples, Session, choose_seed, progress};

/// Begins the name of the tenant by which a load generator tells the others that it is ready.
const READY_PREFIX: &str = "bench-scale-ready-";
const READY_POLL_INTERVAL: Duration = Duration::from_millis(250);
/// Nobody can tell a client that its gateway's machine is gone, so it has to notice by itself.
const TCP_USER_TIMEOUT: Duration = Duration::from_secs(4);
/// Runs are planned beforehand, so the peak ends early if each of `--at-once` takes less than this.
const PEAK_RUN_MIN: Duration = Duration::from_millis(600);

#[derive(Debug, clap::Args)]
#[group(id = "scale")]
#[command(mut_args(adapt))]
pub struct Options {
    #[command(flatten)]
    idle: population::Shape,
    /// Computes that each keep a session, and commit in it every five seconds
    #[arg(long, default_value_t = 500)]
    awake: usize,
    /// How many tenants have a primary, each writing `--records` a second
    #[arg(long, default_value_t = 13, value_parser = clap::value_parser!(u16).range(1..))]
    primaries: u16,
    /// How long runs arrive at `--rate`, and then how long `--at-once` of them are kept going
    #[arg(long, default_value = "60s", value_parser = parse_duration)]
    phase: Duration,
    /// How many runs are kept going at the peak
    #[arg(long, default_value_t = 64, value_parser = clap::value_parser!(u16).range(1..))]
    at_once: u16,
    /// How long runs then arrive at `--rate` again, while you break machines
    #[arg(long, default_value = "0s", value_parser = parse_duration)]
    faults: Duration,
    /// How many copies of this command load the cluster; their phases begin together
    #[arg(long, default_value_t = 1)]
    generators: usize,
    /// Leave the tenants behind, on a cluster that will be thrown away
    #[arg(long)]
    pub keep: bool,
    #[command(flatten, next_help_heading = "The main job")]
    job: super::Options,
}

/// Gives the shared options this benchmark's defaults, and hides those that it does not use.
fn adapt(option: clap::Arg) -> clap::Arg {
    match option.get_id().as_str() {
        "idle_tenants" => option.default_value("10000"),
        "branches" => option.default_value("25000"),
        "written" => option.default_value("100"),
        "rate" => option.default_value("15000"),
        "records" => option.help("WAL records a second on each primary"),
        "tenants" => option.default_value("100").help("How many tenants the runs fork"),
        "size" => option.default_value("50MB").help("The size of the largest of those"),
        "largest" | "runs" | "burst" | "fleet" | "floor" | "counted_runs" => option.hide(true),
        id if id.starts_with("stock") => option.hide(true),
        _ => option,
    }
}

impl Options {
    fn arrivals_in(&self, time: Duration) -> usize {
        (self.job.runs_per_hour() * time.div_duration_f64(Duration::from_hours(1))).ceil() as usize
    }

    fn peak_runs_max(&self) -> usize {
        usize::from(self.at_once) * self.phase.div_duration_f64(PEAK_RUN_MIN).ceil() as usize
    }

    fn plan(&self) -> Plan {
        let runs =
            self.arrivals_in(self.phase) + self.arrivals_in(self.faults) + self.peak_runs_max();
        let job = super::Options {
            runs: runs as u32,
            fleet: true,
            equal_primaries: Some(self.primaries.into()),
            counted_runs: 0,
            ..self.job.clone()
        };
        Plan::draw(&job, choose_seed(job.seed))
    }
}

pub async fn run(cluster: &Cluster, options: Options) -> Result<Report> {
    options.idle.check()?;
    Session::give_up_on_silent_machines_after(TCP_USER_TIMEOUT);
    let (plan, mut report) = (options.plan(), Report::new("scale"));
    let mut population = Population::create(cluster, &options.idle, &mut report).await?;
    population.write(options.idle.written, &mut report).await?;
    progress(format_args!("waking {} computes", options.awake));
    let awake = Awake::start(&cluster.part("awake"), options.awake).await?;
    progress(format_args!("loading {} tenants, and what runs start from", plan.tenants.len()));
    let mut tenants = Tenants::set_up(cluster, &plan).await?;
    let runs = tenants.prepare(&plan.runs).await?;

    let ready = meet_other_generators(cluster, options.generators).await?;
    let phases = run_phases(cluster, &options, &tenants, &runs).await;
    let faults_began = phases.iter().find(|it| it.may_fail).map(|it| it.began);
    let primaries = async {
        let stops = tenants.take_primaries().into_iter().map(|it| it.stop_after_faults());
        Ok(futures::future::try_join_all(stops).await?.into_iter().flatten().collect())
    };
    let (primaries, awake) = tokio::join!(primaries, awake.stop());
    report_outages(&mut report, "primaries' sessions", primaries, faults_began);
    report_outages(&mut report, "awake computes", awake, faults_began);

    progress("checking the answers");
    phases.into_iter().for_each(|phase| phase.report(&mut report));
    if let Err(error) = population.check(&mut report).await {
        report.problem(error.context("an idle branch"));
    }
    cluster.api.remove_tenant(&ready, true).await?;
    Ok(report)
}

async fn run_phases(
    cluster: &Cluster,
    options: &Options,
    tenants: &Tenants,
    runs: &[Arc<Run>],
) -> Vec<Phase> {
    let (steady, rest) = runs.split_at(options.arrivals_in(options.phase));
    let (faulty, peak) = rest.split_at(options.arrivals_in(options.faults));
    let (at_once, length) = (options.at_once.into(), options.phase);
    let mut loads = vec![
        ("quiet", Load::None(options.job.quiet)),
        ("steady", Load::Arrivals { runs: steady, length }),
        ("peak", Load::Peak { runs: peak, at_once, length }),
    ];
    if !options.faults.is_zero() {
        loads.push(("faults", Load::Arrivals { runs: faulty, length: options.faults }));
    }
    let mut phases = Vec::new();
    for (name, load) in loads {
        let phase = Phase::run(name, load, tenants.primaries(), cluster.monitors.as_ref()).await;
        phases.push(Phase { may_fail: name == "faults", ..phase });
    }
    phases
}

/// Returns the name of this generator's sign, once there are `count` of them.
async fn meet_other_generators(cluster: &Cluster, count: usize) -> Result<String> {
    let name = format!("{READY_PREFIX}{:08x}", rand::random::<u32>());
    cluster.api.create_tenant(&CreateTenant::named(&name)).await?;
    progress("ready");
    while cluster.api.all_tenants(READY_PREFIX).await?.len() < count {
        sleep(READY_POLL_INTERVAL).await;
    }
    Ok(name)
}

fn report_outages(
    report: &mut Report,
    whose: &str,
    outages: Result<Vec<Outage>>,
    faults_began: Option<Instant>,
) {
    let outages = outages.unwrap_or_else(|error: Error| {
        report.problem(error.context(whose));
        Vec::new()
    });
    for outage in outages.iter().filter(|it| faults_began.is_none_or(|began| it.ended < began)) {
        report.problem(format_args!("{whose}, with no fault: {}", outage.cause));
    }
    let lengths = outages.iter().map(|outage| outage.ended - outage.began);
    report.distribution("outage_ms", whose, Samples::of_durations(lengths));
}
