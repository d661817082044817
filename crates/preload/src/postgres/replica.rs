//! What a replica asks of Postgres, and what it needs from its writer's.

use std::ffi::{CStr, c_char, c_int};
use std::ptr::{null, null_mut};
use std::sync::OnceLock;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use super::{function, raise, variable};

/// `pg_create_restore_point`, in `pg_proc.dat`.
pub const CREATE_RESTORE_POINT: u32 = 3098;
const FATAL: c_int = 22;

/// Postgres writes it.
static WANTS_FRESH_READS: AtomicBool = AtomicBool::new(false);

/// Whether this is the startup process, and it has begun its recovery.
pub fn is_redoing() -> bool {
    static ADDRESS: OnceLock<usize> = OnceLock::new();
    let address = *ADDRESS.get_or_init(|| variable::<bool>(c"InRecovery") as usize);
    // SAFETY: this is its type in `xlogutils.h`.
    unsafe { (address as *const bool).read() }
}

/// The end of the last record that has been replayed whole. Postgres must have its shared memory.
pub fn replayed() -> u64 {
    // SAFETY: this is its type in `xlogrecovery.h`, and it only reads shared memory.
    unsafe { call!(c"GetXLogReplayRecPtr"(null_mut() => *mut u32) -> u64) }
}

/// The same, but with the record that is being replayed.
pub fn replaying() -> u64 {
    // SAFETY: as above.
    unsafe { call!(c"GetCurrentReplayRecPtr"(null_mut() => *mut u32) -> u64) }
}

/// Has redo cancel the queries in its way once its WAL has waited for `max_standby_archive_delay`, of
/// which `waited` is used up. Postgres would count anew from each opening of a segment, so that queries
/// which take turns could hold it up without bound.
pub fn count_delay_from(waited: Duration) {
    static SETTING: OnceLock<(usize, c_int)> = OnceLock::new();
    // SAFETY: these are their types in `standby.h`, `xlogrecovery.h` and `timestamp.h`, and a process
    // has one thread.
    unsafe {
        let (address, millis) = *SETTING.get_or_init(|| {
            let address = variable::<c_int>(c"max_standby_archive_delay");
            (address as usize, address.read())
        });
        let (mut opened_at, mut is_streamed) = (0, false);
        call!(c"GetXLogReceiptTime"(&mut opened_at => *mut i64, &mut is_streamed => *mut bool) -> ());
        let since_opening = call!(c"GetCurrentTimestamp"() -> i64) - opened_at;
        let delay = i64::from(millis) + since_opening / 1000 - waited.as_millis() as i64;
        (address as *mut c_int).write(delay.clamp(0, c_int::MAX.into()) as c_int);
    }
}

/// Keeps this process from logging a line each time that it meets the end of the WAL.
pub fn log_only_failures() {
    static ADDRESS: OnceLock<usize> = OnceLock::new();
    let address = *ADDRESS.get_or_init(|| variable::<c_int>(c"log_min_messages") as usize);
    // SAFETY: this is its type in `guc.h`, and a process has one thread.
    unsafe { (address as *mut c_int).write(FATAL) }
}

/// Defines `silt.fresh` on every compute, so that an ordinary role can store it on the writer.
///
/// # Safety
/// For the postmaster, once it can allocate memory.
pub unsafe fn define_setting() {
    /// `PGC_USERSET`, and `GUC_NO_SHOW_ALL`, which leaves `pg_settings` as stock Postgres has it.
    const ANY_USER: c_int = 6;
    const UNLISTED: c_int = 4;
    type Text = *const c_char;
    type Hook = Option<extern "C" fn()>;
    let help = c"Has each transaction on a replica see all that was committed before it.";
    // SAFETY: this is its type in `guc.h`. The texts and the variable last for ever.
    unsafe {
        call!(c"DefineCustomBoolVariable"(
            c"silt.fresh".as_ptr() => Text, help.as_ptr() => Text, null() => Text,
            WANTS_FRESH_READS.as_ptr() => *mut bool, false => bool, ANY_USER => c_int,
            UNLISTED => c_int, None => Hook, None => Hook, None => Hook
        ) -> ());
    }
}

/// Whether `silt.fresh` is on.
pub fn wants_fresh_reads() -> bool {
    WANTS_FRESH_READS.load(Relaxed)
}

