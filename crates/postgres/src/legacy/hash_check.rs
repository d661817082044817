//! Checks a stored hash index against its table, with no room on a disk and none of the tenant's code.
//!
//! A bit that [Silt 0.2 lost](super::unlogged_indexes) lies in the metapage or in a bitmap. Either it
//! still contradicts the buckets, or Postgres has acted on it since, which can only have lost entries.
//! So an index is sound if its structure is, and every row has an entry where a search would look.

use std::ops::Range;

use bytes::Bytes;
use silt_base::{Error, Key, Result};

use crate::page::{Field, LineState, NO_BLOCK, Page, Tid};
use crate::redo::hash::{layout, meta};
use crate::redo::heap::tuple::{self, Lifetime};
use crate::{Fork, RelationFile, state};

const ENTRY_TID: Field<Tid> = Field::at(0);
const ENTRY_HASH: Field<u32> = Field::at(8);
const PAGES_AT_ONCE: u32 = 128;
/// The index is read once for this many blocks of the table, which take 40 MiB.
const WINDOW_BLOCKS: u32 = 1 << 20;
const TUPLES_AT_ONCE: usize = 100_000;

/// A bit for each slot that a page of a table can have.
type Slots = [u8; 40];

/// Lists the tuples to which no entry of an index leads. Only Postgres can tell if they need one.
pub struct HashCheck<Read> {
    /// Gives the values of keys, all as of one moment.
    read: Read,
    index: RelationFile,
    table: RelationFile,
    unchecked: Range<u32>,
    window: Range<u32>,
    /// For each block of the window, the slots that have an entry.
    indexed: Vec<Slots>,
}

impl<Read, Values> HashCheck<Read>
where
    Read: Fn(Vec<Key>) -> Values,
    Values: Future<Output = Result<Vec<Option<Bytes>>>>,
{
    /// This and [`Self::next`] fail with `Damaged` if the index contradicts itself.
    pub async fn begin(read: Read, index: RelationFile, table: RelationFile) -> Result<Self> {
        let size = read(vec![table.size_key(Fork::Main)]).await?.pop().flatten();
        let blocks = state::decode_size(&size.unwrap_or_default())?;
        let mut check =
            Self { read, index, table, unchecked: 0..blocks, window: 0..0, indexed: Vec::new() };
        check.read_index().await.map(|()| check)
    }

    /// Some more of those tuples, or none at the end.
    pub async fn next(&mut self) -> Result<Vec<Tid>> {
        let mut found = Vec::new();
        while !self.unchecked.is_empty() && found.len() < TUPLES_AT_ONCE {
            if self.unchecked.start == self.window.end {
                self.read_index().await?;
            }
            let blocks = first_of(&(self.unchecked.start..self.window.end), PAGES_AT_ONCE);
            self.unchecked.start = blocks.end;
            let pages = self.pages(self.table, blocks.clone().collect()).await?;
            for (block, page) in blocks.zip(pages).filter(|(_, page)| !page.is_new()) {
                let indexed = &self.indexed[(block - self.window.start) as usize];
                found
                    .extend(unindexed(&page, indexed)?.into_iter().map(|slot| Tid { block, slot }));
            }
        }
        Ok(found)
    }

    /// Moves the window on, and follows the chain of every bucket.
    async fn read_index(&mut self) -> Result<()> {
        self.window = first_of(&self.unchecked, WINDOW_BLOCKS);
        self.indexed = vec![[0; _]; self.window.len()];
        let shape = self.read_shape().await?;
        let mut unread = 0..shape.meta.get(meta::LAST_BUCKET) + 1;
        let mut links = Vec::new();
        while !unread.is_empty() || !links.is_empty() {
            for bucket in unread.by_ref().take(PAGES_AT_ONCE as usize - links.len()) {
                let block = shape.block_of_bucket(bucket)?;
                links.push(Link { bucket, block, previous: None, is_being_split: false });
            }
            let blocks = links.iter().map(|it| it.block).collect();
            let pages = self.pages(self.index, blocks).await?;
            for (link, page) in std::mem::take(&mut links).into_iter().zip(&pages) {
                links.extend(self.note_entries(&shape, link, page)?);
            }
        }
        Ok(())
    }

    /// Returns the next link of the chain.
    fn note_entries(&mut self, shape: &Shape, link: Link, page: &Page) -> Result<Option<Link>> {
        let flags = page.get(layout::FLAGS);
        let is_in_place = match link.previous {
            None => flags & layout::PRIMARY != 0,
            Some(previous) => {
                flags & layout::OVERFLOW != 0
                    && page.get(layout::PREVIOUS) == previous
                    && shape.is_in_use(link.block)?
            }
        };
        require(is_in_place && page.get(layout::BUCKET) == link.bucket, "a chain")?;
        // Until a split is finished, a search of the new bucket looks in the old one too.
        let is_being_split = link.is_being_split || flags & layout::BEING_SPLIT != 0;
        for slot in 1..=page.slot_count()? {
            if page.line_pointer(slot)?.state != LineState::Normal {
                continue;
            }
            let entry = page.item(slot)?;
            let (row, hash) = (ENTRY_TID.read(entry)?, ENTRY_HASH.read(entry)?);
            if self.window.contains(&row.block)
                && (is_being_split || shape.bucket_of(hash) == link.bucket)
                && let slots = &mut self.indexed[(row.block - self.window.start) as usize]
                && let Some(byte) = slots.get_mut(usize::from(row.slot / 8))
            {
                *byte |= 1 << (row.slot % 8);
            }
        }
        let (block, previous) = (page.get(layout::NEXT), Some(link.block));
        Ok((block != NO_BLOCK).then_some(Link { block, previous, is_being_split, ..link }))
    }

    async fn read_shape(&self) -> Result<Shape> {
        let meta = Box::new(self.pages(self.index, vec![0]).await?.remove(0));
        let [last, low, high] =
            [meta::LAST_BUCKET, meta::LOW_MASK, meta::HIGH_MASK].map(|it| meta.get(it));
        let are_masks = high.checked_add(1).is_some_and(u32::is_power_of_two) && low == high >> 1;
        require(are_masks && (low..=high).contains(&last), "the masks")?;
        require(meta.get(meta::PHASE) == meta::phase_with(last + 1).0, "the phase")?;
        let block_of = |number| Ok(meta.get(meta::BITMAP_BLOCKS.element(number)?));
        let blocks = (0..meta.get(meta::BITMAP_COUNT)).map(block_of).collect::<Result<Vec<_>>>()?;
        let shape = Shape { bitmaps: self.pages(self.index, blocks.clone()).await?, meta };
        for (block, page) in blocks.into_iter().zip(&shape.bitmaps) {
            let is_bitmap = page.get(layout::FLAGS) == layout::BITMAP;
            require(is_bitmap && shape.is_in_use(block)?, "a bitmap")?;
        }
        Ok(shape)
    }

    async fn pages(&self, file: RelationFile, blocks: Vec<u32>) -> Result<Vec<Page>> {
        let keys = blocks.into_iter().map(|block| file.page(Fork::Main, block).key()).collect();
        let values = (self.read)(keys).await?;
        values
            .into_iter()
            .map(|it| it.map_or(Ok(Page::ZEROED), |it| Page::from_bytes(&it)))
            .collect()
    }
}

