//! A runtime apart from the caller's, so that no read queues behind a flush or a merge.

use silt_base::runtimes::Background;
use silt_base::{Context, Error, Result};
use tokio::task::JoinHandle;

/// `None` stands for the caller's runtime.
pub struct Threads(Option<Background>);

impl Threads {
    pub fn new(count: usize) -> Result<Self> {
        if count == 0 {
            return Ok(Self(None));
        }
        Ok(Self(Some(Background::start("layers", count).context("start background threads")?)))
    }

    pub fn spawn<T: Send + 'static>(
        &self,
        work: impl Future<Output = T> + Send + 'static,
    ) -> JoinHandle<T> {
        match &self.0 {
            Some(runtime) => runtime.handle().spawn(work),
            None => tokio::spawn(work),
        }
    }

    /// Waits for `work`, which runs to its end even if the caller gives up.
    pub async fn run<T: Send + 'static>(
        &self,
        work: impl Future<Output = Result<T>> + Send + 'static,
    ) -> Result<T> {
        self.spawn(work).await.map_err(Error::internal)?
    }
}

/// Runs work that computes or writes files for long, without holding up other tasks.
pub async fn blocking<T: Send + 'static>(
    work: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<T> {
    tokio::task::spawn_blocking(work).await.map_err(Error::internal)?
}
