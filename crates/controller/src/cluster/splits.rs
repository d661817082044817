//! The calls to page servers that a split makes.

use std::time::Duration;

use futures::future::join_all;
use silt_base::{Result, Shard, TenantId};
use silt_wire::Role;
use silt_wire::protocol::pages::{self, ShardResidency};

use super::Shards;
use crate::rows::Owners;

const RETIRE_TIMEOUT: Duration = Duration::from_secs(10);

impl Shards {
    /// How many page servers could own a shard.
    pub fn server_count(&self) -> usize {
        self.nodes.roster().of(Role::PageServer).filter(|it| it.takes_work()).count()
    }

    /// What each shard's owner has on its disk. That of one who does not answer is of no use to readers.
    pub async fn held_by_owners(&self, owners: &Owners) -> Vec<ShardResidency> {
        let ask = |(shard, node)| self.residency.held_by(node, owners.tenant, shard);
        let answers = join_all(Shard::all(owners.count()).zip(owners.nodes()).map(ask)).await;
        answers.into_iter().map(Result::unwrap_or_default).collect()
    }

    /// Has every page server that is up let go of the tenant's shards from before its last split.
    pub async fn retire_split_shards(&self, tenant: TenantId) -> Result<()> {
        let servers = {
            let roster = self.nodes.roster();
            Vec::from_iter(
                roster.of(Role::PageServer).filter(|it| !it.is_down()).map(|it| it.row.name),
            )
        };
        let tell = |node| async move {
            let server = pages::Client::new(&self.dialer, node).with_timeout(RETIRE_TIMEOUT);
            self.nodes.unless_down(node, server.last_split(tenant)).await.map(drop)
        };
        join_all(servers.into_iter().map(tell)).await.into_iter().collect()
    }
}
