//! Has acceptors hold a branch's record while object storage does not take it.
//!
//! The branch takes commits meanwhile, and an old catalog could not adopt it. The leader puts each
//! held record once it can. If that comes from a catalog that was lost, it also adopts the branch:
//! no acceptor runs yet when a loss is accepted.

use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use silt_base::{NodeName, Result};
use silt_objects::{delete_all, first_members_path};
use silt_wire::Role;
use silt_wire::protocol::log::{self, HeldRecord};
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};

use super::WalSearch;
use crate::bootstrap::CatalogRestore;
use crate::rows::{DeletionHold, Key, LostEdition, Pin, Timeline, TimelineRef};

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
        let is_new = self.create(&path, holder.read_record(record).await?.into()).await?;
        // It may have been reclaimed before the put landed.
        if is_new && !is_lost && !self.is_reachable(timeline).await? {
            delete_all(&self.objects, vec![path]).await?;
        }
        Ok(())
    }

    async fn is_reachable(&self, timeline: TimelineRef) -> Result<bool> {
        let Some(row) = self.rows.get(&Timeline::at(timeline)).await? else { return Ok(false) };
        Ok(!row.is_ended || self.rows.first(&Pin::on(row.id)).await?.is_some())
    }

    fn holder(&self, node: NodeName) -> log::Client {
        log::Client::new(&self.nodes.dialer, node).with_timeout(CALL_TIMEOUT)
    }
}
