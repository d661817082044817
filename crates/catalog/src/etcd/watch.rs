//! Feeds [`crate::Changes`] from etcd's watch.

use std::time::Duration;

use etcd_client::{Client, ConnectOptions, EventType, WatchOptions, WatchResponse};
use silt_base::Result;

use super::request::{EtcdRevision, REQUEST_TIMEOUT, unavailable};
use super::seal::unseal;
use crate::changes::{Changes, Subscriber};

/// A member that is cut off is as silent as an idle one, so after this long the next is watched.
const SILENCE_MAX: Duration = Duration::from_secs(2);
const RETRY_PAUSE: Duration = Duration::from_millis(100);
/// etcd sends up to 1,000 commits at once to a watcher that is behind.
const REPLY_BYTES_MAX: usize = 256 << 20;

/// What it takes to watch. It has connections of its own, so a backlog holds up no request.
#[derive(Clone)]
pub struct Watcher {
    pub endpoints: Vec<String>,
    pub settings: ConnectOptions,
    pub namespace: String,
}

impl Watcher {
    pub async fn follow(&self) -> Result<Changes> {
        let mut members = Vec::new();
        for url in &self.endpoints {
            let client = Client::connect([url], Some(self.settings.clone())).await;
            members.push(client.map_err(unavailable)?);
        }
        let present = members.iter().cloned().map(|mut member| {
            Box::pin(async move {
                let read = member.get("any key", None);
                let reply =
                    tokio::time::timeout(REQUEST_TIMEOUT, read).await.map_err(unavailable)?;
                let revision = reply.map_err(unavailable)?.header().map(|it| it.revision());
                revision.ok_or_else(|| unavailable("a reply has no header"))
            })
        });
        let mut seen = futures::future::select_ok(present).await?.0;
        let ((changes, subscriber), watcher) = (Changes::new(), self.clone());
        tokio::spawn(async move {
            for member in members.iter().cycle().take_while(|_| subscriber.is_wanted()) {
                watcher.watch(member, &mut seen, &subscriber).await;
                tokio::time::sleep(RETRY_PAUSE).await;
            }
        });
        Ok(changes)
    }

    /// Passes on the commits after `seen`, until the member fails or falls silent.
    async fn watch(
        &self,
        member: &Client,
        seen: &mut EtcdRevision,
        subscriber: &Subscriber,
    ) -> Option<()> {
        let mut client = member.watch_client().max_decoding_message_size(REPLY_BYTES_MAX);
        let options = WatchOptions::new().with_prefix().with_start_revision(*seen + 1);
        let watch = client.watch(self.namespace.clone(), Some(options));
        let mut stream = tokio::time::timeout(SILENCE_MAX, watch).await.ok()?.ok()?;
        while subscriber.is_wanted() {
            let reply = tokio::time::timeout(SILENCE_MAX, stream.message()).await.ok()?.ok()??;
            if reply.compact_revision() != 0 {
                subscriber.fail(unavailable("it has compacted changes that were not seen yet"));
            }
            // If this member has a damaged row, the next is asked for the same commits.
            subscriber.publish(self.writes_in(&reply).ok()?);
            let last = reply.events().last().and_then(|event| event.kv());
            *seen = last.map_or(*seen, |pair| pair.mod_revision());
        }
        None
    }

    /// etcd never parts the writes of one commit, unless it is asked to.
    fn writes_in(&self, reply: &WatchResponse) -> Result<Vec<(String, Option<Vec<u8>>)>> {
        let write = |event: &etcd_client::Event| {
            let pair = event.kv().ok_or_else(|| unavailable("an event has no key"))?;
            let key = pair.key().get(self.namespace.len()..).unwrap_or_default();
            match event.event_type() {
                EventType::Put => unseal(key, pair.value()).map(|it| (it.key, Some(it.value))),
                EventType::Delete => Ok((String::from_utf8_lossy(key).into_owned(), None)),
            }
        };
        reply.events().iter().map(write).collect()
    }
}
