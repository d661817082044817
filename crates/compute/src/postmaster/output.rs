//! Reads what Postgres prints.

use silt_base::planted;
use silt_preload_protocol::READY_LINE;
use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncReadExt, BufReader};
use tokio_util::sync::CancellationToken;

const LINE_BYTES_MAX: u64 = 2048;

/// Follows `output` to its end, and returns the best account that it gave of a failure.
///
/// The lines can quote a tenant's statements, so they are logged only at the debug level.
pub async fn follow(output: impl AsyncRead + Unpin, ready: CancellationToken) -> Option<String> {
    let mut output = BufReader::new(output);
    let mut cause = None;
    let mut bytes = Vec::new();
    let limit =
        if planted::is_on("output-lines-have-no-limit") { u64::MAX } else { LINE_BYTES_MAX };
    while (&mut output).take(limit).read_until(b'\n', &mut bytes).await.unwrap_or(0) > 0 {
        let line = String::from_utf8_lossy(&bytes);
        let line = line.trim_end();
        tracing::debug!(target: "postgres", "{line}");
        if line == READY_LINE {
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
}
