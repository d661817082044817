//! The points of a branch's past that a user may name.

use std::time::Duration;

use silt_api::At;
use silt_base::{Error, Result, planted};

use super::{BranchPath, Branches, empty_tables};
use crate::history::{self, Point};
use crate::rows::{Branch, Caller, Eras, Row, Timeline, Transaction};

const MOMENT_PATIENCE: Duration = Duration::from_secs(10);

impl Branches {
    /// The point that `at` names, or the head. The past needs no majority of acceptors, even while
    /// a change waits for one.
    pub async fn resolve(
        &self,
        path: BranchPath<'_>,
        at: Option<At>,
    ) -> Result<(Branch, Timeline, Point)> {
        let resolve = self.rows.transact(|transaction| async move {
            let (branch, timeline) = self.open_at(&transaction, path, at).await?;
            let point = self.point_to_read(&transaction, &branch, &timeline, at).await?;
            Ok((branch, timeline, point))
        });
        resolve.await
    }

    /// Like [`Branches::open`], for reading or forking the point `at`. If that is in the past, a
    /// change that cannot be finished is left as it is.
    pub async fn open_at(
        &self,
        transaction: &Transaction,
        path: BranchPath<'_>,
        at: Option<At>,
    ) -> Result<(Branch, Timeline)> {
        match self.open(transaction, path).await {
            Err(error) if error.is_retryable() && at.is_some() => {
                let (branch, timeline) = self.open_to_read(transaction, path).await?;
                // If the change has been finished after all, the transaction must run again.
                let now = self.rows.get(&path.key()).await?;
                now.filter(|now| now.change == branch.change).ok_or(error)?;
                Ok((branch, timeline))
            }
            opened => opened,
        }
    }

    /// Like [`Branches::point_to_read`], with the author that a pin needs.
    pub async fn point(
        &self,
        transaction: &Transaction,
        branch: &Branch,
        timeline: &Timeline,
        at: Option<At>,
    ) -> Result<Point> {
        let point = self.point_to_read(transaction, branch, timeline, at).await?;
        if at.is_some() { self.history.with_author(point).await } else { Ok(point) }
    }

    /// [`history::History::resolve`] for a branch, whose past ends at its fork once its parent is
    /// deleted. The lineage does not show that if the parent had written nothing.
    async fn point_to_read(
        &self,
        transaction: &Transaction,
        branch: &Branch,
        timeline: &Timeline,
        at: Option<At>,
    ) -> Result<Point> {
        let point = self.history.resolve(transaction, timeline, at).await?;
        let is_before_fork = match at {
            None => return Ok(point),
            Some(At::Position(_)) => point.position < branch.forked_at,
            Some(At::Time(time)) => time < branch.moment && point.position <= branch.forked_at,
        };
        if let Some(At::Time(time)) = at {
            self.history.check_gaps(transaction, timeline, time, point.position).await?;
            // In WAL without dates a time means the last commit. That can precede the fork, and the
            // fork's maker may see nothing from before it.
            let start = branch.forked_at;
            if branch.safeguards.made_by.is_some() && !is_before_fork && point.position < start {
                return Box::pin(self.history.resolve(transaction, timeline, Some(start.into())))
                    .await;
            }
        }
        let Some((id, name)) = branch.parent.as_ref().filter(|_| is_before_fork) else {
            return Ok(point);
        };
        let parent = transaction.get(&Branch::at(branch.tenant, name)).await?;
        if parent.is_some_and(|parent| parent.id == *id) {
            return Ok(point);
        }
        Err(Error::not_kept(format_args!(
            "that is before {} was forked from {name}, which was deleted; \
             the oldest position kept is {}",
            branch.name, branch.forked_at
        )))
    }

