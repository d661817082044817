//! Bounds the requests in progress, so that one tenant's burst leaves room for the others.

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::Mutex;
use silt_base::{Error, Result};

use crate::metrics::METRICS;

/// One tenant may fill one part in this many.
const SHARES: usize = 4;

pub struct Admission {
    limit: usize,
    running: Arc<Mutex<Running>>,
}

#[derive(Default)]
struct Running {
    total: usize,
    /// Holds no zeros.
    by_tenant: HashMap<String, usize>,
}

/// A request's place. Dropping it makes room.
pub struct Admitted {
    running: Arc<Mutex<Running>>,
    tenant: String,
}

impl Admission {
    pub fn new(limit: usize) -> Self {
        Self { limit, running: Arc::default() }
    }

    /// Requests that concern no tenant give the empty name.
    pub fn admit(&self, tenant: &str) -> Result<Admitted> {
        let mut running = self.running.lock();
        let own = running.by_tenant.get(tenant).copied().unwrap_or(0);
        if running.total >= self.limit || own >= self.limit.div_ceil(SHARES) {
            METRICS.requests_refused.inc();
            return Err(Error::busy("too many requests are in progress; retry later"));
        }
        running.total += 1;
        running.by_tenant.insert(tenant.to_owned(), own + 1);
        Ok(Admitted { running: self.running.clone(), tenant: tenant.to_owned() })
    }
}

impl Drop for Admitted {
    fn drop(&mut self) {
        let mut running = self.running.lock();
        running.total -= 1;
        match running.by_tenant.get_mut(&self.tenant) {
            Some(own) if *own > 1 => *own -= 1,
            _ => drop(running.by_tenant.remove(&self.tenant)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_burst_fills_only_its_own_share() {
        let admission = Admission::new(8);
        let admit_all = |tenant| Vec::from_iter((0..9).flat_map(|_| admission.admit(tenant)));
        let mut admitted = Vec::from(["a", "b", "c", "d", "e"].map(admit_all));
        assert_eq!(Vec::from_iter(admitted.iter().map(Vec::len)), [2, 2, 2, 2, 0]);
        admitted.clear();
        assert!(admission.running.lock().by_tenant.is_empty());
        assert!(admission.admit("e").is_ok());
    }
}
