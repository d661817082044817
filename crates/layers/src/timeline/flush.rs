//! Turns memtables into runs on the local disk. It never needs object storage or an owner.

use std::sync::Arc;

use silt_base::Result;

use super::Core;
use crate::background::blocking;
use crate::format::{NewLayer, RunWriter};
use crate::memtable::Memtable;
use crate::run::Run;
use crate::storage::Layer;

impl Core {
    /// Flushes all that is ingested.
    pub async fn flush(self: &Arc<Self>) -> Result<()> {
        self.freeze().await?;
        self.flush_frozen().await
    }

    pub(super) async fn freeze(self: &Arc<Self>) -> Result<()> {
        let _appending = self.appending.lock().await;
        let memtable = self.snapshot().open.clone();
        self.settle(&memtable).await?;
        self.freeze_settled(&memtable);
        Ok(())
    }

    /// The caller holds `appending`.
    pub(super) fn freeze_settled(&self, memtable: &Arc<Memtable>) {
        let upto = memtable.ingested();
        self.update(|snapshot| {
            if upto > memtable.after && Arc::ptr_eq(&snapshot.open, memtable) {
                snapshot.frozen.push(memtable.clone());
                snapshot.open = Memtable::new(upto, self.shared.unflushed.empty_charge()).into();
            }
        });
    }

    /// Flushes the memtables that are frozen now. One that fails stays, and so do all after it.
    pub(super) async fn flush_frozen(self: &Arc<Self>) -> Result<()> {
        let _flushing = self.flushing.lock().await;
        let frozen = self.snapshot().frozen.clone();
        for memtable in frozen {
            let _turn = self.shared.local_turns.take(self.tenant()).await;
            let (core, source) = (self.clone(), memtable.clone());
            let run = blocking(move || core.write_run(&source)).await?;
            self.update(|snapshot| {
                if snapshot.frozen.first().is_some_and(|first| Arc::ptr_eq(first, &memtable)) {
                    snapshot.frozen.remove(0);
                    snapshot.spilled.push(run);
                }
            });
        }
        Ok(())
    }

    /// Blocks its thread.
    fn write_run(&self, memtable: &Memtable) -> Result<Arc<Run>> {
        let contents = memtable.contents.read();
        let mut writer =
            RunWriter::new(self.shared.tuning, self.shard(), contents.erasures.iter().collect());
        let mut layers = Vec::new();
        for entry in contents.entries() {
            while let Some(layer) = writer.cut_before(&entry) {
                layers.push(self.spill(layer)?);
            }
            writer.push(&entry);
        }
        for layer in writer.finish() {
            layers.push(self.spill(layer)?);
        }
        Ok(Run::new(memtable.after, contents.ingested, layers))
    }

    /// Blocks its thread.
    pub fn spill(&self, layer: NewLayer) -> Result<Arc<Layer>> {
        let spilled = self.shared.spill.write(self.home, &layer)?;
        self.shared.cache.keep_directory(self.home, layer.record.id, layer.directory);
        Ok(spilled)
    }
}
