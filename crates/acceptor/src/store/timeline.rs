//! One timeline, as the tables and the index both keep it.

use serde::{Deserialize, Serialize};
use silt_base::Lsn;
use silt_consensus::Acceptor;

use super::extents::Extents;

/// All that is stored of one timeline. `extents` cover exactly `acceptor.held()`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Timeline {
    pub acceptor: Acceptor,
    pub extents: Extents,
    /// Log below this may be in object storage. Zero if none is.
    pub offloaded: Lsn,
}

impl Timeline {
    /// Whether someone must still see to its log. Such a timeline stays in memory.
    pub fn is_holding(&self) -> bool {
        !self.extents.is_empty() || self.offloaded > Lsn::ZERO
    }

    pub fn usage(&self) -> Usage {
        let (held, committed) = (self.acceptor.held(), self.acceptor.committed());
        Usage { held: held.end.since(held.start), uncommitted: held.end.since(committed.end) }
    }
}

/// Bytes of log, of one timeline or of all of a tenant's.
#[derive(Clone, Copy, Default)]
pub struct Usage {
    pub held: u64,
    pub uncommitted: u64,
}

impl Usage {
    /// Accounts for one timeline's change from `before` to `after`.
    pub fn replace(&mut self, before: Self, after: Self) {
        self.held = self.held + after.held - before.held;
        self.uncommitted = self.uncommitted + after.uncommitted - before.uncommitted;
    }
}
