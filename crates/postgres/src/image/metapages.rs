//! Brings the index metapages of a cluster that `pg_upgrade` carried over up to date.
//!
//! Before PostgreSQL 11, the metapages of BRIN, GIN and SP-GiST left `pd_lower` at the header's
//! end. `CREATE DATABASE` takes all that follows for free space and does not log it, so storage
//! would have a blank metapage for the copy. Postgres corrects the field whenever it changes such a
//! page, and an image does so at once.

use super::brin_summaries::BRIN_PAGETYPE_META;
use crate::page::{Field, HEADER_BYTES, PAGE_BYTES, header};

const SPECIAL_START: u16 = PAGE_BYTES as u16 - 8;
const SPGIST_FLAGS: Field<u16> = Field::at(SPECIAL_START as usize);
const LAST_WORD: Field<u16> = Field::at(PAGE_BYTES - 2);

const GIN_META: u16 = 1 << 3;
const SPGIST_PAGE_ID: u16 = 0xFF82;
const SPGIST_META: u16 = 1 << 0;

/// The sizes of `BrinMetaPageData`, `GinMetaPageData` and `SpGistMetaPageData`.
const BRIN_META_BYTES: usize = 16;
const GIN_META_BYTES: usize = 56;
const SPGIST_META_BYTES: usize = 68;

/// Leaves `page`, the first of a relation, as it is unless it is such a metapage.
pub fn cover_contents(page: &mut [u8]) {
    let fields = [header::LOWER, header::SPECIAL, LAST_WORD, SPGIST_FLAGS];
    let [lower, special, last_word, flags] = fields.map(|field| field.read(page).unwrap_or(0));
    let contents = match (last_word, flags) {
        _ if (usize::from(lower), special) != (HEADER_BYTES, SPECIAL_START) => return,
        (BRIN_PAGETYPE_META, _) => BRIN_META_BYTES,
        (GIN_META, _) => GIN_META_BYTES,
        (SPGIST_PAGE_ID, SPGIST_META) => SPGIST_META_BYTES,
        _ => return,
    };
    header::LOWER.write(page, (HEADER_BYTES + contents) as u16).expect("it has been read");
}
