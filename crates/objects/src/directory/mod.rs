//! Object storage in a directory, which may be a volume that comes and goes.
//!
//! Each request opens the directory once. It reads the mark, and does all its work, relative to that
//! descriptor. So whatever is mounted or unmounted meanwhile, the mark that was judged is that of
//! the file system which answered. Nothing is held between requests, so a volume can be remounted.

mod root;

use std::fmt;
use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::fs::{DirBuilderExt, FileExt};
use std::sync::Arc;

use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryFutureExt, TryStreamExt};
use object_store::path::Path;
use object_store::{
    CopyOptions, Error, GetOptions, GetResult, GetResultPayload, ListResult, MultipartUpload,
    ObjectMeta, ObjectStore, PutMode, PutMultipartOptions, PutOptions, PutPayload, PutResult,
    Result,
};

use self::root::Root;
use crate::identity::{Access, Guard, is_mark};
use crate::{failure, unsupported};

const DELETIONS_AT_ONCE: usize = 10;

/// Asks a get to make the object's name durable.
#[derive(Clone)]
pub(crate) struct SyncFolder;

#[derive(Clone, Debug)]
pub(crate) struct Directory {
    location: Arc<str>,
    guard: Option<Guard>,
}

impl Directory {
    pub fn new(location: &str, guard: Option<Guard>) -> Self {
        Self { location: location.into(), guard }
    }

    fn request<T: Send + 'static, Work: FnOnce(&Self) -> Result<T> + Send + 'static>(
        &self,
        work: Work,
    ) -> impl Future<Output = Result<T>> + use<T, Work> {
        let directory = self.clone();
        async move { tokio::task::spawn_blocking(move || work(&directory)).await? }
    }

    fn open(&self, access: Access) -> Result<Root> {
        let root = Root::open(&self.location);
        self.admit(root.as_ref(), access)?;
        root.map_err(|error| self.failed(&Path::default(), &error))
    }

    fn admit(&self, root: Result<&Root, &io::Error>, access: Access) -> Result<()> {
        let Some(guard) = &self.guard else { return Ok(()) };
        let mark = match root {
            Ok(root) => root.mark().map_err(|error| self.failed(&Path::default(), &error))?,
            Err(error) if error.kind() == ErrorKind::NotFound => None,
            Err(error) => return Err(self.failed(&Path::default(), error)),
        };
        guard.admit(mark.as_deref(), access)
    }

    fn failed(&self, path: &Path, error: &io::Error) -> Error {
        failure(format!("{}/{path}: {error}", self.location))
    }

    fn failed_to_find(&self, path: &Path, error: io::Error) -> Error {
        match error.kind() {
            ErrorKind::NotFound => Error::NotFound { path: path.to_string(), source: error.into() },
            _ => self.failed(path, &error),
        }
    }

    fn store(&self, path: &Path, payload: &PutPayload, may_replace: bool) -> Result<()> {
        let root = match is_mark(path) {
            true => self.create().map_err(|error| self.failed(&Path::default(), &error))?,
            false => self.open(Access::Write)?,
        };
        root.put(path, payload, may_replace).map_err(|error| match error.kind() {
            ErrorKind::AlreadyExists => {
                Error::AlreadyExists { path: path.to_string(), source: error.into() }
            }
            _ => self.failed(path, &error),
        })
    }

    /// Only a new cluster makes the directory.
    fn create(&self) -> io::Result<Root> {
        let location = std::path::absolute(&*self.location)?;
        let missing = location.ancestors().take_while(|folder| !folder.exists()).count();
        std::fs::DirBuilder::new().recursive(true).mode(0o700).create(&location)?;
        for parent in location.ancestors().skip(1).take(missing) {
            File::open(parent)?.sync_all()?;
        }
        Root::open(&self.location)
    }

    fn fetch(&self, path: Path, options: GetOptions) -> Result<GetResult> {
        let root = Root::open(&self.location);
        let found = root.as_ref().map_err(|error| io::Error::new(error.kind(), error.to_string()));
        let found = found.and_then(|root| root.open_object(&path));
        let must_last = options.extensions.get::<SyncFolder>().is_some();
        // What is found needs no mark: its name has random ids, and its contents a checksum.
        if (found.is_err() || must_last) && !is_mark(&path) {
            self.admit(root.as_ref(), if must_last { Access::Write } else { Access::Read })?;
        }
        let (file, meta) = found.map_err(|error| self.failed_to_find(&path, error))?;
        if must_last {
            let synced = root.and_then(|root| root.sync_folder_of(&path));
            synced.map_err(|error| self.failed(&path, &error))?;
        }
        options.check_preconditions(&meta)?;
        let range = match options.range {
            Some(range) => range.as_range(meta.size).map_err(failure)?,
            None if options.head => 0..0,
            None => 0..meta.size,
        };
        let mut bytes = vec![0; (range.end - range.start) as usize];
        file.read_exact_at(&mut bytes, range.start).map_err(|error| self.failed(&path, &error))?;
        let payload = GetResultPayload::Stream(stream::iter([Ok(Bytes::from(bytes))]).boxed());
        let (attributes, extensions) = Default::default();
        Ok(GetResult { payload, meta, range, attributes, extensions })
    }

    fn walk(&self, prefix: &Path) -> Result<Vec<ObjectMeta>> {
        let (root, mut found) = (self.open(Access::Read)?, Vec::new());
        root.list(prefix, &mut found).map_err(|error| self.failed(prefix, &error))?;
        Ok(found)
    }
}

impl fmt::Display for Directory {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.location)
    }
}

#[async_trait::async_trait]
impl ObjectStore for Directory {
    async fn put_opts(&self, path: &Path, bytes: PutPayload, how: PutOptions) -> Result<PutResult> {
        let may_replace = match how.mode {
            PutMode::Overwrite => true,
            PutMode::Create => false,
            PutMode::Update(_) => return unsupported(),
        };
        let (path, length) = (path.clone(), bytes.content_length());
        let stored = self.request(move |directory| directory.store(&path, &bytes, may_replace));
        stored.await.inspect_err(|error| crate::refused_writes::note(error, length))?;
        Ok(PutResult { e_tag: None, version: None, extensions: Default::default() })
    }

    async fn get_opts(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
        let path = path.clone();
        self.request(move |directory| directory.fetch(path, options)).await
    }

    fn delete_stream(
        &self,
        paths: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        let directory = self.clone();
        let delete = move |path: Path| {
            directory.request(move |directory| {
                let deleted = directory.open(Access::Write)?.delete(&path);
                deleted.map_err(|error| directory.failed_to_find(&path, error)).map(|()| path)
            })
        };
        paths.map_ok(delete).try_buffered(DELETIONS_AT_ONCE).boxed()
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        let prefix = prefix.cloned().unwrap_or_default();
        let listing = self.request(move |directory| directory.walk(&prefix));
        listing.map_ok(|found| stream::iter(found).map(Ok)).try_flatten_stream().boxed()
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        let prefix = prefix.cloned().unwrap_or_default();
        let list = move |directory: &Self| {
            let (root, mut objects) = (directory.open(Access::Read)?, Vec::new());
            let folders = root.list_top(&prefix, &mut objects);
            let common_prefixes = folders.map_err(|error| directory.failed(&prefix, &error))?;
            Ok(ListResult { common_prefixes, objects, extensions: Default::default() })
        };
        self.request(list).await
    }

    async fn put_multipart_opts(
        &self,
        _: &Path,
        _: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        unsupported()
    }

    async fn copy_opts(&self, _: &Path, _: &Path, _: CopyOptions) -> Result<()> {
        unsupported()
    }
}
