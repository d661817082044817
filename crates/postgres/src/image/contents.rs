//! Finds what of a cleanly stopped data directory belongs in storage, and under which keys.

use std::collections::{BTreeMap, HashSet};
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use silt_base::{Context, Error, Key, Lsn, PostgresVersion, Result, planted};

use super::locks;
use super::stash::Note;
use super::tree::Tree;
use super::unlogged::is_reset;
use crate::directory::LOADED_DIRECTORIES_MAX;
use crate::directory::control::ControlFile;
use crate::directory::path::{self, FILE_BLOCKS, RelationPath};
use crate::key::{self, Database};
use crate::page::{HEADER_BYTES, PAGE_BYTES, header};
use crate::slru::{SEGMENT_PAGES, Slru};
use crate::state::{
    CleanStop, ClockSteps, CommitTime, Counters, Fingerprint, Item, LastRecord, LatestCommit,
    NextXid, Origins,
};
use crate::wal::layout::{self, Boundary, LOG_PAGE_BYTES, SEGMENT_BYTES};
use crate::wal::{PREPARED_BYTES_MAX, PREPARED_TRANSACTIONS_MAX};
use crate::{Fork, RelationFile};

/// Postgres uses this to tell its own log from another cluster's, and an image leaves its log
/// behind. Having one for all tenants lets a Postgres be started before its tenant is known.
/// Users see [`crate::directory::system_identifier`] instead.
const SYSTEM_IDENTIFIER: u64 = u64::from_be_bytes(*b"Silt\0\0\0\0");

#[derive(Clone, Hash)]
pub enum Values {
    One(Bytes),
    /// The values of consecutive keys. The key that goes with it is that of the file's page zero.
    File {
        path: String,
        pages: std::ops::Range<u32>,
    },
}

impl Values {
    pub fn length(&self) -> u64 {
        match self {
            Self::One(value) => value.len() as u64,
            Self::File { pages, .. } => pages.len() as u64 * PAGE_BYTES as u64,
        }
    }
}

pub struct Contents<'a> {
    tree: &'a Tree,
    version: PostgresVersion,
    pub position: Lsn,
    pub has_checksums: bool,
    /// By first key, ascending.
    pub sources: Vec<(Key, Values)>,
    /// The unlogged relations that hold something, which are stored as a clean stop stores them.
    pub saved: HashSet<RelationFile>,
    /// The segments that Postgres does not read, and that are not blank. No source has their pages.
    strays: Vec<RelationPath>,
    relation_files: Vec<RelationPath>,
}

impl<'a> Contents<'a> {
    /// Nothing has examined a stray segment, so it cannot be taken. Nor can it be left behind, since
    /// it may be the rest of a table or an index.
    pub fn survey(tree: &'a Tree) -> Result<Self> {
        let contents = Self::list(tree)?;
        match contents.strays.first() {
            None => Ok(contents),
            Some(stray) => Err(Error::invalid(format_args!(
                "{} follows a segment that is missing or not full: copy the source again, or \
                 remove that file if its pages are not needed",
                path_of(*stray, contents.version)
            ))),
        }
    }

    /// The segments for which [`Contents::survey`] would refuse the directory.
    pub fn strays(tree: &'a Tree) -> Result<Vec<RelationPath>> {
        Ok(Self::list(tree)?.strays)
    }

    /// Every segment of every fork, but for the source's originals that an image reads.
    pub fn relation_files(tree: &'a Tree) -> Result<Vec<RelationPath>> {
        let Self { mut relation_files, sources, version, .. } = Self::list(tree)?;
        let is_read = |first| sources.binary_search_by_key(&first, |(key, _)| *key).is_ok();
        relation_files.retain(|file| {
            !(tree.originals.contains(&path_of(*file, version)) && is_read(file.page_at(0).key()))
        });
        Ok(relation_files)
    }

