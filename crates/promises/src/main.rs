//! Checks Silt's promises from the outside. `docs/promises.md` says which check covers which.

mod checker;
mod cue;
mod nemesis;
mod record;
mod workload;

use std::path::{Path, PathBuf};
use std::process::{Command, ExitCode, Stdio};
use std::sync::Arc;
use std::time::Duration;

use clap::{Parser, ValueEnum};
use silt_base::Result;

use self::nemesis::{Cluster, Disaster, Layout, Upgrade};
use self::record::{FAULTS_FILE, FaultKind, Recorder};
use self::workload::{Bulk, Target, Workload};

/// Set for the copy of this program that runs in namespaces of its own.
const ISOLATED: &str = "PROMISES_ISOLATED";
/// A shell is the first process there, to reap orphans. All that is left ends with it.
const UNSHARE: &str = "--net --mount --pid --fork --kill-child --mount-proc sh -c";

/// Check Silt's promises under load and faults
#[derive(Parser)]
enum Arguments {
    /// Start a cluster on this machine, load it, strike it, and judge the record
    Local {
        #[command(flatten)]
        run: Run,
        #[command(flatten)]
        layout: Layout,
        /// The kinds of fault to cause [default: all]
        #[arg(long, value_delimiter = ',')]
        faults: Vec<FaultKind>,
        /// Afterwards cause these, one by one, and follow the runbook [default: all]
        #[arg(long, value_delimiter = ',', num_args = 0..=1)]
        disasters: Option<Vec<Disaster>>,
        #[command(flatten)]
        other: OtherRelease,
    },
    /// Load a cluster that runs elsewhere. Faults must end before the load does
    Workload {
        #[command(flatten)]
        run: Run,
        #[command(flatten)]
        target: Target,
    },
    /// Judge the operations.jsonl and faults.jsonl of a directory
    Check { record: PathBuf },
}

#[derive(clap::Args)]
struct Run {
    /// The directory for the record, the nodes' logs and the verdict
    record: PathBuf,
    /// How long to keep up the load
    #[arg(long, default_value = "2m", value_parser = humantime::parse_duration)]
    length: Duration,
    /// Fixes the clients' and the nemesis's choices, though not their timing
    #[arg(long, default_value_t = rand::random::<u32>().into(), hide_default_value = true)]
    seed: u64,
}

#[derive(clap::Args)]
#[group(multiple = false)]
struct OtherRelease {
    /// Start on this earlier `silt`, upgrade, go back, and upgrade again. The faults come while the
    /// nodes run both releases, and before and after `silt upgrade finish`
    #[arg(long, value_name = "PROGRAM")]
    upgrade_from: Option<PathBuf>,
    /// Instead of faults, upgrade the cluster to this program, go back, and upgrade it again
    #[arg(long, value_name = "PROGRAM", conflicts_with_all = ["faults", "disasters", "length"])]
    upgrade_to: Option<PathBuf>,
}

impl OtherRelease {
    /// The upgrade between that release and `silt`, if one was asked for.
    fn upgrade<'a>(
        &'a self,
        silt: &'a Path,
        run: &Run,
        faults: &'a [FaultKind],
    ) -> Option<Upgrade<'a>> {
        let (older, newer, length_of_faults) = match (&self.upgrade_from, &self.upgrade_to) {
            (Some(older), _) => (&**older, silt, run.length),
            (None, Some(newer)) => (silt, &**newer, Duration::ZERO),
            (None, None) => return None,
        };
        Some(Upgrade { older, newer, faults, length_of_faults, seed: run.seed })
    }
}

