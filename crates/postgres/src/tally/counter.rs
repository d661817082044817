//! Follows the WAL record by record, and keeps each transaction's changes until it ends.

use std::collections::{BTreeSet, HashMap};

use silt_base::{Lsn, PostgresVersion, Result};

use super::classes::{ClassChange, Classes};
use super::{Changes, Counts, HeldLocks, Oid, Relation, Tally, add_all, now};
use crate::catalog::mapped_files;
use crate::reader::Reader;
use crate::slru::Outcome;
use crate::wal::Boundary;
use crate::wal::effect::{Effect, FileEffect, TransactionEffect};
use crate::wal::frame::Framer;
use crate::wal::operation::{heap, heap2, standby, xlog};
use crate::wal::record::{Manager, Record};

/// Bounds the memory of a counter, and the length of an encoded tally.
const ENTRIES_MAX: usize = 400_000;
const REPORTED_MAX: usize = 50_000;
/// `XLH_DELETE_IS_SUPER`: an `INSERT ... ON CONFLICT` takes its own row back.
const DELETE_WITHDRAWS: u8 = 1 << 3;
const DELETE_FLAGS_AT: usize = 7;
/// The library logs this just before a vacuum commits, if that has locked its table.
const VACUUM_MARK: &[u8] = b"vacuum";

/// The latest time, in microseconds since 2000, at which the WAL is known not to have passed an LSN.
/// A lock's record has no time, and may leave Postgres only with its transaction's commit.
pub type StatementClock = Box<dyn Fn(Lsn) -> Option<i64> + Send + Sync>;

/// Invariant: `entries` is the number of `open` transactions and of the entries of those.
pub struct Counter {
    version: PostgresVersion,
    tally: Tally,
    classes: Classes,
    /// Subtransactions too.
    open: HashMap<u32, Open, foldhash::fast::RandomState>,
    entries: usize,
    clock: Option<StatementClock>,
    /// The latest time in a commit or an abort so far.
    last_ending: i64,
    /// The end of the last commit, `PREPARE` or `ROLLBACK PREPARED`.
    last_effect: Lsn,
}

#[derive(Clone, Default)]
struct Open {
    changes: Changes,
    locks: HeldLocks,
    /// Nobody else can wait for these.
    created: BTreeSet<Oid>,
    /// The database that it creates.
    copy: Option<u32>,
    /// It has shortened a file, or has the library's [`VACUUM_MARK`].
    is_tidying: bool,
    is_prepared: bool,
}

impl Open {
    fn entries(&self) -> usize {
        1 + self.changes.len() + self.locks.len() + self.created.len()
    }

    fn absorb(&mut self, part: Self) {
        add_all(&mut self.changes, part.changes);
        for (oid, since) in part.locks {
            self.locks.entry(oid).and_modify(|it| *it = since.min(*it)).or_insert(since);
        }
        self.created.extend(part.created);
        self.copy = self.copy.or(part.copy);
        self.is_tidying |= part.is_tidying;
    }

    /// Those of its locks for which others may have to wait.
    fn felt_locks(&self) -> HeldLocks {
        // A vacuum locks a table only to cut off its empty end, and gives way to whoever waits.
        let is_vacuum = self.is_tidying && self.changes.is_empty();
        let felt = self.locks.iter().filter(|(oid, _)| !is_vacuum && !self.created.contains(oid));
        felt.map(|(oid, since)| (*oid, *since)).collect()
    }
}

impl Counter {
    /// For WAL from `start` on, where no transaction is open but prepared ones.
    pub(crate) fn new<'a>(
        version: PostgresVersion,
        start: Lsn,
        relation_maps: impl Iterator<Item = (u32, &'a [u8])>,
    ) -> Self {
        Self {
            version,
            tally: Tally::at(start),
            classes: Classes::new(start, relation_maps),
            open: HashMap::default(),
            entries: 0,
            clock: None,
            last_ending: 0,
            last_effect: start,
        }
    }

    /// Without one, locks are counted but not timed.
    #[must_use]
    pub fn with_clock(self, clock: StatementClock) -> Self {
        Self { clock: Some(clock), ..self }
    }

