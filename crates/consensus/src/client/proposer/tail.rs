//! The end of the log, which the writer keeps in memory until acceptors have it.

use std::collections::VecDeque;

use bytes::{Bytes, BytesMut};
use silt_base::Lsn;

/// Runs that an acceptor has yet to get are joined into messages of up to this size. A bulk load
/// that outruns the acceptor is sent so, and other tenants' commits wait for one such message.
const MESSAGE_BYTES: usize = 256 << 10;

#[derive(Debug)]
pub(super) struct Tail {
    /// Each run with its start, without gaps.
    runs: VecDeque<(Lsn, Bytes)>,
    end: Lsn,
}

impl Tail {
    pub fn new(end: Lsn) -> Self {
        Self { runs: VecDeque::new(), end }
    }

    pub fn start(&self) -> Lsn {
        self.runs.front().map_or(self.end, |&(start, _)| start)
    }

    pub fn end(&self) -> Lsn {
        self.end
    }

    pub fn push(&mut self, run: Bytes) {
        let start = self.end;
        self.end += run.len() as u64;
        self.runs.push_back((start, run));
    }

    /// Drops the runs that end at or before `position`.
    pub fn release(&mut self, position: Lsn) {
        let is_released = |(start, run): &mut (Lsn, Bytes)| *start + run.len() as u64 <= position;
        while self.runs.pop_front_if(is_released).is_some() {}
    }

    pub fn has_run_ending_at(&self, position: Lsn) -> bool {
        self.runs.binary_search_by_key(&position, |(start, run)| *start + run.len() as u64).is_ok()
    }

    /// Whether the log from `position` on begins with `bytes`.
    pub fn holds(&self, mut position: Lsn, mut bytes: &[u8]) -> bool {
        while let Some(ours) = self.read(position) {
            let Some(rest) = bytes.strip_prefix(&ours[..]) else { return ours.starts_with(bytes) };
            (position, bytes) = (position + ours.len() as u64, rest);
        }
        bytes.is_empty()
    }

    /// One message's worth of log from `position` to the end of a run, if any is here.
    pub fn read(&self, position: Lsn) -> Option<Bytes> {
        let index = self.runs.partition_point(|&(start, _)| start <= position).checked_sub(1)?;
        let (start, run) = self.runs.get(index).filter(|_| position < self.end)?;
        let first = run.slice(position.since(*start) as usize..);
        if index + 1 == self.runs.len() || first.len() >= MESSAGE_BYTES {
            return Some(first);
        }
        let mut joined = BytesMut::from(&first[..]);
        for (_, run) in self.runs.range(index + 1..) {
            if joined.len() + run.len() > MESSAGE_BYTES {
                break;
            }
            joined.extend_from_slice(run);
        }
        Some(joined.freeze())
    }
}
