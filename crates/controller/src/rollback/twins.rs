//! Leaves each branch's id to one row, after an old catalog has adopted later branches.
//!
//! An undelete keeps the id, so the catalog may have the branch twice: as it was, deleted or under
//! another name, and as it became. The id is part of a deleted branch's key, so one could overwrite the other.

use std::collections::{HashMap, HashSet};
use std::future::ready;

use futures::{StreamExt, TryStreamExt};
use silt_base::Result;

use super::CatalogRestore;
use crate::rows::{Branch, BranchId, DeletedBranch, Key, Row, Timeline};

impl CatalogRestore {
    /// The latest keeps the id, by which its forks and tokens know it. All keep their passwords.
    pub(super) async fn separate_twins(&self) -> Result<()> {
        let all = || {
            let deleted = self.rows.scan(Key::all()).map_ok(|it: DeletedBranch| it.branch);
            self.rows.scan(Key::<Branch>::all()).chain(deleted)
        };
        let mut seen = HashSet::new();
        let shared = all().map_ok(|it| it.id.0).try_filter(|id| ready(!seen.insert(*id)));
        let shared: HashSet<_> = shared.try_collect().await?;
        if shared.is_empty() {
            return Ok(());
        }
        let (mut twins, mut dated) =
            (all().try_filter(|it| ready(shared.contains(&it.id.0))), Vec::new());
        while let Some(twin) = twins.try_next().await? {
            let timeline = self.rows.get(&Timeline::at(twin.timeline_ref())).await?;
            dated.push((timeline.and_then(|it| it.created_at), twin.id.0, twin.timeline));
        }
        dated.sort_unstable();
        let latest: HashMap<_, _> = dated.into_iter().map(|(_, id, on)| (id, on)).collect();
        let is_earlier = |it: &Branch| latest.get(&it.id.0).is_some_and(|on| *on != it.timeline);
        let live = self.rewrite(|transaction, branch: Branch| {
            if is_earlier(&branch) {
                transaction.put(&Branch { id: BranchId::generate(), ..branch });
            }
        });
        live.await?;
        let deleted = self.rewrite(|transaction, mut deleted: DeletedBranch| {
            if is_earlier(&deleted.branch) {
                transaction.delete(deleted.key());
                deleted.branch.id = BranchId::generate();
                transaction.put(&deleted);
            }
        });
        deleted.await
    }
}
