//! Gives eras to the restores, resets and forks of Silt 0.1, which recorded none.
//!
//! It left these traces:
//!
//! - A reset set the branch's `moment` to its own time.
//! - A restore copied the branch's row, with the same `parent` and `moment`, for the branch that
//!   keeps the old state. Two forks of one time look the same, which can cost only a refusal.
//! - A timeline belongs to one branch for all its life. So if a parent is still on the timeline that
//!   a branch forked from, that timeline tells what each time before the fork means.
//!
//! Wherever else a lineage goes from one timeline to the next, a third may have come between and
//! been deleted without a trace. That becomes a [`Gap`].

use std::collections::{BTreeSet, HashMap};
use std::iter::successors;

use futures::{StreamExt, TryStreamExt, stream};
use silt_api::Timestamp;
use silt_base::{Lsn, Result, TenantId, TimelineId};

use crate::rows::{
    Branch, Change, ClockRecord, DeletedBranch, Era, Eras, Gap, Key, PreviousHistory, Rows,
    Timeline, Version,
};

pub const STEP: &str = "eras-of-0.1";
const COMMITS_AT_ONCE: usize = 32;

pub async fn record_eras(rows: &Rows) -> Result<()> {
    let mut tenants = BTreeSet::new();
    let mut timelines = rows.scan(Key::<Timeline>::all());
    while let Some(timeline) = timelines.try_next().await? {
        tenants.extend(timeline.created_at.is_none().then_some(timeline.tenant.id));
    }
    // Silt 0.1 kept no count of time, so it ran until the count began, or else until now.
    let clock = rows.get(&Key::<ClockRecord>::all()).await?;
    let upgraded_at = clock.and_then(|it| it.first_reading()).unwrap_or_else(Timestamp::now);
    for tenant in tenants {
        let traces = &Traces::read(rows, tenant, upgraded_at).await?;
        let record = |subject| record_one(rows, traces, subject);
        let subjects = stream::iter(traces.subjects()).map(Ok);
        subjects.try_for_each_concurrent(COMMITS_AT_ONCE, record).await?;
    }
    Ok(())
}

async fn record_one(
    rows: &Rows,
    traces: &Traces,
    (branch, timeline): (&Branch, &Timeline),
) -> Result<()> {
    let (eras, gaps) = &traces.infer(branch, timeline);
    if gaps.is_empty() {
        return Ok(());
    }
    let record = rows.transact(|transaction| async move {
        let key = Key::<Version>::all();
        let (version, mut stored) =
            tokio::try_join!(transaction.get(&key), Eras::of(&transaction, timeline.id))?;
        // Once another controller has finished, the timeline may be gone.
        if version.is_some_and(|it| !it.migrated.contains(STEP)) && stored.gaps.is_empty() {
            stored.gaps.clone_from(gaps);
            stored.prepend(eras.clone());
            stored.inherit(&transaction, timeline);
        }
        Ok(())
    });
    record.await
}

/// One tenant's rows.
struct Traces {
    /// By id, with the deleted ones.
    branches: HashMap<u128, Branch>,
    timelines: HashMap<TimelineId, Timeline>,
    /// When the first of the rows that are copies of each other was made.
    births: HashMap<(Option<u128>, Timestamp), Timestamp>,
    /// The branch whose lineage has the most of each timeline, and how much.
    keepers: HashMap<TimelineId, (Lsn, PreviousHistory)>,
    /// Silt 0.1 did nothing from then on.
    upgraded_at: Timestamp,
}

impl Traces {
    async fn read(rows: &Rows, tenant: TenantId, upgraded_at: Timestamp) -> Result<Self> {
        let (mut branches, deleted, timelines) = tokio::try_join!(
            rows.all(Branch::of(tenant)),
            rows.all(DeletedBranch::starting(tenant, "")),
            rows.all(Timeline::of(tenant)),
        )?;
        branches.retain(|branch| !branch.is_reserved());
        branches.sort_by_key(|branch| branch.created_at);
        branches.extend(deleted.into_iter().map(|deleted| deleted.branch));
        let timelines = timelines.into_iter().map(|timeline| (timeline.id, timeline)).collect();
        let (births, keepers) = Default::default();
        let mut traces = Self { branches: HashMap::new(), timelines, births, keepers, upgraded_at };
        branches.into_iter().for_each(|branch| traces.add(branch));
        Ok(traces)
    }

