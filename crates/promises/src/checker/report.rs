//! Puts a verdict, and what it rests on, into words.

use std::collections::BTreeMap;

use super::coverage::kind_of;
use super::{Promise, Verdict};
use crate::record::*;

/// Words of this length with digits in them are error codes, and others ids or positions.
const CODE_LENGTH: usize = 5;

impl Promise {
    fn title(self) -> &'static str {
        match self {
            Self::SavedCommitsSurvive => "promise 1, saved commits survive",
            Self::OneWriter => "promise 2, one writer at a time",
            Self::ExactReads => "promise 3, reads are exact",
            Self::ExactBranches => "promise 4, branches are exact",
            Self::MajorityOrNothing => "promise 5, no commit without a majority",
            Self::HistoryIsKept => "the history window is kept",
            Self::CleanStopsKeep => "only a clean stop keeps unlogged rows",
            Self::ForksHaveAsynchronousCommits => "a fork has asynchronous commits",
            Self::FailuresHaveNoEffect => "a statement that has failed has no effect",
            Self::NoTrespass => "old passwords and read-only URLs write nothing",
            Self::ServiceReturns => "service returns",
            Self::RestartsFailNoRun => "a rolling restart fails no run",
            Self::NodesLast => "no node panics or ends by itself",
            Self::ComputesLast => "no compute ends without a cause",
        }
    }
}

pub fn summary(events: &[Event], faults: &[Fault], verdict: &Verdict) -> String {
    let mut lines = Vec::new();
    if let Some(Event { span, operation: Operation::Begin { seed } }) =
        events.iter().find(|event| matches!(event.operation, Operation::Begin { .. }))
    {
        let seconds = events.last().map_or(0, |last| (last.span.end - span.start) / 1_000_000);
        lines.push(format!("seed {seed}, {seconds} s"));
    }
    let checked = count(events.iter().filter_map(|event| kind_of(&event.operation)));
    let failed = events.iter().filter(|it| matches!(it.operation, Operation::Failed { .. }));
    lines.push(format!("{} operations checked: {}", checked.values().sum::<u64>(), list(&checked)));
    lines.push(format!("{} requests failed or timed out", failed.count()));
    let kinds = count(faults.iter().map(|fault| format!("{:?}", fault.kind)));
    lines.push(format!("{} faults: {}", faults.len(), list(&kinds)));
    for (promise, tally) in &verdict.0 {
        let (title, checks) = (promise.title(), tally.checks);
        lines.push(match tally.violations {
            0 => format!("kept    {title} ({checks} checks)"),
            violations => format!("BROKEN  {title} ({violations} of {checks} checks)"),
        });
        lines.extend(tally.examples.iter().map(|example| format!("          {example}")));
    }
    lines.join("\n") + "\n"
}

/// Every kind of error that clients met, and how often.
pub fn errors(events: &[Event]) -> String {
    let errors = count(events.iter().filter_map(|event| {
        let Operation::Failed { doing, error } = &event.operation else { return None };
        let words = error.split_whitespace().map(|word| {
            let is_code = word.len() == CODE_LENGTH && !word.contains(char::is_lowercase);
            if word.contains(char::is_numeric) && !is_code { "_" } else { word }
        });
        Some(format!("{doing}: {}", words.collect::<Vec<_>>().join(" ")))
    }));
    errors.iter().map(|(error, times)| format!("{times:>8} {error}\n")).collect()
}

fn count<T: Ord>(items: impl Iterator<Item = T>) -> BTreeMap<T, u64> {
    let mut counts = BTreeMap::new();
    items.for_each(|item| *counts.entry(item).or_default() += 1);
    counts
}

fn list(counts: &BTreeMap<impl std::fmt::Display, u64>) -> String {
    counts.iter().map(|(what, count)| format!("{count} {what}")).collect::<Vec<_>>().join(", ")
}
