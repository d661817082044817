//! Which computes a host runs, and why the most recent others ended.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;

use silt_base::{ComputeId, Error, Result, TimelineId};
use silt_wire::protocol::compute::host_is_stopping;
use tokio::sync::SetOnce;
use tokio_util::sync::CancellationToken;

use crate::compute::{Compute, StartProgress};
use crate::session::over;
use crate::standing::Standing;
use crate::termination::Termination;

/// An id must be remembered for longer than a call to start it can be under way.
const ENDINGS_REMEMBERED: usize = 8192;

/// One compute, from the request to start it until nothing of it is left.
#[derive(Default)]
pub struct Entry {
    /// `None` if it is read-only.
    pub writes: Option<TimelineId>,
    pub standing: Arc<Standing>,
    pub closing: Termination,
    /// Cancelled if the compute is to stop without saving what is unsaved.
    pub killed: CancellationToken,
    pub progress: StartProgress,
    /// Whether its end has kept its unlogged data. Set before it is silenced.
    pub kept: SetOnce<Result<()>>,
    start: SetOnce<Result<Arc<Compute>>>,
    /// Cancelled once it can neither answer a client nor write WAL. Its processes may still be there.
    pub silenced: CancellationToken,
}

impl Entry {
    pub fn announce(&self, start: Result<Arc<Compute>>) {
        let _ = self.start.set(start);
    }

    pub async fn started(&self) -> Result<Arc<Compute>> {
        self.start.wait().await.clone()
    }

    /// `None` while it is starting.
    pub fn compute(&self) -> Option<&Arc<Compute>> {
        self.start.get()?.as_ref().ok()
    }

    pub fn dismiss(&self, reason: Error, kill: bool) {
        if kill {
            self.killed.cancel();
        }
        self.closing.end(reason);
    }

    pub async fn stop(&self, reason: Error, kill: bool) {
        self.dismiss(reason, kill);
        self.silenced.cancelled().await;
    }
}

struct Ending {
    reason: Error,
    /// As [`Entry::kept`].
    has_kept: Option<bool>,
}

/// Invariant: an id is in `entries` or in `endings`, never in both, and never goes back.
#[derive(Default)]
pub struct Roster {
    pub entries: HashMap<ComputeId, Arc<Entry>>,
    endings: HashMap<ComputeId, Ending>,
    /// The keys of `endings`, oldest first.
    ending_order: VecDeque<ComputeId>,
    /// Ended since the last report that a controller took.
    pub unreported: VecDeque<ComputeId>,
    is_closed: bool,
}

impl Roster {
    /// The entry for `id`, and whether it is new.
    pub fn enrol(
        &mut self,
        id: ComputeId,
        writes: Option<TimelineId>,
    ) -> Result<(Arc<Entry>, bool)> {
        match self.find(id) {
            Ok(entry) => Ok((entry, false)),
            Err(over) if self.endings.contains_key(&id) => Err(over),
            Err(_) if self.is_closed => Err(host_is_stopping()),
            Err(_) => {
                let entry = Arc::new(Entry { writes, ..Entry::default() });
                self.entries.insert(id, entry.clone());
                Ok((entry, true))
            }
        }
    }

    pub fn find(&self, id: ComputeId) -> Result<Arc<Entry>> {
        let unknown = || Error::not_found("its host does not know it");
        let ending = || over(self.endings.get(&id).map_or_else(unknown, |it| it.reason.clone()));
        self.entries.get(&id).cloned().ok_or_else(ending)
    }

    /// A stop can overtake its start, so an unknown id is barred from starting later.
    pub fn find_or_bar(&mut self, id: ComputeId, reason: &Error) -> Option<Arc<Entry>> {
        let entry = self.entries.get(&id).cloned();
        if entry.is_none() && !self.endings.contains_key(&id) {
            self.retire(id, reason.clone());
        }
        entry
    }

    /// Whether the compute's end has kept its unlogged data, if that is known.
    pub fn has_kept(&self, id: ComputeId) -> Option<bool> {
        match self.entries.get(&id) {
            Some(entry) => entry.kept.get().map(Result::is_ok),
            None => self.endings.get(&id)?.has_kept,
        }
    }

    pub fn retire(&mut self, id: ComputeId, reason: Error) {
        let has_kept = self.has_kept(id);
        if let Some(entry) = self.entries.remove(&id) {
            entry.silenced.cancel();
        }
        if self.ending_order.len() == ENDINGS_REMEMBERED
            && let Some(oldest) = self.ending_order.pop_front()
        {
            self.endings.remove(&oldest);
        }
        self.ending_order.push_back(id);
        self.endings.insert(id, Ending { reason, has_kept });
        self.unreported.truncate(ENDINGS_REMEMBERED - 1);
        self.unreported.push_back(id);
    }

    pub fn running(&self) -> Vec<Arc<Compute>> {
        self.entries.values().filter_map(|entry| entry.compute().cloned()).collect()
    }

    /// Refuses new computes, and returns those that are left.
    pub fn close(&mut self) -> Vec<Arc<Entry>> {
        self.is_closed = true;
        self.entries.values().cloned().collect()
    }
}
