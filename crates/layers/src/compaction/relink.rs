//! Finds the layers that a merge can list in its run as they are. In a bulk load that is most.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use silt_base::{Key, Result};

use super::cursor::{DIRECTORIES_AT_ONCE, directory_of};
use crate::erasures::Erasure;
use crate::format::LayerRecord;
use crate::sorted_run::SortedRun;
use crate::storage::Layer;
use crate::timeline::Core;

/// The layers of at least `bytes_min`, from `start` on, between whose bounds no other layer of `runs` has a key or an
/// erasure, in the order of their keys.
pub async fn untouched_layers(
    core: &Core,
    runs: &[Arc<SortedRun>],
    start: Key,
    bytes_min: u64,
) -> Result<Vec<Arc<Layer>>> {
    let layers = || {
        runs.iter().flat_map(|run| run.layers_in(start..=Key::MAX).map(move |layer| (run, layer)))
    };
    let mut candidates = Vec::from_iter(layers().map(|(_, layer)| layer.clone()));
    candidates.retain(|layer| {
        let LayerRecord { first, last, .. } = layer.record;
        let encloses = |other: &Layer| other.record.first < first && last < other.record.last;
        let mut overlapping = runs.iter().flat_map(|run| run.layers_in(first..=last));
        first >= start
            && layer.record.bytes() >= bytes_min
            && overlapping.all(|other| Arc::ptr_eq(other, layer) || encloses(other))
    });
    candidates.sort_unstable_by_key(|layer| layer.record.first);

    // A layer that runs from the end of a table into its index encloses all that is appended later.
    let checks = Vec::from_iter(layers().map(|(run, it)| touched_by(core, run, it, &candidates)));
    let touched = stream::iter(checks).buffered(DIRECTORIES_AT_ONCE).try_concat().await?;
    let mut candidates = Vec::from_iter(candidates.into_iter().map(Some));
    touched.into_iter().for_each(|index| candidates[index] = None);
    Ok(candidates.into_iter().flatten().collect())
}

/// The indexes of the `candidates` that `layer` encloses, and in which it has a key or an erasure.
async fn touched_by(
    core: &Core,
    run: &SortedRun,
    layer: &Layer,
    candidates: &[Arc<Layer>],
) -> Result<Vec<usize>> {
    let begun_by = |key| candidates.partition_point(|candidate| candidate.record.first <= key);
    let mut enclosed = Vec::from_iter(begun_by(layer.record.first)..begun_by(layer.record.last));
    if !enclosed.is_empty() {
        let directory = directory_of(core, run, layer).await?;
        enclosed.retain(|index| {
            let LayerRecord { first, last, .. } = candidates[*index].record;
            let overlaps = |erasure: Erasure| erasure.first <= last && first <= erasure.last;
            !directory.numbers_in(&(first..=last)).is_empty()
                || directory.erasures.iter().any(overlaps)
        });
    }
    Ok(enclosed)
}
