//! Checks that the record says something. A client that always fails breaks no other rule.

use std::collections::HashSet;
use std::time::Duration;

use super::{Promise, Verdict};
use crate::record::*;

/// A shorter load may miss a kind by chance.
const LOAD_MIN: Duration = Duration::from_secs(100);
/// The kinds, by [`kind_of`], that need Silt to have answered, and that are too many to miss.
const NEEDED: [&str; 15] = [
    "commits",
    "migrations",
    "audits",
    "audits of the past",
    "forks at the head",
    "forks in the past",
    "deletions and rewinds",
    "heads",
    "takeovers",
    "times",
    "uses of an old password",
    "writes to the past",
    "pages",
    "calls of the log",
    "forwarders that term ports served",
];

pub fn judge(events: &[Event], verdict: &mut Verdict) {
    let is_examined = |event: &&Event| matches!(event.operation, Operation::Recovery { .. });
    let (Some(first), Some(examined)) = (events.first(), events.iter().find(is_examined)) else {
        return;
    };
    let load = Span { start: first.span.start, end: examined.span.start };
    if load.end - load.start < micros(LOAD_MIN) {
        return;
    }
    let during = events.iter().filter(|event| load.contains(event.span));
    let kinds: HashSet<_> = during.filter_map(|event| kind_of(&event.operation)).collect();
    for kind in NEEDED {
        let complaint = format_args!("no {kind} succeeded under load");
        verdict.expect(Promise::ServiceReturns, kinds.contains(kind), load, complaint);
    }
}

/// `None` for what makes no claim that could be wrong.
pub fn kind_of(operation: &Operation) -> Option<&'static str> {
    Some(match operation {
        Operation::Commit(commit) => match commit.outcome {
            Outcome::Acknowledged(_) if commit.migration.is_some() => "migrations",
            Outcome::Acknowledged(_) => "commits",
            Outcome::RolledBack => "rollbacks",
            Outcome::Refused => "writes reported as failed",
            Outcome::Unknown => "commits of unknown outcome",
            Outcome::Forbidden => "commits of old sessions",
        },
        Operation::Read { source: Source::Writer(_), .. } => "audits",
        Operation::Read { source: Source::Past(_), .. } => "audits of the past",
        Operation::Fork { asked: None, .. } => "forks at the head",
        Operation::Fork { .. } => "forks in the past",
        Operation::Delete { .. } => "deletions and rewinds",
        Operation::Head { .. } => "heads",
        Operation::Takeover { .. } => "takeovers",
        Operation::Repeat { .. } => "repeated requests",
        Operation::Truncations { .. } => "series of truncations",
        Operation::Stay { problem: None } => "stays on new forks",
        Operation::Nap(_) => "stops with unlogged rows",
        Operation::AsynchronousCommit { .. } => "forks after asynchronous commits",
        Operation::Lookup { .. } => "lookups",
        Operation::Trespass { way: Trespass::ReadOnlyUrl, .. } => "writes to the past",
        Operation::Trespass { .. } => "uses of an old password",
        Operation::Time { .. } => "times",
        Operation::Page(_) => "pages",
        Operation::Log { .. } => "calls of the log",
        Operation::Forwarder { by_term_ports: 1.., .. } => "forwarders that term ports served",
        _ => return None,
    })
}
