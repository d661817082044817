//! The unit of ingest.

use silt_base::{Change, Error, Lsn, Result, Value};

/// The changes of consecutive records of a timeline's log.
#[derive(Clone, Debug)]
pub struct Batch {
    from: Lsn,
    end: Lsn,
    changes: Vec<(Lsn, Change)>,
}

impl Batch {
    /// Starts a batch of the records that come after `from`.
    pub fn new(from: Lsn) -> Self {
        Self { from, end: from, changes: Vec::new() }
    }

    /// An empty batch that continues this one, with room for as many changes.
    #[must_use]
    pub fn successor(&self) -> Self {
        Self { from: self.end, end: self.end, changes: Vec::with_capacity(self.len()) }
    }

    /// Adds one change of the record at `at`. Records are added in the order of the log.
    pub fn push(&mut self, at: Lsn, change: Change) {
        self.changes.push((at, change));
        self.advance(at);
    }

    /// Adds the record at `at`, which may change nothing.
    pub fn extend(&mut self, at: Lsn, changes: impl IntoIterator<Item = Change>) {
        self.changes.extend(changes.into_iter().map(|change| (at, change)));
        self.advance(at);
    }

    /// Says that the batch holds every record up to `to`.
    pub fn advance(&mut self, to: Lsn) {
        self.end = self.end.max(to);
    }

    pub fn end(&self) -> Lsn {
        self.end
    }

    /// The number of changes.
    pub fn len(&self) -> usize {
        self.changes.len()
    }

    pub fn is_empty(&self) -> bool {
        self.changes.is_empty()
    }

    pub(crate) fn value_bytes(&self) -> usize {
        let size = |(_, change): &(Lsn, Change)| match change {
            Change::Write(_, Value::Image(it) | Value::Seed(it) | Value::Delta(it)) => it.len(),
            Change::Erase(_) => 0,
        };
        self.changes.iter().map(size).sum()
    }

    /// The changes that a timeline lacks if it holds the log up to `held`.
    pub(crate) fn changes_after(&self, held: Lsn) -> Result<&[(Lsn, Change)]> {
        if self.from > held {
            return Err(Error::conflict(format_args!(
                "a batch continues from {}, but the log is ingested only up to {held}",
                self.from
            )));
        }
        let starts_early = self.changes.first().is_some_and(|(at, _)| *at <= self.from);
        if starts_early || !self.changes.is_sorted_by_key(|(at, _)| *at) {
            return Err(Error::invalid("the records of a batch are out of order"));
        }
        Ok(&self.changes[self.changes.partition_point(|(at, _)| *at <= held)..])
    }
}
