//! A tenant's shards as a client knows them, and what becomes of its requests when they are split.
//!
//! A compute hears of a split from its host. Until then it asks for the old shards, whose answers
//! are right for as long as there are any. A client that is not told, such as an export's, or a
//! compute's whose host is cut off from the controllers, asks a page server once a request stalls.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use silt_base::{ErrorKind, Lineage, Result, Shard};
use silt_wire::protocol::pages::Subject;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use crate::failover::ShardRoute;
use crate::{Routes, Servers};

/// A request that takes this long may be for a shard that is no more.
const INQUIRY_INTERVAL: Duration = Duration::from_secs(3);

/// The way to each shard, by number. Never empty.
pub(crate) type Shards = Arc<[Arc<ShardRoute>]>;

pub(crate) struct Layout {
    servers: Servers,
    /// What calls name, unless the credentials hold it.
    lineage: Option<Arc<Lineage>>,
    /// Replaced only by more shards.
    shards: watch::Sender<Shards>,
    /// The requests that stall together share one inquiry.
    last_inquiry: Mutex<Option<Instant>>,
}

impl Layout {
    /// `count` shards with no servers yet.
    pub fn new(servers: Servers, lineage: Option<Arc<Lineage>>, count: u8) -> Self {
        let shards = watch::Sender::new(unrouted(&servers, lineage.as_ref(), count.max(1)));
        Self { servers, lineage, shards, last_inquiry: Mutex::default() }
    }

    pub fn shards(&self) -> Shards {
        self.shards.borrow().clone()
    }

    /// Routes from before a split that is known already are ignored.
    pub fn set_routes(&self, routes: Routes) {
        self.shards.send_if_modified(|shards| {
            let count = routes.len().min(Shard::COUNT_MAX.into());
            let was_split = count > shards.len();
            if was_split {
                *shards = unrouted(&self.servers, self.lineage.as_ref(), count as u8);
            }
            if count == shards.len() {
                let named = shards.iter().zip(routes).filter(|(_, order)| !order.is_empty());
                named.for_each(|(shard, order)| shard.set_order(order));
            }
            was_split
        });
    }

    /// Runs `request` on one set of shards, and from the beginning again if they are split.
    pub async fn run<T, Request: Future<Output = Result<T>>>(
        &self,
        request: impl Fn(Shards) -> Request,
    ) -> Result<T> {
        let mut present = self.shards.subscribe();
        loop {
            let shards = present.borrow_and_update().clone();
            let outcome = tokio::select! {
                biased;
                outcome = request(shards) => outcome,
                _ = present.changed() => continue,
                () = async { Box::pin(self.inquire_while_stalled()).await } => continue,
            };
            // An old shard's owner may have left a last manifest, of layers that were collected.
            if outcome.as_ref().is_err_and(|error| error.kind() == ErrorKind::Damaged) {
                Box::pin(self.inquire()).await;
            }
            if outcome.is_ok() || !present.has_changed().unwrap_or(false) {
                return outcome;
            }
        }
    }

    /// Never returns.
    async fn inquire_while_stalled(&self) {
        loop {
            sleep(INQUIRY_INTERVAL).await;
            let is_due = {
                let mut last = self.last_inquiry.lock();
                let is_due = last.is_none_or(|last| last.elapsed() >= INQUIRY_INTERVAL);
                *last = if is_due { Some(Instant::now()) } else { *last };
                is_due
            };
            if is_due {
                self.inquire().await;
            }
        }
    }

    async fn inquire(&self) {
        let shards = self.shards();
        if let Some(routes) = shards[0].ask_for_routes().await.filter(|it| it.len() > shards.len())
        {
            self.set_routes(routes);
        }
    }
}

fn unrouted(servers: &Servers, lineage: Option<&Arc<Lineage>>, count: u8) -> Shards {
    let subject = |shard| Subject { lineage: lineage.cloned(), shard };
    Shard::all(count)
        .map(|shard| Arc::new(ShardRoute::new(servers.clone(), subject(shard))))
        .collect()
}
