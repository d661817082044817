//! Turns committed log into versions of keys.
//!
//! A [`Feed`] is where calls wait for a position. The first that has to wait starts a `Follower`,
//! which reads the log from then on, and hands it to a `Decoder`. All of that runs in the
//! [`IngestPool`].

mod budget;
mod decoder;
mod feed;
mod follower;

pub(crate) use budget::{IngestBudget, Share};
pub(crate) use feed::Feed;
use silt_base::runtimes::Background;
use silt_base::{ClusterVersion, Result};
use silt_log_client::Acceptors;
use silt_objects::Objects;
use silt_wire::Node;
use silt_wire::protocol::control;
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::task::JoinHandle;

/// How many followers of quiet logs poll at once, for as long as any must.
const QUIET_POLLS_MAX: usize = 256;

/// Threads for background work, so that none of it delays a read, and where it finds the log.
pub(crate) struct IngestPool {
    threads: Handle,
    pub acceptors: Acceptors,
    control: control::Client,
    pub objects: Objects,
    node: Node,
    quiet_polls: Semaphore,
}

impl IngestPool {
    /// Dropping the [`Background`] stops its threads.
    pub fn start(node: &Node, objects: Objects, threads: usize) -> Result<(Self, Background)> {
        let runtime = Background::start("ingest", threads)?;
        let pool = Self {
            threads: runtime.handle().clone(),
            acceptors: Acceptors::new(node.dialer()),
            control: node.control().clone(),
            objects,
            node: node.clone(),
            quiet_polls: Semaphore::new(QUIET_POLLS_MAX),
        };
        Ok((pool, runtime))
    }

    /// Writers of Silt 0.2 wake no follower. So while the cluster may have some, followers of quiet
    /// logs take turns to poll. Afterwards this never returns.
    async fn turn_to_poll(&self) -> SemaphorePermit<'_> {
        if self.node.controllers().cluster_version() >= Some(ClusterVersion::SAFE_RESTORES) {
            return std::future::pending().await;
        }
        self.quiet_polls.acquire().await.expect("nothing closes it")
    }

    pub fn spawn<T: Send + 'static>(
        &self,
        work: impl Future<Output = T> + Send + 'static,
    ) -> JoinHandle<T> {
        self.threads.spawn(work)
    }
}
