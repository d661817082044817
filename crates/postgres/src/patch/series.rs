//! The small fields that recur across a page, and that a patch packs together.
//!
//! This is only compression. On a page of any other kind the same bits still come back.

use super::tuples::{self, heap_tuples};
use crate::page::{PAGE_BYTES, Page};

/// The byte of a line pointer whose lowest bit tells `LP_DEAD` from `LP_NORMAL`.
const DEAD_MARK_BYTE: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Series {
    DeadMarks,
    Hints,
    /// The command ids of the tuples whose hints leave a transaction open.
    OpenCommands,
    /// Those of the others, which mostly are storage's. A statement that changes only some rows of
    /// a page so still takes one number.
    ClosedCommands,
}

impl Series {
    pub const PER_PAGE: usize = 3;

    /// In the order in which they are applied: the hints decide where a command id belongs.
    pub fn of(page: &Page) -> &'static [Self] {
        match page.layout() {
            Ok(layout) if layout.special == PAGE_BYTES => {
                &[Self::Hints, Self::OpenCommands, Self::ClosedCommands]
            }
            Ok(_) => &[Self::DeadMarks],
            Err(_) => &[],
        }
    }

    /// Where each line pointer or tuple begins that has the field.
    pub fn places(self, page: &Page) -> Vec<usize> {
        let starts = heap_tuples(page).map(|range| range.start);
        let is_open = |at: &usize| tuples::may_be_in_use(&page.bytes()[*at..], |_| false);
        match self {
            Self::DeadMarks => {
                let lines = page.layout().into_iter().flat_map(|layout| layout.lines());
                lines.map(|(_, line)| line.range().start).collect()
            }
            Self::Hints => starts.collect(),
            Self::OpenCommands => starts.filter(is_open).collect(),
            Self::ClosedCommands => starts.filter(|at| !is_open(at)).collect(),
        }
    }

    pub fn get(self, page: &Page, place: usize) -> u64 {
        let bytes = &page.bytes()[place..];
        match self {
            Self::DeadMarks => (bytes[DEAD_MARK_BYTE] & 1).into(),
            Self::Hints => tuples::hints(bytes),
            Self::OpenCommands | Self::ClosedCommands => tuples::command_id(bytes),
        }
    }

    /// Inverts these `bits` of the field.
    pub fn flip(self, page: &mut Page, place: usize, bits: u64) {
        let value = self.get(page, place) ^ bits;
        let bytes = &mut page.bytes_mut()[place..];
        match self {
            Self::DeadMarks => bytes[DEAD_MARK_BYTE] ^= bits as u8 & 1,
            Self::Hints => tuples::set_hints(bytes, value),
            Self::OpenCommands | Self::ClosedCommands => tuples::set_command_id(bytes, value),
        }
    }
}
