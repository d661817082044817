//! Lets the threads that receive a base backup keep its pages in the cluster.

use bytes::Bytes;
use silt_api::{Client, ImportPart};
use silt_base::{Error, ImageId, Key, KeyRange, Result};
use silt_postgres::image::{ImagePart, Stash};
use silt_postgres::page::PAGE_BYTES;
use tokio::runtime::Handle;

use super::upload::frames;

/// Make it on the runtime, and use it on threads that may block.
pub struct ClusterStash {
    client: Client,
    import: ImageId,
    jobs: usize,
    runtime: Handle,
}

impl ClusterStash {
    pub fn new(client: Client, import: ImageId, jobs: usize) -> Self {
        Self { client, import, jobs, runtime: Handle::current() }
    }

    /// As a task, which just ends if the command is interrupted and the runtime goes.
    fn wait_for<T: Send + 'static>(
        &self,
        request: impl Future<Output = Result<T>> + Send + 'static,
    ) -> Result<T> {
        futures::executor::block_on(self.runtime.spawn(request)).map_err(Error::unavailable)?
    }
}

impl Stash for ClusterStash {
    fn width(&self) -> usize {
        self.jobs
    }

    fn put(&self, batch: u32, first: Key, pages: Bytes) -> Result<()> {
        let (client, import) = (self.client.clone(), self.import);
        let body = move || {
            let (mut rest, mut blocks) = (pages.clone(), first.block..);
            frames(move || {
                let block = blocks.next().filter(|_| !rest.is_empty());
                let key = block.map(|block| Key { block, ..first });
                Ok(key.map(|key| ImagePart::Value(key, rest.split_to(PAGE_BYTES))))
            })
        };
        self.wait_for(
            async move { client.import_part(import, ImportPart::Stashed(batch), body).await },
        )
    }

    fn get(&self, batch: u32, ranges: Vec<KeyRange>) -> Result<Vec<(Key, Bytes)>> {
        let (client, import) = (self.client.clone(), self.import);
        self.wait_for(async move { client.read_stash(import, batch, &ranges).await })
    }
}
