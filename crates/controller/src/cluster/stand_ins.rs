//! Lets a page server read for a busy owner only once it has the shard open and on its disk.
//!
//! A miss that waits for object storage takes far longer than one at a busy owner.

use std::sync::Arc;
use std::time::Duration;

use quick_cache::sync::Cache;
use silt_base::{Lineage, NodeName, Result, TimelineId};
use silt_wire::protocol::pages::{Routes, ShardResidency};
use tokio::time::Instant;

use super::{Shards, balance};

/// How long a server's word counts. Each fork that it might have served asks again.
const READY_FOR: Duration = Duration::from_secs(30);
const COPIES_REMEMBERED: usize = 4096;
/// A busy primary's latest upload is often still on its way, so a copy may lack one part in this many.
const MISSING_DIVISOR: u64 = 100;

/// The timeline that a fork reads, the number of a shard, and a server.
type CopyId = (TimelineId, u8, NodeName);

/// A server downloads branch by branch, so its word on one says nothing of the tenant's others.
fn copy_for(fork: &Lineage, shard: u8, node: NodeName) -> CopyId {
    let source = fork.writer_before(fork.timeline.start).or(fork.ancestors.last());
    (source.unwrap_or(&fork.timeline).id, shard, node)
}

/// When each copy was last found complete.
pub struct ReadyCopies(Arc<Cache<CopyId, Instant>>);

impl Default for ReadyCopies {
    fn default() -> Self {
        Self(Arc::new(Cache::new(COPIES_REMEMBERED)))
    }
}

impl ReadyCopies {
    /// Answers from earlier calls, so that no start waits for `warm`.
    fn check(
        &self,
        copy: CopyId,
        warm: impl Future<Output = Result<ShardResidency>> + Send + 'static,
    ) -> bool {
        let is_ready = self.0.get(&copy).is_some_and(|at| at.elapsed() < READY_FOR);
        let ready = self.0.clone();
        tokio::spawn(async move {
            let is_complete = warm.await.is_ok_and(|held| {
                held.is_resident && held.bytes_on_disk >= held.bytes - held.bytes / MISSING_DIVISOR
            });
            match is_complete {
                true => ready.insert(copy, Instant::now()),
                false => drop(ready.remove(&copy)),
            }
        });
        is_ready
    }
}

impl Shards {
    /// For each of a new fork's `routes`, a server that should answer in place of a busy owner.
    pub fn stand_ins(&self, lineage: &Arc<Lineage>, routes: &Routes) -> Vec<Option<NodeName>> {
        let roster = self.nodes.roster();
        let choose = |(route, shard): (&Vec<_>, u8)| {
            let node = balance::stand_in(&roster, lineage.tenant, route, rand::random())?;
            let (residency, fork) = (self.residency.clone(), lineage.clone());
            let warm =
                async move { residency.warm_on(node, &fork, shard, fork.timeline.start).await };
            self.ready_copies.check(copy_for(lineage, shard, node), warm).then_some(node)
        };
        routes.iter().zip(0..).map(choose).collect()
    }
}

#[cfg(test)]
mod tests {
    use silt_base::{Error, ImageId, Lsn, PostgresVersion, TenantId, TimelineSpec};

    use super::*;
    use crate::cluster::roster::tests::name;

    #[test]
    fn only_forks_of_one_branch_share_a_copy() {
        let spec =
            |id, start| TimelineSpec { id: TimelineId(id), start: Lsn(start), membership: None };
        let copy = |fork, parent| {
            let lineage = Lineage {
                tenant: TenantId(1),
                shard_count: 1,
                timeline: spec(fork, 30),
                ancestors: vec![spec(parent, 20), spec(1, 10)],
                image: ImageId(1),
                postgres: PostgresVersion::V15,
            };
            copy_for(&lineage, 0, name("b"))
        };
        assert_eq!(copy(4, 2), copy(5, 2));
        assert_ne!(copy(4, 2), copy(6, 3));
    }

    #[tokio::test(start_paused = true)]
    async fn a_server_stands_in_only_while_it_is_known_to_hold_the_shard() {
        let copies = ReadyCopies::default();
        let check = async |answer: Result<ShardResidency>| {
            let is_ready = copies.check((TimelineId(1), 0, name("b")), async { answer });
            tokio::task::yield_now().await;
            is_ready
        };
        let holding = |bytes_on_disk| {
            Ok(ShardResidency {
                is_resident: true,
                bytes: 1000,
                bytes_on_disk,
                ..Default::default()
            })
        };
        assert!(!check(holding(500)).await, "it was never asked");
        assert!(!check(holding(995)).await, "it was downloading");
        assert!(check(Err(Error::unavailable("silent"))).await);
        assert!(!check(holding(1000)).await, "it did not answer");
        assert!(check(holding(1000)).await);
        tokio::time::advance(READY_FOR).await;
        assert!(!check(holding(1000)).await, "its word is old");
    }
}
