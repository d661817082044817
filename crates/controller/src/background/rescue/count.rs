//! Counts the timelines that wait for a rescue or a vouch, for the alerts.

use std::time::Duration;

use futures::TryStreamExt;
use silt_base::{Member, Result};
use silt_consensus::reconfiguration::{Fleet, is_running};
use silt_wire::Role;

use super::Rescuer;
use crate::metrics::METRICS;
use crate::rows::{Key, Timeline};

const COUNT_INTERVAL: Duration = Duration::from_secs(10);

impl Rescuer {
    /// Reads the timelines only while some are stranded, or when other acceptors run or wait than before.
    pub async fn keep_counting(&self) {
        let mut enough = None;
        loop {
            tokio::time::sleep(COUNT_INTERVAL).await;
            let running = Some(self.running_members());
            if !self.nodes.is_leader() {
                METRICS.timelines_stranded.set(0);
                enough = None;
            } else if running != enough
                && let Ok(count) = self.count_stranded().await
            {
                METRICS.timelines_stranded.set(count);
                enough = running.filter(|_| count == 0);
            }
        }
    }

    /// Each with the peers that it waits for.
    fn running_members(&self) -> Vec<(Member, Vec<Member>)> {
        let roster = self.nodes.roster();
        let disks = roster.of(Role::Acceptor).filter_map(|node| roster.view(node.row.name)?.disk);
        let running = disks.filter(|member| is_running(&*roster, *member));
        running.filter_map(|it| Some((it, roster.get(it.node)?.status.awaited.clone()))).collect()
    }

    pub async fn count_stranded(&self) -> Result<i64> {
        let is_stalled = |timeline: &Timeline| {
            let membership = timeline.membership.as_ref();
            membership.is_some_and(|it| self.nodes.roster().explain_stall(it).is_some())
        };
        let waits =
            |it: Timeline| i64::from(!it.is_ended && (self.is_stranded(&it) || is_stalled(&it)));
        let timelines = self.rows.scan(Key::<Timeline>::all()).map_ok(waits);
        timelines.try_fold(0, |sum, one| std::future::ready(Ok(sum + one))).await
    }
}
