//! Has Postgres log the pages of an init fork. An LSN does not prove that a record has a page's last change.

use std::ffi::{c_int, c_void};
use std::ptr::null_mut;

use silt_preload_protocol::PAGE_BYTES;

use super::{function, variable};
use crate::init_forks::Locator;

/// `INIT_FORKNUM`, `RBM_NORMAL` and `BUFFER_LOCK_SHARE`.
const INIT_FORK: c_int = 3;
const NORMAL_READ: c_int = 0;
const SHARE_LOCK: c_int = 1;

/// `PGAlignedBlock`.
#[repr(C, align(8))]
struct Page([u8; PAGE_BYTES]);

impl Page {
    /// Whether a record loses nothing by leaving out the bytes from `pd_lower` to `pd_upper`.
    fn has_empty_hole(&self) -> bool {
        let field = |at: usize| usize::from(u16::from_ne_bytes([self.0[at], self.0[at + 1]]));
        self.0.get(field(12)..field(14)).is_some_and(|hole| hole.iter().all(|&byte| byte == 0))
    }
}

/// # Safety
/// Only as the transaction that made the fork is about to commit or be prepared. The fork must be
/// `bytes` long. Postgres may leave by `longjmp`.
pub unsafe fn log_pages(relation: Locator, bytes: u64) {
    for block in 0..(bytes / PAGE_BYTES as u64) as u32 {
        // SAFETY: as for this function, and this is its type in `xloginsert.h`.
        unsafe {
            let mut page = read(relation, block);
            let is_standard = page.has_empty_hole();
            call!(c"log_newpage"(&relation => *const Locator, INIT_FORK => c_int, block => u32,
                &mut page => *mut Page, is_standard => bool) -> u64);
        }
    }
}

/// A copy of the page in shared buffers, which the file may not have yet.
///
/// # Safety
/// As for [`log_pages`].
unsafe fn read(relation: Locator, block: u32) -> Page {
    // SAFETY: these are their types in `bufmgr.h`. Shared buffers are numbered from 1.
    unsafe {
        let buffer = call!(c"ReadBufferWithoutRelcache"(relation => Locator, INIT_FORK => c_int,
            block => u32, NORMAL_READ => c_int, null_mut() => *mut c_void, true => bool) -> c_int);
        call!(c"LockBuffer"(buffer => c_int, SHARE_LOCK => c_int) -> ());
        let page = variable::<*const Page>(c"BufferBlocks").read().add(buffer as usize - 1).read();
        call!(c"UnlockReleaseBuffer"(buffer => c_int) -> ());
        page
    }
}
