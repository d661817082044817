//! Writes an image's layers again without the keys that are erased, where those are a fifth of one.
//!
//! A small table shares its layer with others, and the keys between two tables are never erased.
//! So [bounds alone](super::free_image) free only the middle of a large table.

use std::collections::HashMap;
use std::sync::Arc;

use futures::{StreamExt, stream};
use silt_base::{ErrorKind, KeySet, Result, Shard};

use super::cursor::{DIRECTORIES_AT_ONCE, Merged};
use super::gain::{is_worthwhile, share_of};
use crate::Owner;
use crate::format::{LayerId, LayerRecord, NewLayer, OwnerEpoch, RunWriter};
use crate::metrics::METRICS;
use crate::sorted_run::SortedRun;
use crate::storage::Layer;
use crate::timeline::{Core, Snapshot};

/// For layers of an image, what takes their place.
pub type Replacements = HashMap<LayerId, Vec<LayerRecord>>;

impl Owner {
    /// Rewrites at most a section's worth of the image's `snapshot`, under `owner_epoch`. A damaged
    /// layer stays as it is.
    pub(super) async fn thin_image(
        &self,
        (image, snapshot): (&Arc<Core>, &Snapshot),
        erased: &Arc<KeySet>,
        owner_epoch: OwnerEpoch,
    ) -> Result<Replacements> {
        let shared = &self.core.shared;
        let layers =
            snapshot.stored.iter().flat_map(|run| run.layers.iter().map(move |it| (run, it)));
        let touched = layers.filter(|(_, layer)| erased.overlaps(&layer.record.keys()));
        let shares = Vec::from_iter(touched.map(|(run, layer)| async move {
            let alone = run.with_only(layer.clone());
            (share_of(image, &alone, layer, erased).await, alone)
        }));
        let mut shares = stream::iter(shares).buffered(DIRECTORIES_AT_ONCE);
        let (mut due, mut replacements) = (Vec::new(), Replacements::new());
        loop {
            let next = shares.next().await;
            let is_last = next.is_none();
            if let Some((share, alone)) = next
                && unless_damaged(share)?.is_some_and(|it| is_worthwhile(it, alone.raw_bytes()))
            {
                let turn = (shared.clone(), self.core.tenant());
                let copy = copy_without(image.clone(), alone, erased.clone(), owner_epoch);
                due.push(async move {
                    let _turn = turn.0.merge_turns.take(turn.1).await;
                    unless_damaged(copy.await)
                });
            }
            if is_last || due.len() >= shared.tuning.section_layers {
                let copies = shared.threads.run_all(shared.merge_turns.share(), due.drain(..));
                replacements.extend(copies.await?.into_iter().flatten().flatten());
                if is_last || !replacements.is_empty() {
                    return Ok(replacements);
                }
            }
        }
    }
}

/// `alone` has one layer. `None` if that has no erased key after all.
async fn copy_without(
    image: Arc<Core>,
    alone: Arc<SortedRun>,
    erased: Arc<KeySet>,
    owner_epoch: OwnerEpoch,
) -> Result<Option<(LayerId, Vec<LayerRecord>)>> {
    let (shared, runs) = (&image.shared, std::slice::from_ref(&alone));
    let mut writer =
        RunWriter::new(shared.tuning, shared.cluster_version(), Shard::WHOLE, Vec::new());
    let (mut entries, mut layers, mut gains) = (Merged::open(&image, runs).await?, vec![], false);
    while let Some(entry) = entries.next().await? {
        if erased.contains(entry.key) {
            gains = true;
            continue;
        }
        layers.extend(std::iter::from_fn(|| writer.cut_before(&entry)));
        writer.push(&entry);
    }
    if !gains {
        return Ok(None);
    }
    let mut records = Vec::new();
    for NewLayer { record, bytes, .. } in layers.into_iter().chain(writer.finish()) {
        let layer = Layer::stored(image.home, LayerRecord { owner_epoch, ..record });
        layer.put(&shared.objects, bytes).await?;
        METRICS.rewritten_bytes.inc_by(layer.record.bytes());
        records.push(layer.record.clone());
    }
    Ok(Some((alone.layers[0].record.id, records)))
}

fn unless_damaged<T>(outcome: Result<T>) -> Result<Option<T>> {
    match outcome {
        Err(error) if error.kind() == ErrorKind::Damaged => Ok(None),
        outcome => outcome.map(Some),
    }
}
