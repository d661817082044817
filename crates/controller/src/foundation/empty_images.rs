//! The image of an empty database that new tenants fork from: one for each version of Postgres,
//! made by `initdb` when it is first needed.

use std::collections::{BTreeMap, BTreeSet};

use silt_base::{Context, Error, ImageId, MajorVersion, Result};
use silt_layers::ImageWriter;
use silt_objects::Objects;
use silt_postgres::Binaries;
use silt_postgres::image::DirectoryImage;
use tokio::sync::Mutex;

use crate::rows::{Cluster, Image, Key, Rows};

pub struct EmptyImages {
    rows: Rows,
    objects: Objects,
    /// A copy of the catalog's, which are never removed or replaced.
    known: parking_lot::Mutex<BTreeMap<MajorVersion, Image>>,
    /// Held during an `initdb`, so that a burst of new tenants runs one.
    making: Mutex<()>,
}

impl EmptyImages {
    pub fn new(rows: Rows, objects: Objects) -> Self {
        Self { rows, objects, known: Default::default(), making: Mutex::new(()) }
    }

    /// The versions whose image exists, or can be made on this machine.
    pub fn versions(&self) -> BTreeSet<MajorVersion> {
        let installed = Binaries::installed().unwrap_or_default();
        let installed = installed.iter().map(|binaries| binaries.version().major);
        installed.chain(self.known.lock().keys().copied()).collect()
    }

    /// The cluster's row must exist.
    pub async fn get(&self, postgres: MajorVersion) -> Result<Image> {
        if let Some(image) = self.known.lock().get(&postgres) {
            return Ok(*image);
        }
        let _making = self.making.lock().await;
        if let Some(image) = self.offer(postgres, None).await? {
            return Ok(image);
        }
        let own = self.write(postgres).await.context("the controller")?;
        let chosen = self.offer(postgres, Some(own)).await?.unwrap_or(own);
        if chosen != own {
            silt_layers::delete_image(&self.objects, own.id).await?;
        }
        Ok(chosen)
    }

    /// Records `image` unless the version has one, and returns the one that it has.
    async fn offer(&self, postgres: MajorVersion, image: Option<Image>) -> Result<Option<Image>> {
        let update = self.rows.transact(|transaction| async move {
            let cluster = transaction.get(&Key::<Cluster>::all()).await?;
            let mut cluster = cluster.ok_or_else(|| Error::internal("the cluster has no row"))?;
            if let Some(image) = image.filter(|_| !cluster.empty_images().contains_key(&postgres)) {
                cluster.add_empty_image(postgres, image);
                transaction.put(&cluster);
            }
            Ok(cluster.empty_images())
        });
        let images = update.await?;
        self.known.lock().extend(&images);
        Ok(images.get(&postgres).copied())
    }

    async fn write(&self, postgres: MajorVersion) -> Result<Image> {
        let (objects, runtime) = (self.objects.clone(), tokio::runtime::Handle::current());
        let write = tokio::task::spawn_blocking(move || {
            let directory = DirectoryImage::initdb(postgres)?;
            let image = Image { id: ImageId::generate(), position: directory.position() };
            let mut writer = ImageWriter::new(objects, image.id);
            for entry in directory {
                let (key, value) = entry?;
                runtime.block_on(writer.put(key, &value))?;
            }
            runtime.block_on(writer.finish(image.position)).map(|()| image)
        });
        write.await.map_err(Error::internal)?
    }
}
