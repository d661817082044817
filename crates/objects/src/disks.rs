//! An empty object for each disk that an acceptor has had. None is ever deleted.
//!
//! They go back with a restore of the whole cluster, and not with the loss of its catalog.

use object_store::ObjectStoreExt;
use object_store::path::Path;
use silt_base::{ErrorKind, Member, Result};

use crate::{Objects, classify, make_durable};

fn path_of(disk: Member) -> Path {
    Path::from(format!("acceptor-disks/{}.{}", disk.node, disk.incarnation))
}

pub async fn enrol(objects: &Objects, disk: Member) -> Result<()> {
    objects.put(&path_of(disk), "".into()).await.map(drop).map_err(classify)
}

/// If so, its object is durable.
pub async fn is_enrolled(objects: &Objects, disk: Member) -> Result<bool> {
    match make_durable(objects, &path_of(disk)).await {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(false),
        found => found.map(|()| true),
    }
}
