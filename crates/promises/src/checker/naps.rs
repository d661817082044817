//! Checks that a clean stop keeps unlogged rows and a sequence's next value, and that a crash leaves
//! no such row and repeats no value. A fork has all such rows until its parent changes one, and then none.

use super::causes::{Causes, HOSTS};
use super::{Promise, Verdict};
use crate::record::*;

pub fn judge(events: &[Event], faults: &[Fault], verdict: &mut Verdict) {
    for &Event { span, ref operation } in events {
        let Operation::Nap(nap @ Nap { was_killed, before, after, forks, .. }) = *operation else {
            continue;
        };
        let is_kept = after == Unlogged { next_value: before.next_value + 1, ..before };
        let has_crashed = (after.rows, after.sum) == (0, 0) && after.next_value > before.next_value;
        let causes = Causes::around(span, faults);
        let holds = if was_killed {
            has_crashed || is_kept && causes.could_stop()
        } else {
            is_kept || has_crashed && causes.could_crash(HOSTS)
        };
        let forks_hold = forks.is_none_or(|[of_changed, of_unchanged]| {
            let rows = |it: Unlogged| (it.rows, it.sum);
            let shows = |fork, expected, after_fault| {
                rows(fork) == expected || rows(fork) == after_fault && causes.could_stop()
            };
            shows(of_changed, (0, 0), rows(before)) && shows(of_unchanged, rows(after), (0, 0))
        });
        verdict.expect(Promise::CleanStopsKeep, holds && forks_hold, span, format_args!("{nap:?}"));
    }
}
