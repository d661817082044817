//! Reads a timeline's log back from the journal.

use std::ops::Range;
use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use silt_base::{Error, Lsn, Result};
use silt_consensus::Status;
use silt_consensus::dates::{Arrival, Stamp};

use super::entry::Entry;
use super::extents::{Extent, clip};
use super::{LogId, Store};
use crate::disk::File;
use crate::journal;

/// A read of no more than this from the newest segments comes straight from the page cache.
const QUICK_BYTES_MAX: u32 = 256 << 10;
/// The size of the shortest WAL record. Less than that takes the next stamp, so that a hostile
/// writer's stamps never need more room than its WAL.
const STAMPED_BYTES_MIN: u64 = 24;

/// A stretch of log as it was when it was located. Later cuts and trims do not affect it.
pub struct Reading {
    id: LogId,
    pieces: Vec<(Extent, Arc<dyn File>)>,
    is_quick: bool,
}

impl Store {
    /// Locates the log in the range that `choose` picks from the timeline's durable status: whole
    /// runs up to `bytes_max`, or one if it is longer. Finds none unless the range's start is held.
    pub fn locate(
        &self,
        id: LogId,
        bytes_max: usize,
        now: Instant,
        choose: impl FnOnce(&Status) -> Range<Lsn>,
    ) -> Result<(Status, Reading)> {
        let (space, mut tables) = (self.space(), self.tables.lock());
        let (head, held) =
            (tables.summary.position.address.segment, tables.usage_of(id.tenant).held);
        let resident = tables.resident(id, now)?;
        let status = resident.timeline.acceptor.status(&self.context(resident, space, held, now));
        let status = Status { news: resident.told.news(status.membership.generation), ..status };
        let wanted = choose(&status);

        let mut reading = Reading { id, pieces: Vec::new(), is_quick: true };
        let mut span_bytes = 0u32;
        for extent in resident.timeline.extents.from(wanted.start) {
            let log = clip(&extent.log, &wanted);
            let fits = reading.is_empty() || log.end.since(wanted.start) <= bytes_max as u64;
            if log.is_empty() || wanted.start < status.trimmed || !fits {
                break;
            }
            let segment = extent.span.start.segment;
            span_bytes = span_bytes.saturating_add(extent.span.length);
            reading.is_quick &= segment + 1 >= head && span_bytes <= QUICK_BYTES_MAX;
            reading.pieces.push((Extent { log, ..*extent }, self.segments.file(segment)?));
        }
        Ok((status, reading))
    }
}

impl Reading {
    pub fn is_empty(&self) -> bool {
        self.pieces.is_empty()
    }

    /// Whether reading costs less than handing the work to another thread.
    pub fn is_quick(&self) -> bool {
        self.is_quick
    }

    /// The log that was located.
    pub fn range(&self) -> Range<Lsn> {
        let ends = self.pieces.first().zip(self.pieces.last());
        ends.map_or(Lsn::ZERO..Lsn::ZERO, |((first, _), (last, _))| first.log.start..last.log.end)
    }

    pub fn log_bytes(&self) -> usize {
        let range = self.range();
        range.end.since(range.start) as usize
    }

    /// Fails as `Damaged` unless every byte passes its checksum.
    pub fn read(&self) -> Result<Bytes> {
        let mut log = Vec::with_capacity(self.log_bytes());
        let mut scratch = Vec::new();
        for (extent, file) in &self.pieces {
            self.visit(extent, &**file, &mut scratch, |_, _, bytes| log.extend_from_slice(bytes))?;
        }
        Ok(log.into())
    }

    /// They cover all that was located. Those of damaged log are unknown.
    pub fn stamps(&self) -> Vec<Stamp> {
        let (mut stamps, mut scratch) = (Vec::<Stamp>::new(), Vec::new());
        let mut last = self.range().start..self.range().start;
        let mut add = |stamp: Stamp| {
            if stamp.end <= last.end {
                return;
            }
            let is_too_short = last.end.since(last.start) < STAMPED_BYTES_MIN;
            if stamps.pop_if(|_| is_too_short).is_none() {
                last.start = last.end;
            }
            last.end = stamp.end;
            stamps.push(stamp);
        };
        for (extent, file) in &self.pieces {
            let visited = self.visit(extent, &**file, &mut scratch, |entry, part, _| {
                for stamp in entry.stamps(part.end) {
                    add(Stamp { end: stamp.end.min(part.end), ..stamp });
                }
            });
            if visited.is_err() {
                add(Stamp { end: extent.log.end, arrival: Arrival::Unknown });
            }
        }
        stamps
    }

    /// The stretches that cannot be read.
    pub fn damage(&self) -> Vec<Range<Lsn>> {
        let mut scratch = Vec::new();
        let damaged = self.pieces.iter().filter(|(extent, file)| {
            self.visit(extent, &**file, &mut scratch, |_, _, _| {}).is_err()
        });
        damaged.map(|(extent, _)| extent.log.clone()).collect()
    }

    /// Gives `take` each entry of the extent in order, with its part of the extent's log.
    fn visit(
        &self,
        extent: &Extent,
        file: &dyn File,
        scratch: &mut Vec<u8>,
        mut take: impl FnMut(Entry, Range<Lsn>, &[u8]),
    ) -> Result<()> {
        scratch.resize(extent.span.length as usize, 0);
        file.read(extent.span.start.offset.into(), scratch)?;
        let mut next = extent.log.start;
        for entry in journal::entries(scratch, extent.span.start) {
            let entry = Entry::decode(entry?.1)?;
            if let Some((run, bytes)) = entry.log_of(self.id).filter(|(run, _)| run.contains(&next))
            {
                let end = run.end.min(extent.log.end);
                let part = &bytes[next.since(run.start) as usize..end.since(run.start) as usize];
                take(entry, next..end, part);
                next = end;
            }
            if next == extent.log.end {
                return Ok(());
            }
        }
        Err(Error::damaged(format_args!("the journal lacks the log at {next}")))
    }
}
