//! How pages have been used, and which of a host's pages to evict. There is no I/O here.
//!
//! Pages that Postgres has read are evicted only when *they* exceed their share of the cache. So there
//! is always room to fill for a tenant that is new to the host, and that displaces none of them.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use serde::{Deserialize, Serialize};
use silt_preload_protocol::PREFETCHED_PAGES_MAX;

/// In hundredths of the cache: eviction begins above the first, and goes down to the second.
const READ_PERCENT: (u64, u64) = (80, 75);
const ALL_PERCENT: (u64, u64) = (95, 90);
/// Up to this share, pages that several computes have read outlast all that only one has.
pub const PROTECTED_PERCENT: u64 = 50;
/// What one timeline has read only once beyond this share goes first, so a scan evicts itself.
const SCAN_PERCENT: u64 = 25;
/// That share has room for what is prefetched for so many scans.
const SCANS_AT_ONCE: u64 = 4;
/// A filled page that nobody has read for this long gives way to a table that is fetched whole.
const IDLE_AFTER: Duration = Duration::from_secs(3600);
/// Into how many groups a cache's pages of one class are divided by age.
const GROUPS_PER_CLASS: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Class {
    /// Fetched in the background or superseded, and not read since.
    Filled,
    Read,
    /// Read again by a compute that started after an earlier read, or filled as part of an index in use.
    Reread,
}

/// Microseconds on the wall clock. It only orders evictions, so a clock that jumps costs misses.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Time(pub u64);

/// How a cached page has been used, and when last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Usage {
    pub class: Class,
    pub at: Time,
}

/// One read or fill of a page.
#[derive(Clone, Copy, Debug)]
pub struct Access {
    pub at: Time,
    /// When the compute that reads started. `None` for a fill.
    pub reader_started: Option<Time>,
}

/// Pages of one cache and one class, none of which was used later than `newest`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Group {
    pub newest: Usage,
    pub pages: u64,
}

/// Numbers of pages.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Counts {
    pub all: u64,
    /// Those that are not [`Class::Filled`].
    pub read: u64,
}

impl Class {
    pub const ALL: [Self; 3] = [Self::Filled, Self::Read, Self::Reread];
}

impl Time {
    pub fn now() -> Self {
        SystemTime::now().into()
    }
}

impl From<SystemTime> for Time {
    fn from(time: SystemTime) -> Self {
        Self(time.duration_since(UNIX_EPOCH).unwrap_or_default().as_micros() as u64)
    }
}

impl Access {
    pub fn is_read(self) -> bool {
        self.reader_started.is_some()
    }

    /// One that leaves a page as old as it was, if the same compute fetched it. Otherwise the pages
    /// that a scan has passed would outlast those that have been prefetched for it.
    pub fn in_scan(self) -> Self {
        Self { at: self.reader_started.unwrap_or(self.at), ..self }
    }

    /// The usage of a page that this access brings into the cache.
    pub fn first(self) -> Usage {
        Usage { class: if self.is_read() { Class::Read } else { Class::Filled }, at: self.at }
    }

    /// The usage of a page that was cached already.
    pub fn after(self, earlier: Usage) -> Usage {
        let Some(started) = self.reader_started else { return earlier };
        let class = match earlier.class {
            Class::Read if earlier.at < started => Class::Reread,
            class => class.max(Class::Read),
        };
        Usage { class, at: self.at.max(earlier.at) }
    }
}

impl Counts {
    /// False in any cache that has had to evict, until pages are deleted.
    pub fn has_room_for(self, pages: u64, limit: u64) -> bool {
        self.all + pages <= limit * READ_PERCENT.1 / 100
    }

    /// How many pages that were read must leave a cache of `limit` pages.
    pub fn read_excess(self, limit: u64) -> u64 {
        excess(self.read, limit, READ_PERCENT)
    }

