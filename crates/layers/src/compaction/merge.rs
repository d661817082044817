//! Merges keep every version, and only reduce the number of runs that a read has to consult.
//!
//! A merge of stored runs keeps the layers that overlap nothing, and rewrites the key ranges between
//! them side by side.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use silt_base::{ErrorKind, Key, KeyRange, Result};

use super::cursor::{Merged, erasures_of};
use super::relink::untouched_layers;
use super::rewrite::{Claimed, Destination, Output};
use super::{plan, ranges};
use crate::erasures::Erasure;
use crate::metrics::METRICS;
use crate::sorted_run::SortedRun;
use crate::timeline::{Core, Uploads};
use crate::{Owner, Tuning};

/// Runs below this fraction of a layer all count as equally small, and such a layer is never kept.
const SMALL_DIVISOR: usize = 16;
const RETRY_PAUSE: Duration = Duration::from_secs(5);

impl Core {
    /// Merges the spilled runs that are due. Any reader may.
    pub async fn merge_spilled(self: &Arc<Self>) -> Result<()> {
        let _publishing = self.publishing.lock().await;
        while let Some(input) = claim_due(&self.snapshot().spilled.clone(), self.shared.tuning) {
            let mut layers = Vec::new();
            let (erasures, to) =
                (erasures_of(self, &input.runs).await?, Destination::Spill(&mut layers));
            self.merge(&input.runs, Key::MIN..=Key::MAX, &erasures, to).await?;
            let (after, upto) = input.span();
            let run = SortedRun::new(after, upto, layers);
            self.update(|snapshot| input.replace(&mut snapshot.spilled, Some(run)));
        }
        Ok(())
    }

    pub(super) async fn merge(
        self: &Arc<Self>,
        runs: &[Arc<SortedRun>],
        keys: KeyRange,
        erasures: &[Erasure],
        to: Destination<'_>,
    ) -> Result<()> {
        let mut output = Output::new(self, runs, ranges::clip(erasures, &keys), to).await;
        let mut merged = Merged::open_range(self, runs, keys, &|_, _| false).await?;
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
        let (shared, runs) = (&self.core.shared, Arc::<[_]>::from(input.runs.as_slice()));
        let erasures = Arc::new(erasures_of(&self.core, &runs).await?);
        let mut layers = untouched_layers(&self.core, &runs, small_bytes(shared.tuning)).await?;
        let relinked_bytes = layers.iter().map(|layer| layer.record.bytes()).sum();
        // About a layer of each run. Less would often leave a range next to nothing.
        let range_bytes = (runs.len() * shared.tuning.layer_bytes) as u64;
        let gaps = ranges::gaps(layers.iter().map(|layer| layer.record.keys()));
        let ranges = gaps.into_iter().flat_map(|gap| ranges::split(&runs, gap, range_bytes));
        let jobs = Vec::from_iter(ranges).into_iter().map(|keys| {
            let (owner, runs, erasures) = (self.clone(), runs.clone(), erasures.clone());
            async move {
                let mut uploads = owner.uploads();
                owner
                    .core
                    .merge(&runs, keys, &erasures, Destination::Objects(&mut uploads))
                    .await?;
                Ok(uploads)
            }
        });
        let uploads = shared.threads.run_all(shared.merge_turns.share(), jobs).await?;
        layers.extend(uploads.iter().flat_map(Uploads::layers).cloned());
        // The sort is stable, so the layers of one key stay in order.
        layers.sort_by_key(|layer| layer.record.first);
        let (after, upto) = input.span();
        let run = (!layers.is_empty()).then(|| SortedRun::new(after, upto, layers));
        self.update(|snapshot| input.replace(&mut snapshot.stored, run))?;
        METRICS.relinked_bytes.inc_by(relinked_bytes);
        drop((uploads, input, runs));
        self.publish().await.map(drop)
    }
}

fn small_bytes(tuning: Tuning) -> u64 {
    (tuning.layer_bytes / SMALL_DIVISOR) as u64
}

/// Claims what is due among the newest runs, back to the first that is taken or damaged.
fn claim_due(runs: &[Arc<SortedRun>], tuning: Tuning) -> Option<Claimed> {
    let sound = runs.iter().rev().take_while(|run| !run.is_damaged.load(Relaxed));
    let mut claims: Vec<_> =
        sound.map_while(|run| run.claim.clone().try_lock_owned().ok()).collect();
    claims.reverse();
    let free = &runs[runs.len() - claims.len()..];
    let sizes: Vec<u64> = free.iter().map(|run| run.bytes).collect();
    let due = plan::due(&sizes, tuning.merge_width, small_bytes(tuning))?;
    Some(Claimed { runs: free[due.clone()].to_vec(), _claims: claims.drain(due).collect() })
}
