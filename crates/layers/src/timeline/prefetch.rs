//! Prefetch: brings a timeline's stored layers to the disk cache before reads miss them.
//!
//! A request to object storage takes about as long for 2 MiB as for one chunk, so few large ones go
//! side by side. No read waits for a turn here: it joins a request that is under way, or makes its own.
//!
//! Shares of the disk cache are of what active shards leave of it.

use std::collections::{HashSet, VecDeque};
use std::ops::Range;
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use silt_base::TenantId;
use tokio::time::Instant;

use super::Core;
use crate::background::Chore;
use crate::format::{Extent, LayerId};
use crate::storage::{Layer, Span, requests_for};
use crate::store::Shared;

/// What a lineage may fetch before any read has missed, and at most an eighth of the disk cache.
const OPENING_BYTES_MAX: u64 = 128 << 20;
/// A timeline up to this size, and half of the disk cache, is fetched whole if reads keep missing.
const WHOLE_BYTES_MAX: u64 = 8 << 30;
const MISSES_BEFORE_WHOLE: u64 = 16;
/// After so long without a miss, earlier ones are forgotten: what they fetched may be evicted by now.
const QUIET: Duration = Duration::from_secs(60);
/// How many scans of one timeline are followed at once.
const SCANS_MAX: usize = 32;
/// Each time a scan misses, read-ahead goes this many times as far, but not beyond the layer.
const READ_AHEAD_FACTOR: u64 = 4;
/// Beyond this, the least urgent requests are dropped.
const QUEUE_MAX: usize = 8192;

/// What one timeline or image has yet to prefetch. It ends when that is closed.
#[derive(Default)]
pub struct Prefetch {
    /// Whose turns it takes. Nothing is prefetched until this is set.
    tenant: OnceLock<TenantId>,
    chore: Chore,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// The most urgent first.
    queue: VecDeque<Span>,
    misses: u64,
    last_miss: Option<Instant>,
    /// Layers that a miss has asked for whole. Each gets that once, in case the cache is thrashing.
    missed_layers: HashSet<LayerId>,
    /// The latest misses, oldest first, each with the chunks that were read ahead for it.
    scans: VecDeque<(LayerId, Range<u64>)>,
}

impl State {
    /// What to read ahead from chunk `next`. Nothing, unless `missed` continues an earlier miss.
    fn read_ahead(&mut self, layer: LayerId, missed: u64, next: u64, end: u64) -> Range<u64> {
        let is_continued = |(other, ahead): &(LayerId, Range<u64>)| {
            *other == layer && (ahead.start..=ahead.end).contains(&missed)
        };
        let scan = self.scans.iter().position(is_continued).and_then(|it| self.scans.remove(it));
        let length = scan.map_or(0, |(_, it)| READ_AHEAD_FACTOR * (it.end - it.start).max(1));
        if self.scans.len() == SCANS_MAX {
            self.scans.pop_front();
        }
        let ahead = next..end.min(next + length);
        self.scans.push_back((layer, ahead.clone()));
        ahead
    }
}

impl Core {
    /// Switches prefetch on for this timeline and its ancestors. Each fetches all its layers if
    /// they are small, and otherwise its directories.
    pub(super) fn begin_prefetch(self: &Arc<Self>) {
        let chunks = &self.shared.cache.chunks;
        let mut budget = OPENING_BYTES_MAX.min(chunks.unpinned_bytes() / 8);
        let mut next = Some(self);
        while let Some(core) = next.filter(|core| core.prefetch.tenant.set(self.tenant()).is_ok()) {
            let is_small = core.stored_bytes() <= budget;
            let wanted = core.stored_layers().into_iter().map_while(|layer| {
                let start = if is_small { 0 } else { layer.record.directory.offset };
                let numbers = chunks.numbers(start..layer.record.bytes());
                let first_byte = numbers.start * self.shared.tuning.chunk_bytes as u64;
                budget = budget.checked_sub(layer.record.bytes() - first_byte)?;
                Some((layer, numbers))
            });
            let mut spans = Vec::from_iter(wanted.flat_map(requests_for));
            // A layer ends with its directory, which every read needs first.
            spans.sort_by_key(|(layer, it)| it.end != chunks.numbers(0..layer.record.bytes()).end);
            core.enqueue(|state| state.queue.extend(spans));
            next = core.parent.as_ref();
        }
    }

