//! Holds the records of new branches that object storage has not taken, until a controller releases
//! them. If the catalog is lost meanwhile, nothing else tells whose WAL this acceptor has.

use std::path::PathBuf;

use bytes::Bytes;
use object_store::ObjectStoreExt;
use object_store::path::Path;
use silt_base::Result;
use silt_objects::{Objects, classify};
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

    pub async fn read(&self, record: HeldRecord) -> Result<Bytes> {
        let stored = self.open().await?.get(&path_of(record)).await.map_err(classify)?;
        stored.bytes().await.map_err(classify)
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
