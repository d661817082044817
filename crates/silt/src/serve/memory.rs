//! Keeps the memory that a node holds close to the memory that it uses.

#![allow(unsafe_code)]

use std::ffi::c_long;
use std::time::Duration;

use silt_base::runtimes;
use silt_wire::Role;

/// Threads that wait for files on behalf of reads. Cold scans would start hundreds, and the
/// allocator keeps megabytes for each.
pub const PAGE_SERVER_FILE_THREADS_MAX: usize = 24;
const RETURN_INTERVAL: Duration = Duration::from_secs(5);
/// `mi_option_purge_delay`, for which the bindings have no name, and its default in milliseconds.
const PURGE_DELAY: libmimalloc_sys::mi_option_t = 15;
const PURGE_DELAY_DEFAULT: c_long = 1000;

pub fn keep_tight(role: Role) {
    // One live byte keeps all of a huge page, and storage nodes have limits to keep to.
    if matches!(role, Role::Acceptor | Role::PageServer)
        && let Err(error) = rustix::thread::disable_transparent_huge_pages(true)
    {
        tracing::warn!(%error, "cannot do without huge pages");
    }
    runtimes::return_memory_with(return_free_memory);
    runtimes::report_shortage_with(purge_at_once);
    tokio::spawn(runtimes::keep_returning_memory());
    std::thread::spawn(keep_returning);
}

/// The allocator gives freed memory back only in the course of later allocations, so a node that
/// falls idle would keep what it needed at its busiest.
fn keep_returning() {
    loop {
        std::thread::sleep(RETURN_INTERVAL);
        return_free_memory();
    }
}

/// The calling thread's free pages, and those that belong to none.
fn return_free_memory() {
    // SAFETY: it has no preconditions, and any thread may call it at any time.
    unsafe { libmimalloc_sys::mi_collect(true) };
}

/// The allocator otherwise keeps freed memory for a second, and lays its threads' pages over that.
/// Such a page stays resident however little of it is used: see `journal/bugs/allocator-pages.md`.
fn purge_at_once(is_short: bool) {
    // With no delay, it never comes back to what it has put off.
    return_free_memory();
    let delay = if is_short { 0 } else { PURGE_DELAY_DEFAULT };
    // SAFETY: the option is one word, which others only read, and either value is right for them.
    unsafe { libmimalloc_sys::mi_option_set(PURGE_DELAY, delay) };
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn while_memory_is_short_what_is_freed_is_given_back_at_once() {
        const BYTES: usize = 16 << 20;
        let resident_kibibytes = || {
            let status = std::fs::read_to_string("/proc/self/status").unwrap();
            let rest = status.split_once("VmRSS:").unwrap().1;
            rest.split_whitespace().next().unwrap().parse::<usize>().unwrap()
        };
        let given_back = || {
            let buffers = std::hint::black_box(vec![vec![1u8; BYTES]; 8]);
            let before = resident_kibibytes();
            drop(buffers);
            before.saturating_sub(resident_kibibytes()) << 10
        };
        // SAFETY: it only reads.
        assert_eq!(unsafe { libmimalloc_sys::mi_option_get(PURGE_DELAY) }, PURGE_DELAY_DEFAULT);
        purge_at_once(true);
        assert!(given_back() > 7 * BYTES);
        purge_at_once(false);
    }

    /// Fails if the flag in `.cargo/config.toml` has not reached the allocator's build.
    #[test]
    fn no_thread_keeps_a_page_for_large_buffers() {
        // In such a page this would get a slot of 160 KiB.
        let buffer = std::hint::black_box(vec![0u8; 130 << 10]);
        // SAFETY: the buffer is alive, and comes from this allocator.
        let usable = unsafe { libmimalloc_sys::mi_usable_size(buffer.as_ptr().cast()) };
        assert!(usable < 160 << 10, "{usable}");
    }
}
