//! Cleanup: gives up the positions that a [`Retention`] does not keep, and frees their versions.
//!
//! It takes three steps, each dearer than the last, and stops at the first that shows too little
//! to gain: an estimate from metadata, a survey that reads the history, and the rewrite.
//!
//! A damaged run stays as it is. The runs on either side of it are thinned apart from each other.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use silt_base::{Error, ErrorKind, Lsn, Result, Retention, planted};

use super::cursor::{Merged, erasures_of};
use super::gain::possible_gain;
use super::rewrite::{Claimed, Destination, Output};
use super::thin::{Readers, Thinned, size, thin_erasures};
use crate::Owner;
use crate::erasures::{Erasure, Erasures};
use crate::format::Survey;
use crate::sorted_run::SortedRun;

/// History is rewritten once one part in this many is garbage.
const GAIN_DIVISOR: u64 = 5;

/// What a shard's manifest listed before and after a cleanup.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Cleaned {
    pub stored_bytes_before: u64,
    pub stored_bytes_after: u64,
}

impl Owner {
    /// Uploads, drops what `retention` does not keep, and collects orphans.
    ///
    /// A position that an earlier cleanup gave up stays given up, whatever `retention` says. If a
    /// layer is `Damaged`, this says so after it has freed what it can.
    pub async fn clean(&self, retention: &Retention) -> Result<Cleaned> {
        if !retention.points.is_sorted() {
            return Err(Error::invalid("the points of a retention are out of order"));
        }
        let (owner, retention) = (self.clone(), retention.clone());
        let skips_a_point = planted::is_on("ignore-one-branch-point");
        let work = async move {
            owner.flush_and_publish().await?;
            let stored_bytes_before = owner.stored_bytes()?;
            owner.narrow(&retention)?;
            let damage = owner.thin_history(skips_a_point).await?;
            owner.request_sweep();
            owner.publish().await?;
            damage.map_or(Ok(()), Err)?;
            Ok(Cleaned { stored_bytes_before, stored_bytes_after: owner.stored_bytes()? })
        };
        self.core.shared.threads.run(work).await
    }

    fn stored_bytes(&self) -> Result<u64> {
        Ok(self.snapshot()?.stored.iter().map(|run| run.bytes).sum())
    }

    /// Refuses reads outside `retention` from now on, before any version is dropped.
    fn narrow(&self, retention: &Retention) -> Result<()> {
        self.update(|snapshot| {
            let (old, new) = (&snapshot.kept, retention);
            let horizon = old.horizon.max(new.horizon);
            let mut points = [old.points.as_slice(), &new.points].concat();
            points.retain(|point| *point < horizon && old.keeps(*point) && new.keeps(*point));
            points.sort_unstable();
            points.dedup();
            snapshot.kept = Arc::new(Retention { horizon, points });
        })
    }

    /// Returns the first damage that it had to go round.
    async fn thin_history(&self, skips_a_point: bool) -> Result<Option<Error>> {
        let Some(history) = self.claim_history().await? else { return Ok(None) };
        // All of it is tried first, since the damage may have been mended, or lie in garbage.
        let damage = match self.thin(&history, true, skips_a_point).await {
            Err(error) if error.kind() == ErrorKind::Damaged => error,
            outcome => return outcome.map(|()| None),
        };
        self.update(|snapshot| snapshot.survey = Arc::default())?;
        let mut failed = vec![history.runs.as_slice()];
        while let Some(runs) = failed.pop() {
            let sound = runs.split(|run| run.is_damaged.load(Relaxed));
            for part in Vec::from_iter(sound.filter(|part| (1..runs.len()).contains(&part.len()))) {
                let input = Claimed { runs: part.to_vec(), _claims: Vec::new() };
                match self.thin(&input, false, skips_a_point).await {
                    Err(error) if error.kind() == ErrorKind::Damaged => failed.push(part),
                    outcome => outcome?,
                }
            }
        }
        Ok(Some(damage))
    }

