//! Reads what a plan is made from.
//!
//! Rows are read through the transaction that will commit the plan, so they may be guesses: that
//! commit compares them all.

use silt_api::{CreateBranch, FIRST_BRANCH, check_branch_name};
use silt_base::{Context, Error, Result};
use silt_wire::ComputeMode;
use silt_wire::protocol::control::Password;

use super::early::StorageFacts;
use super::{Occasion, Waker};
use crate::branches::quota::Grant;
use crate::branches::{BranchPath, taken};
use crate::history::Point;
use crate::rollback::Verified;
use crate::rows::{
    Branch, Eras, Now, Owners, Receipt, RequestId, Slot, Tenant, Timeline, Transaction, Unconfirmed,
};

const LABEL_LENGTH_MAX: usize = 200;

/// What is known of a branch that is to have a compute.
pub struct Facts {
    pub tenant: Tenant,
    pub branch: Branch,
    pub timeline: Timeline,
    /// The computes that the timeline has in the mode that is wanted.
    pub slot: Slot,
    /// For a login, its role's password.
    pub password: Option<Password>,
    /// For a start or a takeover that has come before.
    pub receipt: Option<Receipt>,
}

impl Facts {
    pub fn path(&self) -> BranchPath<'_> {
        BranchPath { tenant: &self.tenant, name: &self.branch.name }
    }
}

/// Where a new compute begins, with the evidence that it may.
pub enum StartingPoint {
    /// The end of the timeline's WAL, for a writer.
    Head(Verified),
    /// A point that is still kept, for a reader.
    Past(Point),
}

/// A request for a fork, with a valid name and label.
#[derive(Clone, Copy)]
pub struct ForkRequest<'a> {
    /// This may be an old copy.
    pub tenant: &'a Tenant,
    pub wanted: &'a CreateBranch,
    pub id: RequestId,
    /// Whether the fork is to get a writer at once.
    pub starts_writer: bool,
}

impl<'a> ForkRequest<'a> {
    pub fn new(
        tenant: &'a Tenant,
        wanted: &'a CreateBranch,
        id: RequestId,
        starts_writer: bool,
    ) -> Result<Self> {
        check_branch_name(&wanted.name)?;
        if wanted.label.as_ref().is_some_and(|label| label.chars().count() > LABEL_LENGTH_MAX) {
            return Err(Error::invalid(format_args!(
                "a label has at most {LABEL_LENGTH_MAX} letters"
            )));
        }
        Ok(Self { tenant, wanted, id, starts_writer })
    }

    pub fn path(&self) -> BranchPath<'a> {
        BranchPath { tenant: self.tenant, name: &self.wanted.name }
    }

    pub fn parent(&self) -> BranchPath<'a> {
        BranchPath { name: self.wanted.from.as_deref().unwrap_or(FIRST_BRANCH), ..self.path() }
    }
}

/// What is known of a point that the caller may fork.
pub struct ForkFacts {
    pub tenant: Tenant,
    pub parent: Branch,
    pub parent_timeline: Timeline,
    pub point: Point,
    /// The parent's.
    pub eras: Eras,
    pub now: Now,
}

/// What a request for a fork finds.
pub enum Found {
    /// It has come before, and has made this branch.
    Repeat(Box<Branch>),
    /// With what an early start needs, if the request starts a writer.
    Facts(Box<ForkFacts>, Option<Box<StorageFacts>>, Grant),
}

impl Waker {
    pub(super) async fn read_facts(
        &self,
        transaction: &Transaction,
        path: BranchPath<'_>,
        occasion: Occasion<'_>,
    ) -> Result<Facts> {
        let mode = occasion.mode();
        let (branch, timeline) = match mode {
            ComputeMode::Writer => self.branches.open(transaction, path).await?,
            ComputeMode::ReadAt(_) => self.branches.open_to_read(transaction, path).await?,
        };
        let tenant = path.tenant.check_alive(transaction).await?;
        let key = Slot::at(timeline.id, mode);
        let slot = match mode {
            // The second row is for `read_starting_point`.
            ComputeMode::Writer => {
                tokio::try_join!(transaction.get(&key), transaction.prefetch(undelete_of(&tenant)))?
                    .0
            }
            ComputeMode::ReadAt(_) => transaction.get(&key).await?,
        };
        let slot = slot.unwrap_or_else(|| Slot::empty(timeline.id, mode));
        let (mut password, mut receipt) = (None, None);
        match occasion {
            Occasion::Login { role, .. } => {
                password = Some(self.logins.password(&branch, role, mode)?);
            }
            // A receipt that is found costs a commit, and matters only to a new compute.
            Occasion::Start(_) if slot.current.is_some() => {}
            Occasion::Start(request) => receipt = Receipt::find(transaction, request).await?,
            Occasion::Takeover(request) => {
                receipt = Receipt::find(transaction, request).await?;
                path.check_same(&Receipt::annex_of(transaction, request).await?, branch.clone())?;
            }
        }
        Ok(Facts { tenant, branch, timeline, slot, password, receipt })
    }

