//! Every timeline's state as of one position of the journal, in a B-tree on the same disk.

mod backend;
mod legacy;

use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::RwLock;
use redb::{Database, ReadableDatabase, ReadableTable, TableDefinition};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use silt_base::{Context, Error, ErrorKind, Result, TenantId, TimelineId, checksum};
use silt_consensus::TimelineState;

use super::timeline::Timeline;
use super::witnessed::Witnessed;
use super::{Identity, LogId};
use crate::disk::{Disk, File, space_error};
use crate::journal::{Layout, Position};
use silt_consensus::Claim;

/// The version of all that is on the disk: the index, the journal and its entries.
const FORMAT: u32 = 4;
const NAME: &str = "index";
const UNFINISHED: &str = "unfinished-index";
const BALLAST: &str = "ballast";
const BALLAST_BYTES_MIN: u64 = 1 << 20;
const BALLAST_STEP_MIN: u64 = 64 << 10;
/// A tombstone refuses clients that slept through the deletion. One that may have slept this long
/// is checked against the catalog instead.
pub const TOMBSTONE_LIFE: Duration = Duration::from_secs(24 * 60 * 60);
const TOMBSTONES_DROPPED_AT_ONCE: usize = 4096;

type Key = (u128, u128);
const VERSION: TableDefinition<(), u32> = TableDefinition::new("version");
const SUMMARY: TableDefinition<(), &[u8]> = TableDefinition::new("summary");
const TIMELINES: TableDefinition<Key, &[u8]> = TableDefinition::new("timelines");
/// The timelines that start-up brings into memory.
const HOLDING: TableDefinition<Key, ()> = TableDefinition::new("holding");
/// Deleted timelines, by the second at which they were stored.
const TOMBSTONES: TableDefinition<(u64, u128, u128), ()> = TableDefinition::new("tombstones");
/// A tombstone's life before the last time that one was dropped. It only rises. The tombstone's own
/// date would not do, since a clock that was behind may have given it that.
const FORGOTTEN: TableDefinition<(), u64> = TableDefinition::new("forgotten");

/// When a checkpoint is made, and whether it may drop tombstones that have lived their life.
#[derive(Clone, Copy)]
pub struct Occasion {
    pub unix_time: Duration,
    pub may_forget: bool,
}

/// What is stored of the disk as a whole.
#[derive(Clone, Serialize, Deserialize)]
pub struct Summary {
    pub layout: Layout,
    pub identity: Identity,
    /// The state reflects exactly the entries before this.
    pub position: Position,
    pub witnessed: Witnessed,
}

pub struct Index {
    disk: Arc<dyn Disk>,
    file: Arc<dyn File>,
    /// Reserves room for a checkpoint on a full disk, since only a checkpoint frees segments.
    ballast: Arc<dyn File>,
    has_ballast: AtomicBool,
    /// [`FORGOTTEN`] in memory. It rises before a tombstone goes.
    forgotten: AtomicU64,
    /// How many of the journal's batches the last checkpoint covers.
    batches: AtomicU64,
    /// Empty only after a failure that stops the node.
    database: RwLock<Option<Database>>,
}

impl Index {
    pub fn exists(disk: &dyn Disk) -> Result<bool> {
        Ok(disk.has(NAME)?)
    }

    pub fn create(disk: &Arc<dyn Disk>, summary: &Summary) -> Result<()> {
        let database = open_database(disk.create(UNFINISHED)?)?;
        write(&database, summary, &[], None, &0.into()).map_err(classify)?;
        drop(database);
        disk.rename(UNFINISHED, NAME)?;
        Ok(disk.sync_names()?)
    }

