//! A sorted table in [`Page`]s, of which a look-up reads one.

use std::marker::PhantomData;

use serde::{Deserialize, Serialize};
use silt_base::{Error, Result};

use super::Extent;
use super::page::{COLUMNS, Layout, Page, Row};

/// Rows may take no bits, so this bounds what a few stored bytes can stand for.
const PAGE_ROWS_MAX: usize = 1 << 24;

/// A value that takes some columns of a row. If it has an order, its cells have the same.
pub trait Cells: Copy {
    const COUNT: usize;

    fn write(self, cells: &mut [u64]);

    fn read(cell: impl Fn(usize) -> u64) -> Self;
}

/// Where a page is stored.
#[derive(Clone, Copy)]
pub struct PagePlace {
    pub rows: u32,
    pub extent: Extent,
}

/// A look-up needs a page that is not at hand.
#[derive(Debug)]
pub struct Lacking;

/// Gives look-ups the pages of one layer.
pub trait Pages {
    fn page(&mut self, place: PagePlace) -> Result<&Page, Lacking>;
}

/// A table as the index stores it.
#[derive(Serialize, Deserialize)]
pub enum StoredTable<K> {
    /// The only page, and the number of its rows.
    Inline(u32, Vec<u8>),
    /// The pages follow the index, in this order and with no gaps.
    Paged(Vec<StoredFence<K>>),
}

#[derive(Serialize, Deserialize)]
pub struct StoredFence<K> {
    first: K,
    rows: u32,
    length: u32,
    checksum: u32,
}

/// Rows of a `K` and a `V`, numbered from zero in the order of their `K`s, which all differ.
pub struct Table<K, V> {
    inline: Option<Box<Page>>,
    /// Empty if the page is inline.
    fences: Box<[Fence<K>]>,
    values: PhantomData<V>,
}

struct Fence<K> {
    first: K,
    first_number: u32,
    place: PagePlace,
}

impl<K: Cells> StoredTable<K> {
    /// Adds pages to `pages`, whose rows take up to `page_bytes`, unless one page holds all.
    pub fn write<V: Cells>(
        rows: impl Iterator<Item = (K, V)>,
        page_bytes: usize,
        pages: &mut Vec<u8>,
    ) -> Self {
        let all = to_rows(rows);
        let (mut rest, mut fences) = (all.as_slice(), Vec::new());
        while !rest.is_empty() {
            let layout = longest_page(rest, page_bytes);
            let rows = rest.split_off(..layout.rows() as usize).expect("it was fitted to these");
            if rows.len() == all.len() {
                return Self::Inline(layout.rows(), layout.encode(rows));
            }
            let Extent { length, checksum, .. } = Extent::append(pages, &layout.encode(rows));
            let first = K::read(|column| rows[0][column]);
            fences.push(StoredFence { first, rows: layout.rows(), length, checksum });
        }
        Self::Paged(fences)
    }
}

fn to_rows<K: Cells, V: Cells>(rows: impl Iterator<Item = (K, V)>) -> Vec<Row> {
    const { assert!(K::COUNT + V::COUNT <= COLUMNS) };
    Vec::from_iter(rows.map(|(key, value)| {
        let mut row = Row::default();
        key.write(&mut row[..K::COUNT]);
        value.write(&mut row[K::COUNT..][..V::COUNT]);
        row
    }))
}

/// Takes the most rows, by doubling, that fit `page_bytes`, and at least one.
fn longest_page(rows: &[Row], page_bytes: usize) -> Layout {
    let most = rows.len().min(PAGE_ROWS_MAX);
    // So many fit whatever they hold.
    let mut layout = Layout::fit(&rows[..(page_bytes / size_of::<Row>()).clamp(1, most)]);
    while (layout.rows() as usize) < most {
        let longer = Layout::fit(&rows[..most.min(2 * layout.rows() as usize)]);
        if longer.packed_bytes() > page_bytes {
            break;
        }
        layout = longer;
    }
    layout
}

impl<K: Cells + Ord, V: Cells> Table<K, V> {
    /// Its pages begin at `offset` of the layer, which this moves to their end.
    pub fn open(stored: StoredTable<K>, offset: &mut u64) -> Result<Self> {
        let disorder = || Error::damaged("the index of its directory is out of order");
        let check = |rows| (1..=PAGE_ROWS_MAX as u32).contains(&rows).then_some(rows);
        let stored = match stored {
            StoredTable::Inline(rows, bytes) => {
                return Page::open(&bytes, check(rows).ok_or_else(disorder)?).map(Self::inline);
            }
            StoredTable::Paged(fences) if fences.is_sorted_by(|a, b| a.first < b.first) => fences,
            StoredTable::Paged(_) => return Err(disorder()),
        };
        let (mut fences, mut first_number) = (Vec::with_capacity(stored.len()), 0u32);
        for StoredFence { first, rows, length, checksum } in stored {
            let place = PagePlace { rows, extent: Extent { offset: *offset, length, checksum } };
            fences.push(Fence { first, first_number, place });
            *offset += u64::from(length);
            first_number =
                check(rows).and_then(|rows| first_number.checked_add(rows)).ok_or_else(disorder)?;
        }
        Ok(Self { inline: None, fences: fences.into(), values: PhantomData })
    }

