//! Shares a few places to work fairly between tenants.

use std::collections::HashMap;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use silt_base::TenantId;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio_util::task::AbortOnDropHandle;

/// Work queues first for its tenant's share, by default half, and only then for a place. So a
/// tenant with a thousand jobs is ahead of another's by a few at most. Long jobs queue again after
/// every layer or key range.
pub struct Turns {
    places: Arc<Semaphore>,
    share: usize,
    total: usize,
    /// Places that no work may have for now. Each is a task that takes one and then only waits.
    withheld: Mutex<Vec<AbortOnDropHandle<()>>>,
    /// Only tenants that are working or waiting.
    shares: Mutex<HashMap<TenantId, Weak<Semaphore>>>,
}

pub struct Turn {
    _permits: [OwnedSemaphorePermit; 2],
}

impl Turns {
    pub fn new(places: usize) -> Self {
        let places = places.max(2);
        Self::with_share(places, places / 2)
    }

    pub fn with_share(places: usize, share: usize) -> Self {
        assert!((1..places).contains(&share), "one tenant must leave a place for the others");
        let (withheld, shares) = Default::default();
        Self { places: Semaphore::new(places).into(), share, total: places, withheld, shares }
    }

    /// How many turns one tenant can have at once.
    pub fn share(&self) -> usize {
        self.share
    }

    /// Lets work have only `percent` of the places, and at least two. Work that has a turn or is
    /// next in line keeps it.
    pub fn allow_percent(&self, percent: u64) {
        let allowed = (self.total * percent as usize).div_ceil(100).clamp(2, self.total);
        self.withheld.lock().resize_with(self.total - allowed, || {
            let places = self.places.clone();
            AbortOnDropHandle::new(tokio::spawn(async move {
                let _place = places.acquire().await;
                std::future::pending().await
            }))
        });
    }

    pub async fn take(&self, tenant: TenantId) -> Turn {
        let share = self.share_of(tenant).acquire_owned().await;
        let place = self.places.clone().acquire_owned().await;
        Turn { _permits: [share, place].map(|permit| permit.expect("nothing closes a semaphore")) }
    }

    fn share_of(&self, tenant: TenantId) -> Arc<Semaphore> {
        let mut shares = self.shares.lock();
        shares.get(&tenant).and_then(Weak::upgrade).unwrap_or_else(|| {
            let share = Arc::new(Semaphore::new(self.share));
            shares.retain(|_, share| share.strong_count() > 0);
            shares.insert(tenant, Arc::downgrade(&share));
            share
        })
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn a_tenant_with_many_jobs_leaves_room_for_another() {
        let turns = Turns::new(4);
        let mut crowd: Vec<_> = (0..100).map(|_| turns.take(TenantId(1)).boxed()).collect();
        let working: Vec<_> = crowd.iter_mut().filter_map(FutureExt::now_or_never).collect();
        assert_eq!(working.len(), 2);
        assert!(tokio::task::unconstrained(turns.take(TenantId(2))).now_or_never().is_some());
    }
}
