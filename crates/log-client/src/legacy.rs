//! Finds and removes the claims that hosts of Silt 0.2 make.

use std::sync::Arc;

use futures::StreamExt;
use silt_base::Result;
use silt_consensus::quorum::{self, Statuses};
use silt_consensus::{Action, Candidacy, Claim, Goal, Intent};

use crate::{Head, Log};

impl Log {
    /// The claim that a quorum shows, or else those members that answer.
    pub async fn known_claim(&self) -> Option<Arc<Claim>> {
        loop {
            let membership = self.membership()?;
            let (mut replies, mut heard) = (self.poll_everyone(&membership), Statuses::new());
            while !quorum::is_reached(&membership, &heard, |_| true)
                && let Some(reply) = replies.next().await
            {
                heard.extend(reply.map(|it| (it.from, it.status)));
            }
            if !heard.values().any(|status| self.learn(&status.membership)) {
                return quorum::claim(&heard).cloned();
            }
        }
    }

    /// Removes the claim that `head` shows, whose holder has ended without doing so. It fails as
    /// `Superseded` if a writer has been elected since, and leaves that one alone.
    pub async fn clear_claim(&self, head: &Head) -> Result<()> {
        let Some(claim) = &head.claim else { return Ok(()) };
        let candidacy =
            Candidacy { released: claim.term, deposes_through: Some(head.term), claimant: None };
        self.end_as(Goal::Lead, candidacy).await.map(drop)
    }

    /// Has one member promise a later term, like a candidate that then gives up. The writer that
    /// `head` has seen answers by winning another term, and its commits go on.
    pub async fn prompt_election(&self, head: &Head) {
        let Some(membership) = self.membership() else { return };
        let vote =
            Action::Vote { term: head.term.next(), intent: Intent::Continue { after: head.term } };
        for member in membership.everyone() {
            let reply = self.ask_each(vec![member], &membership, vote.clone()).next().await;
            if reply.flatten().is_some_and(|it| it.status.promised > head.term) {
                return;
            }
        }
    }
}