    fn list(tree: &'a Tree) -> Result<Self> {
        let file = ControlFile::decode(&tree.read(path::CONTROL_FILE)?)?;
        if !file.is_shut_down {
            return Err(Error::invalid("Postgres has not shut it down cleanly"));
        }
        // The source's log is left behind, whatever its timeline and its segments' size. The new
        // one begins with a segment, safely after the checkpoint.
        let last_start = file.checkpoint.redo;
        let position = layout::round_up(last_start + LOG_PAGE_BYTES, SEGMENT_BYTES);
        let version = file.control.version;
        let mut contents = Self {
            tree,
            version,
            position,
            has_checksums: file.has_data_checksums,
            sources: Vec::new(),
            saved: HashSet::new(),
            strays: Vec::new(),
            relation_files: Vec::new(),
        };

        let (mut counters, next_xid) = (file.checkpoint.counters, file.checkpoint.next_xid);
        counters.oldest_member = contents.oldest_member(&counters)?;
        for slru in Slru::ALL {
            let present = counters.segments(slru, next_xid);
            for segment in present.into_iter().flat_map(|present| present.iter()) {
                contents.add_status(slru, segment)?;
            }
        }
        let stopped = SystemTime::UNIX_EPOCH + Duration::from_secs(file.checkpoint.time);
        let mut control = file.control;
        control.system_identifier = SYSTEM_IDENTIFIER;
        contents.add_item(&control);
        contents.add_item(&counters);
        contents.add_item(&next_xid);
        let time = CommitTime::of(stopped);
        contents.add_item(&LatestCommit { time, next_xid, last_end: Some(position) });
        contents.add_item(&ClockSteps::default());
        let boundary = Boundary { last_start, end: position };
        contents.add_item(&LastRecord::new(boundary, Some(Fingerprint::default())));
        contents.add_prepared(next_xid)?;
        contents.add_origins()?;
        contents.add_databases()?;
        if !contents.saved.is_empty() {
            contents.add_item(&CleanStop { epoch: position, end: position, since: None });
        }
        if !planted::is_on("import-takes-what-cannot-start") {
            contents.check_that_it_starts()?;
        }
        contents.sources.sort_unstable_by_key(|(key, _)| *key);
        Ok(contents)
    }

    /// Every start loads all directories, and the state and locks of all prepared transactions.
    pub fn check_that_it_starts(&self) -> Result<()> {
        let directories = self.sources.iter().filter(|(key, _)| key::DIRECTORIES.contains(key));
        if directories.count() > LOADED_DIRECTORIES_MAX {
            return Err(Error::invalid(format_args!(
                "it has more than {LOADED_DIRECTORIES_MAX} databases and tablespaces: drop some"
            )));
        }
        let prepared = self.sources.iter().filter(|(key, _)| key.kind == key::PREPARED);
        if prepared.clone().count() > PREPARED_TRANSACTIONS_MAX
            || prepared.clone().map(|(_, state)| state.length()).sum::<u64>()
                > PREPARED_BYTES_MAX as u64
        {
            return Err(Error::invalid(format_args!(
                "its prepared transactions hold more than {} MiB of state, or are over \
                 {PREPARED_TRANSACTIONS_MAX}: end some",
                PREPARED_BYTES_MAX >> 20
            )));
        }
        locks::check_room(
            &Vec::from_iter(prepared.filter_map(|(_, values)| match values {
                Values::One(state) => Some(state),
                Values::File { .. } => None,
            })),
            self.version,
        )
    }

    fn add(&mut self, key: Key, value: impl Into<Bytes>) {
        self.sources.push((key, Values::One(value.into())));
    }

    fn add_item<T: Item>(&mut self, item: &T) {
        self.add(T::KEY, item.encode());
    }

    /// The start of the file of members that lies furthest behind the next member.
    ///
    /// The numbers wrap, so a stray file just ahead of that member also lies far behind it. Beyond
    /// half of the circle, only the files that the oldest multixact reaches count.
    fn oldest_member(&self, counters: &Counters) -> Result<u32> {
        let behind = |member: u32| counters.next_member.wrapping_sub(member);
        let file_start = |member| member - member % Slru::MultiMembers.entries_per_segment();
        let needed = self.first_member_in_use(counters)?.map_or(0, |it| behind(file_start(it)));
        let reach = if planted::is_on("import_takes_members_ahead") {
            u32::MAX
        } else {
            needed.max(1 << 31)
        };
        let names = self.tree.names(Slru::MultiMembers.directory())?;
        let starts = names.iter().filter_map(|name| {
            path::status_segment(name)?.checked_mul(Slru::MultiMembers.entries_per_segment())
        });
        let starts = starts.filter(|start| behind(*start) <= reach);
        Ok(starts.max_by_key(|start| behind(*start)).unwrap_or(counters.next_member))
    }

