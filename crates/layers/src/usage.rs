//! Tells from a manifest how much of a shard is stored for some of its readers.

use std::collections::BTreeSet;

use silt_base::{Key, Lsn, Result};
use silt_objects::Objects;

use crate::TimelineName;
use crate::storage::Home;

/// About how many bytes are stored for `positions`, and for the history window up to the last of
/// them. [`Lsn::MAX`] stands for the head.
///
/// What they share with later readers may be left out: a layer counts only if it has nothing newer
/// than they are, and an old version counts for the last position that reads it.
pub async fn bytes_stored_for(
    objects: &Objects,
    name: TimelineName,
    positions: &BTreeSet<Lsn>,
) -> Result<u64> {
    let newest = Home::Timeline(name).newest_manifest(objects, None).await?;
    let Some(((_, manifest), &reach)) = newest.zip(positions.last()) else { return Ok(0) };
    let layers = || manifest.runs.iter().flat_map(|run| &run.layers);
    let mut bytes: u64 = layers().filter(|it| it.newest <= reach).map(|it| it.bytes()).sum();
    let mut first = Key::MIN;
    for (&last, survey) in &manifest.surveys {
        // What was read at the survey's own end may be read at the head still.
        let is_foreign =
            |point: &Lsn| *point < survey.upto.min(reach) && !positions.contains(point);
        let foreign: u64 = survey.pinned.iter().filter(|it| is_foreign(&it.0)).map(|it| it.1).sum();
        // A survey's sizes are before compression.
        let surveyed = manifest.runs.iter().filter(|run| run.after < survey.upto).flat_map(|run| {
            let skipped = run.layers.partition_point(|it| it.last < first);
            run.layers[skipped..].iter().take_while(|it| it.first <= last)
        });
        let (stored, raw) =
            surveyed.fold((0, 0), |(stored, raw), it| (stored + it.bytes(), raw + it.raw_bytes));
        bytes = bytes.saturating_sub((foreign as f64 * stored as f64 / raw.max(1) as f64) as u64);
        first = last.successor().unwrap_or(Key::MAX);
    }
    Ok(bytes)
}
