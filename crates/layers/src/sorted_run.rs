//! A run: all that happened in one stretch of positions, as layers in the order of their keys.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use silt_base::{Key, KeyRange, Lsn};

use crate::format::RunRecord;
use crate::storage::{Home, Layer};

/// Two layers share a key only where its versions did not fit in one, and then both hold its
/// erasures.
///
/// Invariant: `after <= complete_upto <= holds_upto`. The last two differ only in a *folded* run, into
/// which a merge or a cleanup has moved some keys of later runs.
pub struct SortedRun {
    pub after: Lsn,
    /// No later run has anything up to here. So this and the older runs give each key's value there.
    pub complete_upto: Lsn,
    /// It has no version and no erasure beyond this.
    pub holds_upto: Lsn,
    pub layers: Vec<Arc<Layer>>,
    /// The size in storage.
    pub bytes: u64,
    /// Held by the one merge or cleanup that is about to replace this run.
    pub claim: Arc<tokio::sync::Mutex<()>>,
    /// Set when a merge could not read this run, so that merges of newer runs leave it out.
    pub is_damaged: AtomicBool,
}

impl SortedRun {
    /// A run that has nothing of later ones.
    pub fn new(after: Lsn, upto: Lsn, layers: Vec<Arc<Layer>>) -> Arc<Self> {
        Self::with_bounds(after, upto, upto, layers)
    }

    pub fn with_bounds(
        after: Lsn,
        complete_upto: Lsn,
        holds_upto: Lsn,
        layers: Vec<Arc<Layer>>,
    ) -> Arc<Self> {
        assert!([after, complete_upto, holds_upto].is_sorted());
        assert!(layers.iter().all(|layer| layer.record.newest <= holds_upto));
        assert!(layers.is_sorted_by(|left, right| left.record.last <= right.record.first));
        let bytes = layers.iter().map(|layer| layer.record.bytes()).sum();
        let (claim, is_damaged) = Default::default();
        Arc::new(Self { after, complete_upto, holds_upto, layers, bytes, claim, is_damaged })
    }

    /// A run with the same bounds, and only `layer`.
    pub fn with_only(&self, layer: Arc<Layer>) -> Arc<Self> {
        Self::with_bounds(self.after, self.complete_upto, self.holds_upto, vec![layer])
    }

    /// A manifest says only how far any run is folded, so each run that ends earlier may be.
    pub fn from_records(home: Home, records: Vec<RunRecord>, folded_upto: Lsn) -> Vec<Arc<Self>> {
        let from_record = |RunRecord { after, upto, layers }| {
            let newest = layers.iter().map(|layer| layer.newest);
            let holds_upto = newest.fold(upto.max(folded_upto), Lsn::max);
            let layers = layers.into_iter().map(|layer| Layer::stored(home, layer));
            Self::with_bounds(after, upto, holds_upto, layers.collect())
        };
        records.into_iter().map(from_record).collect()
    }

    /// How far any of `runs` is folded, or zero.
    pub fn folded_upto(runs: &[Arc<Self>]) -> Lsn {
        let folded = runs.iter().filter(|run| run.holds_upto > run.complete_upto);
        folded.map(|run| run.holds_upto).max().unwrap_or_default()
    }

    pub fn to_record(&self) -> RunRecord {
        let layers = self.layers.iter().map(|layer| layer.record.clone()).collect();
        RunRecord { after: self.after, upto: self.complete_upto, layers }
    }

    /// The size before compression.
    pub fn raw_bytes(&self) -> u64 {
        self.layers.iter().map(|layer| layer.record.raw_bytes).sum()
    }

    /// The layers that may say something about `key` at `at`, newest first.
    pub fn layers_of(&self, key: Key, at: Lsn) -> impl Iterator<Item = &Arc<Layer>> {
        let begun = |layer: &Arc<Layer>| (layer.record.first, layer.record.resumes_at) <= (key, at);
        let candidates = self.layers[..self.layers.partition_point(begun)].iter().rev();
        candidates.take_while(move |layer| layer.record.last >= key)
    }

    /// The layers that overlap `range`, in order.
    pub fn layers_in(&self, range: KeyRange) -> impl Iterator<Item = &Arc<Layer>> {
        let skipped = self.layers.partition_point(|layer| layer.record.last < *range.start());
        self.layers[skipped..].iter().take_while(move |layer| layer.record.first <= *range.end())
    }
}
