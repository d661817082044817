//! An append is stamped before it is written. If its sync is slow, it is stored again with a true stamp.
//! If its process ended meanwhile, it is stored again with none.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Instant;

use silt_base::{Lsn, Result};
use silt_consensus::Record;
use silt_consensus::dates::Arrival;

use super::entry::Entry;
use super::{Committer, LogId, Now, Tables, Task};
use crate::journal::{Journal, Segments};

/// The timeline and the start of each append of a batch.
type Appends = Vec<(LogId, Lsn)>;

/// Opens the journal into `tables`. Also returns the appends whose sync is not known to have ended.
pub(super) fn replay(
    segments: &Arc<Segments>,
    tables: &mut Tables,
    now: Instant,
) -> Result<(Journal, Appends)> {
    let mut appends = Vec::new();
    let journal = Journal::open(segments.clone(), tables.summary.position, |span, bytes| {
        let entry = Entry::decode(bytes)?;
        appends.extend(append_in(&entry).map(|append| (span.start, append)));
        tables.apply(entry, span, now)
    })?;
    appends.retain(|(address, _)| journal.unfinished.is_some_and(|batch| batch <= *address));
    Ok((journal, appends.into_iter().map(|(_, append)| append).collect()))
}

impl Committer {
    /// Tasks that stamp the appends of the last batch with the present time. That batch must not be
    /// answered yet, since no stamp may be later than its acknowledgement.
    pub fn restamp_last_batch(&self, now: Instant) -> Result<Vec<(LogId, Task)>> {
        let (saved, mut appends) = (self.store.clock.arrival(Now::read()), Vec::new());
        for entry in self.batch.entries(self.batch_start) {
            appends.extend(append_in(&Entry::decode(entry?.1)?));
        }
        self.rewrites(appends, saved, now)
    }

    pub(super) fn forget_stamps(&mut self, appends: Appends, now: Instant) -> Result<()> {
        self.commit(self.rewrites(appends, Arrival::Unknown, now)?, now).map(drop)
    }

    fn rewrites(
        &self,
        appends: Appends,
        saved: Arrival,
        now: Instant,
    ) -> Result<Vec<(LogId, Task)>> {
        let (mut starts, mut tasks) = (BTreeMap::<LogId, Lsn>::new(), Vec::new());
        for (id, start) in appends {
            starts.entry(id).and_modify(|first| *first = start.min(*first)).or_insert(start);
        }
        for (id, first) in starts {
            let (status, reading) =
                self.store.locate(id, usize::MAX, now, |it| first.max(it.trimmed)..it.end)?;
            // Damaged log has no stamps.
            let (false, Ok(bytes)) = (reading.is_empty(), reading.read()) else { continue };
            let mut stamps = reading.stamps();
            for stamp in stamps.iter_mut().filter(|it| it.arrival != Arrival::Unknown) {
                stamp.arrival = saved;
            }
            let (term, start) = (status.history.term(), reading.range().start);
            tasks.push((id, Task::Rewrite { term, start, bytes, stamps }));
        }
        Ok(tasks)
    }
}

fn append_in(entry: &Entry) -> Option<(LogId, Lsn)> {
    match *entry {
        Entry::Append { id, record: Record::Append { start, .. }, .. } => Some((id, start)),
        _ => None,
    }
}
