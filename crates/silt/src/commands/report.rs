//! `silt branch report`, and the report of `silt run`.

use std::fs::File;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::time::Duration;

use humantime::{format_duration, parse_duration};
use silt_api::{Client, Report};
use silt_base::{Context as _, Error, Result};

use super::arguments::BranchPath;
use crate::context::Context;
use crate::output::Output;

#[derive(clap::Args)]
pub struct ShowReport {
    #[arg(value_name = "TENANT/BRANCH")]
    path: BranchPath,
    #[command(flatten)]
    limit: LockLimit,
}

#[derive(clap::Args)]
struct LockLimit {
    /// Fail if a transaction held a table's ACCESS EXCLUSIVE lock for longer than this
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    max_lock: Option<Duration>,
}

/// The options of `silt run` that need a report.
#[derive(clap::Args)]
pub struct RunReport {
    /// Write what the command did to the database to this file: as JSON if its name ends in .json or
    /// --json is given, and else as Markdown
    #[arg(long, value_name = "FILE")]
    report: Option<PathBuf>,
    #[command(flatten)]
    limit: LockLimit,
}

impl ShowReport {
    pub async fn run(self, context: &Context) -> Result<()> {
        let report = context.client()?.report(&self.path.tenant, &self.path.branch).await?;
        context.output.show(&report, report.to_markdown().trim_end())?;
        self.limit.check(&report)
    }
}

impl LockLimit {
    /// Also fails if the report cannot show that no lock was held for longer.
    fn check(&self, report: &Report) -> Result<()> {
        let Some(limit) = self.max_lock else { return Ok(()) };
        let is_over = |milliseconds| milliseconds > limit.as_secs_f64() * 1000.0;
        if let Some(it) = report.locks.iter().find(|it| is_over(it.longest_milliseconds)) {
            return Err(Error::conflict(format_args!(
                "{} was locked for {:.3} s, which is over the --max-lock of {}",
                it.table,
                it.longest_milliseconds / 1000.0,
                format_duration(limit)
            )));
        }
        let reason = match report.locks.iter().all(|it| it.untimed == 0) {
            true if report.complete => return Ok(()),
            true => "the report is incomplete",
            false => "some locks were not timed",
        };
        Err(Error::conflict(format_args!("--max-lock cannot be checked: {reason}")))
    }
}

fn create(path: &Path) -> Result<File> {
    File::create(path).context(path.display())
}

impl RunReport {
    /// Fails before the run if the file cannot be written, and leaves no earlier run's report in it.
    pub fn prepare(&self) -> Result<()> {
        self.report.as_deref().map(create).transpose().map(drop)
    }

    /// Sends no request unless an option asks for it.
    pub async fn make(&self, client: &Client, fork: &BranchPath, output: Output) -> Result<()> {
        let report = match (&self.report, self.limit.max_lock) {
            (None, None) => return Ok(()),
            (None, Some(_)) => client.report_without_schema(&fork.tenant, &fork.branch).await,
            (Some(_), _) => client.report(&fork.tenant, &fork.branch).await,
        };
        let report = report.context("make the report")?;
        if let Some(path) = &self.report {
            let text =
                match output == Output::Json || path.extension().is_some_and(|it| it == "json") {
                    true => serde_json::to_string_pretty(&report).map_err(Error::internal)? + "\n",
                    false => report.to_markdown(),
                };
            create(path)?.write_all(text.as_bytes()).context(path.display())?;
        }
        self.limit.check(&report)
    }
}
