//! Whether a start has the unlogged relations that the last clean stop saved.
//!
//! They count for as long as no unlogged relation has changed, and they go all together, so that no
//! table is out of step with its index. A crash of the timeline's own writer takes them too.

use silt_base::{Lsn, Result};

use super::Snapshot;
use crate::key::{self, Database};
use crate::state::SinceStop;
use crate::wal::effect::StopRecord;
use crate::{RelationFile, Store};

impl Snapshot {
    /// Whether a start here has unlogged relations that a clean stop has saved.
    pub fn has_unlogged_data(&self) -> bool {
        self.unlogged_epoch.is_some()
    }

    /// Whether a stop has ever saved an unlogged relation, or a change to one has been logged.
    pub fn has_had_unlogged_data(&self) -> bool {
        self.stop.is_some()
    }

    /// Whether an unlogged relation has changed, and no stop or start has followed.
    pub fn has_unsaved_unlogged_change(&self) -> bool {
        self.since_stop() == Some(SinceStop::Changed)
    }

    /// Takes this for the head of the timeline that begins at `start`, and its writer for gone. Unless
    /// that writer's last record is the marker of a clean stop, it has crashed.
    pub fn end_writer(&mut self, start: Lsn) {
        if self.position() > start && self.since_stop().is_some() {
            self.unlogged_epoch = None;
        }
    }

    /// Has the compute that starts here log its first change to an unlogged relation, if the cluster's
    /// version `is_allowed` to store that, or has stored it before.
    pub fn log_unlogged_changes(&mut self, is_allowed: bool) {
        self.logs_unlogged_changes = is_allowed || self.since_stop().is_some();
    }

    /// What [`Self::log_unlogged_changes`] has decided.
    pub fn logs_unlogged_changes(&self) -> bool {
        self.logs_unlogged_changes
    }

    /// What that compute must log before its first checkpoint.
    pub(super) fn start_record(&self) -> Option<StopRecord> {
        let since = self.stop.filter(|_| self.logs_unlogged_changes)?.since;
        match self.unlogged_epoch {
            // The checkpoint voids them, so no fork gets an index that still awaits its repair.
            Some(_) if self.doubted_epoch().is_some() => None,
            Some(epoch) => since.is_none().then_some(StopRecord::Resumed { epoch }),
            None => (since != Some(SinceStop::Emptied)).then_some(StopRecord::Emptied),
        }
    }

    pub(super) fn since_stop(&self) -> Option<SinceStop> {
        self.stop?.since
    }

    /// Whether a start here empties an unlogged relation that may have had rows. It may read the sizes
    /// of all relations.
    pub async fn loses_unlogged_rows(&self, store: &impl Store) -> Result<bool> {
        let were_empty = self.since_stop() == Some(SinceStop::Emptied);
        Ok(!were_empty && !self.reset_relations(store, 1).await?.is_empty())
    }

    /// At least `wanted` of those relations, if there are so many.
    async fn reset_relations(
        &self,
        store: &impl Store,
        wanted: usize,
    ) -> Result<Vec<RelationFile>> {
        let keys = self.skeleton.iter().map(|(key, _)| *key);
        let databases = keys.filter(|key| key.kind == key::DATABASE && !self.has_unlogged_data());
        let mut reset = Vec::new();
        for database in Vec::from_iter(databases.map(Database::of_key)) {
            let (directory, mut next) = (database.path(self.control.version), Some(0));
            while let Some(first) = next.filter(|_| reset.len() < wanted) {
                let listing =
                    self.list(store, self.position(), &directory, first..=u32::MAX).await?;
                let files = listing.files.iter().filter(|file| file.is_reset);
                reset.extend(files.map(|file| database.relation(file.first.object)));
                next = listing.next_number;
            }
        }
        Ok(reset)
    }
}
