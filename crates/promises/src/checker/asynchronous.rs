//! Checks that a fork has the asynchronous commits that returned before it. It may lack the newest
//! only if its parent has lost that too, in a crash that a fault explains.

use super::causes::{Causes, HOSTS};
use super::{Promise, Verdict};
use crate::record::*;

pub fn judge(events: &[Event], faults: &[Fault], verdict: &mut Verdict) {
    for &Event { span, ref operation } in events {
        let Operation::AsynchronousCommit { committed, rows, last, parents_last } = *operation
        else {
            continue;
        };
        let complaint = format_args!("{operation:?}");
        verdict.expect(Promise::ExactBranches, rows == last && last <= committed, span, complaint);
        let is_lost_in_a_crash = parents_last.is_none_or(|parents| parents == last)
            && Causes::around(span, faults).could_crash(HOSTS);
        let holds = last == committed || is_lost_in_a_crash;
        verdict.expect(Promise::ForksHaveAsynchronousCommits, holds, span, complaint);
    }
}