    /// Called before a read loads `extent`. If that is a miss, fetches what is likely to miss next.
    pub fn prefetch_around(self: &Arc<Self>, layer: &Arc<Layer>, extent: Extent) {
        if self.prefetch.tenant.get().is_none() || layer.is_spilled() {
            return;
        }
        let chunks = &self.shared.cache.chunks;
        let mut numbers = chunks.numbers(extent.range());
        let Some(missed) = numbers.find(|&number| !chunks.has(layer, number)) else { return };
        let all_of = |layer: &Layer| chunks.numbers(0..layer.record.bytes());
        let (next, end) = (chunks.numbers(extent.range()).end, all_of(layer).end);
        let fits = self.stored_bytes() <= WHOLE_BYTES_MAX.min(chunks.unpinned_bytes() / 2);
        let is_block = extent.offset < layer.record.directory.offset;
        self.enqueue(|state| {
            if state.last_miss.replace(Instant::now()).is_some_and(|last| last.elapsed() >= QUIET) {
                (state.misses, state.missed_layers) = Default::default();
            }
            let urgent = if fits && is_block && state.missed_layers.insert(layer.record.id) {
                [next..end, 0..missed]
            } else {
                [state.read_ahead(layer.record.id, missed, next, end), 0..0]
            };
            let urgent = urgent.into_iter().flat_map(|it| requests_for((layer.clone(), it)));
            Vec::from_iter(urgent).into_iter().rev().for_each(|it| state.queue.push_front(it));
            state.misses += 1;
            if fits && state.misses == MISSES_BEFORE_WHOLE {
                let whole = self.stored_layers().into_iter().map(|it| (it.clone(), all_of(&it)));
                state.queue.extend(whole.flat_map(requests_for));
            }
        });
    }

    fn enqueue(self: &Arc<Self>, add: impl FnOnce(&mut State)) {
        let mut state = self.prefetch.state.lock();
        add(&mut state);
        state.queue.truncate(QUEUE_MAX);
        if !state.queue.is_empty() && self.prefetch.chore.request() {
            let tenant = *self.prefetch.tenant.get().expect("prefetch is switched on");
            tokio::spawn(work(self.shared.clone(), Arc::downgrade(self), tenant));
        }
    }

    /// The most urgent request that would fetch anything. `None` ends the task.
    fn next_to_prefetch(&self) -> Option<Span> {
        loop {
            let Some(span) = self.prefetch.state.lock().queue.pop_front() else {
                if self.prefetch.chore.begin_round() {
                    continue;
                }
                return None;
            };
            if !span.1.clone().all(|number| self.shared.cache.chunks.has(&span.0, number)) {
                return Some(span);
            }
        }
    }

    fn stored_bytes(&self) -> u64 {
        self.snapshot().stored.iter().map(|run| run.bytes).sum()
    }

    /// The newest run's first.
    fn stored_layers(&self) -> Vec<Arc<Layer>> {
        self.snapshot().stored.iter().rev().flat_map(|run| run.layers.iter().cloned()).collect()
    }
}

/// Starts the queued requests as turns come free. It does not keep the timeline open.
async fn work(shared: Arc<Shared>, core: Weak<Core>, tenant: TenantId) {
    loop {
        let turn = shared.prefetch_turns.take(tenant).await;
        let Some((layer, numbers)) = core.upgrade().and_then(|it| it.next_to_prefetch()) else {
            return;
        };
        let (chunks, core) = (shared.cache.chunks.clone(), core.clone());
        tokio::spawn(async move {
            let outcome = chunks.prefetch(&layer, numbers).await;
            // A store or a disk that is in trouble is left to real reads.
            if let Some(core) =
                core.upgrade().filter(|_| outcome.is_err_and(|it| it.is_retryable()))
            {
                core.prefetch.state.lock().queue.clear();
            }
            drop(turn);
        });
    }
}
