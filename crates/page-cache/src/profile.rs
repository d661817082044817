//! Which pages the last few computes read, and so which the next is likely to. There is no I/O here.
//!
//! A profile has keys and no pages, and only decides what is fetched early. So a wrong one costs
//! time, and cannot change an answer. See `journal/read-profiles.md`.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use silt_base::{Error, Key, Result, checksum};
use silt_postgres::directory::is_system;

/// Enough for sixteen computes that each read a thousand pages of their own.
const KEYS_MAX: usize = 1 << 14;
/// Each compute finds room for this many more.
const KEYS_FREE_MIN: usize = KEYS_MAX / 8;
/// A page is likely to be read if one compute in this many has read it.
const LIKELY_ONE_IN: u32 = 5;
/// The first byte of a stored profile.
const FORMAT: u8 = 1;
/// A relation is being scanned once this many reads have each followed that of the block before.
const SCAN_BLOCKS: u32 = 32;

/// A bit for each of the last computes, the newest in the lowest.
type Readers = u16;

#[derive(Clone, Default)]
pub struct ReadProfile {
    /// Invariant: there are at most [`KEYS_MAX`], and each has a reader.
    pages: HashMap<Key, PageUse>,
    newest: Reader,
    keys_added: u64,
}

/// A compute's number in one profile.
#[derive(Clone, Copy, Default)]
pub struct Reader(u64);

#[derive(Clone, Copy, Serialize, Deserialize)]
struct PageUse {
    readers: Readers,
    is_index: bool,
    /// Lower for a page that was first read earlier, as those are that Postgres needs to start.
    #[serde(skip)]
    order: u64,
}

/// What a compute is expected to read.
#[derive(Default)]
pub struct Forecast {
    /// The likeliest first.
    pub likely: Vec<Key>,
    pub possible: Vec<Key>,
    /// By the key of each relation fork's first page.
    pub forks: HashMap<Key, ForkUse>,
    /// Likewise.
    pub scattered: HashMap<Key, Scattered>,
}

/// The pages of a relation fork that only one compute read.
pub struct Scattered {
    /// Two computes have each read at least so many. It is not zero.
    pub reads: u32,
    /// Has them all.
    pub blocks: Range<u32>,
}

#[derive(Clone, Copy, Default)]
pub struct ForkUse {
    /// How many of its pages a compute reads, on average.
    pub pages: f32,
    pub is_index: bool,
    readers: Readers,
}

/// Tells one compute's scans from its lookups. Scans are read ahead, and would flood a profile.
#[derive(Default)]
pub struct ScanDetector {
    /// For each relation fork, the last block read and the length of its scan.
    streaks: HashMap<Key, (u32, u32)>,
}

impl ReadProfile {
    /// Adds a compute, and forgets the oldest.
    pub fn add_reader(&mut self) -> Reader {
        self.newest.0 += 1;
        self.pages.values_mut().for_each(|page| page.readers <<= 1);
        self.pages.retain(|_, page| page.readers != 0);
        if self.pages.len() > KEYS_MAX - KEYS_FREE_MIN {
            let mut pages = Vec::from_iter(self.pages.drain());
            pages.sort_unstable_by_key(|(_, PageUse { readers, order, .. })| {
                (Reverse(readers.count_ones()), readers.trailing_zeros(), *order)
            });
            self.pages.extend(pages.into_iter().take(KEYS_MAX - KEYS_FREE_MIN));
        }
        self.newest
    }

    pub fn note_read(&mut self, reader: Reader, key: Key, is_index: bool) {
        self.add(key, self.bit(reader), is_index);
    }

    /// Goes by all computes but `except`.
    pub fn forecast(&self, except: Option<Reader>) -> Forecast {
        let (mut pages, others) = (self.in_order(), !except.map_or(0, |it| self.bit(it)));
        pages.iter_mut().for_each(|(_, page)| page.readers &= others);
        pages.retain(|(_, page)| page.readers != 0);
        let computes = pages.iter().fold(0, |all, (_, page)| all | page.readers).count_ones();
        let mut forks = HashMap::<Key, ForkUse>::new();
        for (key, page) in &pages {
            let fork = forks.entry(first_of(*key)).or_default();
            fork.pages += page.readers.count_ones() as f32 / computes as f32;
            fork.is_index |= page.is_index;
            fork.readers |= page.readers;
        }
        let scattered = scattered(&pages);
        // A page that only one of a table's readers needed was probably chosen at random.
        pages.retain(|(key, PageUse { readers, .. })| {
            readers.count_ones() > 1
                || is_system(*key)
                || *readers == forks[&first_of(*key)].readers
        });
        pages.sort_by_key(|(_, page)| Reverse(page.readers.count_ones()));
        let mut forecast = Forecast { forks, scattered, ..Forecast::default() };
        for (key, page) in pages {
            // Catalog pages are few, and a rare kind of migration needs dozens of its own.
            match is_system(key) || page.readers.count_ones() * LIKELY_ONE_IN >= computes {
                true => forecast.likely.push(key),
                false => forecast.possible.push(key),
            }
        }
        forecast
    }

