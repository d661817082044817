//! Divides a host's disk between its caches. There is no I/O here.
//!
//! A page is worth the misses that it spares. A run reads about as many pages of a large timeline as
//! of a small one, so a page's worth is how often its timeline is forked, over that timeline's size.

use std::time::{Duration, SystemTime};

/// The first 256 MiB of a cache hold catalogs, small relations and what Postgres has asked for. They
/// are worth as much as a whole timeline of that size.
pub const FIRST_SLOTS: u32 = 1 << 15;
/// A fork counts half as much after this long.
const HALF_LIFE: Duration = Duration::from_secs(15 * 60);
/// Most timelines that are read once are not read again soon.
const FIRST_USE: f64 = 0.25;
/// A cached page gives way only to one that is worth twice as much, so two caches do not take turns.
const CACHED_FACTOR: f64 = 2.0;

/// How often a timeline has been read lately: a count of computes that decays.
#[derive(Clone, Copy, Debug)]
pub struct Popularity {
    count: f64,
    at: SystemTime,
}

/// What one cache has, and what it asks for.
#[derive(Clone, Copy, Debug, Default)]
pub struct Claim {
    pub popularity: f64,
    pub is_in_use: bool,
    /// The length of its file.
    pub slots: u32,
    /// How many more its fill is waiting to fetch.
    pub wanted: u32,
    /// The timeline's size in pages, or 0 if that is not known.
    pub pages: u64,
}

impl Popularity {
    /// Of a timeline that was first read `at` that time.
    pub fn new(at: SystemTime) -> Self {
        Self { count: FIRST_USE, at }
    }

    pub fn count_use(&mut self, now: SystemTime) {
        *self = Self { count: self.at(now) + 1.0, at: now };
    }

    pub fn at(self, now: SystemTime) -> f64 {
        let age = now.duration_since(self.at).unwrap_or_default();
        self.count * 0.5f64.powf(age.div_duration_f64(HALF_LIFE))
    }
}

/// How many slots all caches may have on a file system of `size` slots, of which `available` are
/// theirs or free. A compute that cannot write fails, while a miss only waits, so caches give way first.
pub fn part_of_disk(size: u64, available: u64) -> u64 {
    const LEFT_FREE: u64 = 1 << 19;
    available.saturating_sub((available / 4).max(LEFT_FREE.min(size / 4)))
}

/// How many slots each of `claims` gets out of `total`. Of equal claims the earlier wins.
pub fn divide(claims: &[Claim], mut total: u64) -> Vec<u32> {
    let mut parts = Vec::with_capacity(3 * claims.len());
    for (number, claim) in claims.iter().enumerate() {
        let size = claim.pages.max(claim.slots.max(FIRST_SLOTS).into());
        let (worth, first) = (claim.popularity / size as f64, claim.slots.min(FIRST_SLOTS));
        // A scan cannot be prefetched without a cache.
        let first_worth = match claim.is_in_use {
            true => f64::INFINITY,
            false => CACHED_FACTOR * claim.popularity / f64::from(FIRST_SLOTS),
        };
        parts.push((first_worth, number, first));
        parts.push((CACHED_FACTOR * worth, number, claim.slots - first));
        parts.push((worth, number, claim.wanted));
    }
    parts.sort_by(|one, other| other.0.total_cmp(&one.0));
    let mut shares = vec![0u32; claims.len()];
    for (_, number, slots) in parts {
        let given = total.min(slots.into());
        total -= given;
        shares[number] = shares[number].saturating_add(given as u32);
    }
    shares
}

#[cfg(test)]
mod tests {
    use super::*;

    const GIB: u32 = 1 << 17;

    fn timeline(popularity: f64, pages: u32, cached: u32) -> Claim {
        let wanted = pages - cached;
        Claim { popularity, is_in_use: false, slots: cached, wanted, pages: pages.into() }
    }

    #[test]
    fn caches_leave_the_last_four_gibibytes_of_a_disk_to_computes() {
        let gib = u64::from(GIB);
        let parts = [100, 10, 4, 1].map(|available| part_of_disk(200 * gib, available * gib) / gib);
        assert_eq!(parts, [75, 6, 0, 0]);
    }

    #[test]
    fn timelines_that_do_not_fit_together_do_not_take_turns() {
        let mut claims = [timeline(10.0, 3 * GIB, 3 * GIB), timeline(15.0, 3 * GIB, 0)];
        for _ in 0..3 {
            let shares = divide(&claims, u64::from(4 * GIB));
            assert_eq!(shares, [3 * GIB, GIB]);
            claims[1] = timeline(15.0, 3 * GIB, shares[1]);
        }
        claims[1].popularity = 25.0;
        assert_eq!(divide(&claims, u64::from(4 * GIB)), [GIB, 3 * GIB]);
    }

    #[test]
    fn one_fork_of_a_huge_timeline_evicts_only_what_has_gone_unused() {
        let (then, day) = (SystemTime::UNIX_EPOCH, Duration::from_hours(24));
        let once = Popularity::new(then);
        let claims = [
            timeline(once.at(then + day), GIB, GIB),
            timeline(once.at(then), 2 * GIB, 2 * GIB),
            timeline(once.at(then), 2000 * GIB, 0),
        ];
        assert_eq!(divide(&claims, u64::from(4 * GIB)), [0, 2 * GIB, 2 * GIB]);
    }

    #[test]
    fn a_running_compute_keeps_room_to_prefetch_beside_a_popular_timeline() {
        let running = Claim { is_in_use: true, ..timeline(0.25, 9 * GIB, GIB) };
        let shares = divide(&[timeline(1e3, 9 * GIB, 3 * GIB), running], u64::from(4 * GIB));
        assert_eq!(shares, [4 * GIB - FIRST_SLOTS, FIRST_SLOTS]);
    }
}
