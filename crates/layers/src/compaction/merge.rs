//! Merges keep every version, and only reduce the number of runs that a read has to consult.
//!
//! A merge of stored runs keeps the layers that overlap nothing, and rewrites the key ranges between
//! them side by side. It is published one *section* of the keys at a time, so it needs room for only
//! one, cleanup gets a turn after each, and the next owner goes on where it ended.

use std::sync::Arc;
use std::time::Duration;

use silt_base::{ClusterVersion, ErrorKind, Key, KeyRange, Result};

use super::claims::{claim_all, claim_due, small_bytes, unmerged};
use super::cursor::{Merged, erasures_in, erasures_of};
use super::ranges;
use super::relink::untouched_layers;
use super::rewrite::{Claimed, Destination, Output};
use crate::Owner;
use crate::erasures::Erasure;
use crate::format::{LayerRecord, Span};
use crate::metrics::METRICS;
use crate::sorted_run::SortedRun;
use crate::storage::Layer;
use crate::timeline::{Core, Snapshot, Uploads};

const RETRY_PAUSE: Duration = Duration::from_secs(5);

impl Core {
    /// Merges the spilled runs that are due. Any reader may.
    pub async fn merge_spilled(self: &Arc<Self>) -> Result<()> {
        let _publishing = self.publishing.lock().await;
        while let Some(input) = claim_due(&self.snapshot().spilled.clone(), self.shared.tuning) {
            let mut layers = Vec::new();
            let (erasures, to) =
                (erasures_of(self, &input.runs).await?, Destination::Spill(&mut layers));
            self.merge(&input.runs, Key::MIN..=Key::MAX, &erasures, to).await?;
            let Span { after, upto } = input.span();
            let run = SortedRun::new(after, upto, layers);
            self.update(|snapshot| input.replace(&mut snapshot.spilled, Some(run)));
        }
        Ok(())
    }

    pub(super) async fn merge(
        self: &Arc<Self>,
        runs: &[Arc<SortedRun>],
        keys: KeyRange,
        erasures: &[Erasure],
        to: Destination<'_>,
    ) -> Result<()> {
        let mut output = Output::new(self, runs, ranges::clip(erasures, &keys), to).await;
        let mut merged = Merged::open_range(self, runs, keys, &|_, _| false).await?;
        while let Some(entry) = merged.next().await? {
            output.push(&entry).await?;
        }
        output.finish().await
    }
}

/// The keys that a merge does next, and how.
struct Section {
    keys: KeyRange,
    /// The layers that it lists as they are.
    untouched: Vec<Arc<Layer>>,
    /// All its other keys, in ranges that are rewritten side by side.
    rewritten: Vec<KeyRange>,
}

impl Owner {
    /// Starts the merges of stored runs that are due or unfinished. Several may run at once, so that
    /// a long one does not hold up those of newer runs.
    pub(crate) fn start_merges(&self) {
        let Ok(snapshot) = self.snapshot() else { return };
        let mut newer = snapshot.stored.as_slice();
        for &span in &snapshot.merging {
            let Some(runs) = unmerged(&snapshot.stored, span) else { continue };
            newer = &newer[newer.partition_point(|run| run.after < span.upto)..];
            if let Some(input) = claim_all(runs) {
                self.spawn_merge(first_unmerged(runs), input);
            }
        }
        if let Some(input) = claim_due(newer, self.core.shared.tuning) {
            self.spawn_merge(Key::MIN, input);
        }
    }

    fn spawn_merge(&self, start: Key, input: Claimed) {
        let owner = self.clone();
        self.core.shared.threads.spawn(async move {
            let Err(error) = owner.merge_section(start, input).await else { return };
            if error.kind() != ErrorKind::Superseded {
                METRICS.background_failures.inc();
                tracing::warn!(%error, "a merge of {} failed", owner.core.home);
                let timeline = Arc::downgrade(&owner.core);
                drop(owner);
                tokio::time::sleep(RETRY_PAUSE).await;
                timeline.upgrade().inspect(Core::request_upkeep);
            }
        });
    }

