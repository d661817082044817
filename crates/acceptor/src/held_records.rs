//! Holds the records of new branches that object storage has not taken, until a controller releases
//! them. If the catalog is lost meanwhile, nothing else tells whose WAL this acceptor has.

use std::path::PathBuf;

use bytes::Bytes;
use object_store::ObjectStoreExt;
use object_store::path::Path;
use silt_base::Result;
use silt_objects::{Objects, classify, first_members_path, seal};
use silt_wire::protocol::log::HeldRecord;

use crate::engine::blocking;

const DIRECTORY: &str = "held-records";
const LISTED_MAX: usize = 100_000;

pub struct HeldRecords(PathBuf);

impl HeldRecords {
    pub fn in_directory_of(node: &silt_wire::Node) -> Self {
        Self(node.dir().join(DIRECTORY))
    }

    pub async fn hold(&self, record: HeldRecord, object: Bytes) -> Result<()> {
        self.open().await?.put(&path_of(record), object.into()).await.map(drop).map_err(classify)
    }

    /// A damaged record is dropped, so that another member's copy is put in object storage instead.
    pub async fn read(&self, record: HeldRecord) -> Result<Bytes> {
        let (files, path) = (self.open().await?, path_of(record));
        let object = async { files.get(&path).await?.bytes().await }.await.map_err(classify)?;
        if let Err(error) =
            seal::strip(&first_members_path(record.tenant, record.timeline), &object)
        {
            tracing::warn!(timeline = %record.timeline, %error, "dropping a damaged record");
            silt_objects::delete_all(&files, vec![path]).await?;
            return Err(error);
        }
        Ok(object)
    }

    pub async fn release_and_list(&self, released: Vec<HeldRecord>) -> Result<Vec<HeldRecord>> {
        if !tokio::fs::try_exists(&self.0).await? {
            return Ok(Vec::new());
        }
        let files = self.open().await?;
        silt_objects::delete_all(&files, released.into_iter().map(path_of).collect()).await?;
        let paths = silt_objects::list(&files, &Path::default()).await?;
        Ok(paths.iter().filter_map(record_at).take(LISTED_MAX).collect())
    }

    async fn open(&self) -> Result<Objects> {
        let directory = self.0.display().to_string();
        blocking(move || silt_objects::open(&directory)).await
    }
}

fn path_of(HeldRecord { tenant, timeline, lost_edition }: HeldRecord) -> Path {
    format!("{tenant}-{timeline}-{lost_edition}").into()
}

fn record_at(path: &Path) -> Option<HeldRecord> {
    let mut parts = path.as_ref().splitn(3, '-');
    Some(HeldRecord {
        tenant: parts.next()?.parse().ok()?,
        timeline: parts.next()?.parse().ok()?,
        lost_edition: parts.next()?.parse().ok()?,
    })
}

#[cfg(test)]
mod tests {
    use silt_base::{ErrorKind, TenantId, TimelineId};

    use super::*;

    #[tokio::test]
    async fn a_damaged_record_is_never_handed_out_and_holds_up_no_other() {
        let directory = tempfile::tempdir().unwrap();
        let records = HeldRecords(directory.path().into());
        let record = HeldRecord { tenant: TenantId(1), timeline: TimelineId(2), lost_edition: 0 };
        let object = seal::append(&first_members_path(record.tenant, record.timeline), vec![7; 9]);
        for offset in 0..object.len() {
            records.hold(record, object.clone().into()).await.unwrap();
            assert_eq!(records.read(record).await.unwrap(), object);
            let mut damaged = object.clone();
            damaged[offset] ^= 1;
            std::fs::write(directory.path().join(path_of(record).as_ref()), damaged).unwrap();
            assert_eq!(records.read(record).await.unwrap_err().kind(), ErrorKind::Damaged);
            assert!(records.release_and_list(Vec::new()).await.unwrap().is_empty());
        }
    }
}
