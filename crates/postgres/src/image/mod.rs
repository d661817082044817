//! Turns a data directory into the image that a tenant's first timeline forks from.

mod adoption;
mod base_backup;
mod bulk;
mod catalog_files;
mod contents;
mod copy;
mod import;
mod metapages;
mod recovery_reads;
mod source;
mod tablespaces;
mod workshop;

use std::collections::BTreeMap;
use std::fs::File;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;

use bytes::Bytes;
use rustix::fs::{SeekFrom, seek};
use rustix::io::Errno;
use silt_base::{Context, Error, Key, Lsn, MajorVersion, Result};

pub use self::bulk::PartStore;
use self::bulk::offset_of;
use self::contents::{Contents, Values};
pub use self::import::{Imported, import};
pub use self::source::{Progress, Source};
use self::workshop::Workshop;
use crate::page::PAGE_BYTES;
use crate::{Binaries, Version};

/// Owns [`APP_DATABASE`], and may create databases and roles.
pub const APP_ROLE: &str = "app";
pub const ADMIN_ROLE: &str = "admin";
pub const APP_DATABASE: &str = "app";

/// A superuser's script that removes, from one database, the privileges and the secrets that an
/// import must not bring along.
pub const SANITIZE: &str = include_str!("sql/sanitize.sql");
/// Lists what [`SANITIZE`] has changed in the same session.
pub const SANITIZE_REPORT: &str = "TABLE pg_temp.removed";

/// The keys and values of a data directory, in key order. Reading it blocks.
///
/// It holds the names of all files in memory, and one page.
pub struct DirectoryImage {
    version: Version,
    position: Lsn,
    bytes: u64,
    sources: std::vec::IntoIter<(Key, Values)>,
    reading: Option<OpenFile>,
    /// For a file's first key, how many of its first pages are left out where they are all zeros.
    elsewhere: BTreeMap<Key, u32>,
    /// Keeps a directory of our own making until it has been read.
    _workshop: Option<Workshop>,
}

struct OpenFile {
    file: File,
    first: Key,
    pages: std::ops::Range<u32>,
    elsewhere: u32,
}

impl DirectoryImage {
    /// Reads a directory that Postgres has shut down cleanly, as it is.
    pub fn open(directory: &Path) -> Result<Self> {
        let contents = Contents::survey(directory)
            .context(format_args!("reading the data directory {}", directory.display()))?;
        Ok(Self {
            version: contents.version,
            position: contents.position,
            bytes: contents.sources.iter().map(|(_, source)| source.length()).sum(),
            sources: contents.sources.into_iter(),
            reading: None,
            elsewhere: BTreeMap::new(),
            _workshop: None,
        })
    }

    /// A new cluster with Silt's roles and database, made in a temporary directory.
    pub fn initdb(major: MajorVersion) -> Result<Self> {
        let workshop = Workshop::new(&std::env::temp_dir(), || Binaries::find(major))?;
        workshop.initdb()?;
        Self::of_workshop(workshop)
    }

    fn of_workshop(workshop: Workshop) -> Result<Self> {
        let image = Self::open(&workshop.data())?;
        Ok(Self { _workshop: Some(workshop), ..image })
    }

    /// Leaves out the pages that are in `parts`, as [`bulk::Bulk::into_parts`] lists them. Returns
    /// the parts of those files that belong to the image, in order.
    fn leave_out(&mut self, mut parts: BTreeMap<Key, (u32, Vec<usize>)>) -> Result<Vec<usize>> {
        let mut kept = Vec::new();
        for (first, values) in self.sources.as_slice() {
            let (Values::File { path, pages }, Some((covered, parts))) =
                (values, parts.remove(first))
            else {
                continue;
            };
            if covered > *pages {
                let path = path.display();
                return Err(Error::internal(format_args!("{path} was truncated unforeseen")));
            }
            // The kernel counts a file's room in blocks of 512 bytes.
            self.bytes -= values.length().saturating_sub(path.metadata()?.blocks() * 512);
            self.elsewhere.insert(*first, covered);
            kept.extend(parts);
        }
        Ok(kept)
    }

    /// The Postgres whose directory it is.
    pub fn version(&self) -> Version {
        self.version
    }

    /// Where the log of a timeline that forks from this image begins.
    pub fn position(&self) -> Lsn {
        self.position
    }

    /// The length of all values together.
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    fn read_next(&mut self) -> Result<Option<(Key, Bytes)>> {
        loop {
            if let Some(OpenFile { file, first, pages, elsewhere }) = &mut self.reading
                && let Some(index) = pages.next()
            {
                let mut page = vec![0; PAGE_BYTES];
                file.read_exact_at(&mut page, offset_of(index))?;
                if index < *elsewhere && page == [0; PAGE_BYTES] {
                    pages.start = next_written(file, pages.start)?.min(*elsewhere);
                    continue;
                }
                let key = Key { block: first.block + index, ..*first };
                if (key.kind, key.block) == (Key::STRIPED, 0) {
                    metapages::cover_contents(&mut page);
                }
                return Ok(Some((key, page.into())));
            }
            match self.sources.next() {
                None => return Ok(None),
                Some((key, Values::One(value))) => return Ok(Some((key, value))),
                Some((first, Values::File { path, pages })) => {
                    let file = File::open(&path).context(path.display())?;
                    let elsewhere = self.elsewhere.get(&first).copied().unwrap_or(0);
                    self.reading = Some(OpenFile { file, first, pages: 0..pages, elsewhere });
                }
            }
        }
    }
}

/// The first page from `page` on that is not wholly in a hole of the file.
fn next_written(file: &File, page: u32) -> Result<u32> {
    match seek(file, SeekFrom::Data(offset_of(page))) {
        Ok(offset) => Ok((offset / PAGE_BYTES as u64) as u32),
        Err(Errno::NXIO) => Ok(u32::MAX),
        Err(error) => Err(std::io::Error::from(error).into()),
    }
}

impl Iterator for DirectoryImage {
    type Item = Result<(Key, Bytes)>;

    fn next(&mut self) -> Option<Self::Item> {
        self.read_next().transpose()
    }
}
