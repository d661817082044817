//! Judges a record against each promise, without touching a cluster.

mod asynchronous;
mod branches;
mod causes;
mod chains;
mod coverage;
mod endings;
mod log;
mod naps;
mod outages;
mod pages;
mod panics;
mod plot;
mod refusals;
mod report;
mod restarts;
#[cfg(test)]
mod tests;
mod times;
mod writers;

use std::collections::BTreeMap;
use std::fmt::Display;
use std::path::Path;

use silt_base::Result;

use self::chains::Chains;
use crate::record::{self, ENDINGS_FILE, Ending, Event, FAULTS_FILE, Fault, OPERATIONS_FILE, Span};

const EXAMPLES_KEPT: usize = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Promise {
    SavedCommitsSurvive,
    OneWriter,
    ExactReads,
    ExactBranches,
    MajorityOrNothing,
    HistoryIsKept,
    CleanStopsKeep,
    ForksHaveAsynchronousCommits,
    FailuresHaveNoEffect,
    NoTrespass,
    ServiceReturns,
    RestartsFailNoRun,
    NodesLast,
    ComputesLast,
}

/// How often each promise was put to the test, and how it fared.
#[derive(Default)]
pub struct Verdict(BTreeMap<Promise, Tally>);

#[derive(Default)]
struct Tally {
    checks: u64,
    violations: u64,
    examples: Vec<String>,
}

impl Verdict {
    fn expect(&mut self, promise: Promise, holds: bool, span: Span, otherwise: impl Display) {
        let tally = self.0.entry(promise).or_default();
        tally.checks += 1;
        tally.violations += u64::from(!holds);
        if !holds && tally.examples.len() < EXAMPLES_KEPT {
            let time = silt_api::Timestamp(span.start);
            tally.examples.push(format!("at {time} ({}): {otherwise}", span.start));
        }
    }

    fn broken(&self) -> Vec<Promise> {
        self.0.iter().filter(|(_, tally)| tally.violations > 0).map(|(&it, _)| it).collect()
    }
}

/// Judges the record in `dir`, prints and stores the verdict, and says whether every promise held.
pub fn check(dir: &Path) -> Result<bool> {
    let events: Vec<Event> = record::load(&dir.join(OPERATIONS_FILE))?;
    let faults: Vec<Fault> = record::load(&dir.join(FAULTS_FILE))?;
    // Nobody watches a cluster that runs elsewhere.
    let endings = dir.join(ENDINGS_FILE);
    let endings = if endings.exists() { record::load(&endings)? } else { Vec::new() };
    let mut verdict = judge(&events, &faults, &endings);
    panics::judge(dir, &mut verdict)?;
    let summary = report::summary(&events, &faults, &verdict);
    print!("{summary}");
    std::fs::write(dir.join("verdict.txt"), summary)?;
    std::fs::write(dir.join("errors.txt"), report::errors(&events))?;
    std::fs::write(dir.join("latency.svg"), plot::draw(&events, &faults))?;
    Ok(verdict.broken().is_empty())
}

fn judge(events: &[Event], faults: &[Fault], endings: &[Ending]) -> Verdict {
    let mut verdict = Verdict::default();
    let chains = Chains::of(events);
    writers::Writers::of(events).judge(events, &mut verdict);
    branches::judge(events, &chains, &mut verdict);
    pages::judge(events, &chains, &mut verdict);
    times::judge(events, &chains, &mut verdict);
    log::judge(events, &mut verdict);
    naps::judge(events, faults, &mut verdict);
    endings::judge(endings, faults, &mut verdict);
    asynchronous::judge(events, faults, &mut verdict);
    outages::judge(events, faults, &mut verdict);
    restarts::judge(events, faults, &mut verdict);
    refusals::judge(events, &chains, faults, &mut verdict);
    coverage::judge(events, &mut verdict);
    verdict
}

/// Answers, for any time, what the greatest value was among operations that had ended by then.
struct Highest<T>(Vec<(record::Time, T)>);

impl<T: Ord + Copy> Highest<T> {
    fn before(&self, time: record::Time) -> Option<T> {
        let count = self.0.partition_point(|&(end, _)| end < time);
        count.checked_sub(1).map(|last| self.0[last].1)
    }
}

impl<T: Ord + Copy> FromIterator<(record::Time, T)> for Highest<T> {
    fn from_iter<I: IntoIterator<Item = (record::Time, T)>>(items: I) -> Self {
        let mut items: Vec<_> = items.into_iter().collect();
        items.sort_unstable();
        items.dedup_by(|later, earlier| later.1 <= earlier.1);
        Self(items)
    }
}
