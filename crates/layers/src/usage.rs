//! Tells from a manifest how much of a shard is stored for some of its readers.

use std::collections::BTreeSet;

use futures::{StreamExt, TryStreamExt, stream};
use silt_base::{Context, ErrorKind, Key, Lsn, Result};
use silt_objects::Objects;

use crate::TimelineName;
use crate::format::{Block, Directory, LayerRecord};
use crate::storage::{Home, Layer};

const SAMPLES_MAX: u64 = 1024;
const LAYERS_AT_ONCE: usize = 4;

/// About how many bytes are stored for `positions`, and for the history window up to the last of
/// them. [`Lsn::MAX`] stands for the head. An old version counts for the last position that reads it.
///
/// Where layers hold later versions too, it reads one block for every `sampled_every` bytes.
pub async fn bytes_stored_for(
    objects: &Objects,
    name: TimelineName,
    positions: &BTreeSet<Lsn>,
    sampled_every: u64,
) -> Result<u64> {
    let home = Home::Timeline(name);
    let newest = home.newest_manifest(objects, None).await?;
    let Some(((_, manifest), &reach)) = newest.zip(positions.last()) else { return Ok(0) };
    let layers = manifest.runs.iter().filter(|run| run.after < reach).flat_map(|run| &run.layers);
    let (whole, mixed): (Vec<&LayerRecord>, _) = layers.partition(|it| it.newest <= reach);
    let mut bytes = whole.iter().map(|it| it.bytes()).sum::<u64>()
        + sample(objects, home, &mixed, reach, sampled_every).await?;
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

/// Estimates how much of `layers` lies at or before `reach`, from blocks at even distances.
async fn sample(
    objects: &Objects,
    home: Home,
    layers: &[&LayerRecord],
    reach: Lsn,
    sampled_every: u64,
) -> Result<u64> {
    let total: u64 = layers.iter().map(|it| it.bytes()).sum();
    let step = total / total.div_ceil(sampled_every.max(1)).clamp(1, SAMPLES_MAX);
    let (mut next, mut reads) = (step / 2, Vec::new());
    for &record in layers {
        let offsets = Vec::from_iter((next..record.bytes()).step_by(step as usize));
        next = next + step * offsets.len() as u64 - record.bytes();
        if !offsets.is_empty() {
            let layer = Layer::stored(home, record.clone());
            reads.push(async move {
                match shares_through(objects, &layer, &offsets, reach).await {
                    // A merge may have replaced it. The next estimate reads its successor.
                    Err(error) if error.kind() == ErrorKind::NotFound => Ok(0.0),
                    shares => shares,
                }
            });
        }
    }
    let shares: Vec<_> = stream::iter(reads).buffered(LAYERS_AT_ONCE).try_collect().await?;
    Ok((shares.iter().sum::<f64>() * step as f64) as u64)
}

/// Sums, over the blocks at the ascending `offsets`, the share of each that lies at or before `reach`.
async fn shares_through(
    objects: &Objects,
    layer: &Layer,
    offsets: &[u64],
    reach: Lsn,
) -> Result<f64> {
    let directory = layer.read_verified(objects, layer.record.directory).await?;
    let blocks = Directory::decode(&directory).context(layer)?.blocks;
    let begun_by = |offset: &u64| blocks.partition_point(|it| it.extent.offset <= *offset);
    let mut sum = 0.0;
    for hits in offsets.chunk_by(|one, next| begun_by(one) == begun_by(next)) {
        let Some(start) = blocks[..begun_by(&hits[0])].last() else { continue };
        let block = layer.read_verified(objects, start.extent).await?;
        sum += hits.len() as f64 * Block::decode(&block).context(layer)?.share_through(reach);
    }
    Ok(sum)
}
