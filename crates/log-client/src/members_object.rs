//! A membership in object storage: a format byte, a postcard record, an appendix and a [`seal`].
//!
//! Silt 0.2 passes over the last two, and writes neither.

use futures::TryStreamExt;
use object_store::ObjectStoreExt;
use object_store::path::Path;
use silt_base::{Error, Membership, Result, TenantId, TimelineId};
use silt_objects::{Objects, classify, later_members_prefix, seal};

const FORMAT_VERSION: u8 = 1;

pub fn encode(path: &Path, membership: &Membership, appendix: &[u8]) -> Vec<u8> {
    let mut object = postcard::to_extend(membership, vec![FORMAT_VERSION]).expect("plain data");
    object.extend(appendix);
    seal::append(path, object)
}

/// The membership, and the appendix if there is a seal.
pub fn decode<'a>(path: &Path, object: &'a [u8]) -> Result<(Membership, Option<&'a [u8]>)> {
    let parse = |bytes: &'a [u8]| {
        let fields = bytes.strip_prefix(&[FORMAT_VERSION]);
        let parsed = fields.and_then(|it| postcard::take_from_bytes::<Membership>(it).ok());
        parsed.ok_or_else(|| Error::damaged("it is damaged, or of an unknown format"))
    };
    if let (unsealed, []) = parse(object)? {
        return Ok((unsealed, None));
    }
    let (membership, rest) = parse(seal::strip(path, object)?)?;
    Ok((membership, Some(rest)))
}

/// How the timeline's last change of members ended. Nothing shows that an ending without a seal is
/// intact, so that is left out.
pub async fn last_ending(
    objects: &Objects,
    tenant: TenantId,
    timeline: TimelineId,
) -> Result<Option<Membership>> {
    let listing = objects.list(Some(&later_members_prefix(tenant, timeline)));
    let paths: Vec<_> = listing.map_ok(|it| it.location).try_collect().await.map_err(classify)?;
    let generation = |path: &Path| path.filename()?.parse::<u64>().ok();
    let Some(last) = paths.into_iter().max_by_key(generation) else { return Ok(None) };
    let object = async { objects.get(&last).await?.bytes().await }.await.map_err(classify)?;
    let (ending, appendix) = decode(&last, &object)?;
    Ok(appendix.map(|_| ending))
}
