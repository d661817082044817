//! Predicts what a new compute will need first, from what its tenant's last few had to wait for.
//!
//! Only names are shared. Each compute reads them itself, at its own position and with its own
//! credentials, so a wrong guess costs a read and nothing else.
//!
//! A guess hides whether it was needed, since Postgres then finds it in the kernel. So it lapses
//! after a number of computes. One that is missed again at once comes back for twice as long.

use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use quick_cache::sync::Cache;
use silt_base::TenantId;

use super::Need;

const TENANTS_REMEMBERED: usize = 256;
/// A need becomes a guess if it is missed again within this many computes.
const PROBATION: u32 = 8;
const FIRST_TERM: u32 = 32;
const ENTRIES_PER_GUESS: usize = 3;
const TERM_MAX: u32 = 128;

/// What one compute waited for, each once, with how long after its start.
pub type Missed = Vec<(Need, Duration)>;

pub struct Habits {
    by_tenant: Cache<TenantId, Arc<Mutex<Habit>>>,
    /// Stands in for a tenant that is not known: all have much the same catalogs.
    of_catalogs: Mutex<Habit>,
    guesses_max: usize,
}

#[derive(Clone, Default)]
struct Habit {
    /// How many computes have been learnt from. It is the clock of the entries.
    computes: u32,
    entries: HashMap<Need, Entry>,
}

#[derive(Clone, Copy)]
struct Entry {
    needed_after: Duration,
    /// It is a guess until the habit's count of computes reaches this.
    lapses_at: u32,
    next_term: u32,
}

impl Habits {
    pub fn new(guesses_max: usize) -> Self {
        Self {
            by_tenant: Cache::new(TENANTS_REMEMBERED),
            of_catalogs: Mutex::default(),
            guesses_max,
        }
    }

    /// In the order in which they are likely to be needed.
    pub fn predict(&self, tenant: TenantId) -> Vec<Need> {
        match self.by_tenant.get(&tenant) {
            Some(habit) => habit.lock().guesses(self.guesses_max),
            None => self.of_catalogs.lock().guesses(self.guesses_max),
        }
    }

    pub fn learn(&self, tenant: TenantId, missed: Missed) {
        let habit = self.by_tenant.get(&tenant).unwrap_or_else(|| {
            let mut of_catalogs = self.of_catalogs.lock();
            let inherited = of_catalogs.clone();
            let catalogs = missed.iter().filter(|(need, _)| need.is_of_catalog());
            of_catalogs.learn(catalogs.cloned().collect(), self.guesses_max);
            Arc::new(Mutex::new(inherited))
        });
        habit.lock().learn(missed, self.guesses_max);
        self.by_tenant.insert(tenant, habit);
    }
}

impl Habit {
    fn guesses(&self, limit: usize) -> Vec<Need> {
        let current = self.entries.iter().filter(|(_, entry)| entry.lapses_at > self.computes);
        let mut guesses: Vec<_> = current.collect();
        guesses.sort_by_key(|(_, entry)| entry.needed_after);
        guesses.into_iter().take(limit).map(|(need, _)| need.clone()).collect()
    }

    fn learn(&mut self, missed: Missed, limit: usize) {
        self.computes += 1;
        let now = self.computes;
        self.entries.retain(|_, entry| entry.lapses_at + PROBATION >= now);
        for (need, needed_after) in missed {
            let has_room = self.entries.len() < limit * ENTRIES_PER_GUESS;
            match self.entries.get_mut(&need) {
                // This compute started before the guess was made.
                Some(entry) if entry.lapses_at >= now => {}
                Some(entry) => {
                    // Terms vary, so that no one compute finds all guesses lapsed.
                    let extra = RandomState::new().hash_one(&need) as u32 % entry.next_term;
                    entry.lapses_at = now + entry.next_term + extra;
                    entry.next_term = TERM_MAX.min(entry.next_term * 2);
                    entry.needed_after = entry.needed_after.min(needed_after);
                }
                None if has_room => {
                    let entry = Entry { needed_after, lapses_at: now, next_term: FIRST_TERM };
                    self.entries.insert(need, entry);
                }
                None => {}
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CATALOG: u32 = 1259;
    const TABLE: u32 = 20_000;
    const TENANT: TenantId = TenantId(1);

    fn name(relation: u32) -> Need {
        Need::Name(format!("base/5/{relation}"))
    }

    /// One compute that needs `relations`, in order. Returns how many it had to wait for.
    fn run(habits: &Habits, tenant: TenantId, relations: &[u32]) -> usize {
        let guesses = habits.predict(tenant);
        let needs =
            relations.iter().zip(0..).map(|(&it, at)| (name(it), Duration::from_millis(at)));
        let missed: Missed = needs.filter(|(need, _)| !guesses.contains(need)).collect();
        let count = missed.len();
        habits.learn(tenant, missed);
        count
    }

    #[test]
    fn what_recurs_is_predicted_in_order_until_it_is_no_longer_needed() {
        let habits = Habits::new(10);
        run(&habits, TENANT, &[TABLE + 7, TABLE + 90, TABLE]);
        assert_eq!(habits.predict(TENANT), []);
        run(&habits, TENANT, &[TABLE + 7, TABLE + 91, TABLE]);
        assert_eq!(habits.predict(TENANT), [name(TABLE + 7), name(TABLE)]);
        for _ in 0..2 * FIRST_TERM {
            run(&habits, TENANT, &[]);
        }
        assert_eq!(habits.predict(TENANT), []);
    }

    #[test]
    fn a_steady_need_is_missed_ever_more_seldom() {
        let habits = Habits::new(10);
        let misses =
            |computes| (0..computes).map(|_| run(&habits, TENANT, &[TABLE])).sum::<usize>();
        assert!(misses(4 * TERM_MAX) <= 10);
        assert!((2..=4).contains(&misses(4 * TERM_MAX)));
    }

    #[test]
    fn a_new_tenant_inherits_only_guesses_about_catalogs() {
        let habits = Habits::new(10);
        for tenant in [1, 2] {
            run(&habits, TenantId(tenant), &[CATALOG, TABLE]);
        }
        assert_eq!(habits.predict(TenantId(3)), [name(CATALOG)]);
    }

    #[test]
    fn guesses_are_limited_to_the_earliest() {
        let habits = Habits::new(2);
        for _ in 0..2 {
            run(&habits, TENANT, &Vec::from_iter(TABLE..TABLE + 100));
        }
        assert_eq!(habits.predict(TENANT), [name(TABLE), name(TABLE + 1)]);
    }
}
