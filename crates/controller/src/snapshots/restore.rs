//! Fills an empty catalog from a snapshot.
//!
//! That takes many transactions. The row [`Restoring`] is put first and deleted last, and no
//! controller uses a catalog that has it. A restore that finds it begins again.
//!
//! Migrations and the acceptance of an old catalog do not look at that row, so they work on a draft
//! in memory. A refused snapshot thus changes nothing, and nor does a restore that was overtaken.

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::ObjectStoreExt;
use silt_api::AuditEvent;
use silt_base::{Context, Error, ErrorKind, Result};
use silt_catalog::{Catalog, Entry, batches};
use silt_objects::{Objects, classify};

use super::{Snapshot, format};
use crate::migrations;
use crate::rollback::{CatalogRollbackGuard, EditionCopies};
use crate::rows::{
    Appointment, AuditEntry, CLUSTER_LOG, Cluster, Founder, Key, Restoring, Row, Rows,
    UnvouchedRestore, Version, encode,
};

const TRANSACTIONS_AT_ONCE: usize = 16;
const DELETIONS_PER_PAGE: usize = 5000;
/// What a controller writes to an empty catalog before it finds that the objects are another's.
const TABLES_OF_A_REFUSED_START: [&str; 3] = [Cluster::TABLE, Founder::TABLE, Version::TABLE];

/// A value, or none to delete the key.
type Write = (String, Option<Bytes>);

pub struct Restored {
    pub snapshot: Snapshot,
    pub rows: usize,
    /// Whether the cluster had changed the catalog after the snapshot.
    pub has_lost_changes: bool,
    /// The later branches that have had a writer, and could not be brought back.
    pub lost_branches: Vec<AuditEvent>,
}

/// Restores the snapshot called `name`, or else the newest. It writes nothing to object storage, so
/// a catalog that is still in use elsewhere is not harmed.
pub async fn restore(
    catalog: &Catalog,
    objects: &Objects,
    name: Option<&str>,
    accepts_loss: bool,
) -> Result<Restored> {
    check_vacant(catalog).await?;
    let (snapshot, contents) = fetch(objects, name).await?;
    let (draft, rows) = (Catalog::in_memory()?, contents.len());
    fill(&draft, contents).await?;
    let lost_before = lost_branches(&draft).await?;
    let has_lost_changes = make_current(&draft, objects, snapshot, accepts_loss).await?;
    let mut lost_branches = lost_branches(&draft).await?;
    lost_branches.retain(|it| lost_before.iter().all(|earlier| earlier.id != it.id));
    let entries = draft.range("", "", usize::MAX).await?.into_iter();
    fill(catalog, entries.map(|entry| (entry.key, entry.value.into()))).await?;
    Ok(Restored { snapshot, rows, has_lost_changes, lost_branches })
}

async fn lost_branches(draft: &Catalog) -> Result<Vec<AuditEvent>> {
    let log = Rows::new(draft.clone()).unguarded().all(AuditEntry::at(CLUSTER_LOG, "")).await?;
    Ok(log
        .into_iter()
        .map(|it| it.event)
        .filter(|it| it.action == AuditEntry::BRANCH_LOST)
        .collect())
}

/// Migrates `draft`, and accepts it if it is old. Returns whether it was.
async fn make_current(
    draft: &Catalog,
    objects: &Objects,
    snapshot: Snapshot,
    accepts_loss: bool,
) -> Result<bool> {
    let rows = Rows::new(draft.clone()).unguarded();
    migrations::before_opening(&rows).await?;
    let latest = EditionCopies::new(objects.clone()).list().await?.latest;
    let guard = CatalogRollbackGuard::new(&rows, objects.clone(), accepts_loss.then_some(latest));
    let was_old = guard.accept_if_lost().await.map_err(|error| match error.kind() {
        ErrorKind::Damaged if !accepts_loss => Error::conflict(format_args!(
            "the catalog has changed since this snapshot of {}, up to edition {latest}. Those \
             changes would be undone: later tenants and branches are lost unless they have had a \
             writer, and revoked tokens work again. If no newer catalog is left, read \"The catalog\" \
             in docs/runbook.md, and add --accept-loss",
            snapshot.taken_at()
        )),
        _ => error,
    })?;
    // Its witnesses may know of later changes than object storage does.
    if rows.get(&Key::<Appointment>::all()).await?.is_some() {
        rows.write(|transaction| transaction.put(&UnvouchedRestore(snapshot.edition))).await?;
    }
    Ok(was_old)
}

