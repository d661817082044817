//! Checks that a rolling restart fails no run.

use super::{Promise, Verdict};
use crate::record::*;

pub fn judge(events: &[Event], faults: &[Fault], verdict: &mut Verdict) {
    let Some(first) = faults.iter().find(|it| it.kind == FaultKind::RollingRestart) else { return };
    let mut has_runs = false;
    for Event { span, operation } in events {
        if let Operation::Stay { problem } = operation {
            let complaint = format_args!("a run failed: {problem:?}");
            verdict.expect(Promise::RestartsFailNoRun, problem.is_none(), *span, complaint);
            has_runs = true;
        }
    }
    verdict.expect(Promise::RestartsFailNoRun, has_runs, first.span, "no run was made");
}
