//! Thins one section of the keys, in *pieces* that run side by side.
//!
//! A piece with enough garbage is *folded*: what is still read of its keys is [transferred](super::transfer)
//! to the oldest run.

use std::sync::Arc;

use silt_base::{KeyRange, Result};

use super::cursor::{Merged, erasures_in};
use super::gain::{is_worthwhile, raw_bytes_in};
use super::rewrite::{Claimed, Destination, Output};
use super::thin::{Readers, Thinned, size, thin_erasures};
use super::{ranges, sections};
use crate::Owner;
use crate::erasures::Erasures;
use crate::format::Survey;
use crate::sorted_run::SortedRun;
use crate::timeline::Uploads;

/// Several for each of a tenant's merge turns, so that few stand idle at the end of a section.
const PIECES_PER_SECTION: u64 = 32;

pub struct Fold {
    pub owner: Owner,
    pub input: Claimed,
    pub readers: Readers,
}

struct Piece {
    keys: KeyRange,
    survey: Survey,
    /// `None` if it has too little garbage to be folded.
    uploads: Option<Uploads>,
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
        let folded = Vec::from_iter(pieces.iter().filter(|piece| piece.uploads.is_some()));
        if !folded.is_empty() {
            let keys = Vec::from_iter(folded.iter().map(|piece| piece.keys.clone()));
            let uploads = folded.iter().flat_map(|piece| &piece.uploads);
            let layers = uploads.flat_map(Uploads::layers).cloned().collect();
            this.owner.transfer(&this.input, keys.into_iter(), layers).await?;
        }
        Ok(sections::sum(pieces.into_iter().map(|piece| piece.survey)))
    }

    async fn thin(&self, erasures: &Erasures, keys: KeyRange) -> Result<Piece> {
        if let Some(survey) = self.survey(&keys, erasures).await? {
            return Ok(Piece { keys, survey, uploads: None });
        }
        let (core, runs, readers) = (&self.owner.core, &self.input.runs, &self.readers);
        let needed = thin_erasures(core, erasures, readers).await;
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
}
