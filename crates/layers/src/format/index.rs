//! A directory as look-ups use it: an index, and under it pages of keys and pages of blocks.
//!
//! The stored directory is the byte [`VERSION`], the rest of the index in postcard, the pages of keys,
//! and the pages of blocks. A manifest has the checksum of the index, and the index has those of the
//! pages. Keys and blocks are apart because ingest needs only keys, and those of an image take no bits.

use silt_base::{Error, Key, Lsn, Result};

use super::directory::{BlockStart, Directory, Links};
use super::page::Page;
use super::table::{Cells, Lacking, PagePlace, Pages, StoredTable, Table};
use super::{Extent, compress, decompress, deserialize_all, legacy, serialize, take, too_new};
use crate::erasures::{Erasure, Erasures};
use crate::version::Tag;

/// It covers the layer's blocks too. [`legacy`] has the versions before.
const VERSION: u8 = 3;

/// A block's [`BlockStart::key_number`] and [`BlockStart::resumes_at`].
type BlockOrder = (u32, Lsn);

/// The keys, the blocks, and the sorted erasures in postcard and LZ4.
type StoredIndex = (StoredTable<Key>, StoredTable<BlockOrder>, Vec<u8>);

pub struct Index {
    keys: Table<Key, Links>,
    blocks: Table<BlockOrder, Extent>,
    pub erasures: Erasures,
}

/// A key of a layer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Listed {
    pub number: u32,
    pub links: Links,
}

/// The blocks that may hold a key's versions at or before an LSN, newest first.
pub struct BlocksOf<'a> {
    blocks: &'a Table<BlockOrder, Extent>,
    key_number: u32,
    at: Lsn,
    /// How many blocks are still to be considered, once the first was found.
    left: Option<u32>,
}

impl Index {
    /// The stored directory, and the length of its index.
    pub(super) fn encode(directory: &Directory, page_bytes: usize) -> (Vec<u8>, usize) {
        let mut pages = Vec::new();
        let stored: StoredIndex = (
            StoredTable::write(directory.keys(), page_bytes, &mut pages),
            StoredTable::write(block_rows(directory), page_bytes, &mut pages),
            compress(&serialize(&directory.erasures.sorted())),
        );
        let bytes = [[VERSION].as_slice(), &serialize(&stored), &pages].concat();
        let index_bytes = bytes.len() - pages.len();
        (bytes, index_bytes)
    }

    /// Opens an index, which begins at `offset` of its layer.
    pub fn open(mut bytes: &[u8], offset: u64) -> Result<Self> {
        let index = Self::take(&mut bytes, offset)?;
        bytes.is_empty().then_some(index).ok_or_else(wrong_length)
    }

    /// Opens the whole directory at `extent`, of any version.
    ///
    /// An old one has to be decoded, and is packed for look-ups. Its blocks become one page that is
    /// said to be at `extent`, so that the keys can stay in memory without them.
    pub fn open_whole(bytes: &[u8], extent: Extent) -> Result<(Self, Vec<(PagePlace, Page)>)> {
        if !legacy::is_legacy(bytes) {
            return Self::open_paged(bytes, extent.offset);
        }
        let directory = legacy::decode(bytes)?;
        let (keys, mut blocks) =
            (Table::in_memory(directory.keys()), Table::in_memory(block_rows(&directory)));
        let pages = Vec::from_iter(blocks.detach(extent));
        Ok((Self { keys, blocks, erasures: directory.erasures }, pages))
    }

    /// Decodes all of a directory that [`Self::encode`] made.
    pub(super) fn decode_whole(bytes: &[u8]) -> Result<Directory> {
        let (Self { keys, blocks, erasures }, pages) = Self::open_paged(bytes, 0)?;
        let pages = &mut pages.into_iter().map(|(_, page)| page);
        let mut directory = Directory { erasures, ..Directory::default() };
        keys.read_all(pages, |key, links| directory.push_key(key, links))?;
        blocks.read_all(pages, |(key_number, resumes_at), extent| {
            directory.blocks.push(BlockStart { key_number, resumes_at, extent });
        })?;
        Ok(directory)
    }

    fn open_paged(mut bytes: &[u8], offset: u64) -> Result<(Self, Vec<(PagePlace, Page)>)> {
        let index = Self::take(&mut bytes, offset)?;
        let open = |place: PagePlace| {
            let page = bytes.split_off(..place.extent.length as usize).ok_or_else(wrong_length)?;
            place.extent.verify(page)?;
            Ok((place, Page::open(page, place.rows)?))
        };
        let pages = index.keys.places().chain(index.blocks.places()).map(open);
        let pages = pages.collect::<Result<_>>()?;
        bytes.is_empty().then_some((index, pages)).ok_or_else(wrong_length)
    }

