//! Loading a branch anew without anyone seeing it half loaded: an empty branch to load, and a
//! replacement of one branch's state by another's.

use std::time::Duration;

use silt_api::{CreateEmptyBranch, FIRST_BRANCH, ReplaceBranch, check_branch_name};
use silt_base::{Error, Lsn, Result, TenantId};

use super::change::record;
use super::delete::record_deletion;
use super::protection::check_unprotected;
use super::{BranchPath, Branches, new_branch, put_branch, taken};
use crate::history;
use crate::rows::{
    Branch, Change, Cluster, EmptyImage, Key, Receipt, RequestId, Safeguards, Sanitized, Tenant,
    Timeline,
};

/// A replacement must work without object storage, so it waits no longer for that.
const RECORD_PATIENCE: Duration = Duration::from_secs(5);

impl Branches {
    /// Makes a branch that forks from the tenant's image, as `main` once did. It shares no history,
    /// so it keeps none alive.
    pub async fn create_empty(
        &self,
        path: BranchPath<'_>,
        wanted: &CreateEmptyBranch,
        request: RequestId,
    ) -> Result<Branch> {
        check_branch_name(path.name)?;
        let create = self.rows.transact(|transaction| async move {
            let tenant = path.tenant.check_alive(&transaction).await?;
            match (Receipt::find(&transaction, request).await?, transaction.get(&path.key()).await?)
            {
                (Some(receipt), named) => {
                    let named = named.ok_or_else(|| path.not_found())?;
                    return Ok((path.check_same(&receipt, named)?, None));
                }
                (None, Some(_)) => return Err(taken(path)),
                (None, None) => {}
            }
            // An earlier release's image has ways to a superuser.
            if tenant.owns_image || !self.has_sound_image(&tenant).await? {
                return Err(Error::conflict(format_args!(
                    "{} cannot be refreshed: it was made of a server's files or by an earlier \
                     release, so it has no empty state to start from. Make a tenant that can, with \
                     `silt tenant import NEW --logical --from URL`",
                    tenant.facts.name
                )));
            }
            tenant.check_room_to_write(false)?;
            let grant = self.quota.grant(&tenant, request.caller).await?;
            let main = BranchPath { name: FIRST_BRANCH, ..path };
            let (_, main) = self.open_to_read(&transaction, main).await?;
            let image_end = self.history.ancestry(&main).await?.last().start;
            let timeline = Timeline::first(tenant.facts, image_end);
            let now = Box::pin(self.history.clocks.now()).await?;
            let time_to_live = wanted.ttl_seconds.map(Duration::from_secs);
            let branch = Branch {
                expires_at: time_to_live.map(|life| now.own + life),
                time_to_live,
                safeguards: Safeguards { is_staging: true, ..Safeguards::default() },
                ..new_branch(path.name, &timeline, now.earliest())
            };
            transaction.put(&timeline);
            put_branch(&transaction, &branch);
            transaction.put(&Receipt::about(request, branch.id));
            path.audit(request, "branch.create").with_detail("empty").record(&transaction);
            Ok((branch, Some(grant)))
        });
        Ok(create.await?.0)
    }

    /// Whether the tenant's empty image was made under the present rules.
    async fn has_sound_image(&self, tenant: &Tenant) -> Result<bool> {
        if tenant.policy.sanitized != Sanitized::InPart {
            return Ok(tenant.policy.sanitized == Sanitized::Always);
        }
        let first = self.rows.get(&Key::<Cluster>::all()).await?.and_then(|it| it.current_image());
        let others = self.rows.all(Key::<EmptyImage>::all()).await?;
        let mut current = others.iter().filter_map(EmptyImage::current_image).chain(first);
        Ok(current.any(|image| image.id == tenant.facts.image))
    }

    /// Points `path` at a fork of the head of another branch, and purges that if it was made empty. As
    /// after a reset, the old state of a branch that was ever protected can be undeleted.
    pub async fn replace(
        &self,
        path: BranchPath<'_>,
        wanted: &ReplaceBranch,
        if_first_of: Option<TenantId>,
        request: RequestId,
    ) -> Result<Branch> {
        let with = BranchPath { name: &wanted.with, ..path };
        if with.name == path.name {
            return Err(Error::invalid(format_args!("{path} cannot replace itself")));
        }
        let begin = self.rows.transact(|transaction| async move {
            if let Some(receipt) = Receipt::find(&transaction, request).await? {
                return Ok(receipt);
            }
            let (branch, old) = self.open(&transaction, path).await?;
            if if_first_of.is_some_and(|tenant| tenant != old.tenant.id || old.parent.is_some()) {
                return Err(Error::conflict(format_args!("{path} has been replaced meanwhile")));
            }
            if branch.safeguards.was_protected {
                old.check_has_head()?;
            }
            let (other, timeline) = self.open(&transaction, with).await?;
            if other.has_superuser && !branch.grants_superuser() {
                return Err(Error::conflict(format_args!(
                    "`app` is a superuser in {with}, so that cannot replace {path}"
                )));
            }
            let (head, eras) = self
                .rewind_point(&transaction, request.caller, &branch, (&other, &timeline), None)
                .await?;
            let child = history::add_fork(&transaction, &head);
            eras.inherit(&transaction, &child);
            let change =
                Change::Replace { timeline: child.id, forked_at: head.position, keep_as: None };
            let receipt = Receipt::about(request, branch.id);
            // Tokens for `branch` may follow only what is masked, and has nothing of the tenant's past.
            let keeps_tokens = wanted.masked && other.safeguards.is_staging;
            record(&transaction, if keeps_tokens { branch } else { branch.rewound() }, change);
            if other.safeguards.is_staging {
                check_unprotected(with, &other, "deleted")?;
                record_deletion(&transaction, other, None, with.audit(request, "branch.delete"));
                // The deletion would drop the half-loaded states too, but may finish after `change`.
                transaction.put(&Timeline { horizon: Lsn::MAX, ..timeline });
            }
            transaction.put(&receipt);
            let detail = format_args!("with {} at {}", with.name, head.position);
            path.audit(request, "branch.replace").with_detail(detail).record(&transaction);
            Ok(receipt)
        });
        let receipt = begin.await?;
        // If the purge cannot finish now, a task finishes it, and the replacement need not wait.
        self.finish_change(path.tenant.facts.id, with.name).await.ok();
        let replaced = path.check_same(&receipt, self.get(path).await?)?;
        let record = Box::pin(self.history.search.record_load(&replaced));
        if !matches!(tokio::time::timeout(RECORD_PATIENCE, record).await, Ok(Ok(()))) {
            tracing::warn!(%path, "only the catalog knows of this load until its next snapshot");
        }
        self.end_stray_readers(path, "is replaced").await.map(|()| replaced)
    }
}
