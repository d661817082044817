//! Reads what Postgres prints.

use std::sync::{Arc, OnceLock};

use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncReadExt, BufReader};
use tokio_util::sync::CancellationToken;

use crate::server_log::ServerLog;

/// Begins "connections" and "read-only connections" alike.
const READY: &str = "LOG:  database system is ready to accept ";
/// Why Postgres cannot start, in lines that are no FATAL. The FATAL after a bad setting says only
/// that the configuration file contains errors.
const OBSTACLES: [&str; 5] = [
    "error while loading shared libraries",
    "invalid value for parameter",
    "unrecognized configuration parameter",
    "is outside the valid range for parameter",
    "requires a Boolean value",
];
const LINE_BYTES_MAX: u64 = 2048;

/// Who hears of Postgres's output.
#[derive(Default)]
pub struct Readers {
    /// Cancelled once Postgres accepts connections.
    pub ready: CancellationToken,
    /// Set once the postmaster has a branch.
    pub log: OnceLock<Arc<ServerLog>>,
}

/// Follows `output` to its end, and returns the best account that it gave of a failure.
///
/// The lines can quote a tenant's statements, so the node logs them only at the debug level.
pub async fn follow(output: impl AsyncRead + Unpin, readers: Arc<Readers>) -> Option<String> {
    let Readers { ready, log } = &*readers;
    let mut output = BufReader::new(output);
    let mut cause = None;
    let mut bytes = Vec::new();
    while (&mut output).take(LINE_BYTES_MAX).read_until(b'\n', &mut bytes).await.unwrap_or(0) > 0 {
        let line = String::from_utf8_lossy(&bytes);
        let line = line.trim_end();
        tracing::debug!(target: "postgres", "{line}");
        // A start tells of a recovery from a backup, which would only alarm. A setting is in quotes.
        let is_of_recovery = !ready.is_cancelled()
            && line.starts_with("LOG:")
            && !(line.starts_with(READY) || line.contains('"'));
        if let Some(log) = log.get().filter(|_| !is_of_recovery) {
            log.push(line.to_owned());
        }
        if line.starts_with(READY) {
            ready.cancel();
        } else if cause.is_none() && explains_an_end(line, ready.is_cancelled()) {
            cause = Some(line.to_owned());
        }
        bytes.clear();
    }
    cause
}

fn explains_an_end(line: &str, is_ready: bool) -> bool {
    line.starts_with("PANIC:")
        || (line.starts_with("LOG:") && line.contains(") was terminated by signal"))
        || (line.starts_with("FATAL:") && !is_ready)
        || (OBSTACLES.iter().any(|words| line.contains(words)) && !is_ready)
}
