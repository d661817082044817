//! Counts what a fork's transactions do as their WAL passes, since acceptors keep that only for minutes.

use silt_base::Lsn;
use silt_postgres::tally::{Counter, Tally};

use super::Wal;

impl Wal {
    /// Call it before Postgres writes.
    pub fn count_with(&self, counter: Counter) {
        let control = self.control.clone();
        let clock = Box::new(move |lsn: Lsn| control.stamps.time_before(lsn.0));
        self.validator.lock().counter = Some(counter.with_clock(clock));
    }

    pub fn is_counted(&self) -> bool {
        self.validator.lock().counter.is_some()
    }

    /// Up to `end`, or else of all that Postgres has written. `None` if a commit after `end` is counted.
    pub fn tally(&self, end: Option<Lsn>) -> Option<Tally> {
        let validator = self.validator.lock();
        validator.counter.as_ref()?.tally(end.unwrap_or(validator.end()))
    }
}
