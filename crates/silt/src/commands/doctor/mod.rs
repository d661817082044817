//! `silt doctor`: what this machine lacks for a cluster or for quick runs, and how to supply it.

mod term_ports;
mod trial;

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::net::TcpListener;
use std::path::Path;
use std::process::Command;

use rustix::fs::{Access, access, statvfs};
use serde::Serialize;
use serde_json::json;
use silt_base::{Error, PostgresVersion, Result};
use silt_postgres::Binaries;
use silt_sandbox::Protection;

use super::arguments::BranchPath;
use crate::context::Context;
use crate::local::LocalCluster;

const FREE_BYTES_MIN: u64 = 2 << 30;

#[derive(Serialize)]
struct Check {
    name: &'static str,
    ok: bool,
    problem: Option<String>,
    fix: Option<&'static str>,
}

impl Check {
    fn new(name: &'static str, outcome: Result<()>, fix: &'static str) -> Self {
        let problem = outcome.err().map(|error| error.to_string());
        Self { name, ok: problem.is_none(), fix: problem.is_some().then_some(fix), problem }
    }

    fn line(&self) -> String {
        match self.problem.as_ref().zip(self.fix) {
            None => format!("ok       {}", self.name),
            Some((problem, fix)) => {
                format!("MISSING  {}: {problem}\n         fix: {fix}", self.name)
            }
        }
    }
}

#[derive(clap::Args)]
pub struct Doctor {
    /// Check instead that runs from this machine take one round trip for each statement, on a fork of this branch
    #[arg(value_name = "TENANT/BRANCH")]
    branch: Option<BranchPath>,
}

impl Doctor {
    pub async fn run(self, context: &Context) -> Result<()> {
        match self.branch {
            Some(parent) => term_ports::check(context, parent).await,
            None => check_this_machine(context).await,
        }
    }
}

async fn check_this_machine(context: &Context) -> Result<()> {
    let protection = Protection::probe().await;
    let settings = trial::compute_settings(&context.local_dir);
    let listed = settings.get(OsStr::new(trial::POSTGRES_VARIABLE));
    let installed = listed.map_or_else(Binaries::installed, |it| Binaries::in_directories(it));
    let dir = context.local_dir.ancestors().find(|it| it.exists()).unwrap_or(&context.local_dir);
    let mut checks = vec![
        Check::new(
            "PostgreSQL",
            installed.as_ref().map(drop).map_err(Error::clone),
            "sudo apt-get install postgresql-15, or set SILT_POSTGRES_BIN",
        ),
        Check::new(
            "psql",
            succeeds("psql", &["--version"]),
            "sudo apt-get install postgresql-client-15",
        ),
        Check::new(
            "sandbox",
            protection.as_ref().map(drop).map_err(Error::clone),
            "use a kernel with seccomp, and with namespaces or Landlock",
        ),
    ];
    let can_try = checks.iter().all(|check| check.ok) && access(dir, Access::WRITE_OK).is_ok();
    checks.push(Check::new("directory", has_room(dir), "set SILT_DIR to another place"));
    if can_try {
        let versions = Vec::from_iter(installed.iter().flatten().map(Binaries::version));
        checks.push(Check::new(
            "computes",
            trial::run(dir, &settings, &versions).await,
            "correct the SILT_* setting at fault, or name a whole installation in SILT_POSTGRES_BIN",
        ));
    }
    checks.push(Check::new(
        "ports",
        has_its_ports(&context.local_dir),
        "stop the other program, or change the port in SILT_DIR/cluster.toml",
    ));
    let protection = protection.ok().map(|protection| protection.to_string());
    let sandbox = protection.iter().map(|it| format!("\nComputes would be confined by {it}"));
    let postgres = BTreeMap::from_iter(
        installed.iter().flatten().map(|it| (it.version(), it.path("postgres"))),
    );
    let versions = PostgresVersion::ALL.map(|version| match postgres.get(&version) {
        Some(program) => format!("Tenants of PostgreSQL {version} would run {}", program.display()),
        None => format!("Tenants of PostgreSQL {version} need the package postgresql-{version}"),
    });
    let text = Vec::from_iter(checks.iter().map(Check::line).chain(sandbox).chain(versions));
    let report = json!({ "checks": checks, "protection": protection, "postgres": postgres });
    context.output.show(&report, text.join("\n"))?;
    let is_healthy = checks.iter().all(|check| check.ok);
    if is_healthy { Ok(()) } else { Err(Error::invalid("this machine cannot run a cluster yet")) }
}

fn succeeds(program: &str, arguments: &[&str]) -> Result<()> {
    let output = Command::new(program).args(arguments).output()?;
    output.status.success().then_some(()).ok_or_else(|| trial::complaint(&output))
}

fn has_room(dir: &Path) -> Result<()> {
    let unusable = |error| Error::invalid(format_args!("{}: {error}", dir.display()));
    access(dir, Access::WRITE_OK).map_err(unusable)?;
    let space = statvfs(dir).map_err(unusable)?;
    match space.f_bavail * space.f_frsize {
        FREE_BYTES_MIN.. => Ok(()),
        free => Err(Error::invalid(format!("{} has only {} MiB free", dir.display(), free >> 20))),
    }
}

/// A new cluster picks free ports, but one that exists needs the same again.
fn has_its_ports(dir: &Path) -> Result<()> {
    if !LocalCluster::exists_in(dir) {
        return Ok(());
    }
    let cluster = LocalCluster::open(dir)?;
    for node in cluster.nodes().iter().filter(|node| cluster.process_of(node).is_none()) {
        for socket in cluster.sockets_of(node) {
            let taken =
                |error| Error::conflict(format_args!("{} needs {socket}: {error}", node.name));
            TcpListener::bind(socket).map_err(taken)?;
        }
    }
    Ok(())
}