/// A page that a bucket's chain leads to.
#[derive(Clone, Copy)]
struct Link {
    bucket: u32,
    block: u32,
    previous: Option<u32>,
    is_being_split: bool,
}

/// The pages that say where the others are.
struct Shape {
    meta: Box<Page>,
    bitmaps: Vec<Page>,
}

impl Shape {
    fn bucket_of(&self, hash: u32) -> u32 {
        let bucket = hash & self.meta.get(meta::HIGH_MASK);
        let exists = bucket <= self.meta.get(meta::LAST_BUCKET);
        if exists { bucket } else { bucket & self.meta.get(meta::LOW_MASK) }
    }

    fn spare_pages_before(&self, phase: u32) -> Result<u32> {
        phase.checked_sub(1).map_or(Ok(0), |it| Ok(self.meta.get(meta::SPARE_PAGES.element(it)?)))
    }

    fn block_of_bucket(&self, bucket: u32) -> Result<u32> {
        Ok(self.spare_pages_before(meta::phase_with(bucket + 1).0)?.saturating_add(bucket + 1))
    }

    /// Whether `block` is a spare page, which follows the buckets of its phase, and is marked as taken.
    fn is_in_use(&self, block: u32) -> Result<bool> {
        let mut buckets = 0;
        while buckets <= self.meta.get(meta::LAST_BUCKET) {
            let phase;
            (phase, buckets) = meta::phase_with(buckets + 1);
            let spares = self.spare_pages_before(phase)?..self.spare_pages_before(phase + 1)?;
            if let Some(spare) = block.checked_sub(buckets + 1).filter(|it| spares.contains(it)) {
                let bits = 2u32.saturating_pow(self.meta.get(meta::BITMAP_BITS_LOG2).into());
                let (word, mask) = layout::locate_bit(spare % bits)?;
                let bitmap = self.bitmaps.get((spare / bits) as usize);
                return Ok(bitmap.is_some_and(|it| it.get(word) & mask != 0));
            }
        }
        Ok(false)
    }
}

