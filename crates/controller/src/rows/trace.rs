//! Shows a controller that the catalog still has the commits which it has made since its last raise.
//!
//! A change and its raise are two transactions, and the catalog may be put back between them. So each
//! commit leaves a row of its own, which the raise looks for and a later commit deletes. One row for
//! all would not do: commits land in any order, and one after the restore would hide the loss.

use std::collections::VecDeque;

use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use silt_base::Result;

use super::{Key, Row, Rows, Transaction};

/// Older ones are forgotten. That takes an outage in which no raise reaches the catalog.
const REMEMBERED_MAX: usize = 4096;
const READ_BY_A_RAISE_MAX: usize = 100;
const DELETED_BY_A_COMMIT_MAX: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CommitTrace {
    /// That of the controller, as in its raises.
    pub start: u64,
    id: u64,
}

impl CommitTrace {
    /// The most writes that traces add to a transaction.
    pub const WRITES_MAX: usize = 1 + DELETED_BY_A_COMMIT_MAX;
}

impl Row for CommitTrace {
    const TABLE: &str = "commit-trace";

    fn key(&self) -> Key<Self> {
        Key::new(format_args!("{:016x}/{:016x}", self.start, self.id))
    }
}

/// One controller's traces.
#[derive(Default)]
pub struct Traces {
    start: u64,
    /// Those of commits that have succeeded, and that no raise has found yet. The oldest is first.
    awaited: VecDeque<CommitTrace>,
    /// Those that may be in the catalog, and that nobody looks for.
    spent: Vec<CommitTrace>,
}

impl Traces {
    /// For a controller that opens the catalog, and so has no commit in it to miss.
    pub fn begin(&mut self, start: u64) {
        self.start = start;
        self.spent.extend(self.awaited.drain(..));
    }

    /// Returns the new trace, and those that `transaction` now deletes.
    pub(super) fn add_to(&mut self, transaction: &Transaction) -> (CommitTrace, Vec<CommitTrace>) {
        let trace = CommitTrace { start: self.start, id: rand::random() };
        let deleted =
            self.spent.split_off(self.spent.len().saturating_sub(DELETED_BY_A_COMMIT_MAX));
        transaction.put(&trace);
        deleted.iter().for_each(|spent| transaction.delete(spent.key()));
        (trace, deleted)
    }

    pub(super) fn note(
        &mut self,
        trace: CommitTrace,
        deleted: Vec<CommitTrace>,
        outcome: &Result<bool>,
    ) {
        match outcome {
            Ok(true) => self.awaited.push_back(trace),
            Ok(false) => self.spent.extend(deleted),
            Err(_) => self.spent.extend(deleted.into_iter().chain([trace])),
        }
        self.spent.extend(self.awaited.drain(..self.awaited.len().saturating_sub(REMEMBERED_MAX)));
        self.spent.truncate(REMEMBERED_MAX);
    }

    /// What a raise must find: within its transaction, and afterwards what does not fit in that.
    pub fn awaited(&self) -> (Vec<CommitTrace>, Vec<CommitTrace>) {
        let mut newest_first = self.awaited.iter().rev().copied();
        (newest_first.by_ref().take(READ_BY_A_RAISE_MAX).collect(), newest_first.collect())
    }

    /// A raise has found them, and stands for them from now on.
    pub fn spend(&mut self, found: &[CommitTrace]) {
        self.awaited.retain(|it| !found.contains(it));
        self.spent.extend(found);
    }
}

impl Rows {
    pub async fn lacks_any_within(
        &self,
        transaction: &Transaction,
        traces: &[CommitTrace],
    ) -> Result<bool> {
        let reads = traces.iter().map(|it| async move { transaction.get(&it.key()).await });
        let found = Vec::from_iter(try_join_all(reads).await?.into_iter().flatten());
        Ok(self.misses(traces, &found))
    }

    pub async fn lacks_any(&self, traces: &[CommitTrace]) -> Result<bool> {
        Ok(!traces.is_empty() && self.misses(traces, &self.all(Key::all()).await?))
    }

    /// One that was forgotten meanwhile may have been deleted.
    fn misses(&self, traces: &[CommitTrace], found: &[CommitTrace]) -> bool {
        traces.iter().any(|it| !found.contains(it) && self.traces().awaited.contains(it))
    }
}
