//! Puts what a merge or a cleanup has made of some keys into the oldest of its runs, and takes those
//! keys out of the others.
//!
//! So each key's versions stay in order from run to run, though the oldest may then hold some beyond
//! where it is complete. A layer that reaches out of those keys is written again without them. All other
//! layers stay as they are.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use silt_base::{KeyRange, KeySet, Result};

use super::cursor::erasures_in;
use super::ranges;
use super::rewrite::{Claimed, Destination};
use crate::Owner;
use crate::format::LayerRecord;
use crate::sorted_run::SortedRun;
use crate::storage::Layer;
use crate::timeline::Uploads;

/// Some keys of a layer that stay in their run, while others of its keys are moved.
#[derive(Clone)]
struct Remainder {
    run_number: usize,
    layer: Arc<Layer>,
    keys: KeyRange,
}

impl Owner {
    /// Has `layers` stand for all that `input` holds of `moved`, which ascend. It changes the snapshot
    /// in one step, or not at all. Unless all keys are moved, the runs must be confirmed.
    pub(super) async fn transfer(
        &self,
        input: &Claimed,
        moved: impl Iterator<Item = KeyRange>,
        layers: Vec<Arc<Layer>>,
    ) -> Result<()> {
        let shared = &self.core.shared;
        let (mut kept, remainders) = sort_out(input, &KeySet::default().union(ranges::gaps(moved)));
        let copy =
            |it: &Remainder| it.clone().copy(self.clone(), input.runs[it.run_number].clone());
        let jobs = Vec::from_iter(remainders.iter().map(copy));
        let copies = shared.threads.run_all(shared.merge_turns.share(), jobs).await?;
        for (remainder, copy) in remainders.iter().zip(&copies) {
            kept[remainder.run_number].extend(copy.layers().iter().map(|it| remainder.resume(it)));
        }
        kept[0].extend(layers);

        // A run that is left empty hands its stretch of positions to the one before.
        let (mut runs, mut upto) = (Vec::new(), input.complete_upto());
        for (number, (run, mut layers)) in input.runs.iter().zip(kept).enumerate().rev() {
            if !layers.is_empty() {
                layers.sort_by_key(|layer| (layer.record.first, layer.record.resumes_at));
                let holds_upto = if number == 0 { input.holds_upto() } else { run.holds_upto };
                let holds_upto = holds_upto.max(upto);
                runs.insert(0, SortedRun::with_bounds(run.after, upto, holds_upto, layers));
                upto = run.after;
            }
        }
        self.update(|snapshot| {
            input.replace(&mut snapshot.stored, runs);
        })
    }
}

/// For each run, the layers that have only keys which are `left`; and what must be kept of the others.
fn sort_out(input: &Claimed, left: &KeySet) -> (Vec<Vec<Arc<Layer>>>, Vec<Remainder>) {
    let (mut whole, mut remainders) = (vec![Vec::new(); input.runs.len()], Vec::new());
    for (run_number, run) in input.runs.iter().enumerate() {
        for layer in &run.layers {
            for keys in left.within(layer.record.keys()) {
                match keys == layer.record.keys() {
                    true => whole[run_number].push(layer.clone()),
                    false => remainders.push(Remainder { run_number, layer: layer.clone(), keys }),
                }
            }
        }
    }
    (whole, remainders)
}

impl Remainder {
    async fn copy(self, owner: Owner, run: Arc<SortedRun>) -> Result<Uploads> {
        let alone = [run.with_only(self.layer)];
        let mut uploads = owner.uploads();
        let copy = async {
            let erasures = erasures_in(&owner.core, &alone, &self.keys).await?;
            owner.core.merge(&alone, self.keys, &erasures, Destination::Objects(&mut uploads)).await
        };
        let outcome = copy.await;
        run.is_damaged.fetch_or(alone[0].is_damaged.load(Relaxed), Relaxed);
        outcome.map(|()| uploads)
    }

    /// If the old layer continued a key of the layer before, so does its `copy`.
    fn resume(&self, copy: &Arc<Layer>) -> Arc<Layer> {
        let LayerRecord { first, resumes_at, .. } = self.layer.record;
        match copy.record.first == first && copy.record.resumes_at < resumes_at {
            true => Layer::stored(copy.home, LayerRecord { resumes_at, ..copy.record.clone() }),
            false => copy.clone(),
        }
    }
}
