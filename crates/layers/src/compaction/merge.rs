//! Merges keep every version, and only reduce the number of runs that a read has to consult.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use silt_base::{ErrorKind, Result};

use super::cursor::{Merged, erasures_of};
use super::plan;
use super::rewrite::{Claimed, Destination, Output};
use crate::metrics::METRICS;
use crate::sorted_run::SortedRun;
use crate::timeline::Core;
use crate::{Owner, Tuning};

/// Runs below this fraction of a layer all count as equally small.
const SMALL_RUN_DIVISOR: usize = 16;
const RETRY_PAUSE: Duration = Duration::from_secs(5);

impl Core {
    /// Merges the spilled runs that are due. Any reader may.
    pub async fn merge_spilled(self: &Arc<Self>) -> Result<()> {
        let _publishing = self.publishing.lock().await;
        while let Some(input) = claim_due(&self.snapshot().spilled.clone(), self.shared.tuning) {
            let mut layers = Vec::new();
            self.merge(&input.runs, Destination::Spill(&mut layers)).await?;
            let (after, upto) = input.span();
            let run = SortedRun::new(after, upto, layers);
            self.update(|snapshot| input.replace(&mut snapshot.spilled, Some(run)));
        }
        Ok(())
    }

    async fn merge(self: &Arc<Self>, runs: &[Arc<SortedRun>], to: Destination<'_>) -> Result<()> {
        let erasures = erasures_of(self, runs).await?;
        let mut output = Output::new(self, runs, erasures, to).await;
        let mut merged = Merged::open(self, runs).await?;
        while let Some(entry) = merged.next().await? {
            output.push(&entry).await?;
        }
        output.finish().await
    }
}

impl Owner {
    /// Starts a merge of stored runs if one is due. Several may run at once, so that a long one
    /// does not hold up those of newer runs.
    pub(crate) fn start_merge(&self) {
        let Ok(snapshot) = self.snapshot() else { return };
        let Some(input) = claim_due(&snapshot.stored, self.core.shared.tuning) else { return };
        let owner = self.clone();
        self.core.shared.threads.spawn(async move {
            let Err(error) = owner.merge_stored(input).await else { return };
            if error.kind() != ErrorKind::Superseded {
                METRICS.background_failures.inc();
                tracing::warn!(%error, "a merge of {} failed", owner.core.home);
                let timeline = Arc::downgrade(&owner.core);
                drop(owner);
                tokio::time::sleep(RETRY_PAUSE).await;
                timeline.upgrade().inspect(Core::request_upkeep);
            }
        });
    }

    async fn merge_stored(&self, input: Claimed) -> Result<()> {
        let mut uploads = self.uploads();
        self.core.merge(&input.runs, Destination::Objects(&mut uploads)).await?;
        let (after, upto) = input.span();
        self.update(|snapshot| input.replace(&mut snapshot.stored, uploads.run(after, upto)))?;
        drop((uploads, input));
        self.publish().await.map(drop)
    }
}

/// Claims what is due among the newest runs, back to the first that is taken or damaged.
fn claim_due(runs: &[Arc<SortedRun>], tuning: Tuning) -> Option<Claimed> {
    let sound = runs.iter().rev().take_while(|run| !run.is_damaged.load(Relaxed));
    let mut claims: Vec<_> =
        sound.map_while(|run| run.claim.clone().try_lock_owned().ok()).collect();
    claims.reverse();
    let free = &runs[runs.len() - claims.len()..];
    let sizes: Vec<u64> = free.iter().map(|run| run.bytes).collect();
    let floor = (tuning.layer_bytes / SMALL_RUN_DIVISOR) as u64;
    let due = plan::due(&sizes, tuning.merge_width, floor)?;
    Some(Claimed { runs: free[due.clone()].to_vec(), _claims: claims.drain(due).collect() })
}