    /// Rewrites `input` if that pays. `is_whole` if it is all the history, and not just a part.
    async fn thin(&self, input: &Claimed, is_whole: bool, skips_a_point: bool) -> Result<()> {
        let (kept, last) = self.snapshot().map(|it| (it.kept.clone(), it.survey.clone()))?;
        let mut readers = Readers::new(&kept, input.span().1);
        if skips_a_point && readers.points.len() > 1 {
            readers.points.remove(0);
        }
        let total: u64 = input.runs.iter().map(|run| run.raw_bytes()).sum();
        let is_worthwhile = |gain: u64| gain * GAIN_DIVISOR >= total;
        if !is_worthwhile(possible_gain(&self.core, input, &readers, &last).await?) {
            return Ok(());
        }
        let erasures = Erasures::from(erasures_of(&self.core, &input.runs).await?);
        let mut survey = self.survey(input, &readers, &erasures, total).await?;
        if is_worthwhile(survey.garbage) {
            let needed = thin_erasures(&self.core, &erasures, &readers, is_whole).await;
            self.rewrite(input, &readers, &erasures, needed).await?;
            survey.garbage = 0;
        }
        match is_whole {
            true => self.update(|snapshot| snapshot.survey = Arc::new(survey)),
            false => Ok(()),
        }
    }

    /// Claims every run that begins below the horizon, waiting for merges under way.
    async fn claim_history(&self) -> Result<Option<Claimed>> {
        let (mut runs, mut claims) = (Vec::new(), Vec::new());
        let upto = self.snapshot()?.stored_upto;
        loop {
            let snapshot = self.snapshot()?;
            let end = snapshot.kept.horizon.min(upto);
            let Some(run) = snapshot.stored.get(runs.len()).filter(|run| run.after < end).cloned()
            else {
                return Ok((!runs.is_empty()).then_some(Claimed { runs, _claims: claims }));
            };
            drop(snapshot);
            let claim = run.claim.clone().lock_owned().await;
            if self.snapshot()?.stored.get(runs.len()).is_some_and(|now| Arc::ptr_eq(now, &run)) {
                runs.push(run);
                claims.push(claim);
            }
        }
    }

    /// Finds out what a rewrite would keep of `total` bytes.
    async fn survey(
        &self,
        input: &Claimed,
        readers: &Readers,
        erasures: &Erasures,
        total: u64,
    ) -> Result<Survey> {
        let (core, shared) = (&self.core, &self.core.shared);
        let mut turn = shared.merge_turns.take(core.tenant()).await;
        let is_garbage = |run: &SortedRun, key| readers.all_miss(run, key, erasures);
        let merged = Merged::open_without(core, &input.runs, &is_garbage).await?;
        let mut thinned = Thinned::new(core, merged, readers, erasures).await?;
        let (mut span, mut kept, mut kept_at_turn) = (Vec::new(), 0, 0);
        while thinned.next_span(&mut span).await? {
            kept += size(&span);
            if kept - kept_at_turn >= shared.tuning.layer_bytes as u64 {
                drop(turn);
                self.snapshot()?;
                (turn, kept_at_turn) = (shared.merge_turns.take(core.tenant()).await, kept);
            }
        }
        let pinned: Vec<(Lsn, u64)> = readers.points.iter().copied().zip(thinned.pinned).collect();
        Ok(Survey {
            upto: readers.reach(input.span().1),
            garbage: total.saturating_sub(kept),
            pinned,
        })
    }

    async fn rewrite(
        &self,
        input: &Claimed,
        readers: &Readers,
        erasures: &Erasures,
        needed: Vec<Erasure>,
    ) -> Result<()> {
        let core = &self.core;
        let mut uploads = self.uploads();
        let mut output =
            Output::new(core, &input.runs, needed, Destination::Objects(&mut uploads)).await;
        let is_garbage = |run: &SortedRun, key| readers.all_miss(run, key, erasures);
        let merged = Merged::open_without(core, &input.runs, &is_garbage).await?;
        let mut thinned = Thinned::new(core, merged, readers, erasures).await?;
        let mut span = Vec::new();
        while thinned.next_span(&mut span).await? {
            for entry in &span {
                output.push(entry).await?;
            }
        }
        output.finish().await?;
        let (after, upto) = input.span();
        self.update(|snapshot| input.replace(&mut snapshot.stored, uploads.run(after, upto)))
            .map(drop)
    }
}
