//! The images that new tenants fork from: one for each version of Postgres and locale that has been
//! asked for. Each takes an `initdb`, and is then kept for good.

use silt_api::CreateTenant;
use silt_base::{ClusterVersion, Error, ImageId, PostgresVersion, Result};
use silt_layers::ImageWriter;
use silt_objects::Objects;
use silt_postgres::image::{DirectoryImage, IcuLocale};

use crate::rows::{EmptyImage, Image, Rows};

#[derive(Clone)]
pub struct EmptyImages {
    pub rows: Rows,
    pub objects: Objects,
    pub default_postgres: Option<PostgresVersion>,
    /// Held while one is made, so that a burst of new tenants runs one `initdb`.
    pub turn: std::sync::Arc<tokio::sync::Mutex<()>>,
}

impl EmptyImages {
    /// `first` is the image that the cluster was founded with.
    pub async fn get(&self, wanted: &CreateTenant, first: Image) -> Result<Image> {
        super::check_request(wanted)?;
        let version = wanted.postgres.or(self.default_postgres).unwrap_or(first.postgres);
        let locale = wanted.icu_locale.as_deref().map(str::parse::<IcuLocale>).transpose()?;
        if version == first.postgres && locale.is_none() {
            return Ok(first);
        } else if let Some(image) = self.find(version, locale.as_ref()).await? {
            return Ok(image);
        }
        // It goes on if the request is given up, so that the retry finds the image.
        tokio::spawn(self.clone().make(version, locale)).await.map_err(Error::internal)?
    }

    async fn find(
        &self,
        version: PostgresVersion,
        locale: Option<&IcuLocale>,
    ) -> Result<Option<Image>> {
        let row = self.rows.get(&EmptyImage::at(version, locale.map(IcuLocale::as_str))).await?;
        Ok(row.and_then(|row| row.current_image()))
    }

    async fn make(self, version: PostgresVersion, locale: Option<IcuLocale>) -> Result<Image> {
        let _turn = self.turn.lock().await;
        if let Some(image) = self.find(version, locale.as_ref()).await? {
            return Ok(image);
        }
        let own = write_empty_image(&self.objects, version, locale.clone()).await?;
        let locale = locale.as_ref().map(IcuLocale::as_str);
        let choose = self.rows.transact(|transaction| async move {
            let rival = transaction.get(&EmptyImage::at(version, locale)).await?;
            Ok(rival.and_then(|row| row.current_image()).unwrap_or_else(|| {
                transaction.put(&EmptyImage::new(own, locale));
                own
            }))
        });
        let chosen = choose.await?;
        if chosen != own {
            silt_layers::delete_image(&self.objects, own.id).await?;
        }
        Ok(chosen)
    }
}

pub async fn write_empty_image(
    objects: &Objects,
    postgres: PostgresVersion,
    locale: Option<IcuLocale>,
) -> Result<Image> {
    let (objects, runtime) = (objects.clone(), tokio::runtime::Handle::current());
    let write = tokio::task::spawn_blocking(move || {
        let directory = DirectoryImage::initdb(postgres, locale.as_ref())?;
        let image = Image { id: ImageId::generate(), position: directory.position(), postgres };
        // It is small, and the first is made before the cluster has a version.
        let mut writer = ImageWriter::new(objects, image.id, *ClusterVersion::SUPPORTED.start());
        for entry in directory {
            let (key, value) = entry?;
            runtime.block_on(writer.put(key, &value))?;
        }
        runtime.block_on(writer.finish(image.position)).map(|()| image)
    });
    write.await.map_err(Error::internal)?
}
