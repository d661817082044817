//! Remembers how far each acceptor's disk has come, which exposes an old copy of it.
//!
//! A busy acceptor reports 20 times a second, and has one report a second stored in the catalog.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use silt_base::{BootId, ErrorKind, Member, Result};
use silt_objects::{Objects, disks};

use crate::rows::{DiskWatermark, Rows, Ticket};

pub struct Marks {
    rows: Rows,
    /// One entry for each disk that has reported to this process. Each only grows.
    heard: Mutex<BTreeMap<Member, u64>>,
}

impl Marks {
    pub fn new(rows: Rows) -> Self {
        Self { rows, heard: Mutex::default() }
    }

    /// Returns the highest sequence known before. The catalog is used only if `is_durable`.
    pub async fn raise(&self, member: Member, sequence: u64, is_durable: bool) -> Result<u64> {
        let heard = {
            let mut heard = self.heard.lock();
            let highest = heard.entry(member).or_default();
            std::mem::replace(highest, sequence.max(*highest))
        };
        if !is_durable {
            return Ok(heard);
        }
        let rows = self.rows.speculative();
        let raise = rows.transact(|transaction| async move {
            let stored =
                transaction.get(&DiskWatermark::at(member)).await?.map_or(0, |row| row.sequence);
            if sequence > stored {
                transaction.put(&DiskWatermark { member, sequence });
            }
            Ok(stored.max(heard))
        });
        raise.await
    }

    /// An acceptor takes the catalog's word that no other copy of its disk was vouched for. So a
    /// catalog that may be an old copy must learn of all vouches before it answers.
    pub async fn learn_of_vouches(&self, objects: &Objects) -> Result<()> {
        for disk in disks::vouched(objects).await? {
            match disks::last_vouch(objects, disk).await {
                // One object must not keep all tenants waiting.
                Err(error) if error.kind() == ErrorKind::Damaged => {
                    tracing::error!(%error, "cannot read the record of a vouch");
                }
                sequence => _ = self.raise(disk, sequence?.unwrap_or(0), true).await?,
            }
        }
        Ok(())
    }

    pub async fn leave_ticket(&self, member: Member, number: u64) -> Result<()> {
        let leave = self.rows.transact(|transaction| async move {
            // A late repeat of this call must not renew a ticket that is spent.
            if transaction
                .get(&Ticket::at(member.node))
                .await?
                .is_none_or(|it| it.member != member || it.number < number)
            {
                transaction.put(&Ticket { member, number, spent_by: None });
            }
            Ok(())
        });
        leave.await
    }

    pub async fn spend_ticket(&self, member: Member, number: u64, boot: BootId) -> Result<bool> {
        let spend = self.rows.transact(|transaction| async move {
            let stored = transaction.get(&Ticket::at(member.node)).await?;
            let spent = Ticket { member, number, spent_by: Some(boot) };
            let is_ours =
                stored == Some(spent) || stored == Some(Ticket { spent_by: None, ..spent });
            if is_ours {
                transaction.put(&spent);
            }
            Ok(is_ours)
        });
        spend.await
    }
}
