//! Checks what rival writers and a reader saw of one log.

use std::collections::HashMap;

use silt_base::Lsn;

use super::{Highest, Promise, Verdict};
use crate::record::*;

pub fn judge(events: &[Event], verdict: &mut Verdict) {
    let mut logs: HashMap<BranchId, Vec<(Span, &LogStep)>> = HashMap::new();
    for Event { span, operation } in events {
        if let Operation::Log { branch, step } = operation {
            logs.entry(*branch).or_default().push((*span, step));
        }
    }
    for (branch, steps) in logs {
        judge_order(branch, &steps, verdict);
        judge_entries(branch, &steps, verdict);
    }
}

/// No term has two writers, none outlives its successor's election, and the log never shrinks.
fn judge_order(branch: BranchId, steps: &[(Span, &LogStep)], verdict: &mut Verdict) {
    let saved = steps.iter().filter_map(|&(span, step)| Some((span.end, saved_end(step)?)));
    let saved: Highest<_> = saved.collect();
    let terms = steps.iter().filter_map(|&(span, step)| match *step {
        LogStep::Elected { term, .. } => Some((span.end, term)),
        _ => None,
    });
    let terms: Highest<_> = terms.collect();
    let mut winners = HashMap::new();
    for (index, &(span, step)) in steps.iter().enumerate() {
        let (least, newest) = (saved.before(span.start), terms.before(span.start));
        let complaint = format_args!("log {branch}: {step:?} after {least:?} and term {newest:?}");
        if let LogStep::Elected { end, .. } | LogStep::Head { position: end } = *step {
            verdict.expect(Promise::SavedCommitsSurvive, Some(end) >= least, span, complaint);
        }
        let leads = match *step {
            LogStep::Elected { term, .. } => *winners.entry(term).or_insert(index) == index,
            LogStep::Appended { term, is_saved: true, .. } => Some(term) >= newest,
            _ => continue,
        };
        verdict.expect(Promise::OneWriter, leads, span, complaint);
    }
}

/// All who were told what is at a position were told the same, and some writer put it there.
fn judge_entries(branch: BranchId, steps: &[(Span, &LogStep)], verdict: &mut Verdict) {
    let (mut sent, mut told) = (HashMap::new(), Vec::new());
    for &(span, step) in steps {
        match *step {
            LogStep::Appended { end, id, is_saved, .. } => {
                sent.insert(id, end);
                told.extend(is_saved.then_some((span, end, id)));
            }
            LogStep::Read { from, ref ids } => {
                let ends = (1..).map(|count| from + count * LogStep::ENTRY_BYTES);
                told.extend(ends.zip(ids).map(|(end, &id)| (span, end, id)));
            }
            _ => {}
        }
    }
    let mut entries = HashMap::new();
    for (span, end, id) in told {
        let first = *entries.entry(end).or_insert(id);
        let holds = id == first && sent.get(&id) == Some(&end);
        let complaint = format_args!("log {branch} has {id} at {end}, where {first} was first");
        verdict.expect(Promise::SavedCommitsSurvive, holds, span, complaint);
    }
}

fn saved_end(step: &LogStep) -> Option<Lsn> {
    match *step {
        LogStep::Elected { end, .. } | LogStep::Head { position: end } => Some(end),
        LogStep::Appended { end, is_saved, .. } => is_saved.then_some(end),
        LogStep::Read { from, ref ids } => Some(from + ids.len() as u64 * LogStep::ENTRY_BYTES),
    }
}
