//! S3's calls, answered from files.

use std::io;
use std::sync::Mutex;
use std::time::SystemTime;

use futures::{StreamExt, TryStreamExt};
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::{Error, ObjectMeta, ObjectStore, ObjectStoreExt, PutMode, PutPayload};
use s3s::dto::{
    CommonPrefix, DeleteObjectInput, DeleteObjectOutput, DeleteObjectsInput, DeleteObjectsOutput,
    DeletedObject, ETag, GetObjectInput, GetObjectOutput, HeadObjectInput, HeadObjectOutput,
    ListObjectsV2Input, ListObjectsV2Output, Object, PutObjectInput, PutObjectOutput, Timestamp,
};
use s3s::{Body, S3, S3Error, S3Request, S3Response, S3Result, s3_error};
use tokio::sync::RwLock;

/// As on S3, so that clients have to page.
const LISTING_ENTRIES_MAX: usize = 1000;

type Reply<T> = S3Result<S3Response<T>>;

pub struct Buckets {
    files: LocalFileSystem,
    /// Shared by the calls that change a folder, and exclusive for removing one.
    folders: RwLock<()>,
    /// The files that were deleted since empty folders were last removed.
    deleted: Mutex<Vec<Path>>,
}

impl Buckets {
    pub fn open(root: &std::path::Path) -> io::Result<Self> {
        std::fs::create_dir_all(root)?;
        let files = LocalFileSystem::new_with_prefix(root)?.with_fsync(true);
        Ok(Self { files, folders: RwLock::default(), deleted: Mutex::default() })
    }

    async fn delete(&self, bucket: &str, key: &str) -> S3Result<()> {
        let (path, changing) = (locate(bucket, key)?, self.folders.read().await);
        match self.files.delete(&path).await {
            Ok(()) | Err(Error::NotFound { .. }) => drop(changing),
            Err(error) => return Err(translate(error)),
        }
        self.deleted.lock().expect("no holder panics").push(path);
        self.remove_empty_folders();
        Ok(())
    }

    /// S3 has no folders. Empty ones would make each listing as slow as all that was ever stored.
    /// While a change is under way, they are left to a later call.
    fn remove_empty_folders(&self) {
        let Ok(_alone) = self.folders.try_write() else { return };
        for path in self.deleted.lock().expect("no holder panics").drain(..) {
            let file = self.files.path_to_filesystem(&path).unwrap_or_default();
            // The bucket stays.
            let mut folders = file.ancestors().skip(1).take(path.parts().count().saturating_sub(2));
            let _ = folders.try_for_each(std::fs::remove_dir);
        }
    }

    /// Everything under a prefix that names a folder, in no order. Folders come without metadata.
    async fn entries(&self, input: &ListObjectsV2Input) -> S3Result<Vec<Entry>> {
        let folder = locate(&input.bucket, input.prefix.as_deref().unwrap_or_default())?;
        let (objects, folders) = if input.delimiter.is_some() {
            let found = self.files.list_with_delimiter(Some(&folder)).await.map_err(translate)?;
            (found.objects, found.common_prefixes)
        } else {
            (self.files.list(Some(&folder)).try_collect().await.map_err(translate)?, Vec::new())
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
        let _changing = self.folders.read().await;
        let put = self.files.put_opts(&path, payload, mode.into()).await.map_err(translate)?;
        Ok(S3Response::new(PutObjectOutput { e_tag: tag(put.e_tag), ..Default::default() }))
    }

    async fn get_object(&self, request: S3Request<GetObjectInput>) -> Reply<GetObjectOutput> {
        let GetObjectInput { bucket, key, range, .. } = request.input;
        let mut object = self.files.get(&locate(&bucket, &key)?).await.map_err(translate)?;
        let meta = object.meta.clone();
        let mut content_range = None;
        if let Some(range) = range {
            object.range = range.check(meta.size)?;
            let (first, last) = (object.range.start, object.range.end - 1);
            content_range = Some(format!("bytes {first}-{last}/{}", meta.size));
        }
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
        let meta = self.files.head(&path).await.map_err(translate)?;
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
        let wanted = request.input.max_keys.and_then(|count| usize::try_from(count).ok());
        let count = wanted.unwrap_or(usize::MAX).min(LISTING_ENTRIES_MAX);
        let is_truncated = entries.len() > count;
        entries.truncate(count);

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

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_folder_goes_with_its_last_object() {
        let root = tempfile::tempdir().unwrap();
        let buckets = Buckets::open(root.path()).unwrap();
        let keys = ["tenant/one/layer", "tenant/other/layer"];
        for key in keys {
            buckets.files.put(&locate("silt", key).unwrap(), "bytes".into()).await.unwrap();
        }
        let left =
            || ["", "tenant", "tenant/one"].map(|it| root.path().join("silt").join(it).exists());
        buckets.delete("silt", keys[0]).await.unwrap();
        assert_eq!(left(), [true, true, false]);
        buckets.delete("silt", keys[1]).await.unwrap();
        assert_eq!(left(), [true, false, false]);
    }
}
