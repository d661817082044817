//! Finds log that the disk has damaged, and replaces it with a peer's copy.
//!
//! This is for damage behind the last checkpoint, where the index still says what the bytes were.

use std::ops::Range;
use std::time::{Duration, Instant};

use bytes::Bytes;
use silt_base::{Error, Lsn, Member, Result};
use silt_consensus::dates::{Arrival, Stamp};
use silt_consensus::{Action, BATCH_BYTES, Outcome, Request};
use silt_wire::protocol::log::{self, Envelope};
use tokio::time::{sleep, timeout};

use super::BackgroundTasks;
use crate::engine::blocking;
use crate::metrics::METRICS;
use crate::store::{Holding, LogId, Task};

const SCRUB_INTERVAL: Duration = Duration::from_secs(600);
const RETRY_PAUSE: Duration = Duration::from_millis(500);
const PEER_TIMEOUT: Duration = Duration::from_secs(2);
/// A damaged tail that no peer shares would stall every election that we win. After this many
/// attempts in a row, with every peer answering, the disk is given up instead.
const ORPHAN_ATTEMPTS_MAX: u32 = 20;

/// How a scrub ended, from best to worst.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Finding {
    Sound,
    /// Look again soon.
    Damage,
    /// Uncommitted log is damaged, and every peer says that it has no copy.
    Orphan,
}

impl BackgroundTasks {
    /// Checks all log at the start, whenever a read meets damage, and now and then.
    pub(super) async fn repair_damage(&self) -> Result<()> {
        let mut orphan_attempts = 0;
        while orphan_attempts < ORPHAN_ATTEMPTS_MAX {
            let mut worst = Finding::Sound;
            for holding in self.engine.store.holdings(Instant::now()) {
                worst = worst.max(self.scrub(&holding).await.unwrap_or(Finding::Damage));
            }
            orphan_attempts = if worst == Finding::Orphan { orphan_attempts + 1 } else { 0 };
            sleep(RETRY_PAUSE).await;
            if worst == Finding::Sound {
                timeout(SCRUB_INTERVAL, self.engine.damage_seen.notified()).await.ok();
            }
        }
        Err(Error::damaged("the end of a log is damaged, and no peer has a copy"))
    }

    async fn scrub(&self, holding: &Holding) -> Result<Finding> {
        let (mut from, mut worst) = (holding.status.trimmed, Finding::Sound);
        loop {
            let rest =
                |status: &silt_consensus::Status| from.max(status.trimmed)..holding.status.end;
            let located = self.engine.store.locate(holding.id, BATCH_BYTES, Instant::now(), rest);
            let (status, reading) = self.engine.check(located)?;
            if reading.is_empty() {
                return Ok(worst);
            }
            from = reading.range().end;
            for damaged in blocking(move || Ok(reading.damage())).await? {
                let now = Holding { status: status.clone(), ..*holding };
                worst = worst.max(self.repair(&now, damaged).await?);
            }
        }
    }

    async fn repair(&self, holding: &Holding, damaged: Range<Lsn>) -> Result<Finding> {
        let Holding { id, ref status, .. } = *holding;
        // A former member wins no election, and drops its tail once the rest is uploaded.
        let mut is_orphan = damaged.end > status.commit && status.membership.includes(self.me());
        let mut trim = None;
        for peer in status.membership.everyone().filter(|peer| peer.node != self.me().node) {
            match self.cure_from(peer, holding, &damaged).await {
                // Discarding on one peer's word is the last resort, after every other peer's copy.
                Ok(Some(cure @ Task::Trim(_))) => trim = Some((peer, cure)),
                Ok(Some(cure)) => return self.apply_cure(id, &damaged, peer, cure).await,
                Ok(None) => {}
                Err(_) => is_orphan = false,
            }
        }
        if let Some((peer, cure)) = trim {
            return self.apply_cure(id, &damaged, peer, cure).await;
        }
        tracing::error!(%id.timeline, ?damaged, "log is damaged, and no peer has offered a copy yet");
        Ok(if is_orphan { Finding::Orphan } else { Finding::Damage })
    }

    async fn apply_cure(
        &self,
        id: LogId,
        damaged: &Range<Lsn>,
        peer: Member,
        cure: Task,
    ) -> Result<Finding> {
        METRICS.repaired_bytes.inc_by(cure.log_bytes() as u64);
        self.engine.perform(vec![(id, cure)]).await?;
        tracing::warn!(%id.timeline, ?damaged, %peer.node, "repaired damaged log from a peer");
        Ok(Finding::Damage)
    }

    /// Committed log is the same on every member. Other log is the same within one term.
    async fn cure_from(
        &self,
        peer: Member,
        holding: &Holding,
        damaged: &Range<Lsn>,
    ) -> Result<Option<Task>> {
        let Holding { id, start, ref status, .. } = *holding;
        let (term, from) = (status.history.term(), damaged.start);
        let client = log::Client::new(self.node.dialer(), peer.node).with_timeout(PEER_TIMEOUT);
        let rewrite = |mut bytes: Bytes, end: Lsn| {
            bytes.truncate(end.since(from) as usize);
            let stamps = vec![Stamp { end: from + bytes.len() as u64, arrival: Arrival::Unknown }];
            (!bytes.is_empty()).then_some(Task::Rewrite { term, start: from, bytes, stamps })
        };
        if from < status.commit {
            let excerpt =
                client.read(id.tenant, id.timeline, from, usize::MAX, Duration::ZERO).await?;
            // A peer trims only what is in object storage, and so what nobody needs from here.
            if excerpt.trimmed > from {
                return Ok(Some(Task::Trim(excerpt.trimmed)));
            }
            if let Some(cure) = rewrite(excerpt.bytes, damaged.end.min(status.commit)) {
                return Ok(Some(cure));
            }
        }
        let request =
            Request::lone(peer, start, status.membership.clone(), Action::Fetch { term, from });
        let reply =
            client.step(Envelope { tenant: id.tenant, timeline: id.timeline, request }).await?;
        Ok(match reply.map(|reply| reply.outcome) {
            Some(Outcome::Fetched { bytes, .. }) => rewrite(bytes, damaged.end),
            _ => None,
        })
    }
}
