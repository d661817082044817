//! Keeps replication slots in the WAL, and keeps a role with `REPLICATION` to logical decoding.
//!
//! Postgres may leave these functions by `longjmp`, so they have nothing to drop when it can.

use std::ffi::{CString, c_int};
use std::sync::atomic::Ordering::{Acquire, Relaxed};

use rustix::io::Errno;

use crate::compute::{Compute, Name};
use crate::path::SLOTS_DIRECTORY;
use crate::postgres::slots as postgres;
use crate::slots::{self, Change, Refusal};

/// An `ErrorResponse`, which takes the place of the first bytes of a base backup or a physical stream.
const FILES_REFUSED: &[u8] = b"SFATAL\0VFATAL\0C0A000\0MSilt offers logical replication, but \
    neither base backups nor physical replication\0HUse `silt tenant export`, or `silt url --replica`.\0\0";
/// Likewise for the greeting of a replication connection.
const SENDER_REFUSED: &[u8] = b"SFATAL\0VFATAL\0C0A000\0Monly the writer of a branch with logical \
    replication takes replication connections\0HUse the branch's ordinary URL.\0\0";

/// Postgres makes, saves and drops a slot by a `rename`. Returns once a quorum has that change.
pub unsafe fn before_rename(
    compute: &Compute,
    from: &str,
    to: &str,
) -> Option<Result<c_int, Errno>> {
    let change = Change::of(to).filter(|_| compute.is_decoded())?;
    let refusal = unsafe { log(compute, change, from) }.err()?;
    // Postgres would find these in its way.
    match change {
        Change::Begun { directory } => drop(std::fs::remove_dir_all(directory)),
        Change::Saved => drop(std::fs::remove_file(from)),
        Change::Created | Change::Dropped { .. } => {}
    }
    // A checkpoint only logs that it could not save a slot, and goes on.
    if matches!(change, Change::Begun { .. }) || postgres::restart_lsn().is_some() {
        unsafe { postgres::refuse(refusal) };
    }
    Some(Err(Errno::PERM))
}

unsafe fn log(compute: &Compute, change: Change, from: &str) -> Result<(), Refusal> {
    let record = change.record(from, &compute.control.slots)?;
    // Otherwise no slot is in use, and the next start comes to the same conclusions about each.
    let may_log = slots::is_in_production().map_err(|_| c"pg_control cannot be read")?;
    if let Some(record) = record.filter(|_| may_log) {
        unsafe { postgres::log(&record) };
    }
    if let Change::Dropped { name } = change {
        remove_spills(compute, &format!("{SLOTS_DIRECTORY}/{name}"));
    }
    Ok(())
}

/// A decoding that failed leaves these, and they would not follow their directory to its new name.
fn remove_spills(compute: &Compute, directory: &str) {
    for name in compute.files.list(directory) {
        Name::parse(&format!("{directory}/{name}")).inspect(|it| _ = compute.remove(it));
    }
}

/// So that after a clean stop, no consumer gets again what it has confirmed.
pub unsafe fn before_statement(compute: &Compute) {
    if compute.control.slots.are_due.load(Acquire) != 0 {
        for name in slots::names().into_iter().flat_map(CString::new) {
            unsafe { postgres::mark_changed(&name) };
        }
        unsafe { postgres::save_changed() };
    }
}

/// The host would end the compute at a message that is too long for a record.
pub fn before_call(compute: &Compute, function: u32) {
    if postgres::EMIT_MESSAGE.contains(&function) && compute.is_decoded() {
        postgres::limit_messages(compute.control.list_bytes_max.load(Relaxed));
    }
}

/// Fails if this process may send its client nothing more. It then tells the client why, with `send`.
pub fn before_send(compute: &Compute, send: impl FnOnce(&[u8])) -> Result<(), Errno> {
    static HAS_REFUSED: std::sync::Once = std::sync::Once::new();
    let refusal = match postgres::sender_state() {
        // A replica must allow as many senders as its writer does.
        Some(_) if !compute.is_decoded() => Some(SENDER_REFUSED),
        Some(state) => postgres::is_sending_files(state).then_some(FILES_REFUSED),
        None => None,
    };
    if let Some(fields) = refusal {
        let length = (fields.len() as u32 + 4).to_be_bytes();
        HAS_REFUSED.call_once(|| send(&[b"E", &length[..], fields].concat()));
    }
    if HAS_REFUSED.is_completed() { Err(Errno::PIPE) } else { Ok(()) }
}
