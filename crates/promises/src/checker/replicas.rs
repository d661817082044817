//! What holds for replicas beyond the one history of each lane, which [`super::branches`] checks.

use std::collections::HashMap;

use super::chains::Chains;
use super::{Promise, Verdict};
use crate::record::*;

/// A prefix that has one write also has all that were acknowledged before that began, on any lane.
pub fn with_its_own_evidence(source: Source, lanes: &[Lane], chains: &Chains) -> Source {
    let Source::Replica { session, fresh_as_of } = source else { return source };
    let starts = lanes.iter().filter_map(|lane| Some(chains.get(lane.tip)?.span.start));
    Source::Replica { session, fresh_as_of: starts.fold(fresh_as_of, Time::max) }
}

/// No session goes back, and none outlives its branch's history.
pub fn judge(events: &[Event], chains: &Chains, verdict: &mut Verdict) {
    let ending = |event: &Event| match event.operation {
        Operation::Delete { branch } => Some((branch, event.span.end)),
        _ => None,
    };
    let (ended_at, mut depths) =
        (HashMap::<_, _>::from_iter(events.iter().filter_map(ending)), HashMap::new());
    for &Event { span, ref operation } in events {
        let Operation::Read { branch, source: Source::Replica { session, .. }, ref lanes, .. } =
            *operation
        else {
            continue;
        };
        for &Lane { lane, tip, .. } in lanes {
            let depth = chains.depth(tip);
            let before = depths.insert((branch, session, lane), depth);
            let complaint =
                format_args!("branch {branch} lane {lane} went from {before:?} to {depth}");
            verdict.expect(Promise::ReplicasShowAPrefix, before <= Some(depth), span, complaint);
        }
        let is_alive = ended_at.get(&branch).is_none_or(|&end| span.start <= end);
        let complaint = format_args!("a replica of branch {branch} answered after its end");
        verdict.expect(Promise::NoTrespass, is_alive, span, complaint);
    }
}
