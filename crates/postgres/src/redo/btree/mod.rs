//! B-tree indexes.

mod deletion;
mod edit;
mod insertion;
mod layout;
mod posting;

use silt_base::Result;

pub(super) use self::edit::BtreeEdit;
use super::translation::Translation;

const INSERT_LEAF: u8 = 0x00;
const INSERT_UPPER: u8 = 0x10;
const INSERT_WITH_META: u8 = 0x20;
const SPLIT_NEW_ON_LEFT: u8 = 0x30;
const SPLIT_NEW_ON_RIGHT: u8 = 0x40;
const INSERT_IN_POSTING: u8 = 0x50;
const DEDUPLICATE: u8 = 0x60;
const DELETE: u8 = 0x70;
const UNLINK: u8 = 0x80;
const UNLINK_WITH_META: u8 = 0x90;
const NEW_ROOT: u8 = 0xA0;
const MARK_HALF_DEAD: u8 = 0xB0;
const VACUUM: u8 = 0xC0;
const REUSE_PAGE: u8 = 0xD0;
const UPDATE_META: u8 = 0xE0;

pub(super) fn translate(translation: &mut Translation) -> Result<()> {
    match translation.record.operation {
        INSERT_LEAF => insertion::insert(translation),
        INSERT_UPPER => insertion::insert_downlink(translation),
        INSERT_WITH_META => {
            insertion::insert_downlink(translation)?;
            translation.edit(2, layout::build_meta)
        }
        INSERT_IN_POSTING => insertion::insert_in_posting(translation),
        SPLIT_NEW_ON_LEFT | SPLIT_NEW_ON_RIGHT => insertion::split(translation),
        NEW_ROOT => insertion::new_root(translation),
        DEDUPLICATE => insertion::deduplicate(translation),
        DELETE | VACUUM => deletion::remove_tuples(translation),
        MARK_HALF_DEAD => deletion::mark_half_dead(translation),
        UNLINK => deletion::unlink(translation),
        UNLINK_WITH_META => {
            deletion::unlink(translation)?;
            translation.edit(4, layout::build_meta)
        }
        UPDATE_META => translation.edit(0, layout::build_meta),
        // Only a standby's queries care.
        REUSE_PAGE => Ok(()),
        _ => super::unknown_type(),
    }
}
