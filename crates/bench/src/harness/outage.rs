//! What a client does when its machine or its connection fails: it gives up waiting, and tries again.

use std::time::{Duration, Instant};

use silt_base::{Error, Result};

/// Long enough for a gateway that is gone, the next one in the URL, and a start.
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(30);
const RETRY_PAUSE: Duration = Duration::from_millis(200);
const PATIENCE: Duration = Duration::from_secs(120);

/// A time in which one client could not commit.
pub struct Outage {
    /// When it began the transaction that failed.
    pub began: Instant,
    pub ended: Instant,
    pub cause: Error,
}

/// Fails if `work` has not ended within `limit`.
pub async fn within<T>(limit: Duration, work: impl Future<Output = Result<T>>) -> Result<T> {
    let late = |_| Error::unavailable(format_args!("no answer within {limit:?}"));
    tokio::time::timeout(limit, work).await.map_err(late)?
}

/// Repeats `attempt` until it succeeds, for up to two minutes.
pub async fn until_back<T, F>(attempt: impl Fn() -> F) -> Result<T>
where
    F: Future<Output = Result<T>>,
{
    let began = Instant::now();
    loop {
        match within(ATTEMPT_TIMEOUT, attempt()).await {
            Err(_) if began.elapsed() < PATIENCE => tokio::time::sleep(RETRY_PAUSE).await,
            outcome => return outcome,
        }
    }
}
