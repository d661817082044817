//! Claims the runs of a merge: one that is due, or one that has sections left.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use super::plan;
use super::rewrite::Claimed;
use crate::Tuning;
use crate::format::Span;
use crate::sorted_run::SortedRun;

/// Runs below this fraction of a layer all count as equally small, and such a layer is never kept.
const SMALL_DIVISOR: usize = 16;

pub fn small_bytes(tuning: Tuning) -> u64 {
    (tuning.layer_bytes / SMALL_DIVISOR) as u64
}

/// Claims what is due among the newest runs, back to the first that is taken or damaged.
pub fn claim_due(runs: &[Arc<SortedRun>], tuning: Tuning) -> Option<Claimed> {
    let sound = runs.iter().rev().take_while(|run| !run.is_damaged.load(Relaxed));
    let mut claims: Vec<_> =
        sound.map_while(|run| run.claim.clone().try_lock_owned().ok()).collect();
    claims.reverse();
    let free = &runs[runs.len() - claims.len()..];
    let sizes: Vec<u64> = free.iter().map(|run| run.bytes).collect();
    let due = plan::due(&sizes, tuning.merge_width, small_bytes(tuning))?;
    Some(Claimed { runs: free[due.clone()].to_vec(), _claims: claims.drain(due).collect() })
}

/// The runs that a merge of `span` has yet to join, or `None` if it is over or cannot go on.
pub fn unmerged(runs: &[Arc<SortedRun>], span: Span) -> Option<&[Arc<SortedRun>]> {
    let [first, end] = [span.after, span.upto].map(|it| runs.partition_point(|run| run.after < it));
    let is_sound = |run: &Arc<SortedRun>| !run.is_damaged.load(Relaxed);
    Some(&runs[first..end]).filter(|it| it.len() > 1 && it.iter().all(is_sound))
}

/// Claims them unless a cleanup, or a section that is under way, has one.
pub fn claim_all(runs: &[Arc<SortedRun>]) -> Option<Claimed> {
    let claims = runs.iter().map(|run| run.claim.clone().try_lock_owned().ok());
    Some(Claimed { _claims: claims.collect::<Option<_>>()?, runs: runs.to_vec() })
}
