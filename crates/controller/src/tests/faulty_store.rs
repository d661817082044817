//! Object storage in memory that fills up, or loses requests.

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::SeqCst};
use std::time::Duration;

use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt};
use object_store::memory::InMemory;
use object_store::path::Path;
use object_store::{
    CopyOptions, Error, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta,
    ObjectStore, PutMultipartOptions, PutOptions, PutPayload, PutResult, Result,
};

#[derive(Debug, Default)]
pub struct FaultyStore {
    objects: Arc<InMemory>,
    pub is_full: AtomicBool,
    pub puts_refused: AtomicU32,
    /// The next such request is never answered.
    pub loses_a_put: AtomicBool,
    pub loses_a_listing: AtomicBool,
    /// Listings that are made while this is set are answered only once `gate` is free.
    pub delays_listings: AtomicBool,
    pub listings_delayed: AtomicU32,
    /// Likewise for puts, which land only then.
    pub delays_puts: AtomicBool,
    pub puts_delayed: AtomicU32,
    pub gate: Arc<tokio::sync::Mutex<()>>,
    /// Puts and listings take any time, and some puts fail and land later.
    pub is_erratic: AtomicBool,
    /// Objects can be read, but not made durable.
    pub fails_to_sync: AtomicBool,
    pub ignores_conditions: AtomicBool,
}

fn some_time() -> tokio::time::Sleep {
    tokio::time::sleep(Duration::from_millis(700).mul_f64(rand::random::<f64>().powi(12)))
}

impl fmt::Display for FaultyStore {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.objects.fmt(formatter)
    }
}

#[async_trait::async_trait]
impl ObjectStore for FaultyStore {
    async fn put_opts(&self, path: &Path, bytes: PutPayload, how: PutOptions) -> Result<PutResult> {
        if self.loses_a_put.swap(false, SeqCst) {
            return std::future::pending().await;
        }
        if self.delays_puts.load(SeqCst) {
            self.puts_delayed.fetch_add(1, SeqCst);
            drop(self.gate.lock().await);
        }
        if self.is_full.load(SeqCst) {
            self.puts_refused.fetch_add(1, SeqCst);
            return Err(Error::Generic { store: "storage", source: "it is full".into() });
        }
        if self.is_erratic.load(SeqCst) {
            let (objects, path) = (self.objects.clone(), path.clone());
            let put = tokio::spawn(async move {
                some_time().await;
                objects.put_opts(&path, bytes, how).await
            });
            return match rand::random_bool(0.3) {
                true => Err(Error::Generic { store: "storage", source: "it timed out".into() }),
                false => put.await.unwrap(),
            };
        }
        let how = if self.ignores_conditions.load(SeqCst) { PutOptions::default() } else { how };
        self.objects.put_opts(path, bytes, how).await
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        if self.delays_listings.load(SeqCst) {
            let (listing, gate) = (self.objects.list(prefix), self.gate.clone());
            self.listings_delayed.fetch_add(1, SeqCst);
            return gate.lock_owned().map(|_| listing).flatten_stream().boxed();
        }
        if self.is_erratic.load(SeqCst) {
            let listing = self.objects.list(prefix);
            return some_time().map(|()| listing).flatten_stream().boxed();
        }
        match self.loses_a_listing.swap(false, SeqCst) {
            true => futures::stream::pending().boxed(),
            false => self.objects.list(prefix),
        }
    }

    async fn get_opts(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
        // Only `make_durable` sends an extension.
        if self.fails_to_sync.load(SeqCst) && !options.extensions.is_empty() {
            return Err(Error::Generic { store: "storage", source: "the sync failed".into() });
        }
        self.objects.get_opts(path, options).await
    }

    fn delete_stream(
        &self,
        paths: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        self.objects.delete_stream(paths)
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        self.objects.list_with_delimiter(prefix).await
    }

    async fn put_multipart_opts(
        &self,
        path: &Path,
        options: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        self.objects.put_multipart_opts(path, options).await
    }

    async fn copy_opts(&self, from: &Path, to: &Path, options: CopyOptions) -> Result<()> {
        self.objects.copy_opts(from, to, options).await
    }
}
