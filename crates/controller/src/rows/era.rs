//! The stretches of time that a timeline's lineage does not cover in full.
//!
//! A restore, a reset and a fork of the past each leave commits behind. A search of the new
//! lineage cannot tell their time from an idle one, so it is recorded here.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use silt_api::Timestamp;
use silt_base::{Lsn, Result, TimelineId};

use super::{Branch, BranchId, Key, Row, Timeline, TimelineRef, Transaction};

/// Beyond this many, two of the oldest eras become one whose commits count as dropped. So do margins.
const ERAS_MAX: usize = 64;

/// The row exists only if there is an era or a gap.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Eras {
    timeline: TimelineId,
    /// In the order in which they ended.
    eras: Vec<Era>,
    /// In the same order.
    margins: Vec<Margin>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub gaps: Vec<Gap>,
}

/// A place where the lineage leaves a timeline of Silt 0.1, which may have had an era there and
/// recorded none. It lasts from that timeline's last commit in the lineage to the lineage's next.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Gap {
    /// The gap lies within these.
    pub times: Range<Timestamp>,
    /// The lineage has that timeline's WAL `after` one LSN and `through` another.
    pub after: Lsn,
    pub through: Lsn,
    /// A branch that had more of it. Only for people.
    pub keeper: Option<PreviousHistory>,
}

impl Gap {
    /// Whether `time` is in the gap if no later commit follows `commit` on its timeline.
    pub fn may_hold(&self, time: Timestamp, commit: Lsn) -> bool {
        self.times.contains(&time) && self.after < commit && commit <= self.through
    }
}

/// A time during which the branch's commits went to a timeline that its lineage has since left.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Era {
    /// `None` if it began when the era before it ended.
    pub since: Option<Timestamp>,
    /// By the cluster's time. What other clocks add to it is a [`Margin`].
    pub until: Timestamp,
    /// How far the lineage has that timeline's WAL. Beyond the lineage's own start only if a rescue
    /// has copied that WAL.
    pub shared_through: Option<Lsn>,
    pub previous_history: Option<PreviousHistory>,
}

/// Times that belong to an era by some clock, but not by the cluster's time.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Margin {
    pub times: Range<Timestamp>,
    /// The lineage's WAL after this was written once the era had ended.
    pub own_after: Lsn,
    /// The timeline that was left, if it can tell what the times mean within the era.
    pub left: Option<TimelineRef>,
}

/// The present, by the cluster's time and by the controller's own clock.
#[derive(Clone, Copy, Debug)]
pub struct Now {
    pub cluster: Timestamp,
    pub own: Timestamp,
}

impl Now {
    /// Not before the present, whichever of the two is wrong.
    pub fn latest(self) -> Timestamp {
        self.cluster.max(self.own)
    }

    /// Not after the present, whichever of the two is wrong.
    pub fn earliest(self) -> Timestamp {
        self.cluster.min(self.own)
    }
}

/// Where the commits of an era went, and the branch that was left with them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PreviousHistory {
    pub timeline: TimelineRef,
    pub id: BranchId,
    pub name: String,
}

impl PreviousHistory {
    pub fn of(branch: &Branch, timeline: &Timeline) -> Self {
        Self { timeline: timeline.reference(), id: branch.id, name: branch.name.clone() }
    }
}

impl Eras {
    pub fn at(timeline: TimelineId) -> Key<Self> {
        Key::new(timeline)
    }

    pub async fn of(transaction: &Transaction, timeline: TimelineId) -> Result<Self> {
        let stored = transaction.get(&Self::at(timeline)).await?;
        Ok(stored.unwrap_or(Self::none(timeline)))
    }

    pub fn none(timeline: TimelineId) -> Self {
        Self { timeline, eras: Vec::new(), margins: Vec::new(), gaps: Vec::new() }
    }

    /// Adds eras that ended before those that are here.
    pub fn prepend(&mut self, earlier: Vec<Era>) {
        self.eras.splice(..0, earlier);
    }

    /// The era that `time` lies in. That of a reset overlaps those inherited from the parent, and
    /// goes first.
    pub fn around(&self, time: Timestamp) -> Option<&Era> {
        let mut later = self.eras.iter().filter(|era| time < era.until);
        let dropped = later.clone().find(|era| era.since.is_some_and(|since| since <= time));
        dropped.or_else(|| later.find(|era| era.since.is_none()))
    }

    /// Whether the lineage has left no commit behind from `time` on, by any clock. Gaps do not count:
    /// all heirs of a timeline have the same, and each checks its own.
    pub fn are_all_over_by(&self, time: Timestamp) -> bool {
        self.eras.iter().all(|era| era.until <= time)
            && self.margins.iter().all(|margin| margin.times.end <= time)
    }

    pub fn margins_around(&self, time: Timestamp) -> impl Iterator<Item = &Margin> {
        self.margins.iter().filter(move |margin| margin.times.contains(&time))
    }

    /// Ends an era that the lineage shares through `shared`. With no keeper, the rest is lost.
    pub fn end(&mut self, shared: Lsn, previous_history: Option<PreviousHistory>, now: Now) {
        let left = previous_history.as_ref().map(|previous_history| previous_history.timeline);
        let until = now.cluster;
        self.eras.push(Era { since: None, until, shared_through: Some(shared), previous_history });
        if until < now.own {
            self.margins.push(Margin { times: until..now.own, own_after: shared, left });
        }
    }

