//! The little that the library asks of Postgres itself, through the symbols that extensions use.
//!
//! It only decides whether a call fails, and how. So a symbol that is missing counts as "no".

use std::ffi::{CStr, c_int, c_void};
use std::time::{Duration, Instant};

/// A shorter wait for storage is an ordinary one, after which Postgres sees to its own interrupts.
const UNINTERRUPTED_FOR: Duration = Duration::from_secs(1);
/// Its place in `MainLWLockArray`, from `lwlocknames.txt`.
const NOTIFY_QUEUE_LOCK: usize = 27;
/// `LWLOCK_PADDED_SIZE`.
const LOCK_BYTES: usize = 128;

/// Whether this process is adding to the queue of notifications, and not reading or truncating it.
pub fn is_queueing_notifications() -> bool {
    let (Some(locks), Some(is_held)) = (symbol(c"MainLWLockArray"), symbol(c"LWLockHeldByMe"))
    else {
        return false;
    };
    // SAFETY: these are their types in `lwlock.h`, and the function only compares addresses.
    unsafe {
        let is_held: extern "C" fn(*const u8) -> bool = std::mem::transmute(is_held);
        is_held(locks.cast::<*const u8>().read().wrapping_add(NOTIFY_QUEUE_LOCK * LOCK_BYTES))
    }
}

/// Whether a wait that began then is to fail with `ECANCELED`, because the statement is cancelled
/// or the session terminated. After `EINTR` Postgres would only try again.
pub fn is_cancelled(waiting_since: Instant) -> bool {
    // In a critical section, any error is a PANIC.
    waiting_since.elapsed() >= UNINTERRUPTED_FOR
        && value(c"CritSectionCount") == Some(0)
        && (is_set(c"ProcDiePending")
            || is_set(c"QueryCancelPending") && !is_set(c"QueryCancelHoldoffCount"))
}

/// Postgres does so under any lightweight lock, and all through the end of a transaction.
pub fn holds_off_interrupts() -> bool {
    is_set(c"InterruptHoldoffCount")
}

/// Has Postgres raise its own error for a cancelled call. This returns if it is holding off
/// interrupts, as under a buffer's lock, and it then reports the call's failure instead.
///
/// # Safety
/// Postgres leaves by `longjmp`, so no frame of the library's may have anything to drop.
pub unsafe fn process_interrupts() {
    if let Some(function) = symbol(c"ProcessInterrupts") {
        // SAFETY: this is its type in `miscadmin.h`.
        unsafe { std::mem::transmute::<*mut c_void, extern "C" fn()>(function)() };
    }
}

fn is_set(name: &CStr) -> bool {
    value(name).is_some_and(|it| it != 0)
}

fn value(name: &CStr) -> Option<c_int> {
    // SAFETY: all that are asked for are integers of this size in `miscadmin.h`.
    symbol(name).map(|it| unsafe { it.cast::<c_int>().read_volatile() })
}

fn symbol(name: &CStr) -> Option<*mut c_void> {
    // SAFETY: it only reads the name.
    Some(unsafe { libc::dlsym(libc::RTLD_DEFAULT, name.as_ptr()) }).filter(|it| !it.is_null())
}
