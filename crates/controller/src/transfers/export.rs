//! Streams a branch's data directory, with its position pinned meanwhile.

use std::time::SystemTime;

use bytes::Bytes;
use silt_api::At;
use silt_base::{Error, Lsn, Result};
use silt_postgres::directory::Export;
use silt_postgres::legacy::stale_brin;
use tokio::sync::mpsc;

use super::{Leases, STALL_MAX, Transfers};
use crate::branches::BranchPath;
use crate::history::{Pages, Point};
use crate::rows::{Held, Transfer, TransferId};

const CHUNKS_AHEAD: usize = 4;

/// A tar archive that is being read from page servers.
pub struct Archive {
    pub lsn: Lsn,
    pub length: u64,
    pub chunks: mpsc::Receiver<Result<Bytes>>,
}

impl Transfers {
    pub async fn export(&self, path: BranchPath<'_>, at: Option<At>) -> Result<Archive> {
        let place = self.places.take_for_export()?;
        let id = TransferId::generate();
        let pin = self.rows.transact(|transaction| async move {
            let (branch, timeline) = self.branches.open_at(&transaction, path, at).await?;
            let point = self.branches.point(&transaction, &branch, &timeline, at).await?;
            let pin = point.pin(id.as_holder());
            transaction.put(&pin);
            Ok((point, Leases::take(&transaction, id, Held::Position(timeline.tenant.id, pin))))
        });
        let (point, lease) = pin.await?;
        let (pages, export) = match self.begin(&point).await {
            Ok(begun) => begun,
            Err(error) => {
                self.leases.give_up(id).await;
                return Err(error);
            }
        };

        let (length, leases, history) =
            (export.length(), self.leases.clone(), self.history.clone());
        let (sender, chunks) = mpsc::channel(CHUNKS_AHEAD);
        tokio::spawn(async move {
            let outcome = tokio::select! {
                outcome = pump(export, &pages, &sender, &leases, lease) => outcome,
                never = history.follow_routes(&pages) => match never {},
            };
            leases.give_up(id).await;
            drop(place);
            if let Err(error) = outcome {
                tracing::warn!(%error, "an export broke off");
                sender.try_send(Err(error)).ok();
            }
        });
        Ok(Archive { lsn: point.position, length, chunks })
    }

    async fn begin(&self, point: &Point) -> Result<(Pages, Export)> {
        let pages = self.history.pages(&point.timeline).await?;
        let is_from_0_1 = self.history.ancestry(&point.timeline).await?.is_from_0_1();
        if is_from_0_1
            && !stale_brin::is_repaired(&pages, point.position).await?
            && !stale_brin::suspects(&pages, point.position, pages.image_lsn()).await?.is_empty()
        {
            return Err(Error::conflict(
                "it has BRIN indexes that Silt 0.1 may have left stale, which its next compute \
                 repairs: connect to the branch, or to a fork of that moment, and export that",
            ));
        }
        let (at, tenant, now) = (point.position, point.timeline.tenant.id, SystemTime::now());
        let export =
            Export::begin(&pages, at, pages.image_lsn(), tenant, now, self.directories_max).await?;
        Ok((pages, export))
    }
}

async fn pump(
    mut export: Export,
    pages: &Pages,
    sender: &mpsc::Sender<Result<Bytes>>,
    leases: &Leases,
    mut lease: Transfer,
) -> Result<()> {
    while let Some(chunk) = export.next(pages).await? {
        let sent = sender.send_timeout(Ok(chunk), STALL_MAX).await;
        sent.map_err(|_| Error::unavailable("the client stopped reading"))?;
        leases.renew(&mut lease).await?;
    }
    Ok(())
}