    /// Ends the era of a `branch` that is reset to `start`. That drops all since it left its parent,
    /// and whatever its `former` eras and margins refused around that stretch.
    pub fn drop_all_of(&mut self, branch: &Branch, former: &Self, start: Lsn, now: Now) {
        // The keeper of a restore is younger than its history.
        let began = match branch.moment < branch.created_at {
            true => branch.moment,
            false => branch.created_at + branch.dated_early_by,
        };
        let is_own_reset =
            |era: &Era| era.since.is_some() && self.eras.iter().all(|it| it.until != era.until);
        let mut dropped = began..now.cluster;
        for era in former.eras.iter().filter(|era| era.until > began || is_own_reset(era)) {
            dropped = joined(&dropped, &(era.since.unwrap_or(began)..era.until));
        }
        let mut times = joined(&dropped, &(branch.created_at..now.own));
        for margin in former.margins.iter().filter(|margin| margin.times.end >= dropped.start) {
            times = joined(&times, &margin.times);
        }
        if times != dropped {
            self.margins.push(Margin { times, own_after: start, left: None });
        }
        let (since, until) = (Some(dropped.start), dropped.end);
        self.eras.push(Era { since, until, shared_through: None, previous_history: None });
    }

    /// Stores these eras as `heir`'s.
    pub fn inherit(self, transaction: &Transaction, heir: &Timeline) {
        self.inherited_by(heir).inspect(|row| transaction.put(row));
    }

    /// The row that [`Self::inherit`] stores, if it stores one.
    pub fn inherited_by(self, heir: &Timeline) -> Option<Self> {
        (!self.eras.is_empty() || !self.gaps.is_empty())
            .then(|| self.passed_to(heir.id, heir.start))
    }

    /// The same after a rescue. `heir` has all commits through `end`, even if it starts earlier,
    /// and nobody knows what was committed after that.
    pub fn rescue(mut self, transaction: &Transaction, heir: TimelineId, end: Lsn, now: Now) {
        self.end(end, None, now);
        transaction.put(&self.passed_to(heir, end));
    }

    fn passed_to(self, timeline: TimelineId, start: Lsn) -> Self {
        let Self { mut eras, mut margins, mut gaps, .. } = self;
        for era in &mut eras {
            era.shared_through = era.shared_through.map(|shared| shared.min(start));
        }
        while eras.len() > ERAS_MAX {
            let index = first_to_merge(&eras);
            let oldest = eras.remove(index);
            let next = &mut eras[index];
            next.since = oldest.since.min(next.since);
            next.until = oldest.until.max(next.until);
            next.shared_through = oldest.shared_through.min(next.shared_through);
            next.previous_history = None;
        }
        for margin in &mut margins {
            margin.own_after = margin.own_after.min(start);
        }
        while margins.len() > ERAS_MAX {
            let oldest = margins.remove(0);
            let times = joined(&oldest.times, &margins[0].times);
            let own_after = oldest.own_after.max(margins[0].own_after);
            margins[0] = Margin { times, own_after, left: None };
        }
        gaps.retain(|gap| gap.after < start);
        for gap in &mut gaps {
            gap.through = gap.through.min(start);
        }
        Self { timeline, eras, margins, gaps }
    }
}

/// Of several restores to one point, only the first ends an era whose WAL the lineage has. So the
/// others are merged before it.
fn first_to_merge(eras: &[Era]) -> usize {
    let are_repeats = |three: &[Era]| {
        three.iter().all(|era| era.since.is_none() && era.shared_through == three[0].shared_through)
    };
    eras.windows(3).take(2).position(are_repeats).map_or(0, |first| first + 1)
}

fn joined(one: &Range<Timestamp>, other: &Range<Timestamp>) -> Range<Timestamp> {
    one.start.min(other.start)..one.end.max(other.end)
}

impl Row for Eras {
    const TABLE: &str = "eras";

    fn key(&self) -> Key<Self> {
        Self::at(self.timeline)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn beyond_the_limit_the_oldest_eras_share_less_and_no_time_is_forgotten() {
        let mut eras = Eras::none(TimelineId(0));
        for number in 1..=100 {
            let (until, start) = (Timestamp(10 * number), Lsn(number));
            eras.end(start, None, Now { cluster: until, own: Timestamp(until.0 + 3) });
            eras = eras.passed_to(TimelineId(number.into()), start);
        }
        let shared = |eras: &Eras, time| eras.around(Timestamp(time))?.shared_through;
        let expected = [Some(Lsn(1)), Some(Lsn(1)), Some(Lsn(100)), None];
        assert_eq!([5, 365, 995, 1000].map(|time| shared(&eras, time)), expected);
        assert!((1..=100).all(|it| eras.margins_around(Timestamp(10 * it + 2)).count() == 1));
        let further_back = eras.passed_to(TimelineId(101), Lsn(50));
        assert_eq!(shared(&further_back, 995), Some(Lsn(50)));
    }

    #[test]
    fn restores_to_one_point_do_not_crowd_out_the_era_that_it_lies_in() {
        for first in [1, 2, 30, 100] {
            let mut eras = Eras::none(TimelineId(0));
            for number in 1..=300 {
                let (now, start) = (Timestamp(10 * number), Lsn(number.min(first)));
                let id = TimelineId(number.into());
                let timeline = TimelineRef { tenant: silt_base::TenantId(1), id };
                let left =
                    PreviousHistory { timeline, id: BranchId::generate(), name: "old".into() };
                eras.end(start, Some(left), Now { cluster: now, own: now });
                eras = eras.passed_to(id, start);
            }
            let left = eras.around(Timestamp(10 * first - 1)).unwrap().previous_history.as_ref();
            assert_eq!(left.map(|it| it.timeline.id), Some(TimelineId(first.into())));
            assert!((0..3000).all(|time| eras.around(Timestamp(time)).is_some()));
        }
    }
}
