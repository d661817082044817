//! Looks after what is stored: uploads, cleanup, reclaiming, and the queue that drives them.

mod audit;
mod cleanup;
mod pace;
pub mod queue;
mod reclaim;
mod running;
mod uploads;
mod worker;

use std::time::Duration;

pub use audit::Auditor;
pub use cleanup::Cleaner;
pub use pace::Pace;
pub use reclaim::Reclaimer;
pub use running::Running;
pub use uploads::Uploader;
pub use worker::Worker;

/// For a call to a page server that reads or rewrites a whole shard.
const LONG_CALL: Duration = Duration::from_secs(6 * 3600);
