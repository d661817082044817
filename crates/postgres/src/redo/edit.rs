//! The operations on one page that all records come down to.

use serde::{Deserialize, Serialize};
use silt_base::{Error, Lsn, Result};

use super::btree::BtreeEdit;
use super::gin::GinEdit;
use super::hash::HashEdit;
use super::heap::HeapEdit;
use super::slots::Slots;
use super::spgist::SpGistEdit;
use super::visibility::VisibilityEdit;
use crate::page::{PAGE_BYTES, Page, Scalar, header, write_within};

/// One step of a delta.
///
/// This type and those inside it are a stored format: add variants only at the end, and change
/// nothing else without a new format number.
#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Edit<'a> {
    /// Makes the page an empty one.
    Initialize {
        special_bytes: u8,
    },
    /// Makes the page these two ends, with zeros between them.
    Restore {
        #[serde(with = "serde_bytes")]
        start: &'a [u8],
        #[serde(with = "serde_bytes")]
        end: &'a [u8],
    },
    /// Sets the page's position to the record's. The page must exist by then.
    SetPageLsn,
    /// Writes the record's position somewhere else.
    StampAt {
        at: u16,
    },
    Write {
        at: u16,
        #[serde(with = "serde_bytes")]
        bytes: &'a [u8],
    },
    SetFlags {
        at: u16,
        flags: u16,
    },
    ClearFlags {
        at: u16,
        flags: u16,
    },
    ZeroFreeSpace,
    AppendItem(#[serde(with = "serde_bytes")] &'a [u8]),
    InsertItem(u16, #[serde(with = "serde_bytes")] &'a [u8]),
    ReplaceItem(u16, #[serde(with = "serde_bytes")] &'a [u8]),
    /// Adds an item without renumbering any other.
    FillSlot(u16, #[serde(with = "serde_bytes")] &'a [u8]),
    /// Removes an item without renumbering any other.
    VacateSlot(u16),
    RemoveItem(u16),
    RemoveItems(#[serde(borrow)] Slots<'a>),
    WriteInItem {
        slot: u16,
        at: u16,
        #[serde(with = "serde_bytes")]
        bytes: &'a [u8],
    },
    Heap(#[serde(borrow)] HeapEdit<'a>),
    Visibility(VisibilityEdit),
    Btree(#[serde(borrow)] BtreeEdit<'a>),
    Gin(#[serde(borrow)] GinEdit<'a>),
    Hash(HashEdit),
    SpGist(#[serde(borrow)] SpGistEdit<'a>),
}

macro_rules! edits_of_access_methods {
    ($($variant:ident($edit:ty)),*) => {$(
        impl<'a> From<$edit> for Edit<'a> {
            fn from(edit: $edit) -> Self {
                Self::$variant(edit)
            }
        }
    )*};
}

edits_of_access_methods!(
    Heap(HeapEdit<'a>),
    Visibility(VisibilityEdit),
    Btree(BtreeEdit<'a>),
    Gin(GinEdit<'a>),
    Hash(HashEdit),
    SpGist(SpGistEdit<'a>)
);

impl Edit<'_> {
    pub fn replaces_page(&self) -> bool {
        matches!(self, Self::Initialize { .. } | Self::Restore { .. })
    }

    pub fn apply(self, page: &mut Page, position: Lsn) -> Result<()> {
        match self {
            Self::Initialize { special_bytes } => *page = Page::empty(special_bytes),
            Self::Restore { start, end } => restore(page, start, end, position)?,
            Self::SetPageLsn if page.is_new() => return Err(Error::damaged("the page is absent")),
            Self::SetPageLsn => page.set(header::LSN, position),
            Self::StampAt { at } => position.store(scalar_at::<Lsn>(page, at)?),
            Self::Write { at, bytes } => page.write(at.into(), bytes)?,
            Self::SetFlags { at, flags } => update_flags(page, at, |old| old | flags)?,
            Self::ClearFlags { at, flags } => update_flags(page, at, |old| old & !flags)?,
            Self::ZeroFreeSpace => page.zero_free_space()?,
            Self::AppendItem(item) => page.append_item(item)?,
            Self::InsertItem(slot, item) => page.insert_item(slot, item)?,
            Self::ReplaceItem(slot, item) => page.replace_item(slot, item)?,
            Self::FillSlot(slot, item) => {
                let range = page.claim_slot(slot, item.len())?;
                page.write(range.start, item)?;
            }
            Self::VacateSlot(slot) => page.vacate_slot(slot)?,
            Self::RemoveItem(slot) => page.remove_item(slot)?,
            Self::RemoveItems(slots) => page.remove_items(slots.iter())?,
            Self::WriteInItem { slot, at, bytes } => {
                write_within(page.item_mut(slot)?, at.into(), bytes)?;
            }
            Self::Heap(edit) => edit.apply(page)?,
            Self::Visibility(edit) => edit.apply(page, position)?,
            Self::Btree(edit) => edit.apply(page)?,
            Self::Gin(edit) => edit.apply(page)?,
            Self::Hash(edit) => edit.apply(page)?,
            Self::SpGist(edit) => edit.apply(page)?,
        }
        Ok(())
    }
}

fn restore(page: &mut Page, start: &[u8], end: &[u8], position: Lsn) -> Result<()> {
    *page = Page::ZEROED;
    page.write(0, start)?;
    page.write(PAGE_BYTES.saturating_sub(end.len()), end)?;
    // Postgres accepts a page without a header only if it is all zeros.
    if !page.is_new() {
        page.set(header::LSN, position);
    }
    Ok(())
}

fn update_flags(page: &mut Page, at: u16, change: impl FnOnce(u16) -> u16) -> Result<()> {
    let bytes = scalar_at::<u16>(page, at)?;
    change(u16::load(bytes)).store(bytes);
    Ok(())
}

fn scalar_at<T: Scalar>(page: &mut Page, at: u16) -> Result<&mut [u8]> {
    let bytes = page.bytes_mut().get_mut(usize::from(at)..usize::from(at) + T::BYTES);
    bytes.ok_or_else(|| Error::damaged("a field lies past the end of the page"))
}
