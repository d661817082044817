//! The file in which an orderly stop leaves its [ticket](silt_consensus::Ticket) and its doubts.

use std::collections::BTreeSet;

use silt_base::{BootId, Member, Result};
use silt_consensus::{Recovery, Ticket};

use super::index::{decode, encode};
use super::tables::Tables;
use super::{LogId, Store};

const NAME: &str = "ticket";
/// Its name from the next start until the ticket is spent. It then proves nothing to a further start.
const OPENED: &str = "ticket-opened";
/// The file holds this number, the [`Recovery`] and its ticket, under a checksum.
const FORMAT: u32 = 2;

impl Store {
    /// The number of a ticket that is not known to be spent.
    pub fn unspent_ticket(&self) -> Option<u64> {
        self.tables.lock().recovery.ticket.unspent()
    }

    /// The name under which to spend it.
    pub fn spender(&self) -> BootId {
        self.tables.lock().succession.spender
    }

    pub fn untold_witnesses(&self) -> BTreeSet<Member> {
        self.tables.lock().recovery.ticket.untold().clone()
    }

    /// See [`Recovery::hold_ticket`]. For a store that gives no more replies.
    pub fn hold_ticket(&self, number: u64, witnesses: BTreeSet<Member>) -> Result<()> {
        self.change_ticket(|recovery| recovery.hold_ticket(number, witnesses))?;
        let recovery = self.tables.lock().recovery.clone();
        let file = self.disk.create(NAME)?;
        file.write(0, &encode(&(FORMAT, &recovery, &recovery.ticket)))?;
        file.sync()?;
        Ok(self.disk.sync_names()?)
    }

    /// See [`Ticket::note_told`].
    pub fn note_witness_told(&self, witness: Member) -> Result<()> {
        self.change_ticket(|recovery| recovery.ticket.note_told(witness))
    }

    /// See [`Recovery::note_ticket_spent`].
    pub fn note_ticket_spent(&self, is_by_us: bool) -> Result<()> {
        self.change_ticket(|recovery| recovery.note_ticket_spent(is_by_us))?;
        if self.disk.has(OPENED)? {
            self.disk.remove(OPENED)?;
            self.disk.sync_names()?;
        }
        Ok(())
    }

    fn change_ticket(&self, change: impl FnOnce(&mut Recovery<LogId>)) -> Result<()> {
        let changed = self.change_recovery(|recovery| {
            change(recovery);
            true
        });
        changed.map(drop)
    }

    /// Takes in the file, if there is one. `tables` must be suspect. The file proves nothing if it is torn,
    /// or ahead of a journal that was copied before it.
    pub(super) fn open_ticket_file(&self, tables: &mut Tables) -> Result<()> {
        let is_first_start = self.disk.has(NAME)?;
        if is_first_start {
            self.disk.rename(NAME, OPENED)?;
            self.disk.sync_names()?;
        } else if !self.disk.has(OPENED)? {
            return Ok(());
        }
        let file = self.disk.open(OPENED)?;
        let mut bytes = vec![0; file.size()? as usize];
        file.read(0, &mut bytes)?;
        if let Ok((FORMAT, left, mut ticket)) = decode::<(u32, _, Ticket<LogId>)>(&bytes) {
            let is_in_journal = |number| tables.summary.identity.holds(number);
            if !(is_first_start && ticket.unspent().is_some_and(is_in_journal)) {
                ticket.disprove();
            }
            tables.recovery.inherit(left, ticket);
        }
        Ok(())
    }
}