    /// No page is used unchecked: a flipped bit that hid a timeline would undo its votes.
    ///
    /// An earlier release's disk is converted before the journal can get an entry that the release
    /// would misread. From then on that release refuses the disk.
    pub fn open(disk: Arc<dyn Disk>, unix_time: Duration) -> Result<(Self, Summary)> {
        let file = disk.open(NAME)?;
        let ballast = disk.open(BALLAST).or_else(|_| disk.create(BALLAST))?;
        let database = Some(open_database(file.clone())?).into();
        let (has_ballast, forgotten, batches) = Default::default();
        let index = Self { disk, file, ballast, has_ballast, forgotten, batches, database };
        index.restore_ballast()?;
        match index.read(|reading| version_in(&reading))? {
            Some(FORMAT) => {}
            Some(legacy::FORMAT_WITHOUT_CLAIMS) => index.commit(legacy::raise_format)?,
            Some(legacy::FORMAT) => {
                let summary = legacy::decode_summary(&index.with(stored_summary)?)?;
                index.commit(|database| legacy::convert(database, &summary, unix_time))?;
            }
            Some(other) => {
                return Err(Error::invalid(format_args!(
                    "the disk has format {other}, which is too new or too old for this release"
                )));
            }
            None => return Err(Error::damaged("the index has no version")),
        }
        let forgotten = index.forgotten_through()?.unwrap_or_default();
        index.forgotten.store(forgotten.as_secs(), Ordering::SeqCst);
        let summary: Summary = decode(&index.with(stored_summary)?)?;
        index.batches.store(summary.position.sequence, Ordering::SeqCst);
        Ok((index, summary))
    }

    pub fn get(&self, id: LogId) -> Result<Option<Timeline>> {
        let found = self.read(|reading| {
            Ok(reading
                .open_table(TIMELINES)?
                .get(key(id))?
                .map(|found| decode_timeline(found.value())))
        });
        found?.transpose()
    }

    /// The time after which every tombstone is still here. Unknown until the first checkpoint.
    pub fn forgotten_through(&self) -> Result<Option<Duration>> {
        self.read(|reading| {
            Ok(reading
                .open_table(FORGOTTEN)?
                .get(())?
                .map(|found| Duration::from_secs(found.value())))
        })
    }

    /// A time before which tombstones are known to have been dropped. Needs no I/O.
    pub fn known_forgotten(&self) -> Duration {
        Duration::from_secs(self.forgotten.load(Ordering::SeqCst))
    }

    pub fn holding(&self) -> Result<Vec<(LogId, Timeline)>> {
        let keys: Vec<Key> = self.read(|reading| {
            reading.open_table(HOLDING)?.iter()?.map(|row| Ok(row?.0.value())).collect()
        })?;
        let load = |key| {
            let id = log_id(key);
            Ok((id, self.get(id)?.ok_or_else(|| Error::damaged("the index lacks a timeline"))?))
        };
        keys.into_iter().map(load).collect()
    }

    /// At most `count` timelines in order, beginning with `from`.
    pub fn timelines_from(&self, from: LogId, count: usize) -> Result<Vec<(LogId, Timeline)>> {
        let rows: Vec<(Key, Result<Timeline>)> = self.read(|reading| {
            let table = reading.open_table(TIMELINES)?;
            let rows = table.range(key(from)..)?.take(count);
            rows.map(|row| {
                Ok(row.map(|(key, value)| (key.value(), decode_timeline(value.value())))?)
            })
            .collect()
        })?;
        rows.into_iter().map(|(key, timeline)| Ok((log_id(key), timeline?))).collect()
    }

    /// Stores a checkpoint, all or nothing. `Busy` means that the disk is full.
    pub fn store(
        &self,
        summary: &Summary,
        timelines: &[(LogId, Timeline)],
        occasion: Occasion,
    ) -> Result<()> {
        self.commit(|database| {
            write(database, summary, timelines, Some(occasion), &self.forgotten)?;
            self.batches.store(summary.position.sequence, Ordering::SeqCst);
            Ok(())
        })
    }

    /// Gives up the ballast if the disk is too full for `transaction`.
    fn commit(&self, transaction: impl Fn(&Database) -> Result<(), redb::Error>) -> Result<()> {
        let attempt = || {
            let stored = self.with(&transaction);
            if is_busy(&stored) {
                self.reopen()?;
            }
            stored
        };
        let mut stored = attempt();
        if is_busy(&stored) {
            self.has_ballast.store(false, Ordering::Relaxed);
            self.ballast.resize(0)?;
            stored = attempt();
        }
        stored.and(self.restore_ballast())
    }

