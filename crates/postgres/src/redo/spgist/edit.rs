//! The edits of an SP-GiST index's page.

use arrayvec::ArrayVec;
use serde::{Deserialize, Serialize};
use silt_base::{Error, Result};

use super::layout::{self, PLACEHOLDER_COUNT, REDIRECT_COUNT, STATE_AND_SIZE, STATE_MASK};
use crate::page::{Field, PAGE_BYTES, Page, Tid};
use crate::reader::Reader;
use crate::redo::index_tuple;
use crate::redo::slots::Slots;

const TUPLES_MAX: usize = PAGE_BYTES / layout::STAND_IN_BYTES;

#[derive(Debug, Serialize, Deserialize)]
pub enum SpGistEdit<'a> {
    /// Adds a tuple in a new slot, or in place of a placeholder.
    Put(u16, #[serde(with = "serde_bytes")] &'a [u8]),
    /// Points a node of an inner tuple at a child.
    Link {
        parent: Parent,
        child: Tid,
    },
    Chain {
        slot: u16,
        next: u16,
    },
    Swap(u16, u16),
    /// Replaces tuples with stand-ins. Only the first becomes a redirect; the rest, placeholders.
    Retire(#[serde(borrow)] Slots<'a>, StandIn),
    /// Turns redirects that no search can need any more into placeholders.
    ExpireRedirects(#[serde(borrow)] Slots<'a>),
    /// Removes the placeholders from this slot to the last.
    TrimPlaceholders(u16),
}

/// One node of an inner tuple.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Parent {
    pub slot: u16,
    pub node: u16,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum StandIn {
    /// Leads searches that are under way to where the tuple went.
    Redirect { target: Tid, xid: u32 },
    /// The head of a chain that is empty, but that a node still points at.
    Dead,
    /// Only keeps later slots where they are.
    Placeholder,
}

impl SpGistEdit<'_> {
    pub fn apply(self, page: &mut Page) -> Result<()> {
        match self {
            Self::Put(slot, tuple) => put(page, slot, tuple),
            Self::Link { parent, child } => link(page.item_mut(parent.slot)?, parent.node, child),
            Self::Chain { slot, next } => layout::LEAF_NEXT.update(page.item_mut(slot)?, |old| {
                old & !layout::LEAF_NEXT_MASK | next & layout::LEAF_NEXT_MASK
            }),
            Self::Swap(one, other) => {
                let pointers = (page.line_pointer(one)?, page.line_pointer(other)?);
                page.set_line_pointer(one, pointers.1)?;
                page.set_line_pointer(other, pointers.0)
            }
            Self::Retire(slots, stand_in) => retire(page, slots, stand_in),
            Self::ExpireRedirects(slots) => slots.iter().try_for_each(|slot| expire(page, slot)),
            Self::TrimPlaceholders(first) => {
                let slots = first..page.slot_count()? + 1;
                count(page, PLACEHOLDER_COUNT, -(slots.len() as i16));
                page.remove_items(slots)
            }
        }
    }
}

impl StandIn {
    fn insert(self, page: &mut Page, slot: u16) -> Result<()> {
        let (state, target, xid, counter) = match self {
            Self::Redirect { target, xid } => (layout::REDIRECT, target, xid, Some(REDIRECT_COUNT)),
            Self::Dead => (layout::DEAD, Tid::NONE, 0, None),
            Self::Placeholder => (layout::PLACEHOLDER, Tid::NONE, 0, Some(PLACEHOLDER_COUNT)),
        };
        let mut tuple = [0; layout::STAND_IN_BYTES];
        let size = (layout::STAND_IN_BYTES as u32) << layout::STATE_BITS;
        STATE_AND_SIZE.write(&mut tuple, state | size)?;
        layout::STAND_IN_TARGET.write(&mut tuple, target)?;
        layout::STAND_IN_XID.write(&mut tuple, xid)?;
        if let Some(counter) = counter {
            count(page, counter, 1);
        }
        page.insert_item(slot, &tuple)
    }
}

fn put(page: &mut Page, slot: u16, tuple: &[u8]) -> Result<()> {
    if slot <= page.slot_count()? {
        if STATE_AND_SIZE.read(page.item(slot)?)? & STATE_MASK != layout::PLACEHOLDER {
            return Err(Error::damaged(format_args!("slot {slot} holds no placeholder")));
        }
        count(page, PLACEHOLDER_COUNT, -1);
        page.remove_item(slot)?;
    }
    page.insert_item(slot, tuple)
}

fn link(inner: &mut [u8], node: u16, child: Tid) -> Result<()> {
    let mut nodes = Reader::new(inner);
    nodes
        .skip(layout::INNER_HEADER_BYTES + usize::from(layout::INNER_PREFIX_BYTES.read(inner)?))?;
    for _ in 0..node {
        index_tuple::read(&mut nodes)?;
    }
    let at = inner.len() - nodes.rest().len();
    index_tuple::TID.write(&mut inner[at..], child)
}

fn retire(page: &mut Page, slots: Slots, stand_in: StandIn) -> Result<()> {
    if slots.iter().len() > TUPLES_MAX {
        return Err(Error::damaged("a page cannot have so many tuples"));
    }
    let mut ascending: ArrayVec<u16, TUPLES_MAX> = slots.iter().collect();
    ascending.sort_unstable();
    page.remove_items(ascending.iter().copied())?;
    let first = slots.iter().next();
    ascending.into_iter().try_for_each(|slot| match stand_in {
        StandIn::Redirect { .. } if Some(slot) != first => StandIn::Placeholder.insert(page, slot),
        _ => stand_in.insert(page, slot),
    })
}

fn expire(page: &mut Page, slot: u16) -> Result<()> {
    count(page, REDIRECT_COUNT, -1);
    count(page, PLACEHOLDER_COUNT, 1);
    let tuple = page.item_mut(slot)?;
    STATE_AND_SIZE.update(tuple, |old| old & !STATE_MASK | layout::PLACEHOLDER)?;
    layout::STAND_IN_TARGET.write(tuple, Tid::NONE)
}

fn count(page: &mut Page, counter: Field<u16>, change: i16) {
    page.update(counter, |count| count.wrapping_add_signed(change));
}
