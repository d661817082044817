//! When the WAL was where, as backends have noted before they take exclusive locks.
//!
//! A lock's record has no time, and may reach the host only with its transaction's commit.

use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicI64, AtomicU64};

/// More statements with WAL than Postgres runs between two writes of it, as a rule.
const STAMPS: usize = 1024;

#[repr(C)]
pub struct WalStamps {
    count: AtomicU64,
    ring: [Stamp; STAMPS],
}

#[derive(Default)]
#[repr(C)]
struct Stamp {
    /// Zero while it is unused or being written.
    lsn: AtomicU64,
    time: AtomicI64,
}

impl WalStamps {
    /// For a backend: at `time`, the next record was to begin at `lsn` or before.
    pub fn note(&self, time: i64, lsn: u64) {
        // Statements that write nothing come in any number, and must not push out a lock's stamp.
        let last = &self.ring[self.count.load(SeqCst).wrapping_sub(1) as usize % STAMPS];
        if last.lsn.load(SeqCst) == lsn {
            last.time.fetch_max(time, SeqCst);
            return;
        }
        let stamp = &self.ring[self.count.fetch_add(1, SeqCst) as usize % STAMPS];
        stamp.lsn.store(0, SeqCst);
        stamp.time.store(time, SeqCst);
        stamp.lsn.store(lsn, SeqCst);
    }

    /// For the host: the latest time at which the record at `lsn` was not written yet. If later
    /// stamps have replaced that one, it is the earliest of those.
    pub fn time_before(&self, lsn: u64) -> Option<i64> {
        let used = &self.ring[..self.count.load(SeqCst).min(STAMPS as u64) as usize];
        let stamps = used.iter().filter_map(|stamp| {
            let (at, time) = (stamp.lsn.load(SeqCst), stamp.time.load(SeqCst));
            (at != 0 && at == stamp.lsn.load(SeqCst)).then_some((at, time))
        });
        let before = stamps.clone().filter(|it| it.0 <= lsn).map(|it| it.1).max();
        before.or_else(|| stamps.map(|it| it.1).min())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_record_gets_the_last_stamp_before_it_or_else_the_oldest() {
        let ring = std::array::from_fn(|_| Stamp::default());
        let stamps = WalStamps { count: 0.into(), ring };
        assert_eq!(stamps.time_before(100), None);
        [(1, 100), (2, 100), (3, 200)].into_iter().for_each(|(time, lsn)| stamps.note(time, lsn));
        assert_eq!([100, 199, 200].map(|lsn| stamps.time_before(lsn)), [2, 2, 3].map(Some));
        (0..STAMPS as u64).for_each(|it| stamps.note(10 + it as i64, 300 + it));
        assert_eq!(stamps.time_before(100), Some(10));
    }

    #[test]
    fn statements_without_wal_replace_no_stamp() {
        let ring = std::array::from_fn(|_| Stamp::default());
        let stamps = WalStamps { count: 0.into(), ring };
        stamps.note(1, 100);
        (10..=5000).for_each(|time| stamps.note(time, 200));
        assert_eq!([100, 200].map(|lsn| stamps.time_before(lsn)), [1, 5000].map(Some));
    }
}
