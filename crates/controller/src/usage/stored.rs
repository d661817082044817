//! How usage is written to object storage: CBOR with a version, and a checksum.

use object_store::ObjectStoreExt;
use object_store::path::Path;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use silt_api::Timestamp;
use silt_base::{Error, ErrorKind, Result};
use silt_objects::{Objects, classify, newest_first, seal};

#[derive(Serialize, Deserialize)]
enum Stored<T> {
    V1(T),
}

/// Puts an object under a name that is never used again. Its label is the `day`.
pub async fn put(objects: &Objects, folder: Path, day: u64, value: &impl Serialize) -> Result<()> {
    let path = folder.join(newest_first::name(&[day, Timestamp::now().0, rand::random()], day));
    let mut bytes = Vec::new();
    ciborium::into_writer(&Stored::V1(value), &mut bytes).map_err(Error::internal)?;
    objects.put(&path, seal::append(&path, bytes).into()).await.map(drop).map_err(classify)
}

pub fn day_of(path: &Path) -> Option<u64> {
    newest_first::label(path).parse().ok()
}

/// `None` if it is gone.
pub async fn get<T: DeserializeOwned>(objects: &Objects, path: &Path) -> Result<Option<T>> {
    let read = async { objects.get(path).await?.bytes().await };
    let bytes = match read.await.map_err(classify) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        read => read?,
    };
    let decode = |body| ciborium::from_reader(body).map_err(Error::damaged);
    let Stored::V1(value) =
        seal::strip(path, &bytes).and_then(decode).map_err(|error| error.context(path))?;
    Ok(Some(value))
}

/// Likewise, but a damaged object is passed over. It must not keep later usage from being recorded.
pub async fn get_if_intact<T: DeserializeOwned>(
    objects: &Objects,
    path: &Path,
) -> Result<Option<T>> {
    match get(objects, path).await {
        Err(error) if error.kind() == ErrorKind::Damaged => {
            tracing::warn!(%error, "an object of usage is left out");
            Ok(None)
        }
        read => read,
    }
}
