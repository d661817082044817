//! Fills an empty catalog from the newest backup.
//!
//! The rows by which a controller knows its catalog come last, so none runs on a part of a restore,
//! and one that was interrupted is simply repeated.

use futures::{StreamExt, TryStreamExt, stream};
use silt_api::Timestamp;
use silt_base::{Error, Result};
use silt_catalog::{Catalog, TRANSACTION_BYTES_MAX, TRANSACTION_KEYS_MAX};
use silt_objects::Objects;

use crate::foundation::chain::{self, Snapshot};
use crate::foundation::{latest_edition, start_over};
use crate::rows::{Branch, Cluster, Edition, Key, Row, Rows, Tenant};

const TRANSACTIONS_AT_ONCE: usize = 16;
/// Puts the restored catalog ahead of the lost one, even if that ran on without object storage.
/// Should the lost one turn up, it is then refused as an old copy.
const EDITIONS_SKIPPED: u64 = 1 << 20;

/// What a restore brought back.
#[derive(Debug, serde::Serialize)]
pub struct Restored {
    /// When the backup was last written. Later changes are undone.
    pub as_of: Timestamp,
    pub tenants: usize,
    pub branches: usize,
    /// What kept a later state from being restored, if anything did.
    pub damage: Option<String>,
}

/// Fails with `Conflict`, and changes nothing, if a controller has ever run on `catalog`.
pub async fn restore(catalog: Catalog, objects: &Objects) -> Result<Restored> {
    let rows = Rows::new(catalog.clone()).unguarded();
    let in_use = || {
        Error::conflict(
            "this catalog is in use, or was: a backup goes only into an empty one. Move the \
             controller's directory away, or name another --etcd-namespace",
        )
    };
    if rows.get(&Key::<Edition>::all()).await?.is_some() {
        return Err(in_use());
    }
    let newest = chain::read_newest(objects).await?;
    let Snapshot { rows: mut saved, edition, written_at, damage } =
        newest.ok_or_else(|| Error::not_found("the object storage has no backup of a catalog"))?;
    let cluster = Key::<Cluster>::all().find_in(&saved)?;
    let cluster = cluster.ok_or_else(|| Error::damaged("the backup names no cluster"))?;
    silt_objects::check_identity(objects, Some(cluster.id.0)).await?;
    let restored = Restored {
        as_of: written_at,
        tenants: Key::<Tenant>::all().all_in(&saved).count(),
        branches: Key::<Branch>::all().all_in(&saved).count(),
        damage: damage.map(|error| error.to_string()),
    };

    saved.retain(|key, _| ![cluster.key().as_str(), Edition(0).key().as_str()].contains(&&**key));
    // An interrupted restore may have left rows that this backup lacks.
    let mut after = String::new();
    loop {
        let page = catalog.range("", &after, TRANSACTION_KEYS_MAX).await?;
        let Some(last) = page.last() else { break };
        after = last.key.clone();
        page.into_iter().for_each(|left| _ = saved.entry(left.key).or_default());
    }
    let catalog = &catalog;
    let write = |batch: Vec<(String, Option<Vec<u8>>)>| async move {
        let transaction = catalog.begin();
        if transaction.get(Key::<Edition>::all().as_str()).await?.is_some() {
            return Err(in_use());
        }
        batch.into_iter().for_each(|(key, value)| match value {
            Some(value) => transaction.put(key, value),
            None => transaction.delete(key),
        });
        transaction.commit().await?.then_some(()).ok_or_else(in_use)
    };
    stream::iter(batches(saved))
        .map(Ok)
        .try_for_each_concurrent(TRANSACTIONS_AT_ONCE, write)
        .await?;

    let edition = latest_edition(objects).await?.max(edition) + EDITIONS_SKIPPED;
    start_over(&rows, objects, edition, Vec::new()).await?;
    let open = rows.write(|transaction| {
        transaction.put(&cluster);
        transaction.put(&Edition(edition));
    });
    open.await.map(|()| restored)
}

/// Cuts `writes` into what one transaction takes.
fn batches(writes: silt_catalog::Writes) -> Vec<Vec<(String, Option<Vec<u8>>)>> {
    let (mut batches, mut bytes) = (Vec::<Vec<_>>::new(), 0);
    for (key, value) in writes {
        let size = key.len() + value.as_ref().map_or(0, Vec::len);
        bytes += size;
        match batches.last_mut() {
            Some(last) if last.len() < TRANSACTION_KEYS_MAX && bytes <= TRANSACTION_BYTES_MAX => {
                last.push((key, value));
            }
            _ => {
                bytes = size;
                batches.push(vec![(key, value)]);
            }
        }
    }
    batches
}
