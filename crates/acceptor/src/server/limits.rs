//! What one client can make the server hold.

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::Mutex;
use silt_base::{ComputeId, Error, Result};
use silt_consensus::{Action, BATCH_BYTES};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Counting every request as at least this limits their number too.
const REQUEST_BYTES_MIN: usize = 8 << 10;
/// A compute needs three. The rest is for those that it has given up on and we have not.
const CONNECTIONS_PER_COMPUTE: usize = 16;

/// A limit on bytes in memory.
pub struct Budget {
    left: Arc<Semaphore>,
    total: usize,
}

impl Budget {
    pub fn of(total: usize) -> Self {
        Self { left: Arc::new(Semaphore::new(total)), total }
    }

    pub async fn take(&self, bytes: usize) -> Result<OwnedSemaphorePermit> {
        let taken = self.left.clone().acquire_many_owned(bytes.min(self.total) as u32);
        taken.await.map_err(Error::internal)
    }

    /// For a request that would itself be held in memory while it waited.
    pub fn take_now(&self, bytes: usize) -> Result<OwnedSemaphorePermit> {
        let taken = self.left.clone().try_acquire_many_owned(bytes.min(self.total) as u32);
        taken.map_err(|_| Error::busy("too many of this client's requests are waiting"))
    }
}

/// What a request counts for in a [`Budget`].
pub fn weight(action: &Action) -> usize {
    match action {
        Action::Append { bytes, .. } => bytes.len().max(REQUEST_BYTES_MIN),
        Action::Fetch { .. } => BATCH_BYTES,
        _ => REQUEST_BYTES_MIN,
    }
}

/// How many connections each compute has open.
#[derive(Default)]
pub struct Connections(Mutex<HashMap<ComputeId, usize>>);

/// Counts as a connection until it is dropped.
pub struct Counted<'a>(&'a Connections, ComputeId);

impl Connections {
    pub fn count(&self, compute: ComputeId) -> Result<Counted<'_>> {
        let mut open = self.0.lock();
        let count = open.entry(compute).or_default();
        if *count == CONNECTIONS_PER_COMPUTE {
            return Err(Error::busy(format_args!("compute {compute} has too many connections")));
        }
        *count += 1;
        Ok(Counted(self, compute))
    }
}

impl Drop for Counted<'_> {
    fn drop(&mut self) {
        let mut open = self.0.0.lock();
        if let Some(count @ 2..) = open.remove(&self.1) {
            open.insert(self.1, count - 1);
        }
    }
}
