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

use super::log_tail::{LogTail, size};

/// A process that has no client stops at `%q`.
pub const LINE_PREFIX: &str = "[%p] %qclient ";
const LINE_BYTES_MAX: u64 = 2048;
/// So that a long statement does not push its own error out of the log.
const MESSAGE_BYTES_MAX: usize = 64 << 10;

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
        let (mut bytes, mut pid, mut room) = (Vec::new(), None, Some(MESSAGE_BYTES_MAX));
        let mut is_at_line_start = true;
        let limit =
            if planted::is_on("output-lines-have-no-limit") { u64::MAX } else { LINE_BYTES_MAX };
        while (&mut output).take(limit).read_until(b'\n', &mut bytes).await.unwrap_or(0) > 0 {
            let length = without_cut_character(&bytes);
            let line = String::from_utf8_lossy(&bytes[..length]);
            let mut line = line.trim_end();
            // A line without a prefix continues the one before.
            let prefixed = split_pid(line).filter(|_| is_at_line_start);
            if let Some((writer, rest)) = prefixed {
                (pid, line, room) = (Some(writer), rest, Some(MESSAGE_BYTES_MAX));
            }
            if line == READY_LINE {
                self.ready.cancel();
            } else if !line.is_empty() {
                let text = if is_at_line_start { self.note(line, is_tenants) } else { line };
                if let Some(left) = room {
                    room = left.checked_sub(size(text));
                    let text = if room.is_some() { text } else { "\t(the rest was dropped)" };
                    self.log.push(pid, text, is_tenants);
                }
            }
            is_at_line_start = bytes.ends_with(b"\n");
            bytes.drain(..length);
            // One read can bring thousands of lines, and other computes share this thread.
            consume_budget().await;
        }
    }

    /// Returns the line without the rest of its prefix.
    fn note<'a>(&self, line: &'a str, is_tenants: bool) -> &'a str {
        let of_client = line.strip_prefix("client ");
        let text = of_client.unwrap_or(line);
        let is_servers = !is_tenants && of_client.is_none();
        // The rest can quote statements, which the host's own log must not hold.
        if is_servers && ["LOG:", "FATAL:", "PANIC:"].iter().any(|it| text.starts_with(it)) {
            tracing::debug!(target: "postgres", "{}", without_controls(text));
        }
        let is_cause = explains_an_end(text, is_servers, self.ready.is_cancelled());
        if is_cause {
            self.cause.get_or_init(|| with_advice(&without_controls(text)));
        }
        if is_cause || of_client.is_some() || !text.starts_with("LOG:") {
            self.log.mark_eventful();
        }
        text
    }
}

/// The length of `bytes`, less a character of which they hold only the beginning.
fn without_cut_character(bytes: &[u8]) -> usize {
    match str::from_utf8(bytes) {
        Err(error) if error.error_len().is_none() => error.valid_up_to(),
        _ => bytes.len(),
    }
}

fn without_controls(text: &str) -> String {
    text.replace(char::is_control, " ")
}

fn with_advice(cause: &str) -> String {
    match cause.starts_with("FATAL:  could not access file") {
        true => format!(
            "{cause}; install that library on the compute hosts (Postgres's own are in its contrib \
             package), or set shared_preload_libraries to ''"
        ),
        false => cause.to_owned(),
    }
}

fn split_pid(line: &str) -> Option<(u32, &str)> {
    let (pid, rest) = line.strip_prefix('[')?.split_once("] ")?;
    Some((pid.parse().ok()?, rest))
}

fn explains_an_end(line: &str, is_servers: bool, is_ready: bool) -> bool {
    line.starts_with("PANIC:")
        || (is_servers && line.starts_with("LOG:") && line.contains(") was terminated by signal"))
        || (line.starts_with("FATAL:") && !is_ready)
        // So the postmaster refuses settings that contradict each other.
        || (is_servers && !is_ready && line.starts_with("postgres: "))
        // The FATAL that follows only says that the configuration has errors.
        || (is_servers && !is_ready && line.starts_with("LOG:") && line.contains(" parameter \""))
}

#[cfg(test)]
mod tests {
    use std::time::SystemTime;

    use silt_base::ComputeId;
    use tokio::io::empty;

    use super::*;

    async fn read(printed: &[u8]) -> (String, Option<String>) {
        let log = Arc::<LogTail>::default();
        let cause = follow(printed, empty(), log.clone(), CancellationToken::new()).await;
        let lines = log.copy(ComputeId::generate(), SystemTime::now()).lines;
        (lines.into_iter().map(|line| line.text).collect(), cause)
    }

    #[tokio::test]
    async fn a_long_line_is_split_between_characters() {
        let line = "€".repeat(2000);
        assert_eq!(read(line.as_bytes()).await.0, line);
        assert_eq!(read(b"a\xff\xe2\nb").await.0, "a\u{fffd}\u{fffd}b");
    }

    #[tokio::test]
    async fn no_message_of_a_tenant_s_becomes_the_cause() {
        let first = format!("{:x<2048}", "[7] client LOG:  job (1) was terminated by signal 9 ");
        let printed = first + "[1] PANIC:  forged\n";
        let cause = follow(empty(), printed.as_bytes(), Arc::default(), CancellationToken::new());
        assert_eq!(cause.await, None);
        assert_eq!(read(b"[1] PANIC:  a\x1b[2J\rb").await.1.unwrap(), "PANIC:  a [2J b");
    }

    #[tokio::test]
    async fn a_missing_library_says_what_to_install() {
        let line = br#"[1] FATAL:  could not access file "pg_stat_statements": No such file"#;
        assert!(read(line).await.1.unwrap().contains("contrib package"));
    }
}
