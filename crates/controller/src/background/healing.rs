//! Takes work off the nodes that are down, broken, gone, emptied or draining.
//!
//! Each pass reads only the index rows of such nodes, so a healthy cluster costs next to nothing.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::StreamExt;
use futures::stream::{BoxStream, FuturesUnordered};
use silt_base::{Member, NodeName, Result};
use silt_wire::Role;
use silt_wire::protocol::pages::LastCopies;
use tokio::time::MissedTickBehavior;

use super::within;
use crate::cluster::roster::{Health, Known};
use crate::cluster::{Memberships, Nodes, Shards, placement};
use crate::computes::Computes;
use crate::rows::{Compute, MemberIndex, Owned, Rows};

const PASS_INTERVAL: Duration = Duration::from_millis(100);
/// The pause between two attempts on a node that should be emptied.
const BUSY_INTERVAL: Duration = Duration::from_millis(500);
/// Another controller, with an old view, may have given a seat to a disk that is no more.
const RECHECK_INTERVAL: Duration = Duration::from_secs(10);
/// A move that is cut short keeps what it has copied, and goes on at the next attempt.
pub(super) const MOVE_DEADLINE: Duration = Duration::from_secs(120);
const MOVES_AT_ONCE: usize = 32;

pub struct Healer {
    pub rows: Rows,
    pub nodes: Arc<Nodes>,
    pub shards: Arc<Shards>,
    pub memberships: Arc<Memberships>,
    pub computes: Arc<Computes>,
}

impl Healer {
    /// Nodes are healed side by side, since moving an acceptor's logs can take minutes, or be stuck.
    pub async fn run(&self) {
        let mut cases = HashMap::<NodeName, Case>::new();
        let mut attempts = FuturesUnordered::new();
        let mut passes = tokio::time::interval(PASS_INTERVAL);
        passes.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            tokio::select! {
                Some((name, outcome)) = attempts.next() => {
                    cases.entry(name).and_modify(|case| case.conclude(name, outcome));
                }
                _ = passes.tick() => for node in self.take_due(&mut cases) {
                    attempts.push(async move { (node.row.name, self.heal(&node).await) });
                },
            }
        }
    }

    /// Whether the catalog has nothing placed on `node`, and it has no last copy of any WAL.
    pub async fn is_empty(&self, node: &Known) -> Result<bool> {
        let name = node.row.name;
        Ok(match node.row.role {
            Role::Acceptor => self.rows.first(&MemberIndex::on(name)).await?.is_none(),
            Role::PageServer => {
                self.rows.first(&Owned::by(name)).await?.is_none()
                    && self.shards.save_last_copies(node).await == LastCopies::In(Vec::new())
            }
            Role::Compute => self.rows.first(&Compute::on(name)).await?.is_none(),
            Role::Controller | Role::Gateway => true,
        })
    }

    fn take_due(&self, cases: &mut HashMap<NodeName, Case>) -> Vec<Known> {
        if !self.nodes.is_leader() {
            return Vec::new();
        }
        let roster = self.nodes.roster();
        cases.retain(|name, case| case.is_running || roster.get(*name).is_some());
        let is_due = |node: &&Known| {
            let condition = (node.row.member(), node.is_draining(), node.health);
            cases.entry(node.row.name).or_default().begin(condition)
        };
        roster.all().filter(is_due).cloned().collect()
    }

    /// Returns whether the node may still hold something that should leave it.
    pub(crate) async fn heal(&self, node: &Known) -> Result<bool> {
        let name = node.row.name;
        let is_out_of_time = node.row.is_draining && !self.nodes.roster().may_finish_runs(name);
        let stays_away = node.stays_away() && !self.nodes.roster().may_be_cut_off();
        let is_gone = node.health == Health::Gone && self.nodes.roster().is_lost(node);
        match node.row.role {
            Role::Acceptor => return self.replace_members(node).await,
            Role::PageServer if stays_away || node.is_down() && node.row.is_draining => {
                self.move_shards(name).await?
            }
            Role::PageServer if node.is_draining() => self.drain_page_server(node).await?,
            Role::Compute if node.is_broken() => self.evacuate(node).await?,
            Role::Compute if is_gone || is_out_of_time => self.stop_computes(name).await?,
            // It empties itself.
            Role::Compute if node.row.is_draining => {}
            _ => return Ok(node.is_down()),
        }
        Ok(true)
    }

    async fn drain_page_server(&self, server: &Known) -> Result<()> {
        let mut kept = Vec::new();
        if server.row.is_draining {
            let LastCopies::In(left) = self.shards.save_last_copies(server).await else {
                return Ok(());
            };
            kept = left;
        }
        // Only an owner can upload, which it does when it is next asked.
        for &(tenant, shard) in &kept {
            let node = server.row.name;
            tracing::warn!(%node, %tenant, %shard, "a drain waits for the upload of a last copy");
            self.shards.give_to(tenant, shard, node).await?;
        }
        let kept = &kept;
        let drain = |owned: Owned| async move {
            match kept.iter().any(|(tenant, _)| *tenant == owned.tenant) {
                true => Ok(()),
                false => self.shards.drain(server, owned.tenant).await,
            }
        };
        for_each(self.rows.scan(Owned::by(server.row.name)), drain).await?;
        if server.status.is_leaving {
            self.shards.note_handed_over(server);
        }
        Ok(())
    }

    /// Sessions on a broken host would hang until it recovers. Ended, they come back on another.
    /// A run would not come back, so it is left for as long as the host may only be starved.
    async fn evacuate(&self, host: &Known) -> Result<()> {
        let stop = |compute: Compute| async move {
            match compute.is_for_a_run && host.may_recover() {
                true => Ok(()),
                false => self.computes.evacuate(&compute, host).await,
            }
        };
        for_each(self.rows.scan(Compute::on(host.row.name)), stop).await
    }

    async fn stop_computes(&self, host: NodeName) -> Result<()> {
        let stop = |compute| async move { self.computes.stop(&compute, false).await };
        for_each(self.rows.scan(Compute::on(host)), stop).await
    }

    async fn move_shards(&self, node: NodeName) -> Result<()> {
        if placement::owner(&self.nodes.roster(), &[]).is_none() {
            return Ok(());
        }
        let rescue = |owned: Owned| async move { self.shards.owners(owned.tenant).await.map(drop) };
        for_each(self.rows.scan(Owned::by(node)), rescue).await
    }

    /// Visits each life of the node's disk that still has seats, and says whether any is retired.
    async fn replace_members(&self, node: &Known) -> Result<bool> {
        let seats = MemberIndex::on(node.row.name);
        let (mut after, mut outcome) = (None, Ok(false));
        while let Some(MemberIndex { member, .. }) =
            self.rows.page(&seats, after.as_ref(), 1).await?.pop()
        {
            if placement::is_retired(&self.nodes.roster(), member) {
                outcome = outcome.and(Ok(true));
            }
            if placement::may_be_replaced(&self.nodes.roster(), member) {
                let repair =
                    |seat: MemberIndex| async move { self.memberships.repair(seat.timeline).await };
                let repaired = for_each(self.rows.scan(MemberIndex::of(member)), repair).await;
                outcome = repaired.and(outcome);
            }
            after = Some(MemberIndex::past(member));
        }
        outcome
    }
}

