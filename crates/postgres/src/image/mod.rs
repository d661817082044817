//! Turns a data directory into the image that a tenant's first timeline forks from.

mod adoption;
mod backup_manifest;
mod base_backup;
mod brin_summaries;
mod checksums;
mod confinement;
mod contents;
mod copy;
mod locale;
pub(crate) mod locks;
mod lost_rows;
mod metapages;
mod omission;
mod pieces;
mod placeholders;
mod prepared;
mod recovery;
mod recovery_reads;
mod reference;
pub mod roles;
mod sanitizer;
mod server;
mod settings;
mod snapshot;
mod source;
mod staging;
mod stash;
mod tablespaces;
#[cfg(test)]
mod tests;
mod tree;
mod unlogged;
mod visibility_maps;

use std::collections::HashSet;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use bytes::Bytes;
use silt_base::{Context, Error, Key, KeyRange, Lsn, PostgresVersion, Result};

use self::contents::{Contents, Values};
pub use self::locale::IcuLocale;
pub use self::omission::Omission;
use self::placeholders::Originals;
pub use self::prepared::{CopyOptions, PreparedCopy};
pub use self::roles::{ADMIN_ROLE, APP_ROLE, IMPORTED_ADMIN_ROLE};
pub use self::sanitizer::{
    CLOSE_DATABASES, Change, OPEN_DATABASES, Sanitizer, Subject, SuperuserAccess,
};
pub use self::settings::{
    ANSWER_SETTINGS, is_custom_setting, is_essential_setting, names_read_by, omission_of_settings,
};
pub use self::source::{Progress, Source};
use self::staging::StagingDirectory;
use self::stash::Notes;
pub use self::stash::Stash;
use self::tree::Tree;
use crate::directory::prepare_unlogged_page;
use crate::page::{PAGE_BYTES, Page};
use crate::{Fork, PageId, RelationFile};

/// The database of a new tenant.
pub const APP_DATABASE: &str = "app";

/// The keys and values of a data directory, in key order. Reading it blocks.
///
/// It holds the names of all files in memory, and one page.
pub struct DirectoryImage {
    position: Lsn,
    bytes: u64,
    has_checksums: bool,
    tree: Arc<Tree>,
    /// See [`Contents::saved`].
    saved: Arc<HashSet<RelationFile>>,
    sources: std::vec::IntoIter<(Key, Values)>,
    reading: Option<OpenFile>,
    /// Keeps a directory of our own making until it has been read.
    staging: Option<Arc<StagingDirectory>>,
}

/// What an image has next.
pub enum ImagePart {
    Value(Key, Bytes),
    /// The values that the batch of this number has for these keys, in the import's [`Stash`].
    Stashed(u32, KeyRange),
}

struct OpenFile {
    file: File,
    path: String,
    /// It is the source's own, so nothing has checked its pages, and it may change.
    is_original: bool,
    notes: Notes,
    first: Key,
    pages: std::ops::Range<u32>,
}

impl DirectoryImage {
    /// Reads a directory that Postgres has shut down cleanly, as it is.
    pub fn open(directory: &Path) -> Result<Self> {
        Self::with_originals(directory, &Originals::default())
    }

    fn with_originals(directory: &Path, originals: &Originals) -> Result<Self> {
        let doing = format!("reading the data directory {}", directory.display());
        let tree = Arc::new(Tree::open(directory, originals).context(&doing)?);
        let contents = Contents::survey(&tree).context(&doing)?;
        Ok(Self {
            position: contents.position,
            has_checksums: contents.has_checksums,
            bytes: contents.sources.iter().map(|(_, source)| source.length()).sum(),
            sources: contents.sources.into_iter(),
            saved: Arc::new(contents.saved),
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
            has_checksums: self.has_checksums,
            bytes: sources.iter().map(|(_, source)| source.length()).sum(),
            sources: sources.into_iter(),
            tree: self.tree.clone(),
            saved: self.saved.clone(),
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

    /// The way to read an image that has stashed pages. Iterating fails at the first of those.
    pub fn next_part(&mut self) -> Result<Option<ImagePart>> {
        loop {
            if let Some(OpenFile { file, path, is_original, notes, first, pages }) =
                &mut self.reading
                && let Some(index) = pages.next()
            {
                let key = Key { block: first.block + index, ..*first };
                if let Some((batch, end)) = notes.run_from(index, pages.end) {
                    pages.start = end;
                    let last = Key { block: first.block + end - 1, ..key };
                    return Ok(Some(ImagePart::Stashed(batch, key..=last)));
                }
                let mut page = vec![0; PAGE_BYTES];
                file.read_exact_at(&mut page, u64::from(index) * PAGE_BYTES as u64)?;
                if *is_original && self.has_checksums {
                    checksums::check_page(&page, key.block).context(&path)?;
                }
                if (key.kind, key.block) == (Key::STRIPED, 0) {
                    metapages::cover_contents(&mut page);
                }
                if (key.kind, key.part) == (Key::STRIPED, Fork::Main as u8) {
                    brin_summaries::drop_orphans(&self.tree, path, key.block, &mut page)?;
                }
                if key.kind == Key::STRIPED
                    && let id = PageId::of_key(key)?
                    && self.saved.contains(&id.relation)
                {
                    let mut unlogged = Page::from_bytes(&page)?;
                    prepare_unlogged_page(id, &mut unlogged);
                    page.copy_from_slice(unlogged.bytes());
                }
                return Ok(Some(ImagePart::Value(key, page.into())));
            }
            if let Some(OpenFile { path, is_original: true, .. }) = self.reading.take() {
                // If it is still unchanged, what was read belongs with the copy.
                self.tree.file(&path)?;
            }
            match self.sources.next() {
                None => return Ok(None),
                Some((key, Values::One(value))) => return Ok(Some(ImagePart::Value(key, value))),
                Some((first, Values::File { path, pages })) => {
                    let file = self.tree.file(&path)?;
                    let is_original = self.tree.originals.contains(&path);
                    let notes = self.tree.originals.notes(&path)?;
                    self.reading = Some(OpenFile { file, path, is_original, notes, first, pages });
                }
            }
        }
    }
}

impl Iterator for DirectoryImage {
    type Item = Result<(Key, Bytes)>;

    fn next(&mut self) -> Option<Self::Item> {
        Some(self.next_part().transpose()?.and_then(|part| match part {
            ImagePart::Value(key, value) => Ok((key, value)),
            ImagePart::Stashed(..) => Err(Error::internal("the image has pages in a stash")),
        }))
    }
}

/// Runs `work`, which waits for a disk, on several items at once, until it fails on one.
fn side_by_side<T: Sync>(items: &[T], work: impl Fn(&T) -> Result<()> + Sync) -> Result<()> {
    side_by_side_on(16, items, work)
}

fn side_by_side_on<T: Sync>(
    threads: usize,
    items: &[T],
    work: impl Fn(&T) -> Result<()> + Sync,
) -> Result<()> {
    let next = AtomicUsize::new(0);
    let take = || items.get(next.fetch_add(1, Ordering::Relaxed));
    let run = || {
        let outcome = std::iter::from_fn(take).try_for_each(&work);
        outcome.inspect_err(|_| next.store(items.len(), Ordering::Relaxed))
    };
    std::thread::scope(|scope| {
        let threads = Vec::from_iter((0..threads).map(|_| scope.spawn(run)));
        threads.into_iter().try_for_each(|thread| thread.join().expect("the work does not panic"))
    })
}
