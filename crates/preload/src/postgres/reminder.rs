//! Makes a statement that never sleeps call the library all the same, outside any signal handler.
//!
//! A timeout of Postgres's brings forward its check that the client is still connected. That runs
//! wherever a statement can be cancelled, and calls `epoll_wait`.

use std::ffi::c_int;
use std::sync::OnceLock;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;

use super::{function, is_set, symbol};

const INTERVAL_MILLIS: c_int = 10;
/// From `USER_TIMEOUT` up, a `TimeoutId` asks for any that is free.
const ANY_TIMEOUT: c_int = 31;

static REMINDER: OnceLock<Option<Reminder>> = OnceLock::new();
/// A check has been brought forward, and is not over.
static IS_EARLY: AtomicBool = AtomicBool::new(false);

struct Reminder {
    timeout: c_int,
    now: extern "C" fn() -> i64,
    is_active: extern "C" fn(c_int) -> bool,
    enable: extern "C" fn(c_int, i64, c_int),
    disable: extern "C" fn(c_int, bool),
    /// The addresses of `client_connection_check_interval`, and of the flags that ask for a check.
    check_interval: usize,
    flags: [usize; 2],
}

/// Only for a backend. Returns false if its session has switched the check off.
pub fn start() -> bool {
    let Some(reminder) = REMINDER.get_or_init(register) else { return false };
    // SAFETY: this is its type in `tcopprot.h`.
    let is_checking = unsafe { (reminder.check_interval as *const c_int).read() } > 0;
    if is_checking && !(reminder.is_active)(reminder.timeout) {
        let first_micros = (reminder.now)() + i64::from(INTERVAL_MILLIS) * 1000;
        (reminder.enable)(reminder.timeout, first_micros, INTERVAL_MILLIS);
    }
    is_checking
}

pub fn stop() {
    if let Some(Some(reminder)) = REMINDER.get() {
        (reminder.disable)(reminder.timeout, false);
    }
}

/// For a wait with no time to sleep: whether it may be part of a check that was brought forward.
pub fn take_early_check() -> bool {
    if !IS_EARLY.swap(false, SeqCst) {
        return false;
    }
    let is_latch_set = symbol(c"MyLatch").is_some_and(|latch| {
        // SAFETY: in a backend it points to a `Latch`, which begins with `sig_atomic_t is_set`.
        unsafe { latch.cast::<*const c_int>().read().read_volatile() != 0 }
    });
    // A check that finds the latch set looks once more.
    if is_latch_set || is_set(c"CheckClientConnectionPending") {
        IS_EARLY.store(true, SeqCst);
    }
    true
}

fn register() -> Option<Reminder> {
    type Register = extern "C" fn(c_int, extern "C" fn()) -> c_int;
    // SAFETY: these are their types in `timeout.h` and `timestamp.h`. None leaves by `longjmp`.
    unsafe {
        let flags = [symbol(c"CheckClientConnectionPending")?, symbol(c"InterruptPending")?];
        Some(Reminder {
            timeout: function::<Register>(c"RegisterTimeout")?(ANY_TIMEOUT, on_timeout),
            now: function(c"GetCurrentTimestamp")?,
            is_active: function(c"get_timeout_active")?,
            enable: function(c"enable_timeout_every")?,
            disable: function(c"disable_timeout")?,
            check_interval: symbol(c"client_connection_check_interval")? as usize,
            flags: flags.map(|it| it as usize),
        })
    }
}

/// Runs in the handler of SIGALRM.
extern "C" fn on_timeout() {
    let Some(Some(reminder)) = REMINDER.get() else { return };
    IS_EARLY.store(true, SeqCst);
    for flag in reminder.flags {
        // SAFETY: each is a `volatile sig_atomic_t` in `miscadmin.h`.
        unsafe { (flag as *mut c_int).write_volatile(1) };
    }
}
