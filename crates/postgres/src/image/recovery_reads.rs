//! Reads a copy's WAL ahead of Postgres, to tell which pages its recovery will need.
//!
//! They are few. With `full_page_writes`, the first record for a page after the redo point holds all
//! of it, except for some that only set its all-visible flag or take a lock on it.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use silt_base::{Error, Lsn, Result, planted};

use super::copy::BACKUP_LABEL;
use super::tablespaces::{TIMELINE_DIGITS, is_segment_name, page_header_bytes};
use crate::directory::control::ControlFile;
use crate::directory::path::{CONTROL_FILE, FILE_BLOCKS, RelationPath};
use crate::key::Database;
use crate::page::{Field, Scalar};
use crate::wal::effect::FileEffect;
use crate::wal::layout::{LOG_PAGE_BYTES, RECORD_ALIGNMENT};
use crate::wal::operation::xlog;
use crate::wal::record::{self, HEADER_BYTES, Manager, Record};
use crate::{Fork, PageId, RelationFile, Version};

const XLP_INFO: Field<u16> = Field::at(2);
const XLP_PAGEADDR: Field<u64> = Field::at(8);
/// The record that the page before began was never finished, and is to be passed over.
const XLP_FIRST_IS_OVERWRITE_CONTRECORD: u16 = 0x0008;

/// What recovery needs of the main forks of some files.
#[derive(Default)]
pub struct RecoveryReads {
    /// The pages that it changes without first overwriting them, counted from their file's start.
    pub pages: BTreeMap<RelationPath, BTreeSet<u32>>,
    /// The end of the last record. All this holds only if recovery goes no further.
    pub end: Lsn,
    /// The shortest length to which it truncates a relation.
    truncations: HashMap<RelationFile, u32>,
    /// The directories that it copies whole.
    copied: HashSet<Database>,
}

impl RecoveryReads {
    /// `None` if that cannot be told, because the WAL changes timeline or has a strange record.
    pub fn find(data: &Path, version: Version, files: &[RelationPath]) -> Result<Option<Self>> {
        let Some(mut wal) = Wal::open(&data.join("pg_wal"), redo_point(data)?)? else {
            return Ok(None);
        };
        let mut seen: HashMap<_, _> = files.iter().map(|file| (*file, HashSet::new())).collect();
        let mut reads = Self::default();
        while let Some(bytes) = wal.next_record()? {
            let Ok(record) = Record::decode_intact(version, &bytes) else { return Ok(None) };
            for block in &record.blocks {
                let PageId { relation, fork, block: number } = block.page;
                let file = RelationPath { relation, fork, segment: number / FILE_BLOCKS };
                let is_first = seen.get_mut(&file).is_some_and(|seen| seen.insert(number));
                let is_replaced = block.will_initialize || block.image.is_some_and(|it| it.applies);
                if is_first && !is_replaced && !planted::is_on("import-omits-pages") {
                    reads.pages.entry(file).or_default().insert(number % FILE_BLOCKS);
                }
            }
            match record.manager {
                Manager::Xlog if record.operation == xlog::SWITCH => wal.skip_to_next_segment(),
                Manager::Storage | Manager::Database => match FileEffect::decode(&record) {
                    Ok(effect) => reads.note(&effect),
                    Err(_) => return Ok(None),
                },
                _ => {}
            }
            reads.end = Lsn(wal.at);
            if planted::is_on("import-reads-too-little-wal") {
                break;
            }
        }
        Ok(Some(reads))
    }

    fn note(&mut self, effect: &FileEffect) {
        match *effect {
            FileEffect::Truncate(_) if planted::is_on("import-omits-truncations") => {}
            FileEffect::CopyDatabase { .. } if planted::is_on("import-omits-copies") => {}
            FileEffect::Truncate(truncation) if truncation.includes(Fork::Main) => {
                let shortest = self.truncations.entry(truncation.relation).or_insert(u32::MAX);
                *shortest = truncation.blocks.min(*shortest);
            }
            FileEffect::CopyDatabase { from, .. } => drop(self.copied.insert(from)),
            _ => {}
        }
    }

    /// The block from which recovery copies the relation's pages, or may turn them into zeros.
    pub fn all_from(&self, relation: RelationFile) -> Option<u32> {
        match self.copied.contains(&relation.directory()) {
            true => Some(0),
            false => self.truncations.get(&relation).copied(),
        }
    }
}

