//! Which files exist and how long they are.
//!
//! Postgres does not log the growth of a fork: a fork is as long as the last block that any record
//! has named. Blocks below that which no record has named are absent, and read as zeros.

use bytes::Bytes;
use foldhash::HashMap;
use silt_base::{Key, KeyRange, Lsn, Result, Value};

use super::{Before, Output};
use crate::free_space::{self, Edit, MapPage};
use crate::key::{self, Database};
use crate::redo::{self, visibility};
use crate::wal::effect::{FileEffect, Truncation};
use crate::{Fork, PageId, RelationFile, Store, state};

/// The cache starts again when it is full, which a working set of this size rarely makes it.
const CACHED_SIZES_MAX: usize = 16_384;

/// Only shard zero fills these caches. Other shards just write and erase pages.
#[derive(Default)]
pub struct Files {
    /// In blocks; `None` for a fork that does not exist.
    sizes: HashMap<(RelationFile, Fork), Option<u32>>,
    pub(super) map_pages: HashMap<Key, MapPage>,
    /// The last page that the present record writes in each fork.
    written: Vec<PageId>,
}

impl Files {
    pub fn write_page(&mut self, page: PageId, value: Value, output: &mut Output) {
        match (page.fork, value) {
            // A copied relation's map arrives as logged images. The map's own deltas are of
            // another kind, so these are replayed at once.
            (Fork::FreeSpace, Value::Seed(seed)) => {
                let image = redo::replay(None, &[(Lsn::ZERO, seed)]).ok();
                output.write(page.key(), Value::Image(MapPage::new(image.as_deref()).into()));
                self.map_pages.remove(&page.key());
            }
            (Fork::FreeSpace, _) => return,
            (_, value) => output.write(page.key(), value),
        }
        if output.holds_metadata() {
            self.note_written(page);
        }
    }

    pub(super) fn note_written(&mut self, page: PageId) {
        let same_fork =
            |other: &&mut PageId| (other.relation, other.fork) == (page.relation, page.fork);
        match self.written.iter_mut().find(same_fork) {
            Some(last) => last.block = last.block.max(page.block),
            None => self.written.push(page),
        }
    }

    /// Ends a record: makes each fork long enough for the pages written to it.
    pub async fn extend_forks(
        &mut self,
        before: &Before<'_, impl Store>,
        output: &mut Output,
    ) -> Result<()> {
        while let Some(PageId { relation, fork, block }) = self.written.pop() {
            if self.size(relation, fork, before).await?.unwrap_or(0) <= block {
                self.set_size(relation, fork, block.saturating_add(1), output);
            }
        }
        Ok(())
    }

    pub async fn apply(
        &mut self,
        effect: &FileEffect<'_>,
        before: &Before<'_, impl Store>,
        output: &mut Output,
    ) -> Result<()> {
        match *effect {
            FileEffect::CreateFork(relation, fork) if output.holds_metadata() => {
                self.create_fork(relation, fork, before, output).await?;
            }
            FileEffect::CreateFork(..) => {}
            FileEffect::Truncate(truncation) => self.truncate(truncation, before, output).await?,
            FileEffect::CreateDatabase(database) => output.image(database.key(), &[]),
            FileEffect::CopyDatabase { to, .. } => self.drop_database(to, output),
            FileEffect::DropDatabase { id, tablespaces } => {
                for tablespace in tablespaces.iter().copied().map(u32::from_le_bytes) {
                    self.drop_database(Database { tablespace, id }, output);
                }
            }
            FileEffect::CreateTablespace(id) => output.image(key::tablespace(id), &[]),
            // Postgres has checked that nothing is left in it but empty directories.
            FileEffect::DropTablespace(id) => {
                output.erase(key::tablespace_range(id, key::DATABASE));
                output.erase(key::tablespace(id)..=key::tablespace(id));
                self.erase_everywhere(|kind| key::tablespace_range(id, kind), output);
            }
            FileEffect::RelationMap(database, map) => {
                output.write(database.key(), Value::Image(Bytes::copy_from_slice(map)));
            }
        }
        Ok(())
    }

    pub fn drop_relation(&mut self, relation: RelationFile, output: &mut Output) {
        for kind in key::RELATION_KINDS {
            output.erase(relation.range(kind));
        }
        for fork in Fork::ALL {
            self.sizes.remove(&(relation, fork));
        }
        self.map_pages.retain(|key, _| !relation.range(key::FREE_SPACE).contains(key));
    }

