//! Finds the password that a role has in Postgres, without waking its branch.
//!
//! It is read from page servers, at the branch's head. The answer is only for the gateway's check:
//! the compute's host has the last word.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use futures::TryStreamExt;
use quick_cache::Weighter;
use quick_cache::sync::Cache;
use silt_api::{FIRST_BRANCH, ImportPasswords};
use silt_base::{Error, Lsn, Result, TenantId, TimelineId};
use silt_postgres::passwords::{StoredRole, digest_of, read_roles};
use silt_wire::security::{PasswordStamp, Verifier};
use tokio::sync::Semaphore;
use tokio::time::timeout;

use super::{BranchPath, Branches};
use crate::rows::{Branch, ImportedPassword, RequestId, Row, Tenant, Timeline};

/// Each takes about 300 bytes.
const ROLES_REMEMBERED: u64 = 200_000;
/// Strangers can cause these reads, so they have few places. A tenant whose page servers hang holds
/// only those of its own group.
const READ_GROUPS: usize = 32;
const READS_PER_GROUP: usize = 4;
const READ_TIMEOUT: Duration = Duration::from_secs(8);

/// The roles at an LSN of a timeline, which never change.
pub struct StoredRoles {
    known: Cache<(TimelineId, Lsn), Arc<[StoredRole]>, ByCount>,
    reads: [Semaphore; READ_GROUPS],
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
        let known = Cache::with_weighter(100, ROLES_REMEMBERED, ByCount);
        Self { known, reads: std::array::from_fn(|_| Semaphore::new(READS_PER_GROUP)) }
    }
}

impl Branches {
    /// `None` unless the role has a password that opens the branch now.
    pub async fn role_password(
        &self,
        path: BranchPath<'_>,
        role: &str,
    ) -> Result<Option<(Verifier, PasswordStamp)>> {
        let open = |transaction| async move { self.open(&transaction, path).await };
        let (branch, timeline) = self.rows.speculative().transact(open).await?;
        let slow = |_| Error::unavailable("storage is slow to give the branch's roles");
        let roles = timeout(READ_TIMEOUT, self.roles_at_head(&timeline)).await.map_err(slow)??;
        let role = roles.iter().find(|it| it.name == role.as_bytes());
        let Some(role) = role.filter(|it| !it.has_expired(SystemTime::now())) else {
            return Ok(None);
        };
        let (epoch, digest) = (branch.password_epoch(), digest_of(role.password.as_bytes()));
        let verifier = if role.has_placeholder() {
            let imported = ImportedPassword::at(branch.tenant, &hex::encode(digest));
            self.rows.get(&imported).await?.filter(|it| it.opens(&branch)).map(|it| it.verifier)
        } else {
            (role.epoch == Some(epoch.0)).then(|| role.password.clone())
        };
        Ok(verifier.and_then(|it| it.parse().ok()).map(|it| (it, PasswordStamp { epoch, digest })))
    }

    async fn roles_at_head(&self, timeline: &Timeline) -> Result<Arc<[StoredRole]>> {
        // `History::head` may fence a silent writer, which no stranger must bring about. A commit
        // that sets a password is never asynchronous.
        let head = self.history.log(timeline).head().await?;
        let StoredRoles { known, reads } = &self.stored_roles;
        let read = async {
            let _place = reads[timeline.tenant.id.0 as usize % READ_GROUPS].acquire().await;
            Ok(read_roles(&self.history.pages(timeline).await?, head).await?.into())
        };
        known.get_or_insert_async(&(timeline.id, head), read).await
    }

    /// Has these open the tenant's `main` until its roles' passwords are voided. It may be repeated.
    pub async fn import_passwords(
        &self,
        tenant: &Tenant,
        wanted: &ImportPasswords,
        request: RequestId,
    ) -> Result<()> {
        if wanted.passwords.len() > ImportPasswords::COUNT_MAX {
            return Err(Error::invalid(format_args!(
                "give at most {} passwords at once",
                ImportPasswords::COUNT_MAX
            )));
        }
        let path = BranchPath { tenant, name: FIRST_BRANCH };
        let import = self.rows.transact(|transaction| async move {
            let (main, _) = self.open(&transaction, path).await?;
            for password in &wanted.passwords {
                transaction.put(&ImportedPassword {
                    tenant: main.tenant,
                    placeholder: hex::encode(digest_of(password.placeholder.as_bytes())),
                    branch: main.id,
                    epoch: main.password_epoch(),
                    verifier: password.verifier.clone(),
                });
            }
            let entry = path.audit(request, "branch.import-passwords");
            entry.with_detail(wanted.passwords.len()).record(&transaction);
            Ok(())
        });
        import.await
    }

    /// Deletes the tenant's imported passwords, except those that open `main`.
    pub async fn forget_imported_passwords(
        &self,
        tenant: TenantId,
        main: Option<&Branch>,
    ) -> Result<()> {
        let mut all = self.rows.scan(ImportedPassword::of(tenant));
        while let Some(password) = all.try_next().await? {
            if !main.is_some_and(|main| password.opens(main)) {
                self.rows.write(|transaction| transaction.delete(password.key())).await?;
            }
        }
        Ok(())
    }
}
