//! Writes an import's parts to object storage as they come, and at last makes a tenant of them.
//!
//! Between requests there is only a lease in the catalog, so any controller can take the next one.

use aws_lc_rs::digest::{SHA256, digest};
use bytes::{Bytes, BytesMut};
use futures::{Stream, StreamExt};
use silt_api::{CreateTenant, ImageFrame, Import, ImportTenant, check_tenant_name};
use silt_base::{Error, ImageId, PartId, Result};
use silt_layers::ImageParts;

use super::{Leases, STALL_MAX, Transfers};
use crate::rows::{Held, Image, Key, RequestId, Tenant, Transfer, TransferId};
use crate::tenants::{self, Origin};

/// A part is read back into memory whole.
const PART_BYTES_MAX: usize = 96 << 20;
/// Each run costs every read of the image a look.
const RUNS_MAX: usize = 2;

impl Transfers {
    /// Finds the unfinished import of `name`, or begins one.
    pub async fn begin_import(&self, name: &str) -> Result<Import> {
        check_tenant_name(name)?;
        let name = *digest(&SHA256, name.as_bytes()).as_ref().first_chunk().expect("it is longer");
        for lease in self.rows.all(Key::<Transfer>::all()).await? {
            let Held::Parts(id, of) = lease.holds else { continue };
            if of != name || lease.renewed_at.is_none() {
                continue;
            }
            let parts = self.parts(id).await?;
            if !parts.is_assembled().await? {
                return Ok(Import { id, parts: parts.list().await? });
            }
            // It broke off between its manifest and its tenant, and can take no other parts now.
            self.leases.give_up(lease.id).await;
        }
        let id = ImageId::generate();
        let take = |transaction| async move {
            Ok(Leases::take(&transaction, TransferId::of_import(id), Held::Parts(id, name)))
        };
        self.rows.transact(take).await?;
        Ok(Import { id, parts: Vec::new() })
    }

    pub async fn put_part(
        &self,
        import: ImageId,
        part: PartId,
        mut body: impl Stream<Item = Result<Bytes>> + Unpin,
    ) -> Result<()> {
        let (_place, parts) = (self.places.take()?, self.parts(import).await?);
        let (mut writer, mut received, mut length) = (parts.writer(), BytesMut::new(), 0);
        while length <= PART_BYTES_MAX {
            match ImageFrame::decode(&mut received)? {
                Some(ImageFrame::Entry(key, value)) => writer.put(key, &value).await?,
                Some(ImageFrame::End) => return parts.put(part, writer).await,
                None => {
                    let next = tokio::time::timeout(STALL_MAX, body.next()).await.ok().flatten();
                    let next =
                        next.ok_or_else(|| Error::invalid("the part stopped before its end"))??;
                    length += next.len();
                    received.extend_from_slice(&next);
                }
            }
        }
        Err(Error::invalid(format_args!("a part has at most {} MiB", PART_BYTES_MAX >> 20)))
    }

    pub async fn part(&self, import: ImageId, part: PartId) -> Result<Bytes> {
        let _place = self.places.take()?;
        Ok(ImageFrame::encode_part(self.parts(import).await?.read(part).await?))
    }

    /// May be repeated, even after it has made the tenant.
    pub async fn finish_import(
        &self,
        import: ImageId,
        request: ImportTenant,
        id: RequestId,
    ) -> Result<Tenant> {
        let id = id.with_body(&request);
        let ImportTenant { name, database, postgres, shards, history_seconds, lsn, runs } = request;
        let wanted = CreateTenant { name, postgres: Some(postgres), shards, history_seconds };
        tenants::check_request(&wanted)?;
        if runs.len() > RUNS_MAX {
            return Err(Error::invalid(format_args!("an import has at most {RUNS_MAX} runs")));
        }
        let made = self.rows.get(&Tenant::at(&wanted.name)).await?;
        let tenant = match made.filter(|tenant| tenant.owns_image && tenant.facts.image == import) {
            Some(tenant) => tenant,
            None => {
                self.parts(import).await?.assemble(&runs, lsn).await?;
                let image = Image { id: import, position: lsn };
                let origin = Origin::Import { image, postgres, database: &database };
                self.tenants.create(&wanted, origin, id).await?
            }
        };
        // What stays after a failure here is small, and goes with the tenant.
        ImageParts { objects: self.objects.clone(), image: import }.forget().await.ok();
        Ok(tenant)
    }

    /// Does nothing to an import that has made its tenant, since that has ended the lease.
    pub async fn discard_import(&self, import: ImageId) -> Result<()> {
        let id = TransferId::of_import(import);
        match self.rows.get(&Transfer::at(id)).await? {
            Some(Transfer { holds: Held::Parts(..), .. }) => self.leases.end(id).await,
            _ => Ok(()),
        }
    }

    /// Fails unless the import is unfinished, and renews its lease.
    async fn parts(&self, import: ImageId) -> Result<ImageParts> {
        let lease = self.rows.get(&Transfer::at(TransferId::of_import(import))).await?;
        let is_live =
            |it: &Transfer| matches!(it.holds, Held::Parts(..)) && it.renewed_at.is_some();
        let gone = || Error::not_found("there is no such import: it has finished or was discarded");
        self.leases.renew(&mut lease.filter(is_live).ok_or_else(gone)?).await?;
        Ok(ImageParts { objects: self.objects.clone(), image: import })
    }
}
