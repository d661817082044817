//! Migrates a catalog of postcard rows to CBOR.
//!
//! A row's first byte tells whether it has been converted, and each is replaced only if it is
//! still as it was read. So the migration can be cut short anywhere, and several controllers can
//! run it side by side, even while one that has finished is serving.

mod convert;
mod shapes;

use futures::stream::{self, Stream};
use futures::{StreamExt, TryStreamExt};
use silt_base::{ClusterVersion, Error, Result};
use silt_catalog::{Catalog, Entry};

pub use self::convert::convert;
use crate::rows::{Cluster, Version, decode, encode};

const CLUSTER: &str = "cluster/";
const VERSION: &str = "version/";
/// No longer used.
const STARTS: &str = "starts/";
/// An old controller reads the first when it starts and the second twice a second. It exits if it
/// finds either in a format that it does not know.
const READ_BY_OLD_CONTROLLERS: [&str; 2] = [CLUSTER, "edition/"];
const SCAN_PAGE: usize = 1000;
const COMMITS_AT_ONCE: usize = 8;

/// A row as it was read, and its new value.
type Conversion = (Entry, Vec<u8>);

/// The cluster's row, if the migration has yet to begin.
pub async fn unconverted_cluster(catalog: &Catalog) -> Result<Option<Cluster>> {
    let Some(entry) = catalog.get(CLUSTER).await? else { return Ok(None) };
    convert(CLUSTER, &entry.value)?.map(|value| decode(&value)).transpose()
}

/// Gives the catalog a version and shuts old programs out, in one commit. It first converts every
/// row in memory, so that a catalog which cannot be migrated is left as the old release can use it.
pub async fn begin(catalog: &Catalog) -> Result<()> {
    let count = |sum, page: Vec<Conversion>| async move { Ok(sum + page.len()) };
    let rows = unconverted(catalog).try_fold(0, count).await?;
    tracing::info!(rows, "migrating the catalog of an earlier release");
    while unconverted_cluster(catalog).await?.is_some() {
        let transaction = catalog.begin();
        if convert(CLUSTER, &transaction.get(CLUSTER).await?.unwrap_or_default())?.is_none() {
            continue;
        }
        for key in READ_BY_OLD_CONTROLLERS {
            let old = transaction.get(key).await?.unwrap_or_default();
            convert(key, &old)?.into_iter().for_each(|new| transaction.put(key.into(), new));
        }
        transaction.delete(STARTS.into());
        transaction.put(VERSION.into(), encode(&Version::new(ClusterVersion::TAGGED_ROWS, [])));
        transaction.commit().await?;
    }
    Ok(())
}

/// Passes over the catalog until a pass finds nothing to convert. That also catches the rows of a
/// commit that lost a race.
pub async fn convert_all(catalog: &Catalog) -> Result<()> {
    loop {
        let batches = unconverted(catalog).map_ok(|page| stream::iter(batches(page)).map(Ok));
        let commits = batches.try_flatten().map_ok(|batch| commit(catalog, batch));
        let commits = commits.try_buffer_unordered(COMMITS_AT_ONCE);
        if commits.try_fold(true, |_, ()| async { Ok::<_, Error>(false) }).await? {
            return Ok(());
        }
    }
}

fn unconverted(catalog: &Catalog) -> impl Stream<Item = Result<Vec<Conversion>>> {
    stream::try_unfold(String::new(), move |after| async move {
        let entries = catalog.range("", &after, SCAN_PAGE).await?;
        let Some(last) = entries.last().map(|entry| entry.key.clone()) else { return Ok(None) };
        let mut page = Vec::new();
        for entry in entries {
            page.extend(convert(&entry.key, &entry.value)?.map(|new| (entry, new)));
        }
        Ok(Some((page, last)))
    })
}

/// A request to etcd carries each row twice: to compare it, and to replace it.
fn batches(page: Vec<Conversion>) -> Vec<Vec<Conversion>> {
    silt_catalog::batches(page, |(old, new)| 2 * old.key.len() + old.value.len() + new.len())
}

async fn commit(catalog: &Catalog, batch: Vec<Conversion>) -> Result<()> {
    let transaction = catalog.begin();
    for (old, new) in batch {
        transaction.replace(old, new);
    }
    transaction.commit().await.map(drop)
}
