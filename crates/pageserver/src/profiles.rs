//! Keeps compute hosts' read profiles in object storage, to which hosts have no keys.
//!
//! A profile is a hint, which a page server never decodes. So any host may replace it at any time.

use bytes::Bytes;
use object_store::ObjectStoreExt;
use object_store::path::Path;
use silt_base::{Error, ErrorKind, Result};
use silt_objects::{classify, read_profile_prefix};
use silt_wire::protocol::pages::PROFILE_BYTES_MAX;

use crate::access::Target;
use crate::open_timelines::OpenTimelines;

pub(crate) async fn load(timelines: &OpenTimelines, target: &Target) -> Result<Option<Bytes>> {
    match timelines.pool().objects.get(&path(target)).await.map_err(classify) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        Ok(found) if found.meta.size > PROFILE_BYTES_MAX as u64 => Ok(None),
        found => found?.bytes().await.map(Some).map_err(classify),
    }
}

pub(crate) async fn store(timelines: &OpenTimelines, target: &Target, bytes: Bytes) -> Result<()> {
    if bytes.len() > PROFILE_BYTES_MAX {
        return Err(Error::invalid(format_args!(
            "a profile has at most {PROFILE_BYTES_MAX} bytes"
        )));
    }
    // A timeline is closed before its objects are deleted, and must not get another afterwards.
    let resident = timelines.find(target, &target.lineage().timeline);
    let tenant = resident.ok_or_else(|| Error::busy("the timeline is not open"))?.tenant.clone();
    let too_many = |_| Error::busy("the tenant has too much background work waiting");
    let _place = tenant.chores.try_acquire().map_err(too_many)?;
    timelines.pool().objects.put(&path(target), bytes.into()).await.map(drop).map_err(classify)
}

fn path(target: &Target) -> Path {
    read_profile_prefix(target.lineage().tenant, target.lineage().timeline.id).join("keys")
}
