//! Checks that each lane of each branch has one history, and that every read shows the right
//! moment of it.
//!
//! What a branch inherited is itself a read of its parent, as of the fork. So children are judged
//! first, and hand that read up.

use std::collections::{BTreeMap, HashMap, HashSet};

use silt_base::Lsn;

use super::chains::{Chains, Write};
use super::{Highest, Promise, Verdict};
use crate::record::*;

/// Somebody saw that a lane's newest write was `tip`.
#[derive(Clone, Copy, Debug)]
struct Sighting {
    tip: WriteId,
    span: Span,
    how: How,
}

#[derive(Clone, Copy, Debug)]
enum How {
    Acknowledged,
    Read(Source),
    Inherited(Fork),
}

#[derive(Clone, Copy, Debug)]
struct Fork {
    parent: BranchId,
    asked: Option<Lsn>,
    forked_at: Option<Lsn>,
    span: Span,
}

impl Sighting {
    fn promise(&self) -> Promise {
        match self.how {
            How::Acknowledged | How::Read(Source::Writer(_)) => Promise::SavedCommitsSurvive,
            How::Read(Source::Past(_)) => Promise::ExactReads,
            How::Inherited(_) => Promise::ExactBranches,
        }
    }

    fn is_from_a_writer(&self) -> bool {
        matches!(self.how, How::Acknowledged | How::Read(Source::Writer(_)))
    }

    fn position(&self) -> Option<Lsn> {
        match self.how {
            How::Read(Source::Past(at)) => Some(at),
            How::Inherited(fork) => fork.asked.or(fork.forked_at),
            _ => None,
        }
    }
}

pub fn judge(events: &[Event], chains: &Chains, verdict: &mut Verdict) {
    let mut sightings: BTreeMap<(BranchId, usize), Vec<Sighting>> = BTreeMap::new();
    let mut forks = HashMap::new();
    for &Event { span, ref operation } in events {
        let mut see = |branch, lane, tip, how| {
            sightings.entry((branch, lane)).or_default().push(Sighting { tip, span, how });
        };
        match *operation {
            Operation::Commit(Commit {
                branch,
                lane,
                id,
                outcome: Outcome::Acknowledged(_),
                ..
            }) => see(branch, lane, id, How::Acknowledged),
            Operation::Read { branch, source, ref lanes, stock } => {
                judge_contents(chains, branch, span, lanes, stock, verdict);
                lanes.iter().for_each(|lane| see(branch, lane.lane, lane.tip, How::Read(source)));
            }
            Operation::Fork { branch, parent, asked, forked_at } => {
                let fork = Fork { parent, asked, forked_at, span };
                let holds = asked.is_none() || forked_at <= asked;
                verdict.expect(Promise::ExactBranches, holds, span, format_args!("late: {fork:?}"));
                forks.insert(branch, fork);
            }
            _ => {}
        }
    }
    while let Some(((branch, lane), seen)) = sightings.pop_last() {
        let history = History::of(chains, branch, lane, &seen);
        history.judge(&seen, verdict);
        let Some(&fork) = forks.get(&branch) else {
            let complaint = format_args!("branch {branch} begins with a write of another");
            verdict.expect(Promise::ExactBranches, history.base == 0, seen[0].span, complaint);
            continue;
        };
        let inherited = Sighting { tip: history.base, span: fork.span, how: How::Inherited(fork) };
        sightings.entry((fork.parent, lane)).or_default().push(inherited);
    }
}

/// A database whose rows disagree with its own tips mixes pages of different moments.
fn judge_contents(
    chains: &Chains,
    branch: BranchId,
    span: Span,
    lanes: &[Lane],
    stock: Option<[Stock; 2]>,
    verdict: &mut Verdict,
) {
    let is_whole = lanes.iter().map(|lane| lane.lane).eq(0..LANES);
    let complaint = format_args!("branch {branch} has the wrong lanes: {lanes:?}");
    verdict.expect(Promise::ExactReads, is_whole, span, complaint);
    for seen in lanes {
        let expected = chains.contents(branch, seen.lane, seen.tip);
        let complaint = format_args!("branch {branch} showed {seen:?}, not {expected:?}");
        verdict.expect(Promise::ExactReads, expected == Some(*seen), span, complaint);
    }
    if let (Some(seen), Some(Lane { tip, .. })) = (stock, lanes.get(MIGRATING_LANE)) {
        let expected = chains.stock(*tip);
        let complaint = format_args!("branch {branch} after {tip} had {seen:?}, not {expected:?}");
        verdict.expect(Promise::ExactReads, seen == [expected; 2], span, complaint);
    }
}

/// The longest chain that anyone saw on one lane of one branch. All other sightings must lie on it.
struct History<'a> {
    chains: &'a Chains,
    branch: BranchId,
    lane: usize,
    /// What the branch inherited.
    base: WriteId,
    /// Its own writes, oldest first.
    own: Vec<&'a Write>,
}

