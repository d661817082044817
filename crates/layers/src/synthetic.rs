//! The metadata of a large shard without its data, for measuring how long it takes to open.

use silt_base::{Key, Lsn, Result};
use silt_objects::Objects;

use crate::format::{Extent, IndexRecord, LayerId, LayerRecord, Manifest, OwnerEpoch, RunRecord};
use crate::storage::{Home, ManifestName};
use crate::{TimelineName, Tuning};

/// Writes a manifest that lists `bytes` of layers, in runs of the sizes that merging leaves, and
/// returns the number of layers. The layers do not exist, so the timeline opens but cannot be read.
pub async fn synthesize_manifest(
    objects: &Objects,
    name: TimelineName,
    start: Lsn,
    bytes: u64,
) -> Result<usize> {
    let Tuning { layer_bytes, merge_width, .. } = Tuning::default();
    let total = (bytes as usize).div_ceil(layer_bytes);
    let mut manifest = Manifest { start, position: start, ..Manifest::default() };
    let mut left = total;
    while left > 0 {
        let count = merge_width.pow(left.ilog(merge_width));
        let (after, upto) = (manifest.position, manifest.position + (count * layer_bytes) as u64);
        let layers = (0..count as u32).map(|object| layer(name, object, upto, layer_bytes as u64));
        manifest.runs.push(RunRecord { after, upto, layers: layers.collect() });
        manifest.position = upto;
        left -= count;
    }
    Home::Timeline(name).put_manifest(objects, ManifestName::default(), &manifest).await?;
    Ok(total)
}

fn layer(name: TimelineName, object: u32, newest: Lsn, bytes: u64) -> LayerRecord {
    let [block, checksum]: [u32; 2] = rand::random();
    let length = u32::from(rand::random::<u16>());
    LayerRecord {
        id: LayerId::generate(),
        shard: name.shard,
        owner_epoch: OwnerEpoch::default(),
        first: Key { object, block: block / 2, ..Key::MIN },
        last: Key { object, block, ..Key::MIN },
        resumes_at: Lsn::ZERO,
        newest,
        has_erasures: false,
        raw_bytes: bytes + u64::from(block) % bytes,
        directory: Extent { offset: bytes - u64::from(length), length, checksum },
        index: Some(IndexRecord { length: length / 64, checksum: rand::random() }),
    }
}
