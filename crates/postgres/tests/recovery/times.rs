//! Finding a position in unstamped WAL by its time, also after a clock was set back.

use std::time::{Duration, SystemTime};

use bytes::Bytes;
use futures::executor::block_on;
use silt_base::{ErrorKind, Key, KeyRange, Lsn, Result};
use silt_postgres::wal::record::{HEADER_BYTES, Header, Manager};
use silt_postgres::{Store, history, legacy};

use crate::memory::Memory;
use crate::validator::reseal;
use crate::{ingested, record};

const INSERT: &str = "INSERT INTO t DEFAULT VALUES;";
const HOUR_MS: i64 = 3_600_000;
/// Where the clocks of these tests start: in 2100, and so after any real commit.
const START_SINCE_2000_MS: i64 = 100 * 365 * 24 * HOUR_MS;
const UNIX_TO_2000_MS: i64 = 946_684_800_000;

/// A log whose commits bear made-up times.
struct Restamped {
    memory: Memory,
    commit_ends: Vec<Lsn>,
}

impl Restamped {
    /// Makes a table at time zero, and gives the commits of `script` the `times`, in milliseconds.
    fn new(script: &str, times: &[i64]) -> Self {
        Self::misdated(script, times, &[])
    }

    /// The host knew that the commits with some of those times were really made at others.
    fn misdated(script: &str, times: &[i64], really: &[(i64, i64)]) -> Self {
        let (mut memory, log) =
            record(|stock| drop(stock.sql(&format!("CREATE TABLE t (); {script}"))));
        let mut original = memory.clone();
        original.ingest(&log);
        let (mut log, mut times, mut commit_ends) = (log.to_vec(), [0].iter().chain(times), vec![]);
        for &end in &original.positions {
            let start = block_on(history::last_record(&original, end)).unwrap().last_start;
            let offsets = start.since(memory.start) as usize..end.since(memory.start) as usize;
            let outside_page_headers = Vec::from_iter(offsets.filter(|at| at % 8192 >= 24));
            let mut bytes = Vec::from_iter(outside_page_headers.iter().map(|&at| log[at]));
            if is_commit(&bytes) {
                let dated = *times.next().expect("a time for each commit");
                let made = really.iter().find(|it| it.0 == dated).map_or(dated, |it| it.1);
                restamp(&mut bytes, dated, made - dated);
                outside_page_headers.into_iter().zip(bytes).for_each(|(at, byte)| log[at] = byte);
                commit_ends.push(end);
            }
        }
        assert_eq!(times.next(), None);
        memory.ingest(&log.into());
        Self { memory, commit_ends }
    }

    /// How many of the script's commits a time shows, or `None` if it is refused.
    fn shown_at(&self, milliseconds: i64) -> Option<usize> {
        let all = self.memory.start..=self.memory.end();
        match block_on(legacy::position_at(&self.memory, time(milliseconds), all)) {
            Ok(found) => Some(self.commit_ends[1..].partition_point(|end| *end <= found)),
            Err(error) if error.kind() == ErrorKind::Invalid => None,
            Err(error) => panic!("{error}"),
        }
    }
}

fn time(milliseconds: i64) -> SystemTime {
    let since_1970 = UNIX_TO_2000_MS + START_SINCE_2000_MS + milliseconds;
    SystemTime::UNIX_EPOCH + Duration::from_millis(since_1970 as u64)
}

fn is_commit(record: &[u8]) -> bool {
    let (plain, prepared) = (0x00, 0x30);
    let Header { manager, info, .. } = Header::decode(record).unwrap();
    manager == Manager::Transaction as u8 && [plain, prepared].contains(&(info & 0x70))
}

fn restamp(commit: &mut Vec<u8>, milliseconds: i64, error: i64) {
    commit.truncate(Header::decode(commit).unwrap().length as usize);
    // The time follows the two or five bytes that announce the record's data.
    let time_at = HEADER_BYTES + if commit[HEADER_BYTES] == 0xFF { 2 } else { 5 };
    let microseconds = (START_SINCE_2000_MS + milliseconds) * 1000;
    commit[time_at..][..8].copy_from_slice(&microseconds.to_le_bytes());
    // The header's padding has the error's direction, and its size in units of 4 ms.
    let direction = [1 << 15, 0, 1 << 14][(error.signum() + 1) as usize];
    commit[18..20].copy_from_slice(&(direction | (error.unsigned_abs() as u16 / 4)).to_le_bytes());
    reseal(commit);
}

