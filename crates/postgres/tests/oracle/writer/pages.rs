//! Compares one stored page with the writer's.
//!
//! Each rule takes one listed difference out of both pages, and only in the direction in which it
//! is harmless. What is left then must be equal. A kind of page that has no rule gets no leave.

use std::ops::Range;

use silt_base::{Key, Lsn};
use silt_postgres::page::{
    Field, HEADER_BYTES, LinePointer, LineState, NO_SLOT, PAGE_BYTES, Page, Scalar, Tid, aligned,
    header,
};
use silt_postgres::redo::restore_hints;
use silt_postgres::{Fork, Version};

use super::{Difference, Findings};
use crate::oracle::difference;

/// Where B-tree, hash, GiST and BRIN pages keep their flags.
const FLAGS: Field<u16> = Field::at(PAGE_BYTES - 4);
const LAST_WORD: Field<u16> = Field::at(PAGE_BYTES - 2);

#[derive(Clone, Copy)]
pub struct Place<'a> {
    pub path: &'a str,
    pub fork: Fork,
    pub block: u32,
    /// Whether its database may have come from `STRATEGY WAL_LOG`.
    pub is_copied: bool,
    /// If the file is a sequence's.
    pub increment: Option<i64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Kind {
    Absent,
    VisibilityMap,
    Sequence,
    Heap,
    Btree,
    Hash,
    Gist,
    SpGist,
    Gin,
    BrinMap,
    BrinSummaries,
    Other,
}

pub struct Pair<'a> {
    pub ours: Page,
    pub theirs: Page,
    pub place: Place<'a>,
    pub findings: &'a mut Findings,
}