    /// How many computes it has had on this host.
    pub fn readers(&self) -> u64 {
        self.newest.0
    }

    pub fn memory_bytes(&self) -> usize {
        self.pages.capacity() * size_of::<(Key, PageUse)>()
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = postcard::to_extend(&self.in_order(), vec![FORMAT]).expect("plain data");
        bytes.extend(checksum(&bytes).to_le_bytes());
        bytes
    }

    /// Adds the computes of an encoded profile, as having come before its own.
    pub fn add_earlier(&mut self, bytes: &[u8]) -> Result<()> {
        let body = bytes.split_last_chunk().filter(|(it, sum)| checksum(it).to_le_bytes() == **sum);
        let Some(([FORMAT, body @ ..], _)) = body else {
            return Err(Error::damaged("a read profile is damaged, or of an unknown format"));
        };
        let pages: Vec<(Key, PageUse)> = postcard::from_bytes(body).map_err(Error::damaged)?;
        for (key, page) in pages {
            self.add(key, aged(page.readers, self.newest.0), page.is_index);
        }
        Ok(())
    }

    fn add(&mut self, key: Key, readers: Readers, is_index: bool) {
        if let Some(page) = self.pages.get_mut(&key) {
            page.readers |= readers;
        } else if readers != 0 && self.pages.len() < KEYS_MAX {
            self.keys_added += 1;
            self.pages.insert(key, PageUse { readers, is_index, order: self.keys_added });
        }
    }

    /// Zero for a compute that has been forgotten.
    fn bit(&self, reader: Reader) -> Readers {
        aged(1, self.newest.0 - reader.0)
    }

    fn in_order(&self) -> Vec<(Key, PageUse)> {
        let mut pages = Vec::from_iter(self.pages.iter().map(|(key, page)| (*key, *page)));
        pages.sort_unstable_by_key(|(_, page)| page.order);
        pages
    }
}

impl ScanDetector {
    /// Notes a read, and says whether it is part of a scan.
    pub fn is_scan(&mut self, key: Key) -> bool {
        if self.streaks.len() >= KEYS_MAX {
            self.streaks.clear();
        }
        let (last, streak) = self.streaks.entry(first_of(key)).or_default();
        // The workers of a parallel scan pass each other.
        let goes_on = key.block.abs_diff(*last) <= SCAN_BLOCKS.max(*streak);
        let step = u32::from(key.block.checked_sub(*last) == Some(1));
        (*last, *streak) = (key.block, if goes_on { streak.saturating_add(step) } else { 0 });
        *streak >= SCAN_BLOCKS
    }
}

/// The key of the first page of `key`'s relation fork.
pub fn first_of(key: Key) -> Key {
    Key { block: 0, ..key }
}

/// One compute proves nothing: it may be a timeline's first fork, or its primary.
fn scattered(pages: &[(Key, PageUse)]) -> HashMap<Key, Scattered> {
    let mut forks = HashMap::<Key, (u32, u32, [u32; Readers::BITS as usize])>::new();
    for (key, page) in pages.iter().filter(|(_, page)| page.readers.is_power_of_two()) {
        let (first, last, reads) = forks.entry(first_of(*key)).or_insert((u32::MAX, 0, [0; _]));
        (*first, *last) = (key.block.min(*first), key.block.max(*last));
        reads[page.readers.trailing_zeros() as usize] += 1;
    }
    let summary =
        |(key, (first, last, mut reads)): (Key, (u32, u32, [u32; Readers::BITS as usize]))| {
            reads.sort_unstable();
            let reads = reads[reads.len() - 2];
            (reads > 0).then_some((key, Scattered { reads, blocks: first..last.saturating_add(1) }))
        };
    forks.into_iter().filter_map(summary).collect()
}

