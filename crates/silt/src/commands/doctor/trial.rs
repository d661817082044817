//! Starts a throwaway cluster and commits on a fork in it, with the commands that a user would type.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::path::Path;
use std::process::{Output, Stdio};

use clap::Args;
use rustix::process::{Pid, Signal, kill_process, set_parent_process_death_signal};
use silt_base::{Context, Error, PostgresVersion, Result};
use tokio::io::AsyncReadExt;
use tokio::process::Command;

use crate::interruption::StopRequests;
use crate::local::LocalCluster;

pub const POSTGRES_VARIABLE: &str = "SILT_POSTGRES_BIN";
/// These could lead the trial to a real catalog, bucket or database.
const WITHHELD_PREFIXES: [&str; 3] = ["SILT_", "AWS_", "PG"];
/// PL/pgSQL is a library, so this also shows that the sandbox lets Postgres load those.
const STATEMENT: &str = "do 'begin create table trial as select 1; end'";

pub type Settings = BTreeMap<OsString, OsString>;

/// The variables that `silt up` would give to the compute host in `dir`, and that bear on computes.
pub fn compute_settings(dir: &Path) -> Settings {
    // A cluster that cannot be opened fails the check of its ports.
    let remembered = LocalCluster::open(dir).map(|it| it.settings().clone()).unwrap_or_default();
    let remembered = remembered.into_iter().map(|(name, value)| (name.into(), value.into()));
    let options = silt_compute::Options::augment_args(clap::Command::new("compute"));
    let bears_on_computes = |name: &OsString| {
        name == POSTGRES_VARIABLE || options.get_arguments().any(|it| it.get_env() == Some(name))
    };
    remembered.chain(std::env::vars_os()).filter(|(name, _)| bears_on_computes(name)).collect()
}

/// Tries each of `versions`, in a directory under `parent` that is then removed.
pub async fn run(parent: &Path, settings: &Settings, versions: &[PostgresVersion]) -> Result<()> {
    let mut stop_requests = StopRequests::listen()?;
    let dir = tempfile::TempDir::with_prefix_in(".silt-doctor-", parent)?;
    let trial = Trial { dir: dir.path(), settings };
    let mut up = trial.silt(&["up", "--pageservers=1"])?;
    #[allow(unsafe_code)]
    // SAFETY: the closure makes one system call and touches no memory.
    unsafe {
        // So the nodes stop even if this process, or its whole group, is killed.
        up.process_group(0).pre_exec(|| Ok(set_parent_process_death_signal(Some(Signal::TERM))?));
    }
    let mut up = up.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn()?;
    let announcement = up.stdout.as_mut().expect("it is piped");
    let work = async {
        // It prints nothing there until the cluster serves.
        let is_up = announcement.read_u8().await.is_ok();
        if is_up {
            trial.commit_on_forks(versions).await?;
        }
        Ok(is_up)
    };
    let was_up = stop_requests.interrupt(work).await;
    let pid = up.id().and_then(|id| Pid::from_raw(id.cast_signed()));
    kill_process(pid.expect("nothing has waited for it"), Signal::TERM).map_err(Error::internal)?;
    let output = up.wait_with_output().await?;
    if was_up? { Ok(()) } else { Err(complaint(&output)) }
}

struct Trial<'a> {
    dir: &'a Path,
    settings: &'a Settings,
}

impl Trial<'_> {
    async fn commit_on_forks(&self, versions: &[PostgresVersion]) -> Result<()> {
        for version in versions.iter().map(ToString::to_string) {
            let tenant = format!("trial-{version}");
            let main = format!("{tenant}/main");
            let create = ["tenant", "create", &tenant, "--postgres", &version];
            let commit = ["run", &main, "--", "psql", "--no-psqlrc", "--command", STATEMENT];
            for arguments in [&create[..], &commit] {
                let output = self.silt(arguments)?.kill_on_drop(true).output().await?;
                if !output.status.success() {
                    return Err(complaint(&output)).context(format_args!("PostgreSQL {version}"));
                }
            }
        }
        Ok(())
    }

    fn silt(&self, arguments: &[&str]) -> Result<Command> {
        let inherited = std::env::vars_os().filter(|(name, _)| {
            !WITHHELD_PREFIXES.iter().any(|prefix| name.to_string_lossy().starts_with(prefix))
        });
        let mut command = Command::new(std::env::current_exe()?);
        command.env_clear().envs(inherited).envs(self.settings);
        command.env("SILT_DIR", self.dir).env("SILT_SPARE_COMPUTES", "0");
        command.args(arguments).stdin(Stdio::null());
        Ok(command)
    }
}

pub fn complaint(output: &Output) -> Error {
    Error::invalid(String::from_utf8_lossy(&output.stderr).trim().trim_start_matches("error: "))
}
