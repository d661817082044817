//! Checks what happened while there was no majority, and that service returned.

use super::{Promise, Verdict};
use crate::record::*;

pub fn judge(events: &[Event], faults: &[Fault], verdict: &mut Verdict) {
    for fault in faults {
        if matches!(fault.kind, FaultKind::NoMajority | FaultKind::Blackout) {
            judge_outage(events, fault, verdict);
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

fn judge_outage(events: &[Event], outage: &Fault, verdict: &mut Verdict) {
    let during = || events.iter().filter(|event| outage.span.contains(event.span));
    let accepted = during().find(|event| {
        matches!(
            event.operation,
            Operation::Commit(Commit { outcome: Outcome::Acknowledged(_), .. })
                | Operation::Log { step: LogStep::Appended { is_saved: true, .. }, .. }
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