impl Pair<'_> {
    pub fn compare(mut self) {
        // As a compute does with every page that it reads.
        restore_hints(Key { part: self.place.fork as u8, ..Key::MIN }, self.ours.bytes_mut());
        if self.ours == self.theirs {
            return;
        }
        let kind = self.kind();
        if self.ours == Page::ZEROED && self.is_unused(kind) {
            return self.findings.note(Difference::EmptyPage);
        }
        self.lsn();
        match kind {
            Kind::Absent | Kind::Other => {}
            Kind::VisibilityMap => self.visibility_map(),
            Kind::Sequence => self.sequence(),
            Kind::Heap => self.heap(),
            Kind::Btree => self.btree(),
            Kind::Hash => self.index(1 << 7),
            Kind::Gist => self.index(1 << 4),
            Kind::SpGist => self.spgist(),
            Kind::Gin => self.gin(),
            Kind::BrinMap => self.brin_map(),
            Kind::BrinSummaries => self.free_space(),
        }
        if let Some(how) = difference(&self.ours, &self.theirs) {
            let Place { path, block, .. } = self.place;
            self.findings.fail(format!("{kind:?} block {block} of {path}: {how}"));
        }
    }

    fn kind(&self) -> Kind {
        let special_bytes = PAGE_BYTES - usize::from(self.theirs.get(header::SPECIAL));
        match (special_bytes, self.theirs.get(LAST_WORD)) {
            _ if self.theirs.is_new() => Kind::Absent,
            _ if self.place.fork == Fork::Visibility => Kind::VisibilityMap,
            _ if self.place.increment.is_some() => Kind::Sequence,
            (0, _) => Kind::Heap,
            (16, 0xFF80) => Kind::Hash,
            (16, 0xFF81) => Kind::Gist,
            (16, ..0xFF80) => Kind::Btree,
            (8, 0xFF82) => Kind::SpGist,
            (8, 0xF092) => Kind::BrinMap,
            (8, 0xF093) => Kind::BrinSummaries,
            (8, ..0x100) => Kind::Gin,
            _ => Kind::Other,
        }
    }

    /// Whether the writer has only prepared its page, which these kinds do without logging it.
    fn is_unused(&self, kind: Kind) -> bool {
        matches!(kind, Kind::Heap | Kind::VisibilityMap | Kind::SpGist)
            && self.theirs.layout().is_ok_and(|layout| {
                let contents = &self.theirs.bytes()[HEADER_BYTES..layout.special];
                contents.iter().all(|byte| *byte == 0)
            })
    }

    /// Lets `rule` make our page, or the writer's, more like the other.
    pub fn allow(&mut self, difference: Difference, rule: impl FnOnce(&mut Page, &mut Page)) {
        let before = self.differing_bits();
        rule(&mut self.ours, &mut self.theirs);
        if self.differing_bits() != before {
            self.findings.note(difference);
        }
    }

    fn differing_bits(&self) -> Vec<u8> {
        self.ours.bytes().iter().zip(self.theirs.bytes()).map(|(one, other)| one ^ other).collect()
    }

    pub fn allow_any<T: Scalar>(&mut self, difference: Difference, field: Field<T>) {
        self.allow(difference, |ours, theirs| ours.set(field, theirs.get(field)));
    }

    pub fn allow_flags(&mut self, difference: Difference, field: Field<u16>, flags: u16) {
        self.allow(difference, |ours, theirs| {
            ours.update(field, |own| own & !flags | theirs.get(field) & flags);
        });
    }

    /// Between `pd_lower` and `pd_upper`, and behind each row up to its alignment.
    pub fn free_space(&mut self) {
        let has_items = self.kind() == Kind::Heap;
        self.allow(Difference::FreeSpace, |ours, theirs| {
            for page in [ours, theirs] {
                page.zero_free_space().ok();
                for slot in 1..=page.slot_count().ok().filter(|_| has_items).unwrap_or(0) {
                    if let Ok(item) = page.item_range(slot) {
                        page.bytes_mut()[item.end..aligned(item.end)].fill(0);
                    }
                }
            }
        });
    }

    /// `CREATE DATABASE` logs a map as if its bits were free space. Storage may then lack some.
    fn visibility_map(&mut self) {
        if self.place.is_copied {
            self.allow(Difference::CopiedVisibilityMap, |ours, theirs| {
                let bytes = ours.bytes_mut().iter_mut().zip(theirs.bytes());
                bytes.skip(HEADER_BYTES).for_each(|(own, other)| *own |= other);
                // From 17.11 on, clearing a bit sets the LSN, but only where the bit was set.
                if Version::under_test() != Version::OLDEST {
                    ours.set(header::LSN, ours.get(header::LSN).max(theirs.get(header::LSN)));
                }
            });
        }
    }

    /// Postgres writes some new pages before it logs them, so that they get no LSN.
    fn lsn(&mut self) {
        if self.theirs.get(header::LSN) <= Lsn(1) && !self.theirs.is_new() {
            self.allow_any(Difference::PageLsn, header::LSN);
        }
    }

    /// Replay empties a page that has left the pending list, where the writer only flags it.
    fn gin(&mut self) {
        const DELETED: u16 = 1 << 2;
        self.free_space();
        if [&self.ours, &self.theirs].map(|page| page.get(LAST_WORD)) == [DELETED; 2] {
            self.allow(Difference::DeletedGinPage, |ours, theirs| {
                ours.bytes_mut()[HEADER_BYTES..].copy_from_slice(&theirs.bytes()[HEADER_BYTES..]);
                ours.set(header::LOWER, theirs.get(header::LOWER));
                ours.set(header::UPPER, theirs.get(header::UPPER));
            });
        }
    }

    fn spgist(&mut self) {
        /// Eight pairs of a block and its free space, after the metapage's magic number.
        const LAST_USED_PAGES: Range<usize> = HEADER_BYTES + 4..HEADER_BYTES + 4 + 8 * 8;
        self.free_space();
        if self.place.block == 0 {
            self.allow(Difference::SpGistCache, |ours, theirs| {
                ours.bytes_mut()[LAST_USED_PAGES].copy_from_slice(&theirs.bytes()[LAST_USED_PAGES]);
            });
        }
    }

    /// An entry without a summary is zeros at first, and `InvalidBlockNumber` once it has lost one.
    fn brin_map(&mut self) {
        self.allow(Difference::UnusedBrinEntry, |ours, theirs| {
            let entries = (HEADER_BYTES..PAGE_BYTES - 8).step_by(Tid::BYTES).map(Field::<Tid>::at);
            for entry in entries {
                if ours.get(entry).slot == NO_SLOT && theirs.get(entry).slot == NO_SLOT {
                    ours.set(entry, theirs.get(entry));
                }
            }
        });
    }

    /// Storage must have the last value that the writer could hand out without logging it.
    fn sequence(&mut self) {
        let increment = self.place.increment.unwrap();
        let columns = self.theirs.item_range(1).unwrap().start + HEADER_BYTES;
        let (last_value, log_cnt) = (Field::<u64>::at(columns), Field::<u64>::at(columns + 8));
        self.allow(Difference::SequenceAhead, |ours, theirs| {
            if ours.get(log_cnt) == 0 {
                let distance = theirs.get(log_cnt) as i64 * increment;
                theirs.update(last_value, |last| last.wrapping_add_signed(distance));
                theirs.set(log_cnt, 0);
            }
        });
    }

    fn btree(&mut self) {
        const SPLIT_END: u16 = 1 << 5;
        self.index(1 << 6);
        self.allow_any(Difference::VacuumCycle, LAST_WORD);
        self.allow_flags(Difference::VacuumCycle, FLAGS, SPLIT_END);
    }

    /// For the indexes whose scans mark the tuples of dead rows, and set `has_garbage` then.
    fn index(&mut self, has_garbage: u16) {
        self.free_space();
        self.allow(Difference::KilledIndexTuple, |ours, theirs| {
            for (_, line) in theirs.layout().unwrap().lines() {
                let killed = LinePointer { state: LineState::Dead, ..ours.get(line) };
                if theirs.get(line) == killed && ours.get(line).state == LineState::Normal {
                    ours.set(line, killed);
                }
            }
        });
        self.allow_flags(Difference::KilledIndexTuple, FLAGS, has_garbage);
    }
}