#[tokio::main]
async fn main() -> ExitCode {
    let outcome = match Arguments::parse() {
        Arguments::Local { run, layout, faults, disasters, other } => {
            let disasters = match disasters.as_deref() {
                Some([]) => Disaster::value_variants(),
                named => named.unwrap_or_default(),
            };
            local(&run, layout, &faults, disasters, &other).await
        }
        Arguments::Workload { run, target } => remote(&run, &target).await,
        Arguments::Check { record } => checker::check(&record),
    };
    match outcome {
        Ok(true) => ExitCode::SUCCESS,
        Ok(false) => ExitCode::FAILURE,
        Err(error) => {
            eprintln!("the check could not be made: {error}");
            ExitCode::from(2)
        }
    }
}

async fn local(
    run: &Run,
    mut layout: Layout,
    faults: &[FaultKind],
    disasters: &[Disaster],
    other: &OtherRelease,
) -> Result<bool> {
    let (program, is_isolated) = (std::env::current_exe()?, std::env::var_os(ISOLATED).is_some());
    if !is_isolated && can_isolate() {
        let mut again = unshare("\"$0\" \"$@\"; exit $?");
        again.arg(program).args(std::env::args_os().skip(1)).env(ISOLATED, "1");
        return Ok(again.status()?.success());
    }
    if !is_isolated {
        eprintln!("without root and nftables there are no partitions, lost packets or full disks");
    }
    begin(run)?;
    let programs = program.parent().unwrap_or(Path::new("."));
    let silt = programs.join("silt");
    let upgrade = other.upgrade(&silt, run, faults);
    layout.is_for_upgrade = upgrade.is_some();
    let first = upgrade.as_ref().map_or(&*silt, |it| it.older);
    let cluster = Cluster::start(first, programs, &run.record, layout, is_isolated).await?;
    let bulk = if upgrade.is_some() { Bulk::SMALL } else { Bulk::local() };
    let mut workload = Workload::start(&cluster.target, run.seed, bulk, &run.record).await?;
    let recorder = Arc::new(Recorder::create(&run.record.join(FAULTS_FILE))?);
    let while_in_use = Arc::downgrade(&recorder);
    std::thread::spawn(move || nemesis::record_starvation(&while_in_use));
    let rage_and_examine = async {
        let raged = if let Some(upgrade) = &upgrade {
            nemesis::upgrade(&cluster, upgrade, &mut workload, &recorder).await
        } else {
            nemesis::rage(&cluster, faults, run.seed, run.length, &recorder).await
        };
        workload.finish().await;
        raged?;
        for &disaster in disasters {
            eprintln!("the next disaster is {disaster:?}");
            match disaster {
                Disaster::LongCuts => workload.resume_waking(),
                Disaster::OldCatalog => workload.add_unwritten_forks().await?,
                _ => {}
            }
            workload.resume_writing();
            let befallen = nemesis::befall(&cluster, disaster, &mut workload, &recorder).await;
            workload.finish().await;
            befallen?;
        }
        Ok(())
    };
    let attended = async {
        tokio::select! {
            raged = rage_and_examine => raged,
            Err(error) = nemesis::stand_by(&cluster) => Err(error),
        }
    };
    let raged = nemesis::watch(&cluster, &run.record, attended).await.flatten();
    cluster.stop().await;
    let is_kept = checker::check(&run.record)?;
    raged.map(|()| is_kept)
}

async fn remote(run: &Run, target: &Target) -> Result<bool> {
    begin(run)?;
    let mut workload = Workload::start(target, run.seed, Bulk::FULL, &run.record).await?;
    tokio::time::sleep(run.length).await;
    workload.finish().await;
    Ok(true)
}

fn begin(run: &Run) -> Result<()> {
    eprintln!("recording to {} with seed {}", run.record.display(), run.seed);
    Ok(std::fs::create_dir_all(&run.record)?)
}

fn can_isolate() -> bool {
    let probe = unshare("nft add table ip probe").stderr(Stdio::null()).status();
    probe.is_ok_and(|status| status.success())
}

fn unshare(script: &str) -> Command {
    let mut command = Command::new("unshare");
    command.args(UNSHARE.split(' ')).arg(script);
    command
}