    /// Postgres's `find_multixact_start`, for the oldest multixact.
    fn first_member_in_use(&self, counters: &Counters) -> Result<Option<u32>> {
        let (multi, per_file) = (counters.oldest_multi, Slru::MultiOffsets.entries_per_segment());
        let file = self.tree.file_if_present(&status_path(Slru::MultiOffsets, multi / per_file))?;
        let mut offset = [0; 4];
        let at = u64::from(multi % per_file) * offset.len() as u64;
        let is_read = file.is_some_and(|file| file.read_exact_at(&mut offset, at).is_ok());
        // Zero is an entry that was never written.
        let offset = u32::from_le_bytes(offset);
        Ok((is_read && multi != counters.next_multi && offset != 0).then_some(offset))
    }

    fn add_status(&mut self, slru: Slru, segment: u32) -> Result<()> {
        let path = status_path(slru, segment);
        if let Some(file) = self.tree.file_if_present(&path)? {
            let pages = count_pages(&file, &path, SEGMENT_PAGES)?;
            self.sources
                .push((slru.key(segment * SEGMENT_PAGES), Values::File { path, pages: 0..pages }));
        }
        Ok(())
    }

    fn add_prepared(&mut self, next_xid: NextXid) -> Result<()> {
        for name in self.tree.names(path::PREPARED)? {
            // Postgres reads no other spelling, so nothing has examined it.
            if let Ok(xid) = u64::from_str_radix(&name, 16).map(|full| full as u32)
                && name == path::prepared_name(xid, next_xid, self.version)
            {
                self.add(
                    key::prepared(xid),
                    self.tree.read(&format!("{}/{name}", path::PREPARED))?,
                );
            }
        }
        Ok(())
    }

    fn add_origins(&mut self) -> Result<()> {
        if self.tree.file_if_present(path::ORIGINS_FILE)?.is_some() {
            let file = self.tree.read(path::ORIGINS_FILE)?;
            let origins = Origins::of_file(&file).context(path::ORIGINS_FILE)?;
            if origins.count() > 0 {
                self.add_item(&origins);
            }
        }
        Ok(())
    }

    fn add_databases(&mut self) -> Result<()> {
        let mut parents = vec!["base".to_owned()];
        for id in self.tree.names(path::TABLESPACES)?.iter().filter_map(|name| name.parse().ok()) {
            self.add(key::tablespace(id), Bytes::new());
            parents.push(path::tablespace_path(id, self.version));
        }
        self.add_database(Database::GLOBAL)?;
        for parent in parents {
            for name in self.tree.names(&parent)? {
                if let Some(database) = Database::of_path(&format!("{parent}/{name}")) {
                    self.add_database(database)?;
                }
            }
        }
        Ok(())
    }

    fn add_database(&mut self, database: Database) -> Result<()> {
        let directory = database.path(self.version);
        let map = format!("{directory}/{}", path::RELATION_MAP_FILE);
        let has_map = self.tree.file_if_present(&map)?.is_some();
        self.add(database.key(), if has_map { self.tree.read(&map)? } else { Vec::new() });

        let names = self.tree.names(&directory)?;
        let parse = |name| RelationPath::parse(&format!("{directory}/{name}"));
        let files = Vec::from_iter(names.iter().filter_map(parse));
        self.relation_files.extend(&files);
        let files = self.reachable(files)?;
        let unlogged: HashSet<_> =
            files.iter().filter(|file| file.fork == Fork::Init).map(|file| file.relation).collect();
        for &relation in &unlogged {
            if !is_reset(self.tree, self.version, relation)? {
                self.saved.insert(relation);
                self.add(relation.epoch_key(), self.position.0.to_le_bytes().to_vec());
            }
        }
        let mut sizes = BTreeMap::new();
        for file in files {
            let is_kept = match file.fork {
                Fork::Init => true,
                _ if unlogged.contains(&file.relation) => self.saved.contains(&file.relation),
                // Ingest could not keep such a map true, and a vacuum rebuilds it.
                Fork::FreeSpace => !self.is_index(file.relation),
                _ => true,
            };
            if is_kept {
                let end = self.add_relation_file(file)?;
                let size = sizes.entry(file.relation.size_key(file.fork)).or_insert(0);
                *size = end.max(*size);
            }
        }
        for (key, blocks) in sizes {
            self.add(key, blocks.to_le_bytes().to_vec());
        }
        Ok(())
    }

