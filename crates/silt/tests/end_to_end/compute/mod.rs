//! Stock Postgres on a compute: its host, its scratch, and what it keeps outside tables.

mod abuse;
mod admission;
mod host;
mod postgres_state;
mod scans;
mod scratch;
mod scratch_rule;
mod warm_starts;

use silt_api::Compute;
use silt_testkit::Cluster;

/// The running compute of a branch of the tenant `shop`.
async fn compute_of(cluster: &Cluster, branch: &str) -> Option<Compute> {
    cluster.api().await.compute("shop", branch).await.ok()
}
