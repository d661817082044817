//! What acceptors can tell of commits that have returned without waiting to be saved.
//!
//! Such a commit returns once a quorum has been told where it ends. They keep that only in memory,
//! and pass it to no successor. So it takes a quorum that remembers to prove that there is none.

use serde::{Deserialize, Serialize};
use silt_base::{Lsn, Member, Membership};

use crate::TimelineState;
use crate::quorum::{self, Statuses};

/// What a writer tells its acceptors of changes that its saved WAL lacks.
///
/// Invariant: within a term it only grows, so an acceptor keeps the greatest. It is one number, which
/// Silt 0.3 reads as the LSN of an asynchronous commit. So the two highest bits, which hold an
/// [`Unlogged`], are set only from cluster version 7 on.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
#[serde(transparent)]
pub struct WriterNews(u64);

/// How far a writer has come with changes that it does not log as it makes them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unlogged {
    Changed = 1,
    /// A quorum has them after all, and the writer makes no more.
    Saved = 2,
}

impl WriterNews {
    /// What an acceptor says until it has heard the writer.
    pub const UNKNOWN: Self = Self(u64::MAX);
    const LSN_BITS: u32 = 62;
    const LSN_MASK: u64 = (1 << Self::LSN_BITS) - 1;

    /// The end of the last commit that returns without waiting to be saved, unless that is unknown.
    pub fn asynchronous_commit(self) -> Option<Lsn> {
        (self != Self::UNKNOWN).then_some(Lsn(self.0 & Self::LSN_MASK))
    }

    /// Whether the writer has told of [`Unlogged::Changed`], and of nothing after it.
    pub fn has_unlogged_changes(self) -> bool {
        self.0 >> Self::LSN_BITS == Unlogged::Changed as u64
    }

    /// Whether the writer has told of any [`Unlogged`] stage.
    pub fn has_had_unlogged_changes(self) -> bool {
        self != Self::UNKNOWN && self.0 >> Self::LSN_BITS != 0
    }

    pub(crate) fn note_asynchronous_commit(&mut self, end: Lsn) {
        self.0 = self.0.max(self.0 & !Self::LSN_MASK | end.0.min(Self::LSN_MASK));
    }

    pub(crate) fn note_unlogged(&mut self, stage: Unlogged) {
        self.0 = self.0.max(self.0 & Self::LSN_MASK | (stage as u64) << Self::LSN_BITS);
    }
}

/// Whether an asynchronous commit lies beyond a head.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum UnsavedCommits {
    None,
    /// No acceptor knows of one, but too few can rule it out.
    Unknown,
    /// A writer has told of one.
    Announced,
}

impl UnsavedCommits {
    /// How long ago the writer was heard does not matter: it may come back, and save them.
    pub fn beyond(head: Lsn, membership: &Membership, statuses: &Statuses) -> Self {
        let all = || statuses.values();
        if all().any(|it| it.timeline_state != TimelineState::Open) {
            return Self::None;
        }
        if all().any(|it| it.news.asynchronous_commit() > Some(head)) {
            return Self::Announced;
        }
        // A member forgets one writer's as it adopts the next, whom no quorum may ever elect.
        let newest = all().map(|it| it.history.term()).max();
        let rules_out = |member: &Member| {
            statuses.get(member).is_some_and(|it| {
                it.news.asynchronous_commit().is_some_and(|end| end <= head)
                    && Some(it.history.term()) == newest
            })
        };
        if quorum::is_reached(membership, statuses, rules_out) { Self::None } else { Self::Unknown }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn news_only_grows_and_neither_part_disturbs_the_other() {
        let mut news = WriterNews::default();
        news.note_asynchronous_commit(Lsn(80));
        assert_eq!(news, WriterNews(80), "Silt 0.3 reads an LSN");
        assert!(
            !news.has_had_unlogged_changes() && !WriterNews::UNKNOWN.has_had_unlogged_changes()
        );
        let steps = [
            (Unlogged::Changed, 40, 80, true),
            (Unlogged::Saved, 96, 96, false),
            (Unlogged::Changed, 8, 96, false),
        ];
        for (stage, commit, furthest, has_changes) in steps {
            let before = news;
            news.note_unlogged(stage);
            news.note_asynchronous_commit(Lsn(commit));
            assert_eq!(news.asynchronous_commit(), Some(Lsn(furthest)));
            assert!(news >= before && news.has_unlogged_changes() == has_changes);
            assert!(news.has_had_unlogged_changes());
        }
        news.note_asynchronous_commit(Lsn::MAX);
        assert!(news < WriterNews::UNKNOWN && !WriterNews::UNKNOWN.has_unlogged_changes());
    }
}
