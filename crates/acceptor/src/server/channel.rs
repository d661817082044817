//! A writer's own connection: the path of every commit.

use std::sync::Arc;

use silt_base::{Error, Result};
use silt_consensus::{Action, BATCH_BYTES, Reply};
use silt_wire::protocol::log::Envelope;
use silt_wire::{Incoming, channel};
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::{Server, access, begin, complete, running};
use crate::engine::LIGHT_BYTES_MAX;
use crate::store::Answer;

/// A connection is not read while it has this much waiting for the disk, or unsent.
const CONNECTION_BYTES_MAX: usize = 8 << 20;
/// The most that large requests of all connections may have waiting. Small ones are not held up.
const BULK_BYTES_MAX: usize = 256 << 20;
/// Counting every request as at least this limits their number too.
const REQUEST_BYTES_MIN: usize = 8 << 10;

/// A limit on bytes in memory.
pub struct Budget {
    left: Arc<Semaphore>,
    total: usize,
}

impl Default for Budget {
    fn default() -> Self {
        Self::of(BULK_BYTES_MAX)
    }
}

impl Budget {
    fn of(total: usize) -> Self {
        Self { left: Arc::new(Semaphore::new(total)), total }
    }

    async fn take(&self, bytes: usize) -> Result<OwnedSemaphorePermit> {
        let taken = self.left.clone().acquire_many_owned(bytes.min(self.total) as u32);
        taken.await.map_err(Error::internal)
    }
}

pub async fn serve(incoming: Incoming, server: &Server) -> Result<()> {
    let engine = running(&server.trusted).await?;
    let (replies, mut requests) = channel::<Reply, Envelope>(incoming.stream);
    let (budget, runtime) = (Budget::of(CONNECTION_BYTES_MAX), Handle::current());
    let serving = async {
        loop {
            replies.queue_below(CONNECTION_BYTES_MAX).await;
            let envelope = requests.receive().await?;
            access::check_step(&incoming.principal, &envelope)?;
            let bytes = weight(&envelope.request.action);
            let own = budget.take(bytes).await?;
            let shared =
                server.budget.take(if bytes > LIGHT_BYTES_MAX { bytes } else { 0 }).await?;

            // The writer repeats a request that has no reply, so failures need no message.
            let (replies, reader, runtime) = (replies.clone(), engine.clone(), runtime.clone());
            begin(&engine, envelope, move |answer| match (answer, (own, shared)) {
                (Ok(Answer { reply: Some(reply), fetched: None }), _) => drop(replies.send(&reply)),
                (Ok(answer @ Answer { fetched: Some(_), .. }), permits) => {
                    drop(runtime.spawn(async move {
                        if let Ok(Some(reply)) = complete(&reader, answer).await {
                            replies.send(&reply).ok();
                        }
                        drop(permits);
                    }))
                }
                _ => {}
            });
        }
    };
    let ended = engine.halted.run_until_cancelled(serving).await;
    replies.close();
    ended.unwrap_or(Ok(()))
}

fn weight(action: &Action) -> usize {
    match action {
        Action::Append { bytes, .. } => bytes.len().max(REQUEST_BYTES_MIN),
        Action::Fetch { .. } => BATCH_BYTES,
        _ => REQUEST_BYTES_MIN,
    }
}
