//! Ingests one record whose changes do not fit in memory, such as the copy of a database.

use std::sync::Arc;

use silt_base::{Change, Error, Lsn, Result};

use super::Core;
use crate::background::blocking;
use crate::memtable::Memtable;
use crate::run::Run;

/// The changes so far of the record that follows a timeline's ingested position. They gather on the
/// local disk, unseen by reads, and dropping the draft drops them. After an error, start afresh.
pub struct Draft {
    core: Arc<Core>,
    position: Lsn,
    memtable: Arc<Memtable>,
    runs: Vec<Arc<Run>>,
}

impl Draft {
    pub(super) fn new(core: Arc<Core>, after: Lsn, position: Lsn) -> Self {
        let memtable = Memtable::new(after, core.shared.unflushed.empty_charge()).into();
        Self { core, position, memtable, runs: Vec::new() }
    }

    pub async fn add(&mut self, changes: &[Change]) -> Result<()> {
        let tuning = self.core.shared.tuning;
        {
            let mut contents = self.memtable.contents.write();
            for change in changes.iter().filter(|change| self.core.concerns(change)) {
                contents.insert(self.position, change, tuning.chain_max);
            }
            contents.recharge();
        }
        if self.memtable.weight() >= tuning.memtable_bytes as u64 {
            self.spill().await?;
        }
        Ok(())
    }

    /// Makes the whole record visible at once. `Conflict` if the timeline has moved meanwhile.
    pub async fn commit(mut self) -> Result<()> {
        self.spill().await?;
        let Self { core, position, memtable, runs } = self;
        let (shared, after) = (core.shared.clone(), memtable.after);
        let work = async move {
            let run = Run::new(after, position, core.merge_locally(runs).await?);
            core.flush().await?;
            let _appending = core.appending.lock().await;
            core.update(|snapshot| {
                let is_flushed = snapshot.frozen.is_empty() && snapshot.open.after == after;
                if position <= after
                    || !is_flushed
                    || snapshot.open.contents.read().written != after
                {
                    return Err(Error::conflict(format_args!("{} is not at {after}", core.home)));
                }
                snapshot.spilled.push(run);
                snapshot.open =
                    Memtable::new(position, core.shared.unflushed.empty_charge()).into();
                Ok(())
            })?;
            core.request_upkeep();
            Ok(())
        };
        shared.threads.run(work).await
    }

    async fn spill(&mut self) -> Result<()> {
        let (core, memtable) = (self.core.clone(), self.memtable.clone());
        let _turn = self.core.shared.local_turns.take(core.tenant()).await;
        self.runs.push(blocking(move || core.write_run(&memtable)).await?);
        let charge = self.core.shared.unflushed.empty_charge();
        self.memtable = Memtable::new(self.memtable.after, charge).into();
        Ok(())
    }
}
