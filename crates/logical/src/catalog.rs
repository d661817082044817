//! What the source says of itself. Its names come quoted, and are pasted only into SQL that runs on
//! the source itself or as `app`.

use postgres_protocol::escape::escape_literal;
use serde::Deserialize;
use serde::de::IgnoredAny;
use silt_base::{Error, Result};

use crate::connection::Session;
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
    /// Quoted, and with its schema.
    pub name: String,
    /// Its schema and its name, unquoted.
    pub path: [String; 2],
    pub kind: Kind,
    pub is_populated: bool,
    /// The topmost table that it is a partition of, or else itself.
    pub root: u32,
    pub root_name: String,
    pub is_readable: bool,
    /// Row security applies to our role.
    pub is_thinned: bool,
    pub is_locked: bool,
}

impl Relation {
    pub const QUERY: &str = include_str!("sql/relations.sql");

    pub fn is_table(&self) -> bool {
        matches!(self.kind, Kind::Table | Kind::PartitionedTable)
    }

    /// Must follow each read. Names ignore snapshots, and no lock keeps a schema from being renamed,
    /// so the read may have met a newer table, which looks empty.
    pub async fn check_name(&self, source: &Session) -> Result<()> {
        let Self { oid, name, .. } = self;
        let query = format!("SELECT WHERE to_regclass({}) = {oid}::oid", escape_literal(name));
        let renamed = || Error::conflict(format!("{} was renamed meanwhile", printable(name)));
        source.rows::<IgnoredAny>(&query).await?.pop().map(drop).ok_or_else(renamed)
    }
}