    fn add(&mut self, branch: Branch) {
        let birth = self.births.entry(copied_fields(&branch)).or_insert(branch.created_at);
        *birth = branch.created_at.min(*birth);
        let (mut next, mut through) = (self.timelines.get(&branch.timeline), Lsn::MAX);
        // A controller whose clock was behind may have dated the upgrade too early.
        if next.is_some_and(|own| own.created_at.is_none()) {
            self.upgraded_at = self.upgraded_at.max(branch.created_at).max(branch.moment);
        }
        while let Some(timeline) = next {
            if self.keepers.get(&timeline.id).is_none_or(|(most, _)| *most < through) {
                self.keepers.insert(timeline.id, (through, PreviousHistory::of(&branch, timeline)));
            }
            (next, through) =
                (timeline.parent.and_then(|id| self.timelines.get(&id)), timeline.start);
        }
        self.branches.insert(branch.id.0, branch);
    }

    /// Each branch with its timeline, and with the one that an unfinished change will move it to.
    fn subjects(&self) -> Vec<(&Branch, &Timeline)> {
        let mut subjects = Vec::new();
        for branch in self.branches.values() {
            let next = match branch.change {
                Some(Change::Replace { timeline, .. }) => Some(timeline),
                _ => None,
            };
            let own = next.into_iter().chain([branch.timeline]);
            subjects.extend(own.filter_map(|id| Some((branch, self.timelines.get(&id)?))));
        }
        subjects
    }

    fn infer(&self, branch: &Branch, timeline: &Timeline) -> (Vec<Era>, Vec<Gap>) {
        let (mut eras, mut gaps) = (Vec::new(), Vec::new());
        // For the timeline of each parent: until when that parent's history is also this branch's.
        let mut parents = HashMap::new();
        let mut until = self.upgraded_at;
        let parent_of = |it: &&Branch| self.branches.get(&it.parent.as_ref()?.0.0);
        for holder in successors(Some(branch), parent_of).take(self.branches.len()) {
            if holder.id != branch.id {
                parents.insert(holder.timeline, (holder, until));
            }
            let (birth, reset) = (self.births[&copied_fields(holder)], holder.moment.min(until));
            if birth < reset {
                let (since, shared_through) = (Some(birth), None);
                eras.push(Era { since, until: reset, shared_through, previous_history: None });
            }
            until = until.min(birth);
        }
        let left_by = |fork: &Timeline| self.timelines.get(&fork.parent?);
        for fork in successors(Some(timeline), |fork| left_by(fork)) {
            let Some(left) = left_by(fork).filter(|it| it.created_at.is_none()) else { continue };
            let parent = parents.get(&left.id);
            let since = parent.map_or(Timestamp(0), |&(_, until)| until);
            if since == self.upgraded_at {
                continue;
            }
            eras.extend(parent.map(|&(parent, until)| Era {
                since: None,
                until,
                shared_through: Some(fork.start),
                previous_history: Some(PreviousHistory::of(parent, left)),
            }));
            let keeper = self.keepers.get(&left.id).filter(|(most, _)| *most > fork.start);
            gaps.push(Gap {
                times: since..self.upgraded_at,
                after: left.parent.map_or(Lsn::ZERO, |_| left.start),
                through: fork.start,
                keeper: keeper.map(|(_, keeper)| keeper.clone()),
            });
        }
        eras.sort_by_key(|era| era.until);
        (eras, gaps)
    }
}

/// What a restore leaves the same in the branch and in the one that keeps its old state.
fn copied_fields(branch: &Branch) -> (Option<u128>, Timestamp) {
    (branch.parent.as_ref().map(|(id, _)| id.0), branch.moment)
}