    /// Whether there is room for it to grow once more.
    pub fn has_ballast(&self) -> bool {
        self.has_ballast.load(Ordering::Relaxed)
    }

    /// After any failed write, the database refuses all work until it is opened again.
    ///
    /// It then takes a damaged checkpoint for a torn one, and goes back to the one before. Only a
    /// start can make up for that from the journal.
    fn reopen(&self) -> Result<()> {
        let mut database = self.database.write();
        *database = None;
        let reopened =
            open_database(self.disk.open(NAME)?).map_err(|error| match error.kind() {
                ErrorKind::Damaged => error,
                _ => Error::internal(error),
            })?;
        let summary = legacy::decode_summary(&guarded(|| stored_summary(&reopened))?)?;
        if summary.position.sequence < self.batches.load(Ordering::SeqCst) {
            return Err(Error::damaged("the index has lost its last checkpoint"));
        }
        *database = Some(reopened);
        Ok(())
    }

    /// The database grows by doubling. If there is no room for all, this takes what there is, before
    /// new segments do.
    pub fn restore_ballast(&self) -> Result<()> {
        let wanted = 2 * self.file.size()?.max(BALLAST_BYTES_MIN);
        let (mut size, mut step) = (self.ballast.size()?, wanted);
        while size < wanted && step >= BALLAST_STEP_MIN {
            let larger = wanted.min(size + step);
            match self.ballast.resize(larger).map_err(space_error) {
                Err(error) if error.kind() == ErrorKind::Busy => step /= 2,
                resized => size = resized.map(|()| larger)?,
            }
        }
        self.has_ballast.store(size >= wanted, Ordering::Relaxed);
        Ok(())
    }

    fn read<T>(&self, body: impl Fn(redb::ReadTransaction) -> Result<T, redb::Error>) -> Result<T> {
        self.with(|database| body(database.begin_read()?))
    }

    fn with<T>(&self, body: impl FnOnce(&Database) -> Result<T, redb::Error>) -> Result<T> {
        let database = self.database.read();
        let database = database.as_ref().ok_or_else(|| Error::internal("the index is closed"))?;
        guarded(|| body(database))
    }
}

fn open_database(file: Arc<dyn File>) -> Result<Database> {
    guarded(|| backend::open(file))
}

fn write(
    database: &Database,
    summary: &Summary,
    changed: &[(LogId, Timeline)],
    occasion: Option<Occasion>,
    known_forgotten: &AtomicU64,
) -> Result<(), redb::Error> {
    let writing = database.begin_write()?;
    {
        writing.open_table(VERSION)?.insert((), FORMAT)?;
        writing.open_table(SUMMARY)?.insert((), &*encode(summary))?;
        let mut forgotten = writing.open_table(FORGOTTEN)?;
        let mut timelines = writing.open_table(TIMELINES)?;
        let mut holding = writing.open_table(HOLDING)?;
        let mut tombstones = writing.open_table(TOMBSTONES)?;
        let unix_time = occasion.map_or(Duration::ZERO, |it| it.unix_time);
        if let Some(Occasion { may_forget, .. }) = occasion {
            let expiry = unix_time.saturating_sub(TOMBSTONE_LIFE).as_secs();
            let mut latest = forgotten.get(())?.map_or(expiry, |found| found.value());
            let count = if may_forget { TOMBSTONES_DROPPED_AT_ONCE } else { 0 };
            for row in tombstones.extract_if(..(expiry, 0, 0), |_, ()| true)?.take(count) {
                let (_, tenant, timeline) = row?.0.value();
                timelines.remove((tenant, timeline))?;
                holding.remove((tenant, timeline))?;
                latest = latest.max(expiry);
            }
            forgotten.insert((), latest)?;
            known_forgotten.fetch_max(latest, Ordering::SeqCst);
        }
        for &(id, ref timeline) in changed {
            timelines.insert(key(id), &*encode(timeline))?;
            if timeline.is_holding() {
                holding.insert(key(id), ())?;
                continue;
            }
            holding.remove(key(id))?;
            if timeline.acceptor.timeline_state() == TimelineState::Deleted {
                tombstones.insert((unix_time.as_secs(), id.tenant.0, id.timeline.0), ())?;
            }
        }
    }
    Ok(writing.commit()?)
}

