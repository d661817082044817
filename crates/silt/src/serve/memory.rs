//! Keeps the memory that a node holds close to the memory that it uses.

#![allow(unsafe_code)]

use std::time::Duration;

use silt_base::runtimes;
use silt_wire::Role;

/// Threads that wait for files on behalf of reads. Cold scans would start hundreds, and the
/// allocator keeps megabytes for each.
pub const PAGE_SERVER_FILE_THREADS_MAX: usize = 24;
const RETURN_INTERVAL: Duration = Duration::from_secs(5);

pub fn keep_tight(role: Role) {
    // One live byte keeps all of a huge page, and storage nodes have limits to keep to.
    if matches!(role, Role::Acceptor | Role::PageServer)
        && let Err(error) = rustix::thread::disable_transparent_huge_pages(true)
    {
        tracing::warn!(%error, "cannot do without huge pages");
    }
    runtimes::return_memory_with(return_free_memory);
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

#[cfg(test)]
mod tests {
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
