//! Checks that the cluster heals by itself and in time, and that no node ends without a cause.
//!
//! Now and then the nemesis causes no fault for [`HEALING_MAX`]. Within that time every node must
//! be shown as up, and every tenant must commit on its first branch and on a new fork. Then one
//! acceptor is killed, and first branches must go on committing: a timeline that had been left with
//! two good acceptors would not.

use std::time::Duration;

use super::{Promise, Verdict};
use crate::record::*;

/// Longer than a round of faults.
const EXIT_IS_FOUND_WITHIN: Duration = Duration::from_secs(90);
/// A node may refuse a disk that is damaged, old or full.
const CAUSES_OF_AN_EXIT: [FaultKind; 3] =
    [FaultKind::FlippedBits, FaultKind::OldDisk, FaultKind::FullDisk];

pub fn judge(events: &[Event], faults: &[Fault], verdict: &mut Verdict) {
    for fault in faults {
        match fault.kind {
            FaultKind::KillAfterHealing => judge_healing(events, fault, verdict),
            FaultKind::Exit => judge_exit(fault, faults, verdict),
            _ => {}
        }
    }
}

fn judge_healing(events: &[Event], kill: &Fault, verdict: &mut Verdict) {
    let calm =
        Span { start: kill.span.start.saturating_sub(micros(HEALING_MAX)), end: kill.span.start };
    let statuses = Vec::from_iter(events.iter().filter_map(|event| match &event.operation {
        Operation::Status { not_up } if calm.contains(event.span) => Some(not_up),
        _ => None,
    }));
    // At first a controller may not have noticed the last fault yet.
    let is_up = statuses[statuses.len() / 2..].iter().any(|not_up| not_up.is_empty());
    let complaint = format_args!("after {HEALING_MAX:?}, these are not up: {:?}", statuses.last());
    verdict.expect(Promise::HealsInTime, is_up, calm, complaint);

    let has_pulse = |span: Span, wanted| {
        events.iter().filter(|event| span.contains(event.span)).any(|event| {
            matches!(event.operation, Operation::Pulse { main, is_on_fork } if (main, is_on_fork) == wanted)
        })
    };
    for event in events {
        let Operation::Tenant { main, .. } = event.operation else { continue };
        let complaint = format_args!("branch {main} took no commit within {HEALING_MAX:?}");
        verdict.expect(Promise::HealsInTime, has_pulse(calm, (main, false)), calm, complaint);
        let complaint = format_args!("no new fork of {main} took a commit within {HEALING_MAX:?}");
        verdict.expect(Promise::HealsInTime, has_pulse(calm, (main, true)), calm, complaint);
        let complaint = format_args!("branch {main} could not yet do without {:?}", kill.nodes);
        let survives = has_pulse(kill.span, (main, false));
        verdict.expect(Promise::HealsInTime, survives, kill.span, complaint);
    }
}

fn judge_exit(exit: &Fault, faults: &[Fault], verdict: &mut Verdict) {
    let has_cause = faults.iter().any(|fault| {
        CAUSES_OF_AN_EXIT.contains(&fault.kind)
            && fault.nodes == exit.nodes
            && (fault.span.start..fault.span.end + micros(EXIT_IS_FOUND_WITHIN))
                .contains(&exit.span.start)
    });
    let complaint = format_args!("{:?} ended by itself", exit.nodes);
    verdict.expect(Promise::NoPanics, has_cause, exit.span, complaint);
}
