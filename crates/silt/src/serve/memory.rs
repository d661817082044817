//! Gives memory that a node has freed back to the system.
//!
//! The allocator does so only in the course of later allocations, so a node that falls idle would
//! keep what it needed at its busiest.

#![allow(unsafe_code)]

use std::time::Duration;

const INTERVAL: Duration = Duration::from_secs(5);

pub fn keep_returning() {
    std::thread::spawn(|| {
        loop {
            std::thread::sleep(INTERVAL);
            // SAFETY: it has no preconditions, and any thread may call it at any time.
            unsafe { libmimalloc_sys::mi_collect(true) };
        }
    });
}
