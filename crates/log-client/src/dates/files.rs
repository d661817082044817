//! The dates of a timeline's WAL, in object storage.
//!
//! Objects sort [newest first](newest_first). Each is labelled `<end>-<start>-<earliest>-<latest>` in
//! hexadecimal, after its WAL and the bounds of all its dates, so a listing shows which ones a time
//! needs. Members may store overlapping objects, and the one that ends first counts.
//!
//! | Bytes | Field (little-endian) |
//! |---|---|
//! | 8 | `SILTDATE` |
//! | 4 | format version |
//! | 4 | CRC-32C of the path and the rest |
//! | the rest | a postcard list: each date's bytes of WAL, its step from the one before, and its width |

use std::ops::Range;
use std::time::Duration;

use bytes::{BufMut, Bytes};
use futures::StreamExt;
use futures::stream::BoxStream;
use object_store::ObjectStoreExt;
use object_store::path::Path;
use silt_base::{Context, Error, ErrorKind, Lsn, Result, Retention, TimelineId};
use silt_consensus::dates::{Date, WallTime};
use silt_objects::{
    Objects, classify, delete_all, make_durable, newest_first, seal, timeline_prefix,
};
use tokio::time::Instant;

use crate::Log;

pub(crate) const FOLDER: &str = "dates";
const MAGIC: &[u8; 8] = b"SILTDATE";
const VERSION: u32 = 1;
const HEADER_BYTES: usize = 16;
/// An object is closed once it has this many dates, or they have been gathered for this long.
const DATES_PER_FILE: usize = 100_000;
const GATHERING_MAX: Duration = Duration::from_secs(10);

pub(super) struct DateFiles<'a> {
    pub objects: &'a Objects,
    pub prefix: Path,
}

impl<'a> DateFiles<'a> {
    pub fn of(log: &Log, objects: &'a Objects) -> Self {
        Self { objects, prefix: timeline_prefix(log.tenant, log.timeline).join(FOLDER) }
    }

    /// Stores ascending batches of dates. What has come is kept if the rest fails or takes too long
    /// for the caller, since a backlog that had to be dated in one go might never be.
    pub async fn put_all(&self, mut batches: BoxStream<'_, Result<Vec<Date>>>) -> Result<()> {
        let (mut dates, mut began) = (Vec::<Date>::new(), Instant::now());
        loop {
            let more = match batches.next().await.transpose() {
                Ok(Some(more)) => more,
                end => return self.put(&dates).await.and(end.map(drop)),
            };
            let is_adjacent =
                dates.last().map(|it| it.wal.end) == more.first().map(|it| it.wal.start);
            if !is_adjacent || dates.len() >= DATES_PER_FILE || began.elapsed() >= GATHERING_MAX {
                self.put(&std::mem::take(&mut dates)).await?;
                began = Instant::now();
            }
            dates.extend(more);
        }
    }

    /// `dates` ascend and leave no gap.
    pub async fn put(&self, dates: &[Date]) -> Result<()> {
        let Some(summary) = summary(dates) else { return Ok(()) };
        let path = self.path(&summary);
        self.objects.put(&path, encode(&path, dates).into()).await.map(drop).map_err(classify)
    }

    /// An object with no dates. As the first, it shows that the WAL before `end` has none.
    pub async fn put_border(&self, end: Lsn) -> Result<()> {
        let path = self.path(&Date::unknown(end..end));
        self.objects.put(&path, encode(&path, &[]).into()).await.map(drop).map_err(classify)
    }

    /// The summaries of all objects, by ascending end, without the help of the index.
    pub async fn list_all(&self) -> Result<Vec<Date>> {
        Ok(summaries_in(&silt_objects::list(self.objects, &self.prefix).await?))
    }

    /// The end of the newest object, once that is sure to last. A listing alone would not prove it.
    pub async fn reach(&self) -> Result<Option<Lsn>> {
        let newest = newest_first::newest(self.objects, &self.prefix, 1).await?;
        let Some(path) = newest.first() else { return Ok(None) };
        make_durable(self.objects, path).await?;
        Ok(summary_in(path).map(|summary| summary.wal.end))
    }

