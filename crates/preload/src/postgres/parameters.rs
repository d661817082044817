//! Lets `app` set a few parameters that Postgres keeps for superusers.
//!
//! `GRANT SET` would have to be written to every branch, and could not reach a read-only one. So the
//! postmaster opens them to all, and each other role's backend closes them as it logs in. Parallel
//! workers leave them open, since they must take over their leader's values.

use std::ffi::{CStr, c_char, c_int};
use std::sync::OnceLock;

use super::{function, major};

const NAMES: [&CStr; 13] = [
    c"session_replication_role",
    c"log_duration",
    c"log_error_verbosity",
    c"log_lock_waits",
    c"log_min_duration_sample",
    c"log_min_duration_statement",
    c"log_min_error_statement",
    c"log_min_messages",
    c"log_parameter_max_length",
    c"log_statement",
    c"log_statement_sample_rate",
    c"log_temp_files",
    c"log_transaction_sample_rate",
];

/// `PGC_SUSET` and `PGC_USERSET`, in `guc.h`.
#[derive(Clone, Copy)]
pub enum SetBy {
    Superusers = 5,
    Anyone = 6,
}

/// How `config_generic` begins, in `guc_tables.h`.
#[repr(C)]
struct Parameter {
    name: *const c_char,
    context: c_int,
}

/// Holds for this process and its later children.
///
/// # Safety
/// Postgres must have set up its parameters and its memory contexts.
pub unsafe fn allow(who: SetBy) {
    static ADDRESSES: OnceLock<Vec<usize>> = OnceLock::new();
    // SAFETY: built-in parameters are static variables, and Postgres has one thread.
    unsafe {
        let find = || {
            let all = all().unwrap_or_default().iter();
            let ours = all.filter(|it| NAMES.contains(&CStr::from_ptr((***it).name)));
            ours.map(|it| *it as usize).collect()
        };
        for address in ADDRESSES.get_or_init(find) {
            (*(*address as *mut Parameter)).context = who as c_int;
        }
    }
}

/// # Safety
/// As for [`allow`]. The list lasts until a parameter is added.
unsafe fn all<'a>() -> Option<&'a [*mut Parameter]> {
    type List = *const *mut Parameter;
    let mut count = 0;
    // SAFETY: these are their types in `guc_tables.h` and `guc.h`.
    unsafe {
        let list = if major() >= 16 {
            function::<extern "C" fn(*mut c_int) -> List>(c"get_guc_variables")?(&raw mut count)
        } else {
            count = function::<extern "C" fn() -> c_int>(c"GetNumConfigOptions")?();
            function::<extern "C" fn() -> List>(c"get_guc_variables")?()
        };
        Some(std::slice::from_raw_parts(list, count as usize))
    }
}
