//! Brings laggards level with their peers.
//!
//! A repair only repeats what the newest writer sent or would have sent: its history, then its
//! log. To an acceptor that looks like delayed messages, so anyone may repair at any time, and no
//! writer is disturbed.

use std::collections::BTreeMap;
use std::time::Duration;

use silt_base::{Lsn, Member};

use super::peers::Peers;
use crate::quorum::ElectionResult;
use crate::{Action, Backpressure, Outcome, Reply, RequestId, Status, TimelineState};

/// A peer that takes longer over one step is passed over until it answers again.
const STEP_TIMEOUT: Duration = Duration::from_secs(1);
const PAUSE_AFTER_REFUSAL: Duration = Duration::from_millis(20);

/// At most one step is under way for each laggard, which bounds memory and spares commits.
#[derive(Debug, Default)]
pub(super) struct Repair {
    steps: BTreeMap<Member, Pending>,
}

#[derive(Debug)]
struct Pending {
    /// Who was asked, and with which request. `None` during a pause.
    request: Option<(Member, RequestId)>,
    until: Duration,
}

impl Repair {
    pub fn is_idle(&self) -> bool {
        self.steps.is_empty()
    }

    pub fn wake_at(&self) -> Option<Duration> {
        self.steps.values().map(|step| step.until).min()
    }

    /// Starts a step for each member that lacks the newest history, or its log up to `horizon`.
    /// `won` is a history that acceptors may not have yet.
    pub fn advance(
        &mut self,
        peers: &mut Peers,
        won: Option<&ElectionResult>,
        horizon: Lsn,
        now: Duration,
    ) {
        for (_, overdue) in self.steps.extract_if(.., |_, step| step.until <= now) {
            if let Some((silent, _)) = overdue.request {
                peers.forget(&silent);
            }
        }
        let Some(newest) = newest_election_result(peers, won) else { return };
        for laggard in peers.everyone() {
            if !self.steps.contains_key(&laggard)
                && let Some((to, action)) = next_step(peers, laggard, &newest, horizon)
            {
                self.take_step(peers, laggard, to, action, now);
            }
        }
    }

    /// Returns whether the reply brought log for a laggard.
    pub fn receive(&mut self, peers: &mut Peers, reply: &Reply, now: Duration) -> bool {
        let asked = Some((reply.from, reply.id));
        let answered = self.steps.extract_if(.., |_, step| step.request == asked).next();
        match (&reply.outcome, answered) {
            (Outcome::Refused, Some((laggard, _))) => {
                let pause = Pending { request: None, until: now + PAUSE_AFTER_REFUSAL };
                self.steps.insert(laggard, pause);
                false
            }
            // Even if it is overdue, or a slow link would never get anywhere.
            (&Outcome::Fetched { start, ref bytes }, _) => {
                let (term, commit) = (reply.status.history.term(), reply.status.commit);
                let lacks_it = |status: &Status| status.follows(term) && status.end == start;
                let mut laggards = peers.everyone();
                laggards.retain(|member| peers.statuses().get(member).is_some_and(lacks_it));
                for &laggard in &laggards {
                    let append = Action::Append { term, start, bytes: bytes.clone(), commit };
                    self.take_step(peers, laggard, laggard, append, now);
                }
                !laggards.is_empty()
            }
            _ => false,
        }
    }

    fn take_step(
        &mut self,
        peers: &mut Peers,
        laggard: Member,
        to: Member,
        action: Action,
        now: Duration,
    ) {
        let request = Some((to, peers.send(to, action)));
        self.steps.insert(laggard, Pending { request, until: now + STEP_TIMEOUT });
    }
}

fn newest_election_result(peers: &Peers, won: Option<&ElectionResult>) -> Option<ElectionResult> {
    let adopted = peers.statuses().values().map(|status| ElectionResult {
        history: status.history.clone(),
        sealed: status.timeline_state == TimelineState::Sealed,
    });
    let known = adopted
        .chain(won.cloned())
        .filter(|election_result| election_result.history.is_well_formed());
    known.max_by_key(|election_result| (election_result.history.term(), election_result.sealed))
}

fn next_step(
    peers: &Peers,
    laggard: Member,
    newest: &ElectionResult,
    horizon: Lsn,
) -> Option<(Member, Action)> {
    let term = newest.history.term();
    let status = peers.statuses().get(&laggard).filter(|status| status.promised <= term)?;
    if !status.follows(term) {
        let ElectionResult { history, sealed } = newest.clone();
        return Some((laggard, Action::Adopt { history, sealed }));
    }
    if status.is_level(term, horizon) {
        return None;
    }
    let ahead = |peer: &Status| peer.history.term() == term && peer.end > status.end;
    let sources = peers.statuses().iter().filter(|(_, peer)| ahead(peer));
    // What any peer has trimmed is safe in object storage, so the least is copied from the last.
    let (&source, peer) =
        sources.max_by_key(|(_, peer)| (peer.trimmed.max(status.end), peer.end))?;
    if peer.trimmed > status.end {
        return Some((laggard, Action::Skip { term, to: peer.trimmed }));
    }
    (status.room != Backpressure::Full)
        .then_some((source, Action::Fetch { term, from: status.end }))
}
