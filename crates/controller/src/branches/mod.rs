//! Branches: creating, finding and waking them, and their URLs.

mod change;
mod delete;
mod late_seals;
mod legacy;
mod logins;
mod past;
mod protection;
mod quota;
mod replace;
mod rotation;
mod sanitizing;
mod stops;
mod undelete;
mod unlogged;
mod wake;

use std::sync::Arc;
use std::time::{Duration, Instant};

use silt_api::{
    At, BRANCH_NAME_LENGTH_MAX, CreateBranch, FIRST_BRANCH, Timestamp, check_branch_name,
};
use silt_base::{Error, Result, TimelineId, planted};

pub use self::change::record_rescue;
pub use self::logins::Logins;
use self::quota::BranchQuota;
pub use self::wake::{Announcements, Occasion, Waker};
use crate::cluster::Nodes;
use crate::computes::Computes;
use crate::history::{self, History};
use crate::metrics::METRICS;
use crate::rows::{
    AuditEntry, Branch, BranchId, Caller, Disposability, Eras, PreviousHistory, Receipt, RequestId,
    Row, Rows, Safeguards, Task, Tenant, Timeline, Transaction, Work,
};

const LABEL_LENGTH_MAX: usize = 200;
/// `silt run` gives its fork no more than this at a time.
const RUN_TIME_TO_LIVE_MAX: Duration = Duration::from_hours(1);

/// A branch as a request names it, in a tenant that the caller was found to reach.
#[derive(Clone, Copy)]
pub struct BranchPath<'a> {
    pub tenant: &'a Tenant,
    pub name: &'a str,
}

impl BranchPath<'_> {
    fn key(&self) -> crate::rows::Key<Branch> {
        Branch::at(self.tenant.facts.id, self.name)
    }

    /// The entry for the audit log that says that `request` did `action` to this branch.
    pub fn audit(&self, request: RequestId, action: &str) -> AuditEntry {
        AuditEntry::new(Some(request.caller), action, self.name).of(&self.tenant.facts)
    }

    /// `named` has this name now. Fails if the request of `receipt` was about an earlier branch.
    pub fn check_same(&self, receipt: &Receipt, named: Branch) -> Result<Branch> {
        match receipt.is_about(named.id) {
            true => Ok(named),
            false => Err(Error::not_found(format_args!(
                "that request took effect on an earlier branch {self}, which was deleted"
            ))),
        }
    }

    fn not_found(&self) -> Error {
        Error::not_found(format_args!("there is no branch {self}"))
    }
}

impl std::fmt::Display for BranchPath<'_> {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{}/{}", self.tenant.facts.name, self.name)
    }
}

pub struct Branches {
    rows: Rows,
    nodes: Arc<Nodes>,
    history: Arc<History>,
    computes: Arc<Computes>,
    quota: BranchQuota,
}

impl Branches {
    pub fn new(
        rows: Rows,
        nodes: Arc<Nodes>,
        history: Arc<History>,
        computes: Arc<Computes>,
    ) -> Self {
        Self { quota: BranchQuota::new(rows.clone()), rows, nodes, history, computes }
    }

    /// Gives a branch to `fork`, which has the tail of `rescued` that could not be checked. `source`
    /// names the branch of `rescued`, unless that timeline has ended.
    pub async fn name_tail(
        &self,
        transaction: &Transaction,
        rescued: TimelineId,
        source: Option<&str>,
        fork: &Timeline,
    ) -> Result<()> {
        let name = tail_name(rescued);
        if transaction.get(&Branch::at(fork.tenant.id, &name)).await?.is_some() {
            return Err(Error::conflict(format_args!("there is already a branch {name}")));
        }
        let now = Box::pin(self.history.clocks.now()).await?;
        Eras::of(transaction, rescued).await?.rescue(transaction, fork.id, fork.start, now);
        let source = Branch::at(fork.tenant.id, source.unwrap_or_default());
        let source = transaction.get(&source).await?.filter(|it| it.timeline == rescued);
        let has_superuser = source.is_some_and(|it| it.has_superuser);
        let branch = Branch { has_superuser, ..new_branch(&name, fork, now.earliest()) };
        put_branch(transaction, &branch);
        Ok(())
    }

    /// The branch, after finishing any change that it is in the middle of.
    pub async fn get(&self, path: BranchPath<'_>) -> Result<Branch> {
        self.rows
            .transact(|transaction| async move { self.settled(&transaction, path).await })
            .await
    }

    /// Like [`Branches::get`], for a caller and a tenant that have only been guessed.
    pub async fn get_for(&self, caller: Caller, path: BranchPath<'_>) -> Result<Branch> {
        let get = |transaction| async move {
            let checked = caller.reconfirm(&transaction, path.tenant);
            Ok(tokio::try_join!(checked, self.settled(&transaction, path))?.1)
        };
        self.rows.speculative().transact(get).await
    }

