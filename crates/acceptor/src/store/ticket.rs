//! The file in which an orderly stop leaves its [ticket](silt_consensus::Ticket) and its doubts.

use silt_base::Result;
use silt_consensus::{Epoch, Recovery};

use super::index::{decode, encode};
use super::tables::Tables;
use super::{LogId, Store};

const NAME: &str = "ticket";
/// Its name from the next start until the ticket is spent. Only the number is then of use, since the
/// rest misses the epochs that peers have told that process.
const OPENED: &str = "ticket-opened";
/// The file holds this number, the ticket's and the [`Recovery`], under a checksum.
const FORMAT: u32 = 1;

impl Store {
    /// The number of a ticket that is not known to be spent.
    pub fn ticket(&self) -> Option<u64> {
        self.tables.lock().recovery.ticket.map(|ticket| ticket.number)
    }

    /// See [`Recovery::hold_ticket`].
    pub fn hold_ticket(&self, number: u64) -> Result<()> {
        self.change_ticket(|recovery, _| recovery.hold_ticket(number))
    }

    /// See [`Recovery::note_ticket_spent`].
    pub fn note_ticket_spent(&self, is_by_us: bool) -> Result<()> {
        self.change_ticket(|recovery, now| recovery.note_ticket_spent(is_by_us, now))?;
        if self.has_file(OPENED)? {
            self.disk.remove(OPENED)?;
            self.disk.sync_names()?;
        }
        Ok(())
    }

    fn change_ticket(&self, change: impl FnOnce(&mut Recovery<LogId>, Epoch)) -> Result<()> {
        // The sequence has jumped to the clock at this start.
        let now = Epoch(self.mark().sequence);
        let changed = self.change_recovery(|recovery| {
            change(recovery, now);
            true
        });
        changed.map(drop)
    }

    /// For a store that gives no more replies. Does nothing unless it holds a ticket.
    pub fn write_ticket_file(&self) -> Result<()> {
        let Some(number) = self.ticket() else { return Ok(()) };
        let file = self.disk.create(NAME)?;
        file.write(0, &encode(&(FORMAT, number, &self.tables.lock().recovery)))?;
        file.sync()?;
        Ok(self.disk.sync_names()?)
    }

    /// Takes in the file, if there is one. `tables` must be suspect. They stay so if the file is torn,
    /// or ahead of a journal that was copied before it.
    pub(super) fn open_ticket_file(&self, tables: &mut Tables) -> Result<()> {
        let is_first_start = self.has_file(NAME)?;
        if is_first_start {
            self.disk.rename(NAME, OPENED)?;
            self.disk.sync_names()?;
        } else if !self.has_file(OPENED)? {
            return Ok(());
        }
        let file = self.disk.open(OPENED)?;
        let mut bytes = vec![0; file.size()? as usize];
        file.read(0, &mut bytes)?;
        if let Ok((FORMAT, number, left)) = decode::<(u32, u64, Recovery<LogId>)>(&bytes) {
            let is_whole = is_first_start && tables.summary.identity.started_with(number);
            let recovery = if is_whole { left } else { tables.recovery.clone() };
            tables.recovery = recovery.after_reboot(number);
        }
        Ok(())
    }

    fn has_file(&self, name: &str) -> Result<bool> {
        Ok(self.disk.names()?.iter().any(|it| it == name))
    }
}
