//! Tables. Their records outgrew one resource manager, so there are two.

mod edit;
mod hints;
mod maintenance;
mod rows;
mod tuple;

use silt_base::Result;

pub(super) use self::edit::HeapEdit;
pub use self::hints::restore_hints;
use super::translation::Translation;

/// Set on top of the type when the record puts the first rows on a page.
const INITIALIZES_PAGE: u8 = 0x80;

const INSERT: u8 = 0x00;
const DELETE: u8 = 0x10;
const UPDATE: u8 = 0x20;
const LOGICAL_TRUNCATE: u8 = 0x30;
const HOT_UPDATE: u8 = 0x40;
const CONFIRM: u8 = 0x50;
const LOCK: u8 = 0x60;
const OVERWRITE: u8 = 0x70;

pub(super) fn translate_heap(translation: &mut Translation) -> Result<()> {
    match translation.record.operation & !INITIALIZES_PAGE {
        INSERT => rows::insert(translation),
        DELETE => rows::delete(translation),
        UPDATE | HOT_UPDATE => rows::update(translation),
        CONFIRM => rows::confirm(translation),
        LOCK => rows::lock(translation, |tid, locker| HeapEdit::Lock { tid, locker }),
        OVERWRITE => rows::overwrite(translation),
        LOGICAL_TRUNCATE => Ok(()),
        _ => super::unknown_type(),
    }
}

const LOGICAL_REWRITE: u8 = 0x00;
const PRUNE: u8 = 0x10;
const VACUUM: u8 = 0x20;
const FREEZE: u8 = 0x30;
const MARK_VISIBLE: u8 = 0x40;
const INSERT_MANY: u8 = 0x50;
const LOCK_SUCCESSOR: u8 = 0x60;
const LOGICAL_COMMAND_ID: u8 = 0x70;

pub(super) fn translate_heap2(translation: &mut Translation) -> Result<()> {
    match translation.record.operation & !INITIALIZES_PAGE {
        PRUNE => maintenance::prune(translation),
        VACUUM => maintenance::vacuum(translation),
        FREEZE => maintenance::freeze(translation),
        MARK_VISIBLE => maintenance::mark_visible(translation),
        INSERT_MANY => rows::insert_many(translation),
        LOCK_SUCCESSOR => rows::lock(translation, |tid, locker| HeapEdit::LockSuccessor {
            slot: tid.slot,
            locker,
        }),
        LOGICAL_REWRITE | LOGICAL_COMMAND_ID => Ok(()),
        _ => super::unknown_type(),
    }
}
