//! Raises the cluster's version once every node supports the next, and tells nodes what it is.

use std::time::Duration;

use parking_lot::Mutex;
use silt_base::{ClusterVersion, Result};

use super::{has_steps_due, missing};
use crate::rows::{Key, Node, Rows, Version};

const INTERVAL: Duration = Duration::from_secs(1);

pub struct VersionKeeper {
    rows: Rows,
    last_read: Mutex<Option<ClusterVersion>>,
}

impl VersionKeeper {
    pub fn new(rows: Rows) -> Self {
        Self { rows, last_read: Mutex::default() }
    }

    /// It may be a moment behind the catalog, which only delays a new format.
    pub fn current(&self) -> Option<ClusterVersion> {
        *self.last_read.lock()
    }

    pub async fn run(&self) {
        loop {
            if let Err(error) = self.advance(*ClusterVersion::SUPPORTED.end()).await {
                tracing::debug!(%error, "cannot read the cluster's version");
            }
            tokio::time::sleep(INTERVAL).await;
        }
    }

    /// Goes one version further, up to `newest`, once the migrations of the present one are finished.
    ///
    /// A node that is down counts too, since it may come back. One that starts with an older program
    /// just before the commit is told the version with its next heartbeat, and exits.
    pub async fn advance(&self, newest: ClusterVersion) -> Result<()> {
        let advance = self.rows.transact_single_member(|transaction| async move {
            let mut stored = transaction.get(&Key::<Version>::all()).await?.ok_or_else(missing)?;
            if stored.cluster < newest && !has_steps_due(&stored) {
                let nodes = self.rows.all(Key::<Node>::all()).await?;
                let by_all = nodes.iter().map(|node| node.newest_cluster_version).min();
                if by_all > Some(stored.cluster) {
                    stored.cluster.0 += 1;
                    transaction.put(&stored);
                }
            }
            Ok(stored.cluster)
        });
        let version = advance.await?;
        let mut last_read = self.last_read.lock();
        if *last_read < Some(version) {
            tracing::info!("the cluster is at version {version}");
            *last_read = Some(version);
        }
        Ok(())
    }
}
