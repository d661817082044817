//! Where the WAL ends, and a flush of WAL that a commit rests on, where Postgres would make none.

use super::{function, has_transaction_id, variable};
use crate::path::WAL_SEGMENT_BYTES;
use silt_preload_protocol::PAGE_BYTES;

/// `SizeOfXLogShortPHD` and `SizeOfXLogLongPHD`.
const PAGE_HEADER_BYTES: u64 = 24;
const SEGMENT_HEADER_BYTES: u64 = 40;

/// Whether this transaction's commit will be flushed as `synchronous_commit` says.
pub fn will_save_commit() -> bool {
    // SAFETY: this is its type in `xlog.h`.
    has_transaction_id() && unsafe { variable::<u64>(c"XactLastRecEnd").read() } != 0
}

/// Returns once all records so far are saved.
///
/// # Safety
/// Only in a transaction, with none of the library's locks held. Postgres may leave by `longjmp`.
pub unsafe fn flush() {
    // SAFETY: as for this function, and these are their types in `xlog.h`.
    unsafe {
        if !super::standby::is_standby() {
            call!(c"XLogFlush"(end() => u64) -> ());
        }
    }
}

/// Where the last record ends that any process has begun to write.
pub fn end() -> u64 {
    // SAFETY: this is its type in `xlog.h`, and it only reads shared memory.
    end_before(unsafe { call!(c"GetXLogInsertRecPtr"() -> u64) })
}

/// Where the last record ends if the next begins at `next`. Postgres fails a flush beyond that.
fn end_before(next: u64) -> u64 {
    match (next % WAL_SEGMENT_BYTES, next % PAGE_BYTES as u64) {
        (header @ SEGMENT_HEADER_BYTES, _) | (_, header @ PAGE_HEADER_BYTES) => next - header,
        _ => next,
    }
}