    /// The tally up to `end`, unless a later commit has been counted. The locks of open transactions
    /// count as held until now, unless those are prepared.
    pub fn tally(&self, end: Lsn) -> Option<Tally> {
        if end < self.last_effect {
            return None;
        }
        let mut tally = Tally { end, ..self.tally.clone() };
        for (xid, open) in &self.open {
            if open.is_prepared {
                tally.prepared.insert(*xid, open.changes.clone());
                tally.annex.prepared_locks.insert(*xid, open.felt_locks());
            } else {
                tally.add_locks(open.felt_locks(), now());
            }
        }
        Some(tally)
    }

    /// Takes saved WAL from one record's end, `after`, to another's, but nothing beyond `until`.
    pub fn follow(&mut self, wal: &[u8], after: Lsn, until: Lsn) -> Result<()> {
        let (mut framer, mut end) = (Framer::new(self.version), after);
        while let Some(frame) = framer
            .frame(&wal[end.since(after) as usize..], end, None)
            .map_err(|flaw| flaw.error)?
            .filter(|frame| frame.boundary.end <= until)
        {
            let record = Record::decode_intact(self.version, frame.record)?;
            self.note(&record, &Effect::decode(&record)?, frame.boundary);
            end = frame.boundary.end;
        }
        Ok(())
    }

    /// Takes the next record. One that is malformed is passed over.
    pub(crate) fn note(&mut self, record: &Record, effect: &Effect, place: Boundary) {
        if self.tally.has_overflowed {
            return;
        }
        match (record.manager, effect) {
            (Manager::Heap | Manager::Heap2, _) => _ = self.note_heap(record, place.end),
            (Manager::Standby, _) if record.operation == standby::LOCK => {
                _ = self.note_locks(record, place.last_start);
            }
            (Manager::Xlog, _) if record.operation == xlog::IMAGE => {
                record.block(0).inspect(|it| self.classes.note_image(record.xid, it.page.relation));
            }
            (Manager::Xlog, _)
                if (record.operation, record.main) == (xlog::NOTHING, VACUUM_MARK) =>
            {
                self.note_tidying(record.xid);
            }
            (_, Effect::Files(effect)) => self.note_files(record.xid, effect),
            (_, Effect::Transactions(effect)) => self.note_transactions(effect, place.end),
            _ => return,
        }
        self.tally.has_overflowed = self.entries + self.classes.entries() > ENTRIES_MAX
            || self.tally.entries() > REPORTED_MAX;
    }

    fn change_open(&mut self, xid: u32, change: impl FnOnce(&mut Open)) {
        let entries = &mut self.entries;
        let open = self.open.entry(xid).or_insert_with(|| {
            *entries += 1;
            Open::default()
        });
        let before = open.entries();
        change(open);
        *entries += open.entries() - before;
    }

    fn count(&mut self, xid: u32, relation: Relation, change: impl FnOnce(&mut Counts)) {
        self.change_open(xid, |open| change(open.changes.entry(relation).or_default()));
    }

    fn note_tidying(&mut self, xid: u32) {
        self.open.entry(xid).and_modify(|open| open.is_tidying = true);
    }

    fn note_files(&mut self, xid: u32, effect: &FileEffect) {
        self.classes.note_file_effect(xid, effect);
        match *effect {
            FileEffect::Truncate(_) => self.note_tidying(xid),
            // It moves to another tablespace.
            FileEffect::CopyDatabase { from, to } if from.id == to.id => {}
            FileEffect::CreateDatabase(to) | FileEffect::CopyDatabase { to, .. } => {
                self.change_open(xid, |open| open.copy = Some(to.id));
            }
            // A copy's first map is read where that commits.
            FileEffect::RelationMap(database, map)
                if self.open.get(&xid).is_none_or(|it| it.copy.is_none()) =>
            {
                let files = mapped_files(map).map(|(_, number)| (database.id, number));
                self.tally.annex.mapped_files.extend(files);
            }
            _ => {}
        }
    }

