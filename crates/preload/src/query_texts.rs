//! Decides what `pg_stat_statements` counts, and what it keeps in its file of statements' texts.
//!
//! The extension keeps the text of a utility statement whole, and any member of `pg_read_all_stats`
//! can read it. So constants are removed on the way to the file.
//!
//! Long statements would use up the compute's memory, in which its directory lies, so the file is
//! bounded. A write that failed would be logged and tried again at each execution, so it is skipped
//! instead. The extension shows a text that is not in the file as null.

mod constants;

use std::ffi::CStr;
use std::hash::{BuildHasher, RandomState};
use std::os::fd::BorrowedFd;
use std::sync::LazyLock;

use rustix::fs::{Stat, fstat, stat};
use rustix::io::{Result, pwrite};

const PATH: &str = "pg_stat_tmp/pgss_query_texts.stat";
const BYTES_MAX: u64 = 4 << 20;

/// The first words of the commands that can be slow.
#[rustfmt::skip]
const COUNTED: [&str; 14] = [
    "ALTER", "ANALYZE", "CALL", "CLUSTER", "COPY", "CREATE", "DO", "DROP", "LOCK", "REFRESH", "REINDEX",
    "SELECT", "TRUNCATE", "VACUUM",
];
/// These take the values of settings, which need no quotes and may be secrets.
const WITH_BARE_VALUES: [&str; 3] = ["ALTER DATABASE", "ALTER ROLE", "ALTER SYSTEM"];

static KEY: LazyLock<RandomState> = LazyLock::new(RandomState::new);

/// For the postmaster, so that all its children give a statement the same [`utility_id`].
pub fn choose_key() {
    LazyLock::force(&KEY);
}

/// The `queryid` under which a utility statement is counted, or zero if it is not.
///
/// Postgres's own `id` is a public hash that covers the constants, so it would confirm a guess at a password.
pub fn utility_id(command: &CStr, id: u64) -> u64 {
    if id != 0 && is_counted(command) { KEY.hash_one(id) } else { 0 }
}

/// Whether the utility statement with this command tag is to be counted.
///
/// Savepoints, cursors and prepared statements often have a new name each time. Thousands of those
/// would push a migration out of the extension's table.
fn is_counted(command: &CStr) -> bool {
    let command = command.to_str().unwrap_or_default();
    command.split(' ').next().is_some_and(|it| COUNTED.contains(&it))
        && !WITH_BARE_VALUES.contains(&command)
}

/// Stands in for a `pwrite`, if that is to the file of texts and cannot be left as it is.
pub fn write(file: BorrowedFd<'_>, bytes: &[u8], offset: u64) -> Option<Result<usize>> {
    let overflows = offset + bytes.len() as u64 > BYTES_MAX;
    // A text is written at once, and without the zero byte that ends it. Most other writes have one.
    if !overflows && bytes.contains(&0) {
        return None;
    }
    let identity = |it: Stat| (it.st_dev, it.st_ino);
    stat(PATH).is_ok_and(|it| fstat(file).map(identity) == Ok(identity(it))).then(|| {
        if overflows { Ok(bytes.len()) } else { pwrite(file, &constants::hide(bytes), offset) }
    })
}
