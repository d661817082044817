//! Writes the pieces of an uploaded image to object storage, and only then makes a tenant of it.
//!
//! An import is a lease in the catalog and the pieces in object storage, so any controller can
//! serve any of its requests.

use bytes::{Bytes, BytesMut};
use futures::{Stream, StreamExt};
use silt_api::{CreateTenant, FinishImport, ImageFrame, ImportTenant, PendingImport};
use silt_base::{Error, ErrorKind, ImageId, Result};
use silt_layers::ImageWriter;
use tokio::task::spawn_blocking;

use super::{Leases, STALL_MAX, Transfers};
use crate::rows::{Held, Image, RequestId, Tenant, TransferId};
use crate::tenants::{self, Origin};

/// How much of a body is handed to a blocking thread at a time, to be compressed.
const BATCH_BYTES: usize = 1 << 20;

impl Transfers {
    /// The lease of a request that is repeated holds nothing, and expires.
    pub async fn begin_import(&self, wanted: ImportTenant) -> Result<PendingImport> {
        let ImportTenant { name, shards } = wanted;
        tenants::check_request(&CreateTenant { shards, ..CreateTenant::named(name) })?;
        let id = ImageId::generate();
        let take = self.rows.write(|transaction| {
            Leases::take(transaction, TransferId::of_import(id), Held::Image(id));
        });
        take.await.map(|()| PendingImport { id, pieces: Vec::new() })
    }

    pub async fn resume_import(&self, id: ImageId) -> Result<PendingImport> {
        self.leases.renew_import(id).await?;
        Ok(PendingImport { id, pieces: silt_layers::stored_pieces(&self.objects, id).await? })
    }

    /// If this is cancelled, its layers stay until the import is finished or given up.
    pub async fn import_piece(
        &self,
        id: ImageId,
        number: u32,
        body: impl Stream<Item = Result<Bytes>> + Unpin,
    ) -> Result<()> {
        let _place = self.places.wait_for_piece().await;
        self.leases.renew_import(id).await?;
        let writer = ImageWriter::new(self.objects.clone(), id, self.version.read().await?);
        let (writer, mut outcome) = write_frames(writer, body).await;
        let piece = writer.into_piece().await;
        if outcome.is_ok() {
            // An import that has ended meanwhile was swept before these layers were all there.
            outcome = self.leases.renew_import(id).await;
        }
        match (outcome, piece) {
            (Ok(()), piece) => piece?.record(number).await,
            (failure, Ok(piece)) => piece.discard().await.and(failure),
            (failure, Err(_)) => failure,
        }
    }

    pub async fn finish_import(
        &self,
        id: ImageId,
        finish: &FinishImport,
        request: RequestId,
    ) -> Result<Tenant> {
        let FinishImport { pieces, position, postgres, shards, history_seconds, .. } = *finish;
        let wanted = CreateTenant { shards, history_seconds, ..CreateTenant::named(&finish.name) };
        match self.leases.renew_import(id).await {
            Ok(()) => silt_layers::join_pieces(&self.objects, id, pieces, position).await?,
            // The transaction below refuses it too, unless this repeats the request that ended it.
            Err(error) if error.kind() == ErrorKind::Superseded => {}
            Err(error) => return Err(error),
        }
        let image = Image { id, position, postgres };
        let origin = Origin::Import { image, database: &finish.database };
        let request = request.with_body(finish).arrived_at(std::time::Instant::now());
        self.tenants.create(&wanted, origin, request).await
    }

    /// Does nothing to an import that has become a tenant.
    pub async fn cancel_import(&self, id: ImageId) {
        self.leases.give_up(TransferId::of_import(id)).await;
    }
}

/// Gives the writer back after a failure too, for the layers that it has stored.
async fn write_frames(
    mut writer: ImageWriter,
    mut body: impl Stream<Item = Result<Bytes>> + Unpin,
) -> (ImageWriter, Result<()>) {
    let mut received = BytesMut::new();
    loop {
        if let Err(error) = receive_batch(&mut body, &mut received).await {
            return (writer, Err(error));
        }
        let add =
            spawn_blocking(move || (add_frames(&mut writer, &mut received), writer, received));
        let has_ended;
        (has_ended, writer, received) = add.await.expect("compression does not panic");
        match writer.upload_full_layers().await.and(has_ended) {
            Ok(false) => {}
            outcome => return (writer, outcome.map(drop)),
        }
    }
}

async fn receive_batch(
    body: &mut (impl Stream<Item = Result<Bytes>> + Unpin),
    received: &mut BytesMut,
) -> Result<()> {
    let cut_short = || Error::unavailable("the piece stopped before its end");
    let before = received.len();
    while received.len() < before + BATCH_BYTES {
        match tokio::time::timeout(STALL_MAX, body.next()).await.map_err(|_| cut_short())? {
            Some(chunk) => received.extend_from_slice(&chunk?),
            None if received.len() == before => return Err(Error::invalid(cut_short())),
            None => break,
        }
    }
    Ok(())
}

/// Takes the whole frames off `received`, and returns whether the last has come.
fn add_frames(writer: &mut ImageWriter, received: &mut BytesMut) -> Result<bool> {
    loop {
        match ImageFrame::decode(received)? {
            Some(ImageFrame::Entry(key, value)) => writer.add(key, &value)?,
            Some(ImageFrame::End) => return Ok(true),
            None => return Ok(false),
        }
    }
}
