//! Keeps the FUSE library's request buffers from costing time and memory.
//!
//! It asks for 16 MiB of zeros three times for each mount, and touches at most one. An allocator
//! that recycles such blocks must clear them, which made each compute cost 30 MB.

#![allow(unsafe_code)]

use std::alloc::{GlobalAlloc, Layout};
use std::ptr::null_mut;

use rustix::mm::{MapFlags, ProtFlags, mmap_anonymous, munmap};

/// The size of those buffers in the pinned version of `fuser`.
const BUFFER_BYTES: usize = (16 << 20) + 4096;

/// The allocator `Inner`, but that FUSE buffers come fresh from the kernel and return to it.
pub struct LazyBuffers<Inner>(pub Inner);

fn is_buffer(size: usize, layout: Layout) -> bool {
    size == BUFFER_BYTES && layout.align() == 1
}

fn map_buffer() -> *mut u8 {
    let access = ProtFlags::READ | ProtFlags::WRITE;
    // SAFETY: a new mapping at an address of the kernel's choice overlaps nothing.
    let mapped = unsafe { mmap_anonymous(null_mut(), BUFFER_BYTES, access, MapFlags::PRIVATE) };
    mapped.map_or(null_mut(), <*mut _>::cast)
}

// SAFETY: a block's layout alone says where it came from, and it is given back there. A mapping is
// zeroed, and at least as large and aligned as its layout.
unsafe impl<Inner: GlobalAlloc> GlobalAlloc for LazyBuffers<Inner> {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        if is_buffer(layout.size(), layout) {
            return map_buffer();
        }
        // SAFETY: the caller's promises are those that `Inner` needs.
        unsafe { self.0.alloc(layout) }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        if is_buffer(layout.size(), layout) {
            return map_buffer();
        }
        // SAFETY: as in `alloc`.
        unsafe { self.0.alloc_zeroed(layout) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        if is_buffer(layout.size(), layout) {
            // SAFETY: the block is a mapping of this size, and the caller is done with it.
            let _ = unsafe { munmap(block.cast(), BUFFER_BYTES) };
        } else {
            // SAFETY: the block came from `Inner`, with this layout.
            unsafe { self.0.dealloc(block, layout) }
        }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        if !is_buffer(layout.size(), layout) && !is_buffer(size, layout) {
            // SAFETY: the block came from `Inner`, and stays there.
            return unsafe { self.0.realloc(block, layout, size) };
        }
        // SAFETY: the caller promises that `size` makes a layout, and live blocks are apart.
        unsafe {
            let moved = self.alloc(Layout::from_size_align_unchecked(size, layout.align()));
            if !moved.is_null() {
                moved.copy_from_nonoverlapping(block, layout.size().min(size));
                self.dealloc(block, layout);
            }
            moved
        }
    }
}
