//! Checks that a clean stop keeps unlogged rows and a sequence's next value, and that a crash leaves
//! no such row and repeats no value.

use super::refusals::is_near;
use super::{Promise, Verdict};
use crate::record::*;

pub fn judge(events: &[Event], faults: &[Fault], verdict: &mut Verdict) {
    for &Event { span, ref operation } in events {
        let Operation::Nap(nap @ Nap { was_killed, before, after }) = *operation else { continue };
        let is_kept = after == Unlogged { next_value: before.next_value + 1, ..before };
        let has_crashed = (after.rows, after.sum) == (0, 0) && after.next_value > before.next_value;
        let near = || faults.iter().filter(|fault| is_near(span, fault.span));
        let holds = match near().any(|fault| fault.kind != FaultKind::RollingRestart) {
            // A fault can turn a stop into a crash.
            true => is_kept || has_crashed,
            // A drain can come before a kill.
            false if was_killed && near().next().is_some() => is_kept || has_crashed,
            false if was_killed => has_crashed,
            false => is_kept,
        };
        verdict.expect(Promise::CleanStopsKeep, holds, span, format_args!("{nap:?}"));
    }
}
