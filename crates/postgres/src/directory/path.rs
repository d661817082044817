//! The names of files in a data directory.

use silt_base::PostgresVersion;

use crate::format::Format;
use crate::key::Database;
use crate::page::PAGE_BYTES;
use crate::state::NextXid;
use crate::{Fork, PageId, RelationFile};

/// A fork is cut into files of one gigabyte.
pub const FILE_BLOCKS: u32 = 131_072;
pub const CONTROL_FILE: &str = "global/pg_control";
pub const ORIGINS_FILE: &str = "pg_logical/replorigin_checkpoint";
pub const VERSION_FILE: &str = "PG_VERSION";
pub const RELATION_MAP_FILE: &str = "pg_filenode.map";
pub const TABLESPACES: &str = "pg_tblspc";
pub const PREPARED: &str = "pg_twophase";

const DEFAULT_TABLESPACE: u32 = 1663;

impl Database {
    /// The catalogs that all databases share.
    pub const GLOBAL: Self = Self { tablespace: 1664, id: 0 };

    pub fn path(self, version: PostgresVersion) -> String {
        match self {
            Self::GLOBAL => "global".into(),
            Self { tablespace: DEFAULT_TABLESPACE, id } => format!("base/{id}"),
            Self { tablespace, id } => format!("{}/{id}", tablespace_path(tablespace, version)),
        }
    }

    pub fn of_path(path: &str) -> Option<Self> {
        let (tablespace, id) = match *path.split('/').collect::<Vec<_>>() {
            ["global"] => return Some(Self::GLOBAL),
            ["base", id] => (DEFAULT_TABLESPACE, id),
            [TABLESPACES, tablespace, directory, id] if is_version_directory(directory) => {
                (number(tablespace)?, id)
            }
            _ => return None,
        };
        Some(Self { tablespace, id: number(id)? })
    }
}

pub fn tablespace_path(tablespace: u32, version: PostgresVersion) -> String {
    format!("{TABLESPACES}/{tablespace}/{}", version_directory(version))
}

/// `TABLESPACE_VERSION_DIRECTORY`: the one directory that a cluster has in a tablespace.
fn version_directory(version: PostgresVersion) -> String {
    format!("PG_{version}_{}", Format::of(version).catalog_version)
}

fn is_version_directory(name: &str) -> bool {
    PostgresVersion::ALL.into_iter().any(|version| version_directory(version) == name)
}

/// The name under [`PREPARED`] of a transaction that began before `next`.
pub fn prepared_name(xid: u32, next: NextXid, version: PostgresVersion) -> String {
    if !Format::of(version).names_prepared_with_epoch {
        return format!("{xid:08X}");
    }
    let age = next.xid().wrapping_sub(xid);
    format!("{:016X}", next.0.wrapping_sub(age.into()))
}

pub fn status_segment_name(segment: u32) -> String {
    format!("{segment:04X}")
}

pub fn status_segment(name: &str) -> Option<u32> {
    u32::from_str_radix(name, 16).ok().filter(|segment| status_segment_name(*segment) == name)
}

/// A number as Postgres writes it, so that no two names mean the same file.
fn number(text: &str) -> Option<u32> {
    text.parse().ok().filter(|_| !text.starts_with(['0', '+']))
}

/// One file of a relation that is not temporary.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RelationPath {
    pub relation: RelationFile,
    pub fork: Fork,
    pub segment: u32,
}

impl RelationPath {
    /// Reads a path such as `base/5/16384_vm` or `base/5/16384.2`.
    pub fn parse(path: &str) -> Option<Self> {
        let (directory, name) = path.rsplit_once('/')?;
        let (stem, segment) = match name.split_once('.') {
            Some((stem, segment)) => (stem, number(segment)?),
            None => (name, 0),
        };
        let (digits, suffix) = stem.split_at(stem.find('_').unwrap_or(stem.len()));
        let fork = Fork::ALL.into_iter().find(|fork| fork.suffix() == suffix)?;
        let relation = Database::of_path(directory)?.relation(number(digits)?);
        (segment <= u32::MAX / FILE_BLOCKS).then_some(Self { relation, fork, segment })
    }

    /// The file's name within its directory.
    pub fn name(self) -> String {
        let stem = format!("{}{}", self.relation.number, self.fork.suffix());
        if self.segment == 0 { stem } else { format!("{stem}.{}", self.segment) }
    }

    /// The page that holds the file's byte at `offset`.
    pub fn page_at(self, offset: u64) -> PageId {
        let block = u64::from(self.segment) * u64::from(FILE_BLOCKS) + offset / PAGE_BYTES as u64;
        self.relation.page(self.fork, block.try_into().unwrap_or(u32::MAX))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn paths_survive_the_round_trip() {
        for path in ["global/1262", "base/5/16384_vm", "pg_tblspc/7/PG_15_202209061/5/9_fsm.12"] {
            let file = RelationPath::parse(path).unwrap();
            assert_eq!(
                format!("{}/{}", file.relation.directory().path(PostgresVersion::V15), file.name()),
                path
            );
        }
        let third = RelationPath::parse("base/5/9.2").unwrap();
        assert_eq!(third.page_at(8192).block, 2 * FILE_BLOCKS + 1);
    }

    #[test]
    fn a_prepared_transaction_from_before_a_wraparound_is_named_with_its_own_epoch() {
        let name = |xid, version| prepared_name(xid, NextXid(5 << 32 | 100), version);
        assert_eq!(name(0x63, PostgresVersion::V16), "00000063");
        assert_eq!(name(0x63, PostgresVersion::V17), "0000000500000063");
        assert_eq!(name(0xFFFF_FFF0, PostgresVersion::V17), "00000004FFFFFFF0");
    }

    #[test]
    fn other_files_are_not_relations() {
        for path in ["base/5/t3_99", "base/5/9.0", "base/5/09", "base/5/9_x", "base/pgsql_tmp/9"] {
            assert_eq!(RelationPath::parse(path), None, "{path}");
        }
    }
}
