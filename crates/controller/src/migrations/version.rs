//! Raises the cluster's version when an operator says so, and tells nodes what it is.

use std::fmt::Display;
use std::time::Duration;

use silt_base::{ClusterVersion, Context, Error, Result};
use silt_objects::Objects;

use super::{has_steps_due, missing, reached};
use crate::rows::{AuditEntry, Key, Node, Rows, Version};

const INTERVAL: Duration = Duration::from_secs(1);

pub struct VersionKeeper {
    rows: Rows,
    objects: Objects,
}

impl VersionKeeper {
    pub fn new(rows: Rows, objects: Objects) -> Self {
        Self { rows, objects }
    }

    pub fn current(&self) -> Option<ClusterVersion> {
        self.rows.cluster_version()
    }

    pub async fn run(&self) {
        loop {
            if let Err(error) = self.read().await {
                tracing::debug!(%error, "cannot read the cluster's version");
            }
            tokio::time::sleep(INTERVAL).await;
        }
    }

    pub async fn read(&self) -> Result<ClusterVersion> {
        let read = self.rows.transact_single_member(|transaction| async move {
            transaction.get(&Key::<Version>::all()).await?.ok_or_else(missing)
        });
        Ok(self.note(read.await?.cluster))
    }

    /// Raises the version to `wanted`, unless it is there already, and records it in object storage.
    ///
    /// A node that is down counts too, since it may come back. One that starts with an older program
    /// just before the commit is told the version with its next heartbeat, and exits.
    pub async fn raise(&self, wanted: ClusterVersion, audit: &AuditEntry) -> Result<()> {
        let raise = self.rows.transact(|transaction| async move {
            let stored = transaction.get(&Key::<Version>::all()).await?.ok_or_else(missing)?;
            let present = stored.cluster;
            if wanted == present {
                return Ok(());
            }
            let refuse = |why: &dyn Display| {
                Err(Error::conflict(format_args!("cannot go to cluster version {wanted}: {why}")))
            };
            if wanted < present {
                return refuse(&format_args!("it is {present} now, and never falls"));
            }
            let nodes = self.rows.all(Key::<Node>::all()).await?;
            let older = nodes.iter().filter(|node| node.newest_cluster_version < wanted);
            let older = Vec::from_iter(older.map(|node| node.name.as_str())).join(", ");
            if !older.is_empty() {
                return refuse(&format_args!("first upgrade or remove {older}"));
            }
            if has_steps_due(&stored) {
                return refuse(&"the migrations of the last upgrade are not finished");
            }
            transaction.put(&Version { cluster: wanted, ..stored });
            audit.clone().record(&transaction);
            Ok(())
        });
        raise.await?;
        self.note(wanted);
        let record = reached::record(&self.objects, wanted).await;
        record.context(format_args!("version {wanted} is in effect, but not yet in object storage"))
    }

    fn note(&self, version: ClusterVersion) -> ClusterVersion {
        if self.rows.note_cluster_version(version) {
            tracing::info!("the cluster is at version {version}");
            silt_wire::release::note_cluster_version(version);
        }
        self.current().unwrap_or(version)
    }
}
