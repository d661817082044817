//! The stretches of time that a timeline's lineage does not cover in full.
//!
//! A restore, a reset and a fork of the past each leave commits behind. A search of the new
//! lineage cannot tell their time from an idle one, so it is recorded here.

use serde::{Deserialize, Serialize};
use silt_api::Timestamp;
use silt_base::{Lsn, Result, TimelineId};

use super::{Branch, BranchId, Key, Row, Timeline, TimelineRef, Transaction};

/// Beyond this many, the two oldest eras become one whose commits count as dropped.
const ERAS_MAX: usize = 64;

/// The row exists only if there is an era.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Eras {
    timeline: TimelineId,
    /// In the order in which they ended.
    eras: Vec<Era>,
}

/// A time during which the branch's commits went to a timeline that its lineage has since left.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Era {
    /// `None` if it began when the era before it ended.
    pub since: Option<Timestamp>,
    /// Not before it really ended, even if the controller's clock was behind.
    pub until: Timestamp,
    /// How far the lineage has that timeline's WAL. Beyond the lineage's own start only if a rescue
    /// has copied that WAL.
    pub shared_through: Option<Lsn>,
    pub keeper: Option<Keeper>,
}

/// Where the commits of an era went, and the branch that was left with them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Keeper {
    pub timeline: TimelineRef,
    pub id: BranchId,
    pub name: String,
}

impl Era {
    /// `branch` keeps what `timeline` has after `shared_through`.
    pub fn kept_by(
        branch: &Branch,
        timeline: &Timeline,
        shared_through: Lsn,
        until: Timestamp,
    ) -> Self {
        let (id, name) = (branch.id, branch.name.clone());
        Self {
            since: None,
            until,
            shared_through: Some(shared_through),
            keeper: Some(Keeper { timeline: timeline.reference(), id, name }),
        }
    }

    /// Ends with a rescue. Nobody knows what was committed after `end`.
    fn lost_after(end: Lsn, until: Timestamp) -> Self {
        Self { since: None, until, shared_through: Some(end), keeper: None }
    }

    /// The era that follows this one if its commits bear times up to `until`. None of it is shared.
    pub fn overhang(&self, until: Option<Timestamp>) -> Option<Self> {
        let (since, keeper) = (Some(self.until), self.keeper.clone());
        let until = until.filter(|until| *until > self.until)?;
        Some(Self { since, until, shared_through: None, keeper })
    }
}

impl Eras {
    pub fn at(timeline: TimelineId) -> Key<Self> {
        Key::new(timeline)
    }

    pub async fn of(transaction: &Transaction, timeline: TimelineId) -> Result<Self> {
        let stored = transaction.get(&Self::at(timeline)).await?;
        Ok(stored.unwrap_or(Self { timeline, eras: Vec::new() }))
    }

    /// The era that `time` lies in. That of a reset overlaps those inherited from the parent, and
    /// goes first.
    pub fn around(&self, time: Timestamp) -> Option<&Era> {
        let mut later = self.eras.iter().filter(|era| time < era.until);
        let dropped = later.clone().find(|era| era.since.is_some_and(|since| since <= time));
        dropped.or_else(|| later.find(|era| era.since.is_none()))
    }

    /// What a reset drops of a branch made at `began`: all since then, and whatever its earlier
    /// resets and restores refused around that stretch.
    pub fn dropped_by_reset(&self, began: Timestamp, until: Timestamp) -> Era {
        let mut dropped = Era { since: Some(began), until, shared_through: None, keeper: None };
        for era in self.eras.iter().filter(|era| era.until > began) {
            dropped.since = era.since.into_iter().chain(dropped.since).min();
            dropped.until = dropped.until.max(era.until);
        }
        dropped
    }

    /// Stores these eras as `heir`'s, followed by those that have just `ended`.
    pub fn inherit(
        self,
        transaction: &Transaction,
        heir: &Timeline,
        ended: impl IntoIterator<Item = Era>,
    ) {
        let inherited = self.passed_to(heir.id, heir.start, ended);
        if !inherited.eras.is_empty() {
            transaction.put(&inherited);
        }
    }

    /// The same after a rescue. `heir` has all commits through `end`, even if it starts earlier.
    pub fn rescue(self, transaction: &Transaction, heir: TimelineId, end: Lsn, now: Timestamp) {
        transaction.put(&self.passed_to(heir, end, Some(Era::lost_after(end, now))));
    }

    fn passed_to(
        self,
        timeline: TimelineId,
        start: Lsn,
        ended: impl IntoIterator<Item = Era>,
    ) -> Self {
        let mut eras = Vec::from_iter(self.eras.into_iter().chain(ended));
        for era in &mut eras {
            era.shared_through = era.shared_through.map(|shared| shared.min(start));
        }
        while eras.len() > ERAS_MAX {
            let oldest = eras.remove(0);
            let next = &mut eras[0];
            next.since = oldest.since.min(next.since);
            next.until = oldest.until.max(next.until);
            next.shared_through = oldest.shared_through.min(next.shared_through);
            next.keeper = None;
        }
        assert!(eras.len() <= ERAS_MAX);
        Self { timeline, eras }
    }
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
        let mut eras = Eras { timeline: TimelineId(0), eras: Vec::new() };
        for number in 1..=100 {
            let (until, start) = (Timestamp(10 * number), Lsn(number));
            let ended = Era { since: None, until, shared_through: Some(start), keeper: None };
            eras = eras.passed_to(TimelineId(number.into()), start, Some(ended));
        }
        let shared = |eras: &Eras, time| eras.around(Timestamp(time))?.shared_through;
        let expected = [Some(Lsn(1)), Some(Lsn(1)), Some(Lsn(100)), None];
        assert_eq!([5, 365, 995, 1000].map(|time| shared(&eras, time)), expected);
        let further_back = eras.passed_to(TimelineId(101), Lsn(50), None);
        assert_eq!(shared(&further_back, 995), Some(Lsn(50)));
    }
}
