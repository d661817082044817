//! Moves a shard off a page server that is well, but has too much work or too little disk.
//!
//! Nothing forces such a move, so it is made only once the new owner has its part of the shard on
//! its disk.

use std::sync::Arc;
use std::time::Duration;

use silt_api::Timestamp;
use silt_base::{NodeName, Result, Shard, TenantId};
use silt_wire::protocol::pages::ShardResidency;

use super::roster::{Known, Roster};
use super::{Shards, balance, placement};
use crate::rows::Owner;

/// The pause between two moves, in which heartbeats show the effect of the first.
const PAUSE: Duration = Duration::from_secs(1);

impl Shards {
    /// Starts [`Self::relieve`], unless this controller is moving a shard or has just moved one.
    pub fn relieve_beside(self: &Arc<Self>, tenant: TenantId) {
        let Ok(relieving) = self.relieving.clone().try_lock_owned() else { return };
        let this = self.clone();
        tokio::spawn(async move {
            let outcome = this.relieve(tenant).await;
            if outcome.inspect_err(|error| tracing::debug!(%tenant, %error, "no shard moved"))
                != Ok(false)
            {
                tokio::time::sleep(PAUSE).await;
            }
            drop(relieving);
        });
    }

    /// Moves one shard of an awake tenant, if that is called for. Returns whether it tried to.
    pub async fn relieve(&self, tenant: TenantId) -> Result<bool> {
        let owners = self.owners(tenant).await?.shards;
        for (shard, &owner) in Shard::all(owners.len() as u8).zip(&owners) {
            let mut siblings = Vec::from_iter(owners.iter().map(|owner| owner.node));
            siblings.remove(shard.number.into());
            let (for_work, lacks_room) = {
                let roster = self.nodes.roster();
                let for_work =
                    balance::new_owner(&roster, tenant, owner, &siblings, Timestamp::now())
                        .or_else(|| placement::reliever(&roster, owner, &siblings));
                (for_work, roster.get(owner.node).is_some_and(balance::lacks_room))
            };
            if for_work.is_none() && !lacks_room {
                continue;
            }
            // The disk of an owner that does not answer is of no use to readers either.
            let held = self.residency.held_by(owner.node, tenant, shard).await.unwrap_or_default();
            let for_room = (held.is_active() && !held.is_resident).then(|| {
                balance::roomier_owner(&self.nodes.roster(), owner, &siblings, held.bytes)
            });
            let Some(node) = for_room.flatten().or(for_work) else { continue };
            let attempt = async {
                let copy = self.residency.prepare(node, tenant, shard, &held).await?;
                if copy.is_none_or(|copy| is_worth_moving(&held, &copy, for_work == Some(node))) {
                    self.hand_over(tenant, shard, owner, node).await?;
                }
                Ok(true)
            };
            let outcome = attempt.await;
            // However that has ended, the route says who needs no copy.
            let route = self.route(tenant, shard).await?;
            for server in [owner.node, node] {
                self.residency.release(server, (tenant, shard), &held, &route).await.ok();
            }
            return outcome;
        }
        Ok(false)
    }

    /// Does nothing if the shard has moved meanwhile, or `node` is no longer fit for it.
    pub(super) async fn hand_over(
        &self,
        tenant: TenantId,
        shard: Shard,
        from: Owner,
        node: NodeName,
    ) -> Result<()> {
        let mover = |roster: &Roster, number: usize, owner: Owner, _: &[NodeName]| {
            let is_meant = number == usize::from(shard.number)
                && (owner.node, owner.since) == (from.node, from.since);
            (is_meant && roster.get(node).is_some_and(Known::takes_work)).then_some(node)
        };
        self.move_shards(tenant, mover).await.map(drop)
    }
}

/// A shard that is resident stays so. One that is not moves to be resident, or else away from an
/// overworked server, if it keeps at least half as much: a standby's copy gets less than an owner's.
fn is_worth_moving(held: &ShardResidency, copy: &ShardResidency, is_for_work: bool) -> bool {
    copy.is_resident || is_for_work && !held.is_resident && copy.kept() >= held.kept() / 2
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_shard_does_not_move_to_where_far_less_of_it_is_kept() {
        let keeping = |bytes| ShardResidency {
            is_resident: bytes == 100,
            bytes: 100,
            bytes_kept: Some(bytes),
            ..ShardResidency::default()
        };
        let moves =
            |from, to| [false, true].map(|it| is_worth_moving(&keeping(from), &keeping(to), it));
        assert_eq!([moves(100, 100), moves(60, 100)], [[true, true]; 2]);
        assert_eq!([moves(60, 30), moves(0, 0)], [[false, true]; 2]);
        assert_eq!([moves(100, 99), moves(60, 29)], [[false, false]; 2]);
    }
}
