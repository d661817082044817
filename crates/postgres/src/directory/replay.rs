//! Gives stock Postgres a timeline's WAL to replay on an export, so that the two can be compared.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use silt_base::Lsn;

use super::CONTROL_FILE;
use crate::wal::{SEGMENT_BYTES, segment_name};

/// In the header of a segment's first page.
const SYSTEM_IDENTIFIER_AT: u64 = 24;

/// Replaces the WAL of the data directory `data` from `start` on by `log`.
pub fn lay_wal_over(data: &Path, start: Lsn, mut log: &[u8]) -> io::Result<()> {
    let control = fs::read(data.join(CONTROL_FILE))?;
    let mut position = start;
    while !log.is_empty() {
        let offset = position.0 % SEGMENT_BYTES;
        let (piece, rest) = log.split_at(log.len().min((SEGMENT_BYTES - offset) as usize));
        let path = data.join("pg_wal").join(segment_name(position));
        let segment = File::options().write(true).create(true).truncate(false).open(path)?;
        segment.set_len(offset)?;
        segment.write_all_at(piece, offset)?;
        // An export has its tenant's identifier, and recovery ends at a segment that has another.
        segment.write_all_at(&control[..size_of::<u64>()], SYSTEM_IDENTIFIER_AT)?;
        segment.set_len(SEGMENT_BYTES)?;
        (position, log) = (position + piece.len() as u64, rest);
    }
    Ok(())
}
