//! Notes in object storage how many shards each tenant has, for a catalog that is restored from a
//! backup made before a split. With the old count it would look for layers that may be gone, and
//! its owners would delete layers that the new shards' manifests list.

use std::collections::HashMap;

use futures::TryStreamExt;
use object_store::ObjectStoreExt;
use silt_api::Timestamp;
use silt_base::{Result, Shard, TenantId};
use silt_objects::{Objects, SHARD_COUNTS, classify, shard_counts_prefix};

use crate::cluster::{set_owners, split};
use crate::rows::{Key, Owners, Row, Rows, Tenant};

/// Call it before `shard`'s owner is told its generation, and so before the shard stores anything.
pub async fn note(objects: &Objects, tenant: TenantId, shard: Shard) -> Result<()> {
    if shard.count > 1 {
        let path = shard_counts_prefix(tenant).join(shard.count.to_string());
        objects.put(&path, Default::default()).await.map_err(classify)?;
    }
    Ok(())
}

/// Makes again the splits that an old catalog lacks.
pub async fn repeat_splits(rows: &Rows, objects: &Objects) -> Result<()> {
    let mut counts: HashMap<TenantId, u8> = HashMap::new();
    let mut notes = objects.list(Some(&SHARD_COUNTS.into()));
    while let Some(note) = notes.try_next().await.map_err(classify)? {
        let path = note.location;
        let parse =
            || Some((path.parts().nth(1)?.as_ref().parse().ok()?, path.filename()?.parse().ok()?));
        let Some((tenant, count)) = parse() else { continue };
        counts.entry(tenant).and_modify(|most| *most = u8::max(count, *most)).or_insert(count);
    }
    for (&tenant, &count) in &counts {
        let repeat = rows.transact(|transaction| async move {
            let before = transaction.get(&Owners::at(tenant)).await?;
            if let Some(before) = before.filter(|owners| owners.count() < count) {
                split::check_count(before.count(), count)?;
                let after = split::owners_after(&before, count, Timestamp::now(), |_| None);
                set_owners(&transaction, Some(&before), Some(&after));
            }
            Ok(())
        });
        repeat.await?;
    }
    let mut tenants = rows.scan(Key::<Tenant>::all());
    while let Some(tenant) = tenants.try_next().await? {
        let split_into = counts.get(&tenant.facts.id).copied();
        if split_into > Some(tenant.shard_count()) {
            let key = &tenant.key();
            let show = rows.transact(|transaction| async move {
                let now = transaction.get(key).await?;
                now.into_iter().for_each(|now| transaction.put(&Tenant { split_into, ..now }));
                Ok(())
            });
            show.await?;
        }
    }
    Ok(())
}
