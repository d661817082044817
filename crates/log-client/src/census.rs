//! Asks acceptors what they hold of a timeline, when no quorum is to be had.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use silt_base::{Lsn, Member, Membership};
use silt_consensus::{Action, Outcome, Request};

use crate::log::COURTESY_TIMEOUT;
use crate::{Log, now};

const RETRY_PAUSE: Duration = Duration::from_millis(100);

/// What a set of acceptors said of one timeline.
#[derive(Debug, Default)]
pub struct Census {
    /// The newest membership that any of them has. `None` if none has heard of the timeline.
    pub membership: Option<Membership>,
    /// The highest LSN that any of them knows to be committed.
    pub committed: Option<Lsn>,
    /// Those that did not answer, and so may hold more.
    pub silent: BTreeSet<Member>,
    /// Those whose node answered from another disk.
    pub displaced: BTreeSet<Member>,
}

impl Log {
    /// Polls `acceptors`, and the members of any membership that they show. It changes nothing on
    /// them. A silent one for which `is_awaited` holds is asked again until the patience runs out.
    pub async fn census(
        &self,
        acceptors: impl IntoIterator<Item = Member>,
        is_awaited: impl Fn(Member) -> bool,
    ) -> Census {
        let (mut census, deadline) = (Census::default(), now() + self.patience);
        let mut due = BTreeSet::from_iter(acceptors);
        let mut asked = due.clone();
        while !due.is_empty() {
            let polls = due.iter().map(|&to| async move {
                let poll =
                    Request::lone(to, self.start, Arc::new(Membership::UNKNOWN), Action::Poll);
                let reply = self.client(to.node, COURTESY_TIMEOUT).step(self.envelope(poll)).await;
                (to, reply.ok().flatten())
            });
            for (member, reply) in join_all(Vec::from_iter(polls)).await {
                let Some(reply) = reply else {
                    census.silent.insert(member);
                    continue;
                };
                census.silent.remove(&member);
                if reply.outcome == Outcome::Stranger {
                    census.displaced.insert(member);
                } else if !reply.status.membership.members.is_empty() {
                    let shown = Membership::clone(&reply.status.membership);
                    census.membership = census.membership.take().max(Some(shown));
                    census.committed = census.committed.max(Some(reply.status.commit));
                }
            }
            let named = census.membership.iter().flat_map(Membership::everyone);
            due = named.filter(|member| asked.insert(*member)).collect();
            if due.is_empty() && now() < deadline {
                due.extend(census.silent.iter().filter(|member| is_awaited(**member)));
                if !due.is_empty() {
                    tokio::time::sleep(RETRY_PAUSE).await;
                }
            }
        }
        census
    }
}
