//! Makes an old catalog safe to go on with. The lost one may have done anything since.
//!
//! | Since then, it may have | So |
//! |---|---|
//! | split a tenant | the split is made again |
//! | given a shard new generations | all of them are passed over |
//! | given a fork its first writer | the fork waits until its WAL has been looked for |
//! | moved a timeline's WAL | acceptors are asked for the membership before it next changes |

use futures::TryStreamExt;
use silt_api::Timestamp;
use silt_base::{Generation, Member, Membership, Result};
use silt_objects::Objects;

use super::shard_counts;
use crate::rows::{CatalogLoss, Key, Node, Owners, Row, Rows, Timeline, Work};

/// More than one shard or timeline goes through in one edition.
const GENERATIONS_PER_EDITION: u64 = 1 << 20;
const ROWS_AT_ONCE: usize = 64;

/// `edition` is at least the lost catalog's last, and `joined` has acceptors that the old one may
/// not know. Nothing else may use the catalog meanwhile. It is safe to repeat.
pub async fn start_over(
    rows: &Rows,
    objects: &Objects,
    edition: u64,
    joined: Vec<Member>,
) -> Result<()> {
    // It grows with the edition, or a backup that is used twice would repeat its generations.
    let generation = Generation((edition + 1) * GENERATIONS_PER_EDITION);
    note_loss(rows, generation, joined).await?;
    shard_counts::repeat_splits(rows, objects).await?;
    let skip = |stale: Owners| async move {
        let key = &stale.key();
        let skip = rows.transact(|transaction| async move {
            let Some(mut owners) = transaction.get(key).await? else { return Ok(()) };
            for owner in &mut owners.shards {
                owner.generation = owner.generation.max(generation);
            }
            transaction.put(&owners);
            Ok(())
        });
        skip.await
    };
    rows.scan(Key::all()).try_for_each_concurrent(ROWS_AT_ONCE, skip).await?;
    let doubt = |stale: Timeline| async move {
        if stale.membership.is_some() || stale.is_ended {
            return Ok(());
        }
        let key = &stale.key();
        let doubt = rows.transact(|transaction| async move {
            if let Some(row) = transaction.get(key).await?.filter(|it| it.membership.is_none()) {
                transaction.put(&Work::FinishMove(row.reference()).now());
                transaction.put(&Timeline { membership: Some(Membership::UNKNOWN), ..row });
            }
            Ok(())
        });
        doubt.await
    };
    rows.scan(Key::all()).try_for_each_concurrent(ROWS_AT_ONCE, doubt).await
}

/// Records the acceptors' disks, before heartbeats can replace them with empty ones.
async fn note_loss(rows: &Rows, generation: Generation, joined: Vec<Member>) -> Result<()> {
    let is_sought = |any, row: Timeline| async move { Ok(any || row.has_unknown_members()) };
    let earlier = match rows.scan(Key::all()).try_fold(false, is_sought).await? {
        true => rows.get(&Key::<CatalogLoss>::all()).await?,
        false => None,
    };
    let nodes = rows.all(Key::<Node>::all()).await?;
    let acceptors = earlier.into_iter().flat_map(|loss| loss.acceptors).chain(joined);
    let acceptors = acceptors.chain(nodes.iter().filter_map(Node::member)).collect();
    let loss = CatalogLoss { at: Timestamp::now(), generation, acceptors };
    rows.write(|transaction| transaction.put(&loss)).await
}
