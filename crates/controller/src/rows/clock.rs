//! Time that has provably passed, so that no wrong clock makes anything fall due early.
//!
//! Controllers keep a *count* in the catalog, which rises only by what their monotonic clocks
//! measure, and record beside it what their wall clocks read. A time is `d` old only if every clock
//! that could have stamped it has read later than that for the last `d` of the count. A clock that
//! jumps ahead adds nothing to the count, and one that is behind is on record before it stamps.

use std::time::{Duration, Instant};

use futures::future::BoxFuture;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use silt_api::Timestamp;
use silt_base::{Error, Result, planted};
use silt_wire::health::{Check, Health};

use super::{Key, Row, Rows};

const RECORD_INTERVAL: Duration = Check::CatalogWrites.interval();
/// The most that one record adds. Another controller may have counted a longer silence already.
const COUNTED_AT_ONCE_MAX: Duration = Duration::from_secs(10);
const STAMP_TO_COMMIT_MAX: Duration = Duration::from_secs(120);
/// Readings that differ by less than this many microseconds count as the same.
const PRECISION: i64 = 250_000;
const STRETCHES_MAX: usize = 128;

/// All numbers are microseconds.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ClockRecord {
    /// Only rises, and no faster than time passes. It stands still while no controller runs.
    count: i64,
    /// Never forgotten, only merged. Those that ended first come first.
    stretches: Vec<Stretch>,
}

/// While the count went `from` one value `to` another, a clock read the count plus an offset.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Stretch {
    from: i64,
    to: i64,
    least_offset: i64,
    most_offset: i64,
}

impl Stretch {
    fn joined(self, other: Self) -> Self {
        Self {
            from: self.from.min(other.from),
            to: self.to.max(other.to),
            least_offset: self.least_offset.min(other.least_offset),
            most_offset: self.most_offset.max(other.most_offset),
        }
    }
}

impl ClockRecord {
    /// A controller, whose last record was at the count `from`, reads `wall` at `count`.
    fn note(&mut self, from: i64, count: i64, wall: Timestamp) {
        self.count = self.count.max(count);
        let offset = wall.0 as i64 - self.count;
        // It covers what is about to be committed, and what is stamped until the next record.
        let mut new = Stretch {
            from: from - micros(STAMP_TO_COMMIT_MAX),
            to: self.count + 2 * micros(RECORD_INTERVAL),
            least_offset: offset,
            most_offset: offset,
        };
        let continues = |old: &Stretch| {
            let both = old.joined(new);
            from <= old.to && both.most_offset - both.least_offset <= PRECISION
        };
        if let Some(index) = self.stretches.iter().rposition(continues) {
            new = self.stretches.remove(index).joined(new);
        }
        self.stretches.push(new);
        if self.stretches.len() > STRETCHES_MAX {
            let oldest = self.stretches.remove(0);
            self.stretches[0] = self.stretches[0].joined(oldest);
        }
    }

    /// When the count began.
    pub fn first_reading(&self) -> Option<Timestamp> {
        self.earliest_since(0).map(|first| Timestamp(first.max(0) as u64))
    }

    /// The earliest that a clock has read since the count was `since`.
    fn earliest_since(&self, since: i64) -> Option<i64> {
        let recent = self.stretches.iter().filter(|it| it.to >= since);
        recent.map(|it| it.from.max(since) + it.least_offset).min()
    }

    /// Whether a clock may have read `time` before the count was `before`.
    fn was_read_before(&self, time: i64, before: i64) -> bool {
        self.stretches.iter().filter(|it| it.from < before).any(|it| {
            let (first, last) = (it.from + it.least_offset, it.to.min(before) + it.most_offset);
            (first - PRECISION..last).contains(&time)
        })
    }
}

impl Row for ClockRecord {
    const TABLE: &str = "clock";

    fn key(&self) -> Key<Self> {
        Key::all()
    }
}

/// This controller's latest record.
#[derive(Default)]
pub struct Clock {
    latest: Mutex<Option<Reading>>,
    recording: tokio::sync::Mutex<()>,
}

#[derive(Clone)]
struct Reading {
    record: ClockRecord,
    at: Instant,
    wall: Timestamp,
}

impl Reading {
    fn count_at(&self, now: Instant) -> i64 {
        self.record.count + micros((now - self.at).min(COUNTED_AT_ONCE_MAX))
    }
}

impl Clock {
    /// Whether a time that is stamped now is no earlier than the catalog expects.
    pub(super) fn is_on_record(&self) -> bool {
        self.latest.lock().as_ref().is_some_and(|latest| {
            let expected = latest.wall + latest.at.elapsed();
            micros(expected.since(Timestamp::now())) <= PRECISION
        })
    }

    /// Whatever was stamped at or before the result is at least `age` old, whichever clock is wrong.
    pub fn ago(&self, age: Duration) -> Timestamp {
        if age.is_zero() {
            return Timestamp::MAX;
        }
        let by_own_clock = Timestamp::now() - age;
        if planted::is_on("deadlines-trust-one-clock") {
            return by_own_clock;
        }
        let earliest = self.latest.lock().as_ref().and_then(|latest| {
            let since = latest.count_at(Instant::now()).saturating_sub(micros(age));
            // Nothing is known of the clocks before the count began.
            (since >= 0).then(|| latest.record.earliest_since(since))?
        });
        by_own_clock.min(Timestamp(earliest.unwrap_or(0).max(0) as u64))
    }