    /// This may wait for other nodes, so it is read only for a request that needs a new compute.
    pub(super) async fn read_starting_point(
        &self,
        transaction: &Transaction,
        Facts { tenant, timeline, slot, .. }: &Facts,
    ) -> Result<StartingPoint> {
        if let ComputeMode::ReadAt(position) = slot.mode {
            // The password shows that a controller found this to be the end of a saved record, so no
            // acceptor is asked. But garbage collection may have dropped it since.
            let point = self.history.kept_point(transaction, timeline, position).await?;
            return Ok(StartingPoint::Past(point));
        }
        let verified = self.history.search.verify(timeline.clone()).await?;
        if timeline.membership.is_none() {
            self.memberships.check_disks().await?;
        } else if transaction.get(&undelete_of(tenant)).await?.is_some() {
            // An old catalog would have the tenant deleted, and purge these commits with it. A
            // first writer waits later, when it is announced.
            let confirmed = Box::pin(self.history.search.rollback_guard.confirm()).await;
            confirmed.context("the tenant's undelete cannot be confirmed yet")?;
        }
        Ok(StartingPoint::Head(verified))
    }

    /// The parent's acceptors are asked only once the rows allow the fork.
    pub(super) async fn read_fork_facts(
        &self,
        transaction: &Transaction,
        request: ForkRequest<'_>,
    ) -> Result<Found> {
        let (branches, caller, at) = (&self.branches, request.id.caller, request.wanted.at);
        let (path, key) = (request.path(), request.path().key());
        if request.starts_writer {
            self.memberships.check_disks().await?;
        }
        Receipt::expect_none(transaction, request.id);
        transaction.expect_absent(path.key());
        let owners = async {
            match request.starts_writer {
                true => transaction.prefetch(Owners::at(request.tenant.facts.id)).await,
                false => Ok(()),
            }
        };
        let (tenant, receipt, existing, (), ()) = tokio::try_join!(
            caller.reconfirm(transaction, request.tenant),
            Receipt::find(transaction, request.id),
            transaction.get(&key),
            transaction.prefetch(request.parent().key()),
            owners,
        )?;
        match (receipt, existing) {
            (Some(receipt), named) => {
                let named = named.ok_or_else(|| path.not_found())?;
                return Ok(Found::Repeat(Box::new(path.check_same(&receipt, named)?)));
            }
            (None, Some(_)) => return Err(taken(path)),
            (None, None) => {}
        }
        tenant.check_room_to_write(false)?;
        let grant = branches.quota.grant(&tenant, caller).await?;
        let (parent, parent_timeline) =
            Box::pin(branches.open_at(transaction, request.parent(), at)).await?;
        let point = branches.fork_point(transaction, caller, &parent, &parent_timeline, at);
        let storage = async {
            match request.starts_writer {
                true => StorageFacts::read(transaction, &parent_timeline).await,
                false => Ok(None),
            }
        };
        let ((point, eras), storage) = tokio::try_join!(Box::pin(point), storage)?;
        parent.check_may_become(path.name)?;
        let now = Box::pin(self.history.clocks.now()).await?;
        let facts = ForkFacts { tenant, parent, parent_timeline, point, eras, now };
        Ok(Found::Facts(Box::new(facts), storage.map(Box::new), grant))
    }
}

/// The row that says that the tenant's creation or undelete is not confirmed yet.
fn undelete_of(tenant: &Tenant) -> crate::rows::Key<Unconfirmed> {
    Unconfirmed::at(&Tenant::at(&tenant.facts.name))
}
