//! What was done to a fork since it was made.

use serde::{Deserialize, Serialize};
use silt_base::Lsn;
use utoipa::{IntoParams, ToSchema};

/// What was done to a fork since it was made.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Report {
    pub tenant: String,
    pub branch: String,
    /// Where it left its parent.
    #[schema(value_type = String)]
    pub forked_at: Lsn,
    /// The saved position up to which this reports.
    #[schema(value_type = String)]
    pub lsn: Lsn,
    pub wal_bytes: u64,
    /// Whether `tables` and `locks` cover all of that WAL. If not, a note says what is missing.
    pub complete: bool,
    /// For each object that differs, a line that names it between `@@`, and the lines of its definition
    /// after `+`, `-` or a space. It is empty if the schema is the same.
    pub schema_diff: String,
    /// What committed transactions did to each table, by name.
    pub tables: Vec<TableChanges>,
    /// The tables and views that were locked in `ACCESS EXCLUSIVE` mode, the longest held first.
    pub locks: Vec<TableLocks>,
    /// A sample: the ten statements that took the most time in all, of those that Postgres remembers.
    pub slowest_statements: Vec<SlowStatement>,
    /// What this report lacks, in sentences.
    pub notes: Vec<String>,
}

/// A table or a view, by its last name.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ReportedTable {
    pub database: String,
    /// Null if the fork has created that schema and dropped it again.
    pub schema: Option<String>,
    pub name: String,
    pub dropped: bool,
}

/// What committed transactions did to one table. The rows of an unlogged table are not counted.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TableChanges {
    #[serde(flatten)]
    pub table: ReportedTable,
    /// Without the rows that a rewrite copied.
    pub inserted: u64,
    pub updated: u64,
    /// Without the rows that a `TRUNCATE` removed.
    pub deleted: u64,
    /// How often all its rows were copied into a new file.
    pub rewrites: u64,
    pub truncations: u64,
}

/// How long one table was locked against all use, also by transactions that rolled back.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct TableLocks {
    #[serde(flatten)]
    pub table: ReportedTable,
    /// How many transactions locked it.
    pub count: u64,
    /// How many of those the times leave out, because the host that timed them was lost.
    pub untimed: u64,
    pub longest_milliseconds: f64,
    pub total_milliseconds: f64,
}

/// A statement without its constants, and the time that its successful calls took.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct SlowStatement {
    pub text: String,
    pub calls: u64,
    pub total_milliseconds: f64,
    pub longest_milliseconds: f64,
}

/// In which form a report is wanted.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct ReportQuery {
    /// Gives Markdown for a review comment, in place of JSON.
    #[serde(default)]
    pub markdown: bool,
    /// Leaves `schema_diff` empty. Only that part takes longer with the size of the schema.
    #[serde(default)]
    pub skip_schema: bool,
}
