//! Where Postgres is in its work on a request. A missing symbol costs a quorum round, or the start,
//! and never lets an answer go unconfirmed.

use std::ffi::{CStr, c_char, c_int, c_void};
use std::sync::OnceLock;

use super::{function, major, raise, symbol, variable};

/// The commands that take effect, or move files, before their transaction commits.
pub const IRREVOCABLE: [&CStr; 7] = [
    c"COMMIT PREPARED",
    c"ROLLBACK PREPARED",
    c"CREATE DATABASE",
    c"ALTER DATABASE",
    c"DROP DATABASE",
    c"CREATE TABLESPACE",
    c"DROP TABLESPACE",
];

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

/// # Safety
/// `query` is the one that Postgres has given the executor's hook.
pub unsafe fn changes_rows(query: *mut c_void) -> bool {
    /// The start of `QueryDesc`.
    #[repr(C)]
    struct Query {
        operation: c_int,
        plan: *const bool,
    }
    const CMD_SELECT: c_int = 1;
    let has_modifying_cte_at = if major() >= 18 { 25 } else { 17 };
    // SAFETY: these are their layouts in `execdesc.h` and, for `PlannedStmt`, `plannodes.h`.
    unsafe {
        let query = &*query.cast::<Query>();
        query.operation != CMD_SELECT || query.plan.add(has_modifying_cte_at).read()
    }
}

/// Whether a transaction is open, even one that has failed.
pub fn is_in_transaction() -> bool {
    static GET: OnceLock<Option<extern "C" fn() -> bool>> = OnceLock::new();
    // SAFETY: this is its type in `xact.h`, and it only reads a field.
    let get = GET.get_or_init(|| unsafe { function(c"IsTransactionOrTransactionBlock") });
    get.is_none_or(|get| get())
}

/// # Safety
/// `statement` is the one that Postgres has given the utility hook.
pub unsafe fn command_tag(statement: *mut c_void) -> &'static CStr {
    // SAFETY: these are their types in `utility.h` and `cmdtag.h`. The name is a constant.
    unsafe {
        let tag = call!(c"CreateCommandTag"(statement => *mut c_void) -> c_int);
        CStr::from_ptr(call!(c"GetCommandTagName"(tag => c_int) -> *const c_char))
    }
}

/// Replaces the statement's `queryId`, under which `pg_stat_statements` records it unless it is zero.
///
/// # Safety
/// As for [`command_tag`].
pub unsafe fn replace_query_id(statement: *mut c_void, replace: impl FnOnce(u64) -> u64) {
    const QUERY_ID_AT: usize = 8;
    // SAFETY: that is its place in `PlannedStmt`, in `plannodes.h`. The extension writes it likewise.
    unsafe {
        let id = statement.byte_add(QUERY_ID_AT).cast::<u64>();
        id.write(replace(id.read()));
    }
}

pub fn is_exiting() -> bool {
    static ADDRESS: OnceLock<usize> = OnceLock::new();
    let address = *ADDRESS.get_or_init(|| variable::<bool>(c"proc_exit_inprogress") as usize);
    // SAFETY: this is its type in `ipc.h`.
    unsafe { (address as *const bool).read() }
}

/// Aborts the transaction and ends the backend, as `pg_terminate_backend` would.
///
/// # Safety
/// Only where Postgres allows an error, and with none of the library's locks held.
pub unsafe fn terminate() {
    const FATAL: c_int = 22;
    /// SQLSTATE 57P01, at six bits a character.
    const ADMIN_SHUTDOWN: c_int = 5 | 7 << 6 | ((b'P' - b'0') as c_int) << 12 | 1 << 24;
    // SAFETY: as for this function.
    unsafe { raise(FATAL, ADMIN_SHUTDOWN, c"the session was closed before it could commit") };
}

pub fn is_background_writer() -> bool {
    /// More than any version has. Their numbers differ, and their names do not.
    const BACKEND_TYPES: c_int = 32;
    static FOUND: OnceLock<(usize, Option<c_int>)> = OnceLock::new();
    // SAFETY: these are their types in `miscadmin.h`. The function has a constant name for any number.
    unsafe {
        let name =
            |kind| CStr::from_ptr(call!(c"GetBackendTypeDesc"(kind => c_int) -> *const c_char));
        let (own, wanted) = *FOUND.get_or_init(|| {
            let wanted = (0..BACKEND_TYPES).find(|&kind| name(kind) == c"background writer");
            (variable::<c_int>(c"MyBackendType") as usize, wanted)
        });
        wanted == Some((own as *const c_int).read())
    }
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
    /// `PG_WAIT_CLIENT`, `PG_WAIT_IPC` and `PG_WAIT_IO`, which are in the highest byte of a wait event.
    const CLIENT: u32 = 6;
    const IPC: u32 = 8;
    const IO: u32 = 10;
    type Name = extern "C" fn(u32) -> *const c_char;
    static SYMBOLS: OnceLock<Option<(usize, Name)>> = OnceLock::new();
    // SAFETY: these are their types in `wait_event.h`. The variable always points to something, and
    // the function gives a constant string for each event of these classes.
    unsafe {
        let find =
            || Some((symbol(c"my_wait_event_info")? as usize, function(c"pgstat_get_wait_event")?));
        let Some((address, name_of)) = *SYMBOLS.get_or_init(find) else { return false };
        let event = (address as *const *const u32).read().read_volatile();
        match event >> 24 {
            CLIENT => true,
            IPC | IO => is_for_shared_work(CStr::from_ptr(name_of(event)).to_bytes()),
            _ => false,
        }
    }
}

/// Other events, such as `SafeSnapshot`, wait for other sessions' transactions.
fn is_for_shared_work(event: &[u8]) -> bool {
    /// How the names begin. Postgres 17 changed the case of some letters.
    const STARTS: [&str; 8] = [
        "AioIoCompletion",
        "BgWorker",
        "BtreePage",
        "BufferIO",
        "ExecuteGather",
        "Hash",
        "MessageQueue",
        "Parallel",
    ];
    STARTS.iter().any(|start| {
        event.get(..start.len()).is_some_and(|it| it.eq_ignore_ascii_case(start.as_bytes()))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shared_work_is_known_by_each_versions_names() {
        let names =
            ["BufferIO", "BufferIo", "BgWorkerStartup", "BgworkerShutdown", "AioIoCompletion"];
        assert_eq!(names.map(|it| is_for_shared_work(it.as_bytes())), [true; 5]);
        assert!(!is_for_shared_work(b"SafeSnapshot") && !is_for_shared_work(b"Buf"));
    }
}
