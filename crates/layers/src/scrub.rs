//! Checks that what a manifest lists is in object storage and intact. No cache is consulted.

use std::collections::HashSet;
use std::sync::Arc;

use futures::{StreamExt, stream};
use silt_base::{Context, Error, ErrorKind, ImageId, Lsn, Result};
use silt_objects::Objects;
use tokio_util::task::AbortOnDropHandle;

use crate::TimelineName;
use crate::format::{Block, LayerId, Manifest};
use crate::image::image_manifest;
use crate::storage::{Home, Layer};
use crate::store::Shared;

/// Each check holds a layer in memory.
const LAYERS_AT_ONCE: usize = 8;

/// What a scrub read, and what was wrong with it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Scrub {
    /// The intact layers, and their size.
    pub layers: u64,
    pub bytes: u64,
    pub problems: Vec<String>,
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

/// Within a `store`, each check takes a merge turn, which bounds the memory of all scrubs together.
pub(crate) async fn scrub_newest(
    objects: &Objects,
    home: Home,
    store: Option<&Arc<Shared>>,
) -> Result<Scrub> {
    let (mut scrub, mut checked, mut intact) = (Scrub::default(), None, HashSet::new());
    // The owner may be replacing layers, so a problem counts only if the manifest is still newest.
    while checked.is_none() || !scrub.problems.is_empty() {
        match home.newest_manifest(objects, checked).await {
            Ok(Some((name, manifest))) => {
                checked = Some(name);
                scrub = check(objects, home, manifest, &mut intact, store).await?;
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
    store: Option<&Arc<Shared>>,
) -> Result<Scrub> {
    let mut scrub = Scrub { reaches: manifest.position, ..Scrub::default() };
    let mut layers = Vec::from_iter(manifest.runs.into_iter().flat_map(|run| run.layers));
    let unchecked = layers.iter().filter(|record| !intact.contains(&record.id));
    let unchecked = Vec::from_iter(unchecked.map(|record| Layer::stored(home, record.clone())));
    let start = |layer: Arc<Layer>| {
        let (objects, store) = (objects.clone(), store.cloned());
        let check = async move {
            let _turn = match (store, home) {
                (Some(store), Home::Timeline(name)) => {
                    Some(store.merge_turns.take(name.tenant).await)
                }
                _ => None,
            };
            check_layer(&objects, &layer).await.map(|()| layer.record.id)
        };
        AbortOnDropHandle::new(tokio::spawn(check))
    };
    let mut checks = stream::iter(unchecked).map(start).buffered(LAYERS_AT_ONCE);
    while let Some(outcome) = checks.next().await {
        match outcome.map_err(Error::internal)? {
            Ok(id) => drop(intact.insert(id)),
            Err(error) => scrub.note(error)?,
        }
    }
    layers.retain(|record| intact.contains(&record.id));
    scrub.layers = layers.len() as u64;
    scrub.bytes = layers.iter().map(|record| record.bytes()).sum();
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
