//! Ingest and the made-up data directory, with stock Postgres as the judge.

mod exported;
mod free_space;
mod memory;
mod oracle;
mod prepared;
mod start;
mod times;
mod upgraded;
mod validator;

use bytes::Bytes;
use silt_base::Lsn;
use silt_postgres::image::DirectoryImage;
use silt_postgres::version_under_test;
use silt_postgres::wal::record::Header;
use silt_postgres::wal::{Boundary, WalValidator};

use self::exported::Exported;
use self::memory::Memory;

const SEGMENT_HEADER_BYTES: usize = 40;

/// Runs `workload` on a new cluster. Returns storage as it was before, and the log since.
fn record(workload: impl FnOnce(&Exported)) -> (Memory, Bytes) {
    let memory = Memory::new(DirectoryImage::initdb(version_under_test(), None).unwrap());
    let mut stock = Exported::at(&memory, memory.start);
    stock.start();
    workload(&stock);
    let log = stock.finish(memory.start);
    (memory, log)
}

/// Like [`record`], but with the log ingested.
fn ingested(workload: impl FnOnce(&Exported)) -> Memory {
    let (mut memory, log) = record(workload);
    memory.ingest(&log);
    memory
}

/// For a `log` that begins with a segment, at `start`.
fn validator_at(log: &[u8], start: Lsn) -> WalValidator {
    let last_start = Header::decode(&log[SEGMENT_HEADER_BYTES..]).unwrap().previous;
    WalValidator::new(version_under_test(), Boundary { last_start, end: start })
}
