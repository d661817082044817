//! One record on its way to becoming deltas: what the access methods' modules work with.

use silt_base::{Error, Result};

use super::delta::{Delta, Deltas};
use super::edit::Edit;
use crate::PageId;
use crate::reader::Reader;
use crate::wal::record::{Block, Image, Record};

pub(super) struct Translation<'a> {
    pub record: &'a Record<'a>,
    deltas: &'a mut Deltas,
    decompressed: &'a mut Vec<u8>,
}

impl<'a> Translation<'a> {
    pub fn new(record: &'a Record, deltas: &'a mut Deltas, decompressed: &'a mut Vec<u8>) -> Self {
        Self { record, deltas, decompressed }
    }

    pub fn main(&self) -> Reader<'a> {
        Reader::new(self.record.main)
    }

    pub fn has_block(&self, id: u8) -> bool {
        self.record.block(id).is_some()
    }

    pub fn page(&self, id: u8) -> Result<PageId> {
        Ok(self.block(id)?.page)
    }

    pub fn block_number(&self, id: u8) -> Result<u32> {
        Ok(self.page(id)?.block)
    }

    /// Has `describe` write down the edits of block `id`, given that block's data, and stamps the
    /// page. It is not called if an image gives the page, since the data is then left out.
    pub fn edit(
        &mut self,
        id: u8,
        describe: impl FnOnce(&mut Delta, Reader<'a>) -> Result<()>,
    ) -> Result<()> {
        self.edit_unstamped(id, |delta, data| {
            describe(delta, data)?;
            delta.push(Edit::SetPageLsn)
        })
    }

    pub fn edit_unstamped(
        &mut self,
        id: u8,
        describe: impl FnOnce(&mut Delta, Reader<'a>) -> Result<()>,
    ) -> Result<()> {
        let block = self.block(id)?;
        match image_to_apply(block) {
            Some(_) => Ok(()),
            None => describe(self.deltas.entry(block.page), Reader::new(block.data)),
        }
    }

    /// Like [`Translation::edit`], for a change that even an image of the page lacks.
    pub fn edit_after_image(
        &mut self,
        id: u8,
        describe: impl FnOnce(&mut Delta) -> Result<()>,
    ) -> Result<()> {
        let block = self.block(id)?;
        self.restore(block)?;
        let delta = self.deltas.entry(block.page);
        describe(delta)?;
        delta.push(Edit::SetPageLsn)
    }

    /// The delta of a page that the record changes without naming it.
    pub fn implied(&mut self, page: PageId) -> &mut Delta {
        self.deltas.entry(page)
    }

    /// For a block that the record describes by its image alone.
    pub fn require_image(&self, id: u8) -> Result<()> {
        match image_to_apply(self.block(id)?) {
            Some(_) => Ok(()),
            None => Err(Error::damaged(format_args!("its block {id} has no image"))),
        }
    }

    /// Adds the images that are still due, and checks the blocks against the deltas.
    pub fn finish(mut self) -> Result<()> {
        let blocks = &self.record.blocks;
        for (index, block) in blocks.iter().enumerate() {
            if blocks[..index].iter().any(|earlier| earlier.page == block.page) {
                return Err(Error::damaged(format_args!("it names {} twice", block.page)));
            }
            if !self.is_seeded(block) {
                self.restore(block)?;
            }
            if block.will_initialize && !self.is_seeded(block) {
                return Err(Error::damaged(format_args!("it fails to build {}", block.page)));
            }
        }
        Ok(())
    }

    fn is_seeded(&self, block: &Block) -> bool {
        self.deltas.get(block.page).is_some_and(|delta| delta.is_seed)
    }

    fn restore(&mut self, block: &Block) -> Result<()> {
        let Some(image) = image_to_apply(block) else { return Ok(()) };
        let (start, end) = image.halves(self.decompressed)?;
        self.deltas.entry(block.page).push(Edit::Restore { start, end })
    }

    fn block(&self, id: u8) -> Result<&'a Block<'a>> {
        self.record.block(id).ok_or_else(|| Error::damaged(format_args!("it lacks block {id}")))
    }
}

fn image_to_apply<'a>(block: &Block<'a>) -> Option<Image<'a>> {
    block.image.filter(|image| image.applies)
}
