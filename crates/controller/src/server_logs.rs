//! Postgres's logs: one object for each of a timeline's last few writers.
//!
//! Hosts have no credentials for object storage, so they send their logs here. The catalog knows
//! nothing of them.

mod redaction;

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::TryStreamExt;
use futures::future::try_join_all;
use object_store::ObjectStoreExt;
use object_store::path::Path;
use serde::{Deserialize, Serialize};
use silt_api::{ServerLogLine, Timestamp};
use silt_base::{Error, ErrorKind, Result};
use silt_objects::{Objects, classify, delete_all, server_logs_prefix};
use silt_wire::protocol::compute::ServerLog;

use self::redaction::redact;
use crate::computes::Computes;
use crate::rows::{Caller, Rows, Timeline, TimelineRef};

const LOGS_KEPT: usize = 8;

/// The variant's name is the format's version.
#[derive(Serialize, Deserialize)]
enum Stored {
    V1(ServerLog),
}

pub struct ServerLogs {
    pub rows: Rows,
    pub objects: Objects,
    pub computes: Arc<Computes>,
}

pub fn prefix(timeline: TimelineRef) -> Path {
    server_logs_prefix(timeline.tenant).join(timeline.id.to_string())
}

/// Paths sort by age.
fn path(timeline: TimelineRef, log: &ServerLog) -> Path {
    prefix(timeline).join(format!("{:020}-{}", log.started_at, log.compute))
}

impl ServerLogs {
    pub async fn save(&self, timeline: TimelineRef, mut log: ServerLog) -> Result<()> {
        if !self.is_live(timeline).await? {
            return Ok(());
        }
        redact(&mut log);
        let path = path(timeline, &log);
        let bytes = serde_json::to_vec(&Stored::V1(log)).map_err(Error::internal)?;
        self.objects.put(&path, bytes.into()).await.map_err(classify)?;
        // A reclaim may have swept the folder meanwhile.
        let kept = if self.is_live(timeline).await? { LOGS_KEPT } else { 0 };
        let mut paths = self.list(timeline).await?;
        paths.truncate(paths.len().saturating_sub(kept));
        delete_all(&self.objects, paths).await
    }

    /// The lines that `caller` may see, given that it has access to the branch.
    pub async fn read(&self, timeline: TimelineRef, caller: Caller) -> Result<silt_api::ServerLog> {
        // Hosts first: they let go of a log once it is saved.
        let (mut held, is_partial) = self.computes.server_logs(timeline.id).await?;
        for log in &mut held {
            redact(log);
        }
        let mut logs = BTreeMap::from_iter(held.into_iter().map(|log| (path(timeline, &log), log)));
        let mut others = self.list(timeline).await?;
        others.retain(|path| !logs.contains_key(path));
        let saved = try_join_all(others.iter().map(|path| self.load(path))).await?;
        for mut log in saved.into_iter().flatten() {
            // Silt 0.2 saved it with its passwords. A silent host may be saving a longer one.
            if redact(&mut log)
                && !is_partial
                && let Err(error) = self.save(timeline, log.clone()).await
            {
                tracing::warn!(%error, "cannot remove the passwords from a saved log");
            }
            logs.insert(path(timeline, &log), log);
        }

        let is_operator = caller.require_operator().is_ok();
        let lines = logs.into_values().flat_map(|log| show(log, is_operator)).collect();
        Ok(silt_api::ServerLog { lines, is_partial })
    }

    async fn is_live(&self, timeline: TimelineRef) -> Result<bool> {
        Ok(self.rows.get(&Timeline::at(timeline)).await?.is_some_and(|row| !row.is_ended))
    }

    async fn list(&self, timeline: TimelineRef) -> Result<Vec<Path>> {
        let listing = self.objects.list(Some(&prefix(timeline))).map_ok(|object| object.location);
        let mut paths: Vec<_> = listing.try_collect().await.map_err(classify)?;
        paths.sort_unstable();
        Ok(paths)
    }

    /// `None` if a newer one has displaced it since it was listed.
    async fn load(&self, path: &Path) -> Result<Option<ServerLog>> {
        let read = async { self.objects.get(path).await?.bytes().await };
        let bytes = match read.await.map_err(classify) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            read => read?,
        };
        let damaged = |error| Error::damaged(format_args!("{path}: {error}"));
        let Stored::V1(log) = serde_json::from_slice(&bytes).map_err(damaged)?;
        Ok(Some(log))
    }
}

fn show(log: ServerLog, is_operator: bool) -> impl Iterator<Item = ServerLogLine> {
    let line = |time, pid, text| ServerLogLine { time: Timestamp(time), pid, text };
    let gap = format!("SILT:  {} earlier lines were dropped", log.dropped);
    let gap = (log.dropped > 0).then(|| line(log.started_at, None, gap));
    let visible = log.lines.into_iter().filter(move |it| it.is_tenants || is_operator);
    gap.into_iter().chain(visible.map(move |it| line(it.time, it.pid, it.text)))
}
