//! Thins one section of the keys, in *pieces* that run side by side.
//!
//! A piece with enough garbage is *folded*: what is still read of its keys goes into the oldest run,
//! and they leave the others. So each key's versions stay in order from run to run, though the
//! oldest may then hold some beyond its own end. A layer that reaches out of the folded pieces is
//! written again without their keys. All other layers stay as they are.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use silt_base::{KeyRange, KeySet, Result};

use super::cursor::{Merged, erasures_in};
use super::gain::{is_worthwhile, raw_bytes_in};
use super::rewrite::{Claimed, Destination, Output};
use super::thin::{Readers, Thinned, size, thin_erasures};
use super::{ranges, sections};
use crate::Owner;
use crate::erasures::Erasures;
use crate::format::{LayerRecord, Survey};
use crate::sorted_run::SortedRun;
use crate::storage::Layer;
use crate::timeline::Uploads;

/// Several for each of a tenant's merge turns, so that few stand idle at the end of a section.
const PIECES_PER_SECTION: u64 = 32;

pub struct Fold {
    pub owner: Owner,
    pub input: Claimed,
    pub readers: Readers,
    /// Whether `input` is all the history, and not just a part.
    pub is_whole: bool,
}

struct Piece {
    keys: KeyRange,
    survey: Survey,
    /// `None` if it has too little garbage to be folded.
    uploads: Option<Uploads>,
}

/// Some keys of a layer that stay in their run, while others of its keys are folded.
struct Remainder {
    run: usize,
    layer: Arc<Layer>,
    keys: KeyRange,
}

impl Fold {
    /// Changes the snapshot in one step, or not at all. Returns a survey of what is left.
    pub async fn run(self, keys: KeyRange) -> Result<Survey> {
        let this = Arc::new(self);
        let (core, runs, shared) = (&this.owner.core, &this.input.runs, &this.owner.core.shared);
        let erasures = Arc::new(erasures_in(core, runs, &keys).await?);
        let pieces = ranges::split(runs, keys, shared.tuning.section_bytes() / PIECES_PER_SECTION);
        let jobs = Vec::from_iter(pieces.into_iter().map(|keys| {
            let (this, erasures) = (this.clone(), erasures.clone());
            async move { this.thin(&ranges::clip(&erasures, &keys).into(), keys).await }
        }));
        let pieces = shared.threads.run_all(shared.merge_turns.share(), jobs).await?;
        if pieces.iter().any(|piece| piece.uploads.is_some()) {
            this.replace(&pieces).await?;
        }
        Ok(sections::sum(pieces.into_iter().map(|piece| piece.survey)))
    }

    async fn thin(&self, erasures: &Erasures, keys: KeyRange) -> Result<Piece> {
        if let Some(survey) = self.survey(&keys, erasures).await? {
            return Ok(Piece { keys, survey, uploads: None });
        }
        let (core, runs, readers) = (&self.owner.core, &self.input.runs, &self.readers);
        let needed = thin_erasures(core, erasures, readers, self.is_whole).await;
        let mut uploads = self.owner.uploads();
        let mut output = Output::new(core, runs, needed, Destination::Objects(&mut uploads)).await;
        let is_garbage = |run: &SortedRun, key| readers.all_miss(run, key, erasures);
        let merged = Merged::open_range(core, runs, keys.clone(), &is_garbage).await?;
        let mut thinned = Thinned::new(core, merged, readers, erasures).await?;
        let mut span = Vec::new();
        while thinned.next_span(&mut span).await? {
            for entry in &span {
                output.push(entry).await?;
            }
        }
        output.finish().await?;
        Ok(Piece { keys, survey: thinned.into_survey(0), uploads: Some(uploads) })
    }

