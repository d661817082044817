//! Opens object storage, a local directory or S3, so that its answers can be relied on.
//!
//! WAL is trimmed, objects are deleted and rows are dropped on these answers. Through
//! [`open_for_cluster`]:
//!
//! - A put that succeeded is durable, in the store that has the cluster's mark.
//! - "Not found", a listing and a deletion are that store's, and never an empty mount point's.
//! - Creating an object that already has the same bytes succeeds in S3, where requests are retried.
//! - An object that is listed or read may be that of a put which is failing, and may vanish again.
//!   Only [`make_durable`] proves that another node's put will last.
//!
//! The layout of the store:
//!
//! | Prefix | Holds | Written by |
//! |---|---|---|
//! | `cluster`, `catalog-editions/` | which catalog the store belongs to | controllers |
//! | `catalog-snapshots/` | backups of the catalog | controllers |
//! | `cluster-versions/<version>` | nothing: an upgrade to that version was finished | controllers |
//! | `conditional-put-probe` | nothing: creating it again must fail | controllers |
//! | `listing-order-probes/` | nothing: they show whether S3 lists by name | a node that misses them |
//! | `write-probe` | zeros: they show that puts work again | a node whose put has failed |
//! | `first-members/<tenant>/<timeline>` | the acceptors of a timeline's first writer | controllers |
//! | `later-members/<tenant>/<timeline>/<generation>` | how a change of its acceptors ended | controllers |
//! | `later-members/<tenant>/[<timeline>/]deleted` | nothing: that tenant or branch is deleted | controllers |
//! | `acceptors/<name>` | its address | that acceptor |
//! | `page-servers/<name>` | the id of its latest run | that page server |
//! | `images/<image>/` | a snapshot that tenants fork from | controllers; page servers free an import's |
//! | `read-profiles/` | which pages computes have read | page servers |
//! | `audit/`, `server-logs/` | the audit log, and Postgres's logs | controllers |
//! | `tenants/<tenant>/<timeline>/<shard>/` | layers and manifests | the shard's owner |
//! | `tenants/<tenant>/<timeline>/log/` | log that page servers have not uploaded yet | acceptors |
//! | `tenants/<tenant>/<timeline>/dates/`, `dates-index` | when its WAL was saved | acceptors, controllers |

pub mod addresses;
mod bucket;
mod conditional_puts;
mod directory;
pub mod disks;
mod hedge;
mod http;
mod identity;
mod listing_order;
pub mod newest_first;
mod pace;
mod refused_writes;
pub mod seal;
mod staging_files;
#[cfg(test)]
mod tests;
mod timeouts;

use std::error::Error as _;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use object_store::path::Path;
use object_store::{ClientConfigKey, GetOptions, ObjectStore, RetryConfig};
use silt_base::{Context, Error, ImageId, Result, TenantId, TimelineId};

use self::bucket::Bucket;
pub use self::conditional_puts::check_conditional_puts;
use self::directory::{Directory, SyncFolder};
pub use self::hedge::Hedge;
use self::identity::Guard;
pub use self::identity::{check_identity, claim};
pub use self::pace::is_slowed;
pub use self::refused_writes::check_writes;
pub use self::staging_files::StagingFiles;

const S3_SCHEME: &str = "s3://";

pub type Objects = Arc<dyn ObjectStore>;

/// Opens a node's store, with no I/O: a directory, or `s3://bucket/prefix` with the usual `AWS_*`
/// environment variables.
///
/// Requests fail, as in an outage, while the store lacks the mark of `cluster_id`. As long as that
/// is not known, any cluster's store may be read, and none written.
pub fn open_for_cluster(
    location: &str,
    cluster_id: impl Fn() -> Option<u128> + Send + Sync + 'static,
) -> Result<Objects> {
    check_settings(location)?;
    let guard = Guard::new(location, cluster_id);
    Ok(match location.strip_prefix(S3_SCHEME) {
        Some(bucket) => Arc::new(open_s3(bucket, guard)?),
        None => Arc::new(Directory::new(location, Some(guard))),
    })
}

/// Opens a directory whatever mark it has, for tests and benchmarks. No node may use this.
pub fn open(directory: &str) -> Result<Objects> {
    std::fs::create_dir_all(directory).context(format_args!("create {directory}"))?;
    Ok(Arc::new(Directory::new(directory, None)))
}

