//! Puts Postgres's shared memory on huge pages, a little ahead of its use.
//!
//! Otherwise each backend takes a page fault for every 4 KiB that it touches, which costs more than
//! filling them. Huge pages are also far cheaper to allocate and to free. No byte changes.

use std::ffi::c_void;
use std::ops::Range;
use std::ptr::null_mut;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicPtr, AtomicUsize};

use rustix::io::Result;
use rustix::mm::{MapFlags, ProtFlags, mmap_anonymous};
use silt_preload_protocol::{ControlBlock, PAGE_BYTES};

const HUGE_PAGE_BYTES: usize = 2 << 20;
/// Each call interrupts other processors, so it makes more than one huge page.
const STEP_BYTES: usize = 2 * HUGE_PAGE_BYTES;
/// About this much is not buffers, with the default settings.
const TABLES_BYTES_MAX: usize = 16 << 20;

static START: AtomicPtr<c_void> = AtomicPtr::new(null_mut());
static LENGTH: AtomicUsize = AtomicUsize::new(0);

/// Whether a new anonymous shared mapping of this length is Postgres's main one.
pub fn is_main_mapping(length: usize) -> bool {
    length >= HUGE_PAGE_BYTES && LENGTH.load(Relaxed) == 0
}

/// Makes that mapping, at an address where huge pages can be.
pub fn map(length: usize) -> Result<*mut c_void> {
    let reserved_length = length.saturating_add(HUGE_PAGE_BYTES);
    let (access, flags) = (ProtFlags::READ | ProtFlags::WRITE, MapFlags::SHARED | MapFlags::FIXED);
    // SAFETY: the first mapping overlaps nothing, and the second replaces only a part of the first.
    let start = unsafe {
        let reserved =
            mmap_anonymous(null_mut(), reserved_length, ProtFlags::empty(), MapFlags::PRIVATE)?;
        let start = reserved.map_addr(|address| address.next_multiple_of(HUGE_PAGE_BYTES));
        mmap_anonymous(start, length, access, flags)?
    };
    START.store(start, Relaxed);
    LENGTH.store(length, Relaxed);
    Ok(start)
}

/// Allocates the mapping's two ends, which Postgres fills as it starts and every backend uses. Its
/// buffers lie in between.
pub fn allocate_ends(control: &ControlBlock) {
    let length = LENGTH.load(Relaxed);
    let buffers = control.shared_buffers.load(Relaxed) as usize * PAGE_BYTES;
    let tables = length.saturating_sub(buffers).min(TABLES_BYTES_MAX);
    allocate_until(control, tables / 2);
    allocate(length - tables * 2 / 3..length);
}

/// Postgres is about to fill or write out `buffer`. It hands out its buffers in order, so one that
/// lies beyond what is allocated is the first of more.
pub fn note_use(control: &ControlBlock, buffer: *const u8) {
    let offset = buffer.addr().wrapping_sub(START.load(Relaxed).addr());
    let allocated = control.allocated_bytes.load(Relaxed) as usize;
    if (allocated..LENGTH.load(Relaxed)).contains(&offset) {
        let page = offset / HUGE_PAGE_BYTES * HUGE_PAGE_BYTES;
        control.allocated_bytes.fetch_max(page as u64, Relaxed);
        allocate_until(control, page + STEP_BYTES);
    }
}

/// Allocates `bytes` more of the buffers, for as long as `is_wanted`.
pub fn allocate_ahead(control: &ControlBlock, bytes: usize, is_wanted: impl Fn() -> bool) {
    for _ in (0..bytes.min(LENGTH.load(Relaxed)) / STEP_BYTES).take_while(|_| is_wanted()) {
        allocate_until(control, control.allocated_bytes.load(Relaxed) as usize + STEP_BYTES);
    }
}

fn allocate_until(control: &ControlBlock, end: usize) {
    let end = end.next_multiple_of(HUGE_PAGE_BYTES);
    allocate(control.allocated_bytes.fetch_max(end as u64, Relaxed) as usize..end);
}

/// Makes huge pages of those that lie within both `range` and the mapping.
fn allocate(range: Range<usize>) {
    let start = range.start.next_multiple_of(HUGE_PAGE_BYTES);
    let end = range.end.min(LENGTH.load(Relaxed)) / HUGE_PAGE_BYTES * HUGE_PAGE_BYTES;
    let advise = |advice, offset, length| {
        // SAFETY: the range lies within the mapping, and none of this advice changes its contents.
        unsafe { libc::madvise(START.load(Relaxed).wrapping_byte_add(offset), length, advice) == 0 }
    };
    // The kernel makes a huge page only where there is a small one, and only from Linux 6.1 on.
    let mut pages = (start..end).step_by(HUGE_PAGE_BYTES);
    if start < end
        && pages.all(|page| advise(libc::MADV_POPULATE_READ, page, 1))
        && !advise(libc::MADV_COLLAPSE, start, end - start)
    {
        advise(libc::MADV_POPULATE_READ, start, end - start);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn memory_is_allocated_at_both_ends_and_then_just_ahead_of_its_use() {
        const MIB: usize = 1 << 20;
        let (control, _memory) = ControlBlock::create().unwrap();
        control.shared_buffers.store((52 * MIB / PAGE_BYTES) as u32, Relaxed);
        let start = map(64 * MIB).unwrap();
        let is_allocated = |mebibytes| {
            let mut resident = 0;
            // SAFETY: the call writes one byte for the one page.
            unsafe { libc::mincore(start.wrapping_byte_add(mebibytes * MIB), 1, &mut resident) };
            resident & 1 == 1
        };
        let allocated = || [5, 9, 11, 31, 55, 63].map(is_allocated);
        allocate_ends(&control);
        assert_eq!(allocated(), [true, false, false, false, false, true]);
        for mebibytes in [1, 6, 30, 100] {
            note_use(&control, start.wrapping_byte_add(mebibytes * MIB).cast());
        }
        assert_eq!(allocated(), [true, true, false, true, false, true]);
    }
}
