//! An image that is written in *pieces*: ranges of keys, side by side and by any number of nodes.
//!
//! A piece is stored once `<image>/pieces/<number>` lists its layers. The first such list stays, so
//! a piece may be sent again. The lists go with the image.

use std::collections::HashSet;

use futures::{StreamExt, TryStreamExt, stream};
use object_store::path::Path;
use object_store::{ObjectStoreExt, PutMode};
use silt_base::{Error, ErrorKind, ImageId, Lsn, Result};
use silt_objects::{Objects, classify, delete_all, image_prefix, list};

use super::{ImageWriter, manifest_of, publish, stash};
use crate::format::{LayerRecord, Manifest};
use crate::storage::Home;

const READS_AT_ONCE: usize = 64;

/// Layers that are in object storage, and that nothing lists yet.
pub struct ImagePiece {
    objects: Objects,
    pub(super) id: ImageId,
    layers: Vec<LayerRecord>,
    /// Those that it shares with the stash.
    taken: Vec<LayerRecord>,
}

impl ImageWriter {
    /// Ends this writer's range of keys.
    pub async fn into_piece(mut self) -> Result<ImagePiece> {
        let (objects, id, taken) = (self.objects.clone(), self.id, std::mem::take(&mut self.taken));
        Ok(ImagePiece { objects, id, layers: self.upload_rest().await?, taken })
    }
}

impl ImagePiece {
    /// Makes this the piece `number`, unless there is one. That must hold the same keys and values.
    pub async fn record(self, number: u32) -> Result<()> {
        let path = piece_path(self.id, number);
        self.list_at(&path).await
    }

    pub(super) async fn list_at(self, path: &Path) -> Result<()> {
        let mut layers = [&self.layers[..], &self.taken].concat();
        layers.sort_by_key(|layer| layer.first);
        let manifest = manifest_of(layers, Lsn::ZERO);
        let payload = manifest.encode(path).into();
        let put = self.objects.put_opts(path, payload, PutMode::Create.into()).await;
        match put.map_err(classify) {
            Err(error) if error.kind() == ErrorKind::Conflict => {
                // The first may be this one, put by a request that was retried.
                let first = read_list(&self.objects, path).await?;
                if first.is_same_as(&manifest) { Ok(()) } else { self.discard().await }
            }
            outcome => outcome.map(drop),
        }
    }

    pub async fn discard(self) -> Result<()> {
        super::delete_layers(&self.objects, self.id, &self.layers).await
    }
}

/// The numbers of the pieces that need not be sent again, ascending.
pub async fn stored_pieces(objects: &Objects, id: ImageId) -> Result<Vec<u32>> {
    let paths = list(objects, &folder(id)).await?;
    let mut numbers = Vec::from_iter(paths.iter().filter_map(|it| it.filename()?.parse().ok()));
    numbers.sort_unstable();
    Ok(numbers)
}

/// Makes the image of the pieces `0..count`, and deletes the stash and what writers that died have
/// left. It may be repeated, until a tenant has the image.
pub async fn join_pieces(objects: &Objects, id: ImageId, count: u32, position: Lsn) -> Result<()> {
    let pieces = stream::iter(0..count)
        .map(|number| async move { read_list(objects, &piece_path(id, number)).await });
    let pieces: Vec<_> = pieces.buffered(READS_AT_ONCE).try_collect().await?;
    if count == 0 || stored_pieces(objects, id).await?.last() >= Some(&count) {
        return Err(Error::invalid(format_args!("the image has more than {count} pieces")));
    }
    let layers = Vec::from_iter(pieces.into_iter().flat_map(|it| it.runs).flat_map(|it| it.layers));
    if !layers.is_sorted_by(|before, after| before.last < after.first) {
        return Err(Error::invalid("the pieces are not in the order of their keys"));
    }
    let used: HashSet<_> = layers.iter().map(|layer| Home::Image(id).layer_path(layer)).collect();
    publish(objects, id, layers, position).await?;

    let mut unused = list(objects, &image_prefix(id).join("layers")).await?;
    unused.retain(|path| !used.contains(path));
    unused.extend(list(objects, &stash::folder(id)).await?);
    delete_all(objects, unused).await
}

pub(super) async fn read_list(objects: &Objects, path: &Path) -> Result<Manifest> {
    let read = async { objects.get(path).await?.bytes().await };
    match read.await.map_err(classify) {
        Err(error) if error.kind() == ErrorKind::NotFound => {
            let number = path.filename().unwrap_or_default();
            Err(Error::invalid(format_args!("piece {number} has not arrived")))
        }
        bytes => Manifest::decode(path, &bytes?),
    }
}

fn folder(id: ImageId) -> Path {
    image_prefix(id).join("pieces")
}

fn piece_path(id: ImageId, number: u32) -> Path {
    folder(id).join(number.to_string())
}
