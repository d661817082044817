//! Asks a failed run's fork which statements took the most time.

use std::process::Stdio;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use silt_api::Driver;
use silt_base::{Context, Error, Result};
use tokio::process::Command;
use tokio::time::timeout;

use super::environment::give_only_the_fork;
use super::trust::Trust;
use crate::commands::logs::printable;
use crate::output::table;

const PATIENCE: Duration = Duration::from_secs(10);
/// It leaves the fork as the command left it. The extension may exist already, in any schema.
/// The words `as silt_report` mark its own statements, which are left out.
const SCRIPT: [&str; 5] = [
    "begin read write",
    "create /* as silt_report */ extension if not exists pg_stat_statements",
    "do $$ begin perform set_config('search_path', extnamespace::regnamespace::text, true) \
     from pg_extension as silt_report where extname = 'pg_stat_statements'; end $$",
    "select coalesce(json_agg(it), '[]') from (\
     select total_exec_time as total_milliseconds, calls, rtrim(left(shown, 200)) as text \
     from pg_stat_statements, coalesce(query, '(its text was not kept)') shown \
     where userid <> 10 and strpos(shown, 'as silt_report') = 0 order by 1 desc limit 5) it",
    "rollback",
];

#[derive(Serialize, Deserialize)]
pub struct Statement {
    total_milliseconds: f64,
    calls: u64,
    text: String,
}

/// Runs `psql` with the command's own rights.
pub async fn slowest(url: &str, trust: Option<Trust>) -> Result<Vec<Statement>> {
    let mut psql = Command::new("psql");
    psql.args(["--no-psqlrc", "--quiet", "--no-align", "--tuples-only", "--set=ON_ERROR_STOP=1"]);
    psql.args(SCRIPT.iter().flat_map(|sql| ["--command", sql]));
    let _files = give_only_the_fork(psql.as_std_mut(), url, None, Driver::default(), trust)?;
    psql.env("PGCLIENTENCODING", "UTF8").stdin(Stdio::null()).kill_on_drop(true);
    let output = timeout(PATIENCE, psql.output()).await.map_err(Error::unavailable)?;
    let output = output.context("run psql")?;
    if !output.status.success() {
        return Err(Error::unavailable(printable(String::from_utf8_lossy(&output.stderr).trim())));
    }
    serde_json::from_slice(&output.stdout).map_err(Error::internal)
}

pub fn to_text(statements: &[Statement]) -> String {
    let row = |it: &Statement| {
        let text = printable(&Vec::from_iter(it.text.split_whitespace()).join(" "));
        [format!("{:.1}", it.total_milliseconds), it.calls.to_string(), text]
    };
    table(["TOTAL MS", "CALLS", "SLOWEST STATEMENTS"], statements.iter().map(row))
}