    /// The manifest with which it ends starts the next section.
    async fn merge_section(&self, start: Key, input: Claimed) -> Result<()> {
        let (shared, runs) = (&self.core.shared, Arc::<[_]>::from(input.runs.as_slice()));
        let section = self.plan_section(start, &input).await?;
        let erasures = Arc::new(erasures_in(&self.core, &runs, &section.keys).await?);
        let jobs = section.rewritten.into_iter().map(|keys| {
            let (owner, runs, erasures) = (self.clone(), runs.clone(), erasures.clone());
            async move {
                let mut uploads = owner.uploads();
                let to = Destination::Objects(&mut uploads);
                owner.core.merge(&runs, keys, &erasures, to).await?;
                Ok(uploads)
            }
        });
        let uploads = shared.threads.run_all(shared.merge_turns.share(), jobs).await?;
        let mut layers = section.untouched;
        let relinked_bytes = layers.iter().map(|layer| layer.record.bytes()).sum();
        layers.extend(uploads.iter().flat_map(Uploads::layers).cloned());
        if *section.keys.end() < Key::MAX {
            self.update(|snapshot| snapshot.begin_merge(input.span()))?;
        }
        self.transfer(&input, [section.keys].into_iter(), layers).await?;
        self.update(Snapshot::forget_ended_merges)?;
        METRICS.relinked_bytes.inc_by(relinked_bytes);
        drop((uploads, input, runs));
        self.publish().await.map(drop)
    }

    async fn plan_section(&self, start: Key, input: &Claimed) -> Result<Section> {
        let (runs, tuning) = (&input.runs, self.core.shared.tuning);
        let mut untouched = untouched_layers(&self.core, runs, start, small_bytes(tuning)).await?;
        // About a layer of each run. Less would often leave a range next to nothing.
        let range_bytes = (runs.len() * tuning.layer_bytes) as u64;
        let gaps = ranges::gaps(untouched.iter().map(|layer| layer.record.keys())).into_iter();
        let gaps = gaps.map(|gap| start.max(*gap.start())..=*gap.end()).filter(|it| !it.is_empty());
        let mut rewritten =
            Vec::from_iter(gaps.flat_map(|it| ranges::split(runs, it, range_bytes)));

        let (mut bytes, unmerged) = (0, first_key_of_newer(runs));
        let last = rewritten.iter().position(|keys| {
            bytes += ranges::weigh(runs, keys, LayerRecord::bytes);
            bytes >= tuning.section_bytes() && *keys.end() >= unmerged
        });
        let mut end = Key::MAX;
        if let Some(last) = last.filter(|it| it + 1 < rewritten.len())
            && self.may_fold(input).await
        {
            end = *rewritten[last].end();
            rewritten.truncate(last + 1);
            untouched.retain(|layer| layer.record.last <= end);
        }
        Ok(Section { keys: start..=end, untouched, rewritten })
    }

    /// Unconfirmed runs may have to be ingested again, one after another, so none is merged in part.
    /// Ingest waits for merges, so if the catalog is silent such a merge is made in one piece.
    async fn may_fold(&self, input: &Claimed) -> bool {
        let confirmed = self.confirmed_upto().max(SortedRun::folded_upto(&input.runs));
        self.core.shared.cluster_version() >= ClusterVersion::LARGE_TENANTS
            && (input.complete_upto() <= confirmed || self.publish().await.is_ok())
    }
}

impl Snapshot {
    fn begin_merge(&mut self, span: Span) {
        self.merging.retain(|other| other.upto <= span.after || span.upto <= other.after);
        self.merging.push(span);
        self.merging.sort_unstable_by_key(|it| it.after);
    }

    fn forget_ended_merges(&mut self) {
        self.merging.retain(|span| unmerged(&self.stored, *span).is_some());
    }
}

/// Below this key, only the oldest run has anything.
fn first_key_of_newer(runs: &[Arc<SortedRun>]) -> Key {
    let firsts = runs[1..].iter().filter_map(|run| run.layers.first());
    firsts.map(|layer| layer.record.first).min().unwrap_or(Key::MIN)
}

/// Where an unfinished merge goes on. It takes in the whole of the oldest run's layer there.
fn first_unmerged(runs: &[Arc<SortedRun>]) -> Key {
    let key = first_key_of_newer(runs);
    runs[0].layers_in(key..=key).next().map_or(key, |layer| layer.record.first)
}
