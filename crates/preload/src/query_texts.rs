//! Bounds the file in which `pg_stat_statements` keeps the text of statements.
//!
//! Long statements would otherwise use up the compute's memory, in which its directory lies.
//! A write that failed would be logged and tried again at each execution, so it is skipped instead.
//! The extension shows a text that is not in the file as null.

use std::os::fd::BorrowedFd;

use rustix::fs::{Stat, fstat, stat};

const PATH: &str = "pg_stat_tmp/pgss_query_texts.stat";
const BYTES_MAX: u64 = 4 << 20;

/// Whether `file` is that one, and a write that ends at `end` must be skipped.
pub fn would_overflow(file: BorrowedFd<'_>, end: u64) -> bool {
    let identity = |it: Stat| (it.st_dev, it.st_ino);
    end > BYTES_MAX && stat(PATH).is_ok_and(|it| fstat(file).map(identity) == Ok(identity(it)))
}
