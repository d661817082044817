//! The client that splits a tenant into more shards while all the others use it.

use super::Client;
use crate::record::{Operation, now};

/// Each is a multiple of the one before.
const SHARD_COUNTS: [u8; 3] = [2, 4, 12];
/// A split follows several pauses, so that none comes very early or very late.
const PAUSES: usize = 6;
const PAUSE_MS: u64 = 3000;
const RETRY_PAUSE_MS: u64 = 500;

impl Client {
    pub async fn split_shards(mut self) {
        for shards in SHARD_COUNTS {
            for _ in 0..PAUSES {
                self.rest(PAUSE_MS).await;
            }
            while self.rest(RETRY_PAUSE_MS).await {
                let (world, start) = (&self.world, now());
                let split = world.api.split_tenant(&self.tenant().name, shards);
                if world.attempt("split", split).await.is_ok() {
                    world.record(start, Operation::Split { shards });
                    break;
                }
            }
        }
    }
}
