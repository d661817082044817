//! Checks that no node and no compute ended without a fault that explains it.

use super::causes::{Causes, ETCD};
use super::refusals::is_near;
use super::{Promise, Verdict};
use crate::record::FaultKind::{FlippedBits, FullDisk, LostMount, OldCatalog};
use crate::record::*;

/// How a host says that Postgres died. No fault excuses that: a flipped bit must be noticed, and a
/// full disk must fail a statement.
const CRASH_SIGNS: [&str; 5] = [
    "PANIC:",
    "was terminated by signal",
    "Postgres ended with",
    "Postgres was killed",
    "malformed request",
];
const DAMAGED_SCRATCH: &str = "its scratch fails its checksum";
/// A node that finds this at its start must refuse to run.
const WRONG_STORE: &str = "is not this cluster's object storage";
const NO_MAJORITY: &str = "no majority of acceptors";
/// A host that is short of room or memory turns starts away, and displaces computes.
const NO_ROOM: &str = "retry later";
/// Clients stop, delete and take over branches that are starting, and ask for a past that has gone.
const CLIENTS_DOINGS: &[&str] = &[
    "it was told to",
    "its start was cancelled",
    "its branch has no use for it",
    "another writer has taken over",
    "has been sealed",
    "the timeline has been deleted",
    "the catalog has no such log",
    "is no longer kept",
    "is before the history begins",
    "is before the oldest position",
];

pub fn judge(endings: &[Ending], faults: &[Fault], verdict: &mut Verdict) {
    for ending @ Ending { node, what, last_words, .. } in endings {
        let complaint = format_args!("{node}: {what:?} ended: {last_words}");
        let is_node = matches!(what, Ended::Node { .. });
        let promise = if is_node { Promise::NodesLast } else { Promise::ComputesLast };
        verdict.expect(promise, is_explained(ending, faults), ending.span(), complaint);
    }
}

fn is_explained(ending: &Ending, faults: &[Fault]) -> bool {
    let Ending { node, what, last_words, .. } = ending;
    let causes = Causes::around(ending.span(), faults);
    let near = || faults.iter().filter(|fault| is_near(ending.span(), fault.span));
    let mut own = near().filter(|fault| fault.nodes.contains(node)).map(|fault| fault.kind);
    match what {
        // It is not ours, and by design ends on an old or full disk, or when it is removed.
        Ended::Node { .. } if node.starts_with(ETCD) => true,
        Ended::Node { code: None | Some(0) } => false,
        Ended::Node { .. } if last_words.contains(WRONG_STORE) => {
            near().any(|fault| fault.kind == LostMount)
        }
        Ended::Node { .. } => own.any(|kind| matches!(kind, FlippedBits | FullDisk | OldCatalog)),
        _ if CRASH_SIGNS.iter().any(|sign| last_words.contains(sign)) => false,
        _ if last_words.contains(DAMAGED_SCRATCH) => own.any(|kind| kind == FlippedBits),
        Ended::Start if causes.is_starved || last_words.contains(NO_ROOM) => true,
        // Work piles up behind any fault.
        Ended::Compute if last_words.contains(NO_ROOM) => causes.has_fault(),
        _ if last_words.contains(NO_MAJORITY) => causes.could_take_the_majority(node),
        Ended::Compute => causes.could_crash(node),
        Ended::Start if CLIENTS_DOINGS.iter().any(|sign| last_words.contains(sign)) => true,
        Ended::Start => causes.could_fail_a_start(node),
    }
}
