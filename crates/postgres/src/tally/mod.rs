//! Counts what committed transactions did to each table, from the WAL alone.
//!
//! A [`Counter`] follows one stretch of WAL, and gives a [`Tally`]. Tallies of consecutive stretches
//! add up, and [`name_tables`] then looks up the few names that the WAL does not have.

mod classes;
mod counter;
mod names;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::AddAssign;
use std::time::{Duration, SystemTime};

use serde::{Deserialize, Serialize};
use silt_base::{Error, Lsn, Result};

use self::classes::{Class, FileNumber};
pub use self::counter::{Counter, StatementClock};
pub use self::names::{NamedTally, TableName, database_names, name_tables};
use crate::RelationFile;

const FORMAT_WITHOUT_ANNEX: u8 = 1;
const FORMAT: u8 = 2;

/// What the transactions that ended within `start..end` have done.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tally {
    pub start: Lsn,
    pub end: Lsn,
    /// It met more tables or open transactions than it keeps count of, so it lacks some.
    pub has_overflowed: bool,
    committed: Changes,
    locks: BTreeMap<Oid, LockTimes>,
    /// The tables and views that were created, since the catalog may have them no longer.
    created: BTreeMap<Oid, Class>,
    /// By their ids, the prepared transactions that are open at its end.
    prepared: BTreeMap<u32, Changes>,
    /// Those that were prepared before its start, and have committed.
    committed_prepared: BTreeSet<u32>,
    #[serde(skip)]
    annex: Annex,
}

/// The part of a [`Tally`] that is encoded after the rest.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Annex {
    /// For each database that was created, where that committed. No record names its first tables.
    copies: BTreeMap<u32, Lsn>,
    /// The new files of those catalogs whose rows of `pg_class` name none.
    mapped_files: BTreeSet<FileNumber>,
    /// The locks of `prepared`, which outlast a stop. They are not in `locks` yet.
    prepared_locks: BTreeMap<u32, HeldLocks>,
    /// When each transaction that was prepared before its start has committed or rolled back.
    prepared_endings: BTreeMap<u32, i64>,
}

type Changes = BTreeMap<Relation, Counts>;
/// When each was taken, if that is known. All times are in microseconds since 2000.
type HeldLocks = BTreeMap<Oid, Option<i64>>;

/// A relation by its database and its own OID.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
struct Oid {
    database: u32,
    relation: u32,
}

/// Records name files, and a table gets a new file when it is rewritten or truncated. One table can
/// therefore be known in several of these ways.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
enum Relation {
    /// The one that had this file at `at`, where a counter began.
    File {
        at: Lsn,
        database: u32,
        number: u32,
    },
    Oid(Oid),
    /// The one whose row of `pg_class` lay there at `at`. An update logs only the changed bytes.
    Row {
        pg_class: RelationFile,
        block: u32,
        slot: u16,
        at: Lsn,
    },
}

/// What was done to one table.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counts {
    /// Without the rows that a rewrite copies.
    pub inserted: u64,
    pub updated: u64,
    pub deleted: u64,
    pub rewrites: u64,
    pub truncations: u64,
}

/// How long transactions held one table's `ACCESS EXCLUSIVE` lock, whether or not they committed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LockTimes {
    pub count: u64,
    /// How many of those are left out of the times, because the WAL alone does not have them.
    pub untimed: u64,
    pub longest_micros: u64,
    pub total_micros: u64,
}

impl AddAssign for Counts {
    fn add_assign(&mut self, more: Self) {
        self.inserted += more.inserted;
        self.updated += more.updated;
        self.deleted += more.deleted;
        self.rewrites += more.rewrites;
        self.truncations += more.truncations;
    }
}

impl AddAssign for LockTimes {
    fn add_assign(&mut self, more: Self) {
        self.count += more.count;
        self.untimed += more.untimed;
        self.longest_micros = self.longest_micros.max(more.longest_micros);
        self.total_micros = self.total_micros.saturating_add(more.total_micros);
    }
}

fn add_all<K: Ord, V: AddAssign + Default>(
    sums: &mut BTreeMap<K, V>,
    more: impl IntoIterator<Item = (K, V)>,
) {
    more.into_iter().for_each(|(key, value)| *sums.entry(key).or_default() += value);
}

fn now() -> i64 {
    const UNIX_TIME_OF_2000: Duration = Duration::from_secs(946_684_800);
    (SystemTime::UNIX_EPOCH + UNIX_TIME_OF_2000).elapsed().unwrap_or_default().as_micros() as i64
}

impl Tally {
    /// That of no WAL.
    pub fn at(start: Lsn) -> Self {
        Self { start, end: start, ..Self::default() }
    }

