//! What `silt run` prints after its command: the end of the server log, and where the time went.

use std::time::Duration;

use silt_api::{Activity, Client, LogQuery};

use crate::commands::arguments::BranchPath;
use crate::commands::logs::printable;

const LOG_LINES_SHOWN: usize = 20;
/// The command's result must not wait long for a report on it.
const PATIENCE: Duration = Duration::from_secs(5);

pub async fn print_log(client: &Client, fork: &BranchPath) {
    let query = LogQuery { after: None, limit: Some(LOG_LINES_SHOWN) };
    match tokio::time::timeout(PATIENCE, client.logs(&fork.tenant, &fork.branch, query)).await {
        Ok(Ok(lines)) if !lines.is_empty() => {
            eprintln!("--- the end of Postgres's log; `silt logs {fork}` has more, for 15 minutes");
            lines.iter().for_each(|line| eprintln!("{}", printable(line)));
        }
        _ => eprintln!("warning: cannot get the log of {fork}"),
    }
}

/// `None` if the fork has no compute any more.
pub async fn activity(client: &Client, fork: &BranchPath) -> Option<Activity> {
    let compute = tokio::time::timeout(PATIENCE, client.compute(&fork.tenant, &fork.branch));
    Some(compute.await.ok()?.ok()?.activity)
}

/// The three steps of a run, which follow each other.
pub struct Timing {
    pub fork: Duration,
    pub command: Duration,
    pub activity: Option<Activity>,
    pub delete: Duration,
}

impl Timing {
    pub fn print(&self) {
        let line = |what: &str, seconds: f64, detail: String| {
            eprintln!("{}", format!("{what:<20}{:>10.1} ms  {detail}", seconds * 1e3).trim_end());
        };
        eprintln!("--- where the time went; waits are added up over all sessions");
        line("fork", self.fork.as_secs_f64(), String::new());
        line("command", self.command.as_secs_f64(), String::new());
        if let Some(it) = self.activity {
            line("  compute start", it.start_seconds, "while the command started".into());
            let pages = format!("{} pages from page servers", it.pages_fetched);
            line("  waiting for pages", it.read_wait_seconds, pages);
            let wal = format!("{} flushes, {} bytes of WAL", it.flushes, it.wal_bytes);
            line("  waiting to commit", it.flush_wait_seconds, wal);
        }
        line("delete", self.delete.as_secs_f64(), String::new());
    }
}
