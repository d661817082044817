//! Frees the layers that the shards of a split tenant inherited, once none of them lists them.
//!
//! A split copies nothing. Each new shard is a successor of the old shard's owner: it starts from
//! the old shard's newest manifest, lists its layers where they are, and ignores its siblings' keys.
//!
//! Invariants:
//!
//! 1. The catalog confirms no generation of an old shard again, so its owner deletes nothing that
//!    its last confirmed manifest, or a later one, lists.
//! 2. An owner deletes only objects of its own shard, so never an inherited layer.
//! 3. Once a shard has a confirmed manifest, every later one descends from it, even across further
//!    splits. So the inherited layers that the shard and its successors need only get fewer.
//!
//! By 3, an object of an old shard is garbage once *every* present shard has a confirmed manifest
//! that does not list it. That stays true, so a collection may be late, repeated or cut short.

use std::collections::HashSet;
use std::sync::Arc;

use silt_base::{Error, Inherited, Result, Shard, TenantId, TimelineId, planted};
use silt_objects::Objects;

use crate::run::Run;
use crate::storage::{ShardObject, delete_shard_objects, shard_objects};

/// Deletes what earlier shards stored of a timeline and no present shard needs. `reports` has one
/// [`crate::Cleaned::inherited`] for each present shard, in order.
pub async fn collect_inherited(
    objects: &Objects,
    tenant: TenantId,
    timeline: TimelineId,
    reports: &[Inherited],
) -> Result<()> {
    let stored = shard_objects(objects, tenant, timeline).await?;
    delete_shard_objects(objects, garbage(stored, reports)?).await
}

/// What `shard` lists of earlier shards' layers, if `runs` are those of its confirmed manifest.
pub(crate) fn inherited_by(shard: Shard, runs: &[Arc<Run>]) -> Inherited {
    let records = runs.iter().flat_map(|run| &run.layers).map(|layer| &layer.record);
    let layers = records.filter(|record| record.shard != shard).map(|record| record.id.0);
    Inherited { shard, layers: layers.collect() }
}

fn garbage(mut stored: Vec<ShardObject>, reports: &[Inherited]) -> Result<Vec<ShardObject>> {
    let count = reports.first().map_or(1, |report| report.shard.count);
    if !reports.iter().map(|report| report.shard).eq(Shard::all(count)) {
        return Err(Error::internal("layers may be collected only on the word of every shard"));
    }
    let heard = if planted::is_on("collection-ignores-siblings") { &reports[..1] } else { reports };
    let needed: HashSet<_> = heard.iter().flat_map(|report| &report.layers).collect();
    // A greater count belongs to a later split, of which these reports say nothing.
    stored.retain(|object| {
        object.shard.count < count && object.layer.is_none_or(|id| !needed.contains(&id.0))
    });
    Ok(stored)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::format::LayerId;

    #[test]
    fn only_what_earlier_shards_stored_and_no_present_one_lists_is_garbage() {
        let object = |name: &str, count, id: Option<u8>| ShardObject {
            path: name.into(),
            shard: Shard { number: 0, count },
            layer: id.map(|id| LayerId([id; 16])),
        };
        let stored = || {
            vec![
                object("old manifest", 1, None),
                object("listed by one", 1, Some(1)),
                object("listed by none", 1, Some(2)),
                object("present", 2, Some(3)),
                object("later", 4, None),
            ]
        };
        let report = |number, layers| Inherited { shard: Shard { number, count: 2 }, layers };
        let reports = [report(0, vec![]), report(1, vec![[1; 16]])];
        let doomed = garbage(stored(), &reports).unwrap().into_iter().map(|it| it.path.to_string());
        assert_eq!(Vec::from_iter(doomed), ["old manifest", "listed by none"]);
        assert!(garbage(stored(), &reports[..1]).is_err());
        assert!(garbage(stored(), &[]).is_err());
    }
}