impl<'a> History<'a> {
    fn of(chains: &'a Chains, branch: BranchId, lane: usize, seen: &[Sighting]) -> Self {
        let tips = seen.iter().map(|sighting| sighting.tip);
        let is_own = |tip| chains.get(tip).is_some_and(|write| write.commit.branch == branch);
        let last = tips.max_by_key(|&tip| (is_own(tip), chains.depth(tip))).unwrap_or_default();
        let mut own: Vec<_> =
            chains.ancestry(last).take_while(|write| write.commit.branch == branch).collect();
        own.reverse();
        let base = own.first().map_or(last, |write| write.commit.parent);
        Self { chains, branch, lane, base, own }
    }

    fn judge(&self, seen: &[Sighting], verdict: &mut Verdict) {
        let Self { branch, lane, .. } = self;
        for write in &self.own {
            let holds = !matches!(write.commit.outcome, Outcome::RolledBack);
            let complaint = format_args!("a rollback took effect: {:?}", write.commit);
            verdict.expect(Promise::ExactReads, holds, write.span, complaint);
            let holds = !matches!(write.commit.outcome, Outcome::Refused);
            let complaint = format_args!("a write failed, and took effect: {:?}", write.commit);
            verdict.expect(Promise::FailuresHaveNoEffect, holds, write.span, complaint);
            if matches!(write.commit.outcome, Outcome::Forbidden) {
                let complaint = format_args!("an old session committed {:?}", write.commit);
                verdict.expect(Promise::NoTrespass, false, write.span, complaint);
            }
        }
        let ids: HashSet<_> = self.own.iter().map(|write| write.commit.id).collect();
        let (on_chain, astray): (Vec<Sighting>, Vec<_>) =
            seen.iter().partition(|it| it.tip == self.base || ids.contains(&it.tip));
        for sighting in astray {
            let is_own =
                self.chains.get(sighting.tip).is_some_and(|it| it.commit.branch == *branch);
            let promise = if is_own { sighting.promise() } else { Promise::ExactBranches };
            let complaint = format_args!("branch {branch} lane {lane} later lacks {sighting:?}");
            verdict.expect(promise, false, sighting.span, complaint);
        }
        self.judge_times(&on_chain, verdict);
        self.judge_positions(&on_chain, verdict);
    }

    /// The present includes all that was acknowledged, or seen by anyone, before it was asked for.
    ///
    /// But Postgres shows a commit to its own sessions only some time after it is saved, and a fork
    /// or a read of the past can have it meanwhile.
    fn judge_times(&self, seen: &[Sighting], verdict: &mut Verdict) {
        let Self { branch, lane, chains, .. } = self;
        let reach = |it: &Sighting| (it.span.end, chains.depth(it.tip));
        let known: Highest<_> = seen.iter().map(reach).collect();
        let by_writers = seen.iter().filter(|it| it.is_from_a_writer());
        let shown: Highest<_> = by_writers.map(reach).collect();
        for sighting in seen {
            let (depth, span) = (chains.depth(sighting.tip), sighting.span);
            let is_stale = known.before(span.start) > Some(depth);
            let missed = self.own.get((depth - chains.depth(self.base)) as usize);
            let missed = missed.filter(|_| is_stale);
            let holds = match sighting.how {
                How::Read(Source::Writer(compute)) => {
                    let is_still_committing = missed.is_some_and(|it| it.commit.compute == compute)
                        && known.before(span.start) == Some(depth + 1)
                        && shown.before(span.start) <= Some(depth);
                    !is_stale || is_still_committing
                }
                How::Inherited(Fork { asked: None, .. }) => !is_stale,
                _ => true,
            };
            let missed = missed.map(|write| write.commit);
            let complaint =
                format_args!("branch {branch} lane {lane}: {sighting:?} misses {missed:?}");
            verdict.expect(sighting.promise(), holds, span, complaint);
        }
    }

    /// The past includes just the commits at or before its position.
    fn judge_positions(&self, seen: &[Sighting], verdict: &mut Verdict) {
        let Self { branch, lane, chains, .. } = self;
        let landmarks: Vec<_> =
            self.own.iter().filter_map(|write| Some((write.depth, write.positions()?))).collect();
        let mut views: Vec<_> =
            seen.iter().filter_map(|it| Some((it.position()?, chains.depth(it.tip), it))).collect();
        views.sort_by_key(|&(at, depth, _)| (at, std::cmp::Reverse(depth)));
        let mut depth_so_far = 0;
        for (at, depth, sighting) in views {
            let (shown, hidden) = landmarks.split_at(landmarks.partition_point(|it| it.0 <= depth));
            let (newest, next) = (shown.last(), hidden.first());
            let holds = newest.is_none_or(|(_, positions)| positions.changed < at)
                && next.is_none_or(|(_, positions)| positions.committed > at)
                && depth >= depth_so_far;
            let complaint = format_args!(
                "branch {branch} lane {lane} at {at} has depth {depth}, and {depth_so_far} no later; \
                 shown {newest:?}, hidden {next:?}, in {sighting:?}"
            );
            verdict.expect(sighting.promise(), holds, sighting.span, complaint);
            depth_so_far = depth;
        }
    }
}
