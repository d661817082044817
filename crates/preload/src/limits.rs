//! Fails a statement before it writes WAL for which the host would end the whole compute, and
//! keeps caches from filling the data directory.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};

use rustix::fs::{Dir, Mode, OFlags};
use rustix::io::{Errno, Result};
use silt_preload_protocol::ControlBlock;

use crate::path::{self, Directory, TABLESPACES};

/// An entry of a transaction's lists: a `TransactionId`.
pub const SUBTRANSACTION_BYTES: u64 = 4;
/// The same for a file that its end drops: a `RelFileNode`.
pub const DROP_BYTES: u64 = 12;

pub struct Limits {
    control: &'static ControlBlock,
    /// This process's part of the control block's `preparing_bytes`.
    reserved_bytes: AtomicU64,
    /// At least the bytes of the lists that an abort of this process's transaction would log.
    abort_bytes: AtomicU64,
}

impl Limits {
    pub fn new(control: &'static ControlBlock) -> Self {
        Self { control, reserved_bytes: 0.into(), abort_bytes: 0.into() }
    }

    /// Every start makes the directories of all databases and tablespaces again.
    pub fn admit_directory(&self, path: &str) -> Result<()> {
        let is_tablespace = path.rsplit_once('/').is_some_and(|(parent, _)| parent == TABLESPACES);
        let counts = is_tablespace || Directory::of(path) == Some(Directory::Database);
        if counts && count_directories()? >= self.control.directories_max.load(Relaxed) {
            return Err(Errno::DQUOT);
        }
        Ok(())
    }

    /// Whether to drop what is written to `path`. A database's first session saves a cache of some
    /// 150 KiB. It ends if it cannot write that, but does not mind if the file is gone afterwards.
    pub fn is_surplus_cache(&self, path: &str) -> bool {
        let reserve = self.control.directory_reserve_bytes.load(Relaxed);
        path::is_new_relation_cache(path)
            && rustix::fs::statvfs(".").is_ok_and(|it| it.f_bavail * it.f_frsize < reserve)
    }

    /// Whether this transaction may do something that its abort would list in `bytes`. The abort
    /// itself cannot be refused.
    pub fn admit_to_abort(&self, bytes: u64) -> bool {
        self.fits_record(self.abort_bytes.fetch_add(bytes, Relaxed) + bytes)
    }

    /// Whether one record may have lists of `bytes`.
    pub fn fits_record(&self, bytes: u64) -> bool {
        bytes <= self.control.list_bytes_max.load(Relaxed)
    }

    /// Whether a transaction whose lists take `bytes` may be prepared.
    pub fn admit_prepare(&self, bytes: u64) -> bool {
        if !self.fits_record(bytes) {
            return false;
        }
        self.reserved_bytes.fetch_add(bytes, Relaxed);
        // Another process gives up its part only after the host has taken that from the room. So
        // with the room read last, each transaction is counted at least once.
        let wanted = self.control.preparing_bytes.fetch_add(bytes, SeqCst) + bytes;
        wanted <= self.control.prepared_room.load(SeqCst)
    }

    /// This process's transaction has committed, aborted or been prepared.
    pub fn end_transaction(&self) {
        self.abort_bytes.store(0, Relaxed);
        let reserved = self.reserved_bytes.swap(0, Relaxed);
        if reserved != 0 {
            self.control.preparing_bytes.fetch_sub(reserved, SeqCst);
        }
    }
}

fn count_directories() -> Result<u64> {
    let mut count = names("base")?.len();
    for tablespace in names(TABLESPACES)? {
        count += 1;
        for version in names(&format!("{TABLESPACES}/{tablespace}"))? {
            count += names(&format!("{TABLESPACES}/{tablespace}/{version}"))?.len();
        }
    }
    Ok(count as u64)
}

/// Those that Postgres gives tablespaces, their versions and databases. Others may be dropping them.
fn names(directory: &str) -> Result<Vec<String>> {
    let flags = OFlags::RDONLY | OFlags::DIRECTORY | OFlags::CLOEXEC;
    let entries = match rustix::fs::open(directory, flags, Mode::empty()) {
        Err(Errno::NOENT) => return Ok(Vec::new()),
        opened => Dir::new(opened?)?,
    };
    let names = entries.map_while(Result::ok).map(|it| it.file_name().to_string_lossy().into());
    Ok(names.filter(|name: &String| name.ends_with(|last: char| last.is_ascii_digit())).collect())
}
