//! Has the kernel allocate the first of a waiting Postgres's shared buffers.
//!
//! Otherwise its first backend does, a page at a time, and that costs more than filling them. We
//! ask for huge pages, which are far cheaper both to allocate and to free. No byte changes.

#![allow(unsafe_code)]

use std::ffi::c_void;
use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::ptr::null_mut;

use rustix::mm::{MapFlags, ProtFlags, mmap, mmap_anonymous, munmap};
use rustix::process::Pid;
use rustix::thread::disable_transparent_huge_pages;

const HUGE_PAGE_BYTES: usize = 2 << 20;

/// Allocates up to `bytes` from the start of the postmaster's shared memory, while `is_wanted`.
/// Postgres hands out its buffers in order, and they lie near the start.
pub fn allocate(postmaster: Pid, bytes: u64, is_wanted: impl Fn() -> bool) -> io::Result<()> {
    let maps = fs::read_to_string(format!("/proc/{postmaster}/maps"))?;
    let Range { start, end } = largest_shared_mapping(&maps).unwrap_or_default();
    let memory = File::open(format!("/proc/{postmaster}/map_files/{start:x}-{end:x}"))?;
    let mut pages =
        (0..bytes.min(end - start) / HUGE_PAGE_BYTES as u64).take_while(|_| is_wanted());

    // A launcher inherits the host's refusal of huge pages, which is meant for its own memory.
    disable_transparent_huge_pages(false)?;
    let allocated = pages.try_for_each(|page| Window::open(&memory, page)?.fill());
    disable_transparent_huge_pages(true)?;
    allocated
}

/// One huge page's worth of a file, mapped for reading at an address where a huge page can be.
struct Window {
    /// Twice that size, so that it holds such an address.
    reserved: *mut c_void,
}

impl Window {
    const RESERVED_BYTES: usize = 2 * HUGE_PAGE_BYTES;

    fn open(file: &File, page: u64) -> io::Result<Self> {
        let (no_access, private) = (ProtFlags::empty(), MapFlags::PRIVATE);
        // SAFETY: a new mapping at an address of the kernel's choice overlaps nothing.
        let reserved =
            unsafe { mmap_anonymous(null_mut(), Self::RESERVED_BYTES, no_access, private) }?;
        let window = Self { reserved };
        let (in_place, offset) =
            (MapFlags::SHARED | MapFlags::FIXED, page * HUGE_PAGE_BYTES as u64);
        // SAFETY: this replaces only a part of what was just reserved.
        unsafe { mmap(window.start(), HUGE_PAGE_BYTES, ProtFlags::READ, in_place, file, offset) }?;
        Ok(window)
    }

    /// With small pages if the kernel has no huge one, or is older than Linux 6.1.
    fn fill(&self) -> io::Result<()> {
        // The kernel makes a huge page only where there is a small one already.
        self.advise(libc::MADV_POPULATE_READ, 1)?;
        self.advise(libc::MADV_COLLAPSE, HUGE_PAGE_BYTES)
            .or_else(|_| self.advise(libc::MADV_POPULATE_READ, HUGE_PAGE_BYTES))
    }

    fn start(&self) -> *mut c_void {
        self.reserved.map_addr(|address| address.next_multiple_of(HUGE_PAGE_BYTES))
    }

    fn advise(&self, advice: i32, bytes: usize) -> io::Result<()> {
        // SAFETY: the range lies within the window, to which nothing else refers.
        match unsafe { libc::madvise(self.start(), bytes.min(HUGE_PAGE_BYTES), advice) } {
            0 => Ok(()),
            _ => Err(io::Error::last_os_error()),
        }
    }
}

impl Drop for Window {
    fn drop(&mut self) {
        // SAFETY: nothing else refers to this mapping.
        let _ = unsafe { munmap(self.reserved, Self::RESERVED_BYTES) };
    }
}

/// Each line of `maps` begins like `7f3a40000000-7f3a48e00000 rw-s`.
fn largest_shared_mapping(maps: &str) -> Option<Range<u64>> {
    let shared = maps.lines().filter_map(|line| {
        let (start, end) = line.split_once(" rw-s ")?.0.split_once('-')?;
        Some(u64::from_str_radix(start, 16).ok()?..u64::from_str_radix(end, 16).ok()?)
    });
    shared.max_by_key(|mapping| mapping.end - mapping.start)
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::{FileExt, MetadataExt};

    use rustix::fs::{MemfdFlags, memfd_create};

    use super::*;

    #[test]
    fn filling_a_window_allocates_just_that_part_and_changes_no_byte() {
        const PAGE: u64 = HUGE_PAGE_BYTES as u64;
        let memory = File::from(memfd_create("buffers", MemfdFlags::CLOEXEC).unwrap());
        memory.set_len(3 * PAGE).unwrap();
        memory.write_all_at(b"kept", PAGE + 70_000).unwrap();

        Window::open(&memory, 1).unwrap().fill().unwrap();

        assert_eq!(memory.metadata().unwrap().blocks() * 512, PAGE);
        let (mut found, mut expected) = (vec![1; HUGE_PAGE_BYTES], vec![0; HUGE_PAGE_BYTES]);
        expected[70_000..][..4].copy_from_slice(b"kept");
        memory.read_exact_at(&mut found, PAGE).unwrap();
        assert!(found == expected);
    }

    #[test]
    fn private_and_small_mappings_are_passed_over() {
        let maps = "1000-f000 rw-p 0 00:00 0 [heap]\n\
                    10000-11000 rw-s 0 00:01 3 /SYSV0001 (deleted)\n\
                    20000-28000 rw-s 0 00:01 4 /dev/zero (deleted)\n";
        assert_eq!(largest_shared_mapping(maps), Some(0x20000..0x28000));
    }
}
