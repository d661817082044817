//! Checks the membership that a compute names, since an acceptor stores any newer one.
//!
//! Only controllers make memberships. One that a compute made up would put its log on any disk that
//! it likes, and out of reach of those who seal, move or delete it.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::stream::{FuturesUnordered, StreamExt};
use futures::{FutureExt, future};
use silt_base::{Error, Member, Membership, Result};
use silt_consensus::{Action, Request};
use silt_wire::protocol::log::{self, Envelope};
use silt_wire::{Node, Principal};

use crate::engine::Engine;
use crate::store::{LogId, TOMBSTONE_LIFE};

/// A timeline that had credentials issued this recently cannot have been deleted and forgotten
/// since. Half of a tombstone's life leaves the other half for clocks that differ.
const FRESH_FOR: Duration = Duration::from_secs(TOMBSTONE_LIFE.as_secs() / 2);
const WITNESS_TIMEOUT: Duration = Duration::from_secs(1);

/// A membership that neither a compute's credentials nor this disk bear out.
pub struct Doubt<'a> {
    envelope: &'a Envelope,
    /// Acceptors store only what has passed this check, so the word of any will do.
    peers: Vec<Member>,
}

/// Finds no doubt unless the membership has changed, or the compute is old and the timeline unknown.
pub fn doubt<'a>(
    engine: &Engine,
    caller: &Principal,
    envelope: &'a Envelope,
) -> Result<Option<Doubt<'a>>> {
    let Envelope { tenant, timeline, ref request } = *envelope;
    let Principal::Compute { lineage, issued_at, .. } = caller else { return Ok(None) };
    let claimed = &*request.membership;
    let is_signed = lineage.timeline.membership.as_ref() == Some(claimed);
    let is_fresh = issued_at.elapsed().unwrap_or_default() < FRESH_FOR;
    if (is_signed && is_fresh) || request.action == Action::Poll {
        return Ok(None);
    }
    let known =
        engine.check(engine.store.membership(LogId { tenant, timeline }, Instant::now()))?;
    let peers = match known {
        Some(known) if is_signed || *known == *claimed => return Ok(None),
        Some(known) if claimed.generation < known.generation => return Ok(None),
        Some(known) => known.everyone().chain(claimed.everyone()).collect(),
        None if is_fresh => claimed.everyone().collect(),
        // The timeline may have been deleted, and a peer that was down then would not know.
        None => Vec::new(),
    };
    Ok(Some(Doubt { envelope, peers }))
}

impl Doubt<'_> {
    /// Fails unless a peer or the catalog has the same membership.
    pub async fn resolve(self, node: &Node) -> Result<()> {
        let Envelope { tenant, timeline, ref request } = *self.envelope;
        let control = node.control().with_timeout(WITNESS_TIMEOUT);
        let catalog = async { control.membership(tenant, timeline).await.ok()?.map(Arc::new) };
        let peers = self.peers.iter().map(|&peer| self.membership_at(node, peer).boxed());
        let witnesses: FuturesUnordered<_> = peers.chain([catalog.boxed()]).collect();
        match witnesses.any(|seen| future::ready(seen.as_ref() == Some(&request.membership))).await
        {
            true => Ok(()),
            false => Err(Error::unavailable("nobody confirms the membership in this request")),
        }
    }

    async fn membership_at(&self, node: &Node, to: Member) -> Option<Arc<Membership>> {
        let Request { start, ref membership, .. } = self.envelope.request;
        let request = Request::lone(to, start, membership.clone(), Action::Poll);
        let client = log::Client::new(node.dialer(), to.node).with_timeout(WITNESS_TIMEOUT);
        let reply = client.step(Envelope { request, ..*self.envelope }).await.ok()??;
        Some(reply.status.membership)
    }
}
