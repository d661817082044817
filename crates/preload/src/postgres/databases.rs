//! Has Postgres write out a database's buffers, or log that one of its directories is gone.

use std::ffi::c_void;

use super::function;
use crate::path::DatabaseDirectory;

/// # Safety
/// Only in a transaction, with none of the library's locks held. Postgres may leave by `longjmp`.
pub unsafe fn write_buffers(database: u32) {
    // SAFETY: as for this function, and this is its type in `bufmgr.h`.
    unsafe { call!(c"FlushDatabaseBuffers"(database => u32) -> ()) };
}

/// Returns once the record is saved.
///
/// # Safety
/// As for [`write_buffers`], and only in a compute that writes.
pub unsafe fn log_removal(directory: DatabaseDirectory) {
    const RM_DBASE_ID: u8 = 4;
    const XLOG_DBASE_DROP: u8 = 0x20;
    // `xl_dbase_drop_rec`, with one tablespace.
    let record = [directory.database, 1, directory.tablespace];
    // SAFETY: as for this function, and these are their types in `xloginsert.h` and `xlog.h`.
    unsafe {
        call!(c"XLogBeginInsert"() -> ());
        call!(c"XLogRegisterData"(
            record.as_ptr().cast() => *const c_void, size_of_val(&record) as u32 => u32) -> ());
        let end = call!(c"XLogInsert"(RM_DBASE_ID => u8, XLOG_DBASE_DROP => u8) -> u64);
        call!(c"XLogFlush"(end => u64) -> ());
    }
}
