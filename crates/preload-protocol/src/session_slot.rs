//! How a backend and its host agree on the end of a session.
//!
//! A session that is closed begins no commit. So unless it has one that its client has not heard
//! of, the host may tell that client that its statement has failed.

use std::sync::atomic::Ordering::{AcqRel, Acquire, Release};
use std::sync::atomic::{AtomicU8, AtomicU32, AtomicU64};

/// Lets the host have the last word to a client whose socket Postgres writes to directly.
#[derive(Default)]
#[repr(C)]
pub struct SessionSlot {
    state: AtomicU32,
    /// From the library: when the backend last sent something, or zero if it has received
    /// something since.
    pub answered_at: AtomicU64,
    /// The `silt_tls_records::Position` of the next record to the client. The host sets the first.
    /// The library changes it only between [`Self::begin_sending`] and [`Self::end_message`].
    pub tls_position: AtomicU64,
    /// From the library: the TLS alert that is to end the session. Zero is `close_notify`.
    pub tls_alert: AtomicU8,
    /// From the host: nonzero while the client is a forwarder that asks the acceptors itself, so
    /// that the backend may send it a [`crate::Hold`]. The host clears it when the session ends.
    pub takes_holds: AtomicU8,
}

/// The backend's bits of the state.
const WITHIN_MESSAGE: u32 = 1;
const OWES_OUTCOME: u32 = 2;
/// The host's, which stay set for the rest of the session.
const CLOSED: u32 = 4;
const CUT_OFF: u32 = 8;

/// Where a session stood when it was cut off.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Cut {
    /// The client has only whole messages, so one more can follow.
    pub is_between_messages: bool,
    /// A commit has begun, and the client has not been sent its outcome.
    pub owes_outcome: bool,
}

impl SessionSlot {
    /// For the host, before it gives the slot to a new session.
    pub fn reset(&self) {
        self.state.store(0, Release);
        self.answered_at.store(0, Release);
        self.tls_alert.store(0, Release);
    }

    /// For the backend, before it commits. If this returns false it must not.
    pub fn begin_commit(&self) -> bool {
        let begin = |state| (state & CLOSED == 0).then_some(state | OWES_OUTCOME);
        self.state.fetch_update(AcqRel, Acquire, begin).is_ok()
    }

    /// For the backend, once it has sent the outcome of every commit that changed something.
    pub fn settle_commits(&self) {
        self.state.fetch_and(!OWES_OUTCOME, AcqRel);
    }

    /// For the backend, before it sends. If this returns false it must send nothing.
    pub fn begin_sending(&self) -> bool {
        let begin = |state| {
            let may_send = state & CLOSED == 0 || state & (OWES_OUTCOME | CUT_OFF) == OWES_OUTCOME;
            may_send.then_some(state | WITHIN_MESSAGE)
        };
        self.state.fetch_update(AcqRel, Acquire, begin).is_ok()
    }

    /// For the backend: whether the host has had its last word.
    pub fn is_cut_off(&self) -> bool {
        self.state.load(Acquire) & CUT_OFF != 0
    }

    /// For the backend, once all that it has sent is whole messages.
    pub fn end_message(&self) {
        self.state.fetch_and(!WITHIN_MESSAGE, AcqRel);
    }

    /// For the host: bars further commits. Returns whether the backend still owes the outcome of
    /// one, and so may go on sending.
    pub fn close(&self) -> bool {
        self.state.fetch_or(CLOSED, AcqRel) & OWES_OUTCOME != 0
    }

    /// For the host: bars further commits, and stops the backend from sending.
    pub fn cut_off(&self) -> Cut {
        let state = self.state.fetch_or(CLOSED | CUT_OFF, AcqRel);
        Cut {
            is_between_messages: state & WITHIN_MESSAGE == 0,
            owes_outcome: state & OWES_OUTCOME != 0,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_closed_session_only_finishes_the_commit_that_it_has_begun() {
        let slot = SessionSlot::default();
        assert!(slot.begin_commit() && slot.close());
        assert!(!slot.begin_commit() && slot.begin_sending());
        slot.end_message();
        slot.settle_commits();
        assert!(!slot.close() && !slot.begin_commit() && !slot.begin_sending());
        assert_eq!(slot.cut_off(), Cut { is_between_messages: true, owes_outcome: false });
    }

    #[test]
    fn a_commit_that_is_cut_off_is_never_answered() {
        let slot = SessionSlot::default();
        assert!(slot.begin_commit() && slot.cut_off().owes_outcome);
        assert!(!slot.begin_sending());
    }
}
