//! Which paths of a data directory the library answers for.
//!
//! Those are the *paged files* (relations, SLRUs and temporary files) and
//! the WAL's segments. Directories and the few small files, such as `pg_filenode.map`, are real.

use std::ops::RangeInclusive;

pub const WAL_DIRECTORY: &str = "pg_wal";
pub const WAL_SEGMENT_BYTES: u64 = 16 << 20;
pub const NOTIFICATIONS: &str = "pg_notify";
/// Every checkpoint writes the progress of replication origins under the first of these names, and
/// renames it. It PANICs if it cannot, and a later start gets the file from storage.
pub const ORIGINS_FILES: [&str; 2] =
    ["pg_logical/replorigin_checkpoint.tmp", "pg_logical/replorigin_checkpoint"];
pub const TABLESPACES: &str = "pg_tblspc";
pub const INIT_FORK_SUFFIX: &str = "_init";
/// `DEFAULTTABLESPACE_OID`.
const DEFAULT_TABLESPACE: u32 = 1663;

const SLRU_DIRECTORIES: [&str; 4] =
    ["pg_xact", "pg_multixact/offsets", "pg_multixact/members", "pg_commit_ts"];
/// The SLRUs that every start begins anew. Each can outgrow the sandbox's own directory.
const LOCAL_SLRU_DIRECTORIES: [&str; 3] = ["pg_subtrans", "pg_serial", NOTIFICATIONS];
const TEMPORARY_DIRECTORY: &str = "pgsql_tmp";
/// Ends the name of a directory of temporary files that parallel workers share.
const FILESET_SUFFIX: &str = ".fileset";
/// Every branch stays on Postgres's first timeline.
const WAL_TIMELINE: &str = "00000001";
const SEGMENTS_PER_PREFIX: u64 = (1 << 32) / WAL_SEGMENT_BYTES;

/// Postgres's `FirstNormalObjectId`. A session opens dozens of the catalogs below it.
const FIRST_USER_NUMBER: u32 = 16_384;
/// A table's indexes are mostly made soon after it.
const USER_NUMBERS_PER_BATCH: u32 = 1024;

/// A directory that can hold paged files.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Directory {
    Database,
    Slru,
    /// An SLRU of which storage has nothing.
    LocalSlru,
    Temporary,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// The main fork or the visibility map of a relation that is not temporary. Unless the
    /// relation is unlogged, which its name does not show, its pages reach storage through the WAL.
    Logged,
    /// A file whose changes storage does not follow page for page: an SLRU segment, a free-space
    /// map or an init fork.
    Auxiliary,
    /// A temporary relation or file.
    Temporary,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PagedPath<'a> {
    /// Relative to the data directory.
    pub whole: &'a str,
    pub directory: &'a str,
    pub kind: Kind,
    /// The relfilenode or the segment's number, if storage can have a file of this name.
    pub number: Option<u32>,
}

/// A database's directory in one tablespace.
#[derive(Clone, Copy)]
pub struct DatabaseDirectory {
    pub tablespace: u32,
    pub database: u32,
}

impl DatabaseDirectory {
    pub fn parse(path: &str) -> Option<Self> {
        let (tablespace, database) = match path.split('/').collect::<Vec<_>>()[..] {
            ["base", database] => (DEFAULT_TABLESPACE, database),
            [TABLESPACES, tablespace, _, database] => (tablespace.parse().ok()?, database),
            _ => return None,
        };
        Some(Self { tablespace, database: database.parse().ok()? })
    }
}

impl Directory {
    pub fn of(path: &str) -> Option<Self> {
        if SLRU_DIRECTORIES.contains(&path) {
            return Some(Self::Slru);
        }
        if LOCAL_SLRU_DIRECTORIES.contains(&path) {
            return Some(Self::LocalSlru);
        }
        let mut names = path.split('/');
        match names.next()? {
            "global" => return names.next().is_none().then_some(Self::Database),
            "base" => {}
            TABLESPACES => _ = (decimal(names.next()?)?, names.next()?.strip_prefix("PG_")?),
            _ => return None,
        }
        match (names.next()?, names.next(), names.next()) {
            (TEMPORARY_DIRECTORY, None, _) => Some(Self::Temporary),
            (TEMPORARY_DIRECTORY, Some(name), None) if name.ends_with(FILESET_SUFFIX) => {
                Some(Self::Temporary)
            }
            (database, None, _) => decimal(database).map(|_| Self::Database),
            _ => None,
        }
    }
}

impl<'a> PagedPath<'a> {
    pub fn parse(whole: &'a str) -> Option<Self> {
        let (directory, name) = whole.rsplit_once('/')?;
        let (kind, number) = match Directory::of(directory)? {
            Directory::Temporary if matches!(name, "" | "." | "..") => return None,
            Directory::Temporary if name.ends_with(FILESET_SUFFIX) => return None,
            Directory::Temporary => (Kind::Temporary, None),
            Directory::Slru => (Kind::Auxiliary, Some(u32::from_str_radix(name, 16).ok()?)),
            Directory::LocalSlru => {
                u32::from_str_radix(name, 16).ok().map(|_| (Kind::Auxiliary, None))?
            }
            Directory::Database => relation(name)?,
        };
        Some(Self { whole, directory, kind, number })
    }

