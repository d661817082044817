//! Checks that what a manifest lists is in object storage and intact. No cache is consulted for that.
//!
//! A timeline's own scrub also finds the premature images that an earlier release stored.

use std::collections::HashMap;
use std::sync::Arc;

use futures::{StreamExt, stream};
use silt_base::{Context, Error, ErrorKind, ImageId, Key, Lsn, Result};
use silt_objects::Objects;
use tokio_util::task::AbortOnDropHandle;

use crate::TimelineName;
use crate::format::{Block, LayerId, Manifest};
use crate::image::image_manifest;
use crate::storage::{Home, Layer};
use crate::timeline::Core;
use crate::version::Kind;

/// Each check holds a layer in memory.
const LAYERS_AT_ONCE: usize = 8;

/// What a scrub read, and what was wrong with it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Scrub {
    /// The intact layers, and their size.
    pub layers: u64,
    pub bytes: u64,
    pub problems: Vec<String>,
    pub premature: Vec<PrematureImages>,
    /// The position of the first manifest that was checked, or zero if there was none.
    pub reaches: Lsn,
}

/// Images that have taken in later records than their own, of keys that differ only in their block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PrematureImages {
    pub first: Key,
    pub count: u64,
    /// Whether the release that stored them gave wrong values for them, and not errors or right ones.
    pub were_misread: bool,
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
    // Opening an image takes its first manifest, even if it has later ones.
    match image_manifest(objects, id).await {
        Ok(_) => scrub_newest(objects, Home::Image(id), None).await,
        Err(error) => scrub.note(error).map(|()| scrub),
    }
}

/// Checks the newest manifest of one shard, without its ancestors. Having none is no fault.
pub async fn scrub_timeline(objects: &Objects, name: TimelineName) -> Result<Scrub> {
    scrub_newest(objects, Home::Timeline(name), None).await
}

/// With the timeline's `core`, each check takes a merge turn, which bounds the memory of all scrubs together.
pub(crate) async fn scrub_newest(
    objects: &Objects,
    home: Home,
    core: Option<&Arc<Core>>,
) -> Result<Scrub> {
    let (mut scrub, mut checked, mut intact) = (Scrub::default(), None, HashMap::new());
    // The owner may be replacing layers, so a problem counts only if the manifest is still newest.
    while checked.is_none() || !scrub.problems.is_empty() {
        match home.newest_manifest(objects, checked).await {
            Ok(Some((name, manifest))) => {
                checked = Some(name);
                scrub = check(objects, home, manifest, &mut intact, core).await?;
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
    intact: &mut HashMap<LayerId, Vec<PrematureImages>>,
    core: Option<&Arc<Core>>,
) -> Result<Scrub> {
    let mut scrub = Scrub { reaches: manifest.position, ..Scrub::default() };
    let mut layers = Vec::from_iter(manifest.runs.into_iter().flat_map(|run| run.layers));
    let unchecked = layers.iter().filter(|record| !intact.contains_key(&record.id));
    let unchecked = Vec::from_iter(unchecked.map(|record| Layer::stored(home, record.clone())));
    let start = |layer: Arc<Layer>| {
        let (objects, core) = (objects.clone(), core.cloned());
        let check = async move {
            let premature = match core {
                Some(core) => core.scrub_layer(&layer, manifest.position).await?,
                None => check_layer(&objects, &layer, |_, _, _| {}).await.map(|()| Vec::new())?,
            };
            Ok((layer.record.id, premature))
        };
        AbortOnDropHandle::new(tokio::spawn(check))
    };
    let mut checks = stream::iter(unchecked).map(start).buffered(LAYERS_AT_ONCE);
    while let Some(outcome) = checks.next().await {
        match outcome.map_err(Error::internal)? {
            Ok((id, premature)) => drop(intact.insert(id, premature)),
            Err(error) => scrub.note(error)?,
        }
    }
    layers.retain(|record| intact.contains_key(&record.id));
    scrub.layers = layers.len() as u64;
    scrub.bytes = layers.iter().map(|record| record.bytes()).sum();
    scrub.premature = sum(layers.iter().flat_map(|record| intact[&record.id].clone()).collect());
    Ok(scrub)
}

impl Core {
    /// Checks a layer of the manifest that `reaches` so far, and returns its premature images.
    async fn scrub_layer(
        self: &Arc<Self>,
        layer: &Layer,
        reaches: Lsn,
    ) -> Result<Vec<PrematureImages>> {
        let mut suspects = Vec::new();
        let suspect = |key, position, image: &[u8]| {
            let stamp = self.shared.replay.stamp(key, image).map(|it| it.position);
            suspects
                .extend(stamp.filter(|it| position < *it && *it <= reaches).map(|it| (key, it)));
        };
        let turn = self.shared.merge_turns.take(self.tenant()).await;
        check_layer(&self.shared.objects, layer, suspect).await?;
        drop(turn);
        if !suspects.is_empty() {
            self.refresh().await?;
        }
        let mut found = Vec::new();
        for (key, stamp) in suspects {
            if let Some(were_misread) = self.examine(key, stamp).await?
                && self.is_present_from(key, stamp).await?
            {
                found.push(PrematureImages { first: key, count: 1, were_misread });
            }
        }
        Ok(sum(found))
    }

    /// Whether `key` has a value at the first kept position from `position` on.
    async fn is_present_from(self: &Arc<Self>, key: Key, position: Lsn) -> Result<bool> {
        let snapshot = self.snapshot();
        let point = snapshot.kept.points.iter().copied().find(|point| *point >= position);
        let first = point.unwrap_or(snapshot.kept.horizon.max(position));
        let is_kept = first != Lsn::MAX && snapshot.last_kept.is_none_or(|last| first <= last);
        Ok(is_kept && self.measure(key, first.min(snapshot.stored_upto)).await?.0.is_some())
    }
}

fn sum(mut found: Vec<PrematureImages>) -> Vec<PrematureImages> {
    let group = |it: &PrematureImages| (Key { block: 0, ..it.first }, it.were_misread);
    found.sort_unstable_by_key(|it| (group(it), it.first));
    let sum = |alike: &[PrematureImages]| PrematureImages {
        count: alike.iter().map(|it| it.count).sum(),
        ..alike[0]
    };
    found.chunk_by(|one, next| group(one) == group(next)).map(sum).collect()
}

/// Shows each image in the layer to `visit`, with its key and position.
async fn check_layer(
    objects: &Objects,
    layer: &Layer,
    mut visit: impl FnMut(Key, Lsn, &[u8]),
) -> Result<()> {
    let (bytes, directory) = match layer.read_whole(objects).await {
        Err(error) if error.kind() == ErrorKind::NotFound => {
            return Err(Error::damaged(format_args!("{layer} is missing")));
        }
        result => result?,
    };
    for extent in directory.blocks.iter().map(|block| block.extent) {
        let encoded = &bytes[extent.offset as usize..][..extent.length as usize];
        let block = Block::decode(encoded).context(layer)?;
        for image in block.versions().iter().filter(|version| version.kind == Kind::Image) {
            visit(directory.key(image.key_number), image.position, &block.value(image));
        }
        tokio::task::consume_budget().await;
    }
    Ok(())
}
