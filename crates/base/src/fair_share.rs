//! Shares a limited number of places, such as sessions or requests in progress, between tenants.
//!
//! The fuller the pool, the less of it one holder may have: a holder's part of the pool must stay
//! below the square of the part that is free. One alone gets 38%; in a pool that is 90% full each
//! may have 1%; and a holder that has nothing is refused only when no place is left. To get there
//! takes about `2 * sqrt(capacity)` greedy holders, however they take turns. A pool with a reserve
//! also admits those that have nothing once it is full, so it takes `capacity` holders more.

use std::collections::HashMap;
use std::hash::Hash;
use std::sync::Arc;

use arrayvec::ArrayVec;
use parking_lot::Mutex;

/// A pool of places. Clones share it.
#[derive(Clone)]
pub struct FairShare<Holder> {
    capacity: usize,
    /// Places beyond the capacity, one for each holder.
    reserve: usize,
    taken: Arc<Mutex<Taken<Holder>>>,
}

/// A holder, one of its parts, or a part of that.
type Account<Holder> = (Holder, Parts);
type Parts = ArrayVec<u128, 2>;

struct Taken<Holder> {
    /// At most the capacity and the reserve.
    total: usize,
    /// Holds no zeros, so it is as bounded as the pool.
    by_account: HashMap<Account<Holder>, usize>,
}

/// One place of a [`FairShare`]. Dropping it makes room.
pub struct Place<Holder: Clone + Eq + Hash> {
    taken: Arc<Mutex<Taken<Holder>>>,
    account: Account<Holder>,
}

impl<Holder: Clone + Eq + Hash> FairShare<Holder> {
    pub fn new(capacity: usize) -> Self {
        let taken = Taken { total: 0, by_account: HashMap::new() };
        Self { capacity, reserve: 0, taken: Arc::new(Mutex::new(taken)) }
    }

    /// For places that are cheap enough to have up to twice the capacity.
    pub fn with_reserve(capacity: usize) -> Self {
        Self { reserve: capacity, ..Self::new(capacity) }
    }

    /// A place, unless `holder` has its share. It never waits.
    pub fn take(&self, holder: Holder) -> Option<Place<Holder>> {
        self.take_for_part(holder, [])
    }

    /// Like [`FairShare::take`], for a part of a holder, such as a token of a tenant, or for a part of
    /// such a part. Each counts double, so it cannot shut out the other parts beside it.
    pub fn take_for_part<const DEPTH: usize>(
        &self,
        holder: Holder,
        parts: [u128; DEPTH],
    ) -> Option<Place<Holder>> {
        const { assert!(DEPTH <= 2) };
        let (account, mut taken) = ((holder, Parts::from_iter(parts)), self.taken.lock());
        let (capacity, free) =
            (self.capacity as u128, self.capacity.saturating_sub(taken.total) as u128);
        let weight =
            |it: Account<Holder>| taken.by_account.get(&it).map_or(0, |held| held << it.1.len());
        let is_over = |weight: usize| weight > 0 && weight as u128 * capacity >= free * free;
        let is_full = taken.total == self.capacity + self.reserve;
        if is_full || with_owners(&account).map(weight).any(is_over) {
            return None;
        }
        taken.total += 1;
        for account in with_owners(&account) {
            *taken.by_account.entry(account).or_default() += 1;
        }
        Some(Place { taken: self.taken.clone(), account })
    }
}

impl<Holder: Clone + Eq + Hash> Drop for Place<Holder> {
    fn drop(&mut self) {
        let mut taken = self.taken.lock();
        taken.total -= 1;
        for account in with_owners(&self.account) {
            if let Some(held @ 2..) = taken.by_account.remove(&account) {
                taken.by_account.insert(account, held - 1);
            }
        }
    }
}

/// The account, and each that it is a part of.
fn with_owners<Holder: Clone>(
    (holder, parts): &Account<Holder>,
) -> impl Iterator<Item = Account<Holder>> {
    (0..=parts.len()).map(|depth| (holder.clone(), parts.iter().copied().take(depth).collect()))
}

#[cfg(test)]
mod tests {
    use std::iter::from_fn;

    use super::*;

    #[test]
    fn it_takes_many_greedy_holders_to_fill_a_pool() {
        let pool = FairShare::new(4096);
        let grab = |holder| Vec::from_iter(from_fn(|| pool.take(holder)));
        let grabbed = Vec::from_iter((0..).map(grab).take_while(|places| !places.is_empty()));
        assert_eq!((grabbed[0].len(), grabbed.len()), (1565, 122));
        assert_eq!(grabbed.iter().map(Vec::len).sum::<usize>(), 4096);
        drop(grabbed);
        assert!(pool.taken.lock().by_account.is_empty());
    }

    #[test]
    fn a_greedy_part_leaves_room_for_its_holder_s_others_and_many_parts_get_one_share() {
        let pool = FairShare::new(1000);
        let grab = |part| Vec::from_iter(from_fn(|| pool.take_for_part("shop", [part])));
        let grabbed = [1, 2, 3].map(grab);
        assert_eq!(grabbed.each_ref().map(Vec::len), [268, 114, 0]);
        drop(grabbed);

        let grab = |parts| Vec::from_iter(from_fn(|| pool.take_for_part("shop", parts)));
        let grabbed = [[1, 1], [1, 2], [1, 3], [2, 1]].map(grab);
        assert_eq!(grabbed.each_ref().map(Vec::len), [172, 96, 0, 100]);
    }
}
