//! SP-GiST indexes.
//!
//! Tuples point at each other by block and slot, so no tuple ever changes its slot. One that goes
//! leaves a small stand-in behind.

mod edit;
mod insertion;
mod layout;
mod vacuum;

use silt_base::Result;

pub(super) use self::edit::SpGistEdit;
use super::translation::Translation;

const ADD_LEAF: u8 = 0x10;
const MOVE_LEAVES: u8 = 0x20;
const ADD_NODE: u8 = 0x30;
const SPLIT_INNER: u8 = 0x40;
const SPLIT_LEAVES: u8 = 0x50;
const VACUUM_LEAVES: u8 = 0x60;
const VACUUM_ROOT: u8 = 0x70;
const VACUUM_REDIRECTS: u8 = 0x80;

pub(super) fn translate(translation: &mut Translation) -> Result<()> {
    match translation.record.operation {
        ADD_LEAF => insertion::add_leaf(translation),
        MOVE_LEAVES => insertion::move_leaves(translation),
        ADD_NODE => insertion::add_node(translation),
        SPLIT_INNER => insertion::split_inner(translation),
        SPLIT_LEAVES => insertion::split_leaves(translation),
        VACUUM_LEAVES => vacuum::leaves(translation),
        VACUUM_ROOT => vacuum::root(translation),
        VACUUM_REDIRECTS => vacuum::redirects(translation),
        _ => super::unknown_type(),
    }
}
