//! Estimates the most that cleanup could free, without reading a block.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use silt_base::{ErrorKind, KeyRange, KeySet, Lsn, Result};

use super::cursor::{DIRECTORIES_AT_ONCE, directory_of, erasures_in};
use super::rewrite::Claimed;
use super::thin::Readers;
use crate::format::Survey;
use crate::sorted_run::SortedRun;
use crate::storage::Layer;
use crate::timeline::Core;

/// History is rewritten once one part in this many is garbage.
const GAIN_DIVISOR: u64 = 5;

pub fn is_worthwhile(gain: u64, total: u64) -> bool {
    gain * GAIN_DIVISOR >= total
}

/// Of the `total` bytes of `keys`, before compression. Garbage has four sources: what the last survey
/// left, what points that are gone were the last to read, what newer versions replace, and what
/// erasures hide.
pub async fn possible_gain(
    core: &Core,
    input: &Claimed,
    keys: &KeyRange,
    total: u64,
    readers: &Readers,
    last: &Survey,
) -> Result<u64> {
    let surveyed = last.garbage + last.pinned.iter().map(|(_, bytes)| bytes).sum::<u64>();
    let is_read = |point: &Lsn| {
        readers.points.binary_search(point).is_ok() || (readers.has_horizon && *point >= last.upto)
    };
    let released = last.pinned.iter().filter(|(point, _)| !is_read(point));
    let released: u64 = released.map(|(_, bytes)| bytes).sum();

    // Newer versions replace about their own weight, and are taken to be spread evenly.
    let (from, to) = (last.upto.max(input.span().after), readers.reach());
    let layers = input.runs.iter().flat_map(|run| &run.layers);
    let end = layers.map(|layer| layer.record.newest).fold(input.complete_upto(), Lsn::max);
    let share = to.since(from) as f64 / end.since(from).max(1) as f64;
    let replaced = (total.saturating_sub(surveyed) as f64 * share).ceil() as u64;
    match erased_bytes(core, &input.runs, keys, from, to).await {
        // Thinning the keys will meet the damage too, and go round it.
        Err(error) if error.kind() == ErrorKind::Damaged => Ok(total),
        erased => Ok(last.garbage + released + replaced + erased?),
    }
}

/// About how much of `keys` the erasures after `from` and up to `to` cover.
async fn erased_bytes(
    core: &Core,
    runs: &[Arc<SortedRun>],
    keys: &KeyRange,
    from: Lsn,
    to: Lsn,
) -> Result<u64> {
    let newer = &runs[runs.iter().take_while(|run| run.holds_upto <= from).count()..];
    let erasures = erasures_in(core, newer, keys).await?;
    let new = erasures.into_iter().filter(|it| from < it.position && it.position <= to);
    let erased = KeySet::default().union(new.map(|erasure| erasure.range()));
    raw_bytes_in(core, runs, &erased).await
}

/// What `runs` hold of `keys` before compression, to within a block at each end of a range.
pub async fn raw_bytes_in(core: &Core, runs: &[Arc<SortedRun>], keys: &KeySet) -> Result<u64> {
    let Some((first, last)) = keys.ranges().first().zip(keys.ranges().last()) else { return Ok(0) };
    let shares = Vec::from_iter(runs.iter().flat_map(|run| {
        run.layers_in(*first.start()..=*last.end()).map(|layer| share_of(core, run, layer, keys))
    }));
    let shares: Vec<_> = stream::iter(shares).buffered(DIRECTORIES_AT_ONCE).try_collect().await?;
    Ok(shares.iter().sum())
}

/// The same for one of `run`'s layers.
pub async fn share_of(core: &Core, run: &SortedRun, layer: &Layer, keys: &KeySet) -> Result<u64> {
    let ranges = Vec::from_iter(keys.within(layer.record.keys()));
    if ranges.is_empty() {
        return Ok(0);
    }
    if ranges == [layer.record.keys()] {
        return Ok(layer.record.raw_bytes);
    }
    let directory = directory_of(core, run, layer).await?;
    let begun = |number| directory.blocks.partition_point(|it| it.key_number < number);
    let numbers = ranges.iter().map(|range| directory.numbers_in(range));
    let covered: usize = numbers.map(|keys| begun(keys.end) - begun(keys.start)).sum();
    Ok(layer.record.raw_bytes * covered as u64 / directory.blocks.len().max(1) as u64)
}
