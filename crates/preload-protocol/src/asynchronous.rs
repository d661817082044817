//! How a backend knows whether a fork would have every commit that its reply may show.

use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicU32, AtomicU64};

/// A compute's commits under `synchronous_commit=off`, which sessions see before they are saved.
///
/// Invariant: each one that a session can see is still counted in `under_way`, or ends by `end`.
#[derive(Default)]
#[repr(C)]
pub struct AsynchronousCommits {
    /// Only for the library. Postgres shows a commit to others before it says where that ends.
    under_way: AtomicU32,
    /// From the library.
    end: AtomicU64,
    /// From the host: the greatest `end` of which a quorum has been told.
    announced: AtomicU64,
}

impl AsynchronousCommits {
    /// For a process that has not made its commit record yet.
    pub fn begin(&self) {
        self.under_way.fetch_add(1, SeqCst);
    }

    /// Follows each [`Self::begin`], with the end of the record unless the transaction has aborted.
    pub fn finish(&self, end: Option<u64>) {
        self.end.fetch_max(end.unwrap_or(0), SeqCst);
        self.under_way.fetch_sub(1, SeqCst);
    }

    /// Whether the caller may have seen a commit beyond `saved` of which no quorum has been told. If
    /// so, any round that is asked for from now on tells of it. `wal_end` gives the end of the last record.
    pub fn must_announce(&self, saved: u64, wal_end: impl FnOnce() -> u64) -> bool {
        if self.under_way.load(SeqCst) > 0 {
            self.end.fetch_max(wal_end(), SeqCst);
        }
        self.end() > saved.max(self.announced.load(SeqCst))
    }

    pub fn end(&self) -> u64 {
        self.end.load(SeqCst)
    }

    pub fn note_announced(&self, end: u64) {
        self.announced.fetch_max(end, SeqCst);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_commit_counts_from_before_its_end_is_known_until_it_is_saved_or_announced() {
        let commits = AsynchronousCommits::default();
        let must_announce = |saved| commits.must_announce(saved, || 90);
        assert!(!must_announce(10));
        commits.begin();
        assert!(must_announce(10) && commits.end() == 90);
        commits.finish(Some(100));
        commits.note_announced(90);
        assert!(must_announce(10) && !must_announce(100));
        commits.note_announced(100);
        commits.begin();
        commits.finish(None);
        assert!(!commits.must_announce(10, || 200));
    }
}
