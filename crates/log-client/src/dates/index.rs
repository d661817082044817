//! One object that repeats the names of a timeline's older objects of dates, so that a lookup need
//! not list them. A busy primary stores 100,000 in a week, and a listing gives 1,000 at a time.
//!
//! The index has every object up to its last that was not discarded when it was made, and may have some that
//! have been since. That holds for any version of it, so several nodes may put it, and late.
//! It is sealed as an object of dates is. Its rows are each summary's steps from the one before.

use object_store::ObjectStoreExt;
use object_store::path::Path;
use silt_base::{Error, ErrorKind, Lsn, Result};
use silt_consensus::dates::{Date, WallTime};
use silt_objects::{classify, newest_first};

use super::files::{DateFiles, header, summaries_in, unsealed};

/// One request lists so many names. A timeline with fewer has no use for an index.
const LISTED_MAX: usize = 1000;
/// The index leaves out so many of the newest, beside which members may still store others.
const UNSETTLED: usize = 64;

impl DateFiles<'_> {
    /// The summaries of the objects that end after `lsn`, by ascending end.
    pub async fn list_after(&self, lsn: Lsn) -> Result<Vec<Date>> {
        let newest = newest_first::newest(self.objects, &self.prefix, LISTED_MAX).await?;
        let mut summaries = summaries_in(&newest);
        let listed_from = summaries.first().map_or(Lsn::MAX, |oldest| oldest.wal.end);
        if newest.len() == LISTED_MAX && listed_from > lsn {
            let indexed = self.read_index().await?.unwrap_or_default();
            summaries = match indexed.last().map(|last| last.wal.end) {
                Some(end) if end >= listed_from => {
                    summaries.retain(|it| it.wal.end > end);
                    [indexed, summaries].concat()
                }
                _ => self.list_all().await?,
            };
        }
        summaries.retain(|it| it.wal.end > lsn);
        Ok(summaries)
    }

    /// Makes the index, or brings it up to date, if there are enough objects.
    pub async fn extend_index(&self) -> Result<()> {
        let summaries = self.list_after(Lsn::ZERO).await?;
        if summaries.len() < LISTED_MAX { Ok(()) } else { self.put_index(&summaries).await }
    }

    /// Has an index that exists forget what was discarded, of the `listed` objects there were.
    pub(super) async fn prune_index(&self, listed: usize, left: &[Date]) -> Result<()> {
        match listed >= LISTED_MAX && self.read_index().await?.is_some() {
            true => self.put_index(left).await,
            false => Ok(()),
        }
    }

    async fn put_index(&self, all: &[Date]) -> Result<()> {
        let unsettled = all.iter().rev().nth(UNSETTLED).map_or(Lsn::ZERO, |it| it.wal.end);
        let body = encode(&all[..all.partition_point(|it| it.wal.end < unsettled)]);
        let object = [header(&self.index_path(), &body), body].concat();
        self.objects.put(&self.index_path(), object.into()).await.map(drop).map_err(classify)
    }

    /// One that is damaged has no rows, so lookups list the objects until it is made anew.
    async fn read_index(&self) -> Result<Option<Vec<Date>>> {
        let path = self.index_path();
        match async { self.objects.get(&path).await?.bytes().await }.await.map_err(classify) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            object => {
                Ok(Some(unsealed(&path, &object?).and_then(decode).unwrap_or_else(|error| {
                    tracing::warn!(%error, "{path} is passed over");
                    Vec::new()
                })))
            }
        }
    }

    /// Beside the folder, where no release takes it for dates.
    fn index_path(&self) -> Path {
        Path::from(format!("{}-index", self.prefix))
    }
}

fn encode(summaries: &[Date]) -> Vec<u8> {
    let (mut end, mut time) = (0u64, 0u64);
    let steps = Vec::from_iter(summaries.iter().flat_map(|Date { wal, earliest, latest }| {
        let (gap, pause) = (step(&mut end, wal.start.0), step(&mut time, earliest.0));
        [gap, step(&mut end, wal.end.0), pause, step(&mut time, latest.0)]
    }));
    postcard::to_stdvec(&steps).expect("plain data can be encoded")
}

