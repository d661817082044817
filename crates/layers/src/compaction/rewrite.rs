//! Writes the run that replaces others, or one key range of it.

use std::sync::Arc;

use silt_base::{Lsn, Result};
use tokio::sync::OwnedMutexGuard;

use crate::background::{Turn, blocking};
use crate::erasures::Erasure;
use crate::format::{NewLayer, RunWriter, Span};
use crate::metrics::METRICS;
use crate::sorted_run::SortedRun;
use crate::storage::Layer;
use crate::timeline::{Core, Uploads};
use crate::version::Entry;

/// Neighbouring runs, oldest first, that nothing else will replace. Never empty.
pub struct Claimed {
    pub runs: Vec<Arc<SortedRun>>,
    pub _claims: Vec<OwnedMutexGuard<()>>,
}

impl Claimed {
    /// Puts `replacement` where these runs are in `list`. Returns false if they are there no more.
    pub fn replace(
        &self,
        list: &mut Vec<Arc<SortedRun>>,
        replacement: impl IntoIterator<Item = Arc<SortedRun>>,
    ) -> bool {
        let are_these = |window: &[Arc<SortedRun>]| {
            window.iter().zip(&self.runs).all(|(one, other)| Arc::ptr_eq(one, other))
        };
        let first = list.windows(self.runs.len()).position(are_these);
        first.map(|first| list.splice(first..first + self.runs.len(), replacement)).is_some()
    }

    /// The positions that the runs cover.
    pub fn span(&self) -> Span {
        Span { after: self.runs[0].after, upto: self.complete_upto() }
    }

    /// Up to here, a read finds nothing in the runs after these.
    pub fn complete_upto(&self) -> Lsn {
        self.runs[self.runs.len() - 1].complete_upto
    }

    pub fn holds_upto(&self) -> Lsn {
        self.runs.iter().map(|run| run.holds_upto).fold(Lsn::ZERO, Lsn::max)
    }
}

pub enum Destination<'a> {
    Spill(&'a mut Vec<Arc<Layer>>),
    Objects(&'a mut Uploads),
}

pub struct Output<'a> {
    core: &'a Arc<Core>,
    destination: Destination<'a>,
    writer: RunWriter,
    /// Whether the new layers are few enough to be put in the caches.
    is_hot: bool,
    turn: Option<Turn>,
}

impl<'a> Output<'a> {
    pub async fn new(
        core: &'a Arc<Core>,
        input: &[Arc<SortedRun>],
        erasures: Vec<Erasure>,
        destination: Destination<'a>,
    ) -> Self {
        let bytes: u64 = input.iter().map(|run| run.bytes).sum();
        Self {
            turn: Some(destination.take_turn(core).await),
            core,
            destination,
            writer: RunWriter::new(
                core.shared.tuning,
                core.shared.cluster_version(),
                core.shard(),
                erasures,
            ),
            // A larger merge would empty the disk cache.
            is_hot: bytes <= core.shared.cache.chunks.unpinned_bytes() / 4,
        }
    }

    pub async fn push(&mut self, entry: &Entry) -> Result<()> {
        while let Some(layer) = self.writer.cut_before(entry) {
            Box::pin(self.destination.store(self.core, layer, self.is_hot)).await?;
            // Flushes share the local turns, and must not wait for more than a layer.
            if matches!(self.destination, Destination::Spill(_)) {
                self.without_turn(async {}).await;
            }
        }
        self.writer.push(entry);
        Ok(())
    }

    /// Gives the turn back while it waits for `work`, which may need one, and then queues again.
    pub async fn without_turn<T>(&mut self, work: impl Future<Output = T>) -> T {
        self.turn = None;
        let outcome = work.await;
        self.turn = Some(self.destination.take_turn(self.core).await);
        outcome
    }

    pub async fn finish(mut self) -> Result<()> {
        for layer in self.writer.finish() {
            let _turn = match self.turn.take() {
                Some(turn) => turn,
                None => self.destination.take_turn(self.core).await,
            };
            self.destination.store(self.core, layer, self.is_hot).await?;
        }
        Ok(())
    }
}

impl Destination<'_> {
    async fn take_turn(&self, core: &Core) -> Turn {
        match self {
            Self::Spill(_) => core.shared.local_turns.take(core.tenant()).await,
            Self::Objects(_) => core.shared.merge_turns.take(core.tenant()).await,
        }
    }

    async fn store(&mut self, core: &Arc<Core>, layer: NewLayer, is_hot: bool) -> Result<()> {
        METRICS.rewritten_bytes.inc_by(layer.record.bytes());
        match self {
            Self::Spill(layers) => {
                let core = core.clone();
                layers.push(blocking(move || core.spill(layer)).await?);
                Ok(())
            }
            Self::Objects(uploads) => {
                if is_hot {
                    core.shared.cache.keep_directory(core.home, &layer);
                }
                uploads.put(layer.record, layer.bytes, is_hot).await
            }
        }
    }
}
