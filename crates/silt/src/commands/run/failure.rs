//! What `silt run` does and says when its command has failed.

use std::time::Duration;

use futures::future::OptionFuture;
use serde::Serialize;
use silt_api::{Client, ServerLogLine, Timestamp, UpdateBranch};
use silt_base::{Error, Result};
use tokio::time::timeout;

use super::statements::{self, Statement};
use crate::commands::arguments::BranchPath;
use crate::commands::logs;
use crate::output::{Output, time};

const LOG_PATIENCE: Duration = Duration::from_secs(5);
const HOST_PATIENCE: Duration = Duration::from_millis(500);
const ERROR_LINES_MAX: usize = 30;
/// After the first line of a message, a detail or a statement.
const CONTINUATION_LINES_MAX: usize = 3;
const ERRORS: [&str; 3] = ["ERROR:", "FATAL:", "PANIC:"];
const DETAILS: [&str; 5] = ["DETAIL:", "HINT:", "QUERY:", "CONTEXT:", "STATEMENT:"];
/// The other words with which a message begins. Any other line continues one.
const LESSER_SEVERITIES: [&str; 6] = ["WARNING:", "NOTICE:", "INFO:", "LOG:", "DEBUG:", "SILT:"];

pub fn parse_time_to_live(text: &str) -> Result<Duration> {
    let time = humantime::parse_duration(text).map_err(Error::invalid)?;
    (time.as_secs() > 0).then_some(time).ok_or_else(|| Error::invalid("give at least a second"))
}

#[derive(Serialize)]
pub struct FailureReport {
    branch: String,
    errors: Vec<ServerLogLine>,
    slowest_statements: Vec<Statement>,
    kept_until: Option<Timestamp>,
}

impl FailureReport {
    /// Only warns of what goes wrong, since the run's outcome is the command's.
    pub async fn gather(
        client: &Client,
        fork: &BranchPath,
        keep_for: Option<Duration>,
        slowest: impl Future<Output = Result<Vec<Statement>>>,
    ) -> Self {
        let (log, kept) = tokio::join!(
            timeout(LOG_PATIENCE, logs::read(client, fork)),
            OptionFuture::from(keep_for.map(|time| keep(client, fork, time)))
        );
        let log = log.map_err(Error::unavailable).flatten();
        let log = log.inspect_err(|error| tell!("warning: cannot read {fork}'s log: {error}"));
        let kept = kept.transpose();
        let kept = kept.inspect_err(|error| tell!("warning: {fork} may not be kept: {error}"));
        // After the log is read, so that no error of this is taken for the command's.
        let slowest = async {
            // A login would wait for a silent host many times as long as this does.
            if !log.as_ref().is_ok_and(|log| !log.is_partial) {
                check_host(client, fork).await?;
            }
            slowest.await
        };
        let slowest = slowest
            .await
            .inspect_err(|error| tell!("warning: cannot list slow statements: {error}"));
        Self {
            branch: fork.to_string(),
            errors: log.map(|log| last_errors(log.lines)).unwrap_or_default(),
            slowest_statements: slowest.unwrap_or_default(),
            kept_until: kept.ok().flatten().flatten(),
        }
    }

    /// Prints to standard error, since standard output is the command's. It names no URL, whose
    /// password would end up in CI's logs.
    pub fn show(&self, output: Output) {
        let Self { branch, errors, slowest_statements, kept_until } = self;
        if output == Output::Json {
            return tell!("{}", serde_json::json!(self));
        }
        if !errors.is_empty() {
            tell!("Postgres's last errors:\n{}", logs::to_text(errors));
        }
        if !slowest_statements.is_empty() {
            tell!("{}", statements::to_text(slowest_statements));
        }
        if let Some(until) = kept_until.map(time) {
            tell!("{branch} is kept until {until}:\n  silt psql {branch}\n  silt logs {branch}");
        }
    }
}

/// Fails if the fork is awake, and its host does not answer.
async fn check_host(client: &Client, fork: &BranchPath) -> Result<()> {
    let answer = timeout(HOST_PATIENCE, client.compute(&fork.tenant, &fork.branch)).await;
    answer.map(drop).map_err(|_| Error::unavailable("the fork's host does not answer"))
}

/// Returns when the fork expires.
async fn keep(client: &Client, fork: &BranchPath, time: Duration) -> Result<Option<Timestamp>> {
    let renewal = UpdateBranch::expire_after(Some(time.as_secs()));
    Ok(client.update_branch(&fork.tenant, &fork.branch, &renewal).await?.expires_at)
}

/// With the beginnings of their details and statements.
fn last_errors(mut lines: Vec<ServerLogLine>) -> Vec<ServerLogLine> {
    let (mut is_in_error, mut continued) = (false, 0);
    lines.retain_mut(|line| {
        let begins = |words: &[&str]| words.iter().any(|word| line.text.starts_with(word));
        is_in_error = begins(&ERRORS) || is_in_error && !begins(&LESSER_SEVERITIES);
        continued = if begins(&ERRORS) || begins(&DETAILS) { 0 } else { continued + 1 };
        if continued == CONTINUATION_LINES_MAX + 1 {
            line.text = "\t...".into();
        }
        is_in_error && continued <= CONTINUATION_LINES_MAX + 1
    });
    lines.split_off(lines.len().saturating_sub(ERROR_LINES_MAX))
}