    /// Like [`Branches::point`], for a point that is to be forked. The fork inherits the eras.
    pub(super) async fn fork_point(
        &self,
        transaction: &Transaction,
        caller: Caller,
        branch: &Branch,
        timeline: &Timeline,
        at: Option<At>,
    ) -> Result<(Point, Eras)> {
        let at = at.filter(|_| !planted::is_on("fork-ignores-its-position"));
        let point = self.point(transaction, branch, timeline, at);
        let (mut point, eras) = tokio::try_join!(point, Eras::of(transaction, timeline.id))?;
        caller.require_right_to_read(branch, timeline, point.position)?;
        // A clean stop puts the changed unlogged rows in the WAL.
        if at.is_none()
            && point.may_lack_unlogged_rows
            && Box::pin(self.computes.stop_if_unused(timeline.id)).await
        {
            point = Box::pin(self.point(transaction, branch, timeline, None)).await?;
        }
        let point = point.check_depth()?;
        Box::pin(self.history.secure(&point)).await?;
        Ok((point, eras))
    }

    /// A [`Self::fork_point`] that `fork` is to be rewound to. Its maker keeps its URL, so that token too
    /// must have the right to see it.
    pub(super) async fn rewind_point(
        &self,
        transaction: &Transaction,
        caller: Caller,
        fork: &Branch,
        (branch, timeline): (&Branch, &Timeline),
        at: Option<At>,
    ) -> Result<(Point, Eras)> {
        let (point, eras) = self.fork_point(transaction, caller, branch, timeline, at).await?;
        // The answer goes by that row, and the writer's host may not have told a controller yet.
        if point.may_lack_unlogged_rows {
            empty_tables::note_change(transaction, point.timeline.reference()).await?;
        }
        let Some(maker) = caller.other_maker(transaction, fork).await? else {
            return Ok((point, eras));
        };
        // Protection takes a fork from its maker, but not the URL that this has fetched.
        let mut unprotected = branch.clone();
        unprotected.safeguards.was_protected = false;
        if maker.require_right_to_read(&unprotected, timeline, point.position).is_err() {
            let first =
                if fork.safeguards.was_protected { "" } else { "revoke that token and then " };
            return Err(Error::conflict(format_args!(
                "the token {} made {}, and may not see that state of {}: make a new fork, or \
                 {first}rotate this fork's password",
                maker.token, fork.name, branch.name
            )));
        }
        Ok((point, eras))
    }

    /// Looks up the time of a new fork's `point` in the background, since that takes object storage.
    /// If it fails, the branch goes on showing the time at which it was made.
    pub(super) fn fill_in_moment(&self, branch: &Branch, point: Point) {
        let (rows, history) = (self.rows.clone(), self.history.clone());
        let (key, timeline) = (branch.key(), branch.timeline);
        tokio::spawn(tokio::time::timeout(MOMENT_PATIENCE, async move {
            let (key, time) = (&key, history.time_of(&point.timeline, point.position).await?);
            let Some(tenant) = rows.tenant_until_purged(&point.timeline.tenant).await? else {
                return Ok(());
            };
            let time = time.max(tenant.created_at);
            let fill_in = rows.transact(|transaction| async move {
                if let Some(branch) =
                    transaction.get(key).await?.filter(|it| it.timeline == timeline)
                {
                    transaction.touch(&Branch { moment: time.min(branch.moment), ..branch });
                }
                Ok(())
            });
            fill_in.await
        }));
    }

    /// Like [`Branches::open`], but leaves a change unfinished, since finishing needs a majority of
    /// acceptors. A read-only compute that starts meanwhile is stopped when the timeline is ended.
    pub(super) async fn open_to_read(
        &self,
        transaction: &Transaction,
        path: BranchPath<'_>,
    ) -> Result<(Branch, Timeline)> {
        let tenant = path.tenant.check_alive(transaction);
        let (_, branch) = tokio::try_join!(tenant, self.unsettled(transaction, path))?;
        let timeline = history::row_of(transaction, branch.timeline_ref()).await?;
        Ok((branch, timeline))
    }

    /// The branch as it is before any change that it is in the middle of.
    pub(super) async fn unsettled(
        &self,
        transaction: &Transaction,
        path: BranchPath<'_>,
    ) -> Result<Branch> {
        match transaction.get(&path.key()).await? {
            Some(branch) if !branch.is_reserved() => Ok(branch),
            _ => self.settled(transaction, path).await,
        }
    }
}
