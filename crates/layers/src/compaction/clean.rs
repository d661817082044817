//! Cleanup: gives up the positions that a [`Retention`] does not keep, and frees their versions.
//!
//! It takes three steps, each dearer than the last, and stops at the first that shows too little
//! to gain: an estimate from metadata, a survey that reads the history, and the rewrite.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use silt_base::{Error, ErrorKind, Inherited, Lsn, Result, Retention, planted};

use super::cursor::{Merged, erasures_of};
use super::gain::possible_gain;
use super::rewrite::{Claimed, Destination, Output};
use super::thin::{Readers, Thinned, size, thin_erasures};
use crate::Owner;
use crate::erasures::Erasures;
use crate::format::Survey;
use crate::run::Run;
use crate::split::inherited_by;

/// History is rewritten once one part in this many is garbage.
const GAIN_DIVISOR: u64 = 5;

/// What a shard's manifest listed before and after a cleanup.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Cleaned {
    pub stored_bytes_before: u64,
    pub stored_bytes_after: u64,
    /// For [`crate::collect_inherited`].
    pub inherited: Inherited,
    /// Why the runs up to a damaged one were left as they are, if they were.
    pub damage: Option<Error>,
}

impl Owner {
    /// Uploads, drops what `retention` does not keep, and collects orphans.
    ///
    /// A position that an earlier cleanup gave up stays given up, whatever `retention` says.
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
            let damage = owner.thin_around_damage(skips_a_point).await?;
            owner.rewrite_inherited().await?;
            owner.request_sweep();
            let confirmed = owner.publish_snapshot().await?;
            let inherited = inherited_by(owner.core.shard(), &confirmed.stored);
            Ok(Cleaned {
                stored_bytes_before,
                stored_bytes_after: owner.stored_bytes()?,
                inherited,
                damage,
            })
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

    /// A damaged run stays as it is, so that it can still be repaired, and so do those before it.
    /// All later ones are thinned, or one bad block would keep every version from then on.
    async fn thin_around_damage(&self, skips_a_point: bool) -> Result<Option<Error>> {
        let (mut after, mut damage) = (Lsn::ZERO, None);
        loop {
            let error = match self.thin_history(after, skips_a_point).await {
                Err(error) if error.kind() == ErrorKind::Damaged => error,
                outcome => return outcome.map(|()| damage),
            };
            let stored = &self.snapshot()?.stored;
            let damaged =
                stored.iter().find(|run| run.upto > after && run.is_damaged.load(Relaxed));
            after = damaged.ok_or_else(|| error.clone())?.upto;
            tracing::warn!(%error, "{} keeps all versions up to {after}", self.core.home);
            damage = Some(error);
        }
    }

    /// Leaves out the runs that end at or before `after`.
    async fn thin_history(&self, after: Lsn, skips_a_point: bool) -> Result<()> {
        let Some(mut input) = self.claim_history().await? else { return Ok(()) };
        let (kept, mut last) = self.snapshot().map(|it| (it.kept.clone(), it.survey.clone()))?;
        let left_out = input.runs.partition_point(|run| run.upto <= after);
        if left_out == input.runs.len() {
            return Ok(());
        } else if left_out > 0 {
            input.runs.drain(..left_out);
            last = Arc::default();
        }
        let mut readers = Readers::new(&kept, input.span().1);
        if skips_a_point && readers.points.len() > 1 {
            readers.points.remove(0);
        }
        let total: u64 = input.runs.iter().map(|run| run.raw_bytes()).sum();
        let is_worthwhile = |gain: u64| gain * GAIN_DIVISOR >= total;
        if !is_worthwhile(possible_gain(&self.core, &input, &readers, &last).await?) {
            return Ok(());
        }
        let erasures = erasures_of(&self.core, &input.runs).await?;
        let survey = self.survey(&input, &readers, &erasures, total).await?;
        let is_due = is_worthwhile(survey.garbage);
        // A survey stands for all runs below the horizon.
        let survey = if left_out > 0 { Survey::default() } else { survey };
        if !is_due {
            return self.update(|snapshot| snapshot.survey = Arc::new(survey));
        }
        let needed = thin_erasures(&self.core, &erasures, &readers, left_out > 0).await;
        self.rewrite(&input, &readers, &erasures, needed, Survey { garbage: 0, ..survey }).await
    }

    /// Copies this shard's keys out of the runs from before a split that begin below the horizon.
    /// Its siblings have the same horizon and do likewise, and the shared layers can then go.
    async fn rewrite_inherited(&self) -> Result<()> {
        let Some(Claimed { runs, _claims }) = self.claim_history().await? else { return Ok(()) };
        let mut claimed = Vec::from_iter(runs.into_iter().zip(_claims));
        claimed.retain(|(run, _)| run.layers.iter().any(|it| it.record.shard != self.core.shard()));
        for (run, claim) in claimed {
            match self.replace_with_merge(Claimed { runs: vec![run], _claims: vec![claim] }).await {
                // It stays listed, and so stays in object storage.
                Err(error) if error.kind() == ErrorKind::Damaged => {}
                outcome => outcome?,
            }
        }
        Ok(())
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
        let is_garbage =
            |run: &Run, key| !core.shard().holds(key) || readers.all_miss(run, key, erasures);
        let merged = Merged::open(core, &input.runs, &is_garbage).await?;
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
        needed: Erasures,
        survey: Survey,
    ) -> Result<()> {
        let core = &self.core;
        let mut uploads = self.uploads();
        let mut output =
            Output::new(core, &input.runs, needed, Destination::Objects(&mut uploads)).await;
        let is_garbage =
            |run: &Run, key| !core.shard().holds(key) || readers.all_miss(run, key, erasures);
        let merged = Merged::open(core, &input.runs, &is_garbage).await?;
        let mut thinned = Thinned::new(core, merged, readers, erasures).await?;
        let mut span = Vec::new();
        while thinned.next_span(&mut span).await? {
            for entry in &span {
                output.push(entry).await?;
            }
        }
        output.finish().await?;
        let (after, upto) = input.span();
        self.update(|snapshot| {
            if input.replace(&mut snapshot.stored, uploads.run(after, upto)) {
                snapshot.survey = Arc::new(survey);
            }
        })
    }
}
