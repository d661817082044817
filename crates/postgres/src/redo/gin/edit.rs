//! The edits of a GIN index's page that depend on what it holds.

use serde::{Deserialize, Serialize};
use silt_base::{Error, Result};

use super::layout::{COMPRESSED, CONTENTS_AT, CONTENTS_BYTES_MAX, COUNT, FLAGS};
use super::segment::{self, Change, Segments};
use crate::page::{NO_SLOT, Page, Scalar, Tid, header};
use crate::reader::Reader;

/// A block number, with its high half first.
pub type ChildBlock = [u8; 4];
/// A child of a posting tree's inner page: its block, and an upper bound for its rows.
pub type Child = [u8; CHILD_BYTES];
const CHILD_BYTES: usize = size_of::<ChildBlock>() + Tid::BYTES;

#[derive(Debug, Serialize, Deserialize)]
pub enum GinEdit<'a> {
    /// The child at `slot` has split: `left` goes before it, and it moves to the block `right`.
    SplitChild {
        slot: u16,
        left: Child,
        right: ChildBlock,
    },
    RemoveChild {
        slot: u16,
    },
    /// A list of [`Change`]s in the log's encoding, by ascending segment.
    ChangeSegments(#[serde(with = "serde_bytes")] &'a [u8]),
    CountPendingRow,
}

impl GinEdit<'_> {
    pub fn apply(self, page: &mut Page) -> Result<()> {
        match self {
            Self::SplitChild { slot, left, right } => {
                let (at, end) = locate_child(page, slot)?;
                set_contents_end(page, end + CHILD_BYTES)?;
                page.update(COUNT, |count| count + 1);
                page.write(at, &right)?;
                page.bytes_mut().copy_within(at..end, at + CHILD_BYTES);
                page.write(at, &left)
            }
            Self::RemoveChild { slot } => {
                let (at, end) = locate_child(page, slot)?;
                page.bytes_mut().copy_within(at + CHILD_BYTES..end, at);
                page.update(COUNT, |count| count - 1);
                set_contents_end(page, end - CHILD_BYTES)
            }
            Self::ChangeSegments(changes) => change_segments(page, Reader::new(changes)),
            Self::CountPendingRow => {
                page.update(COUNT, |count| count.wrapping_add(1));
                Ok(())
            }
        }
    }
}

/// Where the child at `slot` begins, and where the last child ends.
fn locate_child(page: &Page, slot: u16) -> Result<(usize, usize)> {
    let count = page.get(COUNT);
    if slot == NO_SLOT || slot > count || usize::from(count) > CONTENTS_BYTES_MAX / CHILD_BYTES {
        return Err(Error::damaged(format_args!("the page has no child {slot}")));
    }
    let end_of = |children: u16| CONTENTS_AT + usize::from(children) * CHILD_BYTES;
    Ok((end_of(slot - 1), end_of(count)))
}

fn set_contents_end(page: &mut Page, end: usize) -> Result<()> {
    if end > CONTENTS_AT + CONTENTS_BYTES_MAX {
        return Err(Error::damaged("a posting tree's page overflows"));
    }
    page.set(header::LOWER, end as u16);
    Ok(())
}

fn set_contents(page: &mut Page, segments: &Segments) -> Result<()> {
    set_contents_end(page, CONTENTS_AT + segments.bytes().len())?;
    page.write(CONTENTS_AT, segments.bytes())
}

fn contents(page: &Page, end: usize) -> Result<&[u8]> {
    let contents = page.bytes().get(CONTENTS_AT..end);
    contents.ok_or_else(|| Error::damaged("the page is no posting tree's leaf"))
}

fn change_segments(page: &mut Page, mut changes: Reader) -> Result<()> {
    if page.get(FLAGS) & COMPRESSED == 0 {
        compress(page)?;
    }
    let mut old = Reader::new(contents(page, page.layout()?.lower)?);
    let mut new = Segments::default();
    let mut passed = 0;
    while !changes.is_empty() {
        let (number, change) = Change::read(&mut changes)?;
        if number < passed {
            return Err(Error::damaged("changes to segments are out of order"));
        }
        for _ in passed..number {
            new.copy(segment::read(&mut old)?)?;
        }
        let is_consumed = !matches!(change, Change::InsertBefore(_));
        let consumed = is_consumed.then(|| segment::read(&mut old)).transpose()?;
        passed = number + usize::from(is_consumed);
        match change {
            Change::Delete => {}
            Change::InsertBefore(segment) | Change::Replace(segment) => new.copy(segment)?,
            Change::AddRows(rows) => new.merge(consumed, rows)?,
        }
    }
    new.copy(old.rest())?;
    set_contents(page, &new)
}

/// An index that was upgraded from before PostgreSQL 9.4 has leaves of plain rows. The first
/// change to such a leaf treats them as one segment.
fn compress(page: &mut Page) -> Result<()> {
    let mut segments = Segments::default();
    let end = CONTENTS_AT + usize::from(page.get(COUNT)) * Tid::BYTES;
    segments.merge(None, contents(page, end)?)?;
    page.set(COUNT, 0);
    page.update(FLAGS, |flags| flags | COMPRESSED);
    set_contents(page, &segments)
}
