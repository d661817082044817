//! Which relations a fill fetches whole. There is no I/O here.
//!
//! A page is worth as much as the chance that the compute reads it. So relations are ranked by the
//! share of their pages that earlier computes read.

use silt_postgres::directory::{StoredFork, is_system};

use crate::profile::Forecast;

/// A relation is hot if a compute reads at least this share of it.
const HOT_SHARE: f32 = 1.0 / 24.0;
/// A table of which it reads less is not worth an eviction.
const USED_SHARE: f32 = 1.0 / 64.0;

#[derive(Clone, Copy)]
pub struct Limits {
    /// For all but the large indexes.
    pub small_pages: u64,
    pub index_pages: u64,
    /// Whether the cache can take `small_pages` without evicting any.
    pub has_room: bool,
}

/// Its parts are fetched in this order.
#[derive(Default)]
pub struct Plan {
    pub hot: Vec<StoredFork>,
    pub used: Vec<StoredFork>,
    /// Those of which little or nothing is known, the smallest first.
    pub unused: Vec<StoredFork>,
    /// Indexes in use for which the other parts had no room.
    pub large_indexes: Vec<StoredFork>,
    /// Whether the whole timeline is within [`Limits::small_pages`].
    pub is_small: bool,
}

impl Plan {
    pub fn new(mut forks: Vec<StoredFork>, forecast: &Forecast, mut left: Limits) -> Self {
        let all: u64 = forks.iter().map(|fork| u64::from(fork.blocks)).sum();
        let mut plan = Self { is_small: all <= left.small_pages, ..Self::default() };
        let use_of =
            |fork: &StoredFork| forecast.forks.get(&fork.first).copied().unwrap_or_default();
        let share = |fork: &StoredFork| use_of(fork).pages / fork.blocks.max(1) as f32;
        // The catalog pages that are likely to be read are listed, so the rest of them come last.
        forks.sort_by(|one, other| {
            (is_system(one.first).cmp(&is_system(other.first)))
                .then(share(other).total_cmp(&share(one)))
                .then(one.blocks.cmp(&other.blocks))
        });
        let is_first_run = forecast.forks.keys().all(|key| is_system(*key));
        for fork in forks {
            let (is_own, share) = (!is_system(fork.first), share(&fork));
            let is_used_index = is_own && use_of(&fork).is_index;
            let part = if is_own && share >= HOT_SHARE {
                &mut plan.hot
            } else if is_used_index || is_own && share >= USED_SHARE {
                &mut plan.used
            } else if is_own && is_first_run || left.has_room {
                &mut plan.unused
            } else {
                continue;
            };
            if take(&mut left.small_pages, fork) {
                part.push(fork);
            } else if is_used_index && take(&mut left.index_pages, fork) {
                plan.large_indexes.push(fork);
            }
        }
        plan
    }
}

fn take(left: &mut u64, fork: StoredFork) -> bool {
    left.checked_sub(fork.blocks.into()).map(|rest| *left = rest).is_some()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::profile::ReadProfile;
    use crate::profile::tests::{TABLE, key};

    const CATALOG: u32 = 1259;
    /// Each relation's number and length, how many of its pages a compute reads, and if it is an index.
    const RELATIONS: [(u32, u32, u32, bool); 8] = [
        (CATALOG, 20, 10, false),
        (TABLE, 5, 0, true),
        (TABLE + 1, 300, 30, true),
        (TABLE + 2, 40, 20, false),
        (TABLE + 3, 500, 10, false),
        (TABLE + 4, 400, 1, false),
        (TABLE + 5, 3000, 30, true),
        (TABLE + 6, 90_000, 100, false),
    ];

    /// The lengths of the relations in each part.
    fn plan(has_run: bool, has_room: bool) -> [Vec<u32>; 4] {
        let mut profile = ReadProfile::default();
        let reader = profile.add_reader();
        for (number, _, read, is_index) in RELATIONS.into_iter().filter(|_| has_run) {
            (0..read).for_each(|block| profile.note_read(reader, key(number, block), is_index));
        }
        let forks = RELATIONS.map(|(it, blocks, ..)| StoredFork { first: key(it, 0), blocks });
        let limits = Limits { small_pages: 2000, index_pages: 8000, has_room };
        let plan = Plan::new(forks.into(), &profile.forecast(None), limits);
        [plan.hot, plan.used, plan.unused, plan.large_indexes]
            .map(|part| part.iter().map(|fork| fork.blocks).collect())
    }

    #[test]
    fn a_full_cache_gets_only_the_relations_that_are_read_most_densely_and_indexes_in_use() {
        assert_eq!(plan(true, false), [vec![40, 300], vec![500], vec![], vec![3000]]);
    }

    #[test]
    fn a_cache_with_room_gets_the_other_small_relations_too() {
        assert_eq!(plan(true, true), [vec![40, 300], vec![500], vec![400, 5, 20], vec![3000]]);
    }

    #[test]
    fn a_first_run_gets_the_smallest_relations_before_any_unlisted_catalog_page() {
        assert_eq!(plan(false, false), [vec![], vec![], vec![5, 40, 300, 400, 500], vec![]]);
    }
}
