//! Moves apart the acceptors that a timeline got in one zone while another zone was away.
//!
//! It reads only the [`Crowded`] rows that the cluster has zones enough to improve on. All timelines
//! are read once in a catalog that has no such index yet, and again if an acceptor changes its zone.

use std::future::ready;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use silt_base::Result;
use silt_wire::Role;

use super::healing::MOVE_DEADLINE;
use super::{Healer, within};
use crate::cluster::roster::{Health, Known};
use crate::cluster::{crowding, placement};
use crate::metrics::METRICS;
use crate::rows::{Crowded, IndexedZones, Key, Row, Timeline, TimelineRef, WriteOff};

const PASS_INTERVAL: Duration = Duration::from_secs(1);
/// Each attempt stores two memberships, so attempts that fail are not repeated quickly.
const PAUSE_AFTER_FAILURE: Duration = Duration::from_secs(10);
const MOVES_PER_PASS: usize = 32;
const MOVES_AT_ONCE: usize = 4;
const COUNTED_MAX: usize = 1000;

/// What the leader remembers between passes.
#[derive(Default)]
struct Progress {
    /// The acceptors' zones when the index was last found to be right.
    checked: Option<IndexedZones>,
    /// The last row of the last pass, by its number of zones. Rows that cannot move hold up no others.
    after: [Option<Key<Crowded>>; placement::MEMBERS],
}

impl Healer {
    pub async fn keep_zones_apart(&self) {
        let mut progress = Progress::default();
        loop {
            tokio::time::sleep(PASS_INTERVAL).await;
            if !self.nodes.is_leader() {
                METRICS.timelines_in_too_few_zones.set(0);
                progress = Progress::default();
            } else if let Err(error) = self.spread_some(&mut progress).await {
                tracing::warn!(%error, "cannot spread every timeline over the zones yet");
                tokio::time::sleep(PAUSE_AFTER_FAILURE).await;
            }
        }
    }

    async fn spread_some(&self, progress: &mut Progress) -> Result<()> {
        let present = self.acceptor_zones();
        if progress.checked.as_ref() != Some(&present) {
            self.bring_index_up_to(&present).await?;
            progress.checked = Some(present);
        }
        let (mut count, mut due) = (0, Vec::new());
        let usable = self.zones_with(|node| node.health == Health::Up && node.takes_work());
        for zones in 1..self.zones_with(|node| !node.row.is_draining) {
            let (rows, after) = (Crowded::in_zones(zones as u32), &mut progress.after[zones]);
            count += self.rows.page(&rows, None, COUNTED_MAX).await?.len();
            if zones < usable && count > 0 {
                let page = self.rows.page(&rows, after.as_ref(), MOVES_PER_PASS).await?;
                *after = page.get(MOVES_PER_PASS - 1).map(Row::key);
                due.extend(page);
            }
        }
        METRICS.timelines_in_too_few_zones.set(count.min(COUNTED_MAX) as i64);
        if due.is_empty() {
            return Ok(());
        }
        self.memberships.check_disks().await?;
        let spread = |row: Crowded| within(MOVE_DEADLINE, self.memberships.spread(row.timeline));
        let outcomes = stream::iter(due).map(spread).buffer_unordered(MOVES_AT_ONCE);
        outcomes.fold(Ok(()), |first, outcome| ready(first.and(outcome))).await
    }

    fn acceptor_zones(&self) -> IndexedZones {
        let roster = self.nodes.roster();
        let zones = roster.of(Role::Acceptor).map(|node| (node.row.name, node.row.zone.clone()));
        IndexedZones { zones: zones.collect() }
    }

    /// Over how many zones a timeline could be spread, on the acceptors that count. It is one if
    /// none has a zone, since no timeline is crowded then.
    fn zones_with(&self, counts: impl Fn(&Known) -> bool) -> usize {
        let roster = self.nodes.roster();
        let acceptors = Vec::from_iter(roster.of(Role::Acceptor).filter(|node| counts(node)));
        let zones = placement::zone_count(&roster, acceptors.iter().map(|node| node.row.name));
        let has_zones = roster.of(Role::Acceptor).any(|node| node.row.zone.is_some());
        zones.min(if has_zones { placement::MEMBERS } else { 1 })
    }

    async fn bring_index_up_to(&self, present: &IndexedZones) -> Result<()> {
        let indexed = self.rows.get(&Key::<IndexedZones>::all()).await?;
        // An acceptor that has just joined has no timeline from before.
        let is_right = indexed.as_ref().is_some_and(|indexed| {
            indexed
                .zones
                .iter()
                .all(|(node, zone)| present.zones.get(node).is_none_or(|it| it == zone))
        });
        if !is_right && present.zones.values().any(Option::is_some) {
            let mut entered = self.rows.scan(Key::<Crowded>::all());
            while let Some(row) = entered.try_next().await? {
                self.index(row.timeline).await?;
            }
            let is_crowded = |row: &Timeline| ready(crowding(&self.nodes.roster(), row).is_some());
            let crowded = self.rows.scan(Key::<Timeline>::all()).try_filter(is_crowded);
            crowded
                .try_for_each_concurrent(MOVES_AT_ONCE, |row| self.index(row.reference()))
                .await?;
        }
        // Until there are zones, the first of them will have all timelines read anyway.
        if indexed.as_ref() != Some(present)
            && (indexed.is_some() || present.zones.values().any(Option::is_some))
        {
            self.rows.write(|transaction| transaction.put(present)).await?;
        }
        Ok(())
    }

    /// Gives the timeline the [`Crowded`] row that it should have, and no other.
    async fn index(&self, timeline: TimelineRef) -> Result<()> {
        let index = self.rows.transact(|transaction| async move {
            let (row, write_off) = (Timeline::at(timeline), WriteOff::at(timeline.id));
            let (row, write_off) =
                tokio::try_join!(transaction.get(&row), transaction.get(&write_off))?;
            for zones in 1..placement::MEMBERS as u32 {
                transaction.delete(Crowded { zones, timeline }.key());
            }
            let row = row.filter(|_| write_off.is_none());
            row.and_then(|row| crowding(&self.nodes.roster(), &row))
                .inspect(|it| transaction.put(it));
            Ok(())
        });
        index.await
    }
}
