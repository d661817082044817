//! Reads the audit log, and moves its older events from the catalog to object storage.
//!
//! An event is first a row, written with the change that it records. After an hour it joins an
//! object under `audit/<log>/`, named by its last event, and only then is the row deleted. A reader
//! looks at the rows first, so it misses none, and drops what it sees twice.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::TryStreamExt;
use object_store::ObjectStoreExt;
use object_store::path::Path;
use silt_api::{AuditEvent, AuditQuery, List, ListQuery, Timestamp};
use silt_base::{Error, Result, TenantId};
use silt_objects::{Objects, classify};

use crate::rows::{AuditEntry, Key, Row, Rows};

/// How long an event stays in the catalog.
pub const ARCHIVE_AFTER: Duration = Duration::from_secs(3600);
/// An event gets its id before it commits, so one with a lower id may appear for this long.
const COMMITTED_WITHIN: Duration = Duration::from_secs(2);
const EVENTS_PER_OBJECT_MAX: usize = 10_000;
/// etcd takes 128 operations in a transaction.
const DELETIONS_PER_TRANSACTION: usize = 100;

#[derive(Clone)]
pub struct AuditLog {
    pub rows: Rows,
    pub objects: Objects,
}

impl AuditLog {
    /// One page of `log`. With a `tenant`, events of other tenants of that name are left out.
    pub async fn page(
        &self,
        log: &str,
        tenant: Option<TenantId>,
        query: &AuditQuery,
    ) -> Result<List<AuditEvent>> {
        let limit = ListQuery { limit: query.limit, ..ListQuery::default() }.limit();
        let after = query.after.clone().max(query.since.map(AuditEntry::id_prefix));
        let after = after.unwrap_or_default();
        let mut entries = self.rows_after(log, &after, limit + 1).await?;
        entries.extend(self.archived_after(log, &after, limit + 1).await?);

        let mut by_id =
            BTreeMap::from_iter(entries.into_iter().map(|it| (it.event.id.clone(), it)));
        let next = by_id.keys().nth(limit - 1).filter(|_| by_id.len() > limit).cloned();
        by_id.retain(|id, entry| {
            next.as_ref().is_none_or(|last| id <= last)
                && tenant.is_none_or(|tenant| entry.tenant == Some(tenant))
        });
        Ok(List { items: by_id.into_values().map(|entry| entry.event).collect(), next })
    }

    /// Up to `count` rows whose ids follow `after`. It waits for those that may yet commit between
    /// them, since a reader goes on from the last.
    async fn rows_after(&self, log: &str, after: &str, count: usize) -> Result<Vec<AuditEntry>> {
        let (prefix, start) = (AuditEntry::at(log, ""), AuditEntry::at(log, after));
        let read_at = Timestamp::now();
        let first = self.rows.page(&prefix, Some(&start), count).await?;
        let age = |entry: &AuditEntry| read_at.since(entry.event.time);
        let Some(last) = first.last().filter(|last| age(last) < COMMITTED_WITHIN) else {
            return Ok(first);
        };
        tokio::time::sleep(COMMITTED_WITHIN.saturating_sub(age(last))).await;
        let mut entries = self.rows.page(&prefix, Some(&start), count).await?;
        entries.retain(|entry| entry.event.id <= last.event.id);
        Ok(entries)
    }

    /// At least `count` different entries whose ids follow `after`, or all that there are.
    async fn archived_after(
        &self,
        log: &str,
        after: &str,
        count: usize,
    ) -> Result<Vec<AuditEntry>> {
        let listing = self.objects.list_with_offset(Some(&directory(log)), &object(log, after));
        let listing = listing.map_ok(|object| object.location).map_err(classify);
        let mut paths: Vec<_> = listing.try_collect().await?;
        paths.sort();
        let mut found = BTreeMap::new();
        for path in paths {
            let object = self.objects.get(&path).await.map_err(classify)?;
            let bytes = object.bytes().await.map_err(classify)?;
            for entry in serde_json::Deserializer::from_slice(&bytes).into_iter::<AuditEntry>() {
                let entry = entry.map_err(|error| Error::damaged(format!("{path}: {error}")))?;
                if entry.event.id.as_str() > after {
                    found.insert(entry.event.id.clone(), entry);
                }
            }
            if found.len() >= count {
                break;
            }
        }
        Ok(found.into_values().collect())
    }

    /// Moves the events before `edge` to object storage. It is safe to cut short, and to run twice.
    pub async fn archive_before(&self, edge: Timestamp) -> Result<()> {
        let (mut entries, mut batch) = (self.rows.scan(Key::<AuditEntry>::all()), Vec::new());
        while let Some(entry) = entries.try_next().await? {
            let is_of_another_log = |last: &AuditEntry| last.log != entry.log;
            if batch.len() == EVENTS_PER_OBJECT_MAX || batch.last().is_some_and(is_of_another_log) {
                self.archive(&std::mem::take(&mut batch)).await?;
            }
            if entry.event.time < edge {
                batch.push(entry);
            }
        }
        self.archive(&batch).await
    }

    async fn archive(&self, batch: &[AuditEntry]) -> Result<()> {
        let (Some(first), Some(last)) = (batch.first(), batch.last()) else { return Ok(()) };
        let line = |entry| serde_json::to_string(entry).expect("an entry is plain data") + "\n";
        // A repeat after a partial deletion holds fewer events, and so must not get the same name.
        let path = object(&last.log, &format!("{}-from-{}.jsonl", last.event.id, first.event.id));
        let lines: String = batch.iter().map(line).collect();
        self.objects.put(&path, lines.into()).await.map_err(classify)?;
        // The rows go on the word of our own put, never of an object that was found.
        for entries in batch.chunks(DELETIONS_PER_TRANSACTION) {
            let keys = entries.iter().map(Row::key);
            self.rows.write(|transaction| keys.for_each(|key| transaction.delete(key))).await?;
        }
        Ok(())
    }
}

fn directory(log: &str) -> Path {
    Path::from_iter(["audit", log])
}

fn object(log: &str, name: &str) -> Path {
    Path::from_iter(["audit", log, name])
}
