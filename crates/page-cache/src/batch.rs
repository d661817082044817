//! One request for pages that Postgres has not asked for.
//!
//! Over a network they come compressed. Most have changed in a row or two since they were cached, so
//! each is compressed against that version.

use silt_base::{Key, Lsn, Result};
use silt_page_client::{Page, PageClient, decompress};
use silt_preload_protocol::{CacheEntry, PAGE_BYTES};

use crate::metrics::METRICS;
use crate::page::Fetched;
use crate::timeline::TimelineCache;

/// How many pages one request asks for: 512 KiB.
pub const PAGES_PER_BATCH: usize = 64;
/// A version that held within this much WAL is likely to be in a page server's memory.
const EARLIER_WITHIN_BYTES: u64 = 256 << 20;

/// Pages as they arrived, each with the entry of the version that it may be compressed against.
pub struct Batch {
    pages: Vec<(Page, Option<CacheEntry>)>,
    is_compressed: bool,
}

impl Batch {
    /// Reads `keys` at `lsn`. `cache_of` gives the cache that answers for a key.
    pub async fn fetch<'a>(
        client: &PageClient,
        (keys, lsn): (&[Key], Lsn),
        is_compressed: bool,
        cache_of: impl Fn(Key) -> &'a TimelineCache,
    ) -> Result<Self> {
        let is_recent = |it: &CacheEntry| lsn.since(Lsn(it.until)) < EARLIER_WITHIN_BYTES;
        let earlier = |key: &Key| cache_of(*key).last_before(*key, lsn).filter(is_recent);
        let earlier = Vec::from_iter(keys.iter().map(|key| earlier(key).filter(|_| is_compressed)));
        let known =
            keys.iter().zip(&earlier).filter_map(|(key, it)| Some((*key, Lsn((*it)?.until))));
        let client = match is_compressed {
            true => client.compressing(known.collect()),
            false => client.in_background(),
        };
        let pages = client.read(keys, lsn).await?;
        METRICS.pages_filled.inc_by(pages.len() as u64);
        METRICS
            .bytes_filled
            .inc_by(pages.iter().flat_map(|it| &it.value).map(|it| it.len() as u64).sum());
        Ok(Self { pages: pages.into_iter().zip(earlier).collect(), is_compressed })
    }

    /// It may wait for the disk. A page whose earlier version has been evicted is left out.
    pub fn unpack<'a>(self, cache_of: impl Fn(Key) -> &'a TimelineCache) -> Vec<Fetched> {
        let unpack = |(mut page, earlier): (Page, Option<CacheEntry>)| {
            if let Some(value) = page.value.as_mut().filter(|_| self.is_compressed) {
                let earlier = earlier.and_then(|entry| cache_of(page.key).read_entry(entry));
                *value = decompress(value, &earlier.unwrap_or_default(), PAGE_BYTES)?;
            }
            Fetched::new(page).ok()
        };
        self.pages.into_iter().filter_map(unpack).collect()
    }
}
