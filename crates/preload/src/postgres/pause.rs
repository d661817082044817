//! Has Postgres call the library at its next `CHECK_FOR_INTERRUPTS`, in any kind of process.
//!
//! Postgres takes interrupts only outside critical sections and lightweight locks, but has no hook
//! there. It does look for messages of parallel workers when a flag says so, and resets a memory
//! context of its own each time. A callback on that context is the hook.

use std::ffi::{CStr, c_char, c_void};
use std::ptr::null_mut;
use std::sync::OnceLock;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use super::{function, is_set, major, variable};

/// The start of `MemoryContextData`, in `memnodes.h`.
#[repr(C)]
struct Context {
    _kind_size_methods_and_parent: [usize; 4],
    newest_child: *mut Self,
    _siblings: [usize; 2],
    name: *const c_char,
}

/// `MemoryContextCallback`, in `palloc.h`.
#[repr(C)]
struct Callback {
    function: extern "C" fn(*mut c_void),
    argument: *mut c_void,
    next: *mut Self,
}

struct Symbols {
    context: usize,
    /// `ParallelMessagePending` and `InterruptPending`.
    flags: [usize; 2],
    wal_usage: usize,
    pause: fn(),
}

static SYMBOLS: OnceLock<Symbols> = OnceLock::new();
static mut CALLBACK: Callback =
    Callback { function: on_reset, argument: null_mut(), next: null_mut() };
static IS_REGISTERED: AtomicBool = AtomicBool::new(false);

/// Has [`request`] lead to `pause`, in all of the postmaster's children.
///
/// # Safety
/// Only in the postmaster, once it has set up its memory contexts.
pub unsafe fn prepare(pause: fn()) {
    let name = if major() >= 18 { c"ProcessParallelMessages" } else { c"HandleParallelMessages" };
    // SAFETY: this is its type in `parallel.h`. With no workers, it only makes its context.
    let context = unsafe {
        function::<extern "C" fn()>(name).expect("Postgres exports it")();
        let context = (*variable::<*mut Context>(c"TopMemoryContext").read()).newest_child;
        assert_eq!(CStr::from_ptr((*context).name), name);
        context as usize
    };
    let address = |name| variable::<u8>(name) as usize;
    let flags = [c"ParallelMessagePending", c"InterruptPending"].map(address);
    SYMBOLS.get_or_init(|| Symbols { context, flags, wal_usage: address(c"pgWalUsage"), pause });
}

/// All the WAL that this process has written, without the headers of pages.
pub fn own_wal_bytes() -> u64 {
    /// The place of `wal_bytes` in `WalUsage`.
    const BYTES: usize = 2;
    // SAFETY: this is its type in `instrument.h`.
    SYMBOLS.get().map_or(0, |it| unsafe { (it.wal_usage as *const u64).add(BYTES).read() })
}

/// It allocates nothing and cannot fail, so a critical section may call it.
pub fn request() {
    let Some(symbols) = SYMBOLS.get() else { return };
    if !IS_REGISTERED.swap(true, Relaxed) {
        let (context, callback) = (symbols.context, &raw mut CALLBACK);
        // SAFETY: this is its type in `palloc.h`. The callback is in no list, and lives for ever.
        unsafe {
            call!(c"MemoryContextRegisterResetCallback"(
                context => usize, callback => *mut Callback
            ) -> ());
        }
    }
    for flag in symbols.flags {
        // SAFETY: each is a `bool` or a little-endian `sig_atomic_t`, which only holds 0 or 1.
        unsafe { (flag as *mut u8).write_volatile(1) };
    }
}

/// Whether a signal, such as a cancel, has come since the pause began.
pub fn is_interrupted() -> bool {
    is_set(c"InterruptPending")
}

/// Whether the transaction has an ID, and so may hold locks on rows.
pub fn has_written() -> bool {
    // SAFETY: this is its type in `xact.h`, and it only reads a field.
    unsafe { call!(c"GetTopTransactionIdIfAny"() -> u32) != 0 }
}

extern "C" fn on_reset(_: *mut c_void) {
    /// `PG_WAIT_EXTENSION`, in `wait_event.h`.
    const EXTENSION: u32 = 7 << 24;
    IS_REGISTERED.store(false, Relaxed);
    // SAFETY: these are their types in `xact.h` and `wait_event.h`. The variable always points to
    // something.
    unsafe {
        // Between statements, Postgres would drop the cancel that ends a pause.
        if !call!(c"IsTransactionState"() -> bool) || is_set(c"QueryCancelHoldoffCount") {
            return;
        }
        let event = variable::<*mut u32>(c"my_wait_event_info").read();
        let before = event.read_volatile();
        event.write_volatile(EXTENSION);
        (SYMBOLS.wait().pause)();
        event.write_volatile(before);
    }
}

const _: () = assert!(cfg!(target_endian = "little"));
