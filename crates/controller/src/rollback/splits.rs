//! Repeats the splits that an old catalog lacks. Its shards would look for layers that may be gone,
//! and their owners would delete layers that the new shards' manifests list.

use silt_base::{Result, Shard};

use super::CatalogRestore;
use crate::cluster::set_owners;
use crate::rows::{DeletedTenant, Owners, Tenant};

impl CatalogRestore {
    pub(super) async fn repeat_splits(&self) -> Result<()> {
        let counts = &silt_layers::noted_shard_counts(&self.objects).await?;
        if counts.is_empty() {
            return Ok(());
        }
        let split = self.rewrite(|transaction, before: Owners| {
            let noted = counts.get(&before.tenant);
            if let Some(&count) = noted.filter(|it| Shard::can_split(before.count(), **it)) {
                let nodes = Vec::from_iter(before.nodes().into_iter().cycle().take(count.into()));
                set_owners(transaction, Some(&before), Some(&before.split(&nodes)));
            }
        });
        split.await?;
        let has_news = |tenant: &mut Tenant| {
            let noted = counts.get(&tenant.facts.id).filter(|it| **it > tenant.shard_count());
            noted.inspect(|count| tenant.policy.split_into = Some(**count)).is_some()
        };
        let show = self.rewrite(|transaction, mut tenant: Tenant| {
            if has_news(&mut tenant) {
                transaction.put(&tenant);
            }
        });
        show.await?;
        let show_deleted = self.rewrite(|transaction, mut deleted: DeletedTenant| {
            if has_news(&mut deleted.tenant) {
                transaction.put(&deleted);
            }
        });
        show_deleted.await
    }
}