    /// Gives a fork its length, or with `None` removes it.
    pub fn resize(
        &mut self,
        relation: RelationFile,
        fork: Fork,
        blocks: Option<u32>,
        output: &mut Output,
    ) {
        let gone = relation.page(fork, blocks.unwrap_or(0)).onwards();
        self.map_pages.retain(|key, _| !gone.contains(key));
        output.erase(gone);
        self.sizes.remove(&(relation, fork));
        let size = relation.size_key(fork);
        match blocks {
            Some(blocks) => output.image(size, &blocks.to_le_bytes()),
            None => output.erase(size..=size),
        }
    }

    fn drop_database(&mut self, database: Database, output: &mut Output) {
        output.erase(database.range(key::DATABASE));
        self.erase_everywhere(|kind| database.range(kind), output);
    }

    fn erase_everywhere(&mut self, range: impl Fn(u8) -> KeyRange, output: &mut Output) {
        for kind in key::RELATION_KINDS {
            output.erase(range(kind));
        }
        self.sizes.clear();
        self.map_pages.clear();
    }

    async fn create_fork(
        &mut self,
        relation: RelationFile,
        fork: Fork,
        before: &Before<'_, impl Store>,
        output: &mut Output,
    ) -> Result<()> {
        // A database's first relation in another tablespace makes a directory there, unlogged.
        let directory = relation.directory().key();
        if before.store.get(directory, before.at).await?.is_none() {
            output.image(directory, &[]);
        }
        if self.size(relation, fork, before).await?.is_none() {
            self.set_size(relation, fork, 0, output);
        }
        Ok(())
    }

    async fn truncate(
        &mut self,
        truncation: Truncation,
        before: &Before<'_, impl Store>,
        output: &mut Output,
    ) -> Result<()> {
        let Truncation { relation, blocks, .. } = truncation;
        if truncation.includes(Fork::Main) {
            self.shorten(relation.page(Fork::Main, blocks), before, output).await?;
        }
        if truncation.includes(Fork::Visibility) {
            if let Some((block, clear)) = visibility::truncate(blocks) {
                let key = relation.page(Fork::Visibility, block).key();
                if output.holds(key) && before.store.get(key, before.at).await?.is_some() {
                    output.write(key, clear);
                }
            }
            let end = relation.page(Fork::Visibility, visibility::pages_for(blocks));
            self.shorten(end, before, output).await?;
        }
        if truncation.includes(Fork::FreeSpace) && output.holds_metadata() {
            // The upper levels may now promise too much, which Postgres corrects as it searches.
            let [leaf, ..] = free_space::path_to(blocks);
            let page = relation.page(Fork::FreeSpace, leaf.block);
            if self.size(relation, Fork::FreeSpace, before).await? > Some(leaf.block) {
                output.delta(page.key(), &Edit::ClearFrom { slot: leaf.slot }.encode());
                self.shorten(PageId { block: leaf.block + 1, ..page }, before, output).await?;
                self.map_pages.clear();
            }
        }
        Ok(())
    }

    /// Removes `end` and the pages after it.
    async fn shorten(
        &mut self,
        end: PageId,
        before: &Before<'_, impl Store>,
        output: &mut Output,
    ) -> Result<()> {
        let PageId { relation, fork, block } = end;
        output.erase(end.onwards());
        if output.holds_metadata() && self.size(relation, fork, before).await? > Some(block) {
            self.set_size(relation, fork, block, output);
        }
        Ok(())
    }

    pub(super) async fn size(
        &mut self,
        relation: RelationFile,
        fork: Fork,
        before: &Before<'_, impl Store>,
    ) -> Result<Option<u32>> {
        if let Some(size) = self.sizes.get(&(relation, fork)) {
            return Ok(*size);
        }
        let stored = Box::pin(before.store.get(relation.size_key(fork), before.at)).await?;
        let size = stored.as_deref().map(state::decode_size).transpose()?;
        if self.sizes.len() >= CACHED_SIZES_MAX {
            self.sizes.clear();
        }
        self.sizes.insert((relation, fork), size);
        Ok(size)
    }

    fn set_size(&mut self, relation: RelationFile, fork: Fork, blocks: u32, output: &mut Output) {
        self.sizes.insert((relation, fork), Some(blocks));
        output.image(relation.size_key(fork), &blocks.to_le_bytes());
    }
}
