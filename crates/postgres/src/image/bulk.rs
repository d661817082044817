//! Sends the pages of large relations straight to the cluster, so that an import's copy is small.
//!
//! The copy has a sparse file of the right length in place of each such relation file. Its pages
//! are in *parts* of up to 16 MiB. Postgres then recovers the copy and changes its catalogs, and
//! whatever it will read is first brought back from the parts.
//!
//! Invariant: a file's parts cover its first pages. Among those, a page that is all zeros in the
//! copy is as its part has it, and any other is as the copy has it. So is every page beyond them.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{self, Read};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use bytes::Bytes;
use silt_base::{Context, Error, Key, MajorVersion, Result};

use super::catalog_files::may_be_bulk;
use crate::directory::path::{FILE_BLOCKS, RelationPath};
use crate::page::{self, PAGE_BYTES, header};
use crate::{Fork, Version};

const PART_PAGES: u32 = 2048;
/// Smaller files are copied, so that many of them can share a layer.
const BULK_FILE_BYTES_MIN: u64 = 8 << 20;
/// Once this much has been copied, all but tiny files are sent.
const COPIED_BYTES_ENOUGH: u64 = 1 << 30;
const TINY_FILE_BYTES: u64 = 64 << 10;

/// Where an import's parts are kept. Its calls block.
pub trait PartStore {
    /// Comes before all other calls.
    fn begin(&mut self, version: MajorVersion) -> Result<()>;

    /// Stores values in the order of their keys, perhaps later, and returns a number for the part.
    fn put(&mut self, values: Vec<(Key, Bytes)>) -> Result<usize>;

    fn get(&mut self, part: usize) -> Result<Vec<(Key, Bytes)>>;
}

/// The files of a copy, and which of their pages are elsewhere.
pub struct Bulk<'a> {
    pub version: Version,
    /// The copy's data directory.
    pub root: PathBuf,
    /// Whether to keep pages with a wrong checksum in the copy. Recovery may replace them, and the
    /// copy's checksums are verified after that.
    pub checks_pages: bool,
    store: &'a mut dyn PartStore,
    files: BTreeMap<RelationPath, SparseFile>,
    copied_bytes: u64,
}

struct SparseFile {
    path: PathBuf,
    /// A second link. It shows whether recovery has replaced the file with another of that name.
    link: PathBuf,
    /// Each is of [`PART_PAGES`], unless it ends the file.
    parts: Vec<usize>,
    /// How many pages they cover.
    pages: u32,
}

impl<'a> Bulk<'a> {
    pub fn new(version: Version, root: PathBuf, store: &'a mut dyn PartStore) -> Self {
        Self { version, root, checks_pages: false, store, files: BTreeMap::new(), copied_bytes: 0 }
    }

    /// Makes the copy's file at the relative `path` from `length` bytes of `source`. `advance`
    /// hears of each stretch that is done.
    pub fn add_file(
        &mut self,
        path: &Path,
        length: u64,
        source: &mut impl Read,
        advance: &mut impl FnMut(u64),
    ) -> Result<()> {
        let mut target = File::create_new(self.root.join(path))?;
        let Some(name) = self.as_bulk(path, length) else {
            let copied = io::copy(&mut source.take(length), &mut target)?;
            self.copied_bytes += copied;
            advance(copied);
            return if copied == length { Ok(()) } else { Err(Error::invalid("it was cut short")) };
        };
        target.set_len(length)?;
        let (first, pages) = (name.page_at(0).key(), (length / PAGE_BYTES as u64) as u32);
        let mut parts = Vec::new();
        for start in (0..pages).step_by(PART_PAGES as usize) {
            let mut bytes = vec![0; PART_PAGES.min(pages - start) as usize * PAGE_BYTES];
            source.read_exact(&mut bytes)?;
            let (bytes, mut values) = (Bytes::from(bytes), Vec::new());
            for (index, page) in (start..).zip(bytes.as_chunks().0) {
                let key = Key { block: first.block + index, ..first };
                // A relation's first page tells what kind it is, and may need mending.
                if key.block == 0 || self.checks_pages && !is_sound(page, key.block) {
                    target.write_all_at(page, offset_of(index))?;
                }
                values.push((key, bytes.slice_ref(page)));
            }
            parts.push(self.store.put(values)?);
            advance(bytes.len() as u64);
        }
        let (path, link) = (self.root.join(path), format!("link-{}", self.files.len()));
        let link = self.root.with_file_name(link);
        fs::hard_link(&path, &link)?;
        self.files.insert(name, SparseFile { path, link, parts, pages });
        Ok(())
    }

