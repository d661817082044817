//! Turns committed log into versions of keys.
//!
//! A [`Feed`] is where calls wait for a position. The first that has to wait starts a `Follower`,
//! which reads the log from then on, and hands it to a `Decoder`. All of that runs in the
//! [`IngestPool`].

mod budget;
mod decoder;
mod feed;
mod follower;
mod read_ahead;

pub(crate) use budget::{IngestBudget, Share};
pub(crate) use feed::Feed;
use silt_base::Result;
use silt_base::runtimes::Background;
use silt_log_client::Acceptors;
use silt_objects::Objects;
use silt_wire::Node;
use silt_wire::protocol::control;
use tokio::runtime::Handle;
use tokio::task::JoinHandle;

/// Threads for background work, so that none of it delays a read, and where it finds the log.
pub(crate) struct IngestPool {
    threads: Handle,
    pub acceptors: Acceptors,
    control: control::Client,
    pub objects: Objects,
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
        };
        Ok((pool, runtime))
    }

    pub fn spawn<T: Send + 'static>(
        &self,
        work: impl Future<Output = T> + Send + 'static,
    ) -> JoinHandle<T> {
        self.threads.spawn(work)
    }
}
