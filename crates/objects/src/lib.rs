//! Opens object storage, a local directory or S3, so that a finished put is durable.
//!
//! The layout of the store:
//!
//! | Prefix | Holds | Written by |
//! |---|---|---|
//! | `cluster`, `catalog-edition/` | which catalog the store belongs to | controllers |
//! | `images/<image>/` | a snapshot that tenants fork from | controllers |
//! | `tenants/<tenant>/<timeline>/<shard>/` | layers and manifests | the shard's owner |
//! | `tenants/<tenant>/<timeline>/log/` | log that page servers have not uploaded yet | acceptors |

mod litter;

use std::sync::Arc;
use std::time::Duration;

use object_store::aws::AmazonS3Builder;
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{ObjectStore, RetryConfig};
use silt_base::{Context, Error, ImageId, Result, TenantId, TimelineId};

pub use self::litter::Litter;

const S3_SCHEME: &str = "s3://";

pub type Objects = Arc<dyn ObjectStore>;

/// Opens a directory, or `s3://bucket/prefix` with the usual `AWS_*` environment variables.
pub fn open(location: &str) -> Result<Objects> {
    let Some(bucket_and_prefix) = location.strip_prefix(S3_SCHEME) else {
        std::fs::create_dir_all(location).context(format_args!("create {location}"))?;
        let store = LocalFileSystem::new_with_prefix(location).map_err(Error::invalid)?;
        return Ok(Arc::new(store.with_fsync(true)));
    };
    let (bucket, prefix) = bucket_and_prefix.split_once('/').unwrap_or((bucket_and_prefix, ""));
    // Callers have deadlines and retries of their own, so give up much sooner than the default.
    let retry = RetryConfig {
        max_retries: 3,
        retry_timeout: Duration::from_secs(10),
        ..Default::default()
    };
    let builder = AmazonS3Builder::from_env().with_bucket_name(bucket).with_retry(retry);
    Ok(Arc::new(PrefixStore::new(builder.build().map_err(Error::invalid)?, prefix)))
}

/// Sorts a store's failure by what the caller does next.
pub fn classify(error: object_store::Error) -> Error {
    match error {
        object_store::Error::NotFound { .. } => Error::not_found(error),
        object_store::Error::AlreadyExists { .. } => Error::conflict(error),
        _ => Error::unavailable(format_args!("object storage: {error}")),
    }
}

pub fn image_prefix(image: ImageId) -> Path {
    Path::from(format!("images/{image}"))
}

pub fn tenant_prefix(tenant: TenantId) -> Path {
    Path::from(format!("tenants/{tenant}"))
}

pub fn timeline_prefix(tenant: TenantId, timeline: TimelineId) -> Path {
    Path::from(format!("tenants/{tenant}/{timeline}"))
}