fn aged(readers: Readers, computes: u64) -> Readers {
    if computes < Readers::BITS.into() { readers << computes } else { 0 }
}

#[cfg(test)]
pub mod tests {
    use super::*;

    pub const TABLE: u32 = 20_000;

    pub fn key(object: u32, block: u32) -> Key {
        Key { object, block, ..Key::MIN }
    }

    pub fn run(profile: &mut ReadProfile, blocks: impl IntoIterator<Item = u32>) -> Reader {
        let reader = profile.add_reader();
        blocks.into_iter().for_each(|block| profile.note_read(reader, key(TABLE, block), false));
        reader
    }

    fn listed(profile: &ReadProfile) -> Vec<u32> {
        let Forecast { likely, possible, .. } = profile.forecast(None);
        likely.iter().chain(&possible).map(|key| key.block).collect()
    }

    #[test]
    fn pages_that_computes_share_are_listed_until_none_of_the_last_reads_them() {
        let mut profile = ReadProfile::default();
        let first = run(&mut profile, [9, 5, 7, 100]);
        assert_eq!(listed(&profile), [9, 5, 7, 100]);
        assert!(profile.forecast(Some(first)).forks.is_empty());
        run(&mut profile, [5, 7, 9, 101]);
        run(&mut profile, [7, 102, 103, 104]);
        assert_eq!(listed(&profile), [7, 9, 5]);
        assert_eq!(profile.forecast(None).forks[&key(TABLE, 0)].pages.round(), 4.0);
        (0..10).for_each(|_| _ = run(&mut profile, [1]));
        assert_eq!(profile.forecast(None).possible, [key(TABLE, 9), key(TABLE, 5)]);
        (0..Readers::BITS).for_each(|_| _ = run(&mut profile, [1]));
        profile.note_read(first, key(TABLE + 1, 0), false);
        assert_eq!(listed(&profile), [1]);
    }

    #[test]
    fn a_flood_of_keys_is_bounded_and_spares_those_that_computes_share() {
        let mut profile = ReadProfile::default();
        for round in 1..=4 {
            run(&mut profile, (0..100).chain(round * 100_000..round * 100_000 + 50_000));
            assert!(profile.pages.len() <= KEYS_MAX);
        }
        assert_eq!(listed(&profile), Vec::from_iter(0..100));
    }

    #[test]
    fn the_largest_profile_can_be_stored() {
        let mut profile = ReadProfile::default();
        (0..KEYS_MAX as u32).for_each(|it| profile.add(Key { block: !it, ..Key::MAX }, !0, true));
        assert!(profile.encode().len() <= silt_page_client::PROFILE_BYTES_MAX);
    }

    #[test]
    fn a_stored_profile_joins_a_hosts_own_unless_it_is_damaged_or_of_another_format() {
        let (mut stored, mut own) = (ReadProfile::default(), ReadProfile::default());
        run(&mut stored, [1, 2]);
        run(&mut own, [2, 3]);
        let bytes = stored.encode();
        let body = [1, 2, 0, 0, 160, 156, 1, 0, 1, 1, 0, 0, 0, 160, 156, 1, 0, 2, 1, 0];
        assert!(bytes.starts_with(&body), "another layout needs another FORMAT: {bytes:?}");
        let mut newer = [&[FORMAT + 1], &body[1..]].concat();
        newer.extend(checksum(&newer).to_le_bytes());
        assert!(own.add_earlier(&newer).is_err());
        for at in 0..bytes.len() {
            let mut damaged = bytes.clone();
            damaged[at] ^= 1;
            assert!(own.add_earlier(&damaged).is_err() && own.add_earlier(&bytes[..at]).is_err());
        }
        own.add_earlier(&bytes).unwrap();
        assert_eq!(listed(&own), [2]);
    }

    #[test]
    fn a_parallel_scan_is_told_from_lookups() {
        let lookups = |blocks: &mut dyn Iterator<Item = u32>| {
            let mut detector = ScanDetector::default();
            blocks.filter(|&block| !detector.is_scan(key(TABLE, block))).count()
        };
        assert_eq!(lookups(&mut (0..10_000)), SCAN_BLOCKS as usize);
        assert!(lookups(&mut (0..10_000).map(|block| block ^ 4)) < 2 * SCAN_BLOCKS as usize);
        assert_eq!(lookups(&mut (0..1000).map(|it| it * 617 % 1000)), 1000);
    }
}
