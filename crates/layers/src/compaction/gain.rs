//! Estimates the most that cleanup could free, without reading a block.

use std::sync::Arc;

use silt_base::{KeySet, Lsn, Result};

use super::cursor::{directory_of, erasures_of};
use super::rewrite::Claimed;
use super::thin::Readers;
use crate::format::Survey;
use crate::sorted_run::SortedRun;
use crate::timeline::Core;

/// In bytes before compression. Garbage has four sources: what the last survey left, what points
/// that are gone were the last to read, what newer versions replace, and what erasures hide.
pub async fn possible_gain(
    core: &Core,
    input: &Claimed,
    readers: &Readers,
    last: &Survey,
) -> Result<u64> {
    let total: u64 = input.runs.iter().map(|run| run.raw_bytes()).sum();
    let (after, upto) = input.span();
    let surveyed = last.garbage + last.pinned.iter().map(|(_, bytes)| bytes).sum::<u64>();
    let is_read = |point: &Lsn| {
        readers.points.binary_search(point).is_ok() || (readers.has_horizon && *point == last.upto)
    };
    let released = last.pinned.iter().filter(|(point, _)| !is_read(point));
    let released: u64 = released.map(|(_, bytes)| bytes).sum();

    // Newer versions replace about their own weight, and are taken to be spread evenly.
    let (from, to) = (last.upto.max(after), readers.reach(upto));
    let share = to.since(from) as f64 / upto.since(from).max(1) as f64;
    let replaced = (total.saturating_sub(surveyed) as f64 * share).ceil() as u64;
    Ok(last.garbage + released + replaced + erased_bytes(core, &input.runs, from, to).await?)
}

/// About how much the erasures after `from` and up to `to` cover.
async fn erased_bytes(core: &Core, runs: &[Arc<SortedRun>], from: Lsn, to: Lsn) -> Result<u64> {
    let newer = &runs[runs.partition_point(|run| run.upto <= from)..];
    let erasures = erasures_of(core, newer).await?;
    let new = erasures.into_iter().filter(|it| from < it.position && it.position <= to);
    let erased = KeySet::default().union(new.map(|erasure| erasure.range()));
    let ranges = erased.ranges();
    let mut bytes = 0;
    for run in runs {
        for layer in &run.layers {
            let (first, last) = (layer.record.first, layer.record.last);
            let ranges = &ranges[ranges.partition_point(|range| *range.end() < first)..];
            let ranges = &ranges[..ranges.partition_point(|range| *range.start() <= last)];
            if ranges.is_empty() {
                continue;
            }
            let directory = directory_of(core, run, layer).await?;
            let begun = |number| directory.blocks.partition_point(|it| it.key_number < number);
            let numbers = ranges.iter().map(|range| directory.numbers_in(range));
            let covered: usize = numbers.map(|keys| begun(keys.end) - begun(keys.start)).sum();
            bytes += layer.record.raw_bytes * covered as u64 / directory.blocks.len().max(1) as u64;
        }
    }
    Ok(bytes)
}
