//! An empty object for each disk that an acceptor has had. None is ever deleted.
//!
//! They go back with a restore of the whole cluster, and not with the loss of its catalog.
//! A disk that an operator has vouched for has a second one, with the sequence that it had then.
//! One that was removed and has rejoined has another, which names that removal by its number.

use object_store::ObjectStoreExt;
use object_store::path::Path;
use silt_base::{Error, ErrorKind, Member, Result};

use crate::{Objects, classify, list, make_durable};

const FOLDER: &str = "acceptor-disks";
const VOUCHED: &str = ".vouched";

fn path_of(disk: Member) -> Path {
    Path::from(format!("{FOLDER}/{}.{}", disk.node, disk.incarnation))
}

fn enrolment_path_of(disk: Member, removal: Option<u64>) -> Path {
    let after = removal.map(|number| format!(".after-{number}")).unwrap_or_default();
    Path::from(format!("{}{after}", path_of(disk)))
}

/// `removal` is the last after which the disk has rejoined, if there is one.
pub async fn enrol(objects: &Objects, disk: Member, removal: Option<u64>) -> Result<()> {
    objects.put(&enrolment_path_of(disk, removal), "".into()).await.map(drop).map_err(classify)
}

/// If so, its object is durable.
pub async fn is_enrolled(objects: &Objects, disk: Member, removal: Option<u64>) -> Result<bool> {
    match make_durable(objects, &enrolment_path_of(disk, removal)).await {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(false),
        found => found.map(|()| true),
    }
}

fn vouch_path_of(disk: Member) -> Path {
    Path::from(format!("{}{VOUCHED}", path_of(disk)))
}

pub async fn record_vouch(objects: &Objects, disk: Member, sequence: u64) -> Result<()> {
    objects.put(&vouch_path_of(disk), sequence.to_string().into()).await.map(drop).map_err(classify)
}

/// The disk's sequence when it was last vouched for.
pub async fn last_vouch(objects: &Objects, disk: Member) -> Result<Option<u64>> {
    let path = vouch_path_of(disk);
    let bytes = match objects.get(&path).await.map_err(classify) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        found => found?.bytes().await.map_err(classify)?,
    };
    let sequence = String::from_utf8_lossy(&bytes).parse();
    sequence.map(Some).map_err(|_| Error::damaged(format_args!("{path} holds no sequence")))
}

/// Every disk that has been vouched for.
pub async fn vouched(objects: &Objects) -> Result<Vec<Member>> {
    let disk = |path: &Path| {
        let (node, incarnation) = path.filename()?.strip_suffix(VOUCHED)?.rsplit_once('.')?;
        Some(Member { node: node.parse().ok()?, incarnation: incarnation.parse().ok()? })
    };
    Ok(list(objects, &FOLDER.into()).await?.iter().filter_map(disk).collect())
}
