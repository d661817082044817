//! What the statuses of several acceptors prove together.
//!
//! Every function takes statuses that were asked for after `membership` was known, and that name
//! no newer one.

use std::collections::BTreeMap;

use silt_base::{Lsn, Member, Membership, Term, planted};

use crate::{Fate, Reach, Status, TermHistory};

pub type Statuses = BTreeMap<Member, Status>;

/// A committed position, with a term whose log, like every later term's, contains it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Saved {
    pub position: Lsn,
    pub term: Term,
}

/// What the winner of an election asks acceptors to adopt.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Mandate {
    pub history: TermHistory,
    pub sealed: bool,
}

fn lists(membership: &Membership) -> impl Iterator<Item = &Vec<Member>> {
    std::iter::once(&membership.members).chain(&membership.successors)
}

/// The greatest value that a majority of `members` reach.
fn majority_value<V: Ord + Copy>(members: &[Member], value: impl Fn(&Member) -> V) -> Option<V> {
    let mut values: Vec<V> = members.iter().map(value).collect();
    values.sort_unstable_by(|a, b| b.cmp(a));
    values.get(members.len() / 2).copied()
}

/// The greatest value that a quorum reaches. A member without a value reaches none.
pub(crate) fn quorum_value<V: Ord + Copy>(
    membership: &Membership,
    value: impl Fn(&Member) -> Option<V>,
) -> Option<V> {
    lists(membership).map(|members| majority_value(members, &value).flatten()).min().flatten()
}

/// The election rule: once a quorum has voted for `term`, continue the most advanced voter's log.
pub fn mandate(membership: &Membership, term: Term, votes: &Statuses) -> Option<Mandate> {
    if !membership.is_quorum(|member| votes.contains_key(member)) {
        return None;
    }
    let donor = votes.values().max_by_key(|vote| match planted::is_on("donor-by-term") {
        true => Reach { term: vote.promised, end: vote.end },
        false => vote.reach(),
    })?;
    Some(Mandate {
        history: donor.history.continued(term, donor.end, donor.commit),
        sealed: votes.values().any(|vote| vote.fate == Fate::Sealed),
    })
}

/// The commit rule: how far a quorum holds the log of `term`.
///
/// A log that ends before the term's start does not count. It still ranks by an older term in
/// elections, so a rival could win and overwrite it.
pub fn committed_in(membership: &Membership, term: Term, statuses: &Statuses) -> Option<Lsn> {
    let end_of = |member: &Member| {
        let status = statuses.get(member).filter(|status| status.history.term() == term)?;
        let started = status.end >= status.history.term_start();
        (started || planted::is_on("commit-below-term-start")).then_some(status.end)
    };
    if planted::is_on("one-acceptor-commits") {
        return membership.members.iter().filter_map(end_of).max();
    }
    quorum_value(membership, end_of)
}

/// The highest position known to be committed, by the commit rule or on any member's word.
pub fn saved(membership: &Membership, statuses: &Statuses) -> Option<Saved> {
    let known = statuses.values().map(|status| {
        let term = status.history.term();
        let proven = committed_in(membership, term, statuses);
        Saved { position: status.commit.max(proven.unwrap_or_default()), term }
    });
    known.max()
}

/// A position that nothing committed before the statuses were asked for lies beyond.
///
/// A commit is on a majority, so it is at most what a majority reaches, supposing the worst of the
/// silent. In a joint membership either list may have committed alone: the members before it, and
/// the successors after it, for a client that knows more than the acceptors have been told.
pub fn ceiling(membership: &Membership, statuses: &Statuses) -> Option<Lsn> {
    const UNKNOWN: Reach = Reach { term: Term(u64::MAX), end: Lsn::MAX };
    if !membership.is_quorum(|member| statuses.contains_key(member)) {
        return None;
    }
    // A member that was cut back for sharing no term with a history may have held commits up to
    // where that history begins.
    let once_reached = |status: &Status| {
        let cut_off = status.history.forgotten().filter(|forgotten| forgotten.end > status.end);
        cut_off.unwrap_or(status.reach())
    };
    let reach = |member: &Member| statuses.get(member).map_or(UNKNOWN, once_reached);
    Some(lists(membership).filter_map(|members| majority_value(members, reach)).max()?.end)
}

/// The hand-over rule: whether the successors can do without the members.
///
/// The statuses must come from acceptors that have taken the joint membership, so that `ceiling`
/// bounds all that the members can ever commit alone. A joint quorum that follows one term up to
/// there has both the log and a promise as high as any that the members can elect alone.
pub fn is_handed_over(membership: &Membership, ceiling: Lsn, statuses: &Statuses) -> bool {
    statuses.values().map(|status| status.history.term()).any(|term| {
        membership.is_quorum(|member| {
            statuses.get(member).is_some_and(|status| status.is_level(term, ceiling))
        })
    })
}
