//! A run: all that happened in one stretch of positions, as layers in the order of their keys.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use silt_base::{Key, KeyRange, Lsn};

use crate::format::RunRecord;
use crate::storage::{Home, Layer};

/// Two layers share a key only where its versions did not fit in one, and then both hold its
/// erasures.
pub struct SortedRun {
    pub after: Lsn,
    pub upto: Lsn,
    pub layers: Vec<Arc<Layer>>,
    /// The size in storage.
    pub bytes: u64,
    /// Held by the one merge or cleanup that is about to replace this run.
    pub claim: Arc<tokio::sync::Mutex<()>>,
    /// Set when a merge could not read this run, so that merges of newer runs leave it out.
    pub is_damaged: AtomicBool,
}

impl SortedRun {
    pub fn new(after: Lsn, upto: Lsn, layers: Vec<Arc<Layer>>) -> Arc<Self> {
        assert!(after <= upto);
        assert!(layers.is_sorted_by(|left, right| left.record.last <= right.record.first));
        let bytes = layers.iter().map(|layer| layer.record.bytes()).sum();
        let (claim, is_damaged) = Default::default();
        Arc::new(Self { after, upto, layers, bytes, claim, is_damaged })
    }

    pub fn from_record(home: Home, record: RunRecord) -> Arc<Self> {
        let layers = record.layers.into_iter().map(|layer| Layer::stored(home, layer));
        Self::new(record.after, record.upto, layers.collect())
    }

    pub fn to_record(&self) -> RunRecord {
        let layers = self.layers.iter().map(|layer| layer.record.clone()).collect();
        RunRecord { after: self.after, upto: self.upto, layers }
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
