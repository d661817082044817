//! Blanks what a running Postgres changes without logging it: the same bytes that its own
//! `wal_consistency_checking` ignores, and no others.

use std::sync::LazyLock;

use silt_base::{Lsn, Result};
use silt_postgres::Binaries;
use silt_postgres::page::{
    Field, HEADER_BYTES, LinePointer, LineState, PAGE_BYTES, Page, Tid, aligned, header,
};
use silt_postgres::version_under_test;
use silt_postgres::wal::record::Manager;

/// Where B-tree, hash and GiST pages keep their flags.
const FLAGS: Field<u16> = Field::at(PAGE_BYTES - 4);
const LAST_WORD: Field<u16> = Field::at(PAGE_BYTES - 2);

pub fn mask(manager: Manager, block: u32, page: &mut Page) -> Result<()> {
    page.set(header::LSN, Lsn::ZERO);
    page.set(header::CHECKSUM, 0);
    if !matches!(manager, Manager::Sequence | Manager::Generic) {
        page.set(header::PRUNE_XID, 0);
        clear(page, header::FLAGS, header::FULL | header::HAS_FREE_LINES | header::ALL_VISIBLE);
    }
    match manager {
        Manager::Heap | Manager::Heap2 => heap(page, block),
        Manager::Btree => btree(page),
        Manager::Hash => hash(page),
        Manager::Gin => gin(page),
        Manager::Gist => gist(page),
        Manager::Brin => brin(page),
        _ => page.zero_free_space(),
    }
}

/// Older releases of Postgres flag the GiST pages that have lost a tuple, and never read the flag.
/// 15.20 does not set it, and neither does Silt.
pub fn without_obsolete_flag(page: &Page) -> Page {
    const GIST_PAGE: u16 = 0xFF81;
    const TUPLES_DELETED: u16 = 1 << 2;
    static IS_OLDER: LazyLock<bool> = LazyLock::new(|| {
        Binaries::find(version_under_test()).unwrap().minor_version().unwrap() < 20
    });

    let mut page = page.clone();
    if *IS_OLDER && page.get(LAST_WORD) == GIST_PAGE {
        clear(&mut page, FLAGS, TUPLES_DELETED);
    }
    page
}

fn heap(page: &mut Page, block: u32) -> Result<()> {
    const COMMAND: Field<u32> = Field::at(8);
    const NEXT: Field<Tid> = Field::at(12);
    const TUPLE_FLAGS: Field<u16> = Field::at(20);
    const FROZEN: u16 = 0x0300;
    const XMAX_HINTS: u16 = 0x0C00;
    const ALL_OF_VISIBILITY: u16 = 0xFFF0;
    const SPECULATIVE_SLOT: u16 = 0xFFFE;

    for slot in 1..=page.slot_count()? {
        let pointer = page.line_pointer(slot)?;
        if pointer.state == LineState::Normal {
            let tuple = page.item_mut(slot)?;
            let is_frozen = TUPLE_FLAGS.read(tuple)? & FROZEN == FROZEN;
            let hidden = if is_frozen { XMAX_HINTS } else { ALL_OF_VISIBILITY };
            TUPLE_FLAGS.update(tuple, |flags| flags & !hidden)?;
            COMMAND.write(tuple, 0)?;
            if NEXT.read(tuple)?.slot == SPECULATIVE_SLOT {
                NEXT.write(tuple, Tid { block, slot })?;
            }
        }
        if pointer.length != 0 {
            let end = page.item_range(slot)?.end;
            page.bytes_mut()[end..aligned(end)].fill(0);
        }
    }
    page.zero_free_space()
}

fn btree(page: &mut Page) -> Result<()> {
    const LEAF: u16 = 1 << 0;
    const SPLIT_END_AND_GARBAGE: u16 = 1 << 5 | 1 << 6;

    if page.get(FLAGS) & LEAF != 0 {
        line_states(page)?;
    }
    clear(page, FLAGS, SPLIT_END_AND_GARBAGE);
    let vacuum_cycle = LAST_WORD;
    page.set(vacuum_cycle, 0);
    page.zero_free_space()
}

fn hash(page: &mut Page) -> Result<()> {
    const TYPE: u16 = 0x0F;
    const UNUSED: u16 = 0;
    const OVERFLOW: u16 = 1;
    const BUCKET: u16 = 2;
    const HAS_DEAD_TUPLES: u16 = 1 << 7;

    page.zero_free_space()?;
    match page.get(FLAGS) & TYPE {
        UNUSED => contents(page),
        OVERFLOW | BUCKET => line_states(page)?,
        _ => {}
    }
    clear(page, FLAGS, HAS_DEAD_TUPLES);
    Ok(())
}

fn gin(page: &mut Page) -> Result<()> {
    const DELETED: u16 = 1 << 2;

    if page.get(LAST_WORD) & DELETED != 0 {
        contents(page);
    } else if has_contents(page) {
        page.zero_free_space()?;
    }
    Ok(())
}

fn gist(page: &mut Page) -> Result<()> {
    const SPLIT_POSITION: Field<Lsn> = Field::at(PAGE_BYTES - 16);
    const LEAF: u16 = 1 << 0;
    const FOLLOW_RIGHT_AND_GARBAGE: u16 = 1 << 3 | 1 << 4;

    page.set(SPLIT_POSITION, Lsn::ZERO);
    if page.get(FLAGS) & LEAF != 0 {
        line_states(page)?;
    }
    clear(page, FLAGS, FOLLOW_RIGHT_AND_GARBAGE);
    page.zero_free_space()
}

fn brin(page: &mut Page) -> Result<()> {
    const META: u16 = 0xF091;
    const SUMMARIES: u16 = 0xF093;
    const EVACUATING: u16 = 1 << 0;

    clear(page, FLAGS, EVACUATING);
    match page.get(LAST_WORD) {
        SUMMARIES => page.zero_free_space(),
        META if has_contents(page) => page.zero_free_space(),
        _ => Ok(()),
    }
}

/// Scans mark the index tuples of dead rows.
fn line_states(page: &mut Page) -> Result<()> {
    for (_, line) in page.layout()?.lines() {
        page.update(line, |pointer| LinePointer { state: LineState::Unused, ..pointer });
    }
    Ok(())
}

fn has_contents(page: &Page) -> bool {
    usize::from(page.get(header::LOWER)) > HEADER_BYTES
}

fn contents(page: &mut Page) {
    page.bytes_mut()[HEADER_BYTES..].fill(0);
    page.set(header::LOWER, 0);
    page.set(header::UPPER, 0);
}

fn clear(page: &mut Page, field: Field<u16>, flags: u16) {
    page.update(field, |old| old & !flags);
}
