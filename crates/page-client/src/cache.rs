//! Pages that earlier reads on this machine were given, shared by sibling branches.
//!
//! The cache never decides by itself that a page is current. It offers the version that it holds,
//! and the page server, asked as always, leaves the bytes out of its reply if that is the one.

use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use quick_cache::Weighter;
use quick_cache::sync::Cache;
use silt_base::{Held, Key, Lineage, Lsn, TenantId, TimelineId};

const PAGE_BYTES_TYPICAL: u64 = 8 << 10;

/// A position in the log of one timeline. Branches reuse positions, so a number alone names none.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Point {
    /// `None` for the tenant's image.
    writer: Option<TimelineId>,
    position: Lsn,
}

impl Point {
    pub fn of(lineage: &Lineage, position: Lsn) -> Self {
        Self { writer: lineage.writer_before(position).map(|timeline| timeline.id), position }
    }

    fn is_in(self, lineage: &Lineage) -> bool {
        self == Self::of(lineage, self.position)
    }

    /// How far the log that leads here is also that of `lineage`, if that has the same writer.
    fn shared_with(self, lineage: &Lineage) -> Option<Lsn> {
        let mut position = self.position;
        for timeline in lineage.chain() {
            if Some(timeline.id) == self.writer {
                return Some(position);
            }
            position = position.min(timeline.start);
        }
        None
    }
}

/// Invariant: `value` is the key's value from `written` on, along the log that leads to `seen`.
pub(crate) struct CachedPage {
    pub value: Bytes,
    written: Point,
    /// Where a page server last named this version.
    seen: Mutex<Point>,
}

impl CachedPage {
    pub fn version(&self) -> Lsn {
        self.written.position
    }

    /// What to tell a page server, for a lineage to which this page was offered.
    pub fn held(&self, lineage: &Lineage) -> Held {
        let (version, seen) = (self.version(), *self.seen.lock());
        Held { version, through: seen.shared_with(lineage).unwrap_or(version).max(version) }
    }

    /// Notes that a read at `point` has named this version.
    pub fn confirm(&self, point: Point) {
        let mut seen = self.seen.lock();
        if seen.writer != point.writer || seen.position < point.position {
            *seen = point;
        }
    }
}

#[derive(Clone)]
struct ByBytes;

impl Weighter<(TenantId, Key), Arc<CachedPage>> for ByBytes {
    fn weight(&self, _: &(TenantId, Key), page: &Arc<CachedPage>) -> u64 {
        (page.value.len() + size_of::<((TenantId, Key), CachedPage)>()) as u64
    }
}

/// Holds one version of each key: the last that was read.
pub struct PageCache(Cache<(TenantId, Key), Arc<CachedPage>, ByBytes>);

impl PageCache {
    pub fn new(bytes_max: u64) -> Self {
        Self(Cache::with_weighter((bytes_max / PAGE_BYTES_TYPICAL) as usize, bytes_max, ByBytes))
    }

    /// A version of `key` from the past of `lineage`. One that a sibling wrote must not be offered,
    /// whatever its number.
    pub(crate) fn offer(&self, lineage: &Lineage, key: Key) -> Option<Arc<CachedPage>> {
        self.0.get(&(lineage.tenant, key)).filter(|page| page.written.is_in(lineage))
    }

    /// Takes what a read at `seen` has found.
    pub(crate) fn keep(
        &self,
        lineage: &Lineage,
        key: Key,
        version: Lsn,
        value: Bytes,
        seen: Point,
    ) {
        let page = CachedPage { value, written: Point::of(lineage, version), seen: seen.into() };
        self.0.insert((lineage.tenant, key), Arc::new(page));
    }
}

#[cfg(test)]
mod tests {
    use silt_base::{ImageId, TimelineSpec};

    use super::*;

    /// Timeline `id`, forked at `start` from timeline zero, which starts at 10.
    fn fork(id: u128, start: u64) -> Lineage {
        let spec =
            |id, start| TimelineSpec { id: TimelineId(id), start: Lsn(start), membership: None };
        let (timeline, ancestors) = (spec(id, start), vec![spec(0, 10)]);
        Lineage { tenant: TenantId(1), shard_count: 1, timeline, ancestors, image: ImageId(1) }
    }

    fn read(cache: &PageCache, lineage: &Lineage, version: u64, at: u64) {
        cache.keep(lineage, Key::MIN, Lsn(version), Bytes::new(), Point::of(lineage, Lsn(at)));
    }

    #[test]
    fn a_page_is_vouched_for_only_along_log_that_the_reader_shares() {
        let cache = PageCache::new(1 << 20);
        let through = |lineage| cache.offer(&lineage, Key::MIN).unwrap().held(&lineage).through.0;

        read(&cache, &fork(1, 50), 20, 50);
        assert_eq!([fork(2, 90), fork(2, 30), fork(1, 50)].map(through), [50, 30, 50]);

        read(&cache, &fork(1, 50), 20, 70);
        assert_eq!([fork(2, 90), fork(2, 30), fork(1, 50)].map(through), [20, 20, 70]);
    }

    #[test]
    fn a_version_is_offered_only_to_lineages_that_share_its_writer() {
        let cache = PageCache::new(1 << 20);
        let is_offered_to = |lineage| cache.offer(&lineage, Key::MIN).is_some();

        read(&cache, &fork(1, 50), 40, 50);
        assert_eq!([fork(2, 90), fork(2, 40), fork(2, 39)].map(is_offered_to), [true, true, false]);
        assert!(!is_offered_to(Lineage { tenant: TenantId(2), ..fork(1, 50) }));

        read(&cache, &fork(1, 50), 60, 70);
        assert_eq!(
            [fork(1, 50), fork(2, 50), fork(2, 90)].map(is_offered_to),
            [true, false, false]
        );
    }
}
