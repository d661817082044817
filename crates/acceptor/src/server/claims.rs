//! Checks the membership that a compute names, since an acceptor stores any newer one.
//!
//! Only controllers make memberships. One that a compute made up would put its log on any disk that
//! it likes, and out of reach of those who seal, move or delete it.

use std::time::{Duration, Instant, SystemTime};

use futures::stream::{FuturesUnordered, StreamExt};
use futures::{FutureExt, future};
use silt_base::{Error, Member, Result};
use silt_consensus::{Action, Request, Status, TimelineState};
use silt_wire::protocol::log::{self, Envelope};
use silt_wire::{Node, Principal};

use crate::engine::Engine;
use crate::store::{LogId, TOMBSTONE_LIFE};

/// A timeline that had credentials issued this recently cannot have been deleted and forgotten
/// since. Half of a tombstone's life leaves the other half for clocks that differ.
const FRESH_FOR: Duration = Duration::from_secs(TOMBSTONE_LIFE.as_secs() / 2);
const WITNESS_TIMEOUT: Duration = Duration::from_secs(1);

/// A membership that neither a compute's credentials nor this disk bear out.
pub struct UnverifiedMembership<'a> {
    envelope: &'a Envelope,
    /// Acceptors store only what has passed this check, so the word of any will do.
    peers: Vec<Member>,
    /// The timeline may have been deleted and forgotten, and a peer that was down then would not
    /// know. A deletion reaches a majority, so it takes a majority to say that there was none.
    may_be_deleted: bool,
}

/// Finds no doubt unless the membership has changed, or the compute is old and the timeline unknown.
pub fn doubt<'a>(
    engine: &Engine,
    caller: &Principal,
    envelope: &'a Envelope,
) -> Result<Option<UnverifiedMembership<'a>>> {
    let Envelope { tenant, timeline, ref request } = *envelope;
    let Principal::Compute { lineage, issued_at, .. } = caller else { return Ok(None) };
    let claimed = &*request.membership;
    let is_signed = lineage.timeline.membership.as_ref() == Some(claimed);
    // The clock may have been ahead when tombstones were dropped, and have been set right since.
    let is_fresh = issued_at.elapsed().unwrap_or_default() < FRESH_FOR
        && !engine.store.has_forgotten_since(earliest_deletion(*issued_at));
    if (is_signed && is_fresh) || request.action == Action::Poll {
        return Ok(None);
    }
    let known =
        engine.check(engine.store.membership(LogId { tenant, timeline }, Instant::now()))?;
    // In this order, so that a tombstone which is dropped meanwhile is not missed by both.
    let may_be_deleted = known.is_none() && !is_fresh && may_have_forgotten(engine, *issued_at)?;
    let peers = match known {
        Some(known) if is_signed || *known == *claimed => return Ok(None),
        Some(known) if claimed.generation < known.generation => return Ok(None),
        Some(known) => known.everyone().chain(claimed.everyone()).collect(),
        None if is_signed && !may_be_deleted => return Ok(None),
        None => claimed.everyone().collect(),
    };
    Ok(Some(UnverifiedMembership { envelope, peers, may_be_deleted }))
}

/// Whether this disk may have dropped the tombstone of a timeline that was alive at `issued_at`.
fn may_have_forgotten(engine: &Engine, issued_at: SystemTime) -> Result<bool> {
    let earliest = earliest_deletion(issued_at);
    let remembers = engine.check(engine.store.remembers_deletions_since(earliest))?;
    Ok(!remembers)
}

/// The earliest time, by this clock, at which a timeline that was alive at `issued_at` was deleted.
fn earliest_deletion(issued_at: SystemTime) -> Duration {
    let issued_at = issued_at.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
    issued_at.saturating_sub(TOMBSTONE_LIFE - FRESH_FOR)
}

impl UnverifiedMembership<'_> {
    /// Fails unless the catalog or enough peers have the same membership.
    pub async fn resolve(self, node: &Node) -> Result<()> {
        let Envelope { tenant, timeline, ref request } = *self.envelope;
        let control = node.control().with_timeout(WITNESS_TIMEOUT);
        let catalog = async {
            let stored = control.membership(tenant, timeline).await;
            stored.is_ok_and(|it| it.as_ref() == Some(&*request.membership))
        };
        let witnesses =
            FuturesUnordered::from_iter([catalog.boxed(), self.peers_agree(node).boxed()]);
        match witnesses.any(future::ready).await {
            true => Ok(()),
            false => Err(Error::unavailable("nobody confirms the membership in this request")),
        }
    }

    async fn peers_agree(&self, node: &Node) -> bool {
        let claimed = &self.envelope.request.membership;
        let ask = |peer| self.status_at(node, peer).map(move |status| (peer, status));
        let mut answers = FuturesUnordered::from_iter(self.peers.clone().into_iter().map(ask));
        let mut holders = Vec::new();
        while let Some((peer, status)) = answers.next().await {
            let Some(status) = status.filter(|it| it.membership == *claimed) else { continue };
            holders.extend((status.timeline_state != TimelineState::Deleted).then_some(peer));
            if !self.may_be_deleted || claimed.is_quorum(|member| holders.contains(member)) {
                return true;
            }
        }
        false
    }

    async fn status_at(&self, node: &Node, to: Member) -> Option<Status> {
        let Request { start, ref membership, .. } = self.envelope.request;
        let request = Request::lone(to, start, membership.clone(), Action::Poll);
        let client = log::Client::new(node.dialer(), to.node).with_timeout(WITNESS_TIMEOUT);
        let reply = client.step(Envelope { request, ..*self.envelope }).await.ok()??;
        Some(reply.status)
    }
}
