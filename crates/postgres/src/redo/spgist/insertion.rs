//! The records of a growing SP-GiST index. They keep their tuples in the main data.

use silt_base::{Error, Result};

use super::edit::{Parent, SpGistEdit, StandIn};
use super::layout::{self, INNER, LEAF, initialize_if, nulls_flag};
use crate::page::{NO_SLOT, Tid};
use crate::reader::Reader;
use crate::redo::delta::Delta;
use crate::redo::edit::Edit;
use crate::redo::slots::Slots;
use crate::redo::translation::Translation;

/// Block 0 gets the leaf. Block 1 has its parent, if it begins a chain.
pub fn add_leaf(translation: &mut Translation) -> Result<()> {
    let mut main = translation.main();
    let (is_new_page, nulls) = (main.bool()?, nulls_flag(main.bool()?));
    let (slot, head, parent) = (main.u16()?, main.u16()?, read_parent(&mut main)?);
    let leaf = layout::read_leaf(&mut main)?;
    translation.edit(0, |delta, _| {
        initialize_if(is_new_page, delta, LEAF | nulls)?;
        if slot == head {
            return exchange(delta, slot, leaf);
        }
        delta.push(SpGistEdit::Put(slot, leaf))?;
        if head != NO_SLOT {
            delta.push(SpGistEdit::Chain { slot: head, next: slot })?;
        }
        Ok(())
    })?;
    if parent.slot != NO_SLOT {
        let child = Tid { block: translation.block_number(0)?, slot };
        link(translation, 1, parent, child)?;
    }
    Ok(())
}

/// A chain moves from block 0 to block 1, and gains a leaf. Block 2 has its parent.
pub fn move_leaves(translation: &mut Translation) -> Result<()> {
    let mut main = translation.main();
    let (moved_count, is_new_page, was_dead) = (main.u16()?, main.bool()?, main.bool()?);
    let nulls = nulls_flag(main.bool()?);
    let parent = read_parent(main.skip(1)?)?;
    let mover = Mover::read(main.skip(2)?)?;
    let old_slots = Slots::read(&mut main, moved_count)?;
    let new_slots =
        Slots::read(&mut main, if was_dead { 1 } else { usize::from(moved_count) + 1 })?;
    let slot = new_slots.iter().next_back().unwrap_or(NO_SLOT);
    let head = Tid { block: translation.block_number(1)?, slot };

    translation.edit(0, |delta, _| delta.push(mover.retire(old_slots, head)))?;
    translation.edit(1, |delta, _| {
        initialize_if(is_new_page, delta, LEAF | nulls)?;
        let put = |slot| delta.push(SpGistEdit::Put(slot, layout::read_leaf(&mut main)?));
        new_slots.iter().try_for_each(put)
    })?;
    link(translation, 2, parent, head)
}

/// An inner tuple of block 0 grows, and moves to block 1 if it must.
pub fn add_node(translation: &mut Translation) -> Result<()> {
    let mut main = translation.main();
    let old_slot = Slots::read(&mut main.clone(), 1u8)?;
    let (slot, new_slot, is_new_page) = (main.u16()?, main.u16()?, main.bool()?);
    let (parent_id, parent) = (main.u8()?, read_parent(&mut main)?);
    let mover = Mover::read(main.skip(2)?)?;
    let inner = layout::read_inner(&mut main)?;
    if !translation.has_block(1) {
        return translation.edit(0, |delta, _| exchange(delta, slot, inner));
    }
    let moved = Tid { block: translation.block_number(1)?, slot: new_slot };
    translation.edit(0, |delta, _| delta.push(mover.retire(old_slot, moved)))?;
    translation.edit(1, |delta, _| {
        initialize_if(is_new_page, delta, INNER)?;
        delta.push(SpGistEdit::Put(new_slot, inner))
    })?;
    link(translation, parent_id, parent, moved)
}

/// An inner tuple of block 0 becomes two levels. The lower goes to block 1 if it must.
pub fn split_inner(translation: &mut Translation) -> Result<()> {
    let mut main = translation.main();
    let (upper_slot, lower_slot) = (main.u16()?, main.u16()?);
    let (is_new_page, is_same_page) = (main.bool()?, main.bool()?);
    let (upper, lower) = (layout::read_inner(&mut main)?, layout::read_inner(&mut main)?);
    translation.edit(0, |delta, _| exchange(delta, upper_slot, upper))?;
    translation.edit(if is_same_page { 0 } else { 1 }, |delta, _| {
        initialize_if(is_new_page && !is_same_page, delta, INNER)?;
        delta.push(SpGistEdit::Put(lower_slot, lower))
    })
}