/// False in a transaction that has failed, or that has taken the one snapshot of all its statements.
pub fn can_see_later_commits() -> bool {
    const REPEATABLE_READ: c_int = 2;
    static ADDRESSES: OnceLock<[usize; 2]> = OnceLock::new();
    let find = || [c"FirstSnapshotSet", c"XactIsoLevel"].map(|it| variable::<u8>(it) as usize);
    let [has_snapshot, level] = *ADDRESSES.get_or_init(find);
    // SAFETY: these are their types in `snapmgr.h` and `xact.h`. The function only reads a field.
    unsafe {
        let is_fixed =
            *(has_snapshot as *const bool) && *(level as *const c_int) >= REPEATABLE_READ;
        !is_fixed && !call!(c"IsAbortedTransactionBlockState"() -> bool)
    }
}

/// Whether a procedure or a `DO` block is running that may end transactions.
pub fn is_in_procedure() -> bool {
    // SAFETY: this is its type in `spi.h`, and it only reads fields.
    unsafe { call!(c"SPI_inside_nonatomic_context"() -> bool) }
}

/// Redo could wait for it. Postgres takes another when it needs one.
pub fn drop_catalog_snapshot() {
    // SAFETY: this is its type in `snapmgr.h`. Postgres calls it at any new snapshot.
    unsafe { call!(c"InvalidateCatalogSnapshot"() -> ()) }
}

/// Has an open transaction learn of changes to the catalogs, as a new one does.
///
/// # Safety
/// Only between statements, with none of the library's locks held. Postgres may leave by `longjmp`.
pub unsafe fn refresh_caches() {
    // SAFETY: as for this function, and these are their types in `xact.h` and `inval.h`.
    unsafe {
        if call!(c"IsTransactionState"() -> bool) {
            call!(c"AcceptInvalidationMessages"() -> ());
        }
    }
}

/// Does what a backend does while it waits. Redo waits for that, as for `DROP DATABASE`.
///
/// # Safety
/// As for [`refresh_caches`]. It may end the process.
pub unsafe fn take_interrupts() {
    // SAFETY: as for this function, and these are their types in `tcopprot.h` and `miscadmin.h`.
    unsafe {
        call!(c"ProcessClientReadInterrupt"(true => bool) -> ());
        // That takes hardly any unless the backend is reading a request.
        call!(c"ProcessInterrupts"() -> ());
    }
}

/// Takes a message's type, its body and that one's length.
pub type PutMessage = unsafe extern "C" fn(c_char, *const c_char, usize) -> c_int;

/// Has this process call `hook` for each message to its client. Returns what it would have called.
///
/// # Safety
/// `hook` must call that in turn.
pub unsafe fn replace_put_message(hook: PutMessage) -> PutMessage {
    /// `PQcommMethods`, in `libpq.h`.
    #[repr(C)]
    struct Methods {
        _before: [usize; 4],
        put_message: PutMessage,
        _after: usize,
    }
    let current = variable::<*const Methods>(c"PqCommMethods");
    // SAFETY: this is its type in `libpq.h`, and the copy lasts for ever.
    unsafe {
        let earlier = current.read().read();
        current.write(Box::leak(Box::new(Methods { put_message: hook, ..earlier })));
        earlier.put_message
    }
}

/// Ends the session with SQLSTATE 57P03. Amid a read from the client, Postgres allows no lesser error.
///
/// # Safety
/// With none of the library's locks held.
pub unsafe fn end_session(reason: &CStr) {
    const CANNOT_CONNECT_NOW: c_int = 5 | 7 << 6 | ((b'P' - b'0') as c_int) << 12 | 3 << 24;
    // SAFETY: as for this function.
    unsafe { raise(FATAL, CANNOT_CONNECT_NOW, reason) };
}

/// Logs the running transactions and their exclusive locks, and returns once that is saved. Postgres 15
/// has no SQL function for it but `CHECKPOINT`, which would write every dirty buffer.
///
/// # Safety
/// Only in a writer's transaction, with none of the library's locks held. Postgres may leave by `longjmp`.
pub unsafe fn log_running_transactions() {
    // SAFETY: as for this function, and these are their types in `standby.h` and `xlog.h`.
    unsafe {
        let end = call!(c"LogStandbySnapshot"() -> u64);
        call!(c"XLogFlush"(end => u64) -> ());
    }
}
