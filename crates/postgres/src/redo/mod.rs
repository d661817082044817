//! Replay of the records that change relation pages, in two steps.
//!
//! At ingest, a [`Translator`] turns a record into one *delta* for each page that it changes: a
//! short list of edits, which say all that replay needs to know of the record and its other pages.
//! At a read, [`replay`] applies a chain of deltas to one page.
//!
//! So a record is parsed once, a malformed one is refused before it is stored, and replay never
//! needs a second page. Each access method has a module that translates its records. Those whose
//! edits depend on what the page holds also define edits of their own.

pub(crate) mod brin;
pub(crate) mod btree;
mod delta;
mod edit;
mod generic;
pub(crate) mod gin;
pub(crate) mod gist;
pub(crate) mod hash;
pub(crate) mod heap;
mod index_tuple;
pub(crate) mod sequence;
mod slots;
mod spgist;
#[cfg(test)]
mod tests;
mod translation;
pub mod visibility;

use bytes::Bytes;
use silt_base::{Error, Key, Lsn, Result, Value};

pub use self::btree::{BtreeLeaf, BtreeStep, LeafEntry};
use self::delta::Deltas;
use self::edit::Edit;
pub use self::heap::restore_hints;
use self::translation::Translation;
use crate::PageId;
use crate::legacy::pruned_copies;
use crate::page::Page;
use crate::wal::operation::xlog;
use crate::wal::record::{Manager, Record};

/// Turns records into deltas. It keeps only buffers from one record to the next.
#[derive(Default)]
pub struct Translator {
    deltas: Deltas,
    decompressed: Vec<u8>,
}

impl Translator {
    /// What `record` does to relation pages: one value for each page. Values are made as the
    /// iterator is consumed, so merely checking a record costs no allocation for them.
    pub fn translate<'a>(
        &'a mut self,
        record: &Record,
    ) -> Result<impl Iterator<Item = (PageId, Value)> + use<'a>> {
        self.deltas.clear();
        let mut translation = Translation::new(record, &mut self.deltas, &mut self.decompressed);
        dispatch(&mut translation).and_then(|()| translation.finish()).map_err(|error| {
            let Record { manager, operation, .. } = record;
            error.context(format_args!("a {manager:?} record of type {operation:#04x}"))
        })?;
        Ok(self.deltas.values())
    }
}

fn dispatch(translation: &mut Translation) -> Result<()> {
    let record = translation.record;
    match (record.manager, record.operation) {
        (Manager::Heap, _) => heap::translate_heap(translation),
        (Manager::Heap2, _) => heap::translate_heap2(translation),
        (Manager::Btree, _) => btree::translate(translation),
        (Manager::Hash, _) => hash::translate(translation),
        (Manager::Gin, _) => gin::translate(translation),
        (Manager::Gist, _) => gist::translate(translation),
        (Manager::SpGist, _) => spgist::translate(translation),
        (Manager::Brin, _) => brin::translate(translation),
        (Manager::Sequence, _) => sequence::translate(translation),
        (Manager::Generic, _) => generic::translate(translation),
        (Manager::Xlog, xlog::IMAGE) => {
            record.blocks.iter().try_for_each(|block| translation.require_image(block.id))
        }
        // These have no image if full-page writes are off, and then change nothing.
        (Manager::Xlog, xlog::HINT_IMAGE) => Ok(()),
        _ if record.blocks.is_empty() => Ok(()),
        _ => Err(Error::damaged("it names a page, and its type changes none")),
    }
}

fn unknown_type() -> Result<()> {
    Err(Error::damaged("there is no such type"))
}

/// Applies `deltas`, oldest first, to a page. An absent page is all zeros.
pub fn replay(base: Option<&[u8]>, deltas: &[(Lsn, Bytes)]) -> Result<Bytes> {
    // Built where it will stay: moving a page costs as much as several records.
    let mut page = Box::new(Page::ZEROED);
    if let Some(base) = base {
        page.copy_from(base)?;
    }
    for (position, delta) in deltas {
        apply(&mut page, *position, delta)?;
    }
    Ok(Bytes::from_owner(Replayed(page)))
}

/// [`replay`] for the stored page at `key`, which may be [one that an earlier release
/// copied](pruned_copies).
pub fn replay_stored(key: Key, base: Option<&[u8]>, deltas: &[(Lsn, Bytes)]) -> Result<Bytes> {
    replay(base, deltas).or_else(|error| {
        // A copy begins with an image.
        let copy = base.and_then(|base| replay_pruned_copy(key, base, deltas).ok());
        copy.ok_or(error)
    })
}

fn replay_pruned_copy(key: Key, base: &[u8], deltas: &[(Lsn, Bytes)]) -> Result<Bytes> {
    let mut page = Box::new(Page::from_bytes(base)?);
    for (position, delta) in deltas {
        delta::for_each_edit(delta, |edit| {
            if let Edit::Heap(edit) = &edit
                && let Some(count) = pruned_copies::slots_before(key, edit)
            {
                page.pad_slots(count)?;
            }
            edit.apply(&mut page, *position)
        })?;
    }
    Ok(Bytes::from_owner(Replayed(page)))
}

struct Replayed(Box<Page>);

impl AsRef<[u8]> for Replayed {
    fn as_ref(&self) -> &[u8] {
        self.0.bytes()
    }
}

/// Applies the delta of the record that ends at `position`. If it fails, discard the page.
pub fn apply(page: &mut Page, position: Lsn, delta: &[u8]) -> Result<()> {
    delta::for_each_edit(delta, |edit| edit.apply(page, position))
        .map_err(|error| error.context(format_args!("replaying the record at {position}")))
}