    /// The path of its relation's first file, unless it is of none or of a temporary one.
    pub fn relation(&self) -> Option<String> {
        let is_relation = Directory::of(self.directory) == Some(Directory::Database);
        self.number.filter(|_| is_relation).map(|number| format!("{}/{number}", self.directory))
    }

    /// Whether this is the first file of the main fork of a relation that is not temporary.
    pub fn begins_relation(&self) -> bool {
        self.kind == Kind::Logged && decimal(&self.whole[self.directory.len() + 1..]).is_some()
    }
}

/// Only an unlogged relation has an init fork.
pub fn is_init_fork(path: &str) -> bool {
    path.ends_with(INIT_FORK_SUFFIX)
}

/// Whether Postgres writes a database's `pg_internal.init` at `path`, and then renames it.
pub fn is_new_relation_cache(path: &str) -> bool {
    path.rsplit_once('/').is_some_and(|(directory, name)| {
        directory != "global" && name.starts_with("pg_internal.init.")
    })
}

/// The numbers of the files that storage is asked about together with this one.
pub fn batch_of(number: u32) -> RangeInclusive<u32> {
    let span = if number < FIRST_USER_NUMBER { FIRST_USER_NUMBER } else { USER_NUMBERS_PER_BATCH };
    let first = number - number % span;
    first..=first + (span - 1)
}

/// Reads a name such as `16384`, `16384_vm`, `16384.2` or, for a temporary relation, `t3_16384`.
fn relation(name: &str) -> Option<(Kind, Option<u32>)> {
    let stem = name.split_once('.').map_or(name, |(stem, _)| stem);
    let (number, fork) = stem.split_once('_').unwrap_or((stem, ""));
    if let Some(backend) = number.strip_prefix('t') {
        return decimal(backend).map(|_| (Kind::Temporary, None));
    }
    let kind = if matches!(fork, "" | "vm") { Kind::Logged } else { Kind::Auxiliary };
    Some((kind, Some(decimal(number)?)))
}

fn decimal(text: &str) -> Option<u32> {
    text.parse().ok()
}

/// The LSN at which the WAL segment of this path begins.
pub fn wal_segment_start(path: &str) -> Option<u64> {
    let name = path.strip_prefix(WAL_DIRECTORY)?.strip_prefix('/')?;
    let digits = name.strip_prefix(WAL_TIMELINE).filter(|digits| digits.len() == 16)?;
    let number = u64::from_str_radix(digits, 16).ok()?;
    let (prefix, segment) = (number >> 32, number & u64::from(u32::MAX));
    (segment < SEGMENTS_PER_PREFIX).then_some(prefix << 32 | (segment * WAL_SEGMENT_BYTES))
}

/// The name of the WAL segment that holds `lsn`.
pub fn wal_segment_name(lsn: u64) -> String {
    let segment = lsn / WAL_SEGMENT_BYTES % SEGMENTS_PER_PREFIX;
    format!("{WAL_TIMELINE}{:08X}{segment:08X}", lsn >> 32)
}

/// `path` as Postgres usually writes it, if it lies in the data directory.
pub fn relative<'a>(data_directory: &str, mut path: &'a str) -> Option<&'a str> {
    if path.starts_with('/') {
        path = path.strip_prefix(data_directory)?.strip_prefix('/')?;
    }
    Some(path.trim_start_matches("./").trim_end_matches('/'))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn paged_files_are_told_from_real_ones() {
        use Kind::*;
        for (path, expected) in [
            ("global/1262", Some((Logged, Some(1262)))),
            ("base/5/16384_vm", Some((Logged, Some(16384)))),
            ("pg_tblspc/7/PG_15_202209061/5/9.12", Some((Logged, Some(9)))),
            ("base/5/9_fsm.1", Some((Auxiliary, Some(9)))),
            ("pg_multixact/members/00AB", Some((Auxiliary, Some(0xAB)))),
            ("base/5/t3_99_fsm", Some((Temporary, None))),
            ("base/pgsql_tmp/pgsql_tmp12.0", Some((Temporary, None))),
            ("base/pgsql_tmp/pgsql_tmp12.0.fileset/i1of2.p0.0", Some((Temporary, None))),
            ("base/pgsql_tmp/pgsql_tmp12.0.fileset", None),
            ("base/5", None),
            ("base/5/pg_internal.init.12", None),
            ("global/pg_control", None),
            ("pg_subtrans/0000", Some((Auxiliary, None))),
            ("pg_notify/00FF", Some((Auxiliary, None))),
            ("pg_serial/..", None),
            ("pg_tblspc/7/PG_15_202209061/5", None),
        ] {
            assert_eq!(PagedPath::parse(path).map(|it| (it.kind, it.number)), expected, "{path}");
        }
    }

    #[test]
    fn a_segments_name_survives_the_round_trip() {
        let lsn = 0x0000_012A_FF00_0000;
        assert_eq!(wal_segment_name(lsn + 5), "000000010000012A000000FF");
        assert_eq!(wal_segment_start("pg_wal/000000010000012A000000FF"), Some(lsn));
        assert_eq!(wal_segment_start("pg_wal/00000002.history"), None);
    }
}
