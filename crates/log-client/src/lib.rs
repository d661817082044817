//! Writes, reads, settles and moves a timeline's log.
//!
//! The decisions are all in `silt-consensus`. This crate adds sockets, timers and object storage.

pub mod archive;
mod census;
mod dates;
mod head;
mod log;
pub mod members_object;
mod reader;
mod runs;
pub mod scrub;
mod sources;
mod writer;

use std::sync::LazyLock;
use std::time::Duration;

pub use census::Census;
pub use dates::{Dates, Witnesses, count_date_objects};
pub use head::Head;
pub use log::{Acceptors, Log};
pub use reader::Reader;
pub use runs::RunPrefix;
use tokio::time::Instant;
pub use writer::{Writer, WriterOptions};

/// How long operations go on without a majority, unless they are told otherwise.
const PATIENCE: Duration = Duration::from_secs(10);

static ORIGIN: LazyLock<Instant> = LazyLock::new(Instant::now);

/// The time, as the state machines count it.
fn now() -> Duration {
    ORIGIN.elapsed()
}

fn instant(time: Duration) -> Instant {
    *ORIGIN + time
}
