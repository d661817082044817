//! Tells whether a manifest of Silt 0.2, which has no seal, is that of the shard in whose folder it lies.

use futures::TryStreamExt;
use object_store::ObjectStoreExt;
use silt_base::{Error, ErrorKind, Result};
use silt_objects::{Objects, classify};

use super::Home;
use crate::format::{Block, Manifest};

/// More than a block has, unless it holds one very large value.
const FIRST_BLOCK_BYTES_MAX: u64 = 128 << 10;
const LAYERS_EXAMINED_MAX: usize = 8;

impl Home {
    /// A manifest's layers name their shard, and lie in no other timeline's folder. One that never
    /// had a layer says that the shard has no version up to its position, so no layer in the folder
    /// may have one, not even an orphan.
    pub(super) async fn check_place(self, objects: &Objects, manifest: &Manifest) -> Result<()> {
        let (Self::Timeline(name), true) = (self, manifest.is_unsealed) else { return Ok(()) };
        let misplaced =
            || Error::damaged(format_args!("the manifest of {self} is another shard's"));
        let listed = Vec::from_iter(manifest.runs.iter().flat_map(|run| &run.layers));
        if listed.iter().any(|it| it.shard != name.shard) {
            return Err(misplaced());
        }
        for layer in &listed {
            // Some proxies break HEAD.
            match objects.get_range(&self.layer_path(layer), 0..1).await.map_err(classify) {
                Err(error) if error.kind() == ErrorKind::NotFound => {}
                // An object that was cut to nothing has no such range.
                Err(_) if objects.head(&self.layer_path(layer)).await.is_ok() => return Ok(()),
                found => return found.map(drop),
            }
        }
        if let Some(layer) = listed.first() {
            return Err(Error::damaged(format_args!(
                "the manifest of {self} is another timeline's, or all its layers are missing, \
                 such as {}",
                self.layer_path(layer)
            )));
        }
        let was_thinned = !manifest.surveys.is_empty() && manifest.kept.horizon > manifest.start;
        if !manifest.runs.is_empty() || was_thinned || manifest.position == manifest.start {
            return Ok(());
        }
        let listing = objects.list(Some(&self.prefix().join("layers"))).try_collect::<Vec<_>>();
        let layers = listing.await.map_err(classify)?.into_iter().filter(|it| it.size > 0);
        for layer in Vec::from_iter(layers.take(LAYERS_EXAMINED_MAX)) {
            let start =
                objects.get_range(&layer.location, 0..layer.size.min(FIRST_BLOCK_BYTES_MAX));
            let start = match start.await.map_err(classify) {
                Err(error) if error.kind() == ErrorKind::NotFound => continue,
                start => start?,
            };
            if first_block(&start).is_some_and(|it| it.share_through(manifest.position) > 0.0) {
                return Err(misplaced());
            }
        }
        Ok(())
    }
}

/// Only a manifest leads to a layer's directory. Without it, a block is found to end where its LZ4
/// sequences have made as many bytes as its first four say.
fn first_block(layer: &[u8]) -> Option<Block> {
    const OFFSET_BYTES: usize = 2;
    const MATCH_BYTES_MIN: usize = 4;
    let (mut left, mut rest) = lz4_flex::block::uncompressed_size(layer).ok()?;
    loop {
        let token = *rest.split_off_first()?;
        let literals = take_length(token >> 4, &mut rest)?;
        (left, rest) = (left.checked_sub(literals)?, rest.get(literals..)?);
        if left == 0 {
            return Block::decode(&layer[..layer.len() - rest.len()]).ok();
        }
        rest = rest.get(OFFSET_BYTES..)?;
        left = left.checked_sub(MATCH_BYTES_MIN + take_length(token & 0xF, &mut rest)?)?;
    }
}

/// A length in LZ4 goes on in further bytes for as long as each part has its greatest value.
fn take_length(nibble: u8, rest: &mut &[u8]) -> Option<usize> {
    let (mut length, mut goes_on) = (usize::from(nibble), nibble == 0xF);
    while goes_on {
        let part = *rest.split_off_first()?;
        (length, goes_on) = (length + usize::from(part), part == u8::MAX);
    }
    Some(length)
}
