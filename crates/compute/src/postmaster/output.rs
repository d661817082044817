//! Reads what Postgres prints.
//!
//! The backends of a tenant's sessions have a pipe of their own. On a shared one, long messages
//! interleave, so no prefix could keep an operator's statement out of a tenant's line.

use std::sync::{Arc, OnceLock};

use silt_base::planted;
use silt_preload_protocol::READY_LINE;
use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncReadExt, BufReader};
use tokio::task::coop::consume_budget;
use tokio_util::sync::CancellationToken;

use super::LogTail;

/// A process that has no client stops at `%q`.
pub const LINE_PREFIX: &str = "[%p] %qclient ";
const LINE_BYTES_MAX: u64 = 2048;

struct Reader {
    log: Arc<LogTail>,
    ready: CancellationToken,
    cause: OnceLock<String>,
}

/// Follows both pipes to their ends, and returns the best account that they gave of a failure.
pub async fn follow(
    stderr: impl AsyncRead + Unpin,
    tenants_output: impl AsyncRead + Unpin,
    log: Arc<LogTail>,
    ready: CancellationToken,
) -> Option<String> {
    let reader = Reader { log, ready, cause: OnceLock::new() };
    tokio::join!(reader.drain(stderr, false), reader.drain(tenants_output, true));
    reader.cause.into_inner()
}

impl Reader {
    async fn drain(&self, output: impl AsyncRead + Unpin, is_tenants: bool) {
        let mut output = BufReader::new(output);
        let (mut bytes, mut pid) = (Vec::new(), None);
        let limit =
            if planted::is_on("output-lines-have-no-limit") { u64::MAX } else { LINE_BYTES_MAX };
        while (&mut output).take(limit).read_until(b'\n', &mut bytes).await.unwrap_or(0) > 0 {
            let line = String::from_utf8_lossy(&bytes);
            let mut line = line.trim_end();
            // A line without a prefix continues the one before.
            if let Some((writer, rest)) = split_pid(line) {
                (pid, line) = (Some(writer), rest);
            }
            if line == READY_LINE {
                self.ready.cancel();
            } else if !line.is_empty() {
                self.note(pid, line, is_tenants);
            }
            bytes.clear();
            // One read can bring thousands of lines, and other computes share this thread.
            consume_budget().await;
        }
    }

    fn note(&self, pid: Option<u32>, line: &str, is_tenants: bool) {
        let of_client = line.strip_prefix("client ");
        let text = of_client.unwrap_or(line);
        // It can quote a tenant's statements, which the host's own log should not hold.
        tracing::debug!(target: "postgres", "{text}");
        let is_cause = explains_an_end(text, self.ready.is_cancelled());
        if is_cause {
            self.cause.get_or_init(|| text.to_owned());
        }
        if is_cause || of_client.is_some() || !text.starts_with("LOG:") {
            self.log.mark_eventful();
        }
        self.log.push(pid, text, is_tenants);
    }
}

fn split_pid(line: &str) -> Option<(u32, &str)> {
    let (pid, rest) = line.strip_prefix('[')?.split_once("] ")?;
    Some((pid.parse().ok()?, rest))
}

fn explains_an_end(line: &str, is_ready: bool) -> bool {
    line.starts_with("PANIC:")
        || (line.starts_with("LOG:") && line.contains(") was terminated by signal"))
        || (line.starts_with("FATAL:") && !is_ready)
}
