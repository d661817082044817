//! Writes the pieces of an uploaded image to object storage, and only then makes a tenant of it.
//!
//! An import is a lease in the catalog and the pieces in object storage, so any controller can
//! serve any of its requests.

use bytes::{Bytes, BytesMut};
use futures::{Stream, StreamExt};
use silt_api::{CreateTenant, FinishImport, ImageFrame, ImportPart, ImportTenant, PendingImport};
use silt_base::{Error, ErrorKind, ImageId, KeyRange, Result};
use silt_layers::{ImageWriter, StashReader};
use tokio::task::spawn_blocking;

use super::{Leases, STALL_MAX, Transfers};
use crate::rows::{Held, Image, RequestId, Tenant, TransferId};
use crate::tenants::{self, Origin};

/// How much of a body is handed to a blocking thread at a time, to be compressed.
const BATCH_BYTES: usize = 1 << 20;
/// Of the values that one request reads back from a stash. They are held in memory.
const READ_BYTES_MAX: usize = 64 << 20;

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
    pub async fn import_part(
        &self,
        id: ImageId,
        part: ImportPart,
        body: impl Stream<Item = Result<Bytes>> + Unpin,
    ) -> Result<()> {
        let _place = self.places.wait_for_piece().await;
        self.leases.renew_import(id).await?;
        let writer = ImageWriter::new(self.objects.clone(), id, self.version.read().await?);
        let stash = StashReader::new(self.objects.clone(), id);
        let unpacker = Unpacker { writer, stash, received: BytesMut::new(), waiting: None };
        let (unpacker, mut outcome) = unpacker.write_all(body).await;
        let piece = unpacker.writer.into_piece().await;
        if outcome.is_ok() {
            // An import that has ended meanwhile was swept before these layers were all there.
            outcome = self.leases.renew_import(id).await;
        }
        match (outcome, piece) {
            (Ok(()), piece) => match part {
                ImportPart::Piece(number) => piece?.record(number).await,
                ImportPart::Stashed(number) => piece?.stash(number).await,
            },
            (failure, Ok(piece)) => piece.discard().await.and(failure),
            (failure, Err(_)) => failure,
        }
    }

    /// Answers a body of [`ImageFrame::Stashed`] with one of the entries that those stand for.
    pub async fn read_stash(&self, id: ImageId, mut wanted: BytesMut) -> Result<Vec<u8>> {
        let _place = self.places.wait_for_piece().await;
        self.leases.renew_import(id).await?;
        let (mut stash, mut body) = (StashReader::new(self.objects.clone(), id), Vec::new());
        while let Some(ImageFrame::Stashed(batch, first, last)) = ImageFrame::decode(&mut wanted)? {
            for (key, value) in stash.read(batch, &(first..=last)).await? {
                ImageFrame::Entry(key, value).encode(&mut body);
            }
            if body.len() > READ_BYTES_MAX {
                return Err(Error::invalid("too much of the stash was asked for at once"));
            }
            tokio::task::consume_budget().await;
        }
        ImageFrame::End.encode(&mut body);
        Ok(body)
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

/// Turns a body's frames into layers.
struct Unpacker {
    writer: ImageWriter,
    stash: StashReader,
    received: BytesMut,
    /// A frame that has been taken off `received`, and whose stashed layers must be fetched first.
    waiting: Option<(u32, KeyRange)>,
}

impl Unpacker {
    /// Gives itself back after a failure too, for the layers that it has stored.
    async fn write_all(
        mut self,
        mut body: impl Stream<Item = Result<Bytes>> + Unpin,
    ) -> (Self, Result<()>) {
        loop {
            let input = match &self.waiting {
                Some((batch, keys)) => self.stash.prepare(*batch, keys).await,
                None => receive_batch(&mut body, &mut self.received).await,
            };
            if let Err(error) = input {
                return (self, Err(error));
            }
            let has_ended;
            let add = spawn_blocking(move || (self.add_frames(), self));
            (has_ended, self) = add.await.expect("compression does not panic");
            match self.writer.upload_full_layers().await.and(has_ended) {
                Ok(false) => {}
                outcome => return (self, outcome.map(drop)),
            }
        }
    }

    /// Takes whole frames off `received` until one has to wait, and returns whether the last has come.
    fn add_frames(&mut self) -> Result<bool> {
        loop {
            if let Some((batch, keys)) = &self.waiting {
                if !self.stash.is_prepared(*batch, keys) {
                    return Ok(false);
                }
                self.writer.add_stashed(&mut self.stash, keys)?;
                self.waiting = None;
            }
            match ImageFrame::decode(&mut self.received)? {
                Some(ImageFrame::Entry(key, value)) => self.writer.add(key, &value)?,
                Some(ImageFrame::Stashed(batch, first, last)) => {
                    self.waiting = Some((batch, first..=last));
                }
                Some(ImageFrame::End) => return Ok(true),
                None => return Ok(false),
            }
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
