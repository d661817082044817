//! The client that splits a tenant's shards while all the others use it.

use std::time::Duration;

use super::Client;
use super::world::within;
use crate::cue;
use crate::record::{Operation, now};

/// Each shard reads all of the WAL, and one machine runs them all.
const SHARDS_MAX: u8 = 8;
/// Unless the nemesis asks, a split follows several pauses, so that none comes very early.
const PAUSES: usize = 10;
const PAUSE_MS: u64 = 5000;
const RETRY_PAUSE_MS: u64 = 500;
/// A split downloads the tenant, and starts over if a node fails meanwhile.
const SPLIT_PATIENCE: Duration = Duration::from_secs(45);
const LOOK_INTERVAL: Duration = Duration::from_millis(10);

impl Client {
    pub async fn split_shards(mut self) {
        while self.rest(RETRY_PAUSE_MS).await {
            let look = self.world.api.tenant(&self.tenant().name);
            match self.world.attempt("look at a tenant", look).await {
                Ok(tenant) if 2 * tenant.shards > SHARDS_MAX => return,
                Ok(tenant) => {
                    self.until_a_split_is_due().await;
                    self.split_into(2 * tenant.shards).await;
                }
                Err(_) => {}
            }
        }
    }

    async fn until_a_split_is_due(&mut self) {
        let pauses = async {
            for _ in 0..PAUSES {
                self.rest(PAUSE_MS).await;
            }
        };
        tokio::select! {
            () = pauses => {}
            () = cue::SPLIT_IS_WANTED.notified() => {}
        }
    }

    async fn split_into(&self, shards: u8) {
        if self.stop.is_cancelled() {
            return;
        }
        let (world, name, start) = (&self.world, &self.tenant().name, now());
        let watch = async {
            while !world.api.tenant(name).await.is_ok_and(|it| it.shards == shards) {
                tokio::time::sleep(LOOK_INTERVAL).await;
            }
            cue::SPLIT_HAS_SWITCHED.notify_waiters();
            std::future::pending().await
        };
        cue::SPLIT_BEGINS.notify_waiters();
        let api = world.api.retrying_for(SPLIT_PATIENCE);
        let outcome = tokio::select! {
            outcome = within(SPLIT_PATIENCE, api.split_tenant(name, shards)) => outcome,
            never = watch => never,
        };
        match outcome {
            Ok(_) => {
                cue::SPLIT_HAS_SWITCHED.notify_waiters();
                world.record(start, Operation::Split { shards });
            }
            Err(error) => world.record_failure(start, "split", &error),
        }
    }
}
