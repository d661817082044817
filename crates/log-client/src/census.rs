//! Asks single acceptors what they hold of a timeline, when its quorum is in doubt or lost.

use std::collections::BTreeSet;

use futures::StreamExt;
use futures::future::join_all;
use silt_base::{Member, Membership};
use silt_consensus::quorum::{self, Statuses};
use silt_consensus::{Action, Outcome, Reply, Request};

use crate::Log;
use crate::log::COURTESY_TIMEOUT;

/// What a set of acceptors said of one timeline. Each that was asked is in one field.
#[derive(Debug, Default)]
pub struct Census {
    /// Those that answered, whether or not they have heard of the timeline.
    pub statuses: Statuses,
    /// Those whose node answered from another disk.
    pub displaced: BTreeSet<Member>,
    pub silent: BTreeSet<Member>,
}

impl Log {
    /// Polls `acceptors` and the members, once, and then the members of any newer membership that
    /// they show, which this handle learns. It changes nothing on them.
    pub async fn census(&self, acceptors: impl IntoIterator<Item = Member>) -> Census {
        let (mut census, mut asked) = (Census::default(), BTreeSet::new());
        let mut due = Vec::from_iter(acceptors);
        loop {
            due.extend(self.membership().iter().flat_map(|it| it.everyone()));
            due.retain(|member| asked.insert(*member));
            if due.is_empty() {
                return census;
            }
            let known = &self.membership().unwrap_or_else(|| Membership::UNKNOWN.into());
            let poll = |to| async move {
                let poll = Request::lone(to, self.start, known.clone(), Action::Poll);
                (to, self.client(to.node, COURTESY_TIMEOUT).step(self.envelope(poll)).await)
            };
            for (member, reply) in join_all(due.drain(..).map(poll)).await {
                match reply.ok().flatten() {
                    None => _ = census.silent.insert(member),
                    Some(Reply { outcome: Outcome::Stranger, .. }) => {
                        census.displaced.insert(member);
                    }
                    Some(Reply { status, .. }) => {
                        self.learn(&status.membership);
                        census.statuses.insert(member, status);
                    }
                }
            }
        }
    }

    /// Whether a quorum shows this handle's membership or an older one, before any shows another.
    pub async fn is_membership_current(&self) -> bool {
        let Some(membership) = self.membership() else { return true };
        let (mut replies, mut heard) = (self.poll_everyone(&membership), Statuses::new());
        while !quorum::is_reached(&membership, &heard, |_| true) {
            let Some(reply) = replies.next().await else { return false };
            let Some(Reply { from, status, .. }) = reply else { continue };
            if status.membership.is_news_to(&membership) {
                return false;
            }
            heard.insert(from, status);
        }
        true
    }
}
