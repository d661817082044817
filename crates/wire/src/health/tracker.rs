//! How long each check has gone without a success. No I/O, and no clock.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use silt_base::{NodeName, Result};

/// A piece of work that a node repeats, to show that it can.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Check {
    /// Write and flush a block in the node's directory.
    Disk,
    /// Read the object that names the cluster, and compare it with what controllers say.
    ObjectStorage,
    /// Read a row of the catalog.
    Catalog,
    /// Ping a node that this one depends on, with real credentials.
    Peer(NodeName),
    /// Take a turn in the queue of an acceptor's journal.
    Journal,
    /// Put an object, if a real put has failed.
    ObjectWrites,
    /// Commit to the catalog.
    CatalogWrites,
}

/// How bad a symptom is, the mildest first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Severity {
    /// Too brief to act on, but the node is no evidence that another's fault is that one's own.
    Doubtful,
    /// The node should get no new work.
    Degraded,
    /// The node's work should go to others.
    Broken,
}

impl Check {
    /// The pause after a probe that passed.
    pub const fn interval(self) -> Duration {
        Duration::from_millis(match self {
            Self::Disk | Self::Journal => 1000,
            Self::ObjectStorage | Self::ObjectWrites => 5000,
            Self::CatalogWrites => 2000,
            Self::Catalog | Self::Peer(_) => 500,
        })
    }

    /// After how long without a success it is doubtful, degraded and broken.
    ///
    /// The first two differ by more than two nodes' probes and heartbeats can be apart. So when a
    /// fault is everybody's, all are doubtful before any is degraded.
    const fn limits(self) -> [Duration; 3] {
        let [doubtful, degraded, broken] = match self {
            Self::Disk | Self::Journal => [2000, 4000, 8000],
            Self::ObjectStorage => [7000, 15_000, 20_000],
            Self::ObjectWrites | Self::CatalogWrites => [7000, 8000, 20_000],
            Self::Catalog => [1000, 2000, 8000],
            Self::Peer(_) => [900, 2000, 2000],
        };
        [
            Duration::from_millis(doubtful),
            Duration::from_millis(degraded),
            Duration::from_millis(broken),
        ]
    }
}

impl fmt::Display for Check {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Disk => formatter.write_str("its disk"),
            Self::ObjectStorage => formatter.write_str("its object storage"),
            Self::Journal => formatter.write_str("its journal"),
            Self::Catalog => formatter.write_str("the catalog"),
            Self::ObjectWrites => formatter.write_str("writing to object storage"),
            Self::CatalogWrites => formatter.write_str("writing to the catalog"),
            Self::Peer(name) => write!(formatter, "the link to {name}"),
        }
    }
}

/// A check that has gone without a success for too long.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Symptom {
    pub check: Check,
    /// The time since its last success.
    pub lasted: Duration,
    /// Why the last probe failed. `None` if it has not returned.
    pub error: Option<String>,
}

impl Symptom {
    pub fn severity(&self) -> Severity {
        match self.check.limits() {
            [_, _, broken] if self.lasted >= broken => Severity::Broken,
            [_, degraded, _] if self.lasted >= degraded => Severity::Degraded,
            _ => Severity::Doubtful,
        }
    }
}

impl fmt::Display for Symptom {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.error {
            Some(error) => write!(formatter, "{} fails: {error}", self.check),
            None => write!(formatter, "{} hangs or is slow", self.check),
        }
    }
}

#[derive(Default)]
struct Record {
    since_success: Duration,
    /// `None` until the first probe has returned.
    latest: Option<Result<()>>,
    is_announced: bool,
}

impl Record {
    fn symptom(&self, check: Check) -> Option<Symptom> {
        let error = || Some(self.latest.as_ref()?.as_ref().err()?.to_string());
        let lasted = self.since_success;
        (lasted >= check.limits()[0]).then(|| Symptom { check, lasted, error: error() })
    }
}

#[derive(Default)]
pub(super) struct Tracker(BTreeMap<Check, Record>);

impl Tracker {
    pub fn begin(&mut self, check: Check) {
        self.0.entry(check).or_default();
    }

    pub fn forget(&mut self, check: Check) {
        self.0.remove(&check);
    }

    /// Does nothing unless the check is watched.
    pub fn record(&mut self, check: Check, outcome: Result<()>) {
        let Some(record) = self.0.get_mut(&check) else { return };
        if outcome.is_ok() {
            record.since_success = Duration::ZERO;
        }
        record.latest = Some(outcome);
    }

    /// Returns the checks that have become degraded, with their symptom, and those that are no
    /// longer. Each change is returned once.
    pub fn tick(&mut self, elapsed: Duration) -> Vec<(Check, Option<Symptom>)> {
        let mut changes = Vec::new();
        for (&check, record) in &mut self.0 {
            record.since_success += elapsed;
            let is_degraded = record.since_success >= check.limits()[1];
            if std::mem::replace(&mut record.is_announced, is_degraded) != is_degraded {
                changes.push((check, record.symptom(check).filter(|_| is_degraded)));
            }
        }
        changes
    }

    pub fn symptoms(&self) -> impl Iterator<Item = Symptom> {
        self.0.iter().filter_map(|(&check, record)| record.symptom(check))
    }

    pub fn since_success(&self, check: Check) -> Duration {
        self.0.get(&check).map_or(Duration::ZERO, |record| record.since_success)
    }

    /// How the latest probe ended. A check that is not watched passes.
    pub fn latest(&self, check: Check) -> Result<(), String> {
        match self.0.get(&check).map(|record| &record.latest) {
            None | Some(Some(Ok(()))) => Ok(()),
            Some(Some(Err(error))) => Err(format!("{check} fails: {error}")),
            Some(None) => Err(format!("{check} has not been checked yet")),
        }
    }
}

#[cfg(test)]
mod tests {
    use silt_base::Error;

    use super::*;

    #[test]
    fn a_probe_that_hangs_counts_like_one_that_fails_and_is_announced_once() {
        for error in [None, Some(Error::internal("read-only"))] {
            let mut tracker = Tracker::default();
            tracker.begin(Check::Disk);
            tracker.record(Check::Disk, Ok(()));
            let (mut severities, mut changes) = (Vec::new(), Vec::new());
            for _ in 0..20 {
                error.iter().for_each(|error| tracker.record(Check::Disk, Err(error.clone())));
                changes.extend(tracker.tick(Duration::from_secs(1)));
                severities.push(tracker.symptoms().next().map(|symptom| symptom.severity()));
            }
            severities.dedup();
            let worsening = [Severity::Doubtful, Severity::Degraded, Severity::Broken];
            assert_eq!((severities[0], &severities[1..]), (None, &worsening.map(Some)[..]));
            assert_eq!(changes.len(), 1);

            tracker.record(Check::Disk, Ok(()));
            assert_eq!(tracker.tick(Duration::ZERO), [(Check::Disk, None)]);
            assert_eq!(tracker.symptoms().count(), 0);
        }
    }
}
