//! Opens object storage, a local directory or S3, so that a finished put is durable.
//!
//! The layout of the store:
//!
//! | Prefix | Holds | Written by |
//! |---|---|---|
//! | `cluster`, `catalog-edition/` | which catalog the store belongs to | controllers |
//! | `shard-counts/<tenant>/` | the numbers of shards that the tenant has had | controllers |
//! | `catalog-backup/` | the catalog's rows and changes | controllers |
//! | `images/<image>/` | a snapshot that tenants fork from | controllers |
//! | `tenants/<tenant>/<timeline>/<shard>/` | layers and manifests | the shard's owner |
//! | `tenants/<tenant>/<timeline>/log/` | log that page servers have not uploaded yet | acceptors |

mod hedge;
mod identity;
mod litter;

use std::error::Error as _;
use std::os::unix::fs::DirBuilderExt;
use std::sync::Arc;
use std::time::Duration;

use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{ClientConfigKey, ObjectStore, RetryConfig};
use silt_base::{Context, Error, ImageId, Result, TenantId, TimelineId};

pub use self::hedge::Hedge;
pub use self::identity::{check_identity, claim};
pub use self::litter::Litter;

const S3_SCHEME: &str = "s3://";

/// The prefix of every [`shard_counts_prefix`].
pub const SHARD_COUNTS: &str = "shard-counts";

pub type Objects = Arc<dyn ObjectStore>;

/// Opens a directory, or `s3://bucket/prefix` with the usual `AWS_*` environment variables.
pub fn open(location: &str) -> Result<Objects> {
    let Some(bucket_and_prefix) = location.strip_prefix(S3_SCHEME) else {
        let created = std::fs::DirBuilder::new().recursive(true).mode(0o700).create(location);
        created.context(format_args!("create {location}"))?;
        let store = LocalFileSystem::new_with_prefix(location).map_err(Error::invalid)?;
        return Ok(Arc::new(store.with_fsync(true)));
    };
    check_settings(location)?;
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

/// Finds, without any I/O, the mistakes in S3's settings that would fail every request.
pub fn check_settings(location: &str) -> Result<()> {
    if !location.starts_with(S3_SCHEME) {
        return match location.split_once("://") {
            Some(_) => Err(Error::invalid(format_args!(
                "--object-store takes a directory or s3://bucket/prefix, not {location}; \
                 an endpoint goes in AWS_ENDPOINT"
            ))),
            None => Ok(()),
        };
    }
    let settings = AmazonS3Builder::from_env();
    let allows_http = AmazonS3ConfigKey::Client(ClientConfigKey::AllowHttp);
    let allows_http = settings.get_config_value(&allows_http).is_some_and(|value| {
        ["1", "true", "on", "yes", "y"].contains(&value.to_ascii_lowercase().as_str())
    });
    match settings.get_config_value(&AmazonS3ConfigKey::Endpoint) {
        None => Ok(()),
        Some(url) if url.starts_with("https://") || url.starts_with("http://") && allows_http => {
            Ok(())
        }
        Some(url) if url.starts_with("http://") => Err(Error::invalid(format_args!(
            "the S3 endpoint {url} is plain HTTP: use https://, or set AWS_ALLOW_HTTP=true"
        ))),
        Some(url) => Err(Error::invalid(format_args!(
            "the S3 endpoint {url:?} is not a URL like https://s3.example.com"
        ))),
    }
}

/// Sorts a store's failure by what the caller does next.
pub fn classify(error: object_store::Error) -> Error {
    match error {
        object_store::Error::NotFound { .. } => Error::not_found(error),
        object_store::Error::AlreadyExists { .. } => Error::conflict(error),
        _ => {
            // The library's own message stops short of a refused connection or a bad certificate.
            let causes = std::iter::successors(error.source(), |&cause| cause.source());
            let (text, root) = (error.to_string(), causes.last().map(ToString::to_string));
            let root = root.filter(|root| !text.contains(root)).map(|root| format!(": {root}"));
            Error::unavailable(format_args!("object storage: {text}{}", root.unwrap_or_default()))
        }
    }
}

pub fn image_prefix(image: ImageId) -> Path {
    Path::from(format!("images/{image}"))
}

/// Holds an empty object named after each number of shards, above one, that the tenant has had.
pub fn shard_counts_prefix(tenant: TenantId) -> Path {
    Path::from(format!("{SHARD_COUNTS}/{tenant}"))
}

pub fn tenant_prefix(tenant: TenantId) -> Path {
    Path::from(format!("tenants/{tenant}"))
}

pub fn timeline_prefix(tenant: TenantId, timeline: TimelineId) -> Path {
    Path::from(format!("tenants/{tenant}/{timeline}"))
}
