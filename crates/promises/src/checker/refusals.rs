//! Checks what was refused, and what had to be. Most errors promise nothing, but some are answers.

use std::collections::HashSet;
use std::time::Duration;

use super::chains::{Chains, Write};
use super::{Promise, Verdict};
use crate::record::FaultKind::{DamagedAcceptor, DamagedCatalog, DamagedObjects, FlippedBits};
use crate::record::*;

/// How Silt, and Postgres's error codes, say that data is damaged.
const DAMAGE_SIGNS: [&str; 3] = ["Damaged:", "XX001", "XX002"];
/// Postgres met data that no client wrote: a duplicate key, two rows of one lane, or no such table,
/// column or function.
const WRONG_DATA_SIGNS: [&str; 6] =
    [MISSHAPEN, ": 23505 ", ": P0003 ", ": 42P01 ", ": 42703 ", ": 42883 "];
/// How long a node may remember that it met damage.
const FAULT_LINGERS: Duration = Duration::from_secs(10);
/// Machines' clocks differ a little.
const STAMP_SLACK: Duration = Duration::from_secs(2);
/// A fork's past goes with it, and a reader may race with that.
const DELETION_SLACK: Duration = Duration::from_secs(240);

pub fn judge(events: &[Event], chains: &Chains, faults: &[Fault], verdict: &mut Verdict) {
    let mut first_branches = HashSet::new();
    for &Event { span, ref operation } in events {
        match *operation {
            Operation::Tenant { main, .. } => drop(first_branches.insert(main)),
            Operation::Failed { ref doing, ref error } => {
                judge_error(span, doing, error, faults, verdict);
            }
            Operation::NotKept { write } => {
                let Some(write) = chains.get(write) else { continue };
                let is_lasting = first_branches.contains(&write.commit.branch);
                judge_age(span, write, is_lasting, chains, verdict);
            }
            Operation::HeadNotKept { ref doing } => {
                let complaint = format_args!("could not {doing}, since the head is not kept");
                verdict.expect(Promise::HistoryIsKept, false, span, complaint);
            }
            Operation::Lookup { branch, is_found } => {
                let complaint = format_args!("branch {branch} has vanished");
                verdict.expect(Promise::SavedCommitsSurvive, is_found, span, complaint);
            }
            Operation::Trespass { branch, way, has_succeeded } => {
                let complaint = format_args!("branch {branch} was open to {way:?}");
                verdict.expect(Promise::NoTrespass, !has_succeeded, span, complaint);
            }
            _ => {}
        }
    }
}

/// A branch that is ruined for good may be deleted before the end, so its errors must tell.
fn judge_error(span: Span, doing: &str, error: &str, faults: &[Fault], verdict: &mut Verdict) {
    let shows = |signs: &[&str]| signs.iter().any(|sign| error.contains(sign));
    if shows(&WRONG_DATA_SIGNS) {
        let complaint = format_args!("could not {doing}: {error}");
        verdict.expect(Promise::ExactReads, false, span, complaint);
    } else if shows(&DAMAGE_SIGNS) {
        let damage = [DamagedObjects, DamagedCatalog, DamagedAcceptor, FlippedBits];
        let has_cause = is_touched(span, &damage, faults);
        let complaint = format_args!("nothing was damaged, yet could not {doing}: {error}");
        verdict.expect(Promise::ServiceReturns, has_cause, span, complaint);
    }
}

/// No position is refused within its history window. That is exact to a few seconds for a branch
/// that `is_lasting`, so never deleted, whatever the clocks say.
fn judge_age(
    refusal: Span,
    write: &Write,
    is_lasting: bool,
    chains: &Chains,
    verdict: &mut Verdict,
) {
    let window = Duration::from_secs(chains.tenant(write.commit.branch).history_seconds);
    let age = Duration::from_micros(refusal.end - write.span.start);
    let slack = if is_lasting { STAMP_SLACK } else { DELETION_SLACK };
    let complaint = format_args!("refused after {age:?}: {:?}", write.commit);
    verdict.expect(Promise::HistoryIsKept, age + slack >= window, refusal, complaint);
}

/// Whether a fault of one of these kinds was in force during `span`, or shortly before.
fn is_touched(span: Span, kinds: &[FaultKind], faults: &[Fault]) -> bool {
    faults.iter().any(|fault| kinds.contains(&fault.kind) && is_near(span, fault.span))
}

/// Whether `cause` came during `span`, or shortly before.
pub fn is_near(span: Span, cause: Span) -> bool {
    cause.start < span.end && span.start < cause.end + micros(FAULT_LINGERS)
}
