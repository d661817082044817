//! Drops the summaries of a BRIN index to which its range map does not lead.
//!
//! `CREATE DATABASE` logs a range map without its entries, so a standby's is blank. Once that is
//! written to, nothing widens those summaries, and Postgres links them again when the map grows.
//! A range without a summary is scanned whole, until a vacuum gives it one.

use std::os::unix::fs::FileExt;

use silt_base::Result;

use super::tree::Tree;
use crate::page::{Field, HEADER_BYTES, PAGE_BYTES, header};

const SPECIAL_START: usize = PAGE_BYTES - 8;
const PAGE_TYPE: Field<u16> = Field::at(PAGE_BYTES - 2);
pub const BRIN_PAGETYPE_META: u16 = 0xF091;
const BRIN_PAGETYPE_REGULAR: u16 = 0xF093;
/// `BrinMetaPageData`.
const MAGIC: Field<u32> = Field::at(HEADER_BYTES);
const PAGES_PER_RANGE: Field<u32> = Field::at(HEADER_BYTES + 8);
const LAST_REVMAP_PAGE: Field<u32> = Field::at(HEADER_BYTES + 12);
const BRIN_META_MAGIC: u32 = 0xA810_9CFA;
const TID_BYTES: usize = 6;
const REVMAP_PAGE_MAXITEMS: u32 = ((SPECIAL_START - HEADER_BYTES) / TID_BYTES) as u32;
const LINE_POINTER_BYTES: usize = 4;
const LP_OFF: u32 = (1 << 15) - 1;

/// Whether [`drop_orphans`] may read or change it.
pub fn is_brin(page: &[u8]) -> Result<bool> {
    Ok(usize::from(header::SPECIAL.read(page)?) == SPECIAL_START
        && (BRIN_PAGETYPE_META..=BRIN_PAGETYPE_REGULAR).contains(&PAGE_TYPE.read(page)?))
}

/// Leaves `page`, of the file at `path`, as it is unless it holds such summaries.
pub fn drop_orphans(tree: &Tree, path: &str, own_block: u32, page: &mut [u8]) -> Result<()> {
    if !is_brin(page)? || PAGE_TYPE.read(page)? != BRIN_PAGETYPE_REGULAR {
        return Ok(());
    }
    // What the map has beyond the first segment counts as blank, which is safe.
    let first = tree.file(path.split('.').next().unwrap_or(path))?;
    let (length, mut meta) = (first.metadata()?.len(), [0; PAGE_BYTES]);
    first.read_exact_at(&mut meta, 0)?;
    let (pages_per_range, last) = (PAGES_PER_RANGE.read(&meta)?, LAST_REVMAP_PAGE.read(&meta)?);
    if MAGIC.read(&meta)? != BRIN_META_MAGIC || pages_per_range == 0 {
        return Ok(());
    }
    let pointers = HEADER_BYTES..usize::from(header::LOWER.read(page)?).min(SPECIAL_START);
    for pointer in pointers.step_by(LINE_POINTER_BYTES).map(Field::<u32>::at) {
        let start = (pointer.read(page)? & LP_OFF) as usize;
        if !(HEADER_BYTES..SPECIAL_START).contains(&start) {
            continue;
        }
        let range = Field::<u32>::at(start).read(page)? / pages_per_range;
        let block = 1 + range / REVMAP_PAGE_MAXITEMS;
        let within = HEADER_BYTES + (range % REVMAP_PAGE_MAXITEMS) as usize * TID_BYTES;
        let (offset, mut tid) = ((block as usize * PAGE_BYTES + within) as u64, [0; TID_BYTES]);
        if block <= last && offset < length {
            first.read_exact_at(&mut tid, offset)?;
        }
        let slot = (usize::from(pointer.offset()) - HEADER_BYTES) / LINE_POINTER_BYTES + 1;
        let own = [(own_block >> 16) as u16, own_block as u16, slot as u16].map(u16::to_le_bytes);
        if tid != own.as_flattened() {
            pointer.write(page, 0)?;
        }
    }
    Ok(())
}
