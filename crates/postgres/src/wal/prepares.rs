//! The only records that a running Postgres reads back: those of prepared transactions, to finish
//! them or to move them to files at a checkpoint.

use std::collections::{BTreeMap, HashMap, VecDeque};

use silt_base::{Error, Lsn, Result};

use super::layout::{self, LOG_PAGE_BYTES};
use crate::Version;

const KEPT_BYTES_MAX: usize = 256 << 20;
/// A checkpoint can still ask for a record in the moment after its transaction has ended.
const ENDED_BYTES_MAX: usize = 1 << 20;

#[derive(Default)]
pub struct Prepares {
    /// Stretches of log, by position. They do not overlap.
    kept: BTreeMap<Lsn, Vec<u8>>,
    kept_bytes: usize,
    /// Each kept stretch is in one of these two.
    open: HashMap<u32, Lsn>,
    ended: VecDeque<Lsn>,
    ended_bytes: usize,
}

impl Prepares {
    pub fn keep(&mut self, xid: u32, position: Lsn, log: &[u8]) -> Result<()> {
        if self.kept_bytes + log.len() > KEPT_BYTES_MAX {
            return Err(Error::invalid(format_args!(
                "prepared transactions hold more than {} MiB of state",
                KEPT_BYTES_MAX >> 20
            )));
        }
        self.end(xid);
        self.kept.insert(position, log.to_vec());
        self.kept_bytes += log.len();
        self.open.insert(xid, position);
        Ok(())
    }

    pub fn end(&mut self, xid: u32) {
        let Some(position) = self.open.remove(&xid) else { return };
        while self.ended_bytes > ENDED_BYTES_MAX
            && let Some(oldest) = self.ended.pop_front()
        {
            let length = self.kept.remove(&oldest).map_or(0, |log| log.len());
            self.ended_bytes -= length;
            self.kept_bytes -= length;
        }
        self.ended_bytes += self.kept[&position].len();
        self.ended.push_back(position);
    }

    /// Fills `buffer` with the log at `position`: page headers, kept records, and zeros.
    pub fn read(&self, version: Version, position: Lsn, buffer: &mut [u8]) {
        let end = position + buffer.len() as u64;
        buffer.fill(0);
        let mut overlay = |start: Lsn, bytes: &[u8]| {
            let bytes = bytes.get(position.since(start) as usize..).unwrap_or_default();
            let target = &mut buffer[start.since(position) as usize..];
            let length = bytes.len().min(target.len());
            target[..length].copy_from_slice(&bytes[..length]);
        };
        let first_page = layout::round_down(position, LOG_PAGE_BYTES);
        for page in (first_page.0..end.0).step_by(LOG_PAGE_BYTES as usize).map(Lsn) {
            // Only recovery compares the system identifier.
            overlay(page, &layout::page_header(version, page, 0, 0));
        }
        let earlier = self.kept.range(..end).rev();
        for (start, log) in earlier.take_while(|(start, log)| **start + log.len() as u64 > position)
        {
            overlay(*start, log);
        }
    }
}
