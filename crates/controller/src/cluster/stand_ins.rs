//! Lets a page server read in the owner's place, because it is on a fork's machine or the owner is busy.
//!
//! It does so only once it has the shard on its disk and follows the WAL. A miss that waits for
//! object storage takes far longer than one at a distant or busy owner.

use std::sync::Arc;
use std::time::Duration;

use quick_cache::sync::Cache;
use silt_base::{Lineage, Lsn, NodeName, Shard, TimelineId};
use silt_wire::Role;
use silt_wire::protocol::pages::Routes;
use tokio::time::Instant;

use super::roster::{Health, Roster};
use super::{Shards, balance};

/// How long a server's word counts. It keeps an unread timeline open for five minutes by default.
const READY_FOR: Duration = Duration::from_secs(120);
/// A fork that a server might have served asks it again, unless its word is younger than this.
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(10);
/// A writer wakes only the owner after a pause, so a stand-in may have slept through all WAL since
/// its word. A fork that would have to wait for more than this goes to the owner.
const LAG_BYTES_MAX: u64 = 64 << 20;
/// A copy is made only for the second fork that wants it within this time. One stray fork is not worth it.
const WANTED_TWICE_WITHIN: Duration = Duration::from_secs(600);
const COPIES_REMEMBERED: usize = 1 << 14;

/// The timeline that a fork reads, the number of a shard, and a server.
type CopyId = (TimelineId, u8, NodeName);

/// A server downloads branch by branch, so its word on one says nothing of the tenant's others.
fn copy_for(fork: &Lineage, shard: u8, node: NodeName) -> CopyId {
    let source = fork.writer_before(fork.timeline.start).or(fork.ancestors.last());
    (source.unwrap_or(&fork.timeline).id, shard, node)
}

/// The copies of shards that forks have wanted.
pub struct ReadyCopies {
    wanted_at: Cache<CopyId, Instant>,
    /// When each was last found complete, and the LSN that it had reached.
    ready_at: Arc<Cache<CopyId, (Instant, Lsn)>>,
}

impl Default for ReadyCopies {
    fn default() -> Self {
        let ready_at = Arc::new(Cache::new(COPIES_REMEMBERED));
        Self { wanted_at: Cache::new(COPIES_REMEMBERED), ready_at }
    }
}

impl ReadyCopies {
    /// Whether `copy` can serve a fork at `lsn`. Answers from earlier calls, so that no start waits
    /// for `prepare`, which says whether the copy is complete and has reached that LSN.
    fn check(
        &self,
        copy: CopyId,
        lsn: Lsn,
        prepare: impl Future<Output = bool> + Send + 'static,
    ) -> bool {
        let word = self.ready_at.get(&copy).filter(|&(_, reached)| lsn <= reached + LAG_BYTES_MAX);
        let is_younger = |age| word.is_some_and(|(at, _)| at.elapsed() < age);
        let is_ready = is_younger(READY_FOR);
        if self.wanted_at.get(&copy).is_some_and(|at| at.elapsed() < WANTED_TWICE_WITHIN)
            && !is_younger(ASK_AGAIN_AFTER)
        {
            let (ready_at, reached) = (self.ready_at.clone(), word.map_or(lsn, |it| it.1.max(lsn)));
            tokio::spawn(async move {
                match prepare.await {
                    true => ready_at.insert(copy, (Instant::now(), reached)),
                    false => drop(ready_at.remove(&copy)),
                }
            });
        }
        self.wanted_at.insert(copy, Instant::now());
        is_ready
    }
}

/// The page servers on the machine of `host`.
fn neighbours(roster: &Roster, host: NodeName) -> Vec<NodeName> {
    let Some(host) = roster.get(host) else { return Vec::new() };
    let near = roster.of(Role::PageServer).filter(|server| server.shares_machine_with(host));
    near.map(|server| server.row.name).collect()
}

/// The server that a fork should read from in place of the owner, who is first in `route`. Those that
/// are `near` share the fork's machine.
fn candidate(
    roster: &Roster,
    lineage: &Lineage,
    route: &[NodeName],
    near: &[NodeName],
) -> Option<NodeName> {
    if near.contains(route.first()?) {
        return None;
    }
    let is_fit = |name: &NodeName| {
        roster.get(*name).is_some_and(|it| it.health == Health::Up && it.takes_work())
    };
    let local = near.iter().copied().find(is_fit);
    local.or_else(|| balance::stand_in(roster, lineage.tenant, route, rand::random()))
}

