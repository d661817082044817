//! Object storage in S3, where a wrong endpoint or bucket answers just as the right one does.
//!
//! No request can be tied to another there, so the mark is read anew after each answer that
//! somebody may act on: a put, a listing or "not found". It is read before a series of deletions.
//! After the mark, a put also looks for its object, in case the put alone went to another server.
//! An endpoint that has once shown no mark, or another, must then show the right one many times.

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use futures::future::try_join_all;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryFutureExt};
use object_store::aws::AmazonS3;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{
    CopyOptions, Error, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta,
    ObjectStore, ObjectStoreExt, PutMultipartOptions, PutOptions, PutPayload, PutResult, Result,
};
use tokio::sync::OnceCell;

use crate::directory::SyncFolder;
use crate::identity::{Access, Guard, is_mark, read_mark};
use crate::listing_order::LimitedListings;
use crate::{Objects, failure, newest_first, unsupported};

/// How often a put is sent while its object is not found afterwards.
const PUTS_MAX: usize = 3;
/// An endpoint that sends half of its requests elsewhere passes so many once in four billion tries.
const MARKS_AFTER_A_REFUSAL: usize = 32;

type Listing = BoxStream<'static, Result<ObjectMeta>>;

#[derive(Clone, Debug)]
pub(crate) struct Bucket {
    objects: Objects,
    /// Of the store behind `objects`, which cannot limit a listing.
    limited: Option<Arc<LimitedListings>>,
    guard: Guard,
    /// Set once a put was admitted. Until then none is sent, to spare another cluster's store.
    was_admitted: Arc<OnceCell<()>>,
    /// How often the endpoint has led elsewhere since it was last tried out.
    strays: Arc<AtomicU64>,
}

impl Bucket {
    pub fn new(objects: Objects, guard: Guard) -> Self {
        Self { objects, limited: None, guard, was_admitted: Arc::default(), strays: Arc::default() }
    }

    pub fn in_s3(client: AmazonS3, root: Path, guard: Guard) -> Self {
        let objects = Arc::new(PrefixStore::new(client.clone(), root.clone()));
        Self::new(objects, guard).with_limited_listings(LimitedListings::new(client, root))
    }

    pub fn with_limited_listings(self, limited: LimitedListings) -> Self {
        Self { limited: Some(Arc::new(limited)), ..self }
    }

    async fn admit(self, access: Access) -> Result<()> {
        self.check_mark(access).await?;
        let strays = self.strays.load(Relaxed);
        if strays > 0 {
            try_join_all((0..MARKS_AFTER_A_REFUSAL).map(|_| self.check_mark(access))).await?;
            self.strays.compare_exchange(strays, 0, Relaxed, Relaxed).ok();
        }
        Ok(())
    }

    async fn check_mark(&self, access: Access) -> Result<()> {
        let mark = read_mark(&self.objects).await?;
        if self.guard.admit(mark.as_deref(), Access::Read).is_err() {
            self.strays.fetch_add(1, Relaxed);
        }
        self.guard.admit(mark.as_deref(), access)
    }

    /// Whether `path` has the bytes that were put.
    async fn holds(&self, path: &Path, bytes: &PutPayload, put: &PutResult) -> Result<bool> {
        let size = bytes.content_length() as u64;
        match self.objects.head(path).await {
            Ok(found) if found.size == size && put.e_tag.is_some() && found.e_tag == put.e_tag => {
                Ok(true)
            }
            Err(Error::NotFound { .. }) => Ok(false),
            // Not every server gives the same bytes the same tag, and some proxies break HEAD.
            _ => self.has_bytes(path, bytes).await,
        }
    }

    async fn has_bytes(&self, path: &Path, bytes: &PutPayload) -> Result<bool> {
        Ok(self.objects.get(path).await?.bytes().await? == Bytes::from(bytes.clone()))
    }

    /// Ends `listing` with an error, unless the store then has the mark.
    fn admit_listing(&self, listing: Listing) -> Listing {
        let verdict = self.clone().admit(Access::Read).map_ok(|()| stream::empty());
        listing.chain(verdict.try_flatten_stream()).boxed()
    }

