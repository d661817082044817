//! What the source says of itself. Its names come quoted, and are pasted only into SQL that runs on
//! the source itself or as `app`.

use serde::Deserialize;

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

#[derive(Deserialize)]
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
}
