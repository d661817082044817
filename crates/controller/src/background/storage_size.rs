//! Measures what a tenant stores, for people to see, with no listing of all objects of a large one.
//!
//! The limit on storage goes by a full listing, which also finds what no manifest lists.

use futures::TryStreamExt;
use object_store::path::Path;
use silt_api::Storage;
use silt_base::{ErrorKind, Result};
use silt_objects::{Objects, classify};

/// A folder is listed up to this many objects, which take one request.
const LISTED_MAX: u64 = 1000;
/// Sorts after every name in a folder.
const PAST_NAMES: &str = "zzzz";

/// Adds the objects under `prefix` to `total`.
pub async fn add_size(objects: &Objects, prefix: &Path, mut total: Storage) -> Result<Storage> {
    let mut listing = objects.list(Some(prefix));
    let (mut folder, mut in_folder) = (None, Storage::default());
    // Only a store that lists by name can pass over the rest of a folder.
    let (mut last, mut is_in_order) = (Path::default(), true);
    while let Some(object) = listing.try_next().await.map_err(classify)? {
        is_in_order &= last < object.location;
        last = object.location;
        if std::mem::replace(&mut folder, last.parent()) != folder {
            total = sum(total, std::mem::take(&mut in_folder));
        }
        in_folder = sum(in_folder, Storage { objects: 1, bytes: object.size });
        if let Some(folder) = folder.as_ref().filter(|_| is_in_order)
            && in_folder.objects == LISTED_MAX
            && let Some(whole) = estimate(objects, folder, in_folder).await?
        {
            in_folder = whole;
            listing = objects.list_with_offset(Some(prefix), &folder.clone().join(PAST_NAMES));
        }
    }
    Ok(sum(total, in_folder))
}

/// `None` if only a listing can tell. `sample` is of the folder's first objects.
async fn estimate(objects: &Objects, folder: &Path, sample: Storage) -> Result<Option<Storage>> {
    if let Some(count) = silt_log_client::count_date_objects(objects, folder).await? {
        return Ok(Some(Storage { objects: count, bytes: count * sample.bytes / sample.objects }));
    }
    let listed = match silt_layers::listed_layers(objects, folder).await {
        Err(error) if error.kind() == ErrorKind::Damaged => None,
        listed => listed?,
    };
    // With fewer than the sample, much of the folder is what no manifest lists.
    let listed = listed.filter(|(count, _)| *count >= sample.objects);
    Ok(listed.map(|(objects, bytes)| Storage { objects, bytes }))
}

fn sum(one: Storage, other: Storage) -> Storage {
    Storage { objects: one.objects + other.objects, bytes: one.bytes + other.bytes }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::time::Duration;

    use object_store::ObjectStoreExt;
    use object_store::memory::InMemory;
    use object_store::throttle::{ThrottleConfig, ThrottledStore};
    use silt_base::{ClusterVersion, ImageId, Key, Lsn};
    use silt_layers::{ImageWriter, Tuning};
    use tokio::time::Instant;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_the_first_layers_of_a_large_folder_are_listed() {
        let (store, image) = (Arc::new(InMemory::new()), ImageId(1));
        let tuning = Tuning { block_bytes: 1, layer_bytes: 1, ..Tuning::default() };
        let mut writer =
            ImageWriter::with_tuning(store.clone(), image, ClusterVersion::CHECKED_STATE, tuning);
        for block in 0..15_000 {
            writer.put(Key { block, ..Key::MIN }, b"page").await.unwrap();
        }
        writer.finish(Lsn(5)).await.unwrap();
        let (plain, prefix): (Objects, _) = (store.clone(), silt_objects::image_prefix(image));
        plain.put(&prefix.clone().join("pieces").join("0"), "list".into()).await.unwrap();
        let all: Vec<_> = plain.list(Some(&prefix)).try_collect().await.unwrap();
        assert!(all.len() > 3000, "{}", all.len());

        // On the paused clock, each name that is listed takes a millisecond.
        let each = Duration::from_millis(1);
        let delays = ThrottleConfig { wait_list_per_entry: each, ..ThrottleConfig::default() };
        let (objects, began): (Objects, _) =
            (Arc::new(ThrottledStore::new(store, delays)), Instant::now());
        let found = add_size(&objects, &prefix, Storage::default()).await.unwrap();
        assert_eq!(found.objects, all.len() as u64);
        assert_eq!(found.bytes, all.iter().map(|it| it.size).sum::<u64>());
        assert!(began.elapsed() < 1010 * each, "{:?}", began.elapsed());
    }
}