    pub async fn timeline(&self, path: BranchPath<'_>) -> Result<Timeline> {
        let open =
            self.rows.transact(|transaction| async move { self.open(&transaction, path).await });
        Ok(open.await?.1)
    }

    #[cfg(test)]
    pub async fn create(
        &self,
        tenant: &Tenant,
        wanted: &CreateBranch,
        request: RequestId,
    ) -> Result<Branch> {
        Ok(self.create_with(tenant, wanted, request, |_, _| None::<()>).await?.0)
    }

    /// Forks a branch in one transaction. No other node hears of it.
    ///
    /// `also` may add to that transaction, given the new timeline. Its result comes back unless the
    /// request is a repeat.
    pub async fn create_with<T>(
        &self,
        tenant: &Tenant,
        wanted: &CreateBranch,
        request: RequestId,
        also: impl Fn(&Transaction, Timeline) -> Option<T>,
    ) -> Result<(Branch, Option<T>)> {
        let began = Instant::now();
        check_branch_name(&wanted.name)?;
        if wanted.label.as_ref().is_some_and(|label| label.chars().count() > LABEL_LENGTH_MAX) {
            return Err(Error::invalid(format_args!(
                "a label has at most {LABEL_LENGTH_MAX} letters"
            )));
        }
        let path = BranchPath { tenant, name: &wanted.name };
        let from = BranchPath { tenant, name: wanted.from.as_deref().unwrap_or(FIRST_BRANCH) };
        let (rows, also) = (self.rows.speculative(), &also);
        let create = rows.transact(|transaction| async move {
            let key = path.key();
            Receipt::expect_none(&transaction, request);
            transaction.expect_absent(path.key());
            let (tenant, receipt, existing, ()) = tokio::try_join!(
                request.caller.reconfirm(&transaction, tenant),
                Receipt::find(&transaction, request),
                transaction.get(&key),
                transaction.prefetch(from.key()),
            )?;
            match (receipt, existing) {
                (Some(receipt), named) => {
                    let named = named.ok_or_else(|| path.not_found())?;
                    return Ok((path.check_same(&receipt, named)?, None, None, None));
                }
                (None, Some(_)) => return Err(taken(path)),
                (None, None) => {}
            }
            tenant.check_room_to_write(false)?;
            let grant = self.quota.grant(&tenant, request.caller).await?;
            let (parent, timeline) = Box::pin(self.open_at(&transaction, from, wanted.at)).await?;
            let fork = self.fork_point(&transaction, request.caller, &parent, &timeline, wanted.at);
            let (point, mut eras) = Box::pin(fork).await?;
            parent.check_may_become(path.name)?;
            let now = Box::pin(self.history.clocks.now()).await?;
            // A reset refuses the times from here on, so this must not be too late.
            let created_at = now.earliest();
            let moment = match wanted.at {
                None => Some(created_at),
                Some(At::Time(time)) => Some(time),
                Some(At::Position(_)) => point.saved_at.map(|time| time.min(created_at)),
            };
            // A fork of the past leaves out what its parent has done since.
            if wanted.at.is_some() {
                let previous_history = PreviousHistory::of(&parent, &timeline);
                eras.end(point.position, Some(previous_history), now);
            }
            let child = history::add_fork(&transaction, &point);
            eras.inherit(&transaction, &child);
            let mut branch = Branch {
                label: wanted.label.clone(),
                has_superuser: parent.grants_superuser()
                    || tenant.policy.fork_superuser && path.name != FIRST_BRANCH,
                moment: moment.unwrap_or(created_at).max(tenant.created_at),
                parent: Some((parent.id, parent.name)),
                expires_at: wanted.ttl_seconds.map(|ttl| now.own + Duration::from_secs(ttl)),
                time_to_live: wanted.ttl_seconds.map(Duration::from_secs),
                dated_early_by: now.cluster.since(created_at),
                ..new_branch(&wanted.name, &child, created_at)
            };
            if wanted.disposable && planted::is_on("forks-are-disposable") {
                branch.disposability = Disposability::Disposable;
            }
            branch.safeguards.is_by_forks_only = request.caller.is_forks_only;
            branch.safeguards.made_by = request.caller.source.and(Some(request.caller.token));
            put_branch(&transaction, &branch);
            transaction.put(&Receipt::about(request, branch.id));
            let detail = format_args!("from {} at {}", from.name, point.position);
            path.audit(request, "branch.create").with_detail(detail).record(&transaction);
            // Has the row remembered, for the wake or the deletion that follows.
            transaction.expect_absent(child.key());
            let undated = moment.is_none().then_some(point);
            Ok((branch, also(&transaction, child), undated, Some(grant)))
        });
        let (branch, added, undated, _grant) = create.await?;
        // A run's fork is soon dropped, and that is slower once its row has changed.
        if let Some(point) = undated.filter(|_| !is_for_a_run(wanted)) {
            self.fill_in_moment(&branch, point);
        }
        METRICS.fork_seconds.observe(began.elapsed().as_secs_f64());
        Ok((branch, added))
    }

