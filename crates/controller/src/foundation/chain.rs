//! A backup's objects. A *chain* is one scan of the catalog, followed by the changes since it began.
//!
//! ```text
//! catalog-backup/<controller>/<edition at its start>/<number>-<edition>
//! ```
//!
//! Each object is a format byte, keys with their values, and a checksum that covers its name too.
//! Applied in order, the objects up to one whose edition is not zero give the catalog as it was at
//! one moment, at that edition. Those of the scan have edition zero, since it sees many moments.

use std::collections::BTreeMap;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use object_store::path::Path;
use object_store::{ObjectMeta, ObjectStoreExt};
use silt_api::Timestamp;
use silt_base::{Error, NodeName, Result, checksum};
use silt_catalog::Writes;
use silt_objects::{Objects, classify};

const PREFIX: &str = "catalog-backup";
const FORMAT_VERSION: u8 = 1;
const OBJECTS_AT_ONCE: usize = 32;

/// Of one controller's chains, the later has the greater name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ChainName {
    pub controller: NodeName,
    pub first_edition: u64,
}

/// One object of a chain, as listed.
pub struct Segment {
    pub number: u64,
    pub edition: u64,
    pub object: ObjectMeta,
}

impl ChainName {
    pub fn path(self, number: u64, edition: u64) -> Path {
        let Self { controller, first_edition } = self;
        Path::from(format!("{PREFIX}/{controller}/{first_edition}/{number}-{edition}"))
    }
}

/// Every chain, with its objects in order.
pub async fn list(objects: &Objects) -> Result<BTreeMap<ChainName, Vec<Segment>>> {
    let mut chains = BTreeMap::<_, Vec<_>>::new();
    let mut listing = objects.list(Some(&PREFIX.into()));
    while let Some(object) = listing.try_next().await.map_err(classify)? {
        if let Some((name, number, edition)) = parse(&object.location) {
            chains.entry(name).or_default().push(Segment { number, edition, object });
        }
    }
    chains.values_mut().for_each(|chain| chain.sort_unstable_by_key(|segment| segment.number));
    Ok(chains)
}

fn parse(path: &Path) -> Option<(ChainName, u64, u64)> {
    let [_, controller, first, last] = Vec::from_iter(path.as_ref().split('/'))[..] else {
        return None;
    };
    let name =
        ChainName { controller: controller.parse().ok()?, first_edition: first.parse().ok()? };
    let (number, edition) = last.split_once('-')?;
    Some((name, number.parse().ok()?, edition.parse().ok()?))
}

pub fn encode(path: &Path, writes: &Writes) -> Bytes {
    let mut bytes = postcard::to_extend(writes, vec![FORMAT_VERSION]).expect("plain data");
    bytes.extend(checksum_with(path, &bytes));
    bytes.into()
}

pub fn decode(path: &Path, bytes: &[u8]) -> Result<Writes> {
    let damaged = |why| Error::damaged(format_args!("{path} {why}"));
    let sound = bytes.split_last_chunk().filter(|(body, sum)| checksum_with(path, body) == **sum);
    match sound.ok_or_else(|| damaged("fails its checksum"))?.0.split_first() {
        Some((&FORMAT_VERSION, body)) => {
            postcard::from_bytes(body).map_err(|_| damaged("cannot be read"))
        }
        _ => Err(damaged("has an unknown format")),
    }
}

fn checksum_with(path: &Path, body: &[u8]) -> [u8; 4] {
    (checksum(body) ^ checksum(path.as_ref().as_bytes())).to_le_bytes()
}

/// The catalog as a backup has it.
pub struct Snapshot {
    /// Every value is `Some`.
    pub rows: Writes,
    pub edition: u64,
    /// When its last object was written.
    pub written_at: Timestamp,
    /// Why a later state, which object storage once had, could not be read.
    pub damage: Option<Error>,
}

/// The latest state that any chain gives, if there is one.
pub async fn read_newest(objects: &Objects) -> Result<Option<Snapshot>> {
    let reach = |chain: &[Segment]| chain.last().map(|it| (it.edition, it.object.last_modified));
    let mut chains = Vec::from_iter(list(objects).await?.into_values());
    chains.sort_unstable_by_key(|chain| std::cmp::Reverse(reach(chain)));
    let latest = chains.first().and_then(|chain| reach(chain)).map_or(0, |(edition, _)| edition);
    let (mut best, mut first_damage) = (None::<Snapshot>, None);
    for chain in chains {
        if reach(&chain).map(|(edition, _)| edition) <= best.as_ref().map(|it| it.edition) {
            break;
        }
        let (snapshot, damage) = read(objects, &chain).await?;
        first_damage = first_damage.or(damage);
        best = best.into_iter().chain(snapshot).max_by_key(|it| it.edition);
    }
    match best {
        None => first_damage.map_or(Ok(None), Err),
        Some(best) => {
            let damage = first_damage.filter(|_| best.edition < latest);
            Ok(Some(Snapshot { damage, ..best }))
        }
    }
}

/// Applies a chain's objects, up to the first that is missing or damaged.
async fn read(objects: &Objects, chain: &[Segment]) -> Result<(Option<Snapshot>, Option<Error>)> {
    let fetches =
        (0..).zip(chain).map(|(number, Segment { number: found, object, .. })| async move {
            let path = &object.location;
            if number != *found {
                return Err(Error::damaged(format_args!("the object before {path} is missing")));
            }
            decode(
                path,
                &objects.get(path).await.map_err(classify)?.bytes().await.map_err(classify)?,
            )
        });
    let mut fetches = futures::stream::iter(Vec::from_iter(fetches)).buffered(OBJECTS_AT_ONCE);
    let (mut rows, mut applied, mut damage) = (Writes::new(), 0, None);
    while let Some(writes) = fetches.next().await {
        match writes {
            Ok(writes) => writes.into_iter().for_each(|(key, value)| match value {
                Some(_) => drop(rows.insert(key, value)),
                None => drop(rows.remove(&key)),
            }),
            Err(error) if error.is_retryable() => return Err(error),
            Err(error) => {
                damage = Some(error);
                break;
            }
        }
        applied += 1;
    }
    let snapshot = chain[..applied].last().filter(|last| last.edition > 0).map(|last| {
        let written_at = Timestamp(last.object.last_modified.timestamp_micros().max(0) as u64);
        Snapshot { rows, edition: last.edition, written_at, damage: None }
    });
    Ok((snapshot, damage))
}
