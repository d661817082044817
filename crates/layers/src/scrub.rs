//! Checks that what a manifest lists is in object storage and intact. No cache is consulted.

use std::collections::HashSet;

use silt_base::{Context, Error, ErrorKind, ImageId, KeyRange, Lsn, Result};
use silt_objects::Objects;

use crate::TimelineName;
use crate::format::{Block, LayerId, Manifest};
use crate::image::image_manifest;
use crate::storage::{Home, Layer};

const RANGES_MAX: usize = 1000;

/// What a scrub read, and what was wrong with it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Scrub {
    /// The intact layers, and their size.
    pub layers: u64,
    pub bytes: u64,
    pub problems: Vec<String>,
    /// The keys of which a version is lost. Reads that need no such version are not affected.
    pub unreadable: Vec<KeyRange>,
    /// The position of the first manifest that was checked, or zero if there was none.
    pub reaches: Lsn,
}

impl Scrub {
    /// Records damage. An outage says nothing about the data, so it fails the scrub instead.
    fn note(&mut self, error: Error) -> Result<()> {
        if error.is_retryable() {
            return Err(error);
        }
        self.problems.push(error.to_string());
        Ok(())
    }
}

pub async fn scrub_image(objects: &Objects, id: ImageId) -> Result<Scrub> {
    let mut scrub = Scrub::default();
    match image_manifest(objects, id).await {
        Ok(manifest) => {
            return check(objects, Home::Image(id), manifest, &mut HashSet::new()).await;
        }
        Err(error) => scrub.note(error)?,
    }
    Ok(scrub)
}

/// Checks the newest manifest of one shard, without its ancestors. Having none is no fault.
pub async fn scrub_timeline(objects: &Objects, name: TimelineName) -> Result<Scrub> {
    let home = Home::Timeline(name);
    let (mut scrub, mut checked, mut intact) = (Scrub::default(), None, HashSet::new());
    // The owner may be replacing layers, so a problem counts only if the manifest is still newest.
    while checked.is_none() || !scrub.problems.is_empty() {
        match home.newest_manifest(objects, checked).await {
            Ok(Some((name, manifest))) => {
                checked = Some(name);
                scrub = check(objects, home, manifest, &mut intact).await?;
            }
            Ok(None) => break,
            Err(error) => return scrub.note(error).map(|()| scrub),
        }
    }
    Ok(scrub)
}

async fn check(
    objects: &Objects,
    home: Home,
    manifest: Manifest,
    intact: &mut HashSet<LayerId>,
) -> Result<Scrub> {
    let mut scrub = Scrub { reaches: manifest.position, ..Scrub::default() };
    for record in manifest.runs.into_iter().flat_map(|run| run.layers) {
        let layer = Layer::stored(home, record);
        if !intact.contains(&layer.record.id)
            && let Err(error) = check_layer(objects, &layer).await
        {
            scrub.note(error)?;
            scrub.unreadable.extend(unreadable_keys(objects, &layer).await);
            scrub.unreadable.truncate(RANGES_MAX);
            continue;
        }
        intact.insert(layer.record.id);
        scrub.layers += 1;
        scrub.bytes += layer.record.bytes();
    }
    Ok(scrub)
}

async fn check_layer(objects: &Objects, layer: &Layer) -> Result<()> {
    let (bytes, directory) = match layer.read_whole(objects).await {
        Err(error) if error.kind() == ErrorKind::NotFound => {
            return Err(Error::damaged(format_args!("{layer} is missing")));
        }
        result => result?,
    };
    for extent in directory.blocks.iter().map(|block| block.extent) {
        Block::decode(&bytes[extent.offset as usize..][..extent.length as usize]).context(layer)?;
        tokio::task::consume_budget().await;
    }
    Ok(())
}

/// The keys of a damaged layer's bad blocks. Without its directory, it may have held any in its bounds.
async fn unreadable_keys(objects: &Objects, layer: &Layer) -> Vec<KeyRange> {
    let read = layer.read(objects, 0..layer.record.bytes());
    let Ok((bytes, directory)) = tokio::try_join!(read, layer.read_directory(objects)) else {
        return vec![layer.record.first..=layer.record.last];
    };
    let mut numbers: Vec<std::ops::Range<u32>> = Vec::new();
    for (number, block) in directory.blocks.iter().enumerate() {
        let extent = block.extent;
        if extent.verify(&bytes[extent.offset as usize..][..extent.length as usize]).is_err() {
            let lost = directory.numbers_in_block(number);
            match numbers.last_mut() {
                Some(last) if last.end >= lost.start => last.end = lost.end,
                _ => numbers.push(lost),
            }
        }
    }
    numbers.into_iter().map(|it| directory.key(it.start)..=directory.key(it.end - 1)).collect()
}
