//! Checks what happened while there was no majority or no control plane, and that service returned.

use super::writers::acknowledged;
use super::{Promise, Verdict};
use crate::record::*;

pub fn judge(events: &[Event], faults: &[Fault], verdict: &mut Verdict) {
    for fault in faults {
        if matches!(fault.kind, FaultKind::NoMajority | FaultKind::Blackout) {
            judge_outage(events, fault, verdict);
        } else if fault.kind == FaultKind::NoControlPlane {
            judge_independence(events, fault, verdict);
        }
    }
    let mut was_examined = false;
    for Event { span, operation } in events {
        if let Operation::Recovery { doing, problem } = operation {
            let complaint = format_args!("could not {doing}: {problem:?}");
            verdict.expect(Promise::ServiceReturns, problem.is_none(), *span, complaint);
            was_examined = true;
        }
    }
    let end = events.last().map_or(Span { start: 0, end: 0 }, |event| event.span);
    verdict.expect(Promise::ServiceReturns, was_examined, end, "the record ends early");
}

/// If some branch was awake when the control plane hung, a new connection still commits in the
/// second half of that time.
fn judge_independence(events: &[Event], outage: &Fault, verdict: &mut Verdict) {
    let Span { start, end } = outage.span;
    let was_awake = acknowledged(events).any(|commit| outage.span.contains(commit.span));
    let is_served = events.iter().any(|Event { span, operation }| {
        matches!(operation, Operation::Pulse { .. })
            && outage.span.contains(*span)
            && span.end > start.midpoint(end)
    });
    let complaint = format_args!("without {:?}, no new connection committed", outage.nodes);
    verdict.expect(Promise::ServiceReturns, is_served || !was_awake, outage.span, complaint);
}

fn judge_outage(events: &[Event], outage: &Fault, verdict: &mut Verdict) {
    let during = || events.iter().filter(|event| outage.span.contains(event.span));
    let accepted = during().find(|event| {
        matches!(
            event.operation,
            Operation::Commit(Commit { outcome: Outcome::Acknowledged(_), .. })
                | Operation::Log { step: LogStep::Appended { is_saved: true, .. }, .. }
                | Operation::Pulse { .. }
                | Operation::Log { step: LogStep::Elected { .. }, .. }
        )
    });
    let complaint = format_args!("without {:?}: {accepted:?}", outage.nodes);
    verdict.expect(Promise::MajorityOrNothing, accepted.is_none(), outage.span, complaint);
    if outage.kind == FaultKind::NoMajority {
        let has_read = during().any(|event| matches!(event.operation, Operation::Page(_)));
        let complaint = format_args!("without {:?}, no page could be read", outage.nodes);
        verdict.expect(Promise::MajorityOrNothing, has_read, outage.span, complaint);
    }
}
