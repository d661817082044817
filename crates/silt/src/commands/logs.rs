//! `silt logs`.

use silt_api::{Client, ServerLog, ServerLogLine};
use silt_base::Result;

use super::arguments::BranchPath;
use crate::context::Context;
use crate::output::cell;

#[derive(clap::Args)]
pub struct Logs {
    #[arg(value_name = "TENANT/BRANCH")]
    path: BranchPath,
}

impl Logs {
    pub async fn run(self, context: &Context) -> Result<()> {
        let log = read(&context.client()?, &self.path).await?;
        context.output.show(&log, to_text(&log.lines))
    }
}

pub async fn read(client: &Client, path: &BranchPath) -> Result<ServerLog> {
    let log = client.server_log(&path.tenant, &path.branch).await?;
    if log.is_partial {
        eprintln!("warning: a compute host is silent, so the log's newest lines may be missing");
    }
    Ok(log)
}

pub fn to_text(lines: &[ServerLogLine]) -> String {
    let show = |line: &ServerLogLine| {
        let time = humantime::format_rfc3339_millis(line.time.into());
        format!("{time} [{}] {}", cell(line.pid), printable(&line.text))
    };
    Vec::from_iter(lines.iter().map(show)).join("\n")
}

/// Escapes whatever a terminal would obey rather than show.
pub fn printable(text: &str) -> String {
    let mut shown = String::with_capacity(text.len());
    for character in text.chars() {
        match character {
            '\t' | '\\' | '\'' | '"' => shown.push(character),
            _ => shown.extend(character.escape_debug()),
        }
    }
    shown
}

/// Like [`printable`], but line breaks stay.
pub fn printable_lines(text: &str) -> String {
    Vec::from_iter(text.split('\n').map(printable)).join("\n")
}