    /// Finds out what a rewrite would keep. Stops with `None` once it knows that one pays.
    async fn survey(&self, keys: &KeyRange, erasures: &Erasures) -> Result<Option<Survey>> {
        let (core, runs, readers) = (&self.owner.core, &self.input.runs, &self.readers);
        let _turn = core.shared.merge_turns.take(core.tenant()).await;
        self.owner.snapshot()?;
        let total = raw_bytes_in(core, runs, &vec![keys.clone()].into()).await?;
        let is_garbage = |run: &SortedRun, key| readers.all_miss(run, key, erasures);
        let merged = Merged::open_range(core, runs, keys.clone(), &is_garbage).await?;
        let mut thinned = Thinned::new(core, merged, readers, erasures).await?;
        let (mut span, mut kept) = (Vec::new(), 0);
        while thinned.next_span(&mut span).await? {
            kept += size(&span);
            if is_worthwhile(thinned.taken_bytes.saturating_sub(kept), total) {
                return Ok(None);
            }
        }
        let garbage = total.saturating_sub(kept);
        Ok((!is_worthwhile(garbage, total)).then(|| thinned.into_survey(garbage)))
    }

    async fn replace(self: &Arc<Self>, pieces: &[Piece]) -> Result<()> {
        let shared = &self.owner.core.shared;
        let (mut layers, remainders) = self.sort_out(pieces);
        let jobs = Vec::from_iter(remainders.iter().map(|it| self.clone().copy(it.clone())));
        let copies = shared.threads.run_all(shared.merge_turns.share(), jobs).await?;
        for (remainder, copy) in remainders.iter().zip(&copies) {
            layers[remainder.run].extend(copy.layers().iter().map(|it| remainder.resume(it)));
        }
        let folded = pieces.iter().flat_map(|piece| &piece.uploads);
        layers[0].extend(folded.flat_map(Uploads::layers).cloned());

        // A run that is left empty hands its stretch of positions to the one before.
        let (mut runs, mut upto) = (Vec::new(), self.input.span().1);
        for (run, mut layers) in self.input.runs.iter().zip(layers).rev() {
            if !layers.is_empty() {
                layers.sort_by_key(|layer| (layer.record.first, layer.record.resumes_at));
                runs.insert(0, SortedRun::new(run.after, upto, layers));
                upto = run.after;
            }
        }
        self.owner.update(|snapshot| {
            if runs.len() > 1 {
                snapshot.folded_upto = snapshot.folded_upto.max(self.input.span().1);
            }
            self.input.replace(&mut snapshot.stored, runs);
        })
    }

    /// For each run, the layers that have no folded key; and what must be kept of the others.
    fn sort_out(&self, pieces: &[Piece]) -> (Vec<Vec<Arc<Layer>>>, Vec<Arc<Remainder>>) {
        let folded = pieces.iter().filter(|piece| piece.uploads.is_some());
        let left = KeySet::default().union(ranges::gaps(folded.map(|piece| piece.keys.clone())));
        let (mut whole, mut remainders) = (vec![Vec::new(); self.input.runs.len()], Vec::new());
        for (run, input) in self.input.runs.iter().enumerate() {
            for layer in &input.layers {
                for keys in left.within(layer.record.keys()) {
                    match keys == layer.record.keys() {
                        true => whole[run].push(layer.clone()),
                        false => {
                            remainders.push(Remainder { run, layer: layer.clone(), keys }.into())
                        }
                    }
                }
            }
        }
        (whole, remainders)
    }

    async fn copy(self: Arc<Self>, remainder: Arc<Remainder>) -> Result<Uploads> {
        let (core, run) = (&self.owner.core, &self.input.runs[remainder.run]);
        let alone = [SortedRun::new(run.after, run.upto, vec![remainder.layer.clone()])];
        let mut uploads = self.owner.uploads();
        let copy = async {
            let erasures = erasures_in(core, &alone, &remainder.keys).await?;
            let to = Destination::Objects(&mut uploads);
            core.merge(&alone, remainder.keys.clone(), &erasures, to).await
        };
        let outcome = copy.await;
        run.is_damaged.fetch_or(alone[0].is_damaged.load(Relaxed), Relaxed);
        outcome.map(|()| uploads)
    }
}

impl Remainder {
    /// If the old layer continued a key of the layer before, so does its `copy`.
    fn resume(&self, copy: &Arc<Layer>) -> Arc<Layer> {
        let LayerRecord { first, resumes_at, .. } = self.layer.record;
        match copy.record.first == first && copy.record.resumes_at < resumes_at {
            true => Layer::stored(copy.home, LayerRecord { resumes_at, ..copy.record.clone() }),
            false => copy.clone(),
        }
    }
}
