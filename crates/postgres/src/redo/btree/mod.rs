//! B-tree indexes.

mod deletion;
mod edit;
mod insertion;
pub(crate) mod layout;
mod leaf;
mod posting;
mod search;

use silt_base::Result;

pub(super) use self::edit::BtreeEdit;
pub use self::leaf::{BtreeLeaf, LeafEntry};
pub use self::search::BtreeStep;
use super::translation::Translation;
use crate::wal::operation::btree;

pub(super) fn translate(translation: &mut Translation) -> Result<()> {
    match translation.record.operation {
        btree::INSERT_LEAF => insertion::insert(translation),
        btree::INSERT_UPPER => insertion::insert_downlink(translation),
        btree::INSERT_WITH_META => {
            insertion::insert_downlink(translation)?;
            translation.edit(2, layout::build_meta)
        }
        btree::INSERT_IN_POSTING => insertion::insert_in_posting(translation),
        btree::SPLIT_NEW_ON_LEFT | btree::SPLIT_NEW_ON_RIGHT => insertion::split(translation),
        btree::NEW_ROOT => insertion::new_root(translation),
        btree::DEDUPLICATE => insertion::deduplicate(translation),
        btree::DELETE | btree::VACUUM => deletion::remove_tuples(translation),
        btree::MARK_HALF_DEAD => deletion::mark_half_dead(translation),
        btree::UNLINK => deletion::unlink(translation),
        btree::UNLINK_WITH_META => {
            deletion::unlink(translation)?;
            translation.edit(4, layout::build_meta)
        }
        btree::UPDATE_META => translation.edit(0, layout::build_meta),
        // Only a standby's queries care.
        btree::REUSE_PAGE => Ok(()),
        _ => super::unknown_type(),
    }
}
