//! Answers hosts' reports with routes, without reading the owners of every awake tenant.

use std::collections::HashMap;

use silt_base::{ClusterVersion, Result, TenantId};
use silt_wire::protocol::pages::Routes;

use super::{Shards, placement};
use crate::rows::{Key, LastMove, Owners, Transaction, Version};

/// The catalog's [`LastMove`] rows as of one moment. `None` while the cluster does not write them.
pub struct LastMoves(Option<HashMap<u8, LastMove>>);

/// A tenant's owners, and the last move of its group that was read before them.
pub(super) type KnownOwners = (Option<LastMove>, Owners);

impl Shards {
    pub async fn last_moves(&self) -> Result<LastMoves> {
        if self.rows.cluster_version() < Some(ClusterVersion::CHECKED_STATE) {
            return Ok(LastMoves(None));
        }
        let moves = self.rows.all(Key::<LastMove>::all()).await?;
        Ok(LastMoves(Some(moves.into_iter().map(|it| (it.group, it)).collect())))
    }

    /// Like [`Self::routes`] at the time of `moves`, for a tenant that has a compute. It reads
    /// nothing unless a shard of that tenant's group has moved, or one of its own must.
    pub async fn routes_as_of(&self, moves: &LastMoves, tenant: TenantId) -> Result<Routes> {
        let LastMoves(Some(moves)) = moves else { return self.routes(tenant).await };
        let last_move = moves.get(&LastMove::group_of(tenant)).copied();
        let known = self.known_owners.get(&tenant);
        let owners = match known.filter(|it| it.0 == last_move && !self.must_move(&it.1)) {
            Some((_, owners)) => owners,
            None => {
                let owners = self.owners(tenant).await?;
                self.known_owners.insert(tenant, (last_move, owners.clone()));
                owners
            }
        };
        Ok(placement::routes(&self.nodes.roster(), tenant, &owners.nodes()))
    }

    fn must_move(&self, owners: &Owners) -> bool {
        let (roster, nodes) = (self.nodes.roster(), owners.nodes());
        (0..nodes.len()).any(|it| placement::rescuer(&roster, owners.tenant, &nodes, it).is_some())
    }
}

/// Has every controller read the tenant's owners again.
pub(super) async fn note_move(transaction: &Transaction, tenant: TenantId) -> Result<()> {
    if Version::has_reached(transaction, ClusterVersion::CHECKED_STATE).await? {
        transaction.put(&LastMove { group: LastMove::group_of(tenant), id: rand::random() });
    }
    Ok(())
}
