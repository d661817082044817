//! Checks that a time means every commit saved by then, and no later one.

use super::chains::Chains;
use super::{Promise, Verdict};
use crate::record::*;

pub fn judge(events: &[Event], chains: &Chains, verdict: &mut Verdict) {
    for &Event { span, ref operation } in events {
        let Operation::Time { write, next, position } = *operation else { continue };
        let positions = |id| chains.get(id).and_then(|write| write.positions());
        let (shown, hidden) = (positions(write), next.and_then(positions));
        let holds = shown.is_some_and(|shown| position > shown.changed)
            && hidden.is_none_or(|hidden| position <= hidden.begun);
        let complaint =
            format_args!("the time between {shown:?} and {hidden:?} was taken for {position}");
        verdict.expect(Promise::ExactReads, holds, span, complaint);
    }
}
