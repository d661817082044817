//! Checkpoints, and the space that they free.
//!
//! A segment is released once the index is past it and refers to no log in it. The little log that
//! quiet timelines leave in an old segment is rewritten at the head, so that they cannot pin it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use silt_base::{ErrorKind, Lsn, Result};

use super::index::Occasion;
use super::timeline::Timeline;
use super::{LogId, Store, Task};
use crate::journal::Position;

const CHECKPOINT_INTERVAL: Duration = Duration::from_secs(2);
const EVICTION_INTERVAL: Duration = Duration::from_secs(2);
/// New segments are filled with zeros first, unless the last one lasted less than this.
const FAST_GROWTH: Duration = Duration::from_secs(2);
/// The newest segments are left alone, as most of their log will soon be trimmed anyway.
const YOUNG_SEGMENTS: u64 = 4;
/// A segment is emptied if at most this share of it is live.
const SPARSE_PERCENT: u64 = 20;
/// Once the journal has used this share of its limit, checkpoints come at every tick, and fuller
/// segments are emptied too.
const CRAMPED_PERCENT: u64 = 50;
const SPARSE_PERCENT_WHEN_CRAMPED: u64 = 50;
/// A rewrite is at most this fraction of a segment, so that rewritten log packs well.
const REWRITES_PER_SEGMENT: usize = 32;

pub struct Reclaimer {
    store: Arc<Store>,
    unix_time_at_open: Duration,
    /// For each timeline that holds log, its bytes in each segment, as the index has them.
    usage: BTreeMap<LogId, BTreeMap<u64, u64>>,
    /// How far the last checkpoint of this process reached, and when it was made.
    checkpoint: Option<(Position, Instant)>,
    /// Whether that checkpoint was allowed to drop tombstones.
    has_forgotten: bool,
    evicted: Instant,
    /// The segment being written, and since when.
    head: u64,
    head_since: Instant,
    is_growing_fast: bool,
}

impl Reclaimer {
    pub(super) fn new(store: Arc<Store>, unix_time_at_open: Duration) -> Self {
        let tables = store.tables.lock();
        let holding =
            tables.open_timelines().filter(|(_, resident)| resident.timeline.is_holding());
        let usage = holding.map(|(&id, resident)| (id, usage_of(&resident.timeline))).collect();
        let head = tables.summary.position.address.segment;
        drop(tables);
        let opened = store.opened;
        Self {
            store,
            unix_time_at_open,
            usage,
            checkpoint: None,
            has_forgotten: false,
            evicted: opened,
            head,
            head_since: opened,
            is_growing_fast: false,
        }
    }

    /// Does what is due, with no I/O if nothing has changed. Returns rewrites to be committed
    /// before the next call.
    pub fn tick(&mut self, now: Instant) -> Result<Vec<(LogId, Task)>> {
        let (position, is_changed) = {
            let tables = self.store.tables.lock();
            (tables.summary.position, !tables.changed.is_empty())
        };
        let segment = position.address.segment;
        if segment != self.head {
            self.is_growing_fast = now.saturating_duration_since(self.head_since) < FAST_GROWTH;
            (self.head, self.head_since) = (segment, now);
        }
        let is_cramped = self.store.space().percent_used() >= CRAMPED_PERCENT;
        let is_due = self.checkpoint.is_none_or(|(done, when)| {
            let is_urgent = is_cramped || segment > done.address.segment + 1;
            (is_changed || position != done) && (is_urgent || now >= when + CHECKPOINT_INTERVAL)
        });
        let mut rewrites = Vec::new();
        if is_due || !self.has_forgotten && self.store.may_forget.load(Ordering::Relaxed) {
            match self.checkpoint(now) {
                Ok(()) => rewrites = self.rewrites(is_cramped, now)?,
                Err(error) if error.kind() == ErrorKind::Busy => {
                    tracing::debug!(%error, "a checkpoint must wait for space");
                }
                Err(error) => return Err(error),
            }
        }
        if now >= self.evicted + EVICTION_INTERVAL {
            self.evicted = now;
            self.store.tables.lock().evict(now);
        }
        if !self.store.index.has_ballast() {
            self.store.index.restore_ballast()?;
        }
        self.store.segments.prepare_spares(!self.is_growing_fast)?;
        Ok(rewrites)
    }

