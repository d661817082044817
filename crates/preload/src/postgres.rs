//! The little that the library asks of Postgres itself, through the symbols that extensions use.
//!
//! It only decides whether a call fails. So a symbol that is missing counts as "no".

use std::ffi::{CStr, c_void};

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

fn symbol(name: &CStr) -> Option<*mut c_void> {
    // SAFETY: it only reads the name.
    Some(unsafe { libc::dlsym(libc::RTLD_DEFAULT, name.as_ptr()) }).filter(|it| !it.is_null())
}
