//! The report on what was done to a fork since it was made.
//!
//! Nothing here reads a user's table. Counts come from the fork's WAL, and the schema's changes from
//! the catalogs of the databases in which that WAL has changed any.

mod overwritten;
mod schema;
mod tallies;

use std::cmp::Reverse;
use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use silt_api::{At, Report, ReportedTable, SlowStatement, TableChanges, TableLocks};
use silt_base::{Error, Result};
use silt_objects::Objects;
use silt_postgres::tally::{Counts, LockTimes, NamedTally, TableName, name_tables};
use silt_wire::protocol::reports::StatementTimes;

use self::tallies::Count;
use crate::branches::{BranchPath, Waker, check_version};
use crate::computes::Computes;
use crate::history::History;
use crate::rows::{Caller, Rows};
use crate::server_logs::without_passwords;

const STATEMENTS_SHOWN: usize = 10;
/// After this, two definitions are compared coarsely.
const DIFF_PATIENCE: Duration = Duration::from_millis(200);

pub struct Reports {
    pub rows: Rows,
    pub objects: Objects,
    pub history: Arc<History>,
    pub computes: Arc<Computes>,
    pub waker: Waker,
}

impl Reports {
    /// Covers every commit that has returned. It does not wake the fork's writer.
    pub async fn make(
        &self,
        path: BranchPath<'_>,
        caller: Caller,
        skips_schema: bool,
    ) -> Result<Report> {
        check_version(self.waker.version.read().await?, "reports")?;
        let branches = &self.waker.branches;
        let (branch, timeline, head) = branches.resolve(path, None).await?;
        caller.require_access(&branch)?;
        if branch.parent.is_none() {
            return Err(Error::invalid(format_args!("{path} is no fork, so it has no report")));
        }
        let start = branch.forked_at.min(timeline.start);
        caller.require_right_to_read(&branch, &timeline, start)?;
        branches.resolve(path, Some(At::Position(start))).await?;

        let pages = self.history.pages(&timeline).await?;
        let count = Box::pin(self.count(&timeline, &pages, start..head.position)).await?;
        let named = Box::pin(name_tables(&pages, timeline.tenant.postgres, &count.tally)).await?;
        let mut notes = gaps(&count, &named);
        let (end, complete) = (count.tally.end, notes.is_empty());
        if count.lacks_statements {
            notes.push(
                "Some statements are missing: Postgres forgot them when it was stopped.".into(),
            );
        }
        let changed = complete.then_some(&named.changed_catalogs);
        let schema_diff = if skips_schema {
            String::new()
        } else {
            Box::pin(self.schema_diff((path, &branch), &pages, [start, end], changed)).await?
        };
        if branches.get(path).await?.timeline != timeline.id {
            return Err(Error::busy(format_args!("{path} was reset or restored meanwhile: retry")));
        }
        let mut locks = Vec::from_iter(named.locks);
        locks.sort_by_key(|(_, times)| Reverse(times.longest_micros));
        Ok(Report {
            tenant: path.tenant.facts.name.clone(),
            branch: branch.name,
            forked_at: start,
            lsn: end,
            wal_bytes: end.since(start),
            complete,
            schema_diff,
            tables: named.counts.into_iter().map(show_counts).collect(),
            locks: locks.into_iter().map(show_locks).collect(),
            notes,
            slowest_statements: slowest(count.statements),
        })
    }
}

/// A sentence for each reason why the rows and the locks are not complete.
fn gaps(count: &Count, named: &NamedTally) -> Vec<String> {
    let mut notes = Vec::from_iter(count.uncounted.iter().map(|wal| {
        format!(
            "Rows and locks leave out the WAL from {} to {}. It was written before a restore or an \
             undelete, or its count was lost with a compute host.",
            wal.start, wal.end
        )
    }));
    if count.tally.has_overflowed {
        notes.push("Rows and locks are incomplete: there were too many tables to count.".into());
    }
    if count.tally.lacks_prepared_changes() {
        notes.push(
            "Rows and locks leave out a transaction that the fork has committed, but that was \
             prepared before the WAL that was counted."
                .into(),
        );
    }
    if named.has_unknown_files {
        notes
            .push("Rows may be missing: some were changed in a file that no catalog names.".into());
    }
    notes
}

fn milliseconds(micros: u64) -> f64 {
    micros as f64 / 1000.0
}

fn show_table(TableName { database, schema, name, is_dropped }: TableName) -> ReportedTable {
    ReportedTable { database, schema, name, dropped: is_dropped }
}

fn show_counts((name, counts): (TableName, Counts)) -> TableChanges {
    let Counts { inserted, updated, deleted, rewrites, truncations } = counts;
    TableChanges { table: show_table(name), inserted, updated, deleted, rewrites, truncations }
}

fn show_locks((name, times): (TableName, LockTimes)) -> TableLocks {
    TableLocks {
        table: show_table(name),
        count: times.count,
        untimed: times.untimed,
        longest_milliseconds: milliseconds(times.longest_micros),
        total_milliseconds: milliseconds(times.total_micros),
    }
}

/// Joins the figures of several writers, roles and databases for the same text.
fn slowest(statements: Vec<StatementTimes>) -> Vec<SlowStatement> {
    let mut by_text = HashMap::new();
    for StatementTimes { text, calls, total_micros, longest_micros } in statements {
        let text = without_passwords(text.trim());
        let sum = by_text.entry(text.clone()).or_insert(SlowStatement {
            text,
            calls: 0,
            total_milliseconds: 0.0,
            longest_milliseconds: 0.0,
        });
        sum.calls = sum.calls.saturating_add(calls);
        sum.total_milliseconds += milliseconds(total_micros);
        sum.longest_milliseconds = sum.longest_milliseconds.max(milliseconds(longest_micros));
    }
    let mut all = Vec::from_iter(by_text.into_values());
    all.sort_by(|a, b| b.total_milliseconds.total_cmp(&a.total_milliseconds));
    all.truncate(STATEMENTS_SHOWN);
    all
}
