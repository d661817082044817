//! Tells a cluster that was stopped for its upgrade from one in which an earlier release still runs.
//!
//! This program cannot serve below its oldest cluster version, so it raises an earlier catalog to
//! that. Older nodes would exit as they heard of it, with no way back. Their names for their release
//! do not tell them apart, but their heartbeats say which cluster versions they support.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicU32, Ordering};

use silt_base::{ClusterVersion, Error, NodeName, Result};
use silt_wire::protocol::control::Heartbeat;
use silt_wire::release;

use super::change_version;
use crate::rows::{Key, Rows, Version};

/// How many attempts to open the catalog wait for heartbeats. They come a second apart, and a node
/// calls a silent controller twenty times as often. Unlike a time, a count stands still in a pause.
const ATTEMPTS_THAT_LISTEN: u32 = 3;

/// What this controller has heard of programs that are older than its own.
#[derive(Default)]
pub struct OlderPrograms {
    first_heard: OnceLock<NodeName>,
    attempts: AtomicU32,
}

impl OlderPrograms {
    /// Takes note of a heartbeat, and says whether its node can be part of this program's cluster.
    pub fn admits(&self, heartbeat: &Heartbeat) -> bool {
        let (oldest, newest) = release::cluster_versions().into_inner();
        let (name, supported) = (heartbeat.name, *heartbeat.cluster_versions.end());
        if supported < newest {
            self.first_heard.get_or_init(|| name);
        }
        if supported < oldest {
            tracing::warn!(
                "{name} is refused, since it supports no cluster version after {supported}: start \
                 it on this release. See docs/old-releases.md"
            );
        }
        supported >= oldest
    }

    /// Raises a cluster to the oldest version that this program supports, unless it is there.
    ///
    /// Fails with `Unavailable` while it listens, and with `Conflict` once it has heard an older program.
    pub async fn raise_if_all_are_gone(&self, rows: &Rows) -> Result<()> {
        let versions = release::cluster_versions();
        let oldest = *versions.start();
        let stored = rows.get(&Key::<Version>::all()).await?.map(|it| it.cluster);
        let Some(stored) = stored.filter(|&it| it < oldest) else { return Ok(()) };
        if let Some(name) = self.first_heard.get() {
            let runs = format_args!("{name} still runs an earlier release");
            return stored.check_within(&versions).map_err(|refusal| refusal.context(runs));
        }
        // The programs of the first versions speak another protocol, so none would be heard.
        if stored >= ClusterVersion::DRAINING
            && self.attempts.fetch_add(1, Ordering::Relaxed) < ATTEMPTS_THAT_LISTEN
        {
            return Err(Error::unavailable(format_args!(
                "listening for nodes of an earlier release, since the cluster is at version {stored}"
            )));
        }
        change_version(rows, |stored| stored.cluster = stored.cluster.max(oldest)).await
    }
}
