//! Checks that a rolling restart fails no run.

use super::{Promise, Verdict};
use crate::record::*;

pub fn judge(events: &[Event], faults: &[Fault], verdict: &mut Verdict) {
    let Some(first) = faults.iter().find(|it| it.kind == FaultKind::RollingRestart) else { return };
    let carries_runs = |node: &String| node.starts_with("compute") || node.starts_with("gateway");
    let is_crash = |it: &&Fault| it.kind == FaultKind::Kill && it.nodes.iter().any(carries_runs);
    let mut has_runs = false;
    for Event { span, operation } in events {
        let overlaps = |crash: &Fault| crash.span.start < span.end && span.start < crash.span.end;
        if let Operation::Stay { problem } = operation
            && !faults.iter().filter(is_crash).any(overlaps)
        {
            let complaint = format_args!("a run failed: {problem:?}");
            verdict.expect(Promise::RestartsFailNoRun, problem.is_none(), *span, complaint);
            has_runs = true;
        }
    }
    verdict.expect(Promise::RestartsFailNoRun, has_runs, first.span, "no run was made");
}
