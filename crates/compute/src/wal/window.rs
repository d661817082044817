//! Consecutive runs of WAL in memory.

use std::collections::VecDeque;

use bytes::Bytes;
use silt_base::Lsn;
use silt_postgres::directory::lay_pieces;

/// Invariant: each run begins where the one before it ends.
pub struct Window {
    runs: VecDeque<(u64, Bytes)>,
    end: Lsn,
}

impl Window {
    pub fn new(start: Lsn) -> Self {
        Self { runs: VecDeque::new(), end: start }
    }

    pub fn push(&mut self, run: Bytes) {
        let start = self.end;
        self.end += run.len() as u64;
        self.runs.push_back((start.0, run));
    }

    pub fn start(&self) -> Lsn {
        self.runs.front().map_or(self.end, |(start, _)| Lsn(*start))
    }

    pub fn end(&self) -> Lsn {
        self.end
    }

    /// Copies into `buffer`, which begins at `lsn`, what it has of that.
    pub fn lay(&self, lsn: Lsn, buffer: &mut [u8]) {
        let first = self.runs.partition_point(|(start, run)| start + run.len() as u64 <= lsn.0);
        let end = lsn.0 + buffer.len() as u64;
        for run in self.runs.range(first..).take_while(|(start, _)| *start < end) {
            lay_pieces(std::slice::from_ref(run), lsn.0, buffer);
        }
    }

    /// Drops the runs that end at or before `lsn`.
    pub fn drop_before(&mut self, lsn: Lsn) {
        while self.runs.front().is_some_and(|(start, run)| start + run.len() as u64 <= lsn.0) {
            self.runs.pop_front();
        }
    }
}
