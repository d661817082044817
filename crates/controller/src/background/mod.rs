//! The background work: uploads, cleanup, reclaiming, healing, and the queue of tasks.

mod catalog_space;
mod cleanup;
mod gc_schedule;
mod healing;
mod inspector;
pub mod queue;
mod reclaim;
mod rescue;
mod running;
mod storage_limit;
mod storage_size;
mod uploads;
mod worker;
mod zones;

use std::time::Duration;

use silt_base::{Error, Result};

pub use catalog_space::keep_catalog_from_filling;
pub use cleanup::Cleaner;
pub use gc_schedule::GcSchedule;
pub use healing::Healer;
pub use inspector::Inspector;
pub use reclaim::Reclaimer;
pub use rescue::Rescuer;
pub use running::Running;
pub use storage_limit::StorageLimits;
pub use uploads::Uploader;
pub use worker::Worker;

/// For a call to a page server that reads or rewrites a whole shard.
const LONG_CALL: Duration = Duration::from_secs(6 * 3600);

/// Gives up on background work that is stuck, so that it frees its place and is tried again.
pub async fn within<T>(deadline: Duration, work: impl Future<Output = Result<T>>) -> Result<T> {
    let late = |_| Error::unavailable(format_args!("it was not done within {deadline:?}"));
    tokio::time::timeout(deadline, work).await.map_err(late)?
}