async fn fill(catalog: &Catalog, rows: impl IntoIterator<Item = (String, Bytes)>) -> Result<()> {
    let marker = begin(&Rows::new(catalog.clone()).unguarded()).await?;
    delete_all_but(catalog, &marker).await?;
    write(catalog, &marker, rows.into_iter().map(|(key, value)| (key, Some(value)))).await?;
    write(catalog, &marker, [(marker_key(), None)].into_iter()).await
}

async fn fetch(objects: &Objects, name: Option<&str>) -> Result<(Snapshot, Vec<(String, Bytes)>)> {
    let mut stored = super::list(objects).await?.into_iter();
    let snapshot = stored.find(|it| name.is_none_or(|name| name == it.to_string()));
    let snapshot = snapshot.ok_or_else(|| match name {
        Some(name) => Error::not_found(format_args!(
            "there is no snapshot {name}: see `silt catalog snapshots`"
        )),
        None => Error::not_found("the object storage holds no snapshot of the catalog"),
    })?;
    let object = objects.get(&snapshot.path()).await.map_err(classify)?;
    let object = object.bytes().await.map_err(classify)?;
    let contents = format::decode(&snapshot.path(), &object).map_err(|error| {
        let next = stored.next().map(|older| format!(". The one before is --snapshot {older}"));
        Error::damaged(format_args!("{error}{}", next.unwrap_or_default()))
    });
    Ok((snapshot, contents.context(format_args!("cannot restore the snapshot {snapshot}"))?))
}

fn marker_key() -> String {
    Key::<Restoring>::all().to_string()
}

/// It judges by keys alone, so it also refuses a catalog whose rows this release cannot read.
async fn check_vacant(catalog: &Catalog) -> Result<()> {
    if catalog.get(&marker_key()).await?.is_some() {
        return Ok(());
    }
    let first = catalog.range("", "", TABLES_OF_A_REFUSED_START.len() + 1).await?;
    let is_left_over = |entry: &Entry| {
        entry.key.strip_suffix('/').is_some_and(|table| TABLES_OF_A_REFUSED_START.contains(&table))
    };
    if first.iter().all(is_left_over) { Ok(()) } else { Err(occupied()) }
}

fn occupied() -> Error {
    Error::conflict(
        "there is a catalog here already, and a restore overwrites none. If it is damaged or old, \
         stop every controller, and move catalog.redb aside or give an unused --etcd-namespace",
    )
}

/// Takes the catalog from controllers, and from any other restore.
async fn begin(rows: &Rows) -> Result<Restoring> {
    let own = &Restoring(rand::random());
    let claim = rows.transact(|transaction| async move {
        if transaction.get(&Key::<Restoring>::all()).await?.is_none() {
            let cluster = transaction.get(&Key::<Cluster>::all()).await?;
            if cluster.is_some_and(|cluster| cluster.empty_image.is_some()) {
                return Err(occupied());
            }
        }
        transaction.put(own);
        Ok(())
    });
    claim.await.map(|()| *own)
}

fn overtaken() -> Error {
    Error::conflict("another restore into this catalog has begun")
}

async fn delete_all_but(catalog: &Catalog, marker: &Restoring) -> Result<()> {
    loop {
        let mut page = catalog.range("", "", DELETIONS_PER_PAGE).await?;
        page.retain(|entry| entry.key != marker_key());
        if page.is_empty() {
            return Ok(());
        }
        write(catalog, marker, page.into_iter().map(|entry| (entry.key, None))).await?;
    }
}

/// Each transaction commits only while `marker` stands, so one that lands late changes nothing.
async fn write(
    catalog: &Catalog,
    marker: &Restoring,
    writes: impl Iterator<Item = Write>,
) -> Result<()> {
    let commit = |batch: Vec<Write>| async move {
        let transaction = catalog.begin();
        let stands = transaction.get(&marker_key()).await? == Some(encode(marker));
        for (key, value) in batch {
            match value {
                Some(value) => transaction.put(key, value.to_vec()),
                None => transaction.delete(key),
            }
        }
        if stands && transaction.commit().await? { Ok(()) } else { Err(overtaken()) }
    };
    let size = |(key, value): &Write| key.len() + value.as_ref().map_or(0, Bytes::len);
    let commits = stream::iter(batches(writes, size)).map(commit);
    commits.buffer_unordered(TRANSACTIONS_AT_ONCE).try_collect().await
}
