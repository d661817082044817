//! Turns a data directory into the image that a tenant's first timeline forks from.

mod adoption;
mod confinement;
mod contents;
mod copy;
mod locale;
mod locks;
mod metapages;
mod pieces;
mod prepared;
mod reference;
mod sanitizer;
mod source;
mod staging;
mod tablespaces;
#[cfg(test)]
mod tests;
mod tree;

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use silt_base::{Context, Key, Lsn, PostgresVersion, Result};

use self::contents::{Contents, Values};
pub use self::locale::IcuLocale;
pub use self::prepared::PreparedCopy;
pub use self::sanitizer::{CLOSE_DATABASES, Change, OPEN_DATABASES, Sanitizer, SuperuserAccess};
pub use self::source::{Progress, Source};
use self::staging::StagingDirectory;
use self::tree::Tree;
use crate::page::PAGE_BYTES;

/// Owns [`APP_DATABASE`], and may create databases and roles.
pub const APP_ROLE: &str = "app";
pub const ADMIN_ROLE: &str = "admin";
pub const APP_DATABASE: &str = "app";

/// The keys and values of a data directory, in key order. Reading it blocks.
///
/// It holds the names of all files in memory, and one page.
pub struct DirectoryImage {
    position: Lsn,
    bytes: u64,
    tree: Arc<Tree>,
    sources: std::vec::IntoIter<(Key, Values)>,
    reading: Option<OpenFile>,
    /// Keeps a directory of our own making until it has been read.
    staging: Option<Arc<StagingDirectory>>,
}

struct OpenFile {
    file: File,
    first: Key,
    pages: std::ops::Range<u32>,
}

impl DirectoryImage {
    /// Reads a directory that Postgres has shut down cleanly, as it is.
    pub fn open(directory: &Path) -> Result<Self> {
        let doing = format!("reading the data directory {}", directory.display());
        let tree = Arc::new(Tree::open(directory).context(&doing)?);
        let contents = Contents::survey(&tree).context(&doing)?;
        Ok(Self {
            position: contents.position,
            bytes: contents.sources.iter().map(|(_, source)| source.length()).sum(),
            sources: contents.sources.into_iter(),
            tree,
            reading: None,
            staging: None,
        })
    }

    /// A new cluster with Silt's roles and database, made in a temporary directory.
    pub fn initdb(version: PostgresVersion, locale: Option<&IcuLocale>) -> Result<Self> {
        let staging = StagingDirectory::new(&std::env::temp_dir(), version)?;
        staging.initdb(locale)?;
        let image = Self::open(&staging.data())?;
        Ok(Self { staging: Some(Arc::new(staging)), ..image })
    }

    /// Another reader of the same image, which must not have been read from yet.
    #[must_use]
    pub fn another_reader(&self) -> Self {
        self.reader_of(self.sources.as_slice().to_vec())
    }

    fn reader_of(&self, sources: Vec<(Key, Values)>) -> Self {
        assert!(self.reading.is_none());
        Self {
            position: self.position,
            bytes: sources.iter().map(|(_, source)| source.length()).sum(),
            sources: sources.into_iter(),
            tree: self.tree.clone(),
            reading: None,
            staging: self.staging.clone(),
        }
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
            if let Some(OpenFile { file, first, pages }) = &mut self.reading
                && let Some(index) = pages.next()
            {
                let mut page = vec![0; PAGE_BYTES];
                file.read_exact_at(&mut page, u64::from(index) * PAGE_BYTES as u64)?;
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
                    let file = self.tree.file(&path)?;
                    self.reading = Some(OpenFile { file, first, pages });
                }
            }
        }
    }
}

impl Iterator for DirectoryImage {
    type Item = Result<(Key, Bytes)>;

    fn next(&mut self) -> Option<Self::Item> {
        self.read_next().transpose()
    }
}
