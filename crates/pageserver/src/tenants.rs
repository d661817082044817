//! What the timelines of one tenant share: their claims, and their part of the server.

use std::collections::HashMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use silt_base::TenantId;
use tokio::sync::Semaphore;

use crate::ingest::{IngestBudget, Share};
use crate::ownership::Claims;

/// Keys being read at once, by all tenants. It bounds the memory of replies that are being built.
pub(crate) const KEYS_IN_FLIGHT_MAX: usize = 16_384;
const WAITERS_MAX: usize = 4096;
const CHORES_MAX: usize = 256;
/// A tenant is popular if it has read at least one key in so many.
const POPULAR_ONE_IN: u64 = 4;
/// Each look at the counts of keys forgets one in so many.
const FORGET_ONE_IN: u64 = 8;

/// However many branches it has, a tenant gets only this much.
pub(crate) struct Tenant {
    /// Threads that may ingest at the same time: half of all.
    pub ingest_turns: Arc<Semaphore>,
    /// Memory for log that waits to be ingested.
    pub ingest_budget: Share,
    /// A quarter of the server's, so that one tenant's slow reads cannot block all others.
    pub keys_in_flight: Semaphore,
    /// Calls that wait for ingest.
    pub waiters: Semaphore,
    /// Uploads, cleanups and scrubs, running or queued.
    pub chores: Semaphore,
    pub claims: Claims,
    pub keys_read_lately: AtomicU64,
}

/// The tenants that have a timeline in memory.
pub(crate) struct Tenants {
    ingest_threads: usize,
    ingest_budget: IngestBudget,
    known: Mutex<HashMap<TenantId, Weak<Tenant>>>,
}

impl Tenants {
    pub fn new(ingest_threads: usize) -> Self {
        Self { ingest_threads, ingest_budget: IngestBudget::default(), known: Mutex::default() }
    }

    pub fn get(&self, id: TenantId) -> Arc<Tenant> {
        let mut known = self.known.lock();
        known.get(&id).and_then(Weak::upgrade).unwrap_or_else(|| {
            let tenant = Arc::new(Tenant {
                ingest_turns: Semaphore::new(self.ingest_threads.div_ceil(2)).into(),
                ingest_budget: self.ingest_budget.share(),
                keys_in_flight: Semaphore::new(KEYS_IN_FLIGHT_MAX / 4),
                waiters: Semaphore::new(WAITERS_MAX),
                chores: Semaphore::new(CHORES_MAX),
                claims: Claims::default(),
                keys_read_lately: AtomicU64::new(0),
            });
            known.insert(id, Arc::downgrade(&tenant));
            tenant
        })
    }

    /// Those that have made a large part of the reads since the last few calls of this.
    pub fn popular(&self) -> Vec<TenantId> {
        let count = |(&id, tenant): (&TenantId, &Weak<Tenant>)| {
            let count = &tenant.upgrade()?.keys_read_lately;
            Some((id, count.fetch_sub(count.load(Relaxed).div_ceil(FORGET_ONE_IN), Relaxed)))
        };
        let mut counts = Vec::from_iter(self.known.lock().iter().filter_map(count));
        let all: u64 = counts.iter().map(|(_, keys)| keys).sum();
        counts.retain(|&(_, keys)| keys > 0 && keys * POPULAR_ONE_IN >= all);
        counts.into_iter().map(|(id, _)| id).collect()
    }

    /// The memory reserved for WAL that is fetched and not yet ingested.
    pub fn ingest_buffer_bytes(&self) -> u64 {
        self.ingest_budget.bytes_taken()
    }

    pub fn forget_unused(&self) {
        self.known.lock().retain(|_, tenant| tenant.strong_count() > 0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_tenant_is_popular_only_while_it_makes_much_of_the_reads() {
        let tenants = Tenants::new(1);
        let [loud, quiet] = [1, 2].map(|id| tenants.get(TenantId(id)));
        assert_eq!(tenants.popular(), []);
        loud.keys_read_lately.store(10_000, Relaxed);
        let looks = Vec::from_iter((0..100).map(|_| {
            quiet.keys_read_lately.fetch_add(100, Relaxed);
            tenants.popular()
        }));
        assert_eq!([&looks[0], &looks[99]], [&[TenantId(1)], &[TenantId(2)]]);
    }
}
