//! A tenant's shards as one client knows them, and how it follows a split.
//!
//! An old shard is right or silent, so nothing rests on how soon a client hears of the new ones.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::select_ok;
use parking_lot::Mutex;
use silt_base::{ErrorKind, Lineage, Result, Shard};
use silt_wire::protocol::pages::Subject;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use crate::failover::ShardRoute;
use crate::{Routes, Servers};

/// Hosts get routes every second. A client that has had none for this long asks page servers about
/// splits whenever a request stalls.
const NEWS_KEPT_FOR: Duration = Duration::from_secs(3);
const STALLED_AFTER: Duration = Duration::from_millis(500);
const INQUIRY_TIMEOUT: Duration = Duration::from_secs(2);

/// By number. Never empty.
pub(crate) type Shards = Arc<[Arc<ShardRoute>]>;

pub(crate) struct Layout {
    servers: Servers,
    lineage: Arc<Lineage>,
    /// False if the credentials hold the lineage.
    sends_lineage: bool,
    /// Their count never falls.
    shards: watch::Sender<Shards>,
    /// When it was last given routes, or asked about a split.
    last_news: Mutex<Instant>,
}

impl Layout {
    pub fn new(servers: Servers, lineage: Arc<Lineage>, sends_lineage: bool) -> Self {
        let (shards, last_news) = (watch::Sender::default(), Mutex::new(Instant::now()));
        let layout = Self { servers, lineage, sends_lineage, shards, last_news };
        let first = Shard::all(layout.lineage.shard_count.max(1));
        layout.shards.send_replace(first.map(|shard| layout.route_to(shard)).collect());
        layout
    }

    fn route_to(&self, shard: Shard) -> Arc<ShardRoute> {
        let sent = self.sends_lineage.then(|| self.lineage.clone());
        let subject = Subject::new(sent, self.lineage.shard_count, shard);
        Arc::new(ShardRoute::new(self.servers.clone(), shard, subject))
    }

    pub fn shards(&self) -> Shards {
        self.shards.borrow().clone()
    }

    /// Any server can read any shard, so routes from before a split serve the new shards too.
    pub fn set_routes(&self, routes: Routes) {
        *self.last_news.lock() = Instant::now();
        self.split_into(routes.len().try_into().unwrap_or_default(), &routes);
        let shards = self.shards();
        shards
            .iter()
            .zip(routes.iter().cycle())
            .for_each(|(it, order)| it.set_order(order.clone()));
    }

    /// A shard for which `routes` has none is read where its predecessor was.
    fn split_into(&self, count: u8, routes: &Routes) {
        self.shards.send_if_modified(|shards| {
            let is_news = Shard::can_split(shards.len() as u8, count);
            if is_news {
                let succeed = |(shard, old): (Shard, &Arc<ShardRoute>)| {
                    let new = self.route_to(shard);
                    new.set_order(old.order());
                    new.set_order(
                        routes.get(usize::from(shard.number)).cloned().unwrap_or_default(),
                    );
                    new
                };
                *shards = Shard::all(count).zip(shards.iter().cycle()).map(succeed).collect();
            }
            is_news
        });
    }

    /// Runs `work` on the present shards, and again from its start if those turn out to be split.
    pub async fn run<T, Work>(&self, work: impl Fn(Shards) -> Work) -> Result<T>
    where
        Work: Future<Output = Result<T>>,
    {
        let mut current = self.shards.subscribe();
        loop {
            let shards = current.borrow_and_update().clone();
            let outcome = tokio::select! {
                biased;
                outcome = work(shards) => outcome,
                _ = current.changed() => continue,
                never = self.inquire_while_stalled() => match never {},
            };
            // An old shard's layers and WAL are deleted in time.
            if let Err(error) = &outcome
                && matches!(error.kind(), ErrorKind::Damaged | ErrorKind::NotFound)
            {
                Box::pin(self.inquire()).await;
                if current.has_changed().unwrap_or_default() {
                    continue;
                }
            }
            return outcome;
        }
    }

    async fn inquire_while_stalled(&self) -> Infallible {
        loop {
            sleep(STALLED_AFTER).await;
            if self.takes_turn_to_inquire() {
                Box::pin(self.inquire()).await;
            }
        }
    }

    /// For a caller whose requests are answered, but show no progress.
    pub fn inquire_in_background(self: &Arc<Self>) {
        if self.takes_turn_to_inquire() {
            let layout = self.clone();
            tokio::spawn(async move { layout.inquire().await });
        }
    }

    fn takes_turn_to_inquire(&self) -> bool {
        let mut last_news = self.last_news.lock();
        let is_due = last_news.elapsed() >= NEWS_KEPT_FOR;
        if is_due {
            *last_news = Instant::now();
        }
        is_due
    }

    /// Page servers answer from object storage, so this needs no controller.
    async fn inquire(&self) {
        let shards = self.shards();
        let ask = |server| {
            let server = self.servers.client(server).with_timeout(INQUIRY_TIMEOUT);
            async move { server.last_split(self.lineage.tenant).await }.boxed()
        };
        let calls = Vec::from_iter(shards[0].order().into_iter().map(ask));
        if shards.len() <= usize::from(Shard::SPLIT_COUNT_MAX / 2)
            && !calls.is_empty()
            && let Ok((Some(count), _)) = select_ok(calls).await
        {
            self.split_into(count, &Routes::new());
        }
    }
}
