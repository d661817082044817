//! Writes an uploaded image to object storage, and only then makes a tenant of it.

use bytes::{Bytes, BytesMut};
use futures::{Stream, StreamExt};
use silt_api::{CreateTenant, ImageFrame, ImportTenant};
use silt_base::{Error, ImageId, Result};
use silt_layers::ImageWriter;

use super::{Leases, STALL_MAX, Transfers};
use crate::rows::{Held, Image, RequestId, Tenant, Transfer, TransferId};
use crate::tenants::{self, Origin};

impl Transfers {
    /// If this is cancelled, the image's objects stay until its lease expires.
    pub async fn import(
        &self,
        request: ImportTenant,
        body: impl Stream<Item = Result<Bytes>> + Unpin,
        id: RequestId,
    ) -> Result<Tenant> {
        let ImportTenant { name, database, shards, history_seconds } = request;
        let wanted = CreateTenant { shards, history_seconds, ..CreateTenant::named(name) };
        tenants::check_request(&wanted)?;
        let _place = self.places.take()?;
        let image = ImageId::generate();
        let take = |transaction| async move {
            Ok(Leases::take(&transaction, TransferId::of_import(image), Held::Image(image)))
        };
        let lease = self.rows.transact(take).await?;

        let import = async {
            let image = self.write_image(image, body, lease).await?;
            // The image is not held in memory, so its LSN stands for it.
            let id = id.with_body(&(&wanted, &database, image.position));
            let id = id.arrived_at(std::time::Instant::now());
            self.tenants.create(&wanted, Origin::Import { image, database: &database }, id).await
        };
        let outcome = import.await;
        // The lease is gone if the tenant was made of this image, even if `outcome` says otherwise.
        self.leases.give_up(lease.id).await;
        outcome
    }

    async fn write_image(
        &self,
        id: ImageId,
        mut body: impl Stream<Item = Result<Bytes>> + Unpin,
        mut lease: Transfer,
    ) -> Result<Image> {
        let mut writer = ImageWriter::new(self.objects.clone(), id);
        let (mut received, mut postgres) = (BytesMut::new(), None);
        loop {
            match ImageFrame::decode(&mut received)? {
                Some(ImageFrame::Entry(key, value)) => {
                    postgres = postgres.or(silt_postgres::image::version_in(key, &value));
                    writer.put(key, &value).await?;
                }
                Some(ImageFrame::End { position }) => {
                    let lacking = || Error::invalid("the image states no version of Postgres");
                    let image = Image { id, position, postgres: postgres.ok_or_else(lacking)? };
                    return writer.finish(position).await.map(|()| image);
                }
                None => {
                    let next = tokio::time::timeout(STALL_MAX, body.next()).await.ok().flatten();
                    let cut_short = || Error::invalid("the image stopped before its end");
                    received.extend_from_slice(&next.ok_or_else(cut_short)??);
                    self.leases.renew(&mut lease).await?;
                }
            }
        }
    }
}