    /// Whether nothing was changed or locked.
    pub fn is_empty(&self) -> bool {
        self.committed.is_empty()
            && self.locks.is_empty()
            && self.prepared.is_empty()
            && self.committed_prepared.is_empty()
    }

    /// Whether it has the commit of a prepared transaction, but not what that had done.
    pub fn lacks_prepared_changes(&self) -> bool {
        !self.committed_prepared.is_empty()
    }

    /// For the sum of all tallies: the locks that prepared transactions still hold count until now.
    pub fn count_prepared_locks(&mut self) {
        for held in std::mem::take(&mut self.annex.prepared_locks).into_values() {
            self.add_locks(held, now());
        }
    }

    fn add_locks(&mut self, held: HeldLocks, until: i64) {
        for (oid, since) in held {
            let micros = since.map_or(0, |since| until.saturating_sub(since).max(0) as u64);
            let untimed = since.is_none().into();
            *self.locks.entry(oid).or_default() +=
                LockTimes { count: 1, untimed, longest_micros: micros, total_micros: micros };
        }
    }

    /// How many entries it has that grow with the WAL.
    fn entries(&self) -> usize {
        let Annex { copies, mapped_files, prepared_endings, .. } = &self.annex;
        let tables = self.committed.len() + self.locks.len() + self.created.len();
        tables + copies.len() + mapped_files.len() + prepared_endings.len()
    }

    /// Adds the tally of later WAL. What lies between the two stays uncounted.
    pub fn append(&mut self, later: Self) {
        assert!(self.end <= later.start, "no WAL is counted twice");
        if self.end < later.start {
            // They may have ended in between.
            let locks = self.annex.prepared_locks.values_mut().flat_map(BTreeMap::values_mut);
            locks.for_each(|since| *since = None);
        }
        for xid in later.committed_prepared {
            match self.prepared.remove(&xid) {
                Some(changes) => add_all(&mut self.committed, changes),
                None => _ = self.committed_prepared.insert(xid),
            }
        }
        let Annex { copies, mapped_files, prepared_locks, prepared_endings } = later.annex;
        for (xid, time) in prepared_endings {
            let held = self.annex.prepared_locks.remove(&xid).unwrap_or_default();
            self.add_locks(held, time);
        }
        self.annex.copies.extend(copies);
        self.annex.mapped_files.extend(mapped_files);
        self.annex.prepared_locks.extend(prepared_locks);
        add_all(&mut self.committed, later.committed);
        add_all(&mut self.locks, later.locks);
        self.created.extend(later.created);
        self.prepared.extend(later.prepared);
        self.has_overflowed |= later.has_overflowed;
        self.end = later.end;
    }

    /// Object storage keeps this form.
    pub fn encode(&self) -> Vec<u8> {
        postcard::to_extend(&(self, &self.annex), vec![FORMAT]).expect("a tally is plain data")
    }

    pub fn decode(bytes: &[u8]) -> Result<Self> {
        match bytes {
            [FORMAT_WITHOUT_ANNEX, body @ ..] => postcard::from_bytes(body).map_err(Error::damaged),
            [FORMAT, body @ ..] => {
                let (tally, annex) = postcard::from_bytes(body).map_err(Error::damaged)?;
                Ok(Self { annex, ..tally })
            }
            _ => Err(Error::damaged("a tally is of an unknown format")),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TABLE: Oid = Oid { database: 5, relation: 20_000 };

    /// It ends at 2, where the transaction 7 is prepared, and has had a lock since the time 100.
    fn with_prepared_lock() -> Tally {
        let mut tally = Tally { end: Lsn(2), ..Tally::at(Lsn(1)) };
        tally.prepared.insert(7, Changes::new());
        tally.annex.prepared_locks.insert(7, [(TABLE, Some(100))].into());
        Tally::decode(&tally.encode()).unwrap()
    }

    #[test]
    fn a_prepared_lock_is_timed_to_its_end_unless_uncounted_wal_may_hold_that() {
        let (mut ended, mut ending) = (with_prepared_lock(), Tally::at(Lsn(2)));
        ending.annex.prepared_endings.insert(7, 350);
        ended.append(ending);
        ended.count_prepared_locks();
        let exact = LockTimes { count: 1, untimed: 0, longest_micros: 250, total_micros: 250 };
        assert_eq!(ended.locks[&TABLE], exact);

        let mut unknown = with_prepared_lock();
        unknown.append(Tally::at(Lsn(3)));
        unknown.count_prepared_locks();
        assert_eq!(unknown.locks[&TABLE], LockTimes { count: 1, untimed: 1, ..Default::default() });
    }

    #[test]
    fn the_first_format_is_read() {
        let tally = Tally::decode(&[1, 1, 2, 0, 0, 0, 0, 0, 1, 7]).unwrap();
        assert_eq!((tally.end, tally.committed_prepared), (Lsn(2), [7].into()));
    }
}
