//! The last message to a client whose compute has ended: an `ErrorResponse` that says why.

use std::sync::atomic::Ordering::Acquire;

use silt_base::{Error, ErrorKind};
use silt_preload_protocol::SessionSlot;
use silt_tls_records::{Keys, PLAINTEXT_BYTES_MAX, Position, Writer};

/// Postgres's codes for `admin_shutdown`, `crash_shutdown` and `disk_full`.
const STOPPED: &str = "57P01";
const CRASHED: &str = "57P02";
const DISK_FULL: &str = "53100";
const HINT: &str = "Connect again. A commit that was under way may or may not be saved.";

pub fn for_stop(why: &Error) -> Vec<u8> {
    fatal_error(STOPPED, &format!("the compute is stopping: {why}"))
}

pub fn for_failure(why: Error) -> Vec<u8> {
    match why.kind() {
        ErrorKind::Busy => fatal_error(DISK_FULL, &format!("cannot save writes: {why}")),
        _ => fatal_error(CRASHED, &format!("the compute failed: {why}")),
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

fn fatal_error(code: &str, message: &str) -> Vec<u8> {
    let mut body = Vec::new();
    for (field, text) in [('S', "FATAL"), ('V', "FATAL"), ('C', code), ('M', message), ('H', HINT)]
    {
        body.extend(format!("{field}{}\0", text.replace('\0', "")).bytes());
    }
    body.push(0);
    [&b"E"[..], &(body.len() as u32 + 4).to_be_bytes(), &body].concat()
}