    fn take(bytes: &mut &[u8], offset: u64) -> Result<Self> {
        let length = bytes.len();
        match bytes.split_off_first() {
            Some(&VERSION) => {}
            Some(&version) => return Err(too_new(version, VERSION)),
            None => return Err(wrong_length()),
        }
        let (keys, blocks, erasures): StoredIndex = take(bytes)?;
        let offset = &mut (offset + (length - bytes.len()) as u64);
        let erasures: Vec<Erasure> = deserialize_all(&decompress(&erasures)?)?;
        let (keys, blocks) = (Table::open(keys, offset)?, Table::open(blocks, offset)?);
        Ok(Self { keys, blocks, erasures: erasures.into() })
    }

    pub fn weight(&self) -> usize {
        let tables = self.keys.held_bytes() + self.blocks.held_bytes();
        size_of::<Self>() + tables + self.erasures.weight()
    }

    pub fn find(&self, key: Key, pages: &mut impl Pages) -> Result<Option<Listed>, Lacking> {
        let found = self.keys.last_upto(key, pages)?.filter(|(_, found, _)| *found == key);
        Ok(found.map(|(number, _, links)| Listed { number, links }))
    }

    /// Gives `take` the keys from `first` on in order, until it returns false.
    pub fn keys_from(
        &self,
        first: Key,
        pages: &mut impl Pages,
        mut take: impl FnMut(Key) -> bool,
    ) -> Result<(), Lacking> {
        let before = self.keys.last_upto(first, pages)?;
        let start = before.map_or(0, |(number, key, _)| number + u32::from(key < first));
        for number in start..self.keys.len() {
            if !take(self.keys.row(number, pages)?.0) {
                break;
            }
        }
        Ok(())
    }

    pub fn blocks_of(&self, key_number: u32, at: Lsn) -> BlocksOf<'_> {
        BlocksOf { blocks: &self.blocks, key_number, at, left: None }
    }
}

impl BlocksOf<'_> {
    /// The next block's number and extent.
    pub fn next(&mut self, pages: &mut impl Pages) -> Result<Option<(usize, Extent)>, Lacking> {
        let found = match self.left {
            None => self.blocks.last_upto((self.key_number, self.at), pages)?,
            Some(0) => None,
            Some(left) => {
                let (start, extent) = self.blocks.row(left - 1, pages)?;
                Some((left - 1, start, extent))
            }
        };
        let continues_key = |start| start > (self.key_number, Lsn::ZERO);
        self.left = Some(found.filter(|it| continues_key(it.1)).map_or(0, |it| it.0));
        Ok(found.map(|(number, _, extent)| (number as usize, extent)))
    }
}

fn block_rows(directory: &Directory) -> impl Iterator<Item = (BlockOrder, Extent)> {
    directory.blocks.iter().map(|it| ((it.key_number, it.resumes_at), it.extent))
}

fn wrong_length() -> Error {
    Error::damaged("its directory is not as long as the index says")
}

impl Cells for Key {
    const COUNT: usize = 5;

    fn write(self, cells: &mut [u64]) {
        let Self { kind, space, object, part, block } = self;
        cells.copy_from_slice(&[kind.into(), space, object.into(), part.into(), block.into()]);
    }

    fn read(cell: impl Fn(usize) -> u64) -> Self {
        let (kind, space, object) = (cell(0) as u8, cell(1), cell(2) as u32);
        Self { kind, space, object, part: cell(3) as u8, block: cell(4) as u32 }
    }
}

/// Zero stands for `None`, so a depth is stored as one more than it is. The lowest bit of its
/// cell is `has_only_deltas`.
impl Cells for Links {
    const COUNT: usize = 3;

    fn write(self, cells: &mut [u64]) {
        let follows = self.follows.map_or(0, Tag::to_bits);
        let depth = self.depth.map_or(0, |depth| u64::from(depth) + 1) << 1
            | u64::from(self.has_only_deltas);
        cells.copy_from_slice(&[follows.into(), self.last.to_bits().into(), depth]);
    }

    fn read(cell: impl Fn(usize) -> u64) -> Self {
        Self {
            follows: (cell(0) != 0).then(|| Tag::from_bits(cell(0) as u16)),
            last: Tag::from_bits(cell(1) as u16),
            depth: (cell(2) >> 1).checked_sub(1).map(|depth| depth as u8),
            has_only_deltas: cell(2) & 1 == 1,
        }
    }
}

impl Cells for BlockOrder {
    const COUNT: usize = 2;

    fn write(self, cells: &mut [u64]) {
        cells.copy_from_slice(&[self.0.into(), self.1.0]);
    }

    fn read(cell: impl Fn(usize) -> u64) -> Self {
        (cell(0) as u32, Lsn(cell(1)))
    }
}

impl Cells for Extent {
    const COUNT: usize = 3;

    fn write(self, cells: &mut [u64]) {
        cells.copy_from_slice(&[self.offset, self.length.into(), self.checksum.into()]);
    }

    fn read(cell: impl Fn(usize) -> u64) -> Self {
        Self { offset: cell(0), length: cell(1) as u32, checksum: cell(2) as u32 }
    }
}

#[cfg(test)]
mod tests;
