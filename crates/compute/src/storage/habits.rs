//! Predicts what a new compute will read first, from what the last few read.
//!
//! Only names are shared. Each compute asks for them itself, at its own position and with its own
//! credentials, so a wrong guess costs a read and nothing else.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;

use parking_lot::Mutex;
use quick_cache::sync::Cache;
use silt_base::{Key, KeyRange, TenantId};

const TENANTS_REMEMBERED: usize = 256;
/// A request is predicted if this many of the last few computes made it.
const VOTES_NEEDED: usize = 2;
const COMPUTES_REMEMBERED: usize = 4;

/// One thing that a compute asked of storage.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Request {
    /// Any page of the region that begins with this key.
    Region(Key),
    Scan(KeyRange, usize),
}

/// In the order in which they were first made.
pub type Requests = Arc<[Request]>;

pub struct Habits {
    by_tenant: Cache<TenantId, Arc<Habit>>,
    /// Stands in for a tenant that is not known: all have the same catalogs, and many one schema.
    of_everyone: Habit,
}

#[derive(Default)]
struct Habit {
    /// Newest first.
    recent: Mutex<VecDeque<Requests>>,
    prediction: Mutex<Requests>,
}

impl Default for Habits {
    fn default() -> Self {
        Self { by_tenant: Cache::new(TENANTS_REMEMBERED), of_everyone: Habit::default() }
    }
}

impl Habits {
    pub fn predict(&self, tenant: TenantId) -> Requests {
        let own = self.by_tenant.get(&tenant).map(|habit| habit.prediction.lock().clone());
        let own = own.filter(|requests| !requests.is_empty());
        own.unwrap_or_else(|| self.of_everyone.prediction.lock().clone())
    }

    /// Takes the first requests of one compute, each of them once.
    pub fn learn(&self, tenant: TenantId, requests: Requests) {
        let habit = self.by_tenant.get(&tenant).unwrap_or_default();
        habit.learn(requests.clone());
        self.by_tenant.insert(tenant, habit);
        self.of_everyone.learn(requests);
    }
}

impl Habit {
    fn learn(&self, requests: Requests) {
        let mut recent = self.recent.lock();
        recent.truncate(COMPUTES_REMEMBERED - 1);
        recent.push_front(requests);
        // For each request, how many computes made it and how early one did.
        let mut votes: HashMap<&Request, (usize, usize)> = HashMap::new();
        for (place, request) in recent.iter().flat_map(|requests| requests.iter().enumerate()) {
            let (count, earliest) = votes.entry(request).or_insert((0, place));
            (*count, *earliest) = (*count + 1, place.min(*earliest));
        }
        let mut agreed: Vec<_> =
            votes.into_iter().filter(|(_, (count, _))| *count >= VOTES_NEEDED).collect();
        agreed.sort_by_key(|(_, (_, earliest))| *earliest);
        *self.prediction.lock() = agreed.into_iter().map(|(request, _)| request.clone()).collect();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn pages(blocks: &[u32]) -> Requests {
        blocks.iter().map(|&block| Request::Region(Key { block, ..Key::MIN })).collect()
    }

    #[test]
    fn what_recurs_is_predicted_and_a_tenants_own_past_counts_first() {
        let (habits, [one, other, stranger]) = (Habits::default(), [1, 2, 3].map(TenantId));
        habits.learn(one, pages(&[7, 1, 90, 2]));
        assert!(habits.predict(one).is_empty());
        habits.learn(one, pages(&[7, 1, 91, 2]));
        for _ in 0..COMPUTES_REMEMBERED {
            habits.learn(other, pages(&[7, 50]));
        }
        assert_eq!(habits.predict(one), pages(&[7, 1, 2]));
        assert_eq!(habits.predict(stranger), pages(&[7, 50]));
    }
}
