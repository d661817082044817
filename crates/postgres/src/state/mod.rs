//! The few values that take the place of `pg_control` and of crash recovery.
//!
//! Each has a version at every position where it changes, so Postgres can start anywhere without
//! the log. They are split by how often they change.

mod clean_stop;
mod counters;
mod fingerprint;
mod origins;
mod running;

use std::time::{Duration, SystemTime};

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use silt_base::{Error, Key, Lsn, PostgresVersion, Result};

pub use self::clean_stop::{CleanStop, SinceStop};
pub use self::counters::{CommitTimeSpan, Counters, NextXid, follows};
pub use self::fingerprint::Fingerprint;
pub use self::origins::{Origins, Progress};
pub use self::running::Running;
use crate::legacy::short_items;
pub(crate) use crate::legacy::{ClockSteps, Misdating};
use crate::wal::Boundary;
use crate::{Store, key};

/// The version of all that this crate stores: keys, values and deltas.
const FORMAT: u8 = 3;

/// A value with a key of its own, which every timeline has at every position. Only [`Running`],
/// [`CleanStop`], [`Misdating`] and [`Origins`] can be absent.
pub trait Item: Serialize + DeserializeOwned {
    const KEY: Key;

    fn encode(&self) -> Bytes {
        postcard::to_stdvec(self).expect("plain data can be encoded").into()
    }

    fn decode(value: &[u8]) -> Option<Self> {
        decode_exactly(value).or_else(|| decode_exactly(&short_items::complete(Self::KEY, value)?))
    }
}

pub(crate) fn decode_exactly<T: DeserializeOwned>(value: &[u8]) -> Option<T> {
    let (item, rest) = postcard::take_from_bytes(value).ok()?;
    rest.is_empty().then_some(item)
}

pub async fn read<T: Item>(store: &impl Store, at: Lsn) -> Result<T> {
    let missing = || Error::damaged(format_args!("{} is missing at {at}", T::KEY));
    read_if_present(store, at).await?.ok_or_else(missing)
}

pub async fn read_if_present<T: Item>(store: &impl Store, at: Lsn) -> Result<Option<T>> {
    let damaged = |how: &str| Error::damaged(format_args!("{} {how} at {at}", T::KEY));
    let Some(bytes) = store.get(T::KEY, at).await? else { return Ok(None) };
    if T::KEY == Control::KEY && bytes.first() != Some(&FORMAT) {
        return Err(damaged("is in a format that this version of Silt does not know"));
    }
    T::decode(&bytes).map(Some).ok_or_else(|| damaged("is malformed"))
}

macro_rules! items {
    ($($number:literal => $item:ty),*) => {$(
        impl Item for $item {
            const KEY: Key = Key { kind: key::STATE, object: $number, ..Key::MIN };
        }
    )*};
}

// `CleanStop` has number 24.
items!(
    0 => Control,
    1 => Counters,
    2 => NextXid,
    3 => LatestCommit,
    4 => LastRecord,
    5 => ClockSteps,
    16 => Running,
    17 => Misdating,
    18 => Origins
);

/// What `pg_control` says of the cluster, apart from its last checkpoint.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Control {
    /// The first byte of the stored value.
    format: u8,
    pub system_identifier: u64,
    pub authentication_nonce: [u8; 32],
    pub parameters: Parameters,
    pub version: PostgresVersion,
    /// Whether `char` was signed where the cluster was made. From 18 on, some indexes sort by that.
    pub is_char_signed: bool,
}

impl Control {
    pub fn new(version: PostgresVersion, system_identifier: u64, parameters: Parameters) -> Self {
        let (format, authentication_nonce, is_char_signed) = (FORMAT, [0; 32], true);
        Self {
            format,
            system_identifier,
            authentication_nonce,
            parameters,
            version,
            is_char_signed,
        }
    }
}

/// The settings whose changes Postgres logs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Parameters {
    /// The most connections, workers, senders, prepared transactions and locks.
    pub limits: [u32; 5],
    pub wal_level: u32,
    pub logs_hints: bool,
    pub tracks_commit_times: bool,
}

impl Parameters {
    /// The lowest `wal_level` at which every change is logged.
    pub const REPLICA: u32 = 1;

    pub fn prepared_transactions_max(&self) -> u32 {
        let [_connections, _workers, _senders, prepared_transactions, _locks] = self.limits;
        prepared_transactions
    }
}

/// The commit with the latest time so far. So its time never decreases, though commits reach the
/// log slightly out of order and clocks are set back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LatestCommit {
    pub time: CommitTime,
    /// As of that commit. No transaction from this one on had written log by then.
    pub next_xid: NextXid,
    /// The end of the last commit record, which need not be the one with the latest time. `None` in
    /// values that Silt 0.1 wrote.
    pub last_end: Option<Lsn>,
}

/// The time in a commit record, in microseconds since 2000.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CommitTime(pub i64);

impl CommitTime {
    /// The end of the year 9999.
    pub const LATEST_READABLE: Self = Self(252_455_615_999_999_999);
    const EPOCH_SINCE_UNIX: Duration = Duration::from_secs(946_684_800);

    pub fn of(time: SystemTime) -> Self {
        let since = time.duration_since(SystemTime::UNIX_EPOCH + Self::EPOCH_SINCE_UNIX);
        Self(since.map_or(i64::MIN, |since| since.as_micros().try_into().unwrap_or(i64::MAX)))
    }

    pub fn to_system_time(self) -> SystemTime {
        let since = Duration::from_micros(self.0.try_into().unwrap_or(0));
        SystemTime::UNIX_EPOCH + Self::EPOCH_SINCE_UNIX + since
    }
}

/// A [`Boundary`] and a [`Fingerprint`] in about twelve bytes, as they are written for every record.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct LastRecord {
    end: u64,
    length: u64,
    /// `None` if an earlier release ingested the last commit, or any record since.
    pub fingerprint: Option<Fingerprint>,
}

impl LastRecord {
    pub fn new(boundary: Boundary, fingerprint: Option<Fingerprint>) -> Self {
        Self { end: boundary.end.0, length: boundary.end.since(boundary.last_start), fingerprint }
    }
}

impl From<LastRecord> for Boundary {
    fn from(record: LastRecord) -> Self {
        Self { last_start: Lsn(record.end.saturating_sub(record.length)), end: Lsn(record.end) }
    }
}

/// The length of a fork in blocks, as it is stored.
pub fn decode_size(bytes: &[u8]) -> Result<u32> {
    let bytes = bytes.try_into().map_err(|_| Error::damaged("a relation's size is malformed"))?;
    Ok(u32::from_le_bytes(bytes))
}
