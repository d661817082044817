//! A timeline and its ancestors.

use std::fmt::Display;
use std::sync::Arc;

use silt_base::{Error, Lineage, Lsn, Shard};
use silt_wire::protocol::pages::Subject;

use crate::rows::{Timeline, TimelineRef};

/// A timeline first, and after each its parent. Never empty.
pub struct Ancestry(Vec<Timeline>);

impl Ancestry {
    pub fn of(timeline: Timeline) -> Self {
        Self(vec![timeline])
    }

    pub fn last(&self) -> &Timeline {
        self.0.last().expect("never empty")
    }

    /// Whether Silt 0.1 made the tenant. It must reach the tenant's first timeline.
    pub fn is_from_0_1(&self) -> bool {
        self.last().created_at.is_none()
    }

    pub fn timelines(&self) -> &[Timeline] {
        &self.0
    }

    /// The next ancestor, unless the last one's own history holds `position`.
    ///
    /// A timeline's start belongs to its parent. So a fork of a branch that has written nothing
    /// is its sibling, and no lineage grows longer than the history in it.
    pub fn next_for(&self, position: Lsn) -> Option<TimelineRef> {
        self.last().parent_ref().filter(|_| position <= self.last().start)
    }

    pub fn push(&mut self, parent: Timeline) {
        self.0.push(parent);
    }

    /// That of `fork`, if its parent is among these.
    pub fn of_fork(mut self, fork: &Timeline) -> Option<Self> {
        let parent = self.0.iter().position(|it| Some(it.id) == fork.parent)?;
        self.0.splice(..parent, [fork.clone()]);
        Some(self)
    }

    /// Whether `position` lies before the fork from an ancestor whose history was dropped. Older
    /// ancestors and siblings may keep the position, but not for this timeline.
    pub fn is_cut_off(&self, position: Lsn) -> bool {
        self.0.windows(2).any(|pair| pair[1].horizon == Lsn::MAX && position < pair[0].start)
    }

    pub fn not_kept(&self, why: impl Display) -> Error {
        Error::not_kept(format_args!("{why}; the oldest position kept is {}", self.oldest_kept()))
    }

    /// The position from which every later one is kept.
    pub fn oldest_kept(&self) -> Lsn {
        let mut oldest = Lsn::MAX;
        for timeline in &self.0 {
            oldest = oldest.min(timeline.horizon);
            if timeline.horizon > timeline.start {
                break;
            }
        }
        oldest
    }

    pub fn lineage(&self) -> Arc<Lineage> {
        let (timeline, ancestors) = self.0.split_first().expect("never empty");
        Arc::new(Lineage {
            tenant: timeline.tenant.id,
            shard_count: timeline.tenant.shard_count,
            timeline: timeline.spec(),
            ancestors: ancestors.iter().map(Timeline::spec).collect(),
            image: timeline.tenant.image,
            postgres: timeline.tenant.postgres,
        })
    }

    pub fn subject(&self, shard: Shard) -> Subject {
        Subject { lineage: Some(self.lineage()), shard: shard.number }
    }
}

#[cfg(test)]
mod tests {
    use silt_base::{ImageId, PostgresVersion, TenantId};

    use super::*;
    use crate::rows::TenantFacts;

    fn oldest_kept(starts_and_horizons: &[(u64, u64)]) -> u64 {
        let tenant = TenantFacts {
            id: TenantId(1),
            name: "t".into(),
            shard_count: 1,
            image: ImageId(1),
            postgres: PostgresVersion::V15,
        };
        let timelines = starts_and_horizons.iter().map(|&(start, horizon)| Timeline {
            horizon: Lsn(horizon),
            ..Timeline::first(tenant.clone(), Lsn(start))
        });
        Ancestry(timelines.collect()).oldest_kept().0
    }

    #[test]
    fn kept_history_runs_into_ancestors_until_the_first_gap() {
        assert_eq!(oldest_kept(&[(50, 50), (30, 30), (10, 10)]), 10);
        assert_eq!(oldest_kept(&[(50, 60), (30, 30), (10, 10)]), 60);
        assert_eq!(oldest_kept(&[(50, 50), (30, 40), (10, 10)]), 40);
        assert_eq!(oldest_kept(&[(50, 50), (30, 70), (10, 10)]), 50);
        assert_eq!(oldest_kept(&[(50, 50), (30, u64::MAX), (10, 10)]), 50);
    }
}
