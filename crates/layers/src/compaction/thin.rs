//! Decides which versions are still read, and in what form they are smallest.
//!
//! The kept positions cut a key's history into *spans*. Only the last version of a span is ever
//! read, so a span keeps either that version's own chain or its image, whichever is smaller. Either
//! way the version keeps its position, and the next span's deltas still follow it.

use std::sync::Arc;

use bytes::Bytes;
use silt_base::{Key, KeyRange, Lsn, Result, planted};

use super::cursor::Merged;
use super::rewrite::Claimed;
use crate::erasures::{Erasure, Erasures};
use crate::format::{Survey, raw_size};
use crate::read::replay_once;
use crate::sorted_run::SortedRun;
use crate::timeline::{Core, Snapshot};
use crate::version::{Entry, Kind};

/// Deltas that weigh less are not worth replaying, unless the value is known to be smaller.
const REPLAY_BYTES_MIN: u64 = 2 << 10;
/// Only a chain that could not be replayed grows this long. It is passed on as it is.
const SPAN_VERSIONS_MAX: usize = 1 << 10;

/// The positions at which some claimed runs can be read.
///
/// Invariant: no point lies beyond `complete_upto`. A value there could take in records of later runs,
/// which would then be replayed on it again.
pub struct Readers {
    /// Ascending.
    pub points: Vec<Lsn>,
    /// Whether the last point is the horizon, so that all after it is kept too.
    pub has_horizon: bool,
    /// Nothing after this is read, whatever the horizon.
    last_kept: Lsn,
    complete_upto: Lsn,
    /// Whether the runs are all the history, and not just a part.
    pub is_whole: bool,
}

impl Readers {
    /// Whatever is kept beyond where `input` is complete needs the state there, and all that follows.
    pub fn of(input: &Claimed, is_whole: bool, snapshot: &Snapshot) -> Self {
        let Snapshot { kept, last_kept, .. } = snapshot;
        let complete_upto = match planted::is_on("cleanup-reads-past-its-runs") {
            true => snapshot.stored_upto,
            false => input.complete_upto(),
        };
        let has_horizon = kept.horizon != Lsn::MAX || kept.points.last() > Some(&complete_upto);
        let mut points = kept.points.clone();
        if has_horizon {
            let horizon = kept.horizon.min(complete_upto);
            points.retain(|point| *point < horizon);
            points.push(horizon);
        }
        assert!(points.iter().all(|point| *point <= complete_upto));
        let last_kept = last_kept.unwrap_or(Lsn::MAX);
        Self { points, has_horizon, last_kept, complete_upto, is_whole }
    }

    /// Whether `position`, which is after every point, is kept.
    fn keep_late(&self, position: Lsn) -> bool {
        self.has_horizon && position <= self.last_kept
    }

    /// The position up to which versions can be dropped.
    pub fn reach(&self) -> Lsn {
        self.points.last().copied().filter(|_| self.has_horizon).unwrap_or(self.complete_upto)
    }

    /// Whether all that `run` holds of `key` was erased before any reader could see it.
    pub fn all_miss(&self, run: &SortedRun, key: Key, erasures: &Erasures) -> bool {
        let first_reader = self.points.get(self.span_of(run.after));
        let erased_at = first_reader.and_then(|&point| erasures.latest(key, point));
        erased_at.is_some_and(|at| run.layers_of(key, Lsn::MAX).all(|it| it.record.newest < at))
    }

    /// The index of the first point that sees what happened at `position`.
    pub fn span_of(&self, position: Lsn) -> usize {
        self.points.partition_point(|point| *point < position)
    }
}

/// The versions of some runs that their readers need.
pub struct Thinned<'a> {
    core: &'a Arc<Core>,
    input: Merged<'a>,
    readers: &'a Readers,
    erasures: &'a Erasures,
    upcoming: Option<Entry>,
    /// The size of the last whole value seen, and its key.
    known_size: Option<(Key, u64)>,
    /// For each point, the bytes of which it is the last reader.
    pinned: Vec<u64>,
    /// What the spans so far had before they were thinned.
    pub taken_bytes: u64,
}

impl<'a> Thinned<'a> {
    pub async fn new(
        core: &'a Arc<Core>,
        mut input: Merged<'a>,
        readers: &'a Readers,
        erasures: &'a Erasures,
    ) -> Result<Self> {
        let (upcoming, pinned) = (input.next().await?, vec![0; readers.points.len()]);
        Ok(Self {
            core,
            input,
            readers,
            erasures,
            upcoming,
            known_size: None,
            pinned,
            taken_bytes: 0,
        })
    }

    pub fn into_survey(self, garbage: u64) -> Survey {
        let pinned = self.readers.points.iter().copied().zip(self.pinned).collect();
        Survey { upto: self.readers.reach(), garbage, pinned }
    }

