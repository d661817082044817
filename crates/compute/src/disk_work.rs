//! Keeps calls that a stalled disk would block off the runtime's threads.
//!
//! They get few of its blocking threads, since page reads need those too. So does looking up a
//! peer's name, and a host whose pings wait for that counts as cut off.

use silt_base::{Error, Result};
use tokio::sync::Semaphore;

static THREADS: Semaphore = Semaphore::const_new(32);
static CACHE_THREADS: Semaphore = Semaphore::const_new(64);

/// Work that has begun goes on if this is dropped.
pub async fn on_disk<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> Result<T> {
    on_one_of(&THREADS, work).await
}

/// The same for stores in the page cache. Those all wait while pages are evicted, and no start is to
/// queue behind them.
pub async fn for_the_cache<T: Send + 'static>(
    work: impl FnOnce() -> T + Send + 'static,
) -> Result<T> {
    on_one_of(&CACHE_THREADS, work).await
}

async fn on_one_of<T: Send + 'static>(
    threads: &'static Semaphore,
    work: impl FnOnce() -> T + Send + 'static,
) -> Result<T> {
    let thread = threads.acquire().await.map_err(Error::internal)?;
    let work = move || {
        let _thread = thread;
        work()
    };
    tokio::task::spawn_blocking(work).await.map_err(Error::internal)
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures::future::join_all;

    use super::*;

    #[tokio::test]
    async fn stores_that_hang_leave_threads_for_other_work() {
        const MORE_THAN_ALL_THREADS: usize = 600;
        static DISK: Semaphore = Semaphore::const_new(0);
        let hang = || _ = futures::executor::block_on(DISK.acquire());
        let store = |_| Box::pin(tokio::task::unconstrained(for_the_cache(hang)));
        let mut stores = Vec::from_iter((0..MORE_THAN_ALL_THREADS).map(store));
        for store in &mut stores {
            assert!(futures::poll!(store).is_pending());
        }
        let other = tokio::time::timeout(Duration::from_mins(1), on_disk(|| ())).await;
        DISK.close();
        join_all(stores).await;
        assert_eq!(other, Ok(Ok(())));
    }
}
