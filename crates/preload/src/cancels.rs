//! Lets a long wait inside the library notice a query cancel.
//!
//! Postgres's handlers only set flags, which it looks at after the call has returned. A cancel, a
//! statement timeout and `pg_terminate_backend` all arrive as SIGINT or SIGTERM.

use std::ptr::null_mut;

use libc::{SIG_BLOCK, SIG_SETMASK, SIGINT, SIGTERM, c_int, sigset_t};

const SIGNALS: [c_int; 2] = [SIGINT, SIGTERM];

/// Holds those signals back. Postgres gets them when this is dropped.
pub struct Cancels {
    mask_before: sigset_t,
}

impl Cancels {
    pub fn watch() -> Self {
        let (mut held, mut mask_before) = (no_signals(), no_signals());
        // SAFETY: the calls read and write only these two sets.
        unsafe {
            SIGNALS.iter().for_each(|&signal| _ = libc::sigaddset(&mut held, signal));
            libc::pthread_sigmask(SIG_BLOCK, &held, &mut mask_before);
        }
        Self { mask_before }
    }

    pub fn has_come(&self) -> bool {
        let mut pending = no_signals();
        // SAFETY: the calls read and write only this set.
        unsafe {
            libc::sigpending(&mut pending);
            SIGNALS.iter().any(|&signal| libc::sigismember(&pending, signal) == 1)
        }
    }
}

impl Drop for Cancels {
    fn drop(&mut self) {
        // SAFETY: the call only reads the set.
        unsafe { libc::pthread_sigmask(SIG_SETMASK, &self.mask_before, null_mut()) };
    }
}

fn no_signals() -> sigset_t {
    // SAFETY: on Linux a set is an array of bits.
    unsafe { std::mem::zeroed() }
}