    /// Postgres reads no segment after one that is missing or not full.
    fn reachable(&mut self, mut files: Vec<RelationPath>) -> Result<Vec<RelationPath>> {
        let pages = |file| {
            let path = path_of(file, self.version);
            count_pages(&self.tree.file(&path)?, &path, FILE_BLOCKS)
        };
        files.sort_unstable();
        let mut reachable = Vec::new();
        for file in files {
            let is_reached = match file.segment.checked_sub(1) {
                None => true,
                Some(segment) => {
                    let previous = RelationPath { segment, ..file };
                    reachable.last() == Some(&previous) && pages(previous)? == FILE_BLOCKS
                }
            };
            if is_reached {
                reachable.push(file);
            } else if !self.is_blank(file, pages(file)?)? {
                self.strays.push(file);
            }
        }
        Ok(reachable)
    }

    /// A base backup can have a segment of a table that a vacuum has shortened meanwhile.
    fn is_blank(&self, file: RelationPath, pages: u32) -> Result<bool> {
        let (path, mut page) = (path_of(file, self.version), [0; PAGE_BYTES]);
        let (file, notes) = (self.tree.file(&path)?, self.tree.originals.notes(&path)?);
        for index in 0..pages {
            file.read_exact_at(&mut page, u64::from(index) * PAGE_BYTES as u64)?;
            if !notes.get(index).map_or(is_blank_page(&page)?, Note::is_blank) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Returns the length that the file gives its fork. Truncation leaves empty files behind.
    fn add_relation_file(&mut self, file: RelationPath) -> Result<u32> {
        let (path, first) = (path_of(file, self.version), file.page_at(0));
        let pages =
            count_pages(&self.tree.file(&path)?, &path, FILE_BLOCKS.min(u32::MAX - first.block))?;
        if pages == 0 {
            return Ok(0);
        }
        self.sources.push((first.key(), Values::File { path, pages: 0..pages }));
        Ok(first.block + pages)
    }

    /// The pages of an index end in a special space, and those of a table do not.
    fn is_index(&self, relation: RelationFile) -> bool {
        let main = path_of(RelationPath { relation, fork: Fork::Main, segment: 0 }, self.version);
        let mut special = [0; 2];
        self.tree.file(&main).is_ok_and(|file| {
            file.read_exact_at(&mut special, header::SPECIAL.offset().into()).is_ok()
                && (1..PAGE_BYTES).contains(&u16::from_le_bytes(special).into())
        })
    }
}

pub fn is_blank_page(page: &[u8]) -> Result<bool> {
    Ok(page == [0; PAGE_BYTES] || is_empty_heap_page(page)?)
}

/// As a vacuum leaves it: with no tuple, no special space, and no line pointer in use.
///
/// An index's page without items is not empty. GIN's posting trees, hash's bitmaps and BRIN's range
/// map lie below `pd_upper`, and other pages link to a bucket that has no entry.
fn is_empty_heap_page(page: &[u8]) -> Result<bool> {
    let ends = [header::UPPER.read(page)?, header::SPECIAL.read(page)?];
    let pointers = page.get(HEADER_BYTES..header::LOWER.read(page)?.into());
    Ok(ends == [PAGE_BYTES as u16; 2]
        && pointers.is_some_and(|pointers| pointers.iter().all(|byte| *byte == 0)))
}

/// The directories and files from which an image takes anything.
pub fn paths_read() -> impl Iterator<Item = &'static str> {
    let own = ["base", "global", path::TABLESPACES, path::PREPARED, path::ORIGINS_FILE];
    own.into_iter().chain(Slru::ALL.map(Slru::directory))
}

pub fn path_of(file: RelationPath, version: PostgresVersion) -> String {
    format!("{}/{}", file.relation.directory().path(version), file.name())
}

fn status_path(slru: Slru, segment: u32) -> String {
    format!("{}/{}", slru.directory(), path::status_segment_name(segment))
}

/// Like Postgres, this ignores the part of a page that a crash can leave at a file's end.
pub fn count_pages(file: &File, path: &str, limit: u32) -> Result<u32> {
    let pages = file.metadata()?.len() / PAGE_BYTES as u64;
    u32::try_from(pages)
        .ok()
        .filter(|pages| *pages <= limit)
        .ok_or_else(|| Error::invalid(format_args!("{path} is longer than Postgres makes it")))
}
