//! Asserts the invariants of [`Acceptor`] on each change, before it can reach the journal.

use super::{Acceptor, Record};

impl Acceptor {
    /// Applies a record that the rules have just made.
    pub(super) fn advance(&mut self, record: &Record) {
        let (promised, state) = (self.promised, self.timeline_state);
        let (generation, commit) = (self.membership.generation, self.commit);
        self.apply(record);

        assert!([self.start, self.trimmed, self.commit, self.end].is_sorted(), "{self:?}");
        assert!(self.history.term() <= self.promised, "adopted a term that it had not promised");
        assert!(promised <= self.promised, "took back a promise");
        assert!(state <= self.timeline_state, "reopened a timeline");
        assert!(generation <= self.membership.generation, "took an older membership");
        let drops_all = matches!(record, Record::Leave | Record::Delete);
        assert!(drops_all || commit <= self.commit, "took back a commit");
    }
}

#[cfg(test)]
mod tests {
    use silt_base::{Lsn, Term};

    use super::*;

    #[test]
    #[should_panic = "took back a promise"]
    fn a_promise_cannot_be_lowered() {
        let mut acceptor = Acceptor { promised: Term(2), ..Acceptor::default() };
        acceptor.advance(&Record::Promise { term: Term(1) });
    }

    #[test]
    #[should_panic = "trimmed: 0/5"]
    fn uncommitted_wal_cannot_be_trimmed() {
        let mut acceptor = Acceptor { commit: Lsn(4), end: Lsn(9), ..Acceptor::default() };
        acceptor.advance(&Record::Trim { position: Lsn(5) });
    }
}
