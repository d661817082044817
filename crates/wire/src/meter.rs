//! Counts in memory what tenants use on one node, until that is saved.

use std::collections::HashMap;
use std::time::Duration;

use parking_lot::Mutex;
use silt_base::{ClusterVersion, Result, TenantId};

use crate::protocol::usage::{Amounts, Hour, Reading};

/// While nothing can be saved, usage that would need more counters is not counted.
const COUNTERS_MAX: usize = 100_000;

/// Invariant: after a save, it has only the counters of the present hour and those with more to save.
#[derive(Default)]
pub struct Meter(Mutex<HashMap<(TenantId, Hour), Counter>>);

#[derive(Clone, Copy)]
struct Counter {
    reading: Reading,
    changes: u64,
    saved_changes: u64,
}

impl Counter {
    fn is_saved(&self) -> bool {
        self.saved_changes == self.changes
    }
}

impl Meter {
    /// A node that crashes loses what it has counted since its last save.
    pub const SAVE_INTERVAL: Duration = Duration::from_mins(5);
    /// How long the last save may hold up a node's stop.
    pub const LAST_SAVE_TIMEOUT: Duration = Duration::from_secs(2);

    pub fn add(&self, tenant: TenantId, amounts: Amounts) {
        self.add_in(Hour::now(), tenant, amounts);
    }

    /// Has the tenant's stored bytes measured again.
    pub fn touch(&self, tenant: TenantId) {
        self.add(tenant, Amounts::default());
    }

    fn add_in(&self, hour: Hour, tenant: TenantId, amounts: Amounts) {
        let mut counters = self.0.lock();
        if counters.len() >= COUNTERS_MAX && !counters.contains_key(&(tenant, hour)) {
            return;
        }
        let counter = counters.entry((tenant, hour)).or_insert_with(|| Counter {
            reading: Reading { counter: rand::random(), tenant, hour, amounts: Amounts::default() },
            changes: 0,
            saved_changes: 0,
        });
        counter.reading.amounts += amounts;
        counter.changes += 1;
    }

    /// Gives `store` the readings that are not saved, if there are any. It is safe to cut short, and
    /// to run twice at once. While nodes of an earlier release may run, it drops them instead.
    pub async fn save<F: Future<Output = Result<()>>>(
        &self,
        version: Option<ClusterVersion>,
        store: impl FnOnce(Vec<Reading>) -> F,
    ) -> Result<()> {
        let Some(version) = version else { return Ok(()) };
        if version < ClusterVersion::PRIMARIES {
            self.0.lock().clear();
        }
        let unsaved = Vec::from_iter(self.0.lock().values().filter(|it| !it.is_saved()).copied());
        if !unsaved.is_empty() {
            store(unsaved.iter().map(|it| it.reading).collect()).await?;
        }
        let (mut counters, now) = (self.0.lock(), Hour::now());
        for Counter { reading, changes, .. } in unsaved {
            let counter = counters.get_mut(&(reading.tenant, reading.hour));
            if let Some(counter) = counter.filter(|it| it.reading.counter == reading.counter) {
                counter.saved_changes = counter.saved_changes.max(changes);
            }
        }
        counters.retain(|(_, hour), counter| *hour == now || !counter.is_saved());
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use silt_base::Error;

    use super::*;

    const FORK: Amounts = Amounts { compute_micros: 0, wal_bytes: 0, forks: 1 };
    const VERSION: Option<ClusterVersion> = Some(ClusterVersion::PRIMARIES);

    /// Returns the readings that the store was given.
    async fn save(meter: &Meter, meanwhile: impl FnOnce() -> Result<()>) -> Vec<Reading> {
        let mut given = Vec::new();
        let store = |readings| {
            given = readings;
            std::future::ready(meanwhile())
        };
        meter.save(VERSION, store).await.ok();
        given
    }

    #[tokio::test]
    async fn a_counter_of_a_past_hour_stays_until_all_of_it_is_saved() {
        let meter = Meter::default();
        let fork = || meter.add_in(Hour(1), TenantId(1), FORK);
        fork();
        let failed = save(&meter, || Err(Error::unavailable("no answer"))).await;
        let overtaken = || {
            fork();
            Ok(())
        };
        assert_eq!(save(&meter, overtaken).await, failed);
        let last = save(&meter, || Ok(())).await;
        assert_eq!((last[0].counter, last[0].amounts.forks), (failed[0].counter, 2));
        assert!(meter.0.lock().is_empty());

        // A clock that goes back begins another counter, which adds to the first.
        fork();
        assert_ne!(save(&meter, || Ok(())).await[0].counter, last[0].counter);
    }

    #[tokio::test]
    async fn nothing_is_sent_or_kept_while_an_earlier_release_may_run() {
        let meter = Meter::default();
        meter.add(TenantId(1), FORK);
        let refuse = async |_| Err(Error::internal("it was sent"));
        meter.save(Some(ClusterVersion::LARGE_TENANTS), refuse).await.unwrap();
        assert!(meter.0.lock().is_empty());
    }
}