/// Moves several things at once, each within a deadline. One that fails holds up no other.
async fn for_each<R, F>(rows: BoxStream<'static, Result<R>>, work: impl Fn(R) -> F) -> Result<()>
where
    F: Future<Output = Result<()>>,
{
    let bounded = |row: Result<R>| {
        let work = row.map(&work);
        async { within(MOVE_DEADLINE, work?).await }
    };
    let outcomes = rows.map(bounded).buffer_unordered(MOVES_AT_ONCE);
    outcomes.fold(Ok(()), |first, outcome| std::future::ready(first.and(outcome))).await
}

/// A node's disk, whether it drains, and its health. A change of these is acted on at once.
type Condition = (Option<Member>, bool, Health);

/// When to look at one node next.
#[derive(Default)]
struct Case {
    /// As it was when the last attempt began.
    condition: Option<Condition>,
    due: Option<Instant>,
    is_running: bool,
    /// How many attempts in a row have failed.
    failures: u32,
}

impl Case {
    fn begin(&mut self, condition: Condition) -> bool {
        let is_due = self.due.is_none_or(|due| due <= Instant::now());
        if self.is_running || !is_due && self.condition == Some(condition) {
            return false;
        }
        (self.condition, self.is_running) = (Some(condition), true);
        true
    }

    fn conclude(&mut self, node: NodeName, outcome: Result<bool>) {
        if let (Err(error), 0) = (&outcome, self.failures) {
            tracing::warn!(%node, %error, "cannot move all of a node's work yet");
        }
        self.failures = if outcome.is_ok() { 0 } else { self.failures.saturating_add(1) };
        let pause = match outcome {
            Ok(true) => BUSY_INTERVAL,
            Ok(false) => RECHECK_INTERVAL,
            Err(_) => BUSY_INTERVAL.saturating_mul(self.failures).min(RECHECK_INTERVAL),
        };
        (self.due, self.is_running) = (Some(Instant::now() + pause), false);
    }
}