    /// The branch and its timeline. `transaction` then commits only while both are as they are now,
    /// and the tenant is not being deleted.
    pub async fn open(
        &self,
        transaction: &Transaction,
        path: BranchPath<'_>,
    ) -> Result<(Branch, Timeline)> {
        let tenant = path.tenant.check_alive(transaction);
        let (_, branch) = tokio::try_join!(tenant, self.settled(transaction, path))?;
        let timeline = history::row_of(transaction, branch.timeline_ref()).await?;
        // Success changes the row, so the transaction runs again. The past can be read without.
        if timeline.is_membership_unverified() {
            Box::pin(self.history.search.settle(timeline.reference())).await.ok();
        }
        Ok((branch, timeline))
    }

    async fn open_parent(
        &self,
        transaction: &Transaction,
        path: BranchPath<'_>,
        branch: &Branch,
    ) -> Result<(Branch, Timeline)> {
        let Some((id, name)) = &branch.parent else {
            return Err(Error::conflict(format_args!("{path} has no parent to be reset to")));
        };
        let parent = BranchPath { name, ..path };
        if transaction.get(&parent.key()).await?.is_none_or(|found| found.id != *id) {
            return Err(Error::conflict(format_args!("the parent of {path}, {name}, was deleted")));
        }
        self.open(transaction, parent).await
    }

    /// The branch, once it is in the middle of no change.
    async fn settled(&self, transaction: &Transaction, path: BranchPath<'_>) -> Result<Branch> {
        let branch = transaction.get(&path.key()).await?.ok_or_else(|| path.not_found())?;
        if branch.change.is_none() {
            return Ok(branch);
        }
        // That changes the row which was just read, so the transaction runs again.
        Box::pin(self.finish_change(branch.tenant, &branch.name)).await?;
        Err(Error::unavailable(format_args!("{path} is being changed")))
    }
}

/// A branch with no parent and no time to live.
pub fn new_branch(name: &str, timeline: &Timeline, created_at: Timestamp) -> Branch {
    Branch {
        tenant: timeline.tenant.id,
        name: name.to_owned(),
        id: BranchId::generate(),
        salt: rand::random(),
        timeline: timeline.id,
        parent: None,
        forked_at: timeline.start,
        moment: created_at,
        created_at,
        expires_at: None,
        time_to_live: None,
        dated_early_by: Duration::ZERO,
        change: None,
        safeguards: Safeguards::default(),
        label: None,
        continues: None,
        disposability: Disposability::Never,
        has_superuser: false,
        rewinds: 0,
        rescues: 0,
        stops: 0,
    }
}

/// Whether the fork is used at once, and not for long.
fn is_for_a_run(wanted: &CreateBranch) -> bool {
    wanted.start && wanted.ttl_seconds.is_some_and(|it| it <= RUN_TIME_TO_LIVE_MAX.as_secs())
}

/// Such as `main-before-20270104T100000.250Z`.
fn name_for_old_state(branch: &str) -> String {
    let suffix = format!("-before-{}", Timestamp::now().to_string().replace(['-', ':'], ""));
    let room = branch.floor_char_boundary(BRANCH_NAME_LENGTH_MAX - suffix.len());
    format!("{}{suffix}", &branch[..room])
}

pub fn tail_name(rescued: TimelineId) -> String {
    format!("tail-{rescued}")
}

fn put_branch(transaction: &Transaction, branch: &Branch) {
    assert!(!(branch.safeguards.is_protected && branch.expires_at.is_some()));
    transaction.put(branch);
    expiry(branch).inspect(|task| transaction.put(task));
}

fn delete_branch(transaction: &Transaction, branch: &Branch) {
    transaction.delete(branch.key());
    expiry(branch).inspect(|task| transaction.delete(task.key()));
}

pub fn expiry(branch: &Branch) -> Option<Task> {
    let due = branch.expires_at?;
    Some(Work::Expire { tenant: branch.tenant, branch: branch.name.clone() }.at(due))
}

fn taken(path: BranchPath<'_>) -> Error {
    Error::conflict(format_args!("there is already a branch {path}"))
}
