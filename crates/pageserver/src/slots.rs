//! What a page server does for logical replication slots: it says which WAL they need kept, and reads
//! that back for compute hosts, which have no access to object storage.

use bytes::Bytes;
use silt_base::{Error, Key, KeyRange, Lsn, Result};
use silt_layers::Timeline;
use silt_postgres::directory::wal_needed_by_slots;
use tokio::sync::Semaphore;

use crate::open_timelines::Resident;

/// Each holds one of the archive's objects in memory. A host asks for two at a time for one compute.
const READS_AT_ONCE: usize = 16;

pub(crate) struct WalReads(Semaphore);

impl Default for WalReads {
    fn default() -> Self {
        Self(Semaphore::new(READS_AT_ONCE))
    }
}

impl WalReads {
    /// The answer is empty if no acceptor has shown in time that WAL beyond `from` is committed.
    pub async fn read(&self, resident: &Resident, from: Lsn) -> Result<Bytes> {
        if from < resident.layers.start() {
            return Err(Error::not_kept(format_args!("the timeline began after {from}")));
        }
        let _turn = self.0.acquire().await;
        resident.feed.wal_reader(from).read(from + 1).await
    }
}

/// The first WAL that a slot may read once the timeline has reached `uploaded`.
///
/// An upload must succeed even if the slots cannot be read. All WAL is then kept until the next one.
pub(crate) async fn wal_needed_from(layers: &Timeline, uploaded: Lsn) -> Option<Lsn> {
    let start = layers.start();
    if layers.name().shard.number != 0 || uploaded <= start {
        return None;
    }
    wal_needed_by_slots(&Layers(layers), start, uploaded).await.unwrap_or_else(|error| {
        tracing::warn!(timeline = %layers.name().timeline, %error, "cannot read replication slots");
        Some(start)
    })
}

struct Layers<'a>(&'a Timeline);

impl silt_postgres::Store for Layers<'_> {
    async fn get(&self, key: Key, at: Lsn) -> Result<Option<Bytes>> {
        Ok(self.0.get(key, at).await?.value)
    }

    async fn scan(&self, range: KeyRange, at: Lsn, limit: usize) -> Result<Vec<(Key, Bytes)>> {
        self.0.scan(range, at, limit).await
    }
}
