//! Finds the password that a role has in `pg_authid`, without waking its branch.
//!
//! A running writer is asked. Otherwise the catalog's pages are read from page servers, at the
//! head. Either answer is only for the gateway's check: the compute's host has the last word.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use quick_cache::Weighter;
use quick_cache::sync::Cache;
use silt_base::{Error, Lsn, Result, TimelineId};
use silt_postgres::roles::{StoredRole, read_roles};
use silt_wire::security::Verifier;
use tokio::sync::Semaphore;
use tokio::time::timeout;

use super::{BranchPath, Branches};
use crate::rows::{Branch, Timeline};

/// Each takes about 300 bytes.
const ROLES_REMEMBERED: u64 = 200_000;
/// Strangers can cause these reads, so they have few places.
const READS_AT_ONCE: usize = 32;
const HOST_PATIENCE: Duration = Duration::from_secs(2);
const READ_PATIENCE: Duration = Duration::from_secs(5);

/// The roles at an LSN of a timeline, which never change.
pub struct StoredRoles {
    known: Cache<(TimelineId, Lsn), Arc<[StoredRole]>, ByCount>,
    reads: Semaphore,
}

#[derive(Clone)]
struct ByCount;

impl<K> Weighter<K, Arc<[StoredRole]>> for ByCount {
    fn weight(&self, _: &K, roles: &Arc<[StoredRole]>) -> u64 {
        1 + roles.len() as u64
    }
}

impl Default for StoredRoles {
    fn default() -> Self {
        let known = Cache::with_weighter(1000, ROLES_REMEMBERED, ByCount);
        Self { known, reads: Semaphore::new(READS_AT_ONCE) }
    }
}

impl Branches {
    /// `None` unless the role has a password that opens the branch now.
    pub async fn own_password(&self, path: BranchPath<'_>, role: &str) -> Result<Option<Verifier>> {
        let open = self.rows.transact_hastily(|transaction| async move {
            let tenant = path.tenant.check_alive(&transaction);
            tokio::try_join!(tenant, self.open(&transaction, path))
        });
        let (tenant, (branch, timeline)) = open.await?;
        let Some(verifier) = self.present_password(&branch, &timeline, role).await? else {
            return Ok(None);
        };
        if branch.parent.is_none() || tenant.on_forks().passwords {
            return Ok(Some(verifier));
        }
        // Setting a password draws a new salt, so only one that was inherited is found again. The
        // role may have been renamed since.
        let ancestry = self.history.ancestry(&timeline).await?;
        let holder = ancestry.timelines().iter().find(|it| it.start < branch.forked_at);
        let inherited =
            self.stored_roles(holder.unwrap_or(ancestry.last()), branch.forked_at).await?;
        let is_inherited = inherited.iter().any(|it| it.verifier.parse().as_ref() == Ok(&verifier));
        Ok((!is_inherited).then_some(verifier))
    }

    async fn present_password(
        &self,
        branch: &Branch,
        timeline: &Timeline,
        role: &str,
    ) -> Result<Option<Verifier>> {
        let writer = self.computes.writer(timeline.id).await?;
        if let Some(writer) = writer.filter(|writer| !self.computes.has_lost_host(writer)) {
            let host = self.computes.host(&writer).with_timeout(HOST_PATIENCE);
            if let Ok(answer) = host.own_password(writer.id, role.into()).await {
                return Ok(answer);
            }
        }
        let head = self.history.log(timeline).head().await?;
        let roles = self.stored_roles(timeline, head).await?;
        let found = roles.iter().find(|it| it.name == role.as_bytes()).filter(|it| {
            it.can_log_in
                && !it.has_expired(SystemTime::now())
                && (!it.is_superuser || branch.has_superuser())
        });
        Ok(found.and_then(|it| it.verifier.parse().ok()))
    }

    async fn stored_roles(&self, timeline: &Timeline, at: Lsn) -> Result<Arc<[StoredRole]>> {
        let StoredRoles { known, reads } = &self.stored_roles;
        let read = async {
            let _place = reads.acquire().await;
            Ok(read_roles(&self.history.pages(timeline).await?, at).await?.into())
        };
        let key = (timeline.id, at);
        let roles = timeout(READ_PATIENCE, known.get_or_insert_async(&key, read)).await;
        roles.map_err(|_| Error::unavailable("page servers are slow to give the branch's roles"))?
    }
}