    /// A table of one page, however large, that is stored nowhere.
    pub fn in_memory(rows: impl Iterator<Item = (K, V)>) -> Self {
        match to_rows(rows).as_slice() {
            [] => Self { inline: None, fences: Box::default(), values: PhantomData },
            rows => {
                let page = Page::open(&Layout::fit(rows).encode(rows), rows.len() as u32);
                Self::inline(page.expect("it was just encoded"))
            }
        }
    }

    fn inline(page: Page) -> Self {
        Self { inline: Some(page.into()), fences: Box::default(), values: PhantomData }
    }

    /// Gives up the inline page, which look-ups will then ask for at `extent`.
    pub fn detach(&mut self, extent: Extent) -> Option<(PagePlace, Page)> {
        let page = *self.inline.take()?;
        let place = PagePlace { rows: page.rows(), extent };
        self.fences = [Fence { first: Self::key(&page, 0), first_number: 0, place }].into();
        Some((place, page))
    }

    /// The memory that it holds apart from its own fields.
    pub fn held_bytes(&self) -> usize {
        let inline = self.inline.as_ref().map_or(0, |page| size_of::<Page>() + page.held_bytes());
        inline + size_of_val(&*self.fences)
    }

    pub fn places(&self) -> impl Iterator<Item = PagePlace> {
        self.fences.iter().map(|fence| fence.place)
    }

    pub fn len(&self) -> u32 {
        let paged = || self.fences.last().map_or(0, |last| last.first_number + last.place.rows);
        self.inline.as_ref().map_or_else(paged, |page| page.rows())
    }

    /// The last row whose `K` is at most `probe`, and its number.
    pub fn last_upto(
        &self,
        probe: K,
        pages: &mut impl Pages,
    ) -> Result<Option<(u32, K, V)>, Lacking> {
        let Some((first_number, page)) = self.page(|it| it.first <= probe, pages)? else {
            return Ok(None);
        };
        let mut cells = Row::default();
        probe.write(&mut cells[..K::COUNT]);
        let found = |row| (first_number + row, Self::key(page, row), Self::value(page, row));
        Ok(page.rows_upto(&cells[..K::COUNT]).checked_sub(1).map(found))
    }

    /// Panics unless there is such a row.
    pub fn row(&self, number: u32, pages: &mut impl Pages) -> Result<(K, V), Lacking> {
        assert!(number < self.len());
        let found = self.page(|it| it.first_number <= number, pages)?;
        let (first_number, page) = found.expect("the first page has row zero");
        Ok((Self::key(page, number - first_number), Self::value(page, number - first_number)))
    }

    /// Gives every row to `take`, and checks their order. `pages` are those of [`Self::places`].
    pub fn read_all(
        &self,
        pages: &mut impl Iterator<Item = Page>,
        mut take: impl FnMut(K, V),
    ) -> Result<()> {
        let mut last = None;
        let mut read = |page: &Page, first: K| {
            for row in 0..page.rows() {
                let key = Self::key(page, row);
                if last.replace(key) >= Some(key) || (row == 0 && key != first) {
                    return Err(Error::damaged("a page of its directory is out of order"));
                }
                take(key, Self::value(page, row));
            }
            Ok(())
        };
        self.inline.iter().try_for_each(|page| read(page, Self::key(page, 0)))?;
        self.fences.iter().zip(pages).try_for_each(|(fence, page)| read(&page, fence.first))
    }

    /// The inline page, or else the last whose fence `has_begun`, with the number of its first row.
    fn page<'a>(
        &'a self,
        has_begun: impl Fn(&Fence<K>) -> bool,
        pages: &'a mut impl Pages,
    ) -> Result<Option<(u32, &'a Page)>, Lacking> {
        match self.fences[..self.fences.partition_point(has_begun)].last() {
            Some(fence) => Ok(Some((fence.first_number, pages.page(fence.place)?))),
            None => Ok(self.inline.as_deref().map(|page| (0, page))),
        }
    }

    fn key(page: &Page, row: u32) -> K {
        K::read(|column| page.cell(row, column))
    }

    fn value(page: &Page, row: u32) -> V {
        V::read(|column| page.cell(row, K::COUNT + column))
    }
}
