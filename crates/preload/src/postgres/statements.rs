//! Where Postgres is in its work on a request. A missing symbol costs a quorum round, or the start,
//! and never lets an answer go unconfirmed.

use std::ffi::{c_int, c_void};
use std::sync::OnceLock;

use super::{function, symbol};

pub type ExecutorHook = unsafe extern "C" fn(*mut c_void, c_int);

/// Has Postgres call `hook` to start the executor. Returns the function that it would have called.
///
/// # Safety
/// `hook` must call that one in turn.
pub unsafe fn replace_executor_hook(hook: ExecutorHook) -> ExecutorHook {
    let variable = symbol(c"ExecutorStart_hook").expect("Postgres has this hook");
    // SAFETY: these are their types in `executor.h`.
    unsafe {
        let earlier = variable.cast::<Option<ExecutorHook>>().replace(Some(hook));
        earlier.or(function(c"standard_ExecutorStart")).expect("Postgres has an executor")
    }
}

/// Whether a transaction is open, even one that has failed.
pub fn is_in_transaction() -> bool {
    static GET: OnceLock<Option<extern "C" fn() -> bool>> = OnceLock::new();
    // SAFETY: this is its type in `xact.h`, and it only reads a field.
    let get = GET.get_or_init(|| unsafe { function(c"IsTransactionOrTransactionBlock") });
    get.is_none_or(|get| get())
}

/// Whether the wait that is beginning is one that a long result has all the time: for room in the
/// client's socket, or for a parallel worker's rows.
pub fn is_waiting_for_client_or_worker() -> bool {
    /// `PG_WAIT_CLIENT` and `PG_WAIT_IPC`, which are in the highest byte of a wait event.
    const CLASSES: [u32; 2] = [6, 8];
    static ADDRESS: OnceLock<Option<usize>> = OnceLock::new();
    let address = ADDRESS.get_or_init(|| symbol(c"my_wait_event_info").map(|it| it as usize));
    // SAFETY: this is its type in `wait_event.h`, and it always points to something.
    let event = address.map(|it| unsafe { (it as *const *const u32).read().read_volatile() });
    event.is_some_and(|event| CLASSES.contains(&(event >> 24)))
}
