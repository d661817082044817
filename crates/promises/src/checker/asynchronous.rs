//! Checks that a fork has the asynchronous commits that returned before it. It may lack the newest
//! only if its parent's compute may have crashed, or that compute's host may have been silent.

use std::time::Duration;

use super::refusals::is_near;
use super::{Promise, Verdict};
use crate::record::*;

/// How long a fork waits for a silent host. A starved machine can silence one with no fault.
const SILENCE: Duration = Duration::from_millis(750);

pub fn judge(events: &[Event], faults: &[Fault], verdict: &mut Verdict) {
    for &Event { span, ref operation } in events {
        let Operation::AsynchronousCommit { committed, rows, last } = *operation else { continue };
        let complaint = format_args!("{operation:?}");
        verdict.expect(Promise::ExactBranches, rows == last && last <= committed, span, complaint);
        let is_prompt = span.end - span.start < micros(SILENCE);
        if is_prompt && !faults.iter().any(|fault| is_near(span, fault.span)) {
            let has_all = last == committed;
            verdict.expect(Promise::ForksHaveAsynchronousCommits, has_all, span, complaint);
        }
    }
}
