//! Catalog pages that a `FILE_COPY` on a compute of Silt 0.2 or earlier stored pruned, while its
//! Postgres copied them unpruned.
//!
//! Both pages have the same live rows in the same slots. But pruning drops unused slots from the
//! end, and that Postgres went on to count them: it inserted behind them, and freed them again. With
//! those slots put back as unused ones its records apply, and after its own pruning the pages agree.

use silt_base::Key;

use crate::redo::heap::HeapEdit;

/// `FirstNormalObjectId`. Only catalogs have files with lower numbers.
const FIRST_USER_FILE: u32 = 16_384;

/// How many slots the page at `key` had in Postgres before `edit`, if storage may lack some for this
/// reason alone.
///
/// Whatever a slot held that is being freed, it is not missed. A gap before a new tuple might also
/// be a lost row, so in a file that may be a table's it stays an error.
pub(crate) fn slots_before(key: Key, edit: &HeapEdit) -> Option<u16> {
    match edit {
        HeapEdit::Prune { unused, .. } => unused.iter().max(),
        HeapEdit::Insert(new) | HeapEdit::InsertLike { new, .. }
            if key.object < FIRST_USER_FILE =>
        {
            new.tid.slot.checked_sub(1)
        }
        _ => None,
    }
}
