//! Reads a base backup's WAL ahead of Postgres, to tell which pages its recovery will need.
//!
//! They are few. With `full_page_writes`, the first record for a page after the redo point holds all
//! of it, except for some that only set its all-visible flag or take a lock on it.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::fs::{self, File};
use std::io::{BufReader, ErrorKind, Read, Seek, SeekFrom};
use std::path::{Path, PathBuf};

use silt_base::{Context, Error, Lsn, PostgresVersion, Result, planted};

use super::copy::BACKUP_LABEL;
use super::tablespaces::{TIMELINE_DIGITS, page_header_bytes, segment_names};
use crate::directory::control::ControlFile;
use crate::directory::path::{CONTROL_FILE, FILE_BLOCKS, RelationPath};
use crate::key::Database;
use crate::page::{Field, Scalar};
use crate::wal::effect::FileEffect;
use crate::wal::layout::{LOG_PAGE_BYTES, RECORD_ALIGNMENT};
use crate::wal::operation::xlog;
use crate::wal::record::{self, HEADER_BYTES, Manager, Record};
use crate::{Fork, PageId, RelationFile};

const XLP_INFO: Field<u16> = Field::at(2);
const XLP_PAGEADDR: Field<u64> = Field::at(8);
/// The record that the page before began was never finished, and is to be passed over.
const XLP_FIRST_IS_OVERWRITE_CONTRECORD: u16 = 0x0008;
const READ_BUFFER_BYTES: usize = 256 << 10;

/// What recovery needs of some files. It needs no more if it stops before the WAL's end.
#[derive(Default)]
pub struct RecoveryReads {
    /// The end of the last record. All this holds only if recovery goes no further.
    pub end: Lsn,
    files: HashMap<RelationPath, Touched>,
    /// The shortest length to which it truncates a relation.
    truncations: HashMap<RelationFile, u32>,
    /// The directories that it copies whole.
    copied: HashSet<Database>,
    /// Whether the WAL has said that the backup's last file was read. That of a standby never does.
    has_backup_ended: bool,
}

/// Pages of one file, counted from its start.
#[derive(Default)]
struct Touched {
    all: Bits,
    /// Those that are changed without first being overwritten.
    read: Bits,
}

impl RecoveryReads {
    pub fn find(
        data: &Path,
        version: PostgresVersion,
        files: impl Iterator<Item = RelationPath>,
    ) -> Result<Self> {
        let mut wal = Wal::open(data)?;
        let own_end = (Manager::Xlog, xlog::BACKUP_END, &wal.at.to_le_bytes()[..]);
        let files = files.map(|file| (file, Touched::default())).collect();
        let mut reads = Self { files, ..Self::default() };
        while let Some(bytes) = wal.next_record()? {
            let noted = Record::decode_intact(version, &bytes).and_then(|record| {
                if (record.manager, record.operation) == (Manager::Xlog, xlog::SWITCH) {
                    wal.skip_to_next_segment();
                }
                reads.has_backup_ended |=
                    (record.manager, record.operation, record.main) == own_end;
                reads.note(&record)
            });
            noted.context(format_args!("the WAL record that ends at {}", Lsn(wal.at)))?;
            reads.end = Lsn(wal.at);
            if planted::is_on("import-reads-too-little-wal") {
                break;
            }
        }
        Ok(reads)
    }

    /// Fails if `data` is a base backup that Postgres would recover wrongly.
    pub fn check_backup(data: &Path, version: PostgresVersion) -> Result<()> {
        match data.join(BACKUP_LABEL).try_exists()? {
            true => Self::find(data, version, std::iter::empty()).map(drop),
            false => Ok(()),
        }
    }

    /// Whether recovery reads or copies the page `index` of `file`, or may turn it into zeros.
    pub fn needs(&self, file: RelationPath) -> impl Fn(u32) -> bool {
        let all_from = match self.copied.contains(&file.relation.directory()) {
            true => 0,
            false => self.truncations.get(&file.relation).copied().unwrap_or(u32::MAX),
        };
        let (first, read) = (file.page_at(0).block, &self.files[&file].read);
        move |index| first + index >= all_from || read.contains(index)
    }

    /// Recovery copies a database from the files of the backup, which may have been read after a later
    /// change. The copy then has part of that change, and nothing in the WAL takes it back.
    fn refuse_change_of_original(&self, record: &Record) -> Result<()> {
        let is_hint = (record.manager, record.operation) == (Manager::Xlog, xlog::HINT_IMAGE);
        let mut changed = record.blocks.iter().map(|it| it.page.relation.directory());
        match changed.find(|it| !is_hint && !self.has_backup_ended && self.copied.contains(it)) {
            None => Ok(()),
            Some(Database { id, .. }) => Err(Error::invalid(format_args!(
                "during the backup, the server copied the database with the OID {id} as files and \
                 then changed it, so Postgres cannot recover the copy; import from a new backup"
            ))),
        }
    }

