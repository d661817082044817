//! GIN indexes: a tree of keys, a *posting tree* of rows for each common key, and a *pending list*
//! of entries that have not been sorted in yet.

mod edit;
pub(crate) mod layout;
mod pending;
mod segment;
mod tree;

use silt_base::Result;

pub(super) use self::edit::GinEdit;
use super::translation::Translation;

const CREATE_POSTING_TREE: u8 = 0x10;
const INSERT: u8 = 0x20;
const SPLIT: u8 = 0x30;
const VACUUM_KEYS: u8 = 0x40;
const DELETE_PAGE: u8 = 0x50;
const UPDATE_META: u8 = 0x60;
const ADD_PENDING_PAGE: u8 = 0x70;
const DROP_PENDING_PAGES: u8 = 0x80;
const VACUUM_ROWS: u8 = 0x90;

pub(super) fn translate(translation: &mut Translation) -> Result<()> {
    match translation.record.operation {
        CREATE_POSTING_TREE => tree::create_posting_tree(translation),
        INSERT => tree::insert(translation),
        SPLIT => tree::split(translation),
        VACUUM_KEYS => translation.require_image(0),
        VACUUM_ROWS => translation.edit(0, tree::change_segments),
        DELETE_PAGE => tree::delete_page(translation),
        UPDATE_META => pending::update_meta(translation),
        ADD_PENDING_PAGE => pending::add_page(translation),
        DROP_PENDING_PAGES => pending::drop_pages(translation),
        _ => super::unknown_type(),
    }
}
