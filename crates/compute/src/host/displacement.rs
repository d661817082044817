//! Picks the compute that gives way to a start, when a host lacks places or memory.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use silt_base::TenantId;

/// What one compute has of the thing that is scarce.
#[derive(Clone, Copy)]
pub struct Holding {
    pub tenant: TenantId,
    pub amount: u64,
    pub is_primary: bool,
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
}

/// A tenant has more than a fair share if it has twice what the start's tenant is about to have.
pub fn is_excessive(amount: u64, about_to_have: u64) -> bool {
    amount >= 2 * about_to_have
}

/// The index of the fork that gives way. Its tenant has most, and more than a fair share. Of that
/// tenant's forks it is the largest, else one that is stopping anyway, the idlest or the newest.
///
/// There is none if all such forks together would not free enough, as when other programs have the
/// machine's memory.
pub fn victim(holdings: &[Holding], need: Need) -> Option<usize> {
    let mut totals = HashMap::<_, u64>::from([(need.tenant, need.coming)]);
    holdings.iter().for_each(|it| *totals.entry(it.tenant).or_default() += it.amount);
    let candidates = holdings
        .iter()
        .enumerate()
        .filter(|(_, it)| !it.is_primary && is_excessive(totals[&it.tenant], totals[&need.tenant]));
    let would_help = candidates.clone().map(|(_, it)| it.amount).sum::<u64>() >= need.deficit;
    let first = candidates.max_by_key(|(_, it)| {
        (totals[&it.tenant], it.amount, it.is_stopping, it.idle_for, it.ready_at)
    });
    first.filter(|_| would_help).map(|(index, _)| index)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each is newer than the one before. The start is tenant 9's.
    fn victim_among(computes: &[(u128, u64, bool)], deficit: u64) -> Option<usize> {
        let began = Instant::now();
        let holding = |(age, &(tenant, amount, is_primary))| Holding {
            tenant: TenantId(tenant),
            amount,
            is_primary,
            is_stopping: false,
            idle_for: Duration::ZERO,
            ready_at: began + Duration::from_secs(age),
        };
        let holdings = Vec::from_iter((0..).zip(computes).map(holding));
        victim(&holdings, Need { tenant: TenantId(9), coming: 1, deficit })
    }

    #[test]
    fn the_largest_fork_of_the_tenant_that_has_most_gives_way() {
        let computes = [(1, 90, true), (1, 50, false), (1, 1, false), (2, 70, false)];
        assert_eq!(victim_among(&computes, 1), Some(1));
        assert_eq!(victim_among(&[(1, 1, false), (1, 1, false), (1, 1, true)], 1), Some(1));
    }

    #[test]
    fn nobody_gives_way_to_an_equal_or_in_vain() {
        assert_eq!(victim_among(&[(1, 50, false), (9, 30, false)], 1), None);
        assert_eq!(victim_among(&[(1, 90, true), (1, 5, false)], 6), None);
    }
}
