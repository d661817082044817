//! What this crate asks of storage.

use bytes::Bytes;
use silt_base::{Key, KeyRange, Lsn, Result};

/// One timeline's keys, as of any position that is ingested and kept.
pub trait Store: Sync {
    fn get(&self, key: Key, at: Lsn) -> impl Future<Output = Result<Option<Bytes>>> + Send;

    /// The values of `keys`, in order.
    fn get_many(
        &self,
        keys: &[Key],
        at: Lsn,
    ) -> impl Future<Output = Result<Vec<Option<Bytes>>>> + Send {
        futures::future::try_join_all(keys.iter().map(|key| self.get(*key, at)))
    }

    /// The first `limit` present keys of `range`, ascending; fewer only if there are no more.
    ///
    /// Only ingest scans striped keys, and it wants just those of its own shard.
    fn scan(
        &self,
        range: KeyRange,
        at: Lsn,
        limit: usize,
    ) -> impl Future<Output = Result<Vec<(Key, Bytes)>>> + Send;
}

/// Every present key of `range`, for ranges whose values are small.
pub(crate) async fn scan_all(
    store: &impl Store,
    mut range: KeyRange,
    at: Lsn,
) -> Result<Vec<(Key, Bytes)>> {
    const KEYS_PER_SCAN: usize = 4096;
    let mut found = Vec::new();
    loop {
        let batch = store.scan(range.clone(), at, KEYS_PER_SCAN).await?;
        let rest = remainder(&range, &batch, KEYS_PER_SCAN);
        found.extend(batch);
        match rest {
            Some(rest) => range = rest,
            None => return Ok(found),
        }
    }
}

/// What is left to scan of `range`, after a scan for `limit` keys found `batch`.
pub(crate) fn remainder(
    range: &KeyRange,
    batch: &[(Key, Bytes)],
    limit: usize,
) -> Option<KeyRange> {
    let (last, _) = batch.last().filter(|_| batch.len() >= limit)?;
    // No key has the last block number, which Postgres reserves.
    let next = Key { block: last.block.checked_add(1)?, ..*last };
    (next <= *range.end()).then(|| next..=*range.end())
}
