//! Holds writers' Postgres logs for readers, and has a controller save them. No compute waits for it.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use parking_lot::Mutex;
use silt_base::{ComputeId, Error, TenantId, TimelineId};
use silt_wire::Node;
use silt_wire::protocol::compute::{ComputeSpec, ServerLog};
use tokio::time::{sleep, timeout};
use tokio_util::sync::{CancellationToken, DropGuard};
use tokio_util::task::TaskTracker;

use crate::postmaster::LogTail;

const SAVE_INTERVAL: Duration = Duration::from_secs(30);
const SAVE_TIMEOUT: Duration = Duration::from_secs(10);
/// Before each attempt to save an ended compute's log. The first lets a deletion finish, so that a
/// dropped fork costs no upload.
const LAST_SAVE_PAUSES: [Duration; 3] =
    [Duration::from_secs(1), Duration::from_secs(10), Duration::from_secs(60)];
/// With more than this, an ended compute's log gets only one attempt.
const HELD_FOR_RETRY_MAX: usize = 1024;
const CLOSE_TIMEOUT: Duration = Duration::from_secs(2);

pub struct ServerLogs {
    node: Node,
    held: Mutex<HashMap<ComputeId, Held>>,
    savers: TaskTracker,
    closing: CancellationToken,
}

#[derive(Clone)]
struct Held {
    compute: ComputeId,
    tenant: TenantId,
    timeline: TimelineId,
    started_at: SystemTime,
    tail: Arc<LogTail>,
}

impl Held {
    fn copy(&self) -> ServerLog {
        self.tail.copy(self.compute, self.started_at)
    }
}

impl ServerLogs {
    pub fn new(node: Node) -> Arc<Self> {
        let (held, savers, closing) = Default::default();
        Arc::new(Self { node, held, savers, closing })
    }

    /// Drop the guard once the log has its last line.
    pub fn hold(self: &Arc<Self>, spec: &ComputeSpec, tail: Arc<LogTail>) -> DropGuard {
        let (tenant, timeline) = (spec.lineage.tenant, spec.lineage.timeline.id);
        let log = Held { compute: spec.id, tenant, timeline, started_at: SystemTime::now(), tail };
        self.held.lock().insert(spec.id, log.clone());
        let ended = CancellationToken::new();
        self.savers.spawn(self.clone().keep_saved(log, ended.clone()));
        ended.drop_guard()
    }

    pub fn of(&self, timeline: TimelineId) -> Vec<ServerLog> {
        self.held.lock().values().filter(|log| log.timeline == timeline).map(Held::copy).collect()
    }

    /// For a host whose computes have stopped: saves what it can in a moment.
    pub async fn close(&self) {
        self.closing.cancel();
        self.savers.close();
        let _ = timeout(CLOSE_TIMEOUT, self.savers.wait()).await;
    }

    async fn keep_saved(self: Arc<Self>, log: Held, ended: CancellationToken) {
        let mut saved_lines = 0;
        while ended.run_until_cancelled(sleep(SAVE_INTERVAL)).await.is_some() {
            self.save(&log, &mut saved_lines).await;
        }
        for pause in LAST_SAVE_PAUSES {
            self.closing.run_until_cancelled(sleep(pause)).await;
            if self.save(&log, &mut saved_lines).await
                || self.held.lock().len() > HELD_FOR_RETRY_MAX
            {
                break;
            }
        }
        self.held.lock().remove(&log.compute);
    }

    /// Returns whether nothing is left to save.
    async fn save(&self, log: &Held, saved_lines: &mut u64) -> bool {
        let lines = log.tail.lines_worth_saving();
        if lines > *saved_lines {
            let control = self.node.control();
            let save = control.save_server_log(log.tenant, log.timeline, log.copy());
            match timeout(SAVE_TIMEOUT, save).await.map_err(Error::unavailable).flatten() {
                Ok(()) => *saved_lines = lines,
                Err(error) => tracing::info!(%error, timeline = %log.timeline, "cannot save a log"),
            }
        }
        lines == *saved_lines
    }
}
