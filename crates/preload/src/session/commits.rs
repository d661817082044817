//! Follows a session's commits from their beginning until the client has been sent their outcome.
//! See `journal/bugs/failed-statements-committed-in-a-stop.md`.

use silt_preload_protocol::SessionSlot;

/// What Postgres is about to do.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Commit {
    /// Commit a transaction that has no id so far. Its notifications may yet give it one.
    Unwritten,
    /// Commit one that has written, or prepare one.
    Written,
    /// Run a statement that no abort undoes. Once it has begun, its commit is not refused.
    Irrevocable,
}

#[derive(Default)]
pub struct Commits {
    /// The present transaction has leave to commit.
    is_admitted: bool,
    /// The present request has committed a change.
    is_unanswered: bool,
    /// The reply to an earlier one that did so may still be held.
    is_unsent: bool,
}

impl Commits {
    /// Returns false if the session must end instead.
    pub fn begin(&mut self, commit: Commit, slot: &SessionSlot) -> bool {
        // Postgres may run transactions of its own between a commit and its reply.
        let is_aftermath = commit == Commit::Unwritten && self.is_unanswered;
        self.is_admitted = self.is_admitted || is_aftermath || slot.begin_commit();
        self.is_unanswered |= self.is_admitted && commit == Commit::Irrevocable;
        self.is_admitted
    }

    pub fn end_transaction(&mut self, has_changed_something: bool, slot: &SessionSlot) {
        if std::mem::take(&mut self.is_admitted) {
            self.is_unanswered |= has_changed_something;
            self.settle(slot);
        }
    }

    pub fn is_unanswered(&self) -> bool {
        self.is_unanswered
    }

    /// Postgres has made its whole reply to a request that [`Self::is_unanswered`].
    pub fn note_answered(&mut self) {
        *self = Self { is_unsent: true, ..Self::default() };
    }

    /// No reply is held.
    pub fn note_sent(&mut self, slot: &SessionSlot) {
        if std::mem::take(&mut self.is_unsent) {
            self.settle(slot);
        }
    }

    fn settle(&self, slot: &SessionSlot) {
        if !(self.is_admitted || self.is_unanswered || self.is_unsent) {
            slot.settle_commits();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_earlier_reply_or_a_later_read_settles_no_commit() {
        let (mut commits, slot) = (Commits::default(), &SessionSlot::default());
        let run = |commits: &mut Commits, commit| {
            assert!(commits.begin(commit, slot));
            commits.end_transaction(commit == Commit::Written, slot);
        };
        run(&mut commits, Commit::Written);
        commits.note_answered();
        run(&mut commits, Commit::Written);
        commits.note_sent(slot);
        assert!(slot.close());
        run(&mut commits, Commit::Unwritten);
        commits.note_answered();
        assert!(!commits.begin(Commit::Unwritten, slot) && slot.close());
        commits.note_sent(slot);
        assert!(!slot.close());
    }
}
