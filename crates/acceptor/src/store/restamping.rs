//! An append is stamped before it is written. If its sync is slow, it is stored again with a true stamp.

use std::collections::BTreeMap;
use std::time::Instant;

use silt_base::{Lsn, Result};
use silt_consensus::Record;
use silt_consensus::dates::Arrival;

use super::entry::Entry;
use super::{Committer, LogId, Now, Task};

impl Committer {
    /// Tasks that stamp the appends of the last batch with the present time. That batch must not be
    /// answered yet, since no stamp may be later than its acknowledgement.
    pub fn restamp_last_batch(&self, now: Instant) -> Result<Vec<(LogId, Task)>> {
        let saved = self.store.clock.arrival(Now::read());
        let mut tasks = Vec::new();
        for (id, first) in self.starts_of_appends()? {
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

    fn starts_of_appends(&self) -> Result<BTreeMap<LogId, Lsn>> {
        let mut starts = BTreeMap::<LogId, Lsn>::new();
        for entry in self.batch.entries(self.batch_start) {
            if let Entry::Append { id, record: Record::Append { start, .. }, .. } =
                Entry::decode(entry?.1)?
            {
                starts.entry(id).and_modify(|first| *first = start.min(*first)).or_insert(start);
            }
        }
        Ok(starts)
    }
}