/// A chain of leaves becomes an inner tuple, with its leaves on one or two pages.
pub fn split_leaves(translation: &mut Translation) -> Result<()> {
    const SOURCE: u8 = 0;
    const DESTINATION: u8 = 1;
    const INNER_PAGE: u8 = 2;
    const PARENT_PAGE: u8 = 3;

    let split = LeafSplit::read(translation.main())?;
    let inner = Tid { block: translation.block_number(INNER_PAGE)?, slot: split.inner_slot };
    // A root that splits becomes the inner page, so all its leaves go to the destination.
    if !split.is_root {
        translation.edit(SOURCE, |delta, _| {
            initialize_if(split.clears_source, delta, LEAF | split.nulls)?;
            if !split.clears_source {
                delta.push(split.mover.retire(split.old_slots, inner))?;
            }
            split.put_leaves(delta, false)
        })?;
    }
    if translation.has_block(DESTINATION) {
        translation.edit(DESTINATION, |delta, _| {
            initialize_if(split.is_new_destination, delta, LEAF | split.nulls)?;
            split.put_leaves(delta, true)
        })?;
    }
    translation.edit(INNER_PAGE, |delta, _| {
        initialize_if(split.is_new_inner_page, delta, INNER | split.nulls)?;
        delta.push(SpGistEdit::Put(inner.slot, split.inner))
    })?;
    if split.parent_is_on_inner_page {
        link(translation, INNER_PAGE, split.parent, inner)?;
    }
    if translation.has_block(PARENT_PAGE) {
        link(translation, PARENT_PAGE, split.parent, inner)?;
    }
    Ok(())
}

struct LeafSplit<'a> {
    is_root: bool,
    clears_source: bool,
    is_new_destination: bool,
    inner_slot: u16,
    is_new_inner_page: bool,
    nulls: u16,
    parent_is_on_inner_page: bool,
    parent: Parent,
    mover: Mover,
    old_slots: Slots<'a>,
    new_slots: Slots<'a>,
    /// For each leaf, whether it goes to the destination.
    departures: &'a [u8],
    inner: &'a [u8],
    leaves: Reader<'a>,
}

impl<'a> LeafSplit<'a> {
    fn read(mut main: Reader<'a>) -> Result<Self> {
        let (is_root, old_count, new_count) = (main.bool()?, main.skip(1)?.u16()?, main.u16()?);
        Ok(Self {
            is_root,
            clears_source: main.bool()?,
            is_new_destination: main.bool()?,
            inner_slot: main.u16()?,
            is_new_inner_page: main.bool()?,
            nulls: nulls_flag(main.bool()?),
            parent_is_on_inner_page: main.bool()?,
            parent: read_parent(main.skip(1)?)?,
            mover: Mover::read(main.skip(2)?)?,
            old_slots: Slots::read(&mut main, old_count)?,
            new_slots: Slots::read(&mut main, new_count)?,
            departures: main.take(new_count.into())?,
            inner: layout::read_inner(&mut main)?,
            leaves: main,
        })
    }

    fn put_leaves(&self, delta: &mut Delta, is_destination: bool) -> Result<()> {
        let mut leaves = self.leaves.clone();
        for (slot, departs) in self.new_slots.iter().zip(self.departures) {
            let leaf = layout::read_leaf(&mut leaves)?;
            if (*departs != 0) == is_destination {
                delta.push(SpGistEdit::Put(slot, leaf))?;
            }
        }
        if !leaves.is_empty() {
            return Err(Error::damaged("it has more leaves than it counts"));
        }
        Ok(())
    }
}

/// The transaction that moves tuples.
#[derive(Clone, Copy)]
pub struct Mover {
    xid: u32,
    is_building_index: bool,
}

impl Mover {
    pub fn read(main: &mut Reader) -> Result<Self> {
        let mover = Self { xid: main.u32()?, is_building_index: main.bool()? };
        main.skip(3)?;
        Ok(mover)
    }

    /// Nobody searches an index that is being built, so that needs no redirect.
    fn retire(self, slots: Slots, target: Tid) -> SpGistEdit {
        let redirect = StandIn::Redirect { target, xid: self.xid };
        SpGistEdit::Retire(
            slots,
            if self.is_building_index { StandIn::Placeholder } else { redirect },
        )
    }
}

fn read_parent(main: &mut Reader) -> Result<Parent> {
    Ok(Parent { slot: main.u16()?, node: main.u16()? })
}

fn link(translation: &mut Translation, id: u8, parent: Parent, child: Tid) -> Result<()> {
    translation.edit(id, |delta, _| delta.push(SpGistEdit::Link { parent, child }))
}

/// Unlike [`Edit::ReplaceItem`], this puts the new tuple below all others.
fn exchange(delta: &mut Delta, slot: u16, tuple: &[u8]) -> Result<()> {
    delta.push(Edit::RemoveItem(slot))?;
    delta.push(Edit::InsertItem(slot, tuple))
}
