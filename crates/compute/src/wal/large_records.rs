//! Has the branches of a tenant take turns with very large WAL records.
//!
//! A record travels whole, so while it does, it is in the memory of this host and of three
//! acceptors, several times over. Any role can make one, on any number of branches at once.
//!
//! Invariant: a turn is taken only for a record that the host has whole, and ends when that is
//! saved. So no Postgres has a say in how long it lasts.

use std::collections::HashMap;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use silt_base::TenantId;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// A run of records that is longer than this waits for a turn.
pub const LARGE_RECORD_BYTES: usize = 4 << 20;
const TURNS_PER_QUEUE: usize = 2;
const TURNS_PER_HOST: usize = 16;

pub struct LargeRecordLimiter {
    host: Arc<Semaphore>,
    /// By tenant and by whether it is for forks, so that a primary never waits behind those.
    queues: Mutex<HashMap<(TenantId, bool), Weak<Semaphore>>>,
}

/// Where one compute waits for its turns.
pub struct Turns {
    queue: Arc<Semaphore>,
    host: Arc<Semaphore>,
}

/// Ends when it is dropped.
pub struct Turn {
    _permits: [OwnedSemaphorePermit; 2],
}

impl Default for LargeRecordLimiter {
    fn default() -> Self {
        Self { host: Arc::new(Semaphore::new(TURNS_PER_HOST)), queues: Mutex::default() }
    }
}

impl LargeRecordLimiter {
    pub fn turns_for(&self, tenant: TenantId, is_fork: bool) -> Turns {
        let mut queues = self.queues.lock();
        queues.retain(|_, queue| queue.strong_count() > 0);
        let queue = queues.get(&(tenant, is_fork)).and_then(Weak::upgrade);
        let queue = queue.unwrap_or_else(|| Arc::new(Semaphore::new(TURNS_PER_QUEUE)));
        queues.insert((tenant, is_fork), Arc::downgrade(&queue));
        Turns { queue, host: self.host.clone() }
    }
}

impl Turns {
    pub async fn take(&self) -> Turn {
        let permit = async |of: &Arc<Semaphore>| {
            of.clone().acquire_owned().await.expect("nothing closes these semaphores")
        };
        Turn { _permits: [permit(&self.queue).await, permit(&self.host).await] }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn a_third_fork_waits_and_neither_its_primary_nor_another_tenant_does() {
        let limiter = LargeRecordLimiter::default();
        let queues = [(1, true), (1, true), (1, true), (1, false), (2, true)]
            .map(|(tenant, is_fork)| limiter.turns_for(TenantId(tenant), is_fork));
        let mut turns = queues.each_ref().map(|queue| queue.take().now_or_never());
        assert_eq!(turns.each_ref().map(Option::is_some), [true, true, false, true, true]);
        turns[0] = None;
        assert!(queues[2].take().now_or_never().is_some());
    }

    #[test]
    fn a_tenant_that_keeps_its_turns_holds_up_no_other_until_the_host_is_full() {
        let limiter = LargeRecordLimiter::default();
        let turn = |tenant| limiter.turns_for(TenantId(tenant), true).take().now_or_never();
        let _kept = [turn(0).unwrap(), turn(0).unwrap()];
        assert!((1..100).all(|tenant| turn(tenant).is_some()));
        assert_eq!(Vec::from_iter((1..100).filter_map(turn)).len(), TURNS_PER_HOST - 2);
    }
}
