//! Finds the history of an ended timeline that purges have left to no branch.
//!
//! A restore, a rescue and an undelete each leave an ended timeline as the past of one or two branches.
//! So the purge of one branch cannot tell by itself what may go.

use std::collections::{HashMap, HashSet};
use std::iter::successors;

use futures::{StreamExt, TryStreamExt};
use silt_base::{Lsn, Result, TimelineId};

use super::{History, row_of};
use crate::rows::{Abandoned, Branch, DeletedBranch, Pin, Row, Timeline, TimelineRef, Work};

/// Pins are listed as of one moment, and so in one page. A timeline that has more keeps its history.
const PINS_MAX: usize = 20_000;

impl History {
    /// The ancestors of `timeline` that `branch` itself has been on, and that still have a history.
    pub async fn earlier_timelines(
        &self,
        branch: &Branch,
        timeline: &Timeline,
    ) -> Result<Vec<Timeline>> {
        let (mut earlier, mut child) = (Vec::new(), timeline.clone());
        while let Some(parent) = child.parent_ref().filter(|_| child.start > branch.forked_at)
            && let Some(parent) = self.rows.get(&Timeline::at(parent)).await?
        {
            earlier.extend((parent.horizon < Lsn::MAX).then(|| parent.clone()));
            child = parent;
        }
        Ok(earlier)
    }

    /// Drops the history of those of `timelines` whose branches are all purged, as a purge does on
    /// a branch's last timeline.
    pub async fn drop_if_unclaimed(&self, timelines: &[Timeline]) -> Result<()> {
        let mut ended = Vec::from_iter(timelines);
        ended.retain(|it| it.is_ended && it.horizon < Lsn::MAX);
        let Some(tenant) = ended.first().map(|it| it.tenant.id) else { return Ok(()) };
        let deleted = self.rows.scan(DeletedBranch::starting(tenant, "")).map_ok(|it| it.branch);
        let branches = self.rows.scan(Branch::of(tenant)).chain(deleted);
        let origins = origins(&branches.try_collect::<Vec<_>>().await?);
        for timeline in ended {
            // Acceptors that return after a rescue may have commits that go on from its last state.
            if self.may_be_claimed(timeline, &origins).await?
                || !matches!(Box::pin(self.continuation_of(timeline)).await, Ok(None))
            {
                continue;
            }
            let drop = self.rows.transact(|transaction| async move {
                if let Some(row) = transaction.get(&timeline.key()).await? {
                    transaction.put(&Work::Reclaim(row.reference()).now());
                    transaction.put(&Timeline { horizon: Lsn::MAX, ..row });
                }
                Ok(())
            });
            drop.await?;
        }
        Ok(())
    }

    /// False only if each descendant is shown to belong to a branch that was forked after `ended`
    /// began. A claim passes only from one descendant to another, so none can arise later.
    async fn may_be_claimed(
        &self,
        ended: &Timeline,
        origins: &HashMap<TimelineId, Lsn>,
    ) -> Result<bool> {
        let (mut pending, mut cleared) = (vec![ended.id], HashSet::new());
        // A restore can move a claim from a child up to its parent. So a timeline is cleared only by
        // a listing of pins whose holders had all been cleared before it.
        while let Some(&parent) = pending.last() {
            let pins = self.rows.page(&Pin::on(parent), None, PINS_MAX).await?;
            if pins.len() == PINS_MAX || cleared.len() > PINS_MAX {
                return Ok(true);
            }
            let before = (pending.len(), cleared.len());
            for id in pins.into_iter().map(|pin| TimelineId(pin.holder.0)) {
                match origins.get(&id) {
                    Some(origin) if *origin <= ended.start => return Ok(true),
                    None if !cleared.contains(&id) => {}
                    _ => continue,
                }
                let holder = Timeline::at(TimelineRef { id, ..ended.reference() });
                match self.rows.get(&holder).await?.filter(|child| child.horizon < Lsn::MAX) {
                    Some(child) if !child.is_ended => return Ok(true),
                    Some(_) => pending.push(id),
                    None => drop(cleared.insert(id)),
                }
            }
            if (pending.len(), cleared.len()) == before {
                cleared.extend(pending.pop());
            }
        }
        Ok(false)
    }

    /// Gives up what follows `last_pin` and the horizon on an ended timeline that is uploaded through its `end`.
    /// Returns the last position that is kept, if that is not the end.
    ///
    /// A new pin on such a timeline is made through a descendant, and so not beyond that one's own.
    pub async fn abandon_after(
        &self,
        timeline: &Timeline,
        last_pin: Lsn,
        end: Lsn,
    ) -> Result<Option<Lsn>> {
        let last_pin = last_pin.max(timeline.horizon);
        let (pins, beyond) = (Pin::on(timeline.id), Pin::past(timeline.id, last_pin));
        if last_pin >= timeline.abandoned.map_or(end, |it| it.after)
            || !self.rows.page(&pins, Some(&beyond), 1).await?.is_empty()
        {
            return Ok(timeline.abandoned.map(|it| it.after));
        }
        let record = self.rows.transact(|transaction| async move {
            let row = row_of(&transaction, timeline.reference()).await?;
            if row.abandoned.is_none_or(|it| it.after > last_pin) {
                let abandoned = Some(Abandoned { after: last_pin, next_commit: last_pin });
                transaction.put(&Timeline { abandoned, ..row });
            }
            Ok(Some(last_pin))
        });
        record.await
    }
}

/// Where the past of each branch's timeline begins. It includes that of the branch's parents, up to one
/// that is purged: a restore can leave a parent's former timeline with no other descendant of its own.
fn origins(branches: &[Branch]) -> HashMap<TimelineId, Lsn> {
    let by_id = HashMap::<_, _>::from_iter(branches.iter().map(|it| (it.id.0, it)));
    let own = |it: &Branch| it.parent.as_ref().map_or(Lsn::ZERO, |_| it.forked_at);
    let origin = |branch| {
        let line =
            successors(Some(branch), |it: &&Branch| by_id.get(&it.parent.as_ref()?.0.0).copied());
        line.take(branches.len()).map(own).fold(Lsn::MAX, Ord::min)
    };
    branches.iter().map(|it| (it.timeline, origin(it))).collect()
}