    /// An object that has been discarded since it was listed leaves its dates unknown.
    pub async fn get(&self, summary: &Date) -> Result<Vec<Date>> {
        let path = self.path(summary);
        let object = async { self.objects.get(&path).await?.bytes().await };
        match object.await.map_err(classify) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(vec![summary.clone()]),
            object => decode(&path, summary.wal.clone(), &object?).context(path),
        }
    }

    /// Deletes the objects that date no kept LSN. The first stays, to show where unstamped WAL ends.
    pub async fn discard(&self, kept: &Retention) -> Result<()> {
        let is_needless = |Date { wal, .. }: &mut Date| {
            wal.end < kept.horizon && !kept.points.iter().any(|&it| wal.start < it && it <= wal.end)
        };
        let mut summaries = self.list_all().await?;
        let listed = summaries.len();
        let needless = summaries.extract_if(listed.min(1).., is_needless);
        delete_all(self.objects, needless.map(|it| self.path(&it)).collect()).await?;
        self.prune_index(listed, &summaries).await
    }

    fn path(&self, Date { wal, earliest, latest }: &Date) -> Path {
        let fields = [wal.end.0, wal.start.0, earliest.0, latest.0];
        let label = fields.map(|field| format!("{field:X}")).join("-");
        self.prefix.clone().join(newest_first::name(&[wal.end.0], label))
    }
}

/// One date that covers them all.
pub(super) fn summary(dates: &[Date]) -> Option<Date> {
    Some(Date {
        wal: dates.first()?.wal.start..dates.last()?.wal.end,
        earliest: dates.iter().map(|date| date.earliest).min()?,
        latest: dates.iter().map(|date| date.latest).max()?,
    })
}

/// By ascending end.
pub(super) fn summaries_in(paths: &[Path]) -> Vec<Date> {
    let mut summaries = Vec::from_iter(paths.iter().filter_map(summary_in));
    summaries.sort_unstable_by_key(|it| (it.wal.end, it.wal.start, it.latest));
    summaries
}

fn summary_in(path: &Path) -> Option<Date> {
    let fields =
        newest_first::label(path).split('-').map(|digits| u64::from_str_radix(digits, 16).ok());
    let [end, start, earliest, latest] = fields.collect::<Option<Vec<_>>>()?[..] else {
        return None;
    };
    Some(Date { wal: Lsn(start)..Lsn(end), earliest: WallTime(earliest), latest: WallTime(latest) })
}

pub(super) fn header(path: &Path, body: &[u8]) -> Vec<u8> {
    let mut header = MAGIC.to_vec();
    header.put_u32_le(VERSION);
    header.extend(seal::of(path, body));
    header
}

fn encode(path: &Path, dates: &[Date]) -> Bytes {
    let mut before = 0;
    let rows = Vec::from_iter(dates.iter().map(|Date { wal, earliest, latest }| {
        let step = earliest.0.wrapping_sub(std::mem::replace(&mut before, earliest.0)) as i64;
        (wal.end.since(wal.start), step, latest.0 - earliest.0)
    }));
    let body = postcard::to_stdvec(&rows).expect("plain data can be encoded");
    [header(path, &body), body].concat().into()
}

pub(crate) fn check(_: TimelineId, path: &Path, object: Bytes) -> Result<()> {
    summary_in(path).map_or(Ok(()), |summary| decode(path, summary.wal, &object).map(drop))
}

/// What follows a sound header.
pub(super) fn unsealed<'a>(path: &Path, object: &'a [u8]) -> Result<&'a [u8]> {
    let version = object.strip_prefix(MAGIC).and_then(<[u8]>::first_chunk).copied();
    if let Some(version) = version.map(u32::from_le_bytes).filter(|&version| version != VERSION) {
        return Err(Error::damaged(format_args!("dates of WAL have the unknown format {version}")));
    }
    let (found, body) = object.split_at(HEADER_BYTES.min(object.len()));
    (found == header(path, body)).then_some(body).ok_or_else(damaged)
}

