//! One test's part of a bucket on a real S3, such as the one that `scripts/radosgw.sh` starts.

use std::fs;
use std::path::Path;

use futures::{StreamExt, TryStreamExt};
use object_store::aws::AmazonS3Builder;
use object_store::prefix::PrefixStore;
use object_store::{ObjectStore, ObjectStoreExt};

use crate::s3::node_settings;

/// The server's URL. It has a bucket named `silt`, and the test server's credentials.
const URL_VARIABLE: &str = "TEST_S3_URL";
const BUCKET: &str = "silt";

/// Dropping it deletes its objects.
pub struct RealS3 {
    url: String,
    prefix: String,
}

impl RealS3 {
    /// `None` unless the environment names a server.
    pub fn from_environment() -> Option<Self> {
        let url = std::env::var(URL_VARIABLE).ok()?;
        Some(Self { url, prefix: format!("test-{:016x}", rand::random::<u64>()) })
    }

    /// The variables that make a node keep its objects here.
    pub fn settings(&self) -> Vec<(String, String)> {
        node_settings(&self.url, &format!("{BUCKET}/{}", self.prefix))
    }

    /// Replaces `directory` by a copy of the objects.
    pub fn copy_to(&self, directory: &Path) {
        let _ = fs::remove_dir_all(directory);
        self.with_store(async |store| {
            for object in store.list(None).try_collect::<Vec<_>>().await.unwrap() {
                let bytes = match async { store.get(&object.location).await?.bytes().await }.await {
                    Err(object_store::Error::NotFound { .. }) => continue,
                    bytes => bytes.unwrap(),
                };
                let path = directory.join(object.location.as_ref());
                fs::create_dir_all(path.parent().unwrap()).unwrap();
                fs::write(path, bytes).unwrap();
            }
        });
    }

    /// On a thread of its own, since the caller is not async and may be inside a runtime.
    fn with_store(&self, work: impl AsyncFnOnce(&dyn ObjectStore) + Send) {
        let mut builder = AmazonS3Builder::new().with_bucket_name(BUCKET);
        for (name, value) in silt_test_s3::client_settings(&self.url) {
            builder = builder.with_config(name.to_lowercase().parse().unwrap(), value);
        }
        let store = PrefixStore::new(builder.build().unwrap(), &*self.prefix);
        let runtime = || tokio::runtime::Builder::new_current_thread().enable_all().build();
        std::thread::scope(|scope| drop(scope.spawn(|| runtime().unwrap().block_on(work(&store)))));
    }
}

impl Drop for RealS3 {
    fn drop(&mut self) {
        self.with_store(async |store| {
            let paths = store.list(None).map_ok(|object| object.location).boxed();
            store.delete_stream(paths).count().await;
        });
    }
}
