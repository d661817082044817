//! Picks the computes that give way to a start, when a host lacks places or memory.
//!
//! A tenant's *fair share* is an even part of what computes can have, among the host's tenants and
//! the start's. Whoever is furthest over it gives way, and nobody who is within it.

use std::cmp::Reverse;
use std::collections::{BTreeSet, HashMap};
use std::time::{Duration, Instant};

use silt_base::TenantId;

/// Bounds the stops that run side by side, and the time that choosing takes.
const VICTIMS_AT_ONCE: usize = 64;

/// In the order in which a tenant's computes give way.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Rank {
    /// Any read-only compute, too.
    Fork,
    Protected,
    Main,
}

/// What one compute has of the thing that is scarce.
#[derive(Clone, Copy)]
pub struct Holding {
    pub tenant: TenantId,
    pub amount: u64,
    pub rank: Rank,
    /// Its stop then takes longer.
    pub has_unlogged_data: bool,
    pub is_stopping: bool,
    pub idle_for: Duration,
    pub ready_at: Instant,
}

/// What a start needs of it.
#[derive(Clone, Copy)]
pub struct Need {
    pub tenant: TenantId,
    /// What its tenant is about to have beyond its holdings.
    pub coming: u64,
    /// How much must be freed before anything can start.
    pub deficit: u64,
    /// No `main` or protected branch gives way where other programs leave computes less than this.
    pub production_pool_min: u64,
}

/// What one tenant has.
#[derive(Clone, Copy, Default)]
struct Account {
    forks: u64,
    production: u64,
}

impl Account {
    fn total(self) -> u64 {
        self.forks + self.production
    }
}

/// Nobody gives way to a start whose tenant is about to have more than half as much.
pub fn is_excessive(amount: u64, about_to_have: u64) -> bool {
    amount >= 2 * about_to_have
}

/// Who would have had to give way at an earlier look.
#[derive(Default)]
pub struct Suspects(BTreeSet<(TenantId, Rank)>);

impl Suspects {
    /// Whether `victims` may go now. Anything more than one fork takes two looks: a process that
    /// exits stops counting before its memory is free, and others would be blamed for that.
    pub fn confirm(&mut self, victims: &[Holding]) -> bool {
        match victims {
            [] | [Holding { rank: Rank::Fork, .. }] => true,
            [first, ..] => !self.0.insert((first.tenant, first.rank)),
        }
    }
}

/// The indexes of the computes that give way together: one, or as many forks of one tenant as
/// would have to one after the other.
pub fn victims(holdings: &[Holding], mut need: Need) -> Vec<usize> {
    let (mut left, mut indexes) = (holdings.to_vec(), Vec::from_iter(0..holdings.len()));
    let mut chosen = Vec::<usize>::new();
    while need.deficit > 0
        && chosen.len() < VICTIMS_AT_ONCE
        && let Some(place) = victim(&left, need)
    {
        let next = left.remove(place);
        let goes_with = |first: Holding| {
            (first.tenant, first.rank, next.rank) == (next.tenant, Rank::Fork, Rank::Fork)
        };
        if chosen.first().is_some_and(|&first| !goes_with(holdings[first])) {
            break;
        }
        chosen.push(indexes.remove(place));
        need.deficit = need.deficit.saturating_sub(next.amount);
    }
    chosen
}

/// The index of the compute that gives way first.
///
/// A fork answers for all that its tenant has. A `main` or a protected branch answers only for what
/// those have, so that no pull request can have one displaced. Among equals it is the largest, else
/// the lowest in rank, one without unlogged data, one that is stopping anyway, the idlest or the newest.
///
/// There is none if all that may give way would not free enough, as when other programs have the
/// machine's memory.
fn victim(holdings: &[Holding], need: Need) -> Option<usize> {
    let mut accounts =
        HashMap::from([(need.tenant, Account { forks: need.coming, production: 0 })]);
    for holding in holdings {
        let account = accounts.entry(holding.tenant).or_default();
        match holding.rank {
            Rank::Fork => account.forks += holding.amount,
            Rank::Protected | Rank::Main => account.production += holding.amount,
        }
    }
    let pool = holdings.iter().map(|it| it.amount).sum::<u64>().saturating_sub(need.deficit);
    let is_over = |amount| {
        amount > pool / accounts.len() as u64
            && is_excessive(amount, accounts[&need.tenant].total())
    };
    let answers_for = |holding: &Holding| {
        let account = accounts[&holding.tenant];
        let production = Some(account.production)
            .filter(|&amount| pool >= need.production_pool_min && is_over(amount));
        match holding.rank {
            // Their loss would not save the rest of their tenant.
            Rank::Fork if production.is_some() && account.forks < need.deficit => production,
            Rank::Fork => Some(account.total()).filter(|&amount| is_over(amount)),
            Rank::Protected | Rank::Main => production,
        }
    };
    let candidates = holdings.iter().enumerate();
    let candidates = candidates.filter_map(|(index, it)| Some((index, it, answers_for(it)?)));
    let would_help = candidates.clone().map(|(_, it, _)| it.amount).sum::<u64>() >= need.deficit;
    let first = candidates.max_by_key(|&(_, it, blame)| {
        let worth = (it.rank, it.has_unlogged_data);
        (blame, it.amount, Reverse(worth), it.is_stopping, it.idle_for, it.ready_at)
    });
    first.filter(|_| would_help).map(|(index, ..)| index)
}