    /// At least the first `count` objects of `folder` by name, in any order.
    fn list_first(&self, limited: Arc<LimitedListings>, folder: Path, count: usize) -> Listing {
        let bucket = Arc::new(self.clone());
        let listing = async move {
            Ok::<_, Error>(match limited.first(bucket.clone(), &folder, count).await? {
                Some(first) => stream::iter(first).map(Ok).boxed(),
                None => bucket.objects.list(Some(&folder)),
            })
        };
        listing.try_flatten_stream().boxed()
    }
}

impl fmt::Display for Bucket {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.objects.fmt(formatter)
    }
}

#[async_trait::async_trait]
impl ObjectStore for Bucket {
    async fn put_opts(&self, path: &Path, bytes: PutPayload, how: PutOptions) -> Result<PutResult> {
        if is_mark(path) {
            return self.objects.put_opts(path, bytes, how).await;
        }
        self.was_admitted.get_or_try_init(|| self.clone().admit(Access::Write)).await?;
        // A sound put's object may have been deleted or replaced at once. To send it again is safe:
        // the client's own retries do that too, so every caller allows for a put that lands late.
        for _ in 0..PUTS_MAX {
            let put = self.objects.put_opts(path, bytes.clone(), how.clone()).await;
            if matches!(put, Ok(_) | Err(Error::AlreadyExists { .. } | Error::NotFound { .. })) {
                self.clone().admit(Access::Write).await?;
            }
            // Only after the mark, or one spell on another server could cover the put and this.
            let is_borne_out = match &put {
                Ok(put) => self.holds(path, &bytes, put).await,
                Err(Error::AlreadyExists { .. }) => match self.has_bytes(path, &bytes).await {
                    // The client repeats a put whose answer was an error, even if it was applied.
                    Ok(true) => {
                        let extensions = Default::default();
                        return Ok(PutResult { e_tag: None, version: None, extensions });
                    }
                    other => other.map(|_| true),
                },
                Err(error) => {
                    crate::refused_writes::note(error, bytes.content_length());
                    return put;
                }
            };
            match is_borne_out {
                Ok(true) => return put,
                Ok(false) | Err(Error::NotFound { .. }) => {}
                Err(error) => return Err(failure(error)),
            }
        }
        Err(failure(format!(
            "{path} was put {PUTS_MAX} times, and is not stored: another node keeps changing it, \
             or the endpoint leads to more than one store"
        )))
    }

    async fn get_opts(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
        let must_last = options.extensions.get::<SyncFolder>().is_some();
        let found = self.objects.get_opts(path, options).await;
        if must_last {
            // S3 shows an object only once it is durable.
            self.clone().admit(Access::Write).await?;
        } else if matches!(found, Err(Error::NotFound { .. })) && !is_mark(path) {
            self.clone().admit(Access::Read).await?;
        }
        found
    }

    fn delete_stream(
        &self,
        paths: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        let bucket = self.clone();
        let deletions = async move {
            let mut paths = paths.peekable();
            if std::pin::Pin::new(&mut paths).peek().await.is_none() {
                return Ok::<_, Error>(stream::empty().boxed());
            }
            bucket.clone().admit(Access::Write).await?;
            Ok(bucket.objects.delete_stream(paths.boxed()))
        };
        deletions.try_flatten_stream().boxed()
    }

    fn list(&self, prefix: Option<&Path>) -> Listing {
        self.admit_listing(self.objects.list(prefix))
    }

    fn list_with_offset(&self, prefix: Option<&Path>, offset: &Path) -> Listing {
        self.admit_listing(match (&self.limited, prefix, newest_first::limit_in(offset)) {
            (Some(limited), Some(folder), Some(count)) => {
                self.list_first(limited.clone(), folder.clone(), count)
            }
            _ => self.objects.list_with_offset(prefix, offset),
        })
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        let listing = self.objects.list_with_delimiter(prefix).await?;
        self.clone().admit(Access::Read).await.map(|()| listing)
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
