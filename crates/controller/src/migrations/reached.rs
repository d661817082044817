//! The versions that upgrades have reached, as empty objects. They outlive a catalog that is lost.

use object_store::ObjectStoreExt;
use object_store::path::Path;
use silt_base::{ClusterVersion, Result};
use silt_objects::{Objects, classify};

const FOLDER: &str = "cluster-versions";

/// Only for a version that the catalog has: nothing takes this back.
pub(super) async fn record(objects: &Objects, version: ClusterVersion) -> Result<()> {
    let path = Path::from(FOLDER).join(version.to_string());
    objects.put(&path, "".into()).await.map(drop).map_err(classify)
}

pub async fn newest(objects: &Objects) -> Result<Option<ClusterVersion>> {
    let paths = silt_objects::list(objects, &FOLDER.into()).await?;
    Ok(paths.iter().filter_map(|path| path.filename()?.parse().ok()).max().map(ClusterVersion))
}