    /// Whether `deadline`, which was set `life` ahead, has come. Fails as busy if only this
    /// controller's clock says so, so that the task is kept.
    pub fn has_come(&self, deadline: Timestamp, life: Duration) -> Result<bool> {
        match deadline <= Timestamp::now() {
            true if deadline - life > self.ago(life) => {
                Err(Error::busy("its time has come by the clock, but has not been seen to pass"))
            }
            has_come => Ok(has_come),
        }
    }

    /// Like [`Clock::has_come`], for the end of an undelete window. Its life is not on record: another
    /// clock may have stamped `deleted_at`, or the tenant's `window` may have changed. So both must agree.
    pub fn is_purge_due(
        &self,
        deleted_at: Timestamp,
        purge_at: Timestamp,
        window: Duration,
    ) -> Result<bool> {
        Ok(self.has_come(purge_at, window)?
            && self.has_come(purge_at, purge_at.since(deleted_at))?)
    }

    /// Whether `time` is more than `age` old by this controller's clock, or may be by the count.
    pub fn may_be_older(&self, time: Timestamp, age: Duration) -> bool {
        let by_count = |latest: &Reading| {
            let before = latest.count_at(Instant::now()) - micros(age);
            latest.record.was_read_before(time.0 as i64, before)
        };
        Timestamp::now().since(time) > age || self.latest.lock().as_ref().is_some_and(by_count)
    }
}

impl Rows {
    /// These records are also what shows that the catalog takes writes.
    pub async fn keep_counting_time(&self, health: &Health) {
        let record = || async {
            self.until_trusted().await?;
            self.record_clock().await
        };
        health.watch(Check::CatalogWrites, record).await;
    }

    /// Raises no edition: a copy of the catalog that lacks a record only makes deadlines later.
    pub(super) fn record_clock(&self) -> BoxFuture<'_, Result<()>> {
        Box::pin(self.write_clock_record())
    }

    async fn write_clock_record(&self) -> Result<()> {
        let (clock, rows) = (self.clock(), self.unguarded());
        let _recording = clock.recording.lock().await;
        let before = &clock.latest.lock().clone();
        let record = rows.transact(|transaction| async move {
            let mut record = transaction.get(&Key::<ClockRecord>::all()).await?.unwrap_or_default();
            let (at, wall) = (Instant::now(), Timestamp::now());
            let (from, count) = match before {
                Some(before) => (before.record.count, before.count_at(at)),
                None => (record.count, record.count),
            };
            record.note(from, count, wall);
            transaction.put(&record);
            Ok(Reading { record, at, wall })
        });
        *clock.latest.lock() = Some(record.await?);
        Ok(())
    }
}

fn micros(duration: Duration) -> i64 {
    duration.as_micros().try_into().unwrap_or(i64::MAX)
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR: Duration = Duration::from_secs(3600);

    /// Has counted an hour for each of `errors`, by which the clock was that many hours ahead of
    /// what it reads now.
    fn after_hours(errors: &[i64]) -> Clock {
        let (mut record, at, wall) = (ClockRecord::default(), Instant::now(), Timestamp::now());
        let (hour, step) = (micros(HOUR), micros(RECORD_INTERVAL));
        let end = errors.len() as i64 * hour;
        for count in (0..=end).step_by(step as usize) {
            let error = errors.get((count / hour) as usize).unwrap_or(&0) * hour;
            record.note(
                record.count,
                count,
                Timestamp((wall.0 as i64 - end + count + error) as u64),
            );
        }
        assert!(record.stretches.len() <= STRETCHES_MAX);
        Clock { latest: Mutex::new(Some(Reading { record, at, wall })), ..Clock::default() }
    }

    fn hours_back(clock: &Clock, hours: u32) -> u64 {
        (Timestamp::now().since(clock.ago(HOUR * hours)) + HOUR / 2).as_secs() / HOUR.as_secs()
    }

    #[test]
    fn a_clock_that_jumps_ahead_or_was_behind_makes_nothing_older() {
        assert_eq!(hours_back(&after_hours(&[0, 0, 0]), 2), 2);
        assert_eq!(hours_back(&after_hours(&[-200, -200, -200]), 2), 202);
        let was_behind = after_hours(&[0, -200, 0, 0]);
        assert_eq!([1, 4].map(|hours| hours_back(&was_behind, hours)), [1, 203]);
        assert_eq!(hours_back(&after_hours(&[0, 200, 0]), 2), 2);
        assert_eq!(after_hours(&[0]).ago(2 * HOUR), Timestamp(0), "the count is too short to tell");
    }

    #[test]
    fn a_longer_undelete_window_makes_no_slow_clocks_deletion_older() {
        let deleted_at = Timestamp::now() - 201 * HOUR - HOUR / 2;
        let purge_at = deleted_at + 4 * HOUR;
        let clock = after_hours(&[0, 0, 0, 0, 0, 0, -200, 0]);
        for window in [0, 4, 7] {
            assert!(clock.is_purge_due(deleted_at, purge_at, window * HOUR).is_err(), "{window}");
        }
        assert!(after_hours(&[0; 8]).is_purge_due(deleted_at, purge_at, 7 * HOUR).unwrap());
    }

    #[test]
    fn beyond_the_limit_no_slow_clock_is_forgotten() {
        let errors = Vec::from_iter([-1000].into_iter().chain((0..200).map(|hour| hour % 2)));
        assert!(hours_back(&after_hours(&errors), 201) >= 1201);
    }

    #[test]
    fn a_clock_that_has_gone_back_makes_nothing_younger() {
        let (clock, now) = (after_hours(&[5, 5, 5]), Timestamp::now());
        assert!(clock.may_be_older(now + 3 * HOUR, HOUR));
        assert!(!clock.may_be_older(now + 5 * HOUR - HOUR / 2, HOUR));
        assert!(!clock.may_be_older(now, HOUR));
    }
}