fn redo_point(data: &Path) -> Result<Lsn> {
    if !data.join(BACKUP_LABEL).try_exists()? {
        return Ok(ControlFile::decode(&fs::read(data.join(CONTROL_FILE))?)?.checkpoint.redo);
    }
    let label = fs::read(data.join(BACKUP_LABEL))?;
    let label = String::from_utf8_lossy(&label);
    let start = label.strip_prefix("START WAL LOCATION: ").and_then(|it| it.split(' ').next());
    start.and_then(|it| it.parse().ok()).ok_or_else(|| Error::invalid("backup_label is malformed"))
}

/// Another cluster's WAL, whose segments may be of any size.
struct Wal {
    segments: BTreeMap<u64, PathBuf>,
    segment_bytes: u64,
    at: u64,
    /// The page that was read last, and its LSN.
    page: [u8; LOG_PAGE_BYTES as usize],
    page_start: Option<u64>,
}

impl Wal {
    /// `None` unless exactly one timeline has WAL from `start` on.
    fn open(directory: &Path, start: Lsn) -> Result<Option<Self>> {
        let (mut segments, mut timelines) = (BTreeMap::new(), HashSet::new());
        let mut lengths = HashMap::new();
        for entry in fs::read_dir(directory)? {
            let entry = entry?;
            if let Some(name) = entry.file_name().to_str().filter(|name| is_segment_name(name)) {
                lengths.insert(name.to_owned(), entry.metadata()?.len());
            }
        }
        let segment_bytes = lengths.values().copied().max().unwrap_or_default();
        if segment_bytes < LOG_PAGE_BYTES || !segment_bytes.is_power_of_two() {
            return Ok(None);
        }
        for name in lengths.keys() {
            let (timeline, digits) = name.split_at(TIMELINE_DIGITS);
            let digits = u64::from_str_radix(digits, 16).map_err(Error::internal)?;
            let (high, low) = (digits >> 32, digits & u64::from(u32::MAX));
            let number = high * ((1 << 32) / segment_bytes) + low;
            if number >= start.0 / segment_bytes {
                segments.insert(number, directory.join(name));
                timelines.insert(timeline);
            }
        }
        let page = [0; LOG_PAGE_BYTES as usize];
        let wal = Self { segments, segment_bytes, at: start.0, page, page_start: None };
        Ok((timelines.len() == 1).then_some(wal))
    }

    /// `None` at the WAL's end.
    fn next_record(&mut self) -> Result<Option<Vec<u8>>> {
        let (mut bytes, mut length) = (Vec::new(), 0);
        while self.read_page()? {
            if self.at.is_multiple_of(LOG_PAGE_BYTES) {
                if XLP_INFO.read(&self.page)? & XLP_FIRST_IS_OVERWRITE_CONTRECORD != 0 {
                    bytes.clear();
                }
                self.at += page_header_bytes(self.at.is_multiple_of(self.segment_bytes)) as u64;
            }
            let rest = &self.page[(self.at % LOG_PAGE_BYTES) as usize..];
            if bytes.is_empty() {
                length = rest.get(..u32::BYTES).map_or(0, u32::load) as usize;
            }
            if length < HEADER_BYTES {
                break;
            }
            let piece = &rest[..rest.len().min(length - bytes.len())];
            bytes.extend_from_slice(piece);
            self.at += piece.len() as u64;
            if bytes.len() == length {
                self.at = self.at.next_multiple_of(RECORD_ALIGNMENT);
                return Ok(record::is_intact(&bytes).then_some(bytes));
            }
        }
        Ok(None)
    }

    fn skip_to_next_segment(&mut self) {
        self.at = self.at.next_multiple_of(self.segment_bytes);
    }

    /// Says whether the page that holds `at` has been written.
    fn read_page(&mut self) -> Result<bool> {
        let start = self.at - self.at % LOG_PAGE_BYTES;
        if self.page_start.replace(start) != Some(start) {
            let Some(path) = self.segments.get(&(start / self.segment_bytes)) else {
                return Ok(false);
            };
            self.page.fill(0);
            match File::open(path)?.read_exact_at(&mut self.page, start % self.segment_bytes) {
                Err(error) if error.kind() == std::io::ErrorKind::UnexpectedEof => {}
                read => read?,
            }
        }
        Ok(XLP_PAGEADDR.read(&self.page)? == start)
    }
}
