//! What clients sent and got back, and what the nemesis did: one JSON object to a line.
//!
//! This is all that the three parts share. The workload and the nemesis write it without judging,
//! and the checker judges it without touching a cluster.

mod faults;

use std::fs::File;
use std::io::{BufRead, BufReader, LineWriter, Write};
use std::path::Path;
use std::sync::LazyLock;
use std::time::{Duration, Instant, SystemTime};

use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use silt_base::{Context, Error, Lsn, Result};

pub use self::faults::{Ended, Ending, Fault, FaultKind};

pub const OPERATIONS_FILE: &str = "operations.jsonl";
pub const FAULTS_FILE: &str = "faults.jsonl";
pub const ENDINGS_FILE: &str = "endings.jsonl";

/// Every database has this many lanes, each a chain of writes with one client at a time.
pub const LANES: usize = 5;
/// The lane whose writes may be migrations.
pub const MIGRATING_LANE: usize = 0;
/// The rows of the table `stock` before any migration.
pub const FIRST_ITEMS: u64 = 2000;
/// How many of its newest writes a lane keeps as rows.
pub const ENTRIES_KEPT: u64 = 64;
/// Begins the error for an answer that does not even have the rows and columns of a right one.
pub const MISSHAPEN: &str = "an answer of the wrong shape";

/// Microseconds since 1970, on a clock that never jumps.
pub type Time = u64;
pub type BranchId = u32;
/// A random number that names one write. Zero is the state before the first.
pub type WriteId = u64;
/// Tells one run of one Postgres from all others.
pub type ComputeId = u64;

pub fn fork_name(id: BranchId) -> String {
    format!("fork-{id}")
}

pub const fn micros(duration: Duration) -> Time {
    duration.as_micros() as Time
}

pub fn now() -> Time {
    static ORIGIN: LazyLock<(Instant, Duration)> =
        LazyLock::new(|| (Instant::now(), SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()));
    micros(ORIGIN.1 + ORIGIN.0.elapsed())
}

/// From before a request was sent until after its answer came.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Span {
    pub start: Time,
    pub end: Time,
}

impl Span {
    pub fn since(start: Time) -> Self {
        Self { start, end: now() }
    }

    pub fn contains(self, other: Self) -> bool {
        self.start <= other.start && other.end <= self.end
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Event {
    pub span: Span,
    pub operation: Operation,
}

#[derive(Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Operation {
    Begin {
        seed: u64,
    },
    Tenant {
        main: BranchId,
        slots: u64,
        history_seconds: u64,
    },
    Commit(Commit),
    Read {
        branch: BranchId,
        source: Source,
        lanes: Vec<Lane>,
        /// By scan and by index. The first branch's busy writers leave it out.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        stock: Option<[Stock; 2]>,
    },
    Fork {
        branch: BranchId,
        parent: BranchId,
        asked: Option<Lsn>,
        /// A restore does not say.
        forked_at: Option<Lsn>,
    },
    /// Somebody looked for a branch that nobody had asked to delete.
    Lookup {
        branch: BranchId,
        is_found: bool,
    },
    /// The branch was deleted, reset or restored, so this history has ended.
    Delete {
        branch: BranchId,
    },
    Head {
        branch: BranchId,
        position: Lsn,
    },
    /// A new compute was started without stopping the old one.
    Takeover {
        branch: BranchId,
    },
    /// A client asked to stop or replace the branch's compute, whatever came of that.
    Disturbance {
        branch: BranchId,
    },
    /// A request that had been answered was sent again under its key, and answered again.
    Repeat {
        branch: BranchId,
    },
    /// Thousands of files were dropped on the branch.
    Truncations {
        branch: BranchId,
    },
    /// A client tried what it has no right to do, and it succeeded or was refused for that reason.
    Trespass {
        branch: BranchId,
        way: Trespass,
        has_succeeded: bool,
    },
    Page(Page),
    Nap(Nap),
    /// The rows from 1 to `committed` were committed asynchronously, and a fork was made. It has
    /// `rows` of them, up to `last`. The span covers the newest commit and the fork.
    AsynchronousCommit {
        committed: u64,
        rows: u64,
        last: u64,
        /// If the fork lacks a row, the last that its parent had afterwards, unless the run ended first.
        parents_last: Option<u64>,
    },
    /// The position that Silt gave for a time after the commit of `write` and before that of `next`.
    Time {
        write: WriteId,
        next: Option<WriteId>,
        position: Lsn,
    },
    /// A position of this write was refused as too old.
    NotKept {
        write: WriteId,
    },
    /// A branch's head was refused as too old.
    HeadNotKept {
        doing: String,
    },
    Log {
        branch: BranchId,
        step: LogStep,
    },
    /// An error or a timeout, which promises nothing.
    Failed {
        doing: String,
        error: String,
    },
    /// A client woke a new fork, and committed in a session that had outlasted another's login.
    Stay {
        problem: Option<String>,
    },
    /// How many replies a forwarder released in each way, while a reader used it.
    Forwarder {
        by_term_ports: u64,
        by_fallback: u64,
    },
    /// Something that has to work once the faults have ended.
    Recovery {
        doing: String,
        problem: Option<String>,
    },
}

/// A transaction that moves a lane's tip from `parent` to `id`, or fails if the tip is elsewhere.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Commit {
    pub branch: BranchId,
    pub compute: ComputeId,
    pub lane: usize,
    pub id: WriteId,
    pub parent: WriteId,
    pub outcome: Outcome,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub migration: Option<Migration>,
}

