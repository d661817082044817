//! Reads what Postgres and its launcher print.

use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncReadExt, BufReader};
use tokio::sync::watch;

pub const LAUNCHER_PREFIX: &str = "launcher: ";
/// Begins "connections" and "read-only connections" alike.
const READY: &str = "LOG:  database system is ready to accept ";
/// The last thing that Postgres does with the blank directory is to say what it found there.
const WAITING: &str = "LOG:  database system was shut down at ";
const LINE_BYTES_MAX: u64 = 2048;

/// How far Postgres has come.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Stage {
    Launched,
    /// For its mount to be served.
    Waiting,
    /// For connections.
    Ready,
}

/// Follows `output` to its end, and returns the best account that it gave of a failure.
///
/// The lines can quote a tenant's statements, so they are logged only at the debug level.
pub async fn follow(output: impl AsyncRead + Unpin, stage: watch::Sender<Stage>) -> String {
    let mut output = BufReader::new(output);
    let mut cause = None;
    let mut bytes = Vec::new();
    while (&mut output).take(LINE_BYTES_MAX).read_until(b'\n', &mut bytes).await.unwrap_or(0) > 0 {
        let line = String::from_utf8_lossy(&bytes);
        let line = line.trim_end();
        tracing::debug!(target: "postgres", "{line}");
        let is_ready = *stage.borrow() == Stage::Ready;
        if line.starts_with(READY) {
            stage.send_replace(Stage::Ready);
        } else if line.starts_with(WAITING) && !is_ready {
            stage.send_replace(Stage::Waiting);
        } else if cause.is_none() && explains_an_end(line, is_ready) {
            cause = Some(line.trim_start_matches(LAUNCHER_PREFIX).to_owned());
        }
        bytes.clear();
    }
    cause.unwrap_or_else(|| "Postgres was killed".into())
}

fn explains_an_end(line: &str, is_ready: bool) -> bool {
    line.starts_with(LAUNCHER_PREFIX)
        || line.starts_with("PANIC:")
        || (line.starts_with("LOG:") && line.contains(") was terminated by signal"))
        || (line.starts_with("FATAL:") && !is_ready)
}
