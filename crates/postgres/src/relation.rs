//! How Postgres names the files and pages of tables and indexes.

use std::fmt;

use serde::{Deserialize, Serialize};
use silt_base::{Error, Result};

/// The storage of one table, index or sequence. Rewriting a table gives it a new one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RelationFile {
    pub tablespace: u32,
    /// Zero for the catalogs that all databases share.
    pub database: u32,
    pub number: u32,
}

impl RelationFile {
    /// The numbers below this were given out by `initdb`.
    pub const FIRST_USER_NUMBER: u32 = 16_384;

    /// Whether it is a catalog that has not been rewritten since `initdb`.
    pub fn is_built_in(self) -> bool {
        self.number < Self::FIRST_USER_NUMBER
    }
}

/// One of a relation's sequences of pages.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[repr(u8)]
pub enum Fork {
    Main = 0,
    FreeSpace = 1,
    Visibility = 2,
    /// What the main fork of an unlogged relation is reset to.
    Init = 3,
}

impl Fork {
    pub const ALL: [Self; 4] = [Self::Main, Self::FreeSpace, Self::Visibility, Self::Init];

    pub fn from_number(number: u32) -> Result<Self> {
        let fork = Self::ALL.get(number as usize).copied();
        fork.ok_or_else(|| Error::damaged(format_args!("there is no fork {number}")))
    }

    /// What follows the relation's number in the names of this fork's files.
    pub fn suffix(self) -> &'static str {
        match self {
            Self::Main => "",
            Self::FreeSpace => "_fsm",
            Self::Visibility => "_vm",
            Self::Init => "_init",
        }
    }
}

/// One page of a relation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct PageId {
    pub relation: RelationFile,
    pub fork: Fork,
    pub block: u32,
}

impl fmt::Display for RelationFile {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}/{}/{}", self.tablespace, self.database, self.number)
    }
}

impl fmt::Display for PageId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "block {} of {}{}", self.block, self.relation, self.fork.suffix())
    }
}
