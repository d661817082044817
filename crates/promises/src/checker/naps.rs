//! Checks that a clean stop keeps unlogged rows and a sequence's next value, and that a crash leaves
//! no such row and repeats no value.

use super::causes::{Causes, HOSTS};
use super::refusals::is_near;
use super::{Promise, Verdict};
use crate::record::*;

pub fn judge(events: &[Event], faults: &[Fault], endings: &[Ending], verdict: &mut Verdict) {
    for &Event { span, ref operation } in events {
        let Operation::Nap(nap @ Nap { branch, was_killed, before, after }) = *operation else {
            continue;
        };
        let is_kept = after == Unlogged { next_value: before.next_value + 1, ..before };
        let has_crashed = (after.rows, after.sum) == (0, 0) && after.next_value > before.next_value;
        let causes = Causes::around(span, faults);
        let holds = if was_killed {
            has_crashed || is_kept && causes.could_stop()
        } else {
            // A known issue: a failed start or a displacement counts as a crash.
            let is_known = causes.has_fault() && has_ending(branch, span, endings);
            is_kept || has_crashed && (causes.could_crash(HOSTS) || is_known)
        };
        verdict.expect(Promise::CleanStopsKeep, holds, span, format_args!("{nap:?}"));
    }
}

/// Whether a host gave up a compute of the branch. That ending must itself have a cause.
fn has_ending(branch: BranchId, nap: Span, endings: &[Ending]) -> bool {
    let label = format!("/{}\"", fork_name(branch));
    endings.iter().any(|it| it.last_words.contains(&label) && is_near(it.span(), nap))
}
