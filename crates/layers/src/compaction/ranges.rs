//! Cuts a rewrite into key ranges that can be done side by side.

use std::sync::Arc;

use silt_base::{Key, KeyRange};

use crate::erasures::{Erasure, predecessor};
use crate::format::LayerRecord;
use crate::sorted_run::SortedRun;

/// Cuts `keys` into ascending ranges in each of which `runs` store about `bytes`.
///
/// A cut is at the end of a layer, so a range may be off by a layer of each run.
pub fn split(runs: &[Arc<SortedRun>], keys: KeyRange, bytes: u64) -> Vec<KeyRange> {
    let layers = runs.iter().flat_map(|run| run.layers_in(keys.clone()));
    let mut ends = Vec::from_iter(layers.map(|layer| (layer.record.last, layer.record.bytes())));
    ends.sort_unstable();
    ends.pop();
    let (mut ranges, mut first, mut gathered) = (Vec::new(), *keys.start(), 0);
    for (last, size) in ends {
        gathered += size;
        if gathered >= bytes && (first..*keys.end()).contains(&last) {
            ranges.push(first..=last);
            (first, gathered) = (last.successor().expect("the range has a later key"), 0);
        }
    }
    ranges.push(first..=*keys.end());
    ranges
}

/// Sums over the layers that end in `keys`, so that each counts for one range.
pub fn weigh(runs: &[Arc<SortedRun>], keys: &KeyRange, size: impl Fn(&LayerRecord) -> u64) -> u64 {
    let layers = runs.iter().flat_map(|run| run.layers_in(keys.clone()));
    layers.filter(|layer| layer.record.last <= *keys.end()).map(|layer| size(&layer.record)).sum()
}

/// The ranges that `taken` leave out. Those must ascend, and share no key.
pub fn gaps(taken: impl Iterator<Item = KeyRange>) -> Vec<KeyRange> {
    let (mut gaps, mut next) = (Vec::new(), Some(Key::MIN));
    for keys in taken {
        gaps.extend(next.zip(predecessor(*keys.start())).map(|(first, last)| first..=last));
        next = keys.end().successor();
    }
    gaps.extend(next.map(|first| first..=Key::MAX));
    gaps.retain(|gap| !gap.is_empty());
    gaps
}

/// The parts of `erasures` that lie in `keys`.
pub fn clip(erasures: &[Erasure], keys: &KeyRange) -> Vec<Erasure> {
    let clipped = erasures.iter().map(|erasure| Erasure {
        first: erasure.first.max(*keys.start()),
        last: erasure.last.min(*keys.end()),
        ..*erasure
    });
    clipped.filter(|erasure| erasure.first <= erasure.last).collect()
}
