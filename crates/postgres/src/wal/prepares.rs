//! The only records that a running Postgres reads back: those of prepared transactions, to finish
//! them or to move them to files at a checkpoint.

use std::collections::{BTreeMap, HashMap, HashSet, VecDeque};

use silt_base::{Error, Lsn, PostgresVersion, Result};

use super::layout::{self, LOG_PAGE_BYTES};

/// For the state of all open transactions, so that every start can load it. It bounds the kept
/// records too.
pub const PREPARED_BYTES_MAX: usize = 256 << 20;
/// The same for their number. Each is a file at a start.
pub const TRANSACTIONS_MAX: usize = 1 << 16;

#[derive(Default)]
pub struct Prepares {
    /// Stretches of log, by position. They do not overlap, and each is in `open` or in `ended`.
    kept: BTreeMap<Lsn, Vec<u8>>,
    open: HashMap<u32, Open>,
    /// A checkpoint reads a record until Postgres has marked its transaction as ended. That is
    /// only after the commit is saved, and the WAL does not show it. In the order of their ends.
    ended: VecDeque<Lsn>,
    open_bytes: usize,
    ended_bytes: usize,
}

struct Open {
    /// `None` if an earlier compute prepared it, so that Postgres has it in a file.
    position: Option<Lsn>,
    bytes: usize,
}

impl Prepares {
    /// Counts a transaction that was open at the start.
    pub fn inherit(&mut self, xid: u32, bytes: usize) {
        self.begin(xid, Open { position: None, bytes });
    }

    /// What counts towards [`PREPARED_BYTES_MAX`].
    pub fn open_bytes(&self) -> usize {
        self.open_bytes
    }

    pub fn keep(&mut self, xid: u32, position: Lsn, log: &[u8]) -> Result<()> {
        if self.open_bytes + log.len() > PREPARED_BYTES_MAX || self.open.len() >= TRANSACTIONS_MAX {
            return Err(Error::invalid(format_args!(
                "prepared transactions hold more than {} MiB of state, or are over {TRANSACTIONS_MAX}",
                PREPARED_BYTES_MAX >> 20
            )));
        }
        self.begin(xid, Open { position: Some(position), bytes: log.len() });
        self.kept.insert(position, log.to_vec());
        while (self.open_bytes + self.ended_bytes > PREPARED_BYTES_MAX
            || self.kept.len() > TRANSACTIONS_MAX)
            && let Some(oldest) = self.ended.pop_front()
        {
            self.ended_bytes -= self.kept.remove(&oldest).map_or(0, |log| log.len());
        }
        Ok(())
    }

    pub fn end(&mut self, xid: u32) {
        let Some(Open { position, bytes }) = self.open.remove(&xid) else { return };
        self.open_bytes -= bytes;
        if let Some(position) = position {
            self.ended.push_back(position);
            self.ended_bytes += bytes;
        }
    }

    /// After an error between its `PREPARE` record and the end of that command, Postgres logs a plain
    /// abort, and yet lets the transaction be committed later. Storage cannot hold both outcomes.
    pub fn check_plain_end(&self, xid: u32) -> Result<()> {
        if self.open.contains_key(&xid) {
            return Err(Error::invalid(format_args!(
                "Postgres failed after it had prepared transaction {xid}, which stays prepared"
            )));
        }
        Ok(())
    }

    /// A start would neither find nor count one that `xl_running_xacts` leaves out. Postgres lists
    /// them all, as it hands out no id between making that list and logging it.
    pub fn check_running(&self, listed: impl Iterator<Item = u32>) -> Result<()> {
        let listed = HashSet::<u32>::from_iter(listed);
        match self.open.keys().find(|xid| !listed.contains(xid)) {
            Some(xid) => Err(Error::damaged(format_args!(
                "prepared transaction {xid} is not listed as running"
            ))),
            None => Ok(()),
        }
    }

    /// A checkpoint has dealt with each transaction that was prepared by its `redo` point, as
    /// `CheckPointTwoPhase` does, so no later one reads those.
    pub fn note_checkpoint(&mut self, redo: Lsn) {
        self.ended.retain(|position| {
            let bytes = self.kept[position].len();
            let is_needed = *position + bytes as u64 > redo;
            if !is_needed {
                self.kept.remove(position);
                self.ended_bytes -= bytes;
            }
            is_needed
        });
    }

    fn begin(&mut self, xid: u32, open: Open) {
        self.end(xid);
        self.open_bytes += open.bytes;
        self.open.insert(xid, open);
    }

    /// Fills `buffer` with the log at `position`: page headers, kept records, and zeros.
    pub fn read(&self, version: PostgresVersion, position: Lsn, buffer: &mut [u8]) {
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

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: usize = 1 << 20;

    /// Each transaction's record lies in a stretch of 64 MiB of its own.
    fn position(xid: u32) -> Lsn {
        Lsn((u64::from(xid) << 26) + 100)
    }

    fn prepare(prepares: &mut Prepares, xid: u32, bytes: usize) -> Result<()> {
        prepares.keep(xid, position(xid), &vec![7; bytes])
    }

    fn is_readable(prepares: &Prepares, xid: u32) -> bool {
        let mut byte = [0];
        prepares.read(PostgresVersion::V15, position(xid), &mut byte);
        byte == [7]
    }

    #[test]
    fn an_ended_transaction_is_read_back_until_a_checkpoint_has_passed_it() {
        let mut prepares = Prepares::default();
        (1..=6).for_each(|xid| prepare(&mut prepares, xid, MIB).unwrap());
        (2..=6).for_each(|xid| prepares.end(xid));
        assert!((1..=6).all(|xid| is_readable(&prepares, xid)));
        prepares.note_checkpoint(position(3) + MIB as u64);
        assert_eq!(
            Vec::from_iter((1..=6).filter(|&xid| is_readable(&prepares, xid))),
            [1, 4, 5, 6]
        );
    }

    #[test]
    fn small_transactions_are_limited_by_their_number() {
        let mut prepares = Prepares::default();
        for xid in 0..200_000 {
            prepare(&mut prepares, xid, 1).unwrap();
            prepares.end(xid);
        }
        assert!(!is_readable(&prepares, 0) && is_readable(&prepares, 199_999));
        assert!((200_000..400_000).any(|xid| prepare(&mut prepares, xid, 1).is_err()));
    }

    #[test]
    fn inherited_state_counts_towards_the_limit_and_ended_state_gives_way() {
        let mut prepares = Prepares::default();
        prepares.inherit(1, PREPARED_BYTES_MAX - 2 * MIB);
        assert!(prepare(&mut prepares, 2, 3 * MIB).is_err());
        for xid in 2..=4 {
            prepare(&mut prepares, xid, MIB).unwrap();
            prepares.end(xid);
        }
        assert_eq!([2, 3, 4].map(|xid| is_readable(&prepares, xid)), [false, true, true]);
        prepares.end(1);
        prepare(&mut prepares, 5, 3 * MIB).unwrap();
    }
}
