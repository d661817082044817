//! Carries a [`Recovery`] over an orderly reboot, so that the next start need not hear its peers.
//!
//! After its last reply, an acceptor gives the catalog its disk's sequence as a *ticket*, and stores
//! that and its `Recovery` on the disk. The catalog lets one start spend it. Any copy of the disk that
//! has the ticket is as good as the original, for as long as none of them has counted since.
//!
//! So a start that has a ticket counts only after the catalog has answered, whatever its peers say.

use serde::{Deserialize, Serialize};

use super::{Epoch, Recovery};
use crate::Uptimes;

/// A ticket that may still be valid in the catalog.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Ticket {
    pub number: u64,
    /// Whether something other than the ticket shows the disk to be current.
    pub(super) is_disk_proven: bool,
}

impl<K: Ord + Copy> Recovery<K> {
    /// At an orderly stop, once the catalog has `number`.
    pub fn hold_ticket(&mut self, number: u64) {
        assert!(self.ticket.is_none(), "a new ticket would vouch for a disk that is not proven");
        // Within one epoch, peers take a machine that has lost its uptime for a resumed snapshot.
        self.epoch = Epoch(self.epoch.0.saturating_add(1));
        self.ticket = Some(Ticket { number, is_disk_proven: true });
    }

    /// For one that comes from the disk, where it lay with the ticket `number`.
    #[must_use]
    pub fn after_reboot(self, number: u64) -> Self {
        let ticket = Some(Ticket { number, is_disk_proven: false });
        Self { ticket, uptimes: Uptimes::default(), ..self }
    }

    /// Takes the catalog's answer. `now` should come from a clock.
    pub fn note_ticket_spent(&mut self, is_by_us: bool, now: Epoch) {
        if self.ticket.take().is_some_and(|ticket| !is_by_us && !ticket.is_disk_proven) {
            self.begin_after(self.epoch.max(now));
        }
    }
}
