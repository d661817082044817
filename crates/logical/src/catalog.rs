//! What the source says of itself. Its names come quoted, and are pasted only into SQL that runs on
//! the source itself or as `app`.

use serde::Deserialize;
use silt_base::Error;
use tokio_postgres::error::SqlState;

use crate::printable;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
pub enum Kind {
    #[serde(rename = "r")]
    Table,
    #[serde(rename = "p")]
    PartitionedTable,
    #[serde(rename = "S")]
    Sequence,
    #[serde(rename = "m")]
    MaterializedView,
}

#[derive(Clone, Deserialize)]
pub struct Relation {
    pub oid: u32,
    row_type: u32,
    /// Quoted, and with its schema.
    pub name: String,
    /// Its schema and its name, unquoted.
    pub path: [String; 2],
    pub kind: Kind,
    /// The topmost table that it is a partition of, or else itself.
    pub root: u32,
    pub root_name: String,
    pub is_readable: bool,
    /// Row security applies to our role.
    pub is_thinned: bool,
    pub is_locked: bool,
    /// Of an extension.
    pub is_member: bool,
    /// Its topmost table, or one beneath that, hashes an enum, whose values get other OIDs in a copy.
    pub is_routed_by_oid: bool,
    /// A generated column or a check calls a function that may read other tables.
    pub may_look_up: bool,
    /// The stored generated columns that do so. Quoted.
    pub computed: Vec<String>,
}

impl Relation {
    /// The OID of `pg_class`.
    pub const CATALOG: u32 = 1259;
    pub const QUERY: &str = include_str!("sql/relations.sql");
    pub const NOT_THIS_TABLE: SqlState = SqlState::INVALID_ROW_COUNT_IN_RESULT_OFFSET_CLAUSE;

    pub fn is_table(&self) -> bool {
        matches!(self.kind, Kind::Table | Kind::PartitionedTable)
    }

    /// An extension's table may turn out to need copying too.
    pub fn needs_lock(&self) -> bool {
        self.is_table() && (self.is_readable || !self.is_member)
    }

    /// A query of this table's `rows`, which fails with [`Self::NOT_THIS_TABLE`] before the first
    /// unless the name still means this table. Names ignore snapshots, and no lock keeps a schema
    /// from being renamed.
    ///
    /// The name occurs once, so the test and the read cannot mean two tables. The test is of the row
    /// type, since there may be no row, and is in the offset, which is computed once and first.
    /// `tableoid` is a name that no column can have.
    pub fn select(&self, selection: &str, rows: &str) -> String {
        let Self { name, row_type, .. } = self;
        format!(
            "WITH named AS NOT MATERIALIZED (
                SELECT it.*, ctid, coalesce(it.*) AS tableoid FROM ONLY {name} it)
            SELECT {selection} FROM named WHERE {rows}
            OFFSET CASE pg_typeof((SELECT tableoid FROM named WHERE false))::oid
                WHEN {row_type}::oid THEN 0 ELSE -1 END"
        )
    }

    pub fn renamed(&self) -> Error {
        Error::conflict(format_args!("{} was renamed meanwhile", printable(&self.name)))
    }
}
