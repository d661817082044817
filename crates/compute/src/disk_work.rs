//! Keeps calls that a stalled disk would block off the runtime's threads.

use silt_base::{Error, Result};
use tokio::sync::Semaphore;

/// Few of the blocking threads, since page reads need those too.
static THREADS: Semaphore = Semaphore::const_new(32);

/// Work that has begun goes on if this is dropped.
pub async fn on_disk<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> Result<T> {
    let thread = THREADS.acquire().await.map_err(Error::internal)?;
    let work = move || {
        let _thread = thread;
        work()
    };
    tokio::task::spawn_blocking(work).await.map_err(Error::internal)
}
