//! One tenant's usage in object storage, with an object for each day on which it used anything.
//!
//! No object is overwritten. A writer puts a new one that holds all that it has read, and then deletes
//! those that it read. Two writers may leave two objects for a day, which readers merge.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use futures::future::try_join_all;
use object_store::path::Path;
use serde::{Deserialize, Serialize};
use silt_api::{HourOfUsage, Timestamp};
use silt_base::{Error, Result, TenantId};
use silt_objects::{Objects, delete_all, usage_prefix};
use silt_wire::protocol::usage::{Amounts, Hour, Reading};

use super::stored::{self, day_of};

pub const HOURS_PER_DAY: u64 = 24;
pub const DAYS_SHOWN: u64 = 62;
/// Days go by their number and not by their age, so that a wrong clock cannot drop them all. The two
/// more are today, and a day that tells what was stored before the first that is shown.
const DAYS_KEPT: usize = DAYS_SHOWN as usize + 2;
const READ_ATTEMPTS: u32 = 5;

/// Merging is idempotent and commutative, so nothing counts twice.
#[derive(Default, Serialize, Deserialize)]
pub struct Entries {
    /// The highest reading of each counter.
    counters: BTreeMap<Hour, BTreeMap<u64, Amounts>>,
    /// The last measurement of each hour.
    stored_bytes: BTreeMap<Hour, (Timestamp, u64)>,
}

impl Entries {
    pub fn note_reading(&mut self, Reading { counter, hour, amounts, .. }: Reading) {
        if amounts != Amounts::default() {
            self.raise(hour, counter, amounts);
        }
    }

    pub fn note_stored_bytes(&mut self, at: Timestamp, bytes: u64) {
        let last = self.stored_bytes.entry(Hour::of(at)).or_default();
        *last = (at, bytes).max(*last);
    }

    fn raise(&mut self, hour: Hour, counter: u64, amounts: Amounts) {
        let highest = self.counters.entry(hour).or_default().entry(counter).or_default();
        *highest = highest.max(amounts);
    }

    fn merge(&mut self, other: Self) {
        for (hour, counters) in other.counters {
            counters.into_iter().for_each(|(counter, amounts)| self.raise(hour, counter, amounts));
        }
        other.stored_bytes.into_values().for_each(|(at, bytes)| self.note_stored_bytes(at, bytes));
    }

    fn by_day(self) -> BTreeMap<u64, Self> {
        let mut days = BTreeMap::<_, Self>::new();
        for (hour, counters) in self.counters {
            days.entry(day(hour)).or_default().counters.insert(hour, counters);
        }
        for (hour, measurement) in self.stored_bytes {
            days.entry(day(hour)).or_default().stored_bytes.insert(hour, measurement);
        }
        days
    }

    fn stored_bytes_by(&self, hour: Hour) -> Option<u64> {
        self.stored_bytes.range(..=hour).next_back().map(|(_, (_, bytes))| *bytes)
    }

    fn show(&self, hour: Hour) -> HourOfUsage {
        let mut sum = Amounts::default();
        self.counters.get(&hour).into_iter().flatten().for_each(|(_, amounts)| sum += *amounts);
        HourOfUsage {
            start: hour.start().into(),
            compute_micros: sum.compute_micros,
            wal_bytes: sum.wal_bytes,
            forks: sum.forks,
            stored_bytes: self.stored_bytes_by(hour),
        }
    }
}

pub fn day(hour: Hour) -> u64 {
    hour.0 / HOURS_PER_DAY
}

pub struct Ledger<'a> {
    pub objects: &'a Objects,
    pub tenant: TenantId,
}

impl Ledger<'_> {
    async fn list(&self) -> Result<BTreeSet<(u64, Path)>> {
        let paths = silt_objects::list(self.objects, &usage_prefix(self.tenant)).await?;
        Ok(paths.into_iter().filter_map(|path| Some((day_of(&path)?, path))).collect())
    }

    /// It is safe to cut short, to repeat, and to run on two controllers at once.
    pub async fn add(&self, entries: Entries) -> Result<()> {
        let (listed, mut unneeded) = (self.list().await?, Vec::new());
        let mut days = BTreeSet::from_iter(listed.iter().map(|(day, _)| *day));
        for (day, mut entries) in entries.by_day() {
            for (_, path) in listed.iter().filter(|it| it.0 == day) {
                if let Some(earlier) = stored::get_if_intact(self.objects, path).await? {
                    entries.merge(earlier);
                    unneeded.push(path.clone());
                }
            }
            stored::put(self.objects, usage_prefix(self.tenant), day, &entries).await?;
            days.insert(day);
        }
        let first_kept = days.into_iter().nth_back(DAYS_KEPT - 1).unwrap_or_default();
        unneeded.extend(listed.into_iter().filter(|it| it.0 < first_kept).map(|it| it.1));
        delete_all(self.objects, unneeded).await
    }

    /// Leaves out the hours before the first entry.
    pub async fn show(&self, hours: Range<Hour>) -> Result<Vec<HourOfUsage>> {
        let mut listed = self.list().await?;
        for _ in 0..READ_ATTEMPTS {
            let entries = self.read(&listed, &hours).await?;
            // A listing beside a writer can miss both the old object and the new.
            if std::mem::replace(&mut listed, self.list().await?) == listed {
                let first = entries.counters.keys().chain(entries.stored_bytes.keys()).min();
                let first = first.map_or(hours.end, |first| hours.start.max(*first));
                return Ok((first.0..hours.end.0).map(|hour| entries.show(Hour(hour))).collect());
            }
        }
        Err(Error::busy("the tenant's usage keeps changing; retry"))
    }

    /// Also reads as many earlier days as it takes to know what was stored at the start.
    async fn read(&self, listed: &BTreeSet<(u64, Path)>, hours: &Range<Hour>) -> Result<Entries> {
        let (mut entries, first_day) = (Entries::default(), day(hours.start));
        let read = async |days: Range<u64>| {
            let paths = listed.iter().filter(|(day, _)| days.contains(day));
            try_join_all(Vec::from_iter(paths.map(|(_, path)| stored::get(self.objects, path))))
                .await
        };
        let within = read(first_day..day(hours.end) + 1).await?;
        within.into_iter().flatten().for_each(|more| entries.merge(more));
        let earlier =
            BTreeSet::from_iter(listed.iter().map(|it| it.0).filter(|it| *it < first_day));
        for day in earlier.into_iter().rev() {
            if entries.stored_bytes_by(hours.start).is_some() {
                break;
            }
            read(day..day + 1).await?.into_iter().flatten().for_each(|more| entries.merge(more));
        }
        Ok(entries)
    }
}
