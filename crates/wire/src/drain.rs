//! A node's side of a drain: it says that it is leaving, and serves on while its work goes to others.
//!
//! Each role knows what it has to wait for, and stops the node once that is done.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use crate::Node;

pub const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// A drain that has begun outlasts a restart of its successor, or of the controllers.
const SUCCESSOR_PATIENCE: Duration = Duration::from_secs(15);

/// What a controller says of a node's drain. If controllers differ, the first variant counts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Drain {
    /// The node may still be given work.
    #[default]
    NotAsked,
    /// A page server's active shards have other owners.
    Finished,
    /// New work goes to other nodes.
    UnderWay,
    /// No other node of its role takes work.
    NoSuccessor,
}

impl Node {
    /// Tells the controllers that this node is about to stop. Returns once they have moved its work,
    /// or if nobody can take it.
    pub async fn leave(&self) {
        self.update_status(|status| status.is_leaving = true);
        self.send_heartbeat_now();
        self.leaving().cancel();
        let mut deadline = Instant::now();
        loop {
            match self.controllers().drain() {
                Some(Drain::NotAsked) => {}
                Some(Drain::Finished) => return,
                Some(Drain::UnderWay) => deadline = Instant::now() + SUCCESSOR_PATIENCE,
                Some(Drain::NoSuccessor) | None if Instant::now() < deadline => {}
                Some(Drain::NoSuccessor) | None => {
                    return tracing::info!("no other node can take over");
                }
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Returns once the node is leaving, and every controller that it reaches sends new work elsewhere.
    pub async fn until_relieved(&self) {
        self.leaving().cancelled().await;
        while self.controllers().drain() != Some(Drain::UnderWay) {
            sleep(POLL_INTERVAL).await;
        }
    }
}
