//! Lets the host tell from the WAL when a lock was taken, whether by a vacuum, and whose a new file is.

use std::ffi::CStr;
use std::sync::OnceLock;

use silt_preload_protocol::WalStamps;

use super::{function, pause, symbol};

/// These are frequent, and take no lock.
const UNSTAMPED: [&CStr; 7] =
    [c"BEGIN", c"START TRANSACTION", c"COMMIT", c"ROLLBACK", c"SAVEPOINT", c"RELEASE", c"SET"];

/// Only utility statements take a table's `ACCESS EXCLUSIVE` lock.
pub fn before_utility(stamps: &WalStamps, command: &CStr) {
    if !UNSTAMPED.contains(&command) {
        stamp(stamps);
    }
}

/// A statement that gives a table a new file gets its id with the table's lock. In a savepoint whose
/// parent has that lock already, the file's record would have none, and could be any session's.
///
/// # Safety
/// Only before a utility statement. Postgres may leave by `longjmp`.
pub unsafe fn assign_id_for_new_file(command: &CStr) {
    const REPLACING: [&CStr; 3] = [c"TRUNCATE TABLE", c"ALTER TABLE", c"ALTER MATERIALIZED VIEW"];
    if REPLACING.contains(&command) && pause::has_written() {
        // SAFETY: as for this function, and this is its type in `xact.h`.
        unsafe { call!(c"GetCurrentTransactionId"() -> u32) };
    }
}

/// For the end of any wait. The wait for a lock is not time for which it was held.
pub fn after_wait(stamps: &WalStamps) {
    /// `PG_WAIT_LOCK`, in the highest byte of a wait event.
    const LOCK: u32 = 3;
    static ADDRESS: OnceLock<Option<usize>> = OnceLock::new();
    let address = ADDRESS.get_or_init(|| symbol(c"my_wait_event_info").map(|it| it as usize));
    // SAFETY: this is its type in `wait_event.h`, and it always points to something.
    let event = address.map(|it| unsafe { (it as *const *const u32).read().read_volatile() });
    if event.is_some_and(|event| event >> 24 == LOCK) {
        stamp(stamps);
    }
}

/// For a vacuum that is about to commit, and got its id by locking its table. If it then found nothing
/// to cut off, its WAL would look like that of `LOCK` and `ANALYZE`, whose lock lasts until the commit.
///
/// # Safety
/// Only outside a critical section. Postgres may leave by `longjmp`.
pub unsafe fn mark_as_vacuum() {
    const XLOG_MANAGER: u8 = 0;
    const XLOG_NOOP: u8 = 0x20;
    const MARK: &[u8] = b"vacuum";
    // SAFETY: as for this function, and these are their types in `xloginsert.h`.
    unsafe {
        call!(c"XLogBeginInsert"() -> ());
        call!(c"XLogRegisterData"(MARK.as_ptr() => *const u8, MARK.len() as u32 => u32) -> ());
        call!(c"XLogInsert"(XLOG_MANAGER => u8, XLOG_NOOP => u8) -> u64);
    }
}

fn stamp(stamps: &WalStamps) {
    type Functions = (extern "C" fn() -> i64, extern "C" fn() -> u64);
    static FUNCTIONS: OnceLock<Option<Functions>> = OnceLock::new();
    // SAFETY: these are their types in `timestamp.h` and `xlog.h`, and neither raises an error.
    let find = || unsafe { function(c"GetCurrentTimestamp").zip(function(c"GetXLogInsertRecPtr")) };
    if let Some((now, next_lsn)) = *FUNCTIONS.get_or_init(find) {
        stamps.note(now(), next_lsn());
    }
}
