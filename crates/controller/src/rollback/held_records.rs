//! Has acceptors hold a branch's record while object storage does not take it.
//!
//! The branch takes commits meanwhile, and an old catalog could not adopt it. The leader puts each
//! held record once it can. If that comes from a catalog that was lost, it also adopts the branch:
//! no acceptor runs yet when a loss is accepted.

use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use silt_base::{Membership, NodeName, Result};
use silt_objects::{delete_all, first_members_path};
use silt_wire::Role;
use silt_wire::protocol::log::{self, HeldRecord};
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};

use super::later_branches::set_aside;
use super::{CatalogRestore, WalSearch, members_object};
use crate::history;
use crate::rows::{
    Branch, BranchRecord, DeletionHold, Key, LostEdition, Pin, Row, Timeline, TimelineRef,
};

/// Nearly every put ends sooner, and so costs the acceptors nothing.
const PUT_PATIENCE: Duration = Duration::from_millis(250);
const CALL_TIMEOUT: Duration = Duration::from_secs(5);
const ATTEMPTS: usize = 3;
const INTERVAL: Duration = Duration::from_secs(2);

impl WalSearch {
    /// Puts the object of the timeline's first members, and gives it to those unless that soon succeeds.
    pub(super) async fn put_or_hand_over(
        &self,
        timeline: &Timeline,
        object: Vec<u8>,
    ) -> Result<()> {
        let TimelineRef { tenant, id } = timeline.reference();
        let members = Vec::from_iter(timeline.seats().map(|it| self.holder(it.member.node)));
        let (rows, copy) = (self.rows.clone(), Bytes::from(object.clone()));
        let (stored, is_stored) = oneshot::channel();
        tokio::spawn(async move {
            if let Ok(Ok(())) = timeout(PUT_PATIENCE, is_stored).await {
                return;
            }
            let (rows, copy) = (&rows, &copy);
            let hand_over = |member: log::Client| async move {
                for _ in 0..ATTEMPTS {
                    let attempt = async {
                        let lost_edition =
                            rows.get(&Key::all()).await?.map_or(0, |LostEdition(it)| it);
                        let record = HeldRecord { tenant, timeline: id, lost_edition };
                        member.hold_record(record, copy.clone()).await
                    };
                    let Err(error) = attempt.await else { return };
                    tracing::debug!(timeline = %id, %error, "cannot hand a record to an acceptor");
                    sleep(INTERVAL).await;
                }
            };
            join_all(members.into_iter().map(hand_over)).await;
        });
        self.create(&first_members_path(tenant, id), object).await?;
        stored.send(()).ok();
        Ok(())
    }

    pub async fn keep_collecting_records(&self) {
        loop {
            sleep(INTERVAL).await;
            // A catalog that may be old must not take a missing timeline for a reclaimed one.
            if !self.nodes.is_leader() || !self.rollback_guard.is_vouched_for() {
                continue;
            }
            let names = Vec::from_iter(
                self.nodes
                    .roster()
                    .of(Role::Acceptor)
                    .filter(|it| !it.is_down())
                    .map(|it| it.row.name),
            );
            let collect = |node| async move {
                if let Err(error) = self.collect_records(&self.holder(node)).await {
                    tracing::debug!(%node, %error, "cannot collect the records that an acceptor holds");
                }
            };
            join_all(names.into_iter().map(collect)).await;
        }
    }

    async fn collect_records(&self, holder: &log::Client) -> Result<()> {
        let (mut released, mut outcome) = (Vec::new(), Ok(()));
        let mut restores = Vec::<CatalogRestore>::new();
        for record in holder.held_records(Vec::new()).await? {
            let timeline = TimelineRef { tenant: record.tenant, id: record.timeline };
            // Once deletions are released, what the branch needs may be gone.
            let hold = self.rows.get(&Key::<DeletionHold>::all()).await?;
            let lost = hold.map(|it| it.lost).filter(|lost| *lost != record.lost_edition);
            if lost.is_some() || self.is_reachable(timeline).await? {
                // The outage may go on, and the records of ended runs must not pile up behind it.
                if outcome.is_ok() {
                    outcome = self.put_held(holder, record, lost.is_some()).await;
                }
                if outcome.is_err() {
                    continue;
                }
            }
            let late_for = Some(record.tenant);
            if let Some(lost) = lost.filter(|_| restores.iter().all(|it| it.late_for != late_for)) {
                let (rows, objects) = (self.rows.clone(), self.objects.clone());
                restores.push(CatalogRestore { rows, objects, lost, late_for });
            }
            released.push(record);
        }
        for restore in restores {
            restore.adopt_all().await?;
        }
        if !released.is_empty() {
            // The catalog may have been put back under this controller.
            self.rollback_guard.confirm().await?;
            holder.held_records(released).await?;
        }
        outcome
    }

    async fn put_held(
        &self,
        holder: &log::Client,
        record: HeldRecord,
        is_lost: bool,
    ) -> Result<()> {
        let timeline = TimelineRef { tenant: record.tenant, id: record.timeline };
        let path = first_members_path(timeline.tenant, timeline.id);
        let object = holder.read_record(record).await?;
        let unknown = match is_lost && self.rows.get(&Timeline::at(timeline)).await?.is_none() {
            true => members_object::branch_record(&path, &object).ok().flatten(),
            false => None,
        };
        // The holder may have been away while the branch was purged.
        if let Some(unknown) = &unknown
            && self.unchecked_log(&unknown.timeline).is_gone().await
        {
            return Ok(());
        }
        let is_new = self.create(&path, object.into()).await?;
        if let Some(unknown) = &unknown {
            self.take_name_from_dead_self(unknown).await?;
        }
        // It may have been reclaimed before the put landed.
        if is_new && !is_lost && !self.is_reachable(timeline).await? {
            delete_all(&self.objects, vec![path]).await?;
        }
        Ok(())
    }

    /// A reset in the outage deleted the former WAL but not its record, so the restore adopted that.
    async fn take_name_from_dead_self(&self, later: &BranchRecord) -> Result<()> {
        let free = self.rows.transact(|transaction| async move {
            let holder = transaction.get(&later.branch.key()).await?;
            let is_self = |it: &Branch| it.id == later.branch.id && it.change.is_none();
            let Some(holder) = holder.filter(is_self) else { return Ok(()) };
            let mut former = history::row_of(&transaction, holder.timeline_ref()).await?;
            if former.membership == Some(Membership::UNKNOWN) {
                former.membership = self.first_members(former.reference()).await?;
            }
            if former.id != later.timeline.id
                && former.seats().next().is_some()
                && self.unchecked_log(&former).is_gone().await
            {
                transaction.delete(holder.key());
                transaction.put(&set_aside(holder));
            }
            Ok(())
        });
        free.await
    }

    async fn is_reachable(&self, timeline: TimelineRef) -> Result<bool> {
        let Some(row) = self.rows.get(&Timeline::at(timeline)).await? else { return Ok(false) };
        Ok(!row.is_ended || self.rows.first(&Pin::on(row.id)).await?.is_some())
    }

    fn holder(&self, node: NodeName) -> log::Client {
        log::Client::new(&self.nodes.dialer, node).with_timeout(CALL_TIMEOUT)
    }
}
