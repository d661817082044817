//! Hides the indexes of TOAST tables from the planner.
//!
//! A statement's scan of such an index marks the entries of deleted chunks as dead, and no WAL
//! record has that mark. After a wraparound Postgres gives a new value the OID of a marked entry,
//! and then only the mark hides the old chunks. Postgres's own reads of TOAST are not planned, and
//! mark no entry whose chunk is still there.

use std::ffi::c_void;
use std::ptr::null_mut;
use std::sync::OnceLock;

use super::{function, major, variable};

type Pointer = *mut c_void;
/// `get_relation_info_hook_type`, in `plancat.h`.
type RelationHook = unsafe extern "C" fn(Pointer, u32, bool, Pointer);

static NEXT_HOOK: OnceLock<Option<RelationHook>> = OnceLock::new();

/// For the postmaster, whose children inherit the hook.
pub fn hide_indexes() {
    let hook = variable::<Option<RelationHook>>(c"get_relation_info_hook");
    // SAFETY: this is its type, and the new hook calls the old one.
    NEXT_HOOK.get_or_init(|| unsafe { hook.replace(Some(on_relation)) });
}

/// Postgres may leave it by `longjmp`, so it has nothing to drop.
unsafe extern "C" fn on_relation(planner: Pointer, id: u32, is_parent: bool, relation: Pointer) {
    const RELKIND_TOASTVALUE: u8 = b't';
    let indexes_at = match major() {
        15 => 160,
        16 => 168,
        17 | 18 => 176,
        other => unreachable!("no host starts Postgres {other}"),
    };
    // SAFETY: that is where each version has `indexlist` in `RelOptInfo`, and an empty list is null.
    // This is the function's type in `lsyscache.h`.
    unsafe {
        if let Some(next) = NEXT_HOOK.wait() {
            next(planner, id, is_parent, relation);
        }
        let indexes = relation.byte_add(indexes_at).cast::<Pointer>();
        if !indexes.read().is_null()
            && call!(c"get_rel_relkind"(id => u32) -> u8) == RELKIND_TOASTVALUE
        {
            indexes.write(null_mut());
        }
    }
}