/// Returns once an object that was seen is as durable as if this node had put it.
pub async fn make_durable(objects: &Objects, path: &Path) -> Result<()> {
    let mut options = GetOptions { head: true, ..GetOptions::default() };
    options.extensions.insert(SyncFolder);
    objects.get_opts(path, options).await.map(drop).map_err(classify)
}

/// Every object under `prefix`, in no order.
///
/// A bucket with versioning may leave out what follows many deleted names. Where that would do
/// harm, see [`newest_first`].
pub async fn list(objects: &Objects, prefix: &Path) -> Result<Vec<Path>> {
    let listing = objects.list(Some(prefix)).map_ok(|object| object.location);
    listing.try_collect().await.map_err(classify)
}

/// Deletes those of `paths` that exist.
pub async fn delete_all(objects: &Objects, paths: Vec<Path>) -> Result<()> {
    let mut outcomes = objects.delete_stream(stream::iter(paths).map(Ok).boxed());
    while let Some(outcome) = outcomes.next().await {
        match outcome {
            Ok(_) | Err(object_store::Error::NotFound { .. }) => {}
            Err(error) => return Err(classify(error)),
        }
    }
    Ok(())
}

fn open_s3(bucket_and_prefix: &str, guard: Guard) -> Result<Bucket> {
    let (bucket, prefix) = bucket_and_prefix.split_once('/').unwrap_or((bucket_and_prefix, ""));
    // Callers have deadlines and retries of their own, so give up much sooner than the default.
    let retry = RetryConfig {
        max_retries: 3,
        retry_timeout: Duration::from_secs(10),
        ..Default::default()
    };
    let builder = AmazonS3Builder::from_env().with_bucket_name(bucket).with_retry(retry);
    let builder = builder.with_http_connector(http::connector());
    Ok(Bucket::in_s3(builder.build().map_err(Error::invalid)?, prefix.into(), guard))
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

fn failure(cause: impl Into<Box<dyn std::error::Error + Send + Sync>>) -> object_store::Error {
    object_store::Error::Generic { store: "storage", source: cause.into() }
}

fn unsupported<T>() -> object_store::Result<T> {
    Err(object_store::Error::NotSupported { source: "Silt makes no such request".into() })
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

/// Has a folder of Postgres logs for each timeline.
pub fn server_logs_prefix(tenant: TenantId) -> Path {
    Path::from(format!("server-logs/{tenant}"))
}

pub const READ_PROFILES: &str = "read-profiles";

pub fn read_profiles_of_tenant(tenant: TenantId) -> Path {
    Path::from(format!("{READ_PROFILES}/{tenant}"))
}

/// The inverse of [`read_profile_prefix`], for an object under one.
pub fn owner_of_read_profile(path: &Path) -> Option<(TenantId, TimelineId)> {
    let mut parts = path.prefix_match(&READ_PROFILES.into())?;
    Some((parts.next()?.as_ref().parse().ok()?, parts.next()?.as_ref().parse().ok()?))
}

/// Has one object, which says what forks of the timeline tend to read.
pub fn read_profile_prefix(tenant: TenantId, timeline: TimelineId) -> Path {
    read_profiles_of_tenant(tenant).join(timeline.to_string())
}

pub fn first_members_prefix(tenant: TenantId) -> Path {
    Path::from(format!("{FIRST_MEMBERS}/{tenant}"))
}

pub const FIRST_MEMBERS: &str = "first-members";

pub fn first_members_path(tenant: TenantId, timeline: TimelineId) -> Path {
    first_members_prefix(tenant).join(timeline.to_string())
}

pub fn later_members_of_tenant(tenant: TenantId) -> Path {
    Path::from(format!("later-members/{tenant}"))
}

/// Shows an old catalog that a tenant, or the branch that had one of its timelines, is deleted. It
/// lies where every release removes it with them.
pub fn deletion_note_path(tenant: TenantId, timeline: Option<TimelineId>) -> Path {
    let folder = timeline.map(|timeline| later_members_prefix(tenant, timeline));
    folder.unwrap_or_else(|| later_members_of_tenant(tenant)).join("deleted")
}

pub fn later_members_prefix(tenant: TenantId, timeline: TimelineId) -> Path {
    later_members_of_tenant(tenant).join(timeline.to_string())
}
