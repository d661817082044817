//! The controller's side of a drain. Hosts and gateways empty themselves, and shards are moved here.

use std::time::Duration;

use silt_base::{Error, NodeName, Result, Shard, TenantId};
use silt_wire::drain::Drain;
use silt_wire::protocol::pages::{self, LastCopies};

use super::roster::Known;
use super::{Shards, placement};

const LAST_COPIES_TIMEOUT: Duration = Duration::from_secs(3);

impl Shards {
    /// What to tell the node `name` of its drain.
    pub fn drain_of(&self, name: NodeName) -> Drain {
        let roster = self.nodes.roster();
        match roster.get(name).filter(|node| node.is_draining()) {
            None => Drain::NotAsked,
            Some(node) if self.handed_over.lock().get(&name) == Some(&node.row.boot) => {
                Drain::Finished
            }
            Some(node) if roster.of(node.row.role).any(Known::takes_work) => Drain::UnderWay,
            Some(_) => Drain::NoSuccessor,
        }
    }

    pub fn note_handed_over(&self, server: &Known) {
        self.handed_over.lock().insert(server.row.name, server.row.boot);
    }

    /// Has `server` upload the WAL that only it has, and returns what is left. One that is silent
    /// cannot be asked, and must drain all the same.
    pub async fn save_last_copies(&self, server: &Known) -> LastCopies {
        if server.is_silent() {
            return LastCopies::In(Vec::new());
        }
        let client = pages::Client::new(&self.dialer, server.row.name);
        let left = client.with_timeout(LAST_COPIES_TIMEOUT).save_last_copies().await;
        left.unwrap_or(LastCopies::Unknown)
    }

    /// Moves a tenant's shards off a draining `server`, each once its next owner has downloaded it.
    /// A server that only stops is expected back, and keeps those that are idle.
    pub async fn drain(&self, server: &Known, tenant: TenantId) -> Result<()> {
        let mut owners = self.owners(tenant).await?.shards;
        for shard in Shard::all(owners.len() as u8) {
            let number = usize::from(shard.number);
            let owner = owners[number];
            if owner.node != server.row.name {
                continue;
            }
            let held = self.residency.held_by(owner.node, tenant, shard).await?;
            if !held.is_active() && !server.row.is_draining {
                continue;
            }
            let nodes = Vec::from_iter(owners.iter().map(|owner| owner.node));
            let next = placement::successor(&self.nodes.roster(), tenant, &nodes, number);
            let next = next.ok_or_else(|| Error::unavailable("no other page server is up"))?;
            // One that has no room still takes the shard, and reads from object storage.
            self.nodes
                .unless_down(next, self.residency.prepare(next, tenant, shard, &held))
                .await?;
            self.hand_over(tenant, shard, owner, next).await?;
            owners[number].node = next;
        }
        Ok(())
    }
}
