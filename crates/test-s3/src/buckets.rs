//! S3's calls, answered from files or from other test servers.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::io;
use std::time::SystemTime;

use futures::{StreamExt, TryStreamExt};
use object_store::aws::AmazonS3Builder;
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::{
    Error, GetOptions, ObjectMeta, ObjectStore, ObjectStoreExt, PutMode, PutPayload,
};
use s3s::dto::{
    CommonPrefix, DeleteObjectInput, DeleteObjectOutput, DeleteObjectsInput, DeleteObjectsOutput,
    DeletedObject, ETag, GetObjectInput, GetObjectOutput, HeadObjectInput, HeadObjectOutput,
    ListObjectsV2Input, ListObjectsV2Output, Object, PutObjectInput, PutObjectOutput, Timestamp,
};
use s3s::{Body, S3, S3Error, S3Request, S3Response, S3Result, s3_error};

/// As on S3, so that clients have to page.
const LISTING_ENTRIES_MAX: usize = 1000;

type Reply<T> = S3Result<S3Response<T>>;

pub struct Buckets {
    /// Each object is in one of these, by a hash of its name.
    stores: Vec<Box<dyn ObjectStore>>,
}

impl Buckets {
    pub fn open(root: &std::path::Path) -> io::Result<Self> {
        std::fs::create_dir_all(root)?;
        Ok(Self {
            stores: vec![Box::new(LocalFileSystem::new_with_prefix(root)?.with_fsync(true))],
        })
    }

    /// Keeps the objects on the test servers at `urls`, of which there is at least one.
    pub fn spread_over(urls: &[String]) -> io::Result<Self> {
        let mut stores: Vec<Box<dyn ObjectStore>> = Vec::new();
        for url in urls {
            let mut builder = AmazonS3Builder::new().with_bucket_name("spread");
            for (name, value) in crate::client_settings(url) {
                builder = builder.with_config(name.to_lowercase().parse()?, value);
            }
            stores.push(Box::new(builder.build()?));
        }
        Ok(Self { stores })
    }

    fn store_of(&self, path: &Path) -> &dyn ObjectStore {
        let mut hasher = DefaultHasher::new();
        path.hash(&mut hasher);
        &*self.stores[hasher.finish() as usize % self.stores.len()]
    }

    async fn delete(&self, bucket: &str, key: &str) -> S3Result<()> {
        let path = locate(bucket, key)?;
        match self.store_of(&path).delete(&path).await {
            Ok(()) | Err(Error::NotFound { .. }) => Ok(()),
            Err(error) => Err(translate(error)),
        }
    }

    /// Everything under a prefix that names a folder, in no order. Folders come without metadata.
    async fn entries(&self, input: &ListObjectsV2Input) -> S3Result<Vec<Entry>> {
        let listings = self.stores.iter().map(|store| Self::entries_in(&**store, input));
        Ok(futures::future::try_join_all(listings).await?.concat())
    }

    async fn entries_in(
        store: &dyn ObjectStore,
        input: &ListObjectsV2Input,
    ) -> S3Result<Vec<Entry>> {
        let folder = locate(&input.bucket, input.prefix.as_deref().unwrap_or_default())?;
        let (objects, folders) = if input.delimiter.is_some() {
            let found = store.list_with_delimiter(Some(&folder)).await.map_err(translate)?;
            (found.objects, found.common_prefixes)
        } else {
            (store.list(Some(&folder)).try_collect().await.map_err(translate)?, Vec::new())
        };
        let key = |path: &Path| path.as_ref()[input.bucket.len() + 1..].to_owned();
        let objects = objects.into_iter().map(|meta| (key(&meta.location), Some(meta)));
        Ok(objects.chain(folders.iter().map(|path| (key(path) + "/", None))).collect())
    }
}

type Entry = (String, Option<ObjectMeta>);

#[async_trait::async_trait]
impl S3 for Buckets {
    async fn put_object(&self, request: S3Request<PutObjectInput>) -> Reply<PutObjectOutput> {
        let PutObjectInput { bucket, key, body, if_none_match, .. } = request.input;
        let chunks: Vec<_> = (futures::stream::iter(body).flatten().try_collect().await)
            .map_err(|error| s3_error!(IncompleteBody, "{error}"))?;
        let mode = if if_none_match.is_some() { PutMode::Create } else { PutMode::Overwrite };
        let (path, payload) = (locate(&bucket, &key)?, PutPayload::from_iter(chunks));
        let put =
            self.store_of(&path).put_opts(&path, payload, mode.into()).await.map_err(translate)?;
        Ok(S3Response::new(PutObjectOutput { e_tag: tag(put.e_tag), ..Default::default() }))
    }

