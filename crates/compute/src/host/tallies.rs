//! Holds the tallies of forks' writers that have ended, until a controller has saved them.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use silt_base::{ComputeId, Error, TenantId, TimelineId};
use silt_wire::Node;
use silt_wire::protocol::reports::WriterTally;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

const SAVE_TIMEOUT: Duration = Duration::from_secs(10);
/// Before each attempt. A writer that may have ended because its fork was deleted skips the first, so
/// that the host is told to forget the fork before then, and a run costs no request.
const SAVE_PAUSES: [Duration; 4] =
    [Duration::ZERO, Duration::from_secs(60), Duration::from_secs(60), Duration::from_secs(600)];
const HELD_BYTES_MAX: usize = 256 << 20;
/// What holding a tally takes, besides its encoded form.
const OVERHEAD_BYTES: usize = 4 << 10;
const CLOSE_TIMEOUT: Duration = Duration::from_secs(2);

pub struct Tallies {
    node: Node,
    held: Mutex<Held>,
    savers: TaskTracker,
    closing: CancellationToken,
}

/// Invariant: `bytes` is the sum of the tallies' costs, and at most [`HELD_BYTES_MAX`].
#[derive(Default)]
struct Held {
    by_timeline: HashMap<TimelineId, Vec<WriterTally>>,
    bytes: usize,
}

fn cost(tally: &WriterTally) -> usize {
    tally.tally.len() + OVERHEAD_BYTES
}

impl Held {
    fn remove(&mut self, timeline: TimelineId, is_meant: impl Fn(&WriterTally) -> bool) {
        let mut own = self.by_timeline.remove(&timeline).unwrap_or_default();
        self.bytes -= own.extract_if(.., |it| is_meant(it)).map(|it| cost(&it)).sum::<usize>();
        self.by_timeline.extend((!own.is_empty()).then_some((timeline, own)));
    }
}

impl Tallies {
    pub fn new(node: Node) -> Arc<Self> {
        let (held, savers, closing) = Default::default();
        Arc::new(Self { node, held, savers, closing })
    }

    pub fn hold(
        self: &Arc<Self>,
        (tenant, timeline): (TenantId, TimelineId),
        tally: WriterTally,
        may_be_deleted: bool,
    ) {
        let (mut held, compute) = (self.held.lock(), tally.compute);
        if held.bytes + cost(&tally) > HELD_BYTES_MAX {
            return tracing::warn!(%timeline, "too many tallies are unsaved, so one is dropped");
        }
        held.bytes += cost(&tally);
        held.by_timeline.entry(timeline).or_default().push(tally);
        self.savers.spawn(self.clone().save(tenant, timeline, compute, may_be_deleted));
    }

    pub fn of(&self, timeline: TimelineId) -> Vec<WriterTally> {
        self.held.lock().by_timeline.get(&timeline).cloned().unwrap_or_default()
    }

    pub fn forget(&self, timeline: TimelineId) {
        self.held.lock().remove(timeline, |_| true);
    }

    /// For a host whose computes have stopped: saves what it can in a moment.
    pub async fn close(&self) {
        self.closing.cancel();
        self.savers.close();
        let _ = timeout(CLOSE_TIMEOUT, self.savers.wait()).await;
    }

    async fn save(
        self: Arc<Self>,
        tenant: TenantId,
        timeline: TimelineId,
        compute: ComputeId,
        may_be_deleted: bool,
    ) {
        for pause in SAVE_PAUSES.into_iter().skip(may_be_deleted.into()) {
            self.closing.run_until_cancelled(sleep(pause)).await;
            let Some(tally) = self.of(timeline).into_iter().find(|it| it.compute == compute) else {
                return;
            };
            let control = self.node.control();
            let save = timeout(SAVE_TIMEOUT, control.save_tally(tenant, timeline, tally));
            match save.await.map_err(Error::unavailable).flatten() {
                Ok(()) => break,
                Err(error) => tracing::info!(%error, %timeline, "cannot save a tally"),
            }
        }
        self.held.lock().remove(timeline, |it| it.compute == compute);
    }
}
