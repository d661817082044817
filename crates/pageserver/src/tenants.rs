//! What the timelines of one tenant share: their claims, and their part of the server.

use std::collections::HashMap;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use silt_base::TenantId;
use tokio::sync::Semaphore;

use crate::ingest::{Room, Share};
use crate::ownership::Claims;

/// Keys being read at once, by all tenants. It bounds the memory of replies that are being built.
pub(crate) const KEYS_IN_FLIGHT_MAX: usize = 16_384;
const WAITERS_MAX: usize = 4096;
const CHORES_MAX: usize = 256;

/// However many branches it has, a tenant gets only this much.
pub(crate) struct Tenant {
    /// Threads that may ingest at the same time: half of all.
    pub ingest_turns: Semaphore,
    /// Memory for log that waits to be ingested.
    pub log_room: Share,
    /// A quarter of the server's, so that one tenant's slow reads cannot block all others.
    pub keys_in_flight: Semaphore,
    /// Calls that wait for ingest.
    pub waiters: Semaphore,
    /// Uploads, cleanups and scrubs, running or queued.
    pub chores: Semaphore,
    pub claims: Claims,
}

/// The tenants that have a timeline in memory.
pub(crate) struct Tenants {
    ingest_threads: usize,
    log_room: Room,
    known: Mutex<HashMap<TenantId, Weak<Tenant>>>,
}

impl Tenants {
    pub fn new(ingest_threads: usize) -> Self {
        Self { ingest_threads, log_room: Room::default(), known: Mutex::default() }
    }

    pub fn get(&self, id: TenantId) -> Arc<Tenant> {
        let mut known = self.known.lock();
        known.get(&id).and_then(Weak::upgrade).unwrap_or_else(|| {
            let tenant = Arc::new(Tenant {
                ingest_turns: Semaphore::new(self.ingest_threads.div_ceil(2)),
                log_room: self.log_room.share(),
                keys_in_flight: Semaphore::new(KEYS_IN_FLIGHT_MAX / 4),
                waiters: Semaphore::new(WAITERS_MAX),
                chores: Semaphore::new(CHORES_MAX),
                claims: Claims::default(),
            });
            known.insert(id, Arc::downgrade(&tenant));
            tenant
        })
    }

    pub fn forget_unused(&self) {
        self.known.lock().retain(|_, tenant| tenant.strong_count() > 0);
    }
}
