//! Where Postgres is in its work on a request. A missing symbol costs a quorum round, or the start,
//! and never lets an answer go unconfirmed.

use std::ffi::{CStr, c_char, c_int, c_void};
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

pub fn is_parallel_worker() -> bool {
    static ADDRESS: OnceLock<Option<usize>> = OnceLock::new();
    let address = ADDRESS.get_or_init(|| symbol(c"ParallelWorkerNumber").map(|it| it as usize));
    // SAFETY: this is its type in `parallel.h`.
    address.is_none_or(|it| unsafe { (it as *const c_int).read() } >= 0)
}

/// Whether the wait that is beginning is one that a long result has all the time: for room in the
/// client's socket, or for another process to do its part of the work.
pub fn is_routine_wait() -> bool {
    /// `PG_WAIT_CLIENT` and `PG_WAIT_IPC`, which are in the highest byte of a wait event.
    const CLIENT: u32 = 6;
    const IPC: u32 = 8;
    /// How their names begin. Others of that class, such as `SafeSnapshot`, wait for other sessions.
    const SHARED_WORK: [&str; 7] =
        ["BgWorker", "BtreePage", "BufferIO", "ExecuteGather", "Hash", "MessageQueue", "Parallel"];
    type Name = extern "C" fn(u32) -> *const c_char;
    static SYMBOLS: OnceLock<Option<(usize, Name)>> = OnceLock::new();
    // SAFETY: these are their types in `wait_event.h`. The variable always points to something, and
    // the function gives a constant string for each event of this class.
    unsafe {
        let find =
            || Some((symbol(c"my_wait_event_info")? as usize, function(c"pgstat_get_wait_event")?));
        let Some((address, name_of)) = *SYMBOLS.get_or_init(find) else { return false };
        let event = (address as *const *const u32).read().read_volatile();
        match event >> 24 {
            CLIENT => true,
            IPC => {
                let name = CStr::from_ptr(name_of(event)).to_bytes();
                SHARED_WORK.iter().any(|start| name.starts_with(start.as_bytes()))
            }
            _ => false,
        }
    }
}
