//! The edits of a B-tree's page that depend on the tuples that it holds.

use serde::{Deserialize, Serialize};
use silt_base::{Error, Result};

use super::layout::first_data_slot;
use super::posting::{self, Builder, Parts};
use crate::page::{Page, Scalar, Tid};
use crate::redo::index_tuple::TID;
use crate::redo::slots::Slots;

#[derive(Debug, Serialize, Deserialize)]
pub enum BtreeEdit<'a> {
    InsertInPosting(#[serde(borrow)] NewTuple<'a>),
    /// Keeps what goes left in a split, under a new upper bound.
    KeepLeft {
        first_right: u16,
        #[serde(with = "serde_bytes")]
        high_key: &'a [u8],
        /// The tuple that caused the split, if it stays here or changes a posting list.
        #[serde(borrow)]
        new: Option<NewTuple<'a>>,
        new_stays: bool,
    },
    /// Merges runs of equal keys, each given as its first slot and its length.
    Deduplicate(#[serde(borrow)] Slots<'a>),
    /// Removes rows from a posting list by their indexes, which ascend.
    RemoveRows(u16, #[serde(borrow)] Slots<'a>),
    /// Hands the key range of the child at this slot to the next child.
    RemoveChild(u16),
}

#[derive(Debug, Serialize, Deserialize)]
pub struct NewTuple<'a> {
    pub slot: u16,
    /// If not zero, the row belongs at this index of the posting list before `slot`. It goes
    /// there, and the tuple takes the list's last row.
    pub posting_index: u16,
    #[serde(with = "serde_bytes")]
    pub bytes: &'a [u8],
}

impl NewTuple<'_> {
    /// Returns the row that the tuple ends up with.
    fn trade_rows(&self, page: &mut Page) -> Result<Tid> {
        let row = TID.read(self.bytes)?;
        if self.posting_index == 0 {
            return Ok(row);
        }
        posting::displace(page.item_mut(self.slot.wrapping_sub(1))?, self.posting_index, row)
    }

    fn insert(&self, page: &mut Page, slot: u16, row: Tid) -> Result<()> {
        page.insert_item(slot, self.bytes)?;
        TID.write(page.item_mut(slot)?, row)
    }
}

impl BtreeEdit<'_> {
    pub fn apply(self, page: &mut Page) -> Result<()> {
        match self {
            Self::InsertInPosting(new) => {
                let row = new.trade_rows(page)?;
                new.insert(page, new.slot, row)
            }
            Self::KeepLeft { first_right, high_key, new, new_stays } => {
                let row = new.as_ref().map(|new| new.trade_rows(page)).transpose()?;
                keep_left(page, first_right, high_key, new.zip(row).filter(|_| new_stays))
            }
            Self::Deduplicate(runs) => deduplicate(page, runs),
            Self::RemoveRows(slot, indexes) => remove_rows(page, slot, indexes),
            Self::RemoveChild(slot) => {
                let next_slot = slot.wrapping_add(1);
                let block = TID.read(page.item(next_slot)?)?.block;
                TID.update(page.item_mut(slot)?, |tid| Tid { block, ..tid })?;
                page.remove_item(next_slot)
            }
        }
    }
}

fn keep_left(
    page: &mut Page,
    first_right: u16,
    high_key: &[u8],
    mut new: Option<(NewTuple, Tid)>,
) -> Result<()> {
    let mut left = page.without_items()?;
    left.append_item(high_key)?;
    for slot in first_data_slot(page)..=first_right {
        if let Some((new, row)) = new.take_if(|(new, _)| new.slot == slot) {
            let last = left.slot_count()?;
            new.insert(&mut left, last + 1, row)?;
        }
        if slot < first_right {
            left.append_item(page.item(slot)?)?;
        }
    }
    if new.is_some() {
        return Err(Error::damaged("a split's new tuple is not on the side that it claims"));
    }
    *page = left;
    Ok(())
}

fn deduplicate(page: &mut Page, runs: Slots) -> Result<()> {
    let mut merged = page.without_items()?;
    let mut builder = Builder::default();
    let mut runs = runs.pairs().peekable();
    let mut slots = 1..=page.slot_count()?;
    while let Some(slot) = slots.next() {
        let first = page.item(slot)?;
        let Some((_, length)) = runs.next_if(|(start, _)| *start == slot) else {
            merged.append_item(first)?;
            continue;
        };
        builder.start(&first[Parts::of(first)?.key])?;
        let others = slots.by_ref().take(usize::from(length).saturating_sub(1));
        for member in std::iter::once(slot).chain(others) {
            let tuple = page.item(member)?;
            builder.extend(&tuple[Parts::of(tuple)?.rows])?;
        }
        merged.append_item(builder.finish()?)?;
    }
    if runs.next().is_some() {
        return Err(Error::damaged("a run of duplicates is absent or out of order"));
    }
    *page = merged;
    Ok(())
}

fn remove_rows(page: &mut Page, slot: u16, indexes: Slots) -> Result<()> {
    let tuple = page.item(slot)?;
    let Parts { key, rows } = Parts::of(tuple)?;
    let mut builder = Builder::default();
    builder.start(&tuple[key])?;
    let mut indexes = indexes.iter().peekable();
    for (index, row) in (0..).zip(tuple[rows].chunks(Tid::BYTES)) {
        if indexes.next_if_eq(&index).is_none() {
            builder.extend(row)?;
        }
    }
    if indexes.next().is_some() {
        return Err(Error::damaged("a posting list lacks a row that is to go"));
    }
    page.replace_item(slot, builder.finish()?)
}