fn damaged() -> Error {
    Error::damaged("dates of WAL are damaged")
}

fn decode(path: &Path, wal: Range<Lsn>, object: &[u8]) -> Result<Vec<Date>> {
    let rows: Vec<(u64, i64, u64)> =
        postcard::from_bytes(unsealed(path, object)?).map_err(|_| damaged())?;
    let (mut end, mut earliest) = (wal.start, WallTime::MIN);
    let date = |(bytes, step, width)| {
        let start = end;
        (end, earliest) = (end + bytes, WallTime(earliest.0.wrapping_add_signed(step)));
        Date { wal: start..end, earliest, latest: WallTime(earliest.0.saturating_add(width)) }
    };
    Ok(rows.into_iter().map(date).collect())
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use object_store::memory::InMemory;

    use super::*;

    fn date(start: u64, end: u64, time: u64) -> Date {
        Date { wal: Lsn(start)..Lsn(end), earliest: WallTime(time), latest: WallTime(time) }
    }

    #[test]
    fn any_changed_or_missing_byte_and_any_other_name_is_noticed() {
        let dates = [date(10, 20, 900), Date::unknown(Lsn(20)..Lsn(25)), date(25, 30, 800)];
        let (path, wal) = (&Path::from("a"), Lsn(10)..Lsn(30));
        let object = encode(path, &dates).to_vec();
        assert_eq!(decode(path, wal.clone(), &object).unwrap(), dates);
        assert!(decode(&Path::from("b"), wal.clone(), &object).is_err());
        for index in 0..object.len() {
            let mut changed = object.clone();
            changed[index] ^= 1;
            for bad in [&changed, &object[..index]] {
                assert_eq!(decode(path, wal.clone(), bad).unwrap_err().kind(), ErrorKind::Damaged);
            }
        }
    }

    #[test]
    fn a_commit_each_millisecond_takes_five_bytes() {
        let dates = Vec::from_iter((0..1000).map(|it| date(500 * it, 500 * it + 500, 1000 * it)));
        assert!(encode(&Path::from("a"), &dates).len() <= 5 * dates.len() + 2 * HEADER_BYTES);
    }

    #[tokio::test(start_paused = true)]
    async fn a_backlog_is_dated_though_each_attempt_fails_or_runs_out_of_time() {
        for (seconds_each, fails_after) in [(4, u64::MAX), (0, 15)] {
            let objects: Objects = Arc::new(InMemory::new());
            let files = DateFiles { objects: &objects, prefix: "dates".into() };
            for _ in 0..10 {
                let from = files.reach().await.unwrap().unwrap_or_default().0;
                let batches = futures::stream::iter(from..50).then(|start| async move {
                    tokio::time::sleep(Duration::from_secs(seconds_each)).await;
                    let batch =
                        (start - from < fails_after).then(|| vec![date(start, start + 1, 0)]);
                    batch.ok_or_else(|| Error::unavailable("the disks are busy"))
                });
                let attempt = files.put_all(batches.boxed());
                tokio::time::timeout(Duration::from_secs(60), attempt).await.ok();
            }
            assert_eq!(files.reach().await, Ok(Some(Lsn(50))));
        }
    }

    #[tokio::test]
    async fn garbage_collection_spares_the_first_and_those_of_the_horizon_and_of_pins() {
        let objects: Objects = Arc::new(InMemory::new());
        let files = DateFiles { objects: &objects, prefix: "dates".into() };
        for start in [0, 10, 20, 30, 40, 50] {
            files.put(&[date(start, start + 10, start)]).await.unwrap();
        }
        files.discard(&Retention { horizon: Lsn(50), points: vec![Lsn(30)] }).await.unwrap();
        let ends = async |after| {
            Vec::from_iter(
                files.list_after(Lsn(after)).await.unwrap().iter().map(|it| it.wal.end.0),
            )
        };
        assert_eq!([ends(0).await, ends(30).await], [vec![10, 30, 50, 60], vec![50, 60]]);
        assert_eq!(files.reach().await, Ok(Some(Lsn(60))));
    }
}
