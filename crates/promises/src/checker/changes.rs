//! Checks that a slot gave every saved commit, at least once and in order, and no commit that was not saved.

use super::{Promise, Verdict};
use crate::record::*;

pub fn judge(events: &[Event], verdict: &mut Verdict) {
    for Event { span, operation } in events {
        let Operation::Changes(Changes { branch, delivered, saved }) = operation else { continue };
        let mut expect = |holds, complaint: std::fmt::Arguments| {
            let complaint = format_args!("the slot of branch {branch} {complaint}");
            verdict.expect(Promise::SlotsGiveSavedCommits, holds, *span, complaint);
        };
        let mut newest = 0;
        for &(place, id) in delivered {
            let is_saved = saved.get((place as usize).wrapping_sub(1)) == Some(&id);
            expect(is_saved, format_args!("gave commit {id} in place {place}, which is not saved"));
            // After a reconnection it may go back.
            expect(place <= newest + 1, format_args!("went from commit {newest} to {place}"));
            newest = newest.max(place);
        }
        let all = saved.len() as u64;
        expect(newest >= all, format_args!("gave only {newest} of {all} commits"));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn holds(delivered: &[(u64, WriteId)]) -> bool {
        let changes = Changes { branch: 1, delivered: delivered.into(), saved: vec![10, 20, 30] };
        let event = Event { span: Span::since(0), operation: Operation::Changes(changes) };
        let mut verdict = Verdict::default();
        judge(&[event], &mut verdict);
        verdict.broken().is_empty()
    }

    #[test]
    fn a_commit_may_come_twice_but_neither_late_nor_never_nor_unsaved() {
        assert!(holds(&[(1, 10), (2, 20), (1, 10), (2, 20), (3, 30)]));
        assert!(!holds(&[(1, 10), (3, 30), (2, 20)]));
        assert!(!holds(&[(1, 10), (2, 20)]));
        assert!(!holds(&[(1, 10), (2, 21), (2, 20), (3, 30)]));
    }
}