#[cfg(test)]
mod tests {
    use super::Rank::{Fork, Main, Protected};
    use super::*;

    /// Each is newer than the one before.
    fn holdings(computes: &[(u128, u64, Rank)]) -> Vec<Holding> {
        let began = Instant::now();
        let holding = |(age, &(tenant, amount, rank))| Holding {
            tenant: TenantId(tenant),
            amount,
            rank,
            has_unlogged_data: false,
            is_stopping: false,
            idle_for: Duration::ZERO,
            ready_at: began + Duration::from_secs(age),
        };
        (0..).zip(computes).map(holding).collect()
    }

    /// The start is tenant 9's.
    fn victims_among(computes: &[(u128, u64, Rank)], deficit: u64, pool_min: u64) -> Vec<usize> {
        let need = Need { tenant: TenantId(9), coming: 1, deficit, production_pool_min: pool_min };
        victims(&holdings(computes), need)
    }

    fn victim_among(computes: &[(u128, u64, Rank)], deficit: u64, pool_min: u64) -> Option<usize> {
        victims_among(computes, deficit, pool_min).first().copied()
    }

    #[test]
    fn a_fork_that_is_saving_unlogged_data_gives_way_after_its_siblings() {
        let mut forks = holdings(&[(1, 1, Fork); 4]);
        let need = Need { tenant: TenantId(9), coming: 1, deficit: 1, production_pool_min: 0 };
        forks[1].is_stopping = true;
        assert_eq!(victims(&forks, need), [1]);
        forks[1].has_unlogged_data = true;
        assert_eq!(victims(&forks, need), [3]);
    }

    #[test]
    fn the_largest_fork_of_the_tenant_that_has_most_gives_way() {
        let computes = [(1, 90, Main), (1, 50, Fork), (1, 1, Fork), (2, 70, Fork)];
        assert_eq!(victim_among(&computes, 1, 0), Some(1));
        assert_eq!(victim_among(&[(1, 1, Fork), (1, 1, Fork), (1, 1, Main)], 1, 0), Some(1));
    }

    #[test]
    fn nobody_gives_way_to_an_equal_or_in_vain() {
        assert_eq!(victim_among(&[(1, 50, Fork), (9, 30, Fork)], 1, 0), None);
        assert_eq!(victim_among(&[(1, 90, Main), (1, 5, Fork)], 96, 0), None);
        // The fork is not enough, and the `main` may not go.
        assert_eq!(victim_among(&[(1, 90, Main), (1, 5, Fork)], 6, 4000), None);
    }

    #[test]
    fn a_main_gives_way_if_it_is_furthest_over_and_its_forks_are_not_enough() {
        let computes = [(1, 400, Main), (1, 5, Fork), (2, 60, Fork), (3, 300, Main)];
        assert_eq!(victim_among(&computes, 5, 0), Some(1));
        assert_eq!(victim_among(&computes, 6, 0), Some(0));
    }

    #[test]
    fn forks_cannot_have_their_main_displaced() {
        assert_eq!(victim_among(&[(1, 150, Main), (1, 45, Fork), (2, 190, Fork)], 50, 0), Some(2));
        let mut computes = vec![(1, 100, Main)];
        computes.extend([(1, 10, Fork); 40]);
        assert_eq!(victim_among(&computes, 300, 0), Some(40));
    }

    #[test]
    fn neither_production_nor_a_bystander_gives_way_to_other_programs() {
        let computes = [(1, 400, Main), (2, 60, Fork)];
        assert_eq!(victim_among(&computes, 10, 0), Some(0));
        assert_eq!(victim_among(&computes, 10, 4000), None);
    }

    #[test]
    fn a_main_among_many_tenants_does_not_give_way_to_other_programs() {
        let mut computes = vec![(1, 300, Main)];
        computes.extend((10..110).map(|tenant| (tenant, 20, Main)));
        assert_eq!(victim_among(&computes, 10, 16_000), None);
    }

    #[test]
    fn small_forks_give_way_together_and_no_more_than_must() {
        let mut computes = vec![(1, 10, Main), (2, 100, Fork)];
        computes.extend([(1, 10, Fork); 100]);
        assert_eq!(victims_among(&computes, 295, 0), Vec::from_iter((72..102).rev()));
        let computes = [(1, 10, Fork), (1, 10, Fork), (2, 15, Fork)];
        assert_eq!(victims_among(&computes, 20, 0), [1]);
        assert_eq!(victims_among(&[(1, 50, Main), (1, 40, Protected)], 60, 0), [0]);
    }

    #[test]
    fn anything_more_than_one_fork_takes_two_looks_whoever_is_seen_between_them() {
        let mut suspects = Suspects::default();
        assert!(suspects.confirm(&holdings(&[(1, 1, Fork)])));
        let looks =
            [holdings(&[(1, 1, Fork); 2]), holdings(&[(1, 1, Main)]), holdings(&[(2, 1, Main)])];
        assert!(looks.iter().all(|victims| !suspects.confirm(victims)));
        assert!(looks.iter().all(|victims| suspects.confirm(victims)));
    }

    #[test]
    fn protecting_branches_holds_no_more_places_and_never_costs_main_its_own() {
        let computes = [(1, 1, Protected), (1, 1, Protected), (1, 1, Main), (2, 1, Main)];
        assert_eq!(victim_among(&computes, 1, 0), Some(1));
        assert_eq!(victim_among(&[(1, 1, Main), (2, 1, Main)], 1, 0), None);
    }
}