impl Shards {
    /// The page servers on the machine of `host`.
    pub fn servers_beside(&self, host: NodeName) -> Vec<NodeName> {
        neighbours(&self.nodes.roster(), host)
    }

    /// For each of the `routes` of a new fork on `host`, a server that should answer in the
    /// owner's place.
    pub fn stand_ins(
        &self,
        lineage: &Arc<Lineage>,
        routes: &Routes,
        host: NodeName,
    ) -> Vec<Option<NodeName>> {
        let roster = self.nodes.roster();
        let near = neighbours(&roster, host);
        let choose = |(route, shard): (&Vec<_>, Shard)| {
            let node = candidate(&roster, lineage, route, &near)?;
            let (residency, fork, owner) = (self.residency.clone(), lineage.clone(), route[0]);
            let prepare = async move {
                residency.prepare_stand_in(node, owner, &fork, shard).await.unwrap_or(false)
            };
            let copy = copy_for(lineage, shard.number, node);
            self.ready_copies.check(copy, lineage.timeline.start, prepare).then_some(node)
        };
        routes.iter().zip(Shard::all(lineage.shard_count)).map(choose).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

    use silt_base::{ImageId, PostgresVersion, TenantId, TimelineSpec};

    use super::*;
    use crate::cluster::roster::tests::{hear, name, roster_of};

    fn lineage(fork: u128, parent: u128) -> Lineage {
        let spec =
            |id, start| TimelineSpec { id: TimelineId(id), start: Lsn(start), membership: None };
        Lineage {
            tenant: TenantId(1),
            shard_count: 1,
            timeline: spec(fork, 30),
            ancestors: vec![spec(parent, 20), spec(1, 10)],
            image: ImageId(1),
            postgres: PostgresVersion::V15,
        }
    }

    #[test]
    fn only_forks_of_one_branch_share_a_copy() {
        let copy = |fork, parent| copy_for(&lineage(fork, parent), 0, name("b"));
        assert_eq!(copy(4, 2), copy(5, 2));
        assert_ne!(copy(4, 2), copy(6, 3));
    }

    #[test]
    fn a_fork_reads_from_its_own_machine_however_busy_that_is() {
        let mut roster = roster_of(Role::PageServer, &[("idle", 0), ("other", 0)]);
        hear(&mut roster, Role::PageServer, "owner", |node| {
            (node.status.busy_percent, node.status.popular) = (100, vec![TenantId(1)]);
        });
        let chosen = |roster: &Roster, near: &[NodeName]| {
            candidate(roster, &lineage(4, 2), &["owner", "idle"].map(name), near)
        };
        assert_eq!(chosen(&roster, &[]), Some(name("idle")));
        assert_eq!(chosen(&roster, &[name("owner")]), None);
        assert_eq!(chosen(&roster, &[name("other")]), Some(name("other")));
        hear(&mut roster, Role::PageServer, "other", |node| node.row.is_draining = true);
        assert_eq!(chosen(&roster, &[name("other")]), Some(name("idle")));
    }

    #[tokio::test(start_paused = true)]
    async fn a_server_stands_in_only_while_it_is_known_to_hold_the_shard() {
        let (copies, calls) = (ReadyCopies::default(), Arc::new(AtomicU32::new(0)));
        let check_at = async |lsn, answer: bool| {
            let calls = calls.clone();
            let is_ready = copies.check((TimelineId(1), 0, name("b")), Lsn(lsn), async move {
                calls.fetch_add(1, Relaxed);
                answer
            });
            tokio::task::yield_now().await;
            is_ready
        };
        let check = async |answer| check_at(0, answer).await;
        assert!(!check(true).await);
        tokio::time::advance(WANTED_TWICE_WITHIN).await;
        assert!(!check(true).await);
        assert_eq!(calls.load(Relaxed), 0, "a stray fork has a shard copied");
        assert!(!check(false).await, "it was never asked");
        assert!(!check(true).await, "it was downloading");
        assert!(check(true).await && calls.load(Relaxed) == 2);
        tokio::time::advance(ASK_AGAIN_AFTER).await;
        assert!(check(false).await);
        assert!(!check(true).await, "it did not answer");
        assert!(check(true).await);
        tokio::time::advance(READY_FOR).await;
        assert!(!check(true).await, "its word is old");
        assert!(check_at(LAG_BYTES_MAX, true).await);
        assert!(!check_at(LAG_BYTES_MAX + 1, true).await, "it may have much to ingest");
        assert!(check_at(LAG_BYTES_MAX + 1, true).await);
    }
}
