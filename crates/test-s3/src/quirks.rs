//! A store in memory with the faults that real servers have shown.

use std::collections::BTreeSet;
use std::fmt;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Mutex};

use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt};
use object_store::memory::InMemory;
use object_store::path::Path;
use object_store::{
    CopyOptions, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta, ObjectStore,
    PutMode, PutMultipartOptions, PutOptions, PutPayload, PutResult, Result,
};

#[derive(Debug, Default)]
pub struct QuirkyStore {
    objects: InMemory,
    ignores_conditions: AtomicBool,
    deleted: Arc<Mutex<BTreeSet<Path>>>,
    deleted_names_passed_max: Option<usize>,
}

impl QuirkyStore {
    /// A listing leaves a folder, with no sign, once it has passed so many deleted names in it.
    /// SeaweedFS 4.18 does that after 1,000 in a bucket with versioning.
    pub fn with_versioning(deleted_names_passed_max: usize) -> Self {
        Self { deleted_names_passed_max: Some(deleted_names_passed_max), ..Self::default() }
    }

    /// From now on, creating an object that exists replaces it.
    pub fn ignore_conditions(&self) {
        self.ignores_conditions.store(true, SeqCst);
    }

    pub fn deleted_names(&self) -> usize {
        self.deleted.lock().expect("no holder panics").len()
    }
}

impl fmt::Display for QuirkyStore {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.objects.fmt(formatter)
    }
}

#[async_trait::async_trait]
impl ObjectStore for QuirkyStore {
    async fn put_opts(&self, path: &Path, bytes: PutPayload, how: PutOptions) -> Result<PutResult> {
        let mode = if self.ignores_conditions.load(SeqCst) { PutMode::Overwrite } else { how.mode };
        self.deleted.lock().expect("no holder panics").remove(path);
        self.objects.put_opts(path, bytes, PutOptions { mode, ..how }).await
    }

    async fn get_opts(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
        self.objects.get_opts(path, options).await
    }

    fn delete_stream(
        &self,
        paths: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        let deleted = Arc::clone(&self.deleted);
        let note = move |path: &Path| {
            deleted.lock().expect("no holder panics").insert(path.clone());
        };
        self.objects.delete_stream(paths).inspect_ok(note).boxed()
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        self.list_with_offset(prefix, &Path::default())
    }

    fn list_with_offset(
        &self,
        prefix: Option<&Path>,
        offset: &Path,
    ) -> BoxStream<'static, Result<ObjectMeta>> {
        let deleted = self.deleted.lock().expect("no holder panics");
        let passed = Vec::from_iter(deleted.iter().filter(|path| *path > offset).cloned());
        let max = self.deleted_names_passed_max.unwrap_or(usize::MAX);
        let is_reached = move |ObjectMeta { location, .. }: &ObjectMeta| {
            let is_before = |path: &&Path| *path < location && path.parent() == location.parent();
            std::future::ready(passed.iter().filter(is_before).count() <= max)
        };
        self.objects.list_with_offset(prefix, offset).try_filter(is_reached).boxed()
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
