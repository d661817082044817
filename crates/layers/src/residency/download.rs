//! Fetches what a resident shard lacks. A shard has a task only while that goes on.

use std::collections::{HashMap, HashSet};
use std::pin::pin;
use std::sync::Arc;

use futures::{StreamExt, stream};
use silt_base::Result;

use super::{DOWNLOADS_AT_ONCE, Listing, Residency, ShardName};
use crate::background::Chore;
use crate::format::LayerId;
use crate::storage::{Home, Layer, requests_for};

/// Layers that are missing from object storage, or damaged there.
type Unfetched = HashMap<Home, HashSet<LayerId>>;

impl Residency {
    /// After a failure it ends. The shard's next use or upload starts it again.
    pub(super) async fn download(self: Arc<Self>, name: ShardName, chore: Arc<Chore>) {
        while chore.begin_round() {
            let this = self.clone();
            // It fails only when the runtime is shutting down.
            let _ = tokio::task::spawn_blocking(move || this.free_replaced(name)).await;
            if let Err(error) = self.complete(name).await {
                let (tenant, shard) = name;
                tracing::warn!(%tenant, %shard, %error, "cannot download a resident shard");
            }
        }
    }

    /// A list may be older than a merge or a purge, so the manifest decides about what is missing.
    async fn complete(self: &Arc<Self>, name: ShardName) -> Result<()> {
        for (home, unfetched) in self.fetch(name, &self.lacking(name)).await? {
            match Listing::newest(self.chunks.objects(), home).await {
                Ok(newest) => self.renew(name, home, &unfetched, newest),
                Err(error) if error.is_retryable() => return Err(error),
                // Damage is left for reads and scrubs to report.
                Err(_) => {}
            }
        }
        Ok(())
    }

    /// Acts only if that takes an `unfetched` layer off the list, so a lost one causes no loop.
    fn renew(
        self: &Arc<Self>,
        name: ShardName,
        home: Home,
        unfetched: &HashSet<LayerId>,
        newest: Listing,
    ) {
        let current: HashSet<_> = newest.layers.iter().map(|it| it.record.id).collect();
        let outdated = unfetched - &current;
        let mut state = self.state.lock();
        let Some(shard) = state.shards.get_mut(&name) else { return };
        let Some(member) = shard.members.get_mut(&home) else { return };
        if !member.listing.layers.iter().any(|it| outdated.contains(&it.record.id)) {
            return;
        }
        if newest.manifest.is_none() {
            return state.remove_members(name..=name, |other, _| other == home);
        }
        // After a restore from a backup, the outdated list has the higher rank.
        member.listing.manifest = None;
        let last_used = member.last_used;
        self.set_member(shard, home, newest, last_used);
        self.settle(&mut state, name, false);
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
    async fn fetch(&self, name: ShardName, layers: &[Arc<Layer>]) -> Result<Unfetched> {
        let from = |layer: &Arc<Layer>, start| {
            requests_for((layer.clone(), self.chunks.numbers(start..layer.record.bytes())))
        };
        let mut spans =
            Vec::from_iter(layers.iter().flat_map(|it| from(it, it.record.directory.offset)));
        spans.extend(layers.iter().flat_map(|it| from(it, 0)));
        let requests = stream::iter(spans).map(|(layer, numbers)| async move {
            let _turn = self.download_turns.take(name.0).await;
            match self.is_resident(name) {
                true => Some((self.chunks.prefetch(&layer, numbers).await, layer)),
                false => None,
            }
        });
        let mut outcomes = pin!(requests.buffer_unordered(DOWNLOADS_AT_ONCE / 2));
        let mut unfetched = Unfetched::new();
        while let Some(Some((outcome, layer))) = outcomes.next().await {
            match outcome {
                Ok(()) => {}
                Err(error) if error.is_retryable() => return Err(error),
                Err(_) => drop(unfetched.entry(layer.home).or_default().insert(layer.record.id)),
            }
        }
        Ok(unfetched)
    }
}