/// What a write does to the whole of the table `stock`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Migration {
    /// Empties it, and then appends.
    Reload { items: u64, step: u64 },
    /// Copies in rows with the values from `step + 1` to `step + items`.
    Append { items: u64, step: u64 },
    /// Adds `step` to every value.
    Rewrite { step: u64 },
    /// Builds its index anew, or puts its rows in order.
    Rebuild,
}

/// The table `stock` as a query saw it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stock {
    pub items: u64,
    pub total: u64,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    Acknowledged(Positions),
    RolledBack,
    /// The server said that it had failed, before answering its `COMMIT`.
    Refused,
    Unknown,
    /// It got an error or no answer, in a session that had lost the right to commit.
    Forbidden,
}

/// Where Postgres said that its log stood during a transaction.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Positions {
    /// Before its first record.
    pub begun: Lsn,
    /// After its changes, and before its commit record.
    pub changed: Lsn,
    /// At or after the end of its commit record.
    pub committed: Lsn,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Source {
    Writer(ComputeId),
    Past(Lsn),
}

/// One lane as a query saw it. All but the tip follow from the chain of writes that ends there.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lane {
    pub lane: usize,
    pub tip: WriteId,
    pub depth: u64,
    pub cells: u64,
    pub cells_sum: u64,
    pub entries_by_scan: u64,
    pub entries_by_index: u64,
    pub bad_paddings: u64,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Trespass {
    /// A commit, sent after a rotation, in a session that the old password had opened.
    OldSession,
    /// A login with the old password, begun after a rotation.
    OldPassword,
    /// A commit through a read-only URL.
    ReadOnlyUrl,
}

/// The page on which `write` put its lane's row, as of `at`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Page {
    pub write: WriteId,
    pub at: Lsn,
    pub holds_write: bool,
    /// The position in the page's header.
    pub stamp: Lsn,
    pub checksum: u32,
}

/// A compute was stopped, and the next one was started. The span covers both reads.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Nap {
    pub branch: BranchId,
    pub was_killed: bool,
    pub before: Unlogged,
    pub after: Unlogged,
    /// Forks that were made beside an open session: just after `before`, and just after `after`.
    #[serde(default)]
    pub forks: Option<[Unlogged; 2]>,
}

/// An unlogged table as a query saw it, and the value that the query drew from a logged sequence.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unlogged {
    pub rows: u64,
    pub sum: u64,
    pub next_value: u64,
}

/// A call of the log's own interface. Each entry is [`LogStep::ENTRY_BYTES`] long.
#[derive(Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LogStep {
    Elected { term: u64, end: Lsn },
    Appended { term: u64, end: Lsn, id: WriteId, is_saved: bool },
    Head { position: Lsn },
    Read { from: Lsn, ids: Vec<WriteId> },
}

impl LogStep {
    pub const ENTRY_BYTES: u64 = 64;
}

/// Appends to a record. Each line is written at once, so a run that is killed can still be judged.
pub struct Recorder(Mutex<LineWriter<File>>);

impl Recorder {
    pub fn create(path: &Path) -> Result<Self> {
        Ok(Self(Mutex::new(LineWriter::new(File::create(path).context(path.display())?))))
    }

    pub fn append(&self, item: &impl Serialize) {
        let line = serde_json::to_string(item).expect("a record is plain data") + "\n";
        self.0.lock().write_all(line.as_bytes()).expect("the record has room");
    }
}

pub fn load<T: DeserializeOwned>(path: &Path) -> Result<Vec<T>> {
    let lines = BufReader::new(File::open(path).context(path.display())?).lines();
    lines.map(|line| serde_json::from_str(&line?).map_err(Error::invalid)).collect()
}
