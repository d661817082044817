//! Checks that no node and no compute ended without a fault that explains it.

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
/// It is not ours, and by design ends on an old or full disk, or when it is removed.
const ETCD: &str = "etcd-";

pub fn judge(endings: &[Ending], faults: &[Fault], verdict: &mut Verdict) {
    for ending @ Ending { time, node, what, last_words } in endings {
        let span = Span { start: *time, end: *time };
        let near: Vec<_> = faults.iter().filter(|fault| is_near(span, fault.span)).collect();
        let complaint = format_args!("{node}: {what:?} ended: {last_words}");
        let is_node = matches!(what, Ended::Node { .. });
        let promise = if is_node { Promise::NodesLast } else { Promise::ComputesLast };
        verdict.expect(promise, is_explained(ending, &near), span, complaint);
    }
}

fn is_explained(Ending { node, what, last_words, .. }: &Ending, faults: &[&Fault]) -> bool {
    let mut own = faults.iter().filter(|fault| fault.nodes.contains(node)).map(|fault| fault.kind);
    match what {
        Ended::Node { .. } if node.starts_with(ETCD) => true,
        Ended::Node { code: None | Some(0) } => false,
        Ended::Node { .. } if last_words.contains(WRONG_STORE) => {
            faults.iter().any(|fault| fault.kind == LostMount)
        }
        Ended::Node { .. } => own.any(|kind| matches!(kind, FlippedBits | FullDisk | OldCatalog)),
        _ if CRASH_SIGNS.iter().any(|sign| last_words.contains(sign)) => false,
        _ if last_words.contains(DAMAGED_SCRATCH) => own.any(|kind| kind == FlippedBits),
        Ended::Compute => faults.iter().any(|fault| fault.kind != FaultKind::RollingRestart),
        // Clients stop, delete and take over branches that are starting.
        Ended::Start => true,
    }
}
