//! Tells from a manifest what a folder of layers holds, which spares a listing of them all.

use object_store::path::Path;
use silt_base::{Result, Shard};
use silt_objects::Objects;

use crate::TimelineName;
use crate::storage::Home;

/// The count and the bytes of the layers in `folder` that the manifest beside it lists. `None` if it is
/// no shard's or image's folder of layers, or has no manifest.
pub async fn listed_layers(objects: &Objects, folder: &Path) -> Result<Option<(u64, u64)>> {
    let Some(home) = home_of(folder) else { return Ok(None) };
    let Some((_, manifest)) = home.newest_manifest(objects, None).await? else { return Ok(None) };
    let layers = manifest.runs.iter().flat_map(|run| &run.layers);
    Ok(Some(layers.fold((0, 0), |(count, bytes), it| (count + 1, bytes + it.bytes()))))
}

fn home_of(folder: &Path) -> Option<Home> {
    match Vec::from_iter(folder.as_ref().split('/'))[..] {
        ["images", image, "layers"] => Some(Home::Image(image.parse().ok()?)),
        ["tenants", tenant, timeline, shard, "layers"] => {
            let (number, count) = shard.split_once("-of-")?;
            let shard = Shard { number: number.parse().ok()?, count: count.parse().ok()? };
            let (tenant, timeline) = (tenant.parse().ok()?, timeline.parse().ok()?);
            Some(Home::Timeline(TimelineName { tenant, timeline, shard }))
        }
        _ => None,
    }
}
