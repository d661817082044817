//! Ends a wait for storage when Postgres has been told to cancel the statement or the session.

use std::ffi::{CStr, c_char, c_int, c_void};
use std::ptr::null_mut;
use std::time::{Duration, Instant};

use super::{function, is_set, major, symbol, value, variable};

/// A shorter wait for storage is an ordinary one, after which Postgres sees to its own interrupts.
const UNINTERRUPTED_FOR: Duration = Duration::from_secs(1);

/// Whether a wait that began then is to fail with `ECANCELED`, because the statement is cancelled
/// or the session terminated. After `EINTR` Postgres would only try again.
pub fn is_cancelled(waiting_since: Instant) -> bool {
    waiting_since.elapsed() >= UNINTERRUPTED_FOR
        && may_fail()
        && (is_set(c"ProcDiePending")
            || is_set(c"TransactionTimeoutPending")
            || is_set(c"QueryCancelPending") && !is_set(c"QueryCancelHoldoffCount"))
}

pub fn is_in_critical_section() -> bool {
    is_set(c"CritSectionCount")
}

/// In a critical section, any error is a PANIC. But 18 reads a relation in a section of its own, and
/// raises a failure only once it has left that.
pub(super) fn may_fail() -> bool {
    match value(c"CritSectionCount") {
        Some(0) => true,
        Some(1) => major() >= 18 && wait_event() == Some(c"DataFileRead"),
        _ => false,
    }
}

fn wait_event() -> Option<&'static CStr> {
    // SAFETY: these are their types in `wait_event.h`. The variable always points to something, and
    // the function gives a constant string, or null if there is no wait.
    unsafe {
        let event = symbol(c"my_wait_event_info")?.cast::<*const u32>().read().read_volatile();
        let name =
            function::<extern "C" fn(u32) -> *const c_char>(c"pgstat_get_wait_event")?(event);
        (!name.is_null()).then(|| CStr::from_ptr(name))
    }
}

/// Postgres does so under any lightweight lock, and all through the end of a transaction. That 18
/// also does so around each call of its storage manager does not count: those may fail.
pub fn holds_off_interrupts() -> bool {
    value(c"InterruptHoldoffCount").is_some_and(|count| count > c_int::from(major() >= 18))
}

/// Whether Postgres is in no critical section, under no lightweight lock, and not handling an error.
pub fn is_outside_all_locks() -> bool {
    !is_in_critical_section() && !is_set(c"InterruptHoldoffCount")
}

/// Ends the read or write of a shared buffer, if this call was part of one, so that others can try.
///
/// Postgres would do so as the transaction aborts. But 15 remembers only its latest buffer, and
/// `CREATE DATABASE` reads others before then. The first would stay busy until the compute stops.
/// Later versions remember them all, and their function of this name takes an argument.
pub fn give_up_buffer() {
    if major() == 15 {
        // SAFETY: this is its type in `bufmgr.h`. Amid a buffer's I/O, Postgres raises an error for a
        // call that is cancelled, or finds no storage or no room, and so does not finish that I/O.
        unsafe { function::<extern "C" fn()>(c"AbortBufferIO") }.inspect(|abort| abort());
    }
}

/// The same for 16 and 17, where a failed `CREATE DATABASE` reads `pg_tablespace` before it aborts,
/// and would wait for its own read of that. 18 has ended a read by the time it reports the failure.
pub fn give_up_owned_buffers() {
    /// 16's `ResourceOwnerData`, as far as the length of its `bufferioarr`.
    #[repr(C)]
    struct Owner {
        _links_name_and_pins: [usize; 8],
        busy: *const usize,
        _invalid: usize,
        capacity: u32,
        count: u32,
    }
    /// A larger one is a hash table, which only an extension of a relation needs.
    const RESARRAY_MAX_ARRAY: u32 = 64;
    // SAFETY: as above. These are their types in `resowner.c` and its headers.
    unsafe {
        let owner = variable::<*mut Owner>(c"CurrentResourceOwner").read();
        if major() == 17 {
            let kind = variable(c"buffer_io_resowner_desc");
            call!(c"ResourceOwnerReleaseAllOfKind"(owner => *mut Owner, kind => *mut c_void) -> ());
        }
        while major() == 16 && (*owner).count > 0 && (*owner).capacity <= RESARRAY_MAX_ARRAY {
            let buffer = (*owner).busy.read() as c_int;
            call!(c"AbortBufferIO"(buffer => c_int) -> ());
        }
    }
}

/// Has Postgres raise its own error for a cancelled call, now or as the call fails. If it is holding
/// off interrupts, as under a buffer's lock, it reports the call's failure instead.
///
/// # Safety
/// Postgres leaves by `longjmp`, so no frame of the library's may have anything to drop.
pub unsafe fn process_interrupts() {
    // SAFETY: as for this function.
    unsafe {
        process_now();
        if major() >= 18 {
            process_at_next_error();
        }
    }
}

unsafe fn process_now() {
    // SAFETY: this is its type in `miscadmin.h`.
    unsafe { function::<extern "C" fn()>(c"ProcessInterrupts") }.inspect(|process| process());
}

/// `ErrorContextCallback`, in `elog.h`.
#[repr(C)]
struct ErrorContext {
    previous: *mut Self,
    callback: unsafe extern "C" fn(*mut c_void),
    argument: *mut c_void,
}

static mut CONTEXT: ErrorContext =
    ErrorContext { previous: null_mut(), callback: replace_error, argument: null_mut() };

/// Postgres 18 takes no interrupt between a call and its report of the call's failure, which clients
/// would not know for a timeout. It does run the error's context callbacks.
unsafe fn process_at_next_error() {
    let Some(argument) = symbol(c"error_context_stack") else { return };
    let (stack, own) = (argument.cast::<*mut ErrorContext>(), &raw mut CONTEXT);
    // SAFETY: a backend has one thread, and every entry on its stack is alive.
    unsafe {
        let mut entries = std::iter::successors(Some(*stack), |it| Some(it.as_ref()?.previous));
        if entries.all(|entry| entry != own) {
            own.write(ErrorContext { previous: *stack, callback: replace_error, argument });
            stack.write(own);
        }
    }
}

unsafe extern "C" fn replace_error(stack: *mut c_void) {
    /// SQLSTATE XX000, which Postgres gives a call that failed with `ECANCELED`.
    const INTERNAL_ERROR: c_int = ((b'X' - b'0') as c_int) * (1 + (1 << 6));
    // Inside the read's critical section, the failure is only logged.
    if is_set(c"CritSectionCount") {
        return;
    }
    // SAFETY: these are their types in `elog.h` and `miscadmin.h`. The error that is being raised
    // would end the holdoff too, and Postgres lets a callback raise another.
    unsafe {
        let mut link = stack.cast::<*mut ErrorContext>();
        while *link != &raw mut CONTEXT {
            link = &raw mut (**link).previous;
        }
        link.write(CONTEXT.previous);
        if function::<extern "C" fn() -> c_int>(c"geterrcode").map(|it| it())
            == Some(INTERNAL_ERROR)
            && !holds_off_interrupts()
            && let Some(holdoff) = symbol(c"InterruptHoldoffCount").map(|it| it.cast::<u32>())
        {
            let count = holdoff.replace(0);
            process_now();
            holdoff.write(count);
        }
    }
}
