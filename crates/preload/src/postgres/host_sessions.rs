//! Keeps the host's brief sessions out of a tenant's sight.

use std::ffi::c_int;

use super::variable;

/// For a backend that is logging in. Test suites end every session in `pg_stat_activity`, which
/// fails on a superuser's.
///
/// # Safety
/// Only in the authentication hook.
pub unsafe fn hide() {
    /// More than `PgBackendStatus` takes. Other shared memory follows the last of them.
    type Entry = [u64; 128];
    // SAFETY: these are their types in `backend_status.h`, where the process id follows a count.
    // Postgres uses only this pointer for its own entry, and shows none whose process id is zero.
    unsafe {
        let own = variable::<*mut Entry>(c"MyBEEntry");
        let shared = own.replace(Box::into_raw(Box::new(own.read().read())));
        shared.cast::<c_int>().add(1).write_volatile(0);
    }
}