    async fn get_object(&self, request: S3Request<GetObjectInput>) -> Reply<GetObjectOutput> {
        let GetObjectInput { bucket, key, range, .. } = request.input;
        let path = locate(&bucket, &key)?;
        let store = self.store_of(&path);
        let range = match range {
            Some(range) => Some(range.check(store.head(&path).await.map_err(translate)?.size)?),
            None => None,
        };
        let options = GetOptions::new().with_range(range.clone());
        let object = store.get_opts(&path, options).await.map_err(translate)?;
        let meta = object.meta.clone();
        let content_range =
            range.map(|it| format!("bytes {}-{}/{}", it.start, it.end - 1, meta.size));
        let bytes = object.bytes().await.map_err(translate)?;
        Ok(S3Response::new(GetObjectOutput {
            content_length: Some(bytes.len() as i64),
            content_range,
            last_modified: Some(modified(&meta)),
            e_tag: tag(meta.e_tag),
            body: Some(Body::from(bytes).into()),
            ..Default::default()
        }))
    }

    async fn head_object(&self, request: S3Request<HeadObjectInput>) -> Reply<HeadObjectOutput> {
        let path = locate(&request.input.bucket, &request.input.key)?;
        let meta = self.store_of(&path).head(&path).await.map_err(translate)?;
        Ok(S3Response::new(HeadObjectOutput {
            content_length: Some(meta.size as i64),
            last_modified: Some(modified(&meta)),
            e_tag: tag(meta.e_tag),
            ..Default::default()
        }))
    }

    async fn delete_object(
        &self,
        request: S3Request<DeleteObjectInput>,
    ) -> Reply<DeleteObjectOutput> {
        self.delete(&request.input.bucket, &request.input.key).await?;
        Ok(S3Response::new(DeleteObjectOutput::default()))
    }

    async fn delete_objects(
        &self,
        request: S3Request<DeleteObjectsInput>,
    ) -> Reply<DeleteObjectsOutput> {
        let mut deleted = Vec::new();
        for object in request.input.delete.objects {
            self.delete(&request.input.bucket, &object.key).await?;
            deleted.push(DeletedObject { key: Some(object.key), ..Default::default() });
        }
        Ok(S3Response::new(DeleteObjectsOutput { deleted: Some(deleted), ..Default::default() }))
    }

    async fn list_objects_v2(
        &self,
        request: S3Request<ListObjectsV2Input>,
    ) -> Reply<ListObjectsV2Output> {
        let mut entries = self.entries(&request.input).await?;
        let after = request.input.continuation_token.or(request.input.start_after);
        entries.retain(|(key, _)| Some(key) > after.as_ref());
        entries.sort_by(|(one, _), (other, _)| one.cmp(other));
        entries.dedup_by(|(one, _), (other, _)| one == other);
        let is_truncated = entries.len() > LISTING_ENTRIES_MAX;
        entries.truncate(LISTING_ENTRIES_MAX);

        let mut page = ListObjectsV2Output {
            is_truncated: Some(is_truncated),
            next_continuation_token: entries.last().filter(|_| is_truncated).map(|it| it.0.clone()),
            ..Default::default()
        };
        for (key, meta) in entries {
            match meta {
                Some(meta) => page.contents.get_or_insert_default().push(Object {
                    key: Some(key),
                    size: Some(meta.size as i64),
                    last_modified: Some(modified(&meta)),
                    e_tag: tag(meta.e_tag),
                    ..Default::default()
                }),
                None => {
                    let folder = CommonPrefix { prefix: Some(key) };
                    page.common_prefixes.get_or_insert_default().push(folder);
                }
            }
        }
        Ok(S3Response::new(page))
    }
}

fn locate(bucket: &str, key: &str) -> S3Result<Path> {
    Path::parse(format!("{bucket}/{key}")).map_err(|error| s3_error!(InvalidArgument, "{error}"))
}

fn modified(meta: &ObjectMeta) -> Timestamp {
    SystemTime::from(meta.last_modified).into()
}

fn tag(text: Option<String>) -> Option<ETag> {
    text.map(|text| ETag::Strong(text.trim_matches('"').to_owned()))
}

fn translate(error: Error) -> S3Error {
    match error {
        Error::NotFound { .. } => s3_error!(NoSuchKey),
        Error::AlreadyExists { .. } => s3_error!(PreconditionFailed),
        error => s3_error!(InternalError, "{error}"),
    }
}
