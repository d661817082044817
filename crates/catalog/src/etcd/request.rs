//! What every request to etcd has in common: its deadline, its errors, and being counted.

use std::sync::LazyLock;
use std::time::Duration;

use etcd_client::ResponseHeader;
use silt_base::metrics::{Counter, register};
use silt_base::{Error, Result};

/// Longer than etcd takes to elect a leader.
pub const REQUEST_TIMEOUT: Duration = Duration::from_secs(3);

static REQUESTS: LazyLock<Counter> = LazyLock::new(|| {
    register("controller_etcd_requests", "Requests sent to members of etcd", Counter::default())
});

/// etcd's own count of the commits that a member has applied.
pub type EtcdRevision = i64;

pub async fn patiently<T>(
    request: impl Future<Output = Result<T, etcd_client::Error>>,
) -> Result<T> {
    REQUESTS.inc();
    match tokio::time::timeout(REQUEST_TIMEOUT, request).await {
        Ok(Ok(reply)) => Ok(reply),
        Ok(Err(etcd_client::Error::GRpcStatus(status))) => Err(unavailable(status.message())),
        Ok(Err(error)) => Err(unavailable(error)),
        Err(_) => Err(unavailable("no answer")),
    }
}

pub fn revision_in(header: Option<&ResponseHeader>) -> Result<EtcdRevision> {
    header.map(ResponseHeader::revision).ok_or_else(|| unavailable("a reply has no header"))
}

pub fn unavailable(reason: impl std::fmt::Display) -> Error {
    Error::unavailable(format_args!("the catalog (etcd) is unavailable: {reason}"))
}
