//! Bounds the log that has been fetched and not yet ingested.
//!
//! Room is taken before log is asked for, and acceptors send no more than there is room for. So
//! any number of timelines can wait for their turn, and hold nothing while they do.

use std::sync::Arc;

use bytes::Bytes;
use silt_base::{Error, Lsn, Result};
use silt_log_client::Reader;
use tokio::sync::{Semaphore, SemaphorePermit};

/// Enough for the largest record. A longer run takes all of it.
const TENANT_BYTES: usize = 48 << 20;
/// Two tenants at their limit leave room for others' batches. Decoding makes a second copy.
const SERVER_BYTES: usize = 128 << 20;
/// This much needs no room, so a timeline that is level never waits for one that is behind.
const FREE_BYTES: usize = 64 << 10;

/// The room of the whole server.
pub(crate) struct IngestBudget(Arc<Semaphore>);

/// One tenant's part of the [`IngestBudget`].
pub(crate) struct Share {
    own: Semaphore,
    server: Arc<Semaphore>,
}

/// Its room is given back when it is dropped.
pub(super) struct Fetched<'a> {
    pub log: Bytes,
    _room: Option<[SemaphorePermit<'a>; 2]>,
}

impl Default for IngestBudget {
    fn default() -> Self {
        Self(Arc::new(Semaphore::new(SERVER_BYTES)))
    }
}

impl IngestBudget {
    pub fn bytes_taken(&self) -> u64 {
        (SERVER_BYTES - self.0.available_permits()) as u64
    }

    pub fn share(&self) -> Share {
        Share { own: Semaphore::new(TENANT_BYTES), server: Arc::clone(&self.0) }
    }
}

impl Share {
    /// Like [`Reader::read`], once there is room.
    pub(super) async fn fetch(&self, reader: &mut Reader, wanted: Lsn) -> Result<Fetched<'_>> {
        loop {
            let bytes = reader.bytes_expected().max(FREE_BYTES);
            let _room = self.take(bytes).await?;
            reader.limit_reads(bytes);
            let log = reader.read(wanted).await?;
            if !reader.has_hit_limit() {
                return Ok(Fetched { log, _room });
            }
        }
    }

    /// A tenant queues for its own share first, so only that much of it stands in others' way.
    async fn take(&self, bytes: usize) -> Result<Option<[SemaphorePermit<'_>; 2]>> {
        if bytes <= FREE_BYTES {
            return Ok(None);
        }
        let bytes = bytes.min(TENANT_BYTES) as u32;
        let own = self.own.acquire_many(bytes).await.map_err(Error::internal)?;
        Ok(Some([own, self.server.acquire_many(bytes).await.map_err(Error::internal)?]))
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use futures::future::join_all;

    use super::*;

    #[tokio::test]
    async fn a_tenants_queue_holds_up_no_other_and_all_tenants_stay_within_the_room() {
        let room = IngestBudget::default();
        let [greedy, second, third, fourth] = [(); 4].map(|()| room.share());
        let mut queue = Box::pin(join_all((0..20).map(|_| greedy.take(TENANT_BYTES))));
        assert!((&mut queue).now_or_never().is_none());

        let held = [(&second, TENANT_BYTES), (&third, SERVER_BYTES - 2 * TENANT_BYTES)]
            .map(|(share, bytes)| share.take(bytes).now_or_never().unwrap());
        assert!(fourth.take(FREE_BYTES + 1).now_or_never().is_none());
        assert!(greedy.take(FREE_BYTES).now_or_never().is_some());
        drop(held);
        assert!(fourth.take(TENANT_BYTES).now_or_never().is_some());
    }
}
