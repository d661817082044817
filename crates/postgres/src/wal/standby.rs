//! The WAL that a replica's Postgres reads: a made-up start, and then its timeline's own.
//!
//! It keeps what is not replayed yet, and the records of prepared transactions, which Postgres reads again
//! at checkpoints.

use std::collections::VecDeque;

use bytes::Bytes;
use silt_base::{Context, Error, Key, Lsn, Result};

use super::effect::{Effect, TransactionEffect};
use super::frame::Framer;
use super::layout::{self, Boundary, SEGMENT_BYTES};
use super::long_record;
use super::operation::standby;
use super::prepares::Prepares;
use super::record::{Manager, Record};
use crate::directory::lay_pieces;
use crate::state::Control;

/// A page that the redo of one record will read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct NamedPage {
    pub key: Key,
    /// The end of that record.
    pub by: Lsn,
    /// Whether the record replaces all of the page, so that redo does not read it after all.
    pub is_replaced: bool,
}

/// A change to [`Prepares`], which is due once its record is replayed.
enum TwoPhase {
    Prepare { xid: u32, at: Lsn, log: Bytes },
    End { xid: u32 },
    Checkpoint { redo: Lsn },
}

/// Invariant: `runs` are consecutive, begin and end at records' ends, and the last ends at `end`.
pub struct StandbyWal {
    /// As of the start. The replica runs with these limits.
    control: Control,
    /// The made-up records' end, until the first real record has been linked to them.
    unlinked: Option<Boundary>,
    runs: VecDeque<(u64, Bytes)>,
    end: Lsn,
    framer: Framer,
    prepares: Prepares,
    /// By the ends of their records.
    two_phase: VecDeque<(Lsn, TwoPhase)>,
    has_overflowed_snapshot: bool,
}

impl StandbyWal {
    /// `made_up` ends at `boundary`.
    pub(crate) fn new(control: Control, made_up: Bytes, boundary: Boundary) -> Self {
        Self {
            control,
            unlinked: Some(boundary),
            runs: [(boundary.end.0 - made_up.len() as u64, made_up)].into(),
            end: boundary.end,
            framer: Framer::new(control.version),
            prepares: Prepares::default(),
            two_phase: VecDeque::new(),
            has_overflowed_snapshot: false,
        }
    }

    /// Where the next run must begin.
    pub fn end(&self) -> Lsn {
        self.end
    }

    /// Whether the writer's last list of running transactions lacked subtransactions. Postgres admits
    /// no client before a list that is whole, or before those transactions have ended.
    pub fn has_overflowed_snapshot(&self) -> bool {
        self.has_overflowed_snapshot
    }

    /// Takes whole records that are saved, and returns the pages that they change. After an error
    /// the replica cannot go on, and Postgres sees nothing of this run.
    pub fn push(&mut self, mut run: Bytes) -> Result<Vec<NamedPage>> {
        let (version, start) = (self.control.version, self.end);
        if let Some(after) = self.unlinked.take_if(|_| !run.is_empty()) {
            let mut relinked = Vec::from(run);
            long_record::relink(version, &mut relinked, after);
            run = relinked.into();
        }
        let (mut pages, mut after) = (Vec::new(), start);
        while after < start + run.len() as u64 {
            let log = &run[after.since(start) as usize..];
            let frame = self.framer.frame(log, after, None).map_err(|flaw| flaw.error)?;
            let frame = frame.ok_or_else(|| Error::damaged("saved WAL ends amid a record"))?;
            let (record, end) = (Record::decode_intact(version, frame.record)?, frame.boundary.end);
            let effect = Effect::decode(&record).context(format_args!("the record at {after}"))?;
            check(&self.control, &record, &effect)?;
            pages.extend(record.blocks.iter().map(|block| NamedPage {
                key: block.page.key(),
                by: end,
                is_replaced: block.will_initialize || block.image.is_some(),
            }));
            if let Some(has_overflowed) = overflow_of(&record) {
                self.has_overflowed_snapshot = has_overflowed;
            }
            let log = || run.slice_ref(&log[..end.since(after) as usize]);
            self.two_phase.extend(TwoPhase::of(&effect, after, log).map(|it| (end, it)));
            after = end;
        }
        self.runs.push_back((start.0, run));
        self.end = after;
        Ok(pages)
    }

    /// Forgets what Postgres will not read again, once it has replayed up to `replayed`.
    pub fn note_replayed(&mut self, replayed: Lsn) -> Result<()> {
        while let Some((_, change)) = self.two_phase.pop_front_if(|(end, _)| *end <= replayed) {
            match change {
                TwoPhase::Prepare { xid, at, log } => self.prepares.keep(xid, at, &log)?,
                TwoPhase::End { xid } => self.prepares.end(xid),
                TwoPhase::Checkpoint { redo } => self.prepares.note_checkpoint(redo),
            }
        }
        let is_replayed = |(start, run): &mut (u64, Bytes)| *start + run.len() as u64 <= replayed.0;
        while self.runs.pop_front_if(is_replayed).is_some() {}
        Ok(())
    }

