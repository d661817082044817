//! Tables. Their records outgrew one resource manager, so there are two.

pub(super) mod edit;
mod hints;
mod maintenance;
mod rows;
pub(crate) mod tuple;

use silt_base::{PostgresVersion, Result};

pub(crate) use self::edit::HeapEdit;
pub use self::hints::restore_hints;
pub(crate) use self::maintenance::Pruning;
use super::translation::Translation;
use crate::wal::operation::{heap, heap2};

pub(super) fn translate_heap(translation: &mut Translation) -> Result<()> {
    match translation.record.operation & heap::MASK {
        heap::INSERT => rows::insert(translation),
        heap::DELETE => rows::delete(translation),
        heap::UPDATE | heap::HOT_UPDATE => rows::update(translation),
        heap::CONFIRM => rows::confirm(translation),
        heap::LOCK => rows::lock(translation, |tid, locker| HeapEdit::Lock { tid, locker }),
        heap::OVERWRITE => rows::overwrite(translation),
        heap::LOGICAL_TRUNCATE => Ok(()),
        _ => super::unknown_type(),
    }
}

pub(super) fn translate_heap2(translation: &mut Translation) -> Result<()> {
    let version = translation.record.version;
    match translation.record.operation & heap::MASK {
        heap2::PRUNE_ON_ACCESS | heap2::PRUNE_VACUUM_SCAN | heap2::PRUNE_VACUUM_CLEANUP
            if version >= PostgresVersion::V17 =>
        {
            maintenance::prune_and_freeze(translation)
        }
        heap2::FREEZE if version == PostgresVersion::V16 => {
            maintenance::freeze_by_plans(translation)
        }
        heap2::PRUNE => maintenance::prune(translation),
        heap2::VACUUM => maintenance::vacuum(translation),
        heap2::FREEZE => maintenance::freeze(translation),
        heap2::MARK_VISIBLE => maintenance::mark_visible(translation),
        heap2::INSERT_MANY => rows::insert_many(translation),
        heap2::LOCK_SUCCESSOR => rows::lock(translation, |tid, locker| HeapEdit::LockSuccessor {
            slot: tid.slot,
            locker,
        }),
        heap2::LOGICAL_REWRITE | heap2::LOGICAL_COMMAND_ID => Ok(()),
        _ => super::unknown_type(),
    }
}
