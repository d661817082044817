//! Hash indexes: buckets that split one at a time, each a chain of pages. Bitmap pages say which
//! overflow pages are in use.
//!
//! Some records name a bucket's first page as block 0 only so that a standby locks it.

mod growth;
pub(crate) mod layout;
pub(crate) mod meta;
mod removal;

use silt_base::Result;

pub(super) use self::meta::HashEdit;
use super::translation::Translation;

const CREATE_META: u8 = 0x00;
const CREATE_BITMAP: u8 = 0x10;
const INSERT: u8 = 0x20;
const ADD_OVERFLOW_PAGE: u8 = 0x30;
const BEGIN_SPLIT: u8 = 0x40;
const FILL_SPLIT_PAGE: u8 = 0x50;
const END_SPLIT: u8 = 0x60;
const MOVE_TUPLES: u8 = 0x70;
const FREE_OVERFLOW_PAGE: u8 = 0x80;
const VACUUM: u8 = 0x90;
const END_SPLIT_CLEANUP: u8 = 0xA0;
const SET_TUPLE_COUNT: u8 = 0xB0;
const REMOVE_DEAD: u8 = 0xC0;

pub(super) fn translate(translation: &mut Translation) -> Result<()> {
    let mut main = translation.main();
    match translation.record.operation {
        CREATE_META => translation.edit(0, |delta, _| meta::build(delta, main)),
        CREATE_BITMAP => growth::create_bitmap(translation),
        INSERT => growth::insert(translation),
        ADD_OVERFLOW_PAGE => growth::add_overflow_page(translation),
        BEGIN_SPLIT => growth::begin_split(translation),
        FILL_SPLIT_PAGE => translation.require_image(0),
        END_SPLIT => growth::end_split(translation),
        MOVE_TUPLES => removal::move_tuples(translation),
        FREE_OVERFLOW_PAGE => removal::free_overflow_page(translation),
        VACUUM => removal::vacuum(translation),
        REMOVE_DEAD => removal::remove_dead(translation),
        END_SPLIT_CLEANUP => translation
            .edit(0, |delta, _| delta.clear_flags(layout::FLAGS, layout::NEEDS_SPLIT_CLEANUP)),
        SET_TUPLE_COUNT => translation
            .edit(0, |delta, _| delta.set(meta::TUPLE_COUNT, f64::from_bits(main.u64()?))),
        _ => super::unknown_type(),
    }
}
