//! The last message to a client whose compute has ended: an `ErrorResponse` that says why.

use std::sync::atomic::Ordering::Acquire;

use silt_base::{Error, ErrorKind};
use silt_preload_protocol::SessionSlot;
use silt_tls_records::{Keys, PLAINTEXT_BYTES_MAX, Position, Writer};

/// Postgres's codes for `admin_shutdown`, `crash_shutdown`, `cannot_connect_now`, `disk_full` and
/// `transaction_resolution_unknown`. The last is in the class of broken connections.
const STOPPED: &str = "57P01";
const CRASHED: &str = "57P02";
const NOT_YET: &str = "57P03";
const DISK_FULL: &str = "53100";
const OUTCOME_UNKNOWN: &str = "08007";

pub struct Farewell {
    code: &'static str,
    message: String,
}

impl Farewell {
    pub fn for_stop(why: &Error) -> Self {
        Self { code: STOPPED, message: format!("the compute is stopping: {why}") }
    }

    pub fn for_delay(why: &Error) -> Self {
        Self { code: NOT_YET, message: format!("the compute cannot answer: {why}") }
    }

    pub fn for_failure(why: Error) -> Self {
        match why.kind() {
            ErrorKind::Busy => {
                Self { code: DISK_FULL, message: format!("cannot save writes: {why}") }
            }
            _ => Self { code: CRASHED, message: format!("the compute failed: {why}") },
        }
    }

    /// A client that is owed a commit's outcome must not take this for that commit's failure.
    pub fn encode(self, owes_outcome: bool) -> Vec<u8> {
        if owes_outcome {
            let message = format!("a commit may or may not be saved: {}", self.message);
            return fatal_error(
                OUTCOME_UNKNOWN,
                &message,
                "Connect again, and look before you repeat it.",
            );
        }
        fatal_error(self.code, &self.message, "Connect again.")
    }
}

/// What to write to the socket of a session that has been cut off between two messages. With TLS an
/// alert ends it, whether or not there is a farewell.
pub fn last_bytes(
    farewell: Option<Vec<u8>>,
    tls: Option<&Keys>,
    slot: &SessionSlot,
) -> Option<Vec<u8>> {
    let Some(keys) = tls else { return farewell };
    let mut writer = Writer::resume(keys, Position(slot.tls_position.load(Acquire)))?;
    let mut records = Vec::new();
    for part in farewell.unwrap_or_default().chunks(PLAINTEXT_BYTES_MAX) {
        records.extend(writer.data(part, false));
    }
    records.extend(writer.close(slot.tls_alert.load(Acquire).into()));
    Some(records)
}

fn fatal_error(code: &str, message: &str, hint: &str) -> Vec<u8> {
    let mut body = Vec::new();
    for (field, text) in [('S', "FATAL"), ('V', "FATAL"), ('C', code), ('M', message), ('H', hint)]
    {
        body.extend(format!("{field}{}\0", text.replace('\0', "")).bytes());
    }
    body.push(0);
    [&b"E"[..], &(body.len() as u32 + 4).to_be_bytes(), &body].concat()
}