    /// Replaces `kept` with what stays of the next span. Returns false at the end.
    pub async fn next_span(&mut self, kept: &mut Vec<Entry>) -> Result<bool> {
        kept.clear();
        let Some(&Entry { key, position, .. }) = self.upcoming.as_ref() else { return Ok(false) };
        let span = self.readers.span_of(position);
        let is_ours = self.core.shard().holds(key);
        match self.readers.points.get(span) {
            Some(&point) if is_ours => {
                self.gather(key, point, kept).await?;
                self.shrink(key, point, kept).await;
                self.attribute(key, point, size(kept));
            }
            _ => {
                let entry = self.advance().await?;
                kept.extend(entry.filter(|_| is_ours && self.readers.keep_late(position)));
            }
        }
        Ok(true)
    }

    async fn advance(&mut self) -> Result<Option<Entry>> {
        self.taken_bytes += size(self.upcoming.as_slice());
        Ok(std::mem::replace(&mut self.upcoming, self.input.next().await?))
    }

    /// Takes the versions of `key` up to `point`, keeping those in the chain of the last.
    async fn gather(&mut self, key: Key, point: Lsn, chain: &mut Vec<Entry>) -> Result<()> {
        let erased_at = self.erasures.latest(key, point).unwrap_or_default();
        let in_span = |entry: &Entry| entry.key == key && entry.position <= point;
        while chain.len() < SPAN_VERSIONS_MAX && self.upcoming.as_ref().is_some_and(in_span) {
            let Some(entry) = self.advance().await?.filter(|it| it.position >= erased_at) else {
                continue;
            };
            if entry.kind != Kind::Delta {
                chain.clear();
            }
            if entry.kind == Kind::Image {
                self.known_size = Some((key, raw_size(&entry.bytes)));
            }
            chain.push(entry);
        }
        Ok(())
    }

    /// Replaces a chain with its image, if that is smaller.
    async fn shrink(&mut self, key: Key, point: Lsn, chain: &mut Vec<Entry>) {
        let known_size = self.known_size.filter(|(known, _)| *known == key);
        let worth_trying = size(chain) > known_size.map_or(REPLAY_BYTES_MIN, |(_, size)| size);
        // A part of the history may end amid the records that a premature image has taken in.
        let is_cut_off = !self.readers.is_whole && point == self.readers.complete_upto;
        if !worth_trying || is_cut_off || !(2..SPAN_VERSIONS_MAX).contains(&chain.len()) {
            return;
        }
        let Some(image) = self.replay(key, point, chain).await else { return };
        self.known_size = Some((key, raw_size(&image)));
        if raw_size(&image) < size(chain) {
            let last = chain.drain(..).next_back();
            chain.extend(last.map(|last| Entry { kind: Kind::Image, bytes: image, ..last }));
        }
    }

    /// `None` if the value cannot be had now. The chain then stays as it is.
    async fn replay(&self, key: Key, point: Lsn, chain: &[Entry]) -> Option<Bytes> {
        let (base, deltas) = match chain[0].kind {
            Kind::Image => (Some(chain[0].bytes.clone()), &chain[1..]),
            Kind::Seed => (None, chain),
            Kind::Delta => {
                let version = chain.last()?.position;
                return Box::pin(self.core.rebuild(key, version, point)).await.ok()?;
            }
        };
        let records: Vec<_> = deltas.iter().map(|it| (it.position, it.bytes.clone())).collect();
        replay_once(&*self.core.shared.replay, key, base, &records, true).ok()
    }

    /// Charges a span to the last point before the key changes again.
    fn attribute(&mut self, key: Key, point: Lsn, bytes: u64) {
        let written = self.upcoming.as_ref().filter(|it| it.key == key).map(|it| it.position);
        let unwritten = &self.readers.points[..self.readers.span_of(written.unwrap_or(Lsn::MAX))];
        let readers = unwritten.partition_point(|at| self.erasures.latest(key, *at) <= Some(point));
        self.pinned[readers.saturating_sub(1)] += bytes;
    }
}

pub fn size(entries: &[Entry]) -> u64 {
    entries.iter().map(|entry| raw_size(&entry.bytes)).sum()
}

/// The erasures that may still hide something: a range's last in each span, except in the first
/// span, where all that they hid is dropped with them unless an ancestor has it. That holds only if
/// the runs are the whole history: otherwise an older one may have it too.
pub async fn thin_erasures(core: &Core, erasures: &Erasures, readers: &Readers) -> Vec<Erasure> {
    let place = |erasure: &Erasure| (erasure.range(), readers.span_of(erasure.position));
    let (mut erasures, mut kept) = (erasures.sorted().into_iter().peekable(), Vec::new());
    while let Some(erasure) = erasures.next() {
        let span = readers.span_of(erasure.position);
        let is_needed = match readers.points.get(span) {
            None => readers.keep_late(erasure.position),
            Some(_) if erasures.peek().map(place) == Some(place(&erasure)) => false,
            Some(_) => span > 0 || !readers.is_whole || may_inherit(core, erasure.range()).await,
        };
        kept.extend(is_needed.then_some(erasure));
    }
    kept
}

async fn may_inherit(core: &Core, range: KeyRange) -> bool {
    let Some(parent) = &core.parent else { return false };
    let found = parent.scan(range.clone(), core.position_in_parent(Lsn::MAX), 1).await;
    // Another server may still have copies of an image's freed layers.
    !found.is_ok_and(|found| found.is_empty()) || parent.snapshot().freed.overlaps(&range)
}