    /// Brings the index up to date, and releases the segments that this leaves dead.
    pub fn checkpoint(&mut self, now: Instant) -> Result<()> {
        let (summary, changed) = {
            let mut tables = self.store.tables.lock();
            let ids = std::mem::take(&mut tables.changed);
            let copy = |id| Ok((id, tables.resident(id, now)?.timeline.clone()));
            let changed = ids.into_iter().map(copy).collect::<Result<Vec<_>>>()?;
            (tables.summary.clone(), changed)
        };
        let unix_time = self.unix_time_at_open + now.saturating_duration_since(self.store.opened);
        let may_forget = self.store.may_forget.load(Ordering::Relaxed);
        let occasion = Occasion { unix_time, may_forget };
        if let Err(error) = self.store.index.store(&summary, &changed, occasion) {
            self.store.tables.lock().changed.extend(changed.iter().map(|(id, _)| id));
            return Err(error);
        }
        (self.checkpoint, self.has_forgotten) = (Some((summary.position, now)), may_forget);
        for (id, timeline) in changed {
            match timeline.extents.is_empty() {
                true => self.usage.remove(&id),
                false => self.usage.insert(id, usage_of(&timeline)),
            };
        }
        let live = self.live_bytes();
        for segment in self.store.segments.numbers() {
            if segment < summary.position.address.segment && !live.contains_key(&segment) {
                self.store.segments.release(segment, !self.store.index.has_ballast())?;
            }
        }
        Ok(())
    }

    fn live_bytes(&self) -> BTreeMap<u64, u64> {
        let mut live = BTreeMap::new();
        for (&segment, bytes) in self.usage.values().flatten() {
            *live.entry(segment).or_default() += bytes;
        }
        live
    }

    /// Old segments that are mostly dead, and together hold at most one segment of log.
    fn sparse_segments(&self, is_cramped: bool) -> BTreeSet<u64> {
        let segment_bytes = u64::from(self.store.segments.layout().segment_bytes);
        let percent = if is_cramped { SPARSE_PERCENT_WHEN_CRAMPED } else { SPARSE_PERCENT };
        let mut total = 0;
        let sparse = self.live_bytes().into_iter().filter(|&(segment, bytes)| {
            segment + YOUNG_SEGMENTS <= self.head && 100 * bytes <= percent * segment_bytes
        });
        let chosen = sparse.take_while(|(_, bytes)| {
            total += bytes;
            total <= segment_bytes
        });
        chosen.map(|(segment, _)| segment).collect()
    }

    fn rewrites(&self, is_cramped: bool, now: Instant) -> Result<Vec<(LogId, Task)>> {
        let sparse = self.sparse_segments(is_cramped);
        let bytes_max = self.store.segments.layout().segment_bytes as usize / REWRITES_PER_SEGMENT;
        let pinning =
            self.usage.iter().filter(|(_, usage)| usage.keys().any(|at| sparse.contains(at)));
        let mut tasks = Vec::new();
        for (&id, _) in pinning {
            for mut left in self.log_within(id, &sparse, now)? {
                while !left.is_empty() {
                    let (status, reading) =
                        self.store.locate(id, bytes_max, now, |_| left.clone())?;
                    // Damage is for the repair task, which finds it as well.
                    let (false, Ok(bytes)) = (reading.is_empty(), reading.read()) else { break };
                    let (term, stamps) = (status.history.term(), reading.stamps());
                    tasks.push((id, Task::Rewrite { term, start: left.start, bytes, stamps }));
                    left.start = reading.range().end;
                }
            }
        }
        Ok(tasks)
    }

    fn log_within(
        &self,
        id: LogId,
        segments: &BTreeSet<u64>,
        now: Instant,
    ) -> Result<Vec<Range<Lsn>>> {
        let mut tables = self.store.tables.lock();
        let extents = tables.resident(id, now)?.timeline.extents.from(Lsn::ZERO);
        let mut ranges: Vec<Range<Lsn>> = Vec::new();
        for extent in extents.filter(|extent| segments.contains(&extent.span.start.segment)) {
            match ranges.last_mut() {
                Some(last) if last.end == extent.log.start => last.end = extent.log.end,
                _ => ranges.push(extent.log.clone()),
            }
        }
        Ok(ranges)
    }
}

fn usage_of(timeline: &Timeline) -> BTreeMap<u64, u64> {
    let mut usage = BTreeMap::new();
    for extent in timeline.extents.from(Lsn::ZERO) {
        *usage.entry(extent.span.start.segment).or_default() += extent.log_bytes();
    }
    usage
}
