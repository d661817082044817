//! Limits each compute's connections, since every one can pin answers that are never read.

use std::collections::{HashMap, VecDeque};

use parking_lot::Mutex;
use silt_base::ComputeId;
use silt_wire::Principal;
use silt_wire::protocol::pages::CONNECTIONS_PER_CLIENT;
use tokio_util::sync::CancellationToken;

/// Half of them allow for those that it has left without our knowing yet.
const CONNECTIONS_PER_COMPUTE: usize = 2 * CONNECTIONS_PER_CLIENT;

/// Each compute's open connections, the oldest first. Cancelling one closes it.
#[derive(Default)]
pub(crate) struct Connections(Mutex<HashMap<ComputeId, VecDeque<CancellationToken>>>);

impl Connections {
    /// Runs `serve` until it ends or newer connections displace it. The oldest gives way, so those
    /// that a network failure left half open never lock a compute out.
    pub async fn admit(&self, caller: &Principal, serve: impl Future<Output = ()>) {
        let Principal::Compute { id, .. } = *caller else { return serve.await };
        let connection = self.enter(id);
        connection.run_until_cancelled(serve).await;
        connection.cancel();
        self.forget_closed(id);
    }

    fn enter(&self, compute: ComputeId) -> CancellationToken {
        let (mut all, connection) = (self.0.lock(), CancellationToken::new());
        let open = all.entry(compute).or_default();
        open.push_back(connection.clone());
        let excess = open.len().saturating_sub(CONNECTIONS_PER_COMPUTE);
        open.drain(..excess).for_each(|oldest| oldest.cancel());
        connection
    }

    fn forget_closed(&self, compute: ComputeId) {
        let mut all = self.0.lock();
        let Some(open) = all.get_mut(&compute) else { return };
        open.retain(|connection| !connection.is_cancelled());
        if open.is_empty() {
            all.remove(&compute);
        }
    }
}