fn step(last: &mut u64, next: u64) -> i64 {
    next.wrapping_sub(std::mem::replace(last, next)) as i64
}

fn decode(body: &[u8]) -> Result<Vec<Date>> {
    let steps: Vec<i64> = postcard::from_bytes(body).map_err(Error::damaged)?;
    let (mut end, mut time) = (0u64, 0u64);
    let summary = |&[gap, bytes, pause, width]: &[i64; 4]| {
        let (start, earliest) = (end.wrapping_add_signed(gap), time.wrapping_add_signed(pause));
        (end, time) = (start.wrapping_add_signed(bytes), earliest.wrapping_add_signed(width));
        Date { wal: Lsn(start)..Lsn(end), earliest: WallTime(earliest), latest: WallTime(time) }
    };
    Ok(steps.as_chunks().0.iter().map(summary).collect())
}

#[cfg(test)]
mod tests {
    use std::ops::Range;
    use std::sync::Arc;
    use std::time::Duration;

    use object_store::memory::InMemory;
    use object_store::throttle::{ThrottleConfig, ThrottledStore};
    use silt_base::Retention;
    use silt_objects::Objects;
    use tokio::time::Instant;

    use super::*;

    /// On the paused clock, each listing takes a second and each read a millisecond.
    fn counting_store() -> Objects {
        let (wait_list_per_call, wait_get_per_call) =
            (Duration::from_secs(1), Duration::from_millis(1));
        let delays = ThrottleConfig { wait_list_per_call, wait_get_per_call, ..Default::default() };
        Arc::new(ThrottledStore::new(InMemory::new(), delays))
    }

    /// The listings and the reads of a lookup, which must find what a listing of all does.
    async fn requests(files: &DateFiles<'_>) -> (u64, u32) {
        let (expected, began) = (files.list_all().await.unwrap(), Instant::now());
        assert_eq!(files.list_after(Lsn::ZERO).await.unwrap(), expected);
        (began.elapsed().as_secs(), began.elapsed().subsec_millis())
    }

    /// Some overlap, some end together, and some have no known time.
    async fn store(files: &DateFiles<'_>, numbers: Range<u64>) {
        for number in numbers {
            let wal = Lsn(10 * number - number % 3)..Lsn(10 * (number | 1) + 10);
            let (earliest, latest) = (WallTime(1000 * number), WallTime(1000 * number + 7));
            let date = Date { wal: wal.clone(), earliest, latest };
            files.put(&[if number % 50 == 0 { Date::unknown(wal) } else { date }]).await.unwrap();
        }
    }

    #[test]
    fn the_rows_that_cluster_version_9_stored_mean_the_same() {
        let date = |wal, earliest, latest| Date { wal, earliest, latest };
        let first = date(Lsn(100)..Lsn(300), WallTime(7), WallTime(9));
        let overlapping = date(Lsn(290)..Lsn(310), WallTime(8), WallTime(12));
        assert_eq!(decode(&[8, 200, 1, 144, 3, 14, 4, 19, 40, 1, 8]), Ok(vec![first, overlapping]));
    }

    #[tokio::test(start_paused = true)]
    async fn a_lookup_lists_only_the_newest_objects_however_many_there_are() {
        let objects = counting_store();
        let files = DateFiles { objects: &objects, prefix: "dates".into() };
        store(&files, 1..999).await;
        files.extend_index().await.unwrap();
        assert_eq!((requests(&files).await, files.read_index().await), ((1, 0), Ok(None)));

        store(&files, 999..5000).await;
        assert_eq!(requests(&files).await.0, 2);
        files.extend_index().await.unwrap();
        store(&files, 5000..5900).await;
        assert_eq!(requests(&files).await, (1, 1));

        // The index no longer reaches the newest names, and then is damaged.
        store(&files, 5900..6001).await;
        assert_eq!(requests(&files).await.0, 2);
        objects.put(&files.index_path(), "damaged".into()).await.unwrap();
        assert_eq!(requests(&files).await.0, 2);

        let kept = Retention { horizon: Lsn(30_000), points: vec![Lsn(20_005)] };
        files.discard(&kept).await.unwrap();
        assert_eq!(requests(&files).await, (1, 1));
    }
}
