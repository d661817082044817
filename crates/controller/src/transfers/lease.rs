//! Takes, renews and ends the leases of transfers.

use std::time::Duration;

use silt_api::{IMPORT_KEPT_FOR, Timestamp};
use silt_base::{Error, ImageId, Result};

use crate::history;
use crate::rollback::DeletionGate;
use crate::rows::{Held, Row, Rows, Transaction, Transfer, TransferId, Work};

const RENEWED_EVERY: Duration = Duration::from_secs(30);
const EXPORT_KEPT_FOR: Duration = Duration::from_secs(600);

/// How long a lease outlasts its last renewal.
fn lifetime(holds: Held) -> Duration {
    match holds {
        Held::Image(_) => IMPORT_KEPT_FOR,
        Held::Position(..) => EXPORT_KEPT_FOR,
    }
}

#[derive(Clone)]
pub struct Leases {
    pub rows: Rows,
    pub deletions: DeletionGate,
}

impl Leases {
    /// `transaction` also makes sure of what is held.
    pub fn take(transaction: &Transaction, id: TransferId, holds: Held) -> Transfer {
        let now = Timestamp::now();
        let transfer = Transfer { id, holds, renewed_at: Some(now) };
        transaction.put(&transfer);
        transaction.put(&Work::ExpireTransfer(id).at(now + lifetime(holds)));
        transfer
    }

    /// Does nothing until a renewal is due. The transfer goes on while the catalog is away.
    pub async fn renew(&self, transfer: &mut Transfer) -> Result<()> {
        let now = Timestamp::now();
        if transfer.renewed_at > Some(now - RENEWED_EVERY) {
            return Ok(());
        }
        transfer.renewed_at = Some(now);
        let renewed = *transfer;
        let renew = self.rows.transact(|transaction| async move {
            Transfer::check_live(&transaction, renewed.id).await.map(|_| transaction.put(&renewed))
        });
        renew.await.or_else(|error| if error.is_retryable() { Ok(()) } else { Err(error) })
    }

    /// Fails as superseded if the import has been given up, or has become a tenant.
    pub async fn renew_import(&self, image: ImageId) -> Result<()> {
        let read = self.rows.transact(|transaction| async move {
            Transfer::check_live(&transaction, TransferId::of_import(image)).await
        });
        self.renew(&mut read.await?).await
    }

    /// For the client that took the lease. If this fails, the lease expires later.
    pub async fn give_up(&self, id: TransferId) {
        if let Err(error) = self.end_if(id, |_, _| true).await {
            tracing::warn!(%error, "cannot yet release what a transfer held");
        }
    }

    /// Fails as busy while the transfer is still being renewed.
    pub async fn expire(&self, id: TransferId) -> Result<()> {
        self.end_if(id, |renewed, holds| renewed <= self.rows.clock().ago(lifetime(holds))).await
    }

    /// Marks the row first, so that no tenant can be made of an image that is being deleted.
    async fn end_if(
        &self,
        id: TransferId,
        is_over: impl Fn(Timestamp, Held) -> bool + Copy,
    ) -> Result<()> {
        let mark = self.rows.transact(|transaction| async move {
            let Some(transfer) = transaction.get(&Transfer::at(id)).await? else { return Ok(None) };
            if !transfer.renewed_at.is_none_or(|renewed| is_over(renewed, transfer.holds)) {
                return Err(Error::busy("the transfer is still running"));
            }
            match transfer.holds {
                Held::Image(image) => {
                    transaction.put(&Transfer { renewed_at: None, ..transfer });
                    Ok(Some(image))
                }
                Held::Position(tenant, pin) => {
                    transaction.delete(transfer.key());
                    history::release_pin(&transaction, tenant, pin).await.map(|()| None)
                }
            }
        });
        let Some(image) = mark.await? else { return Ok(()) };
        silt_layers::delete_image(self.deletions.pass().await?, image).await?;
        self.rows.write(|transaction| transaction.delete(Transfer::at(id))).await
    }
}
