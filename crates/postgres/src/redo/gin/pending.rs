//! The records of the pending list, and of the metapage, which knows its two ends.

use silt_base::{Error, Result};

use super::edit::GinEdit;
use super::layout;
use crate::page::{HEADER_BYTES, NO_BLOCK};
use crate::redo::index_tuple;
use crate::redo::translation::Translation;

const META_BYTES: usize = 56;

/// Block 1 is the list's last page, if that gains a row or a successor.
pub fn update_meta(translation: &mut Translation) -> Result<()> {
    let mut main = translation.main();
    main.relation_file()?;
    build_meta(translation, main.skip(4)?.take(META_BYTES)?)?;
    let (old_tail, successor, tuple_count) = (main.u32()?, main.u32()?, main.u32()?);
    if tuple_count > 0 {
        translation.edit(1, |delta, data| {
            index_tuple::append_all(delta, data)?;
            delta.push(GinEdit::CountPendingRow)
        })?;
    } else if old_tail != NO_BLOCK {
        translation.edit(1, |delta, _| delta.set(layout::RIGHT, successor))?;
    }
    Ok(())
}

/// The new pages of one row are logged one by one, and only the last has no successor.
pub fn add_page(translation: &mut Translation) -> Result<()> {
    let successor = translation.main().u32()?;
    translation.edit(0, |delta, data| {
        layout::initialize(delta, layout::PENDING)?;
        if successor == NO_BLOCK {
            delta.set_flags(layout::FLAGS, layout::ENDS_ROW)?;
            delta.push(GinEdit::CountPendingRow)?;
        } else {
            delta.set(layout::RIGHT, successor)?;
        }
        index_tuple::append_all(delta, data)
    })
}

pub fn drop_pages(translation: &mut Translation) -> Result<()> {
    let mut main = translation.main();
    build_meta(translation, main.take(META_BYTES)?)?;
    let count = u8::try_from(main.u32()?).map_err(|_| Error::damaged("it drops too many pages"))?;
    (1..=count).try_for_each(|id| {
        translation.edit(id, |delta, _| layout::initialize(delta, layout::DELETED))
    })
}

fn build_meta(translation: &mut Translation, contents: &[u8]) -> Result<()> {
    translation.edit(0, |delta, _| {
        layout::initialize(delta, layout::META)?;
        delta.write(HEADER_BYTES, contents)?;
        delta.end_contents_at(HEADER_BYTES + META_BYTES)
    })
}