    fn as_bulk(&self, path: &Path, length: u64) -> Option<RelationPath> {
        let name = RelationPath::parse(path.to_str()?)?;
        let least = if self.copied_bytes < COPIED_BYTES_ENOUGH {
            BULK_FILE_BYTES_MIN
        } else {
            TINY_FILE_BYTES
        };
        let is_bulk = name.fork == Fork::Main
            && may_be_bulk(name.relation.number)
            && (least..=offset_of(FILE_BLOCKS)).contains(&length)
            && path.parent()? == Path::new(&name.relation.directory().path(self.version));
        is_bulk.then_some(name)
    }

    /// The files that had pages sent.
    pub fn names(&self) -> Vec<RelationPath> {
        self.files.keys().copied().collect()
    }

    /// Puts these pages of a file, counted from its start, into the copy.
    pub fn bring_back_pages(&mut self, name: RelationPath, pages: &BTreeSet<u32>) -> Result<()> {
        let Some(file) = self.files.get(&name) else { return Ok(()) };
        for number in BTreeSet::from_iter(pages.iter().map(|page| page / PART_PAGES)) {
            if let Some(&part) = file.parts.get(number as usize) {
                file.fill(self.store.get(part)?, |index| pages.contains(&index))?;
            }
        }
        Ok(())
    }

    /// Makes the copy the only home of a file's pages from `block` of its fork on.
    pub fn bring_back_from(&mut self, name: RelationPath, block: u32) -> Result<()> {
        let Some(file) = self.files.get_mut(&name) else { return Ok(()) };
        let index = block.saturating_sub(name.page_at(0).block);
        if index >= file.pages || !file.is_there() {
            return Ok(());
        }
        for part in file.parts.split_off((index / PART_PAGES) as usize) {
            file.fill(self.store.get(part)?, |_| true)?;
        }
        file.pages = index - index % PART_PAGES;
        Ok(())
    }

    /// For each file that is still there, by its first key: how many pages its parts cover, and those.
    pub fn into_parts(self) -> BTreeMap<Key, (u32, Vec<usize>)> {
        let kept = self.files.into_iter().filter(|(_, file)| file.is_there());
        kept.map(|(name, file)| (name.page_at(0).key(), (file.pages, file.parts))).collect()
    }
}

impl SparseFile {
    fn is_there(&self) -> bool {
        let inode = |path| fs::metadata(path).ok().map(|metadata| metadata.ino());
        inode(&self.path).is_some_and(|it| Some(it) == inode(&self.link))
    }

    /// Leaves alone the pages that the copy has already.
    fn fill(&self, part: Vec<(Key, Bytes)>, is_wanted: impl Fn(u32) -> bool) -> Result<()> {
        let file = File::options().read(true).write(true).open(&self.path);
        let (file, mut present) = (file.context(self.path.display())?, [0; PAGE_BYTES]);
        for (key, page) in part {
            let index = key.block % FILE_BLOCKS;
            if is_wanted(index) {
                file.read_exact_at(&mut present, offset_of(index))?;
                if present == [0; PAGE_BYTES] {
                    file.write_all_at(&page, offset_of(index))?;
                }
            }
        }
        Ok(())
    }
}

pub fn offset_of(page: u32) -> u64 {
    u64::from(page) * PAGE_BYTES as u64
}

fn is_sound(bytes: &[u8; PAGE_BYTES], block: u32) -> bool {
    page::checksum(bytes, block).is_none_or(|sum| header::CHECKSUM.read(bytes) == Ok(sum))
}
