//! Keeps free-space maps from the log alone, so that a restarted compute reuses vacuumed space.
//!
//! Records do not say how much room a page has, and its shard may be another. So a slot here
//! counts *vacancies*: the rows that vacuums have removed from the page, less those put there
//! since. To Postgres a page with a vacancy looks roomy; it checks, and corrects its own copy.
//!
//! Each false vacancy costs every new compute a page read. They are dropped on evidence: a table
//! grows only when Postgres has found no room in it.

use std::collections::hash_map::Entry;

use silt_base::Result;

use super::files::Files;
use super::{Before, Output};
use crate::free_space::{self, Address, Edit, MapPage};
use crate::wal::effect::FreeSpaceChange;
use crate::{Fork, PageId, RelationFile, Store};

/// A slot holds this plus its vacancies, or zero. In Postgres's units of 32 bytes it is room for
/// any row that is too short to be moved out of line.
const ROOMY: u8 = 64;
const CACHED_PAGES_MAX: usize = 128;

impl Files {
    pub async fn note_free_space_change(
        &mut self,
        free_space_change: FreeSpaceChange,
        before: &Before<'_, impl Store>,
        output: &mut Output,
    ) -> Result<()> {
        // Most rows go to tables that have never been vacuumed, or have no room.
        if let FreeSpaceChange::Taken { page, .. } = free_space_change
            && !self.may_have_room(page, before).await?
        {
            return Ok(());
        }
        Box::pin(self.update_map(free_space_change, before, output)).await
    }

    async fn may_have_room(
        &mut self,
        page: PageId,
        before: &Before<'_, impl Store>,
    ) -> Result<bool> {
        let [_, parent, _] = free_space::path_to(page.block);
        Ok(self.size(page.relation, Fork::FreeSpace, before).await?.is_some()
            && self.map_page(page.relation, parent, before).await?.maximum() > 0)
    }

    async fn update_map(
        &mut self,
        free_space_change: FreeSpaceChange,
        before: &Before<'_, impl Store>,
        output: &mut Output,
    ) -> Result<()> {
        let (FreeSpaceChange::Freed { page, .. }
        | FreeSpaceChange::Taken { page, .. }
        | FreeSpaceChange::Recyclable { page, .. }) = free_space_change;
        let [leaf, ..] = free_space::path_to(page.block);
        let old = self.map_page(page.relation, leaf, before).await?.get(leaf.slot);
        let clamp = |rows: u16| u8::try_from(rows).unwrap_or(u8::MAX);
        let new = match free_space_change {
            FreeSpaceChange::Freed { rows, .. } => old.max(ROOMY).saturating_add(clamp(rows)),
            FreeSpaceChange::Taken { rows, .. } => {
                Some(old.saturating_sub(clamp(rows))).filter(|left| *left > ROOMY).unwrap_or(0)
            }
            FreeSpaceChange::Recyclable { is_free: true, .. } => u8::MAX,
            FreeSpaceChange::Recyclable { is_free: false, .. } => 0,
        };
        if new != old {
            self.set_slots(page, new, before, output).await
        } else if matches!(free_space_change, FreeSpaceChange::Taken { .. })
            && self.size(page.relation, Fork::Main, before).await? <= Some(page.block)
        {
            self.note_full(page, before, output).await
        } else {
            Ok(())
        }
    }

    /// Sets the slot of `page`, and each one above it to the maximum below.
    async fn set_slots(
        &mut self,
        page: PageId,
        mut value: u8,
        before: &Before<'_, impl Store>,
        output: &mut Output,
    ) -> Result<()> {
        for address in free_space::path_to(page.block) {
            let edit = Edit::Set { slot: address.slot, value };
            value = self.edit_map(page.relation, address, edit, before, output).await?;
        }
        Ok(())
    }

    /// The table has grown by `page`. Postgres searched that page's leaf of the map directly, so
    /// the vacancies there are false. The others may be those of a vacuum that has yet to publish
    /// them: they are only hidden at the root, until a vacancy is next made or taken.
    async fn note_full(
        &mut self,
        page: PageId,
        before: &Before<'_, impl Store>,
        output: &mut Output,
    ) -> Result<()> {
        let [leaf, parent, root] = free_space::path_to(page.block);
        for (address, edit) in [
            (leaf, Edit::ClearFrom { slot: 0 }),
            (parent, Edit::Set { slot: parent.slot, value: 0 }),
            (root, Edit::ClearFrom { slot: 0 }),
        ] {
            self.edit_map(page.relation, address, edit, before, output).await?;
        }
        Ok(())
    }

    /// Writes `edit` unless it would change nothing, and returns the page's new maximum.
    async fn edit_map(
        &mut self,
        relation: RelationFile,
        address: Address,
        edit: Edit,
        before: &Before<'_, impl Store>,
        output: &mut Output,
    ) -> Result<u8> {
        let map = self.map_page(relation, address, before).await?;
        let changes = match edit {
            Edit::Set { slot, value } => map.get(slot) != value,
            Edit::ClearFrom { .. } => map.maximum() > 0,
        };
        if !changes {
            return Ok(map.maximum());
        }
        map.apply(edit);
        let (maximum, page) = (map.maximum(), relation.page(Fork::FreeSpace, address.block));
        output.delta(page.key(), &edit.encode());
        self.note_written(page);
        Ok(maximum)
    }

    async fn map_page(
        &mut self,
        relation: RelationFile,
        address: Address,
        before: &Before<'_, impl Store>,
    ) -> Result<&mut MapPage> {
        let key = relation.page(Fork::FreeSpace, address.block).key();
        if self.map_pages.len() >= CACHED_PAGES_MAX && !self.map_pages.contains_key(&key) {
            self.map_pages.clear();
        }
        Ok(match self.map_pages.entry(key) {
            Entry::Occupied(cached) => cached.into_mut(),
            Entry::Vacant(entry) => {
                let stored = Box::pin(before.store.get(key, before.at)).await?;
                entry.insert(MapPage::new(stored.as_deref()))
            }
        })
    }
}
