//! Recognises the times that Silt 0.1's restores, resets and forks of the past left behind.
//!
//! That release recorded no [`crate::rows::Era`]s, but it left traces:
//!
//! - A reset set the branch's `moment` to its own time.
//! - A restore copied the branch's row, with the same `parent` and `moment`, for the branch that
//!   keeps the old state. The copy's `created_at` is the time of the restore.
//! - If that branch was deleted since, the timeline that was left is still the new one's parent.
//!
//! Two forks of one time look like such a copy too, which can cost a refusal but no wrong answer.
//! A timeline that was left and deleted leaves no trace, so a time where one may have been is refused.

use silt_api::Timestamp;
use silt_base::{Error, ErrorKind, Lsn, Result, Term};
use silt_postgres::history::last_commit_time;

use super::{Ancestry, History, Point};
use crate::rows::{Branch, Read, Timeline};

impl History {
    /// Refuses `time` unless `found` is the last commit that the branch had made by then.
    pub async fn check_old_restores(
        &self,
        branch: &Branch,
        timeline: &Timeline,
        time: Timestamp,
        found: &Point,
    ) -> Result<()> {
        // A commit on a later timeline shows that `time` is after all that 0.1 did. The lineage need
        // not have the timeline that 0.1 restored to: a fork passes over one with no WAL of its own.
        let ancestry = self.ancestry_down_to(timeline, found.position).await?;
        if ancestry.timelines().iter().all(|timeline| timeline.created_at.is_some()) {
            return Ok(());
        }
        let refuse = |whereabouts: &str| {
            Err(Error::not_kept(format_args!(
                "{time} is not in the branch's present history, or Silt 0.1 left no record that it \
                 is; {whereabouts}. The present history's last commit before it is at {}",
                found.position
            )))
        };
        // The other branches can only refuse the time. An answer does not show them, so it need not
        // wait until their changes are confirmed.
        let all = self.rows.all(Branch::of(branch.tenant));
        let all = Read::all_of(all).await.0?;
        let line = line_at(branch, &all, time);
        if line.iter().any(|it| (it.created_at..it.moment).contains(&time)) {
            return refuse("the history that had it was reset");
        }
        let mut witnesses = Vec::from_iter(line.iter().flat_map(|it| keepers(it, &all, time)));
        witnesses.sort_by_key(|previous_history| previous_history.created_at);
        witnesses.extend(line.iter().skip(1).rev());
        for rollback_guard in witnesses {
            let Some(theirs) = self.rows.get(&Timeline::at(rollback_guard.timeline_ref())).await?
            else {
                continue;
            };
            if self.has_later_commit_by(&theirs, time, found).await? {
                return refuse(&format!(
                    "branch {}/{} has it",
                    timeline.tenant.name, rollback_guard.name
                ));
            }
        }
        let holder = line.last().expect("it starts with the branch");
        if self.was_left_unkept(holder, &all, &ancestry, time, found).await? {
            return refuse("the branch that kept the state before a restore was deleted");
        }
        match Box::pin(self.may_have_been_elsewhere(holder, &ancestry, time)).await? {
            true => refuse("a restore may have left it to a branch that was deleted since"),
            false => Ok(()),
        }
    }

    /// Whether `time` is of 0.1's day, and lies where the lineage goes from one timeline to the next.
    /// `ancestry` ends with the one that has the last commit by then.
    ///
    /// A keeper that goes on from the very end of that one is no exception: restores to that LSN
    /// leave the same rows.
    async fn may_have_been_elsewhere(
        &self,
        branch: &Branch,
        ancestry: &Ancestry,
        time: Timestamp,
    ) -> Result<bool> {
        let [.., fork, left] = ancestry.timelines() else { return Ok(false) };
        Ok(left.created_at.is_none()
            && left.id != branch.timeline
            && time <= self.rows.clock().first_reading()?
            && !self.has_commit_after(&ancestry.timelines()[0], time, fork.start).await?)
    }

    /// Whether the lineage of `other` had gone on from `found` by `time`.
    async fn has_later_commit_by(
        &self,
        other: &Timeline,
        time: Timestamp,
        found: &Point,
    ) -> Result<bool> {
        let commit = match self.commit_by(other, time).await {
            Err(error) if matches!(error.kind(), ErrorKind::NotKept | ErrorKind::NotFound) => {
                return Ok(false);
            }
            commit => commit?,
        };
        Ok(commit > found.position)
    }

    /// Whether a restore of `branch` whose keeper has gone may have come after `time`. It came
    /// after the last commit that it left, and before both the upgrade and the present history's next.
    async fn was_left_unkept(
        &self,
        branch: &Branch,
        all: &[Branch],
        ancestry: &Ancestry,
        time: Timestamp,
        found: &Point,
    ) -> Result<bool> {
        let timeline = &ancestry.timelines()[0];
        for pair in ancestry.timelines().windows(2) {
            let (fork, left) = (&pair[0], &pair[1]);
            let is_restore = fork.created_at.is_none()
                && fork.start > branch.forked_at
                && left.is_ended
                && left.horizon < Lsn::MAX;
            let position = found.position.max(fork.start);
            let point = Point { position, author: Term(0), ..found.clone() };
            if !is_restore || !self.has_later_commit_by(left, time, &point).await? {
                continue;
            }
            let end = self.log(left).head().await?;
            let last = Timestamp::from(last_commit_time(&self.pages(left).await?, end).await?);
            let is_over =
                |it: &Branch| is_copy(it, branch) && (last..=time).contains(&it.created_at);
            if all.iter().any(is_over) {
                continue;
            }
            let head = self.log(timeline).head().await?;
            if time <= last.max(self.rows.clock().first_reading()?)
                || self.has_commit_after(timeline, time, head).await?
            {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

/// `branch` and its parents, as far as the first that existed at `time` or has no parent left.
fn line_at<'a>(branch: &'a Branch, all: &'a [Branch], time: Timestamp) -> Vec<&'a Branch> {
    let parent = |child: &&Branch| {
        let born = all.iter().filter(|it| is_copy(it, child)).map(|it| it.created_at).min();
        let (id, _) = child.parent.as_ref().filter(|_| time < born.unwrap_or(child.created_at))?;
        all.iter().find(|it| it.id == *id)
    };
    std::iter::successors(Some(branch), parent).take(all.len().max(1)).collect()
}

/// The branches that restores after `time` may have left with the history of `branch`.
fn keepers<'a>(
    branch: &'a Branch,
    all: &'a [Branch],
    time: Timestamp,
) -> impl Iterator<Item = &'a Branch> {
    all.iter().filter(move |it| it.id != branch.id && is_copy(it, branch) && time < it.created_at)
}

fn is_copy(one: &Branch, other: &Branch) -> bool {
    one.parent == other.parent && one.moment == other.moment && !one.is_reserved()
}