    fn note_heap(&mut self, record: &Record, end: Lsn) -> Option<()> {
        let (page, xid) = (record.block(0)?.page, record.xid);
        let (file, is_pg_class) = (page.relation, self.classes.is_pg_class(page.relation));
        let (mut counts, mut is_withdrawn, mut change) = (Counts::default(), false, None);
        match (record.manager, record.operation & heap::MASK) {
            (Manager::Heap, heap::INSERT) => {
                counts.inserted = 1;
                if is_pg_class {
                    change = self.classes.note_insert(record, file, page.block);
                }
            }
            (Manager::Heap, heap::UPDATE | heap::HOT_UPDATE) => {
                counts.updated = 1;
                if is_pg_class {
                    change = self.classes.note_update(record, file, page.block, end);
                }
            }
            (Manager::Heap, heap::DELETE) => {
                is_withdrawn = record.main.get(DELETE_FLAGS_AT)? & DELETE_WITHDRAWS != 0;
                counts.deleted = (!is_withdrawn).into();
                if is_pg_class {
                    self.classes.note_delete(xid);
                }
            }
            (Manager::Heap2, heap2::INSERT_MANY) => {
                counts.inserted = Reader::new(record.main).skip(2).ok()?.u16().ok()?.into();
            }
            _ => return None,
        }
        match change {
            Some(ClassChange::Created(oid, class)) => {
                self.change_open(xid, |open| _ = open.created.insert(oid));
                self.tally.created.insert(oid, class);
            }
            Some(ClassChange::Rewrite(table)) => self.count(xid, table, |it| it.rewrites += 1),
            Some(ClassChange::Truncation(it)) => self.count(xid, it, |it| it.truncations += 1),
            None => {}
        }
        self.count(xid, self.classes.owner(file, xid)?, |sum| {
            *sum += counts;
            sum.inserted = sum.inserted.saturating_sub(is_withdrawn.into());
        });
        Some(())
    }

    /// `xl_standby_locks`. Postgres also repeats the locks that are held, in records of no transaction.
    fn note_locks(&mut self, record: &Record, start: Lsn) -> Option<()> {
        let locks = Reader::new(record.main).counted::<12>().ok()?;
        let [lock] = locks else { return None };
        let mut lock = Reader::new(lock);
        let xid = lock.u32().ok().filter(|xid| *xid == record.xid)?;
        let oid = Oid { database: lock.u32().ok()?, relation: lock.u32().ok()? };
        let since = self.clock.as_ref().and_then(|clock| clock(start));
        // One statement can take locks in several transactions, as `VACUUM FULL` does.
        let since = since.map(|it| it.max(self.last_ending));
        self.change_open(xid, |open| _ = open.locks.entry(oid).or_insert(since));
        Some(())
    }

    fn note_transactions(&mut self, effect: &TransactionEffect, end: Lsn) {
        match effect {
            TransactionEffect::End(ending) => {
                let is_inherited = ending.was_prepared && !self.open.contains_key(&ending.xid);
                let ended = self.take(ending.xids());
                self.tally.add_locks(ended.felt_locks(), ending.time);
                let endings = &mut self.tally.annex.prepared_endings;
                endings.extend(is_inherited.then_some((ending.xid, ending.time)));
                ending.dropped().for_each(|file| self.classes.forget_file(file));
                self.last_ending = self.last_ending.max(ending.time);
                if ending.outcome == Outcome::Committed {
                    add_all(&mut self.tally.committed, ended.changes);
                    self.tally.annex.copies.extend(ended.copy.map(|database| (database, end)));
                    self.tally.committed_prepared.extend(is_inherited.then_some(ending.xid));
                }
                if ending.outcome == Outcome::Committed || ending.was_prepared {
                    self.last_effect = end;
                }
            }
            TransactionEffect::Prepare { xid, subtransactions, .. } => {
                let parts = subtransactions.iter().copied().map(u32::from_le_bytes);
                let whole = self.take(parts.chain([*xid]));
                self.change_open(*xid, |open| *open = Open { is_prepared: true, ..whole });
                self.last_effect = end;
            }
            _ => {}
        }
    }

    /// Removes these transactions, and joins what they have done.
    fn take(&mut self, xids: impl Iterator<Item = u32>) -> Open {
        let mut whole = Open::default();
        for xid in xids {
            self.classes.forget_transaction(xid);
            if let Some(part) = self.open.remove(&xid) {
                self.entries -= part.entries();
                whole.absorb(part);
            }
        }
        whole
    }
}
