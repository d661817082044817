//! A replica's start, and what its writer does for that.

use std::sync::Arc;

use silt_base::{Error, Lsn, Result};
use silt_log_client::Acceptors;
use silt_wire::protocol::compute::ReplicaStart;

use super::{Compute, Start};
use crate::session::over;
use crate::storage;
use crate::wal::{Replica, Role, Shown};

impl Start<'_> {
    /// The role of `compute`, which has been given its branch at `start`.
    pub(super) fn replica_role(self, compute: &Compute, start: ReplicaStart) -> Role {
        let (lineage, options) = (&self.spec.lineage, &self.host.options);
        let log = Acceptors::new(self.dialer).log(lineage.tenant, &lineage.timeline);
        let (termination, closing) = (compute.termination(), self.closing.clone());
        let replica = |shown| {
            let page_servers = compute.storage.client.clone();
            Arc::new(Replica::new(
                log.clone(),
                page_servers,
                shown,
                options.connect_patience,
                closing.clone(),
            ))
        };
        let Some(replay) = compute.wal.replay.clone() else {
            let fixed = replica(Shown::Fixed(start.lsn()));
            let watched = fixed.clone();
            termination.spawn(async move { watched.watch_head().await });
            return Role::Replica(fixed);
        };
        let following = replica(Shown::Following(replay.clone()));
        let replicate = storage::replicate(compute.storage.clone(), replay, log, options.floor_age);
        termination.spawn(async move { closing.end(replicate.await) });
        Role::Replica(following)
    }
}

impl Compute {
    /// Waits until Postgres accepts connections.
    pub(super) async fn until_ready(&self) -> Result<()> {
        let Some(replay) = &self.wal.replay else { return self.postmaster.ready().await };
        tokio::select! {
            biased;
            ready = self.postmaster.ready() => ready,
            delay = replay.until_start_is_held_up() => Err(delay),
        }
    }

    /// Has a writer save a list of its running transactions and their locks. Returns an LSN before that
    /// list, which no floor and no upload can have passed when the call began.
    pub async fn prepare_replica(&self) -> Result<Lsn> {
        if self.wal.writer().is_none() {
            return Err(Error::conflict("the compute does not write"));
        }
        let prepare = async {
            // A replica has no way to hide an index that is unsound.
            self.repaired.wait().await.clone().map_err(Error::conflict)?;
            let session = self.sessions.open_admin().await?;
            // From the first list, storage tells the replica how far back running transactions reach.
            session.log_running_transactions().await?;
            let start = self.wal.end();
            session.log_running_transactions().await?;
            Ok(start)
        };
        self.sessions
            .closing
            .guard(self.termination().guard(prepare))
            .await
            .flatten()
            .map_err(over)?
    }
}