#[test]
fn a_time_finds_the_last_commit_and_nothing_later() {
    let mut commits = Vec::new();
    let memory = ingested(|stock| {
        for table in 0..4 {
            let before = stock.insert_position();
            stock.sql(&format!("CREATE TABLE t{table} ()"));
            commits.push((before, stock.insert_position(), SystemTime::now()));
        }
    });
    let find = |time| block_on(legacy::position_at(&memory, time, memory.start..=memory.end()));
    let commit_time = |at| block_on(legacy::last_commit_time(&memory, at)).unwrap();
    let ends_a_commit = |at: Lsn| commit_time(Lsn(at.0 - 1)) < commit_time(at);
    assert!(commits.iter().all(|&(.., time)| ends_a_commit(find(time).unwrap())));
    assert_eq!(find(SystemTime::now()), find(commits[3].2));
    for pair in commits.windows(2) {
        let [(begun, _, time), (next_begun, ..)] = *pair else { unreachable!() };
        let found = find(time).unwrap();
        assert!(memory.positions.contains(&found) && begun < found && found <= next_begun);
    }
    let (last_begun, last_committed, _) = commits[3];
    assert!((last_begun + 1..=last_committed).contains(&find(SystemTime::now()).unwrap()));
    let long_ago = SystemTime::now() - Duration::from_secs(86_400);
    assert_eq!(find(long_ago).unwrap_err().kind(), ErrorKind::NotKept);

    for pair in memory.positions.windows(2) {
        let inside = Lsn(pair[1].0 - 1);
        assert_eq!(block_on(history::last_record(&memory, inside)).unwrap().end, pair[0]);
    }
}

#[test]
fn a_time_that_a_clock_passed_twice_is_refused() {
    let log = Restamped::new(&INSERT.repeat(4), &[10, HOUR_MS, 30, 40]);
    let shown = [15, 35, HOUR_MS - 1, HOUR_MS].map(|at| log.shown_at(at));
    assert_eq!(shown, [Some(1), None, None, Some(4)]);
}

#[test]
fn so_is_one_after_each_of_many_small_steps_and_the_times_between_are_not() {
    let steps = Vec::from_iter((1..=20).map(|step| step * 5000));
    let times = Vec::from_iter(steps.iter().flat_map(|&from| [from, from - 300]));
    let log = Restamped::new(&INSERT.repeat(times.len()), &times);
    for (earlier, from) in steps.into_iter().enumerate() {
        let shown = [from - 1001, from - 200, from].map(|at| log.shown_at(at));
        assert_eq!(shown, [Some(2 * earlier), None, Some(2 * earlier + 2)], "before {from}");
    }
}

#[test]
fn so_are_just_the_times_between_a_commits_date_and_when_it_was_made() {
    let times = [1000, 2000, 5000, 8000, 9000];
    let log = Restamped::misdated(&INSERT.repeat(5), &times, &[(2000, 4000), (8000, 6000)]);
    let shown = [1999, 2000, 3999, 4000, 5999, 6000, 7999, 8000].map(|at| log.shown_at(at));
    assert_eq!(shown, [Some(1), None, None, Some(2), Some(3), None, None, Some(4)]);
}

#[test]
fn concurrent_commits_may_be_out_of_order() {
    // Both have written before either commits. The last writes nothing but its commit.
    let script = format!(
        "BEGIN; {INSERT} PREPARE TRANSACTION 'one'; BEGIN; {INSERT} PREPARE TRANSACTION 'other';
        COMMIT PREPARED 'one'; COMMIT PREPARED 'other'; SELECT txid_current();"
    );
    let log = Restamped::new(&script, &[5000, 4700, 4600]);
    assert_eq!([4800, 5000].map(|at| log.shown_at(at)), [Some(0), Some(3)]);
}

/// Storage as Silt 0.1 left it, without the ends of commits.
struct FirstRelease<'a>(&'a Memory);

impl Store for FirstRelease<'_> {
    async fn get(&self, key: Key, at: Lsn) -> Result<Option<Bytes>> {
        let latest_commit = Key { kind: 4, object: 3, ..Key::MIN };
        let Some(mut value) = self.0.read(key, at) else { return Ok(None) };
        if key == latest_commit {
            let (_time_and_xid, appended) =
                postcard::take_from_bytes::<(i64, u64)>(&value).unwrap();
            value.truncate(value.len() - appended.len());
        }
        Ok(Some(value))
    }

    async fn scan(&self, range: KeyRange, at: Lsn, limit: usize) -> Result<Vec<(Key, Bytes)>> {
        self.0.scan(range, at, limit).await
    }
}

#[test]
fn the_last_commit_need_not_have_the_latest_time_also_in_data_of_the_first_release() {
    let script = format!(
        "BEGIN; {INSERT} PREPARE TRANSACTION 'one'; BEGIN; {INSERT} PREPARE TRANSACTION 'other';
        COMMIT PREPARED 'one'; COMMIT PREPARED 'other'; BEGIN; {INSERT} ROLLBACK; {INSERT}"
    );
    let log = Restamped::new(&script, &[5000, 4700, 9000]);
    let all = log.memory.start..=log.memory.end();
    for (at, commit) in [(10, 0), (6000, 2), (9000, 3)] {
        let new = block_on(legacy::position_at(&log.memory, time(at), all.clone()));
        let old = block_on(legacy::position_at(&FirstRelease(&log.memory), time(at), all.clone()));
        assert_eq!([new.unwrap(), old.unwrap()], [log.commit_ends[commit]; 2], "at {at}");
    }
}

#[test]
fn a_log_may_name_the_most_extreme_times() {
    let far = i64::MAX / 2000;
    let steps = (0..9).map(|step| far + step * HOUR_MS);
    let times = Vec::from_iter(steps.flat_map(|from| [from, from - 9000]));
    let log = Restamped::new(&INSERT.repeat(times.len()), &times);
    assert_eq!(log.shown_at(10), Some(0));
}