/// The tuples of each chain of hot versions whose first slot is not `indexed`.
fn unindexed(page: &Page, indexed: &Slots) -> Result<Vec<u16>> {
    let (count, mut found) = (page.slot_count()?, Vec::new());
    let tuple_at = |slot| {
        let is_normal = page.line_pointer(slot).is_ok_and(|it| it.state == LineState::Normal);
        is_normal.then(|| page.item(slot)).transpose()
    };
    let has = |tuple, flag| tuple::INFOMASK2.read(tuple).map(|flags| flags & flag != 0);
    for first in 1..=count {
        if indexed.get(usize::from(first / 8)).is_some_and(|byte| byte >> (first % 8) & 1 != 0) {
            continue;
        }
        let pointer = page.line_pointer(first)?;
        let mut slot = if pointer.state == LineState::Redirect { pointer.offset } else { first };
        let mut updater = None;
        while let Some(tuple) = tuple_at(slot)?
            && let lifetime = Lifetime::of(tuple)?
            && has(tuple, tuple::HEAP_ONLY)? == (slot != first)
            && updater.is_none_or(|xid| xid == lifetime.xmin)
            && !found.contains(&slot)
        {
            found.push(slot);
            if !has(tuple, tuple::HOT_UPDATED)? {
                break;
            }
            updater = lifetime.deleting_multi.is_none().then_some(lifetime.deleter);
            slot = tuple::CTID.read(tuple)?.slot;
        }
    }
    Ok(found)
}

fn first_of(range: &Range<u32>, count: u32) -> Range<u32> {
    range.start..range.end.min(range.start.saturating_add(count))
}

fn require(holds: bool, part: &str) -> Result<()> {
    holds.then_some(()).ok_or_else(|| Error::damaged(format_args!("it has a fault in {part}")))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::key::Database;

    const BITMAP: usize = 3;

    /// Checks an empty index of two buckets and one overflow page, after `damage`.
    fn is_sound(damage: impl FnOnce(&mut [Page; 5])) -> bool {
        let kinds =
            [layout::META, layout::PRIMARY, layout::PRIMARY, layout::BITMAP, layout::OVERFLOW];
        let mut pages = kinds.map(|kind| {
            let mut page = Page::empty(16);
            page.set(layout::FLAGS, kind);
            page.set(layout::NEXT, NO_BLOCK);
            page
        });
        for (block, field, value) in [
            (0, meta::LAST_BUCKET, 1),
            (0, meta::LOW_MASK, 1),
            (0, meta::HIGH_MASK, 3),
            (0, meta::PHASE, 1),
            (0, meta::BITMAP_COUNT, 1),
            (0, meta::BITMAP_BLOCKS.element(0).unwrap(), 3),
            (0, meta::SPARE_PAGES.element(1).unwrap(), 2),
            (1, layout::NEXT, 4),
            (2, layout::BUCKET, 1),
            (4, layout::PREVIOUS, 1),
        ] {
            pages[block].set(field, value);
        }
        pages[0].set(meta::BITMAP_BITS_LOG2, 15);
        pages[BITMAP].set(layout::locate_bit(0).unwrap().0, 0b11);
        damage(&mut pages);
        let [index, table] = [1, 2].map(|it| Database::GLOBAL.relation(it));
        let value = |key: Key| match key == table.size_key(Fork::Main) {
            true => Some(Bytes::from_static(&[0; 4])),
            false => pages.get(key.block as usize).map(|it| Bytes::copy_from_slice(it.bytes())),
        };
        let read = |keys: Vec<Key>| std::future::ready(Ok(keys.into_iter().map(value).collect()));
        futures::executor::block_on(HashCheck::begin(read, index, table)).is_ok()
    }

    #[test]
    fn a_lost_bit_shows_before_it_has_cost_a_row() {
        assert!(is_sound(|_| {}));
        assert!(!is_sound(|pages| pages[BITMAP].set(layout::locate_bit(0).unwrap().0, 0b01)));
        let spares = meta::SPARE_PAGES.element(1).unwrap();
        let bitmap = meta::BITMAP_BLOCKS.element(0).unwrap();
        for field in [meta::LAST_BUCKET, meta::LOW_MASK, meta::HIGH_MASK, spares, bitmap] {
            assert!(!is_sound(|pages| pages[0].update(field, |it| it & (it - 1))), "{field:?}");
        }
        assert!(!is_sound(|pages| pages[2].set(layout::NEXT, 4)), "two chains share a page");
    }
}
