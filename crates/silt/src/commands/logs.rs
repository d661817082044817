//! `silt logs`.

use std::io::Write;
use std::time::Duration;

use silt_api::{LogLine, LogQuery, Timestamp};
use silt_base::{ErrorKind, Result};

use super::arguments::BranchPath;
use crate::context::Context;
use crate::output::Output;

const POLL_INTERVAL: Duration = Duration::from_millis(250);

#[derive(clap::Args)]
#[command(
    after_help = "A compute's log is kept until 15 minutes after its end, even if the branch is deleted."
)]
pub struct Logs {
    #[arg(value_name = "TENANT/BRANCH")]
    path: BranchPath,
    /// Go on printing new lines, until interrupted
    #[arg(short, long)]
    follow: bool,
    /// How many of the last lines to print, at most 5000
    #[arg(short = 'n', long, value_name = "COUNT", default_value_t = 200)]
    lines: usize,
}

impl Logs {
    /// With `--json`, each line is an object on a line of its own.
    pub async fn run(self, context: &Context) -> Result<()> {
        let (client, BranchPath { tenant, branch }) = (context.client()?, &self.path);
        let last = LogQuery { after: None, limit: Some(self.lines.max(1)) };
        let mut lines = client.logs(tenant, branch, last).await?;
        let mut after = lines.last().map_or(Timestamp(0), |line| line.time);
        lines.truncate(self.lines);
        loop {
            for line in &lines {
                let text = match context.output {
                    Output::Text => printable(line),
                    Output::Json => serde_json::json!(line).to_string(),
                };
                if writeln!(std::io::stdout(), "{text}").is_err() {
                    return Ok(());
                }
            }
            if !self.follow {
                return Ok(());
            }
            if lines.len() < LogQuery::LIMIT_MAX {
                tokio::time::sleep(POLL_INTERVAL).await;
            }
            let next = LogQuery { after: Some(after), limit: Some(LogQuery::LIMIT_MAX) };
            lines = match client.logs(tenant, branch, next).await {
                Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
                Err(error) if error.is_retryable() => Vec::new(),
                lines => lines?,
            };
            after = lines.last().map_or(after, |line| line.time);
        }
    }
}

/// A pull request's code chooses the text, so it must not reach a terminal with escape sequences.
pub fn printable(line: &LogLine) -> String {
    let text = line.text.replace(|it: char| it.is_control() && it != '\t', "\u{fffd}");
    format!("{} {text}", humantime::format_rfc3339_millis(line.time.into()))
}
