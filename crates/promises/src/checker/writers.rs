//! Checks that the computes of a branch take turns, and that the head keeps up with them.

use std::collections::HashMap;

use silt_base::Lsn;

use super::{Highest, Promise, Verdict};
use crate::record::*;

pub struct Writers {
    /// When each compute first answered. It was elected before that.
    first_answer: HashMap<(BranchId, ComputeId), Time>,
}

impl Writers {
    pub fn of(events: &[Event]) -> Self {
        let mut writers = Self { first_answer: HashMap::new() };
        for Event { span, operation } in events {
            if let Operation::Read { branch, source: Source::Writer(compute), .. } = *operation {
                let first = writers.first_answer.entry((branch, compute)).or_insert(span.end);
                *first = span.end.min(*first);
            }
        }
        writers
    }

    pub fn judge(&self, events: &[Event], verdict: &mut Verdict) {
        let mut takeovers: HashMap<BranchId, Vec<Span>> = HashMap::new();
        let mut commits: HashMap<BranchId, Vec<_>> = HashMap::new();
        let mut deletions = HashMap::new();
        let mut heads: HashMap<BranchId, Vec<_>> = HashMap::new();
        for &Event { span, ref operation } in events {
            match *operation {
                Operation::Takeover { branch } => takeovers.entry(branch).or_default().push(span),
                Operation::Delete { branch } => drop(deletions.insert(branch, span.end)),
                Operation::Head { branch, position } => {
                    heads.entry(branch).or_default().push((span, position));
                }
                _ => {}
            }
        }
        for it in acknowledged(events) {
            commits.entry(it.commit.branch).or_default().push(it);
        }
        let commits_of = |branch| commits.get(&branch).map_or(&[][..], Vec::as_slice);
        for (branch, commits) in &commits {
            self.judge_turns(commits, takeovers.get(branch).map_or(&[], Vec::as_slice), verdict);
        }
        for (branch, deleted) in deletions {
            let late = commits_of(branch).iter().find(|it| it.span.start > deleted);
            let complaint = format_args!("a deleted branch acknowledged {late:?}");
            let span = Span { start: deleted, end: deleted };
            verdict.expect(Promise::OneWriter, late.is_none(), span, complaint);
        }
        for (branch, heads) in heads {
            judge_heads(branch, &heads, commits_of(branch), verdict);
        }
    }

    fn judge_turns(&self, commits: &[Acknowledged], takeovers: &[Span], verdict: &mut Verdict) {
        // The first commit of each compute.
        let mut reigns: HashMap<ComputeId, Span> = HashMap::new();
        for &Acknowledged { span, commit, .. } in commits {
            reigns.entry(commit.compute).or_insert(span);
        }
        let successions: Highest<_> =
            reigns.values().map(|first| (first.end, first.start)).collect();
        let takeovers: Highest<_> = takeovers.iter().map(|it| (it.end, it.start)).collect();
        for &Acknowledged { span, commit, .. } in commits {
            let first_answer = self.first_answer.get(&(commit.branch, commit.compute));
            let is_succeeded = successions.before(span.start) > Some(reigns[&commit.compute].end);
            let is_taken_over =
                first_answer.is_some_and(|&first| takeovers.before(span.start) > Some(first));
            let complaint = format_args!("a deposed compute acknowledged {commit:?}");
            verdict.expect(Promise::OneWriter, !is_succeeded && !is_taken_over, span, complaint);
        }
    }
}

/// A head is past every commit that was acknowledged, and every head that was told, before it.
fn judge_heads(
    branch: BranchId,
    heads: &[(Span, Lsn)],
    commits: &[Acknowledged],
    verdict: &mut Verdict,
) {
    let commits = commits.iter().map(|it| (it.span.end, it.positions.changed + 1));
    let earlier = heads.iter().map(|&(span, position)| (span.end, position));
    let saved: Highest<_> = commits.chain(earlier).collect();
    for &(span, head) in heads {
        let least = saved.before(span.start).unwrap_or_default();
        let complaint = format_args!("branch {branch} has its head at {head}, below {least}");
        verdict.expect(Promise::SavedCommitsSurvive, head >= least, span, complaint);
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Acknowledged {
    pub span: Span,
    commit: Commit,
    positions: Positions,
}

pub fn acknowledged(events: &[Event]) -> impl Iterator<Item = Acknowledged> {
    events.iter().filter_map(|event| match event.operation {
        Operation::Commit(commit @ Commit { outcome: Outcome::Acknowledged(positions), .. }) => {
            Some(Acknowledged { span: event.span, commit, positions })
        }
        _ => None,
    })
}
