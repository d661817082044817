//! A count of bytes in use, with a limit.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use silt_base::metrics::Gauge;

pub struct Budget {
    pub limit: u64,
    /// How much of `limit` may be used for now.
    percent: AtomicU64,
    used: AtomicU64,
    gauge: Gauge,
}

/// Bytes of a budget, which return to it when this is dropped.
pub struct Charge {
    budget: Arc<Budget>,
    bytes: u64,
}

impl Budget {
    pub fn new(limit: u64, gauge: &Gauge) -> Arc<Self> {
        Arc::new(Self {
            limit,
            percent: AtomicU64::new(100),
            used: AtomicU64::new(0),
            gauge: gauge.clone(),
        })
    }

    pub fn present_limit(&self) -> u64 {
        self.limit / 100 * self.percent.load(Relaxed)
    }

    pub fn allow_percent(&self, percent: u64) {
        self.percent.store(percent, Relaxed);
    }

    pub fn used(&self) -> u64 {
        self.used.load(Relaxed)
    }

    pub fn empty_charge(self: &Arc<Self>) -> Charge {
        Charge { budget: self.clone(), bytes: 0 }
    }
}

impl Charge {
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// Records what is already in use, even beyond the limit.
    pub fn resize(&mut self, bytes: u64) {
        let growth = bytes.wrapping_sub(std::mem::replace(&mut self.bytes, bytes));
        self.budget.used.fetch_add(growth, Relaxed);
        self.budget.gauge.inc_by(growth as i64);
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.resize(0);
    }
}