    /// Answers Postgres's read of a segment. All beyond [`Self::end`] is zeros.
    pub fn read(&self, position: Lsn, buffer: &mut [u8]) {
        let Control { version, system_identifier, .. } = self.control;
        self.prepares.read(version, position, buffer);
        // Postgres checks the header of each segment that it opens, however long ago that was replayed.
        let segment = layout::round_down(position, SEGMENT_BYTES);
        let header = layout::page_header(version, segment, 0, system_identifier);
        lay_pieces(&[(segment.0, header.into())], position.0, buffer);

        let first =
            self.runs.partition_point(|(start, run)| start + run.len() as u64 <= position.0);
        let until = position.0 + buffer.len() as u64;
        for run in self.runs.range(first..).take_while(|(start, _)| *start < until) {
            lay_pieces(std::slice::from_ref(run), position.0, buffer);
        }
        buffer.get_mut(self.end.since(position) as usize..).unwrap_or_default().fill(0);
    }
}

impl TwoPhase {
    fn of(effect: &Effect, at: Lsn, log: impl FnOnce() -> Bytes) -> Option<Self> {
        let Effect::Transactions(effect) = effect else { return None };
        match *effect {
            TransactionEffect::Prepare { xid, .. } => Some(Self::Prepare { xid, at, log: log() }),
            TransactionEffect::End(ref it) if it.was_prepared => Some(Self::End { xid: it.xid }),
            TransactionEffect::Checkpoint { body, .. } => {
                Some(Self::Checkpoint { redo: body.redo })
            }
            _ => None,
        }
    }
}

/// Fails for a record after which the replica would answer wrongly, or never move on.
fn check(control: &Control, record: &Record, effect: &Effect) -> Result<()> {
    if long_record::is_filler(record) {
        return Err(Error::superseded("its writer has logged a record that is too long to replay"));
    }
    if let Effect::Transactions(TransactionEffect::Parameters(new)) = effect
        && new.limits.iter().zip(control.parameters.limits).any(|(new, own)| *new > own)
    {
        return Err(Error::superseded("its writer has restarted with higher limits"));
    }
    Ok(())
}

/// The `subxid_overflow` of an `xl_running_xacts`.
fn overflow_of(record: &Record) -> Option<bool> {
    const OVERFLOW_AT: usize = 8;
    let is_list =
        (record.manager, record.operation) == (Manager::Standby, standby::RUNNING_TRANSACTIONS);
    record.main.get(OVERFLOW_AT).filter(|_| is_list).map(|flag| *flag != 0)
}

#[cfg(test)]
mod tests {
    use bytes::BufMut;
    use silt_base::PostgresVersion::V15;

    use super::*;
    use crate::state::Parameters;
    use crate::wal::operation::xlog;
    use crate::wal::record;

    const START: Boundary = Boundary { last_start: Lsn(0x100_0100), end: Lsn(0x100_0400) };
    const LIMITS: [u32; 5] = [100, 8, 0, 100, 64];

    fn standby() -> StandbyWal {
        let control = Control::new(V15, 5, Parameters { limits: LIMITS, ..Default::default() });
        StandbyWal::new(control, Bytes::new(), START)
    }

    fn push(wal: &mut StandbyWal, operation: u8, main: &[u8]) -> Result<Vec<NamedPage>> {
        let record = record::plain(Manager::Xlog, operation, Lsn(0x100_0028), main);
        wal.push(layout::lay_out(V15, &record, wal.end(), 5).into())
    }

    #[test]
    fn it_ends_before_limits_that_would_pause_its_replay_and_before_a_filler() {
        let parameters = |limits: [u32; 5]| {
            let mut main = Vec::new();
            limits.into_iter().chain([Parameters::REPLICA, 0]).for_each(|it| main.put_u32_le(it));
            main
        };
        let wal = &mut standby();
        push(wal, xlog::PARAMETERS, &parameters([50, 8, 0, 100, 64])).unwrap();
        push(wal, xlog::PARAMETERS, &parameters(LIMITS)).unwrap();
        push(wal, xlog::NOTHING, &[0; 1000]).unwrap();
        let end = wal.end();
        let higher = push(wal, xlog::PARAMETERS, &parameters([100, 8, 0, 100, 65])).unwrap_err();
        assert!(higher.to_string().contains("higher limits"), "{higher}");
        let filler = push(wal, xlog::NOTHING, &vec![0; (1 << 20) - 100]).unwrap_err();
        assert!(filler.to_string().contains("too long"), "{filler}");
        assert_eq!(wal.end(), end);
    }

    #[test]
    fn the_first_record_follows_the_made_up_ones_and_nothing_shows_beyond_the_last() {
        let wal = &mut standby();
        push(wal, xlog::NOTHING, &[7; 100]).unwrap();
        let mut log = vec![1; 2 * layout::LOG_PAGE_BYTES as usize];
        wal.read(START.end, &mut log);
        let mut framer = Framer::new(V15);
        let frame = framer.frame(&log, START.end, Some(START.last_start)).ok().flatten().unwrap();
        assert_eq!(frame.boundary.end, wal.end());
        assert!(log[wal.end().since(START.end) as usize..].iter().all(|byte| *byte == 0));
    }
}