fn stored_summary(database: &Database) -> Result<Vec<u8>, redb::Error> {
    let summary = database.begin_read()?.open_table(SUMMARY)?;
    Ok(summary.get(())?.map(|found| found.value().to_vec()).unwrap_or_default())
}

fn version_in(reading: &redb::ReadTransaction) -> Result<Option<u32>, redb::Error> {
    Ok(reading.open_table(VERSION)?.get(())?.map(|found| found.value()))
}

fn is_busy(result: &Result<()>) -> bool {
    result.as_ref().is_err_and(|error| error.kind() == ErrorKind::Busy)
}

fn key(id: LogId) -> Key {
    (id.tenant.0, id.timeline.0)
}

fn log_id((tenant, timeline): Key) -> LogId {
    LogId { tenant: TenantId(tenant), timeline: TimelineId(timeline) }
}

/// With a checksum, for the rows of the index and for the small files beside it.
pub(super) fn encode(value: &impl Serialize) -> Vec<u8> {
    let mut bytes = postcard::to_stdvec(value).expect("state is plain data");
    bytes.extend(checksum(&bytes).to_le_bytes());
    bytes
}

pub(super) fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    Ok(decode_start(bytes)?.0)
}

/// Also returns what follows the value.
fn decode_start<T: DeserializeOwned>(bytes: &[u8]) -> Result<(T, &[u8])> {
    let intact =
        bytes.split_last_chunk().filter(|(body, sum)| checksum(body).to_le_bytes() == **sum);
    let value = intact.and_then(|(body, _)| postcard::take_from_bytes(body).ok());
    value.ok_or_else(|| Error::damaged("a row of the index is damaged"))
}

/// Earlier releases put a claim after the timeline if it had one.
fn decode_timeline(bytes: &[u8]) -> Result<Timeline> {
    match decode_start(bytes)? {
        (timeline, []) => Ok(timeline),
        _ => decode::<(Timeline, Claim)>(bytes).map(|(timeline, _)| timeline),
    }
}

/// The database may panic on a damaged page as it is opened.
fn guarded<T>(body: impl FnOnce() -> Result<T, redb::Error>) -> Result<T> {
    let result = catch_unwind(AssertUnwindSafe(body)).map(|result| result.map_err(classify));
    result.unwrap_or_else(|_| Err(Error::damaged("a page makes no sense"))).context("the index")
}

fn classify(error: redb::Error) -> Error {
    use io::ErrorKind::{InvalidData, UnexpectedEof};
    match error {
        redb::Error::Io(error) if !matches!(error.kind(), InvalidData | UnexpectedEof) => {
            space_error(error)
        }
        redb::Error::PreviousIo => Error::busy(error),
        _ => Error::damaged(error),
    }
}

#[cfg(test)]
mod tests {
    use silt_base::{BootId, ComputeId, Lsn, NodeName, Term};
    use silt_consensus::Record;

    use super::*;

    #[test]
    fn a_claim_is_dropped_from_a_row_and_from_a_record() {
        let (host, lock) = ("host".parse::<NodeName>().unwrap(), (4_u128, 5_u64, 6_u64));
        let claim = (Term(3), (ComputeId(1), host, BootId(2), lock));
        const ADOPT_CLAIMED: u8 = 10;
        let record = |claim| (ADOPT_CLAIMED, vec![(Term(3), Lsn(7))], claim, Lsn(8), true);
        let [claimed, plain] =
            [Some(claim), None].map(|claim| decode::<Record>(&encode(&record(claim))).unwrap());
        assert_eq!(claimed, plain);
        assert!(matches!(claimed, Record::AdoptClaimed { end: Lsn(8), sealed: true, .. }));

        let mut timeline = Timeline::default();
        timeline.acceptor.apply(&claimed);
        for row in [encode(&timeline), encode(&(&timeline, claim))] {
            assert_eq!(decode_timeline(&row).unwrap().acceptor, timeline.acceptor);
        }
        assert!(decode_timeline(&encode(&(&timeline, Term(3)))).is_err());
    }
}