    /// How many filled pages must, once those have.
    pub fn filled_excess(self, limit: u64) -> u64 {
        excess(self.all, limit, ALL_PERCENT)
    }
}

fn excess(pages: u64, limit: u64, (above, down_to): (u64, u64)) -> u64 {
    if pages > limit * above / 100 { pages - limit * down_to / 100 } else { 0 }
}

/// See [`crate::PageCaches::scan_lead_pages`].
pub fn scan_lead(limit: u64) -> u32 {
    (limit * SCAN_PERCENT / 100 / SCANS_AT_ONCE).min(PREFETCHED_PAGES_MAX.into()) as u32
}

/// Divides `pages` of one class by age, going by a random `sample` of them.
pub fn groups(mut sample: Vec<Usage>, pages: u64) -> Vec<Group> {
    sample.sort_unstable();
    let count = sample.len().min(GROUPS_PER_CLASS);
    let pages_in_first = |groups: usize| pages * groups as u64 / count as u64;
    let group = |number: usize| Group {
        newest: sample[sample.len() * number / count - 1],
        pages: pages_in_first(number) - pages_in_first(number - 1),
    };
    (1..=count).map(group).collect()
}

/// A group, and the number of its cache.
type Placed = (usize, Group);

/// Chooses up to `pages` that were read, from the groups of each of a host's `caches`.
pub fn choose_read(caches: &[Vec<Group>], pages: u64, limit: u64) -> Vec<Placed> {
    let (mut scanned, mut others) = (Vec::new(), Vec::new());
    for of_cache in of_class(caches, Class::Read).chunk_by(|one, next| one.0 == next.0) {
        let (beyond, within) = split_beyond(of_cache.to_vec(), limit * SCAN_PERCENT / 100);
        scanned.extend(beyond);
        others.extend(within);
    }
    let reread = of_class(caches, Class::Reread);
    others.extend(split_beyond(reread, limit * PROTECTED_PERCENT / 100).0);
    let mut chosen = split_oldest(scanned, pages).0;
    chosen.extend(split_oldest(others, pages - total(&chosen)).0);
    chosen
}

/// How many pages of `groups` were filled long before `now`, and never read.
pub fn idle_pages(groups: &[Group], now: SystemTime) -> u64 {
    let since = Time::from(now - IDLE_AFTER);
    let idle = groups.iter().filter(|it| it.newest.class == Class::Filled && it.newest.at <= since);
    idle.map(|group| group.pages).sum()
}

/// Chooses up to `pages` that were never read.
pub fn choose_filled(caches: &[Vec<Group>], pages: u64) -> Vec<Placed> {
    split_oldest(of_class(caches, Class::Filled), pages).0
}

fn of_class(caches: &[Vec<Group>], class: Class) -> Vec<Placed> {
    let all = caches.iter().enumerate().flat_map(|(at, it)| it.iter().map(move |it| (at, *it)));
    all.filter(|(_, group)| group.newest.class == class).collect()
}

fn total(groups: &[Placed]) -> u64 {
    groups.iter().map(|(_, group)| group.pages).sum()
}

/// All but the newest `pages`, and those.
fn split_beyond(groups: Vec<Placed>, pages: u64) -> (Vec<Placed>, Vec<Placed>) {
    let beyond = total(&groups).saturating_sub(pages);
    split_oldest(groups, beyond)
}

/// The oldest `pages`, and the rest.
fn split_oldest(mut groups: Vec<Placed>, mut pages: u64) -> (Vec<Placed>, Vec<Placed>) {
    groups.sort_unstable_by_key(|(_, group)| group.newest.at);
    let (mut oldest, mut rest) = (Vec::new(), Vec::new());
    for (cache, group) in groups {
        let part = |pages| (pages > 0).then_some((cache, Group { pages, ..group }));
        let taken = group.pages.min(pages);
        oldest.extend(part(taken));
        rest.extend(part(group.pages - taken));
        pages -= taken;
    }
    (oldest, rest)
}
