//! One node's view of object storage, which can be slow, fail, or be cut off for good.

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use object_store::path::Path;
use object_store::{
    CopyOptions, Error, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta,
    ObjectStore, ObjectStoreExt, PutMultipartOptions, PutOptions, PutPayload, PutResult, Result,
};
use parking_lot::Mutex;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use silt_objects::Objects;

#[derive(Clone, Debug)]
pub struct Link {
    objects: Objects,
    pub faults: Arc<Mutex<Faults>>,
}

#[derive(Debug)]
pub struct Faults {
    /// The chance that a step fails. A request has two: reaching the store, and coming back.
    pub failure_chance: f64,
    /// Each step takes the first, and a random part of the second on top.
    pub delay_min_ms: u64,
    pub delay_max_ms: u64,
    /// Every step after this many more fails, as if the node had crashed.
    pub steps_left: Option<u64>,
    /// Puts fail and all else works, as when the store is full.
    pub is_read_only: bool,
    /// The next put of a layer takes this long.
    pub next_put_stalls: Option<Duration>,
    pub gets: u64,
    pub lists: u64,
    pub puts: u64,
    pub put_bytes: u64,
    /// Each put of a layer that is under way holds a clone.
    pub putting: Arc<()>,
    random: ChaCha8Rng,
}

impl Link {
    pub fn new(objects: Objects, seed: u64) -> Self {
        let faults = Faults {
            failure_chance: 0.0,
            delay_min_ms: 0,
            delay_max_ms: 0,
            steps_left: None,
            is_read_only: false,
            next_put_stalls: None,
            gets: 0,
            lists: 0,
            puts: 0,
            put_bytes: 0,
            putting: Arc::default(),
            random: ChaCha8Rng::seed_from_u64(seed),
        };
        Self { objects, faults: Arc::new(Mutex::new(faults)) }
    }

    pub async fn step(&self) -> Result<()> {
        let delay = {
            let faults = &mut *self.faults.lock();
            faults.delay_min_ms + faults.random.random_range(0..=faults.delay_max_ms)
        };
        if delay > 0 {
            tokio::time::sleep(Duration::from_millis(delay)).await;
        }
        let faults = &mut *self.faults.lock();
        let is_cut = faults.steps_left == Some(0);
        faults.steps_left = faults.steps_left.map(|steps| steps.saturating_sub(1));
        if is_cut || faults.random.random_bool(faults.failure_chance) {
            return Err(Error::Generic { store: "test", source: "an injected fault".into() });
        }
        Ok(())
    }

    /// A request may fail before it takes effect, or after.
    pub async fn request<T>(&self, request: impl Future<Output = T>) -> Result<T> {
        self.step().await?;
        let answer = request.await;
        self.step().await.map(|()| answer)
    }
}

impl fmt::Display for Link {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a faulty link")
    }
}

fn unused<T>() -> Result<T> {
    Err(Error::NotSupported { source: "the layer store does not make this request".into() })
}

#[async_trait::async_trait]
impl ObjectStore for Link {
    async fn put_opts(&self, path: &Path, bytes: PutPayload, how: PutOptions) -> Result<PutResult> {
        self.faults.lock().puts += 1;
        self.faults.lock().put_bytes += bytes.content_length() as u64;
        let putting =
            path.as_ref().contains("/layers/").then(|| self.faults.lock().putting.clone());
        if let Some(stall) =
            putting.as_ref().and_then(|_| self.faults.lock().next_put_stalls.take())
        {
            tokio::time::sleep(stall).await;
        }
        if self.faults.lock().is_read_only {
            return Err(Error::Generic { store: "test", source: "it is read-only".into() });
        }
        self.request(self.objects.put_opts(path, bytes, how)).await?
    }

    async fn get_opts(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
        self.faults.lock().gets += 1;
        self.request(self.objects.get_opts(path, options)).await?
    }

    fn delete_stream(
        &self,
        paths: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        let link = self.clone();
        let delete = move |path: Path| {
            let link = link.clone();
            async move { link.request(link.objects.delete(&path)).await?.map(|()| path) }
        };
        paths.and_then(delete).boxed()
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        self.list_with_offset(prefix, &Path::default())
    }

    fn list_with_offset(
        &self,
        prefix: Option<&Path>,
        offset: &Path,
    ) -> BoxStream<'static, Result<ObjectMeta>> {
        self.faults.lock().lists += 1;
        let (link, prefix, offset) = (self.clone(), prefix.cloned(), offset.clone());
        let listing = async move {
            link.request(async { link.objects.list_with_offset(prefix.as_ref(), &offset) }).await
        };
        stream::once(listing).try_flatten().boxed()
    }

    async fn put_multipart_opts(
        &self,
        _: &Path,
        _: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        unused()
    }

    async fn list_with_delimiter(&self, _: Option<&Path>) -> Result<ListResult> {
        unused()
    }

    async fn copy_opts(&self, _: &Path, _: &Path, _: CopyOptions) -> Result<()> {
        unused()
    }
}
