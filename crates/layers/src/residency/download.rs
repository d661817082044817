//! Fetches what a resident shard lacks. A shard has a task only while that goes on.

use std::pin::pin;
use std::sync::Arc;

use futures::{StreamExt, stream};
use silt_base::Result;

use super::{DOWNLOADS_AT_ONCE, Residency, ShardName};
use crate::background::Chore;
use crate::storage::{Layer, requests_for};

impl Residency {
    /// After a failure it ends. The shard's next use or upload starts it again.
    pub(super) async fn download(self: Arc<Self>, name: ShardName, chore: Arc<Chore>) {
        while chore.begin_round() {
            let this = self.clone();
            // It fails only when the runtime is shutting down.
            let _ = tokio::task::spawn_blocking(move || this.free_replaced(name)).await;
            if let Err(error) = self.fetch(name, &self.lacking(name)).await {
                let (tenant, shard) = name;
                tracing::warn!(%tenant, %shard, %error, "cannot download a resident shard");
            }
        }
    }

    fn free_replaced(&self, name: ShardName) {
        let take = |shard: &mut super::ActiveShard| std::mem::take(&mut shard.replaced);
        let replaced = self.state.lock().shards.get_mut(&name).map(take);
        for layer in replaced.unwrap_or_default() {
            self.chunks.remove(&layer, 0..layer.record.bytes());
        }
    }

    fn lacking(&self, name: ShardName) -> Vec<Arc<Layer>> {
        let state = self.state.lock();
        let shard = state.shards.get(&name).filter(|shard| shard.is_resident);
        let layers = shard.into_iter().flat_map(super::ActiveShard::layers);
        layers
            .filter(|it| self.chunks.cached_bytes(it) < self.chunks.slot_bytes(it))
            .cloned()
            .collect()
    }

    fn is_resident(&self, name: ShardName) -> bool {
        self.state.lock().shards.get(&name).is_some_and(|shard| shard.is_resident)
    }

    /// All directories go first: with them, a read that misses waits for one request and not two.
    async fn fetch(&self, name: ShardName, layers: &[Arc<Layer>]) -> Result<()> {
        let from = |layer: &Arc<Layer>, start| {
            requests_for((layer.clone(), self.chunks.numbers(start..layer.record.bytes())))
        };
        let mut spans =
            Vec::from_iter(layers.iter().flat_map(|it| from(it, it.record.directory.offset)));
        spans.extend(layers.iter().flat_map(|it| from(it, 0)));
        let requests = stream::iter(spans).map(|(layer, numbers)| async move {
            let _turn = self.download_turns.take(name.0).await;
            match self.is_resident(name) {
                true => Some(self.chunks.prefetch(&layer, numbers).await),
                false => None,
            }
        });
        let mut outcomes = pin!(requests.buffer_unordered(DOWNLOADS_AT_ONCE / 2));
        while let Some(Some(outcome)) = outcomes.next().await {
            // A merge may have replaced a layer meanwhile. Damage is left for reads to report.
            if outcome.as_ref().is_err_and(silt_base::Error::is_retryable) {
                return outcome;
            }
        }
        Ok(())
    }
}
