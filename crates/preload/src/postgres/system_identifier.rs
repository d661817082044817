//! Makes `pg_control_system()` tell one tenant from another.
//!
//! Postgres reads `pg_control` before its tenant is known, so that file has the same identifier in all.

use std::ffi::c_void;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use super::{builtins, function};

/// `pg_control_system`, in `pg_proc.dat`.
pub const CONTROL_SYSTEM: u32 = 3441;

static SHOWN: AtomicU64 = AtomicU64::new(0);

/// Has [`CONTROL_SYSTEM`] give `identifier` in this process.
pub fn show(identifier: u64) {
    if SHOWN.swap(identifier, Relaxed) == 0 {
        // SAFETY: it returns the row that the original has made.
        unsafe { builtins::replace(CONTROL_SYSTEM, control_system) };
    }
}

extern "C" fn control_system(call: *mut c_void) -> usize {
    /// `t_hoff` in `HeapTupleHeaderData`, which says where the columns begin.
    const HEADER_LENGTH_AT: usize = 22;
    /// Two integers precede the identifier.
    const COLUMN_AT: usize = 8;
    // SAFETY: the function returns a new row that has no nulls. If it fails, nothing needs dropping.
    unsafe {
        let row = call!(c"pg_control_system"(call => *mut c_void) -> *mut u8);
        let columns = row.add(row.add(HEADER_LENGTH_AT).read().into());
        columns.add(COLUMN_AT).cast::<u64>().write(SHOWN.load(Relaxed));
        row as usize
    }
}
