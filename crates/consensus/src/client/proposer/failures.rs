//! Why a writer must stop.

use std::time::Duration;

use silt_base::Error;

use super::Proposer;
use crate::{Backpressure, Status, TimelineState, quorum};

impl Proposer {
    pub(super) fn obstacle(&self) -> Option<Error> {
        // Our own new term can reach acceptors only through us, so a later one is a rival's.
        let rival = self.peers.highest_adopted();
        match self.peers.timeline_state() {
            TimelineState::Deleted => Some(Error::not_found("the timeline has been deleted")),
            TimelineState::Sealed => Some(Error::superseded("the timeline has been sealed")),
            TimelineState::Open if rival > self.term() => Some(Error::superseded(format_args!(
                "another writer has taken over, in term {rival}"
            ))),
            TimelineState::Open => {
                self.peers.statuses().values().any(|it| self.is_outrun_by(it)).then(outrun)
            }
        }
    }

    /// Whether an acceptor has WAL of our term that we have not written. It would take whatever we
    /// append there for a repeat, and acknowledge it.
    pub(super) fn is_outrun_by(&self, status: &Status) -> bool {
        status.history.term() == self.term() && status.end > self.end()
    }

    /// A member that has not answered the round of heartbeats that is overdue counts as silent.
    fn suspects(&self) -> String {
        let mut statuses = self.peers.statuses().clone();
        statuses.retain(|member, _| self.peers.answered(member) >= self.round.map(|round| round.0));
        quorum::explain_suspects(self.membership(), &statuses)
    }

    pub(super) fn exhaustion(&self, now: Duration) -> Option<Error> {
        let stalled = self.saved() < self.end() && now >= self.progress_at + self.patience;
        let unconfirmed = now >= self.lease_from + self.patience;
        let (patience, saved) = (self.patience, self.saved());
        // One full disk is enough to stall a majority that has no third member to turn to.
        let is_full =
            self.peers.statuses().values().any(|status| status.room == Backpressure::Full);
        if stalled && !unconfirmed && is_full {
            return Some(Error::busy(format_args!(
                "the acceptors' disks are full until page servers or object storage catch up; \
                 the last position known to be saved is {saved}"
            )));
        }
        (stalled || unconfirmed).then(|| {
            Error::unavailable(format_args!(
                "no majority of acceptors for {patience:?}; \
                 the last position known to be saved is {saved}{}",
                self.suspects()
            ))
        })
    }
}

pub(super) fn outrun() -> Error {
    Error::superseded("this writer's machine has gone back to a snapshot")
}
