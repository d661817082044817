//! Pages that earlier reads on this machine were given, shared by sibling branches.
//!
//! The cache never decides by itself that a page is current. It offers the version that it holds,
//! and the page server, asked as always, leaves the bytes out of its reply if that is the one.

use bytes::Bytes;
use quick_cache::Weighter;
use quick_cache::sync::Cache;
use silt_base::{Key, Lineage, Lsn, TenantId, TimelineId};

const PAGE_BYTES_TYPICAL: u64 = 8 << 10;

/// Invariant: `value` is the key's value at `version`, in every lineage whose log at that position
/// is `writer`'s.
#[derive(Clone)]
pub(crate) struct Held {
    pub version: Lsn,
    pub value: Bytes,
    /// `None` for the tenant's image.
    writer: Option<TimelineId>,
}

#[derive(Clone)]
struct ByBytes;

impl Weighter<(TenantId, Key), Held> for ByBytes {
    fn weight(&self, _: &(TenantId, Key), held: &Held) -> u64 {
        (held.value.len() + size_of::<((TenantId, Key), Held)>()) as u64
    }
}

/// Holds one version of each key: the last that was read.
pub struct PageCache(Cache<(TenantId, Key), Held, ByBytes>);

impl PageCache {
    pub fn new(bytes_max: u64) -> Self {
        Self(Cache::with_weighter((bytes_max / PAGE_BYTES_TYPICAL) as usize, bytes_max, ByBytes))
    }

    /// A version of `key` from the past of `lineage`. Branches reuse positions, so a version that a
    /// sibling wrote must not be offered, whatever its number.
    pub(crate) fn offer(&self, lineage: &Lineage, key: Key) -> Option<Held> {
        self.0
            .get(&(lineage.tenant, key))
            .filter(|held| held.writer == writer_of(lineage, held.version))
    }

    pub(crate) fn keep(&self, lineage: &Lineage, key: Key, version: Lsn, value: Bytes) {
        let held = Held { version, value, writer: writer_of(lineage, version) };
        self.0.insert((lineage.tenant, key), held);
    }
}

fn writer_of(lineage: &Lineage, version: Lsn) -> Option<TimelineId> {
    lineage.writer_before(version).map(|timeline| timeline.id)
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

    #[test]
    fn a_version_is_offered_only_to_lineages_that_share_its_writer() {
        let cache = PageCache::new(1 << 20);
        let is_offered_to = |lineage| cache.offer(&lineage, Key::MIN).is_some();

        cache.keep(&fork(1, 50), Key::MIN, Lsn(40), "the parent's".into());
        assert_eq!([fork(2, 90), fork(2, 40), fork(2, 39)].map(is_offered_to), [true, true, false]);
        assert!(!is_offered_to(Lineage { tenant: TenantId(2), ..fork(1, 50) }));

        cache.keep(&fork(1, 50), Key::MIN, Lsn(60), "a fork's own".into());
        assert_eq!(
            [fork(1, 50), fork(2, 50), fork(2, 90)].map(is_offered_to),
            [true, false, false]
        );
    }
}