    fn note(&mut self, record: &Record) -> Result<()> {
        self.refuse_change_of_original(record)?;
        for block in &record.blocks {
            let PageId { relation, fork, block: number } = block.page;
            let file = RelationPath { relation, fork, segment: number / FILE_BLOCKS };
            let is_replaced = block.will_initialize || block.image.is_some_and(|it| it.applies);
            if let Some(touched) = self.files.get_mut(&file)
                && touched.all.insert(number % FILE_BLOCKS)
                && !is_replaced
                && !planted::is_on("import-omits-pages")
            {
                touched.read.insert(number % FILE_BLOCKS);
            }
        }
        if !matches!(record.manager, Manager::Storage | Manager::Database) {
            return Ok(());
        }
        match FileEffect::decode(record)? {
            FileEffect::CopyDatabase { .. } if planted::is_on("import-omits-copies") => {}
            FileEffect::Truncate(truncation) if truncation.includes(Fork::Main) => {
                let shortest = self.truncations.entry(truncation.relation).or_insert(u32::MAX);
                *shortest = truncation.blocks.min(*shortest);
            }
            FileEffect::CopyDatabase { from, .. } => drop(self.copied.insert(from)),
            _ => {}
        }
        Ok(())
    }
}

/// A set of a file's pages. Those of 2 TB take 30 MB.
#[derive(Default)]
struct Bits(Vec<u8>);

impl Bits {
    fn contains(&self, index: u32) -> bool {
        self.0.get(index as usize / 8).is_some_and(|byte| byte & 1 << (index % 8) != 0)
    }

    /// Returns whether it is new.
    fn insert(&mut self, index: u32) -> bool {
        let is_new = !self.contains(index);
        self.0.resize(self.0.len().max(index as usize / 8 + 1), 0);
        self.0[index as usize / 8] |= 1 << (index % 8);
        is_new
    }
}

fn redo_point(data: &Path) -> Result<Lsn> {
    let label = fs::read(data.join(BACKUP_LABEL)).context(BACKUP_LABEL)?;
    let label = String::from_utf8_lossy(&label);
    let start = label.strip_prefix("START WAL LOCATION: ").and_then(|it| it.split(' ').next());
    start.and_then(|it| it.parse().ok()).ok_or_else(|| Error::invalid("backup_label is malformed"))
}

/// Another cluster's WAL, whose segments may be of any size.
struct Wal {
    /// Of each number, the one on the latest timeline. That begins as its predecessor does.
    segments: BTreeMap<u64, PathBuf>,
    segment_bytes: u64,
    at: u64,
    /// Positioned after `page`.
    segment: Option<BufReader<File>>,
    /// The page that was read last, and its LSN.
    page: [u8; LOG_PAGE_BYTES as usize],
    page_start: Option<u64>,
}

impl Wal {
    fn open(data: &Path) -> Result<Self> {
        let control =
            ControlFile::decode(&fs::read(data.join(CONTROL_FILE)).context(CONTROL_FILE)?)?;
        let (directory, segment_bytes) =
            (data.join("pg_wal"), u64::from(control.wal_segment_bytes));
        if segment_bytes < LOG_PAGE_BYTES || !segment_bytes.is_power_of_two() {
            return Err(Error::invalid("its WAL segments have an impossible size"));
        }
        let (mut names, mut segments) = (segment_names(&directory)?, BTreeMap::new());
        names.sort_unstable();
        for name in names {
            let digits =
                u64::from_str_radix(&name[TIMELINE_DIGITS..], 16).map_err(Error::internal)?;
            let (high, low) = (digits >> 32, digits & u64::from(u32::MAX));
            segments.insert(high * ((1 << 32) / segment_bytes) + low, directory.join(name));
        }
        let (at, page) = (redo_point(data)?.0, [0; LOG_PAGE_BYTES as usize]);
        Ok(Self { segments, segment_bytes, at, segment: None, page, page_start: None })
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
            let within = start % self.segment_bytes;
            let mut segment = match self.segment.take().filter(|_| within != 0) {
                Some(segment) => segment,
                None => match self.segments.get(&(start / self.segment_bytes)) {
                    None => return Ok(false),
                    Some(path) => {
                        let mut file = File::open(path)?;
                        file.seek(SeekFrom::Start(within))?;
                        BufReader::with_capacity(READ_BUFFER_BYTES, file)
                    }
                },
            };
            match segment.read_exact(&mut self.page) {
                Err(error) if error.kind() == ErrorKind::UnexpectedEof => return Ok(false),
                read => read?,
            }
            self.segment = Some(segment);
        }
        Ok(XLP_PAGEADDR.read(&self.page)? == start)
    }
}
