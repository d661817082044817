//! Where one compute has waited, and for how long. Metrics have only the sums over a host.

use std::fmt;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};

use crate::waits::{self, On, Wait};

/// A compute's waits so far. Those of sessions that wait side by side add up.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Timing {
    /// From when the host was told to start it until Postgres accepted connections.
    pub start_micros: u64,
    /// The part of the start that wins the election, reads Postgres's counters and gives it those.
    pub opening: Waited,
    /// Postgres's reads that waited for a page server, those during its start included.
    pub misses: Waited,
    /// Its other reads that no mailbox answered. They wait while the cache is brought up to date.
    pub cached_reads: Waited,
    /// Flushes of WAL that waited for a majority of acceptors.
    pub commits: Waited,
    /// Replies that needed a majority to confirm the term.
    pub quorum_rounds: Waited,
}

impl Timing {
    /// Each kind of wait, with its name for people.
    pub fn waits(&self) -> [(&'static str, Waited); 5] {
        [
            ("opening", self.opening),
            ("page misses", self.misses),
            ("cached reads", self.cached_reads),
            ("commits", self.commits),
            ("quorum rounds", self.quorum_rounds),
        ]
    }

    pub fn start(&self) -> Duration {
        Duration::from_micros(self.start_micros)
    }
}

impl fmt::Display for Timing {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "start {} ms", self.start().as_millis())?;
        self.waits().iter().try_for_each(|(name, waited)| write!(out, "; {name} {waited}"))
    }
}

/// Some waits of one kind.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Waited {
    pub count: u64,
    pub micros: u64,
    /// Requests to S3, one after another, that other nodes waited for in order to answer.
    pub object_requests: u64,
}

impl Waited {
    /// Runs `work`, and counts its round trips to nodes and quorums. They still count for the task.
    pub async fn during<T>(work: impl Future<Output = T>) -> (T, Self) {
        let (wait, began) = (Wait::begin(), Instant::now());
        let (output, took) = waits::apart(work).await;
        wait.end(took);
        let count = took.of(On::Node).saturating_add(took.of(On::Quorum));
        let micros = began.elapsed().as_micros() as u64;
        (output, Self { count, micros, object_requests: took.of(On::Objects) })
    }

    pub fn time(self) -> Duration {
        Duration::from_micros(self.micros)
    }
}

/// One wait of that length.
impl From<Duration> for Waited {
    fn from(time: Duration) -> Self {
        Self { count: 1, micros: time.as_micros() as u64, object_requests: 0 }
    }
}

impl fmt::Display for Waited {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "{} in {} ms", self.count, self.time().as_millis())?;
        match self.object_requests {
            0 => Ok(()),
            requests => write!(out, " ({requests} of S3)"),
        }
    }
}

/// A sum of [`Waited`] that any thread adds to, with no lock.
#[derive(Debug, Default)]
pub struct WaitCounter {
    count: AtomicU64,
    micros: AtomicU64,
    object_requests: AtomicU64,
}

impl WaitCounter {
    pub fn add(&self, waited: impl Into<Waited>) {
        let Waited { count, micros, object_requests } = waited.into();
        self.count.fetch_add(count, Relaxed);
        self.micros.fetch_add(micros, Relaxed);
        self.object_requests.fetch_add(object_requests, Relaxed);
    }

    pub fn get(&self) -> Waited {
        Waited {
            count: self.count.load(Relaxed),
            micros: self.micros.load(Relaxed),
            object_requests: self.object_requests.load(Relaxed),
        }
    }
}
