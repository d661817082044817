//! Keeps the host's brief sessions out of a tenant's sight, and lets them ask without writing.

use std::ffi::c_int;

use super::{builtins, function, variable};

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

/// Has `json_to_recordset` give the rows of `pg_stat_statements` in this process, in the form of that
/// extension's version 1.9. To declare the function itself would write to the branch.
pub fn offer_statements() {
    /// In `pg_proc.dat`. Its caller declares the columns, and its one argument reads as true.
    const JSON_TO_RECORDSET: u32 = 3205;
    // SAFETY: that is a `PGFunction` which takes a boolean, and checks the columns that it is to give.
    unsafe {
        if let Some(body) = function(c"pg_stat_statements_1_9") {
            builtins::replace(JSON_TO_RECORDSET, body);
        }
    }
}
