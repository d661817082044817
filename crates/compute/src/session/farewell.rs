//! The last message to a client whose compute has ended: an `ErrorResponse` that says why.

use silt_base::{Error, ErrorKind};

/// Postgres's codes for `admin_shutdown`, `crash_shutdown` and `disk_full`.
const STOPPED: &str = "57P01";
const CRASHED: &str = "57P02";
const DISK_FULL: &str = "53100";
const INVALID_PASSWORD: &str = "28P01";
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

pub fn for_refusal(why: &Error) -> Vec<u8> {
    error_response(&[('C', INVALID_PASSWORD), ('M', &why.to_string())])
}

fn fatal_error(code: &str, message: &str) -> Vec<u8> {
    error_response(&[('C', code), ('M', message), ('H', HINT)])
}

fn error_response(fields: &[(char, &str)]) -> Vec<u8> {
    let mut body = Vec::new();
    for (field, text) in [('S', "FATAL"), ('V', "FATAL")].iter().chain(fields) {
        body.extend(format!("{field}{}\0", text.replace('\0', "")).bytes());
    }
    body.push(0);
    [&b"E"[..], &(body.len() as u32 + 4).to_be_bytes(), &body].concat()
}
