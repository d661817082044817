//! Watches how full etcd is, and has it compacted if nobody else does that.

use std::time::{Duration, Instant};

use silt_catalog::{Catalog, Upkeep};

use crate::metrics::METRICS;

const INTERVAL: Duration = Duration::from_secs(30);

/// Every controller does this, since a second compaction does no harm.
pub async fn keep_catalog_from_filling(catalog: Catalog, quota_bytes: u64) {
    let mut upkeep = Upkeep::default();
    loop {
        match catalog.tend(&mut upkeep, quota_bytes, Instant::now()).await {
            Ok(None) => return,
            Ok(Some(space)) => {
                METRICS.catalog_bytes.set(space.used_bytes.try_into().unwrap_or(i64::MAX));
                METRICS.catalog_quota_bytes.set(space.quota_bytes.try_into().unwrap_or(i64::MAX));
            }
            Err(error) => tracing::warn!(%error, "cannot see to the space in etcd"),
        }
        tokio::time::sleep(INTERVAL).await;
    }
}
