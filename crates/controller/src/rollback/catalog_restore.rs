//! Makes an old catalog the true one, once an operator has given the newest up.

use futures::TryStreamExt;
use silt_base::{Membership, Result, TenantId};
use silt_consensus::old_catalog::{generation_floor, skip_past};
use silt_objects::Objects;

use super::deadlines;
use crate::migrations::reached;
use crate::rows::{
    Appointment, DeletionHold, Edition, Key, LostEdition, Owners, Raises, Row, Rows, Ticket,
    Timeline, Transaction, Version, Work,
};

const ROWS_AT_ONCE: usize = 32;

/// Several controllers may run it side by side, or one again after a crash. So each step can be
/// repeated, and none writes anything once the first controller has finished and is serving.
pub struct CatalogRestore {
    pub rows: Rows,
    pub objects: Objects,
    pub lost: u64,
    /// Set if the loss was accepted before, and records of this tenant have turned up since.
    pub late_for: Option<TenantId>,
}

impl CatalogRestore {
    /// Generations that the lost catalog gave out are passed over, and an upgrade that it finished stays so.
    ///
    /// Any timeline may have had a first writer or other acceptors since, so each is doubted until
    /// [`super::WalSearch`] has found its WAL.
    pub async fn run(&self) -> Result<()> {
        tracing::warn!(edition = self.lost, "going on with an old catalog, as told");
        if let Some(reached) = reached::newest(&self.objects).await? {
            crate::migrations::check_not_too_new(reached)?;
            let keep_finished = self.rewrite(|transaction, stored: Version| {
                transaction.put(&Version { cluster: stored.cluster.max(reached), ..stored });
            });
            keep_finished.await?;
        }
        self.adopt_all().await?;
        let floor = generation_floor(self.lost);
        let skip = self.rewrite(|transaction, mut owners: Owners| {
            for owner in &mut owners.shards {
                // A second skip would use up the generations of a later loss.
                if owner.generation != floor {
                    owner.generation = skip_past(owner.generation, floor);
                }
            }
            transaction.put(&owners);
        });
        skip.await?;
        let unverified_generation = self.rewrite(|transaction, row: Timeline| {
            if row.membership.is_some() || !row.is_ended {
                self.put_in_doubt(transaction, row);
            }
        });
        unverified_generation.await?;
        // The lost catalog may have seen them spent.
        self.rewrite(|transaction, ticket: Ticket| transaction.delete(ticket.key())).await?;
        deadlines::lift_all(self).await?;
        let newer = |newest, row: Timeline| std::future::ready(Ok(row.created_at.max(newest)));
        let newest_timeline = self.rows.scan(Key::all()).try_fold(None, newer).await?;
        let finish = self.rows.transact(|transaction| async move {
            if !self.is_finished(&transaction).await? {
                transaction.put(&LostEdition(self.lost));
                transaction.put(&DeletionHold { lost: self.lost, newest_timeline });
                transaction.put(&Edition(self.lost));
                let raises = transaction.get(&Key::<Raises>::all()).await?.unwrap_or_default();
                transaction.put(&raises.after_loss(self.lost));
                transaction.delete(Key::<Appointment>::all());
            }
            Ok(())
        });
        finish.await
    }

    pub async fn adopt_all(&self) -> Result<()> {
        Box::pin(self.adopt_later_branches()).await?;
        Box::pin(self.separate_twins()).await
    }

    pub(super) fn put_in_doubt(&self, transaction: &Transaction, row: Timeline) {
        let membership = row.membership.clone().or(Some(Membership::UNKNOWN));
        let unverified_generation = Some(generation_floor(self.lost));
        transaction.put(&Work::FinishMove(row.reference()).now());
        transaction.put(&Timeline { membership, unverified_generation, ..row });
    }

    /// Changes each row of a table, in a transaction of its own.
    pub(super) async fn rewrite<R: Row + Sync + 'static>(
        &self,
        change: impl Fn(&Transaction, R) + Sync,
    ) -> Result<()> {
        let change = &change;
        let rewrite_one = |stale: R| async move {
            let key = &stale.key();
            let rewrite = self.rows.transact(|transaction| async move {
                let read = tokio::try_join!(transaction.get(key), self.is_finished(&transaction));
                if let (Some(row), false) = read? {
                    change(&transaction, row);
                }
                Ok(())
            });
            rewrite.await
        };
        self.rows.scan(Key::all()).try_for_each_concurrent(ROWS_AT_ONCE, rewrite_one).await
    }

    pub(super) async fn is_finished(&self, transaction: &Transaction) -> Result<bool> {
        let keys = (Key::<DeletionHold>::all(), Key::<LostEdition>::all());
        let (hold, last) = tokio::try_join!(transaction.get(&keys.0), transaction.get(&keys.1))?;
        let is_held = hold.is_some_and(|it| it.lost == self.lost);
        if self.late_for.is_some() {
            return Ok(!is_held);
        }
        if last.is_none_or(|LostEdition(last)| last != self.lost) {
            return Ok(false);
        }
        // Silt 0.2 accepts a loss, but adopts and holds nothing. The first start can make up for that.
        let is_raised = |Edition(edition)| edition != self.lost;
        Ok(is_held || transaction.get(&Key::all()).await?.is_none_or(is_raised))
    }

    /// Runs it again for a loss that was accepted before, if that has left something undone.
    pub async fn complete_earlier(rows: Rows, objects: Objects) -> Result<()> {
        let Some(LostEdition(lost)) = rows.get(&Key::all()).await? else { return Ok(()) };
        let restore = &Self { rows, objects, lost, late_for: None };
        match restore.rows.transact(|it| async move { restore.is_finished(&it).await }).await? {
            true => Ok(()),
            false => Box::pin(restore.run()).await,
        }
    }
}
