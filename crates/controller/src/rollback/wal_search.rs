//! Finds out where a timeline's WAL is, after an old catalog has taken the place of a lost one.
//!
//! A timeline that has no members in the old catalog may have been written since. To take it for
//! empty would drop those commits and use their LSNs again. So its first membership is put in
//! object storage, as a [`members_object`]: beside its first writer's start, and at
//! the latest before an upload counts. From there, from the old catalog's, or by asking every
//! acceptor, [`silt_consensus::old_catalog`] finds the present one.
//!
//! How each change of members ended is stored in the same form.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::TryStreamExt;
use futures::future::BoxFuture;
use object_store::path::Path;
use object_store::{ObjectStoreExt, PutMode};
use parking_lot::Mutex;
use silt_api::Timestamp;
use silt_base::{Context, Error, ErrorKind, Generation, Membership, Result, planted};
use silt_consensus::old_catalog::{Fate, Finding, FirstMembers, Traces, fate, recover};
use silt_consensus::quorum::Statuses;
use silt_log_client::{Acceptors, Census, Log};
use silt_objects::{
    Objects, classify, first_members_path, later_members_prefix, make_durable, timeline_prefix,
};

use super::{AcceptorNames, CatalogRollbackGuard, members_object};
use crate::cluster::{Nodes, set_membership};
use crate::rows::{
    Announcement, BranchRecord, Row, Rows, Timeline, TimelineRef, Uploads, Work, WriteOff,
};

/// How long a wake or a fork waits for object storage.
const OBJECT_PATIENCE: Duration = Duration::from_secs(10);

/// What a search has learned of a timeline, beside its members.
#[derive(Clone, Copy)]
pub(super) enum Standing {
    Verified,
    /// A lost catalog has used only generations below this one.
    InDoubt(Generation),
    Purged,
}

pub struct WalSearch {
    pub rows: Rows,
    pub nodes: Arc<Nodes>,
    pub acceptors: Acceptors,
    pub objects: Objects,
    pub acceptor_names: AcceptorNames,
    pub rollback_guard: CatalogRollbackGuard,
    /// When the lease began under which all timelines without members were last checked.
    pub unwritten_checked_under: Mutex<Option<Timestamp>>,
}

impl WalSearch {
    /// Returns once object storage shows that the timeline may be written, and that the catalog
    /// has it: a client can connect to a branch whose creation was never confirmed.
    pub async fn announce_writer(&self, timeline: &Timeline, is_first: bool) -> Result<()> {
        if timeline.membership.is_none() {
            return Ok(());
        }
        // Whoever recorded the first writer may have died before this step.
        let has_commits = async {
            let saved = self.unchecked_log(timeline).last_known_saved(timeline.start + 1).await;
            saved.is_ok_and(|saved| saved > timeline.start)
        };
        if !is_first && has_commits.await {
            return Ok(());
        }
        self.announce_first_writer(timeline, None).await
    }

    /// Like [`Self::announce_writer`]. The name of the `branch` spares a search for it.
    pub async fn announce_first_writer(
        &self,
        timeline: &Timeline,
        branch: Option<&str>,
    ) -> Result<()> {
        let (created, confirmed) =
            tokio::join!(self.store_first_members(timeline, branch), self.rollback_guard.confirm());
        created.and(confirmed)
    }

    /// Whether the timeline may take commits before its first members are stored.
    pub fn may_store_members_later(&self, timeline: &Timeline) -> bool {
        self.rollback_guard.witnessed_since().is_some()
            && timeline.membership.as_ref().is_some_and(|it| self.acceptor_names.include_all(it))
    }

    pub async fn store_first_members(
        &self,
        timeline: &Timeline,
        branch: Option<&str>,
    ) -> Result<()> {
        if timeline.membership.is_none() {
            return Ok(());
        }
        let record = Box::pin(BranchRecord::read(&self.rows, timeline, branch)).await?;
        self.put_first_members(timeline, record).await
    }

    /// The same for a fork whose rows are known from the commit that has just made it.
    pub async fn store_first_members_of_fork(&self, record: BranchRecord) -> Result<()> {
        let timeline = record.timeline.clone();
        self.put_first_members(&timeline, record.if_still_named(&self.rows).await?).await
    }

    async fn put_first_members(
        &self,
        timeline: &Timeline,
        record: Option<BranchRecord>,
    ) -> Result<()> {
        let Some(members) = &timeline.membership else { return Ok(()) };
        let path = first_members_path(timeline.tenant.id, timeline.id);
        let object = members_object::encode(&path, members, record.as_ref());
        // An old catalog adopts no fork without its parent, whose own put may have failed.
        let is_due = |it: &Timeline| it.announcement == Some(Announcement::Due) && !it.is_ended;
        let parent = async {
            match record.and_then(|it| it.parent).filter(is_due) {
                Some(parent) => self.store_first_members_of_parent(&parent).await,
                None => Ok(()),
            }
        };
        let (own, parent) = tokio::join!(self.put_or_hand_over(timeline, object), parent);
        own.and(parent)
    }

    /// Boxed, since it goes on to that one's parent.
    fn store_first_members_of_parent<'a>(
        &'a self,
        parent: &'a Timeline,
    ) -> BoxFuture<'a, Result<()>> {
        Box::pin(async move { self.store_first_members_once_named(parent).await.map(drop) })
    }

    /// The membership that ends the change `joint`: `proposed`, unless another got its generation first.
    ///
    /// The catalog cannot decide this alone. A copy of it that passes for current may lack an ending
    /// that only a minority has heard of, and another ending would give the timeline two quorums.
    pub async fn choose_ending(
        &self,
        timeline: TimelineRef,
        joint: &Membership,
        proposed: &Membership,
    ) -> Result<Membership> {
        // No transaction takes the object back, so it must not rest on one member of etcd's word.
        let confirmed = self.rows.get(&Timeline::at(timeline)).await?;
        if confirmed.and_then(|row| row.membership).as_ref() != Some(joint) {
            return Err(Error::busy("the timeline's members have changed meanwhile"));
        }
        let prefix = later_members_prefix(timeline.tenant, timeline.id);
        let path = prefix.join(proposed.generation.0.to_string());
        let object = members_object::encode(&path, proposed, None);
        if planted::is_on("catalog-alone-ends-a-change") || self.create(&path, object).await? {
            return Ok(proposed.clone());
        }
        let unreadable = || Error::unavailable(format_args!("{path} exists, but cannot be read"));
        let chosen = self.read(&path).await?.ok_or_else(unreadable)?;
        let chosen = members_object::ending(&path, &chosen).context(&path)?;
        // Any other list would be a quorum that lacks the WAL.
        let is_ending = (chosen.generation, &chosen.successors) == (proposed.generation, &None)
            && (chosen.members == joint.members
                || joint.successors.as_ref() == Some(&chosen.members));
        match is_ending {
            true => Ok(chosen),
            false => Err(Error::damaged(format_args!("{path} is damaged: it ends no such change"))),
        }
    }

    /// Comes before a change of members, which would be unsafe from an old copy of the catalog that
    /// has passed for current. Puts the row in doubt if an acceptor knows better.
    pub async fn check_current(&self, timeline: &Timeline) -> Result<()> {
        let Some(ours) = &timeline.membership else { return Ok(()) };
        if self.unchecked_log(timeline).is_membership_current().await {
            return Ok(());
        }
        let shown = self.census(timeline).await?.statuses;
        if shown.values().any(|theirs| theirs.membership.is_news_to(ours)) {
            // This changes nothing if the news came from this catalog meanwhile.
            self.store(timeline, Some(ours.clone()), Standing::InDoubt(Generation(0))).await?;
        }
        Ok(())
    }

    /// Ends any doubt about the timeline's members, or says why that cannot be done yet.
    pub async fn settle(&self, timeline: TimelineRef) -> Result<()> {
        let row = self.rows.get(&Timeline::at(timeline)).await?;
        let Some(row) = &row.filter(Timeline::is_membership_unverified) else { return Ok(()) };
        if self.rows.get(&WriteOff::at(timeline.id)).await?.is_some() {
            return Ok(());
        }
        let mut known = row.membership.clone().unwrap_or(Membership::UNKNOWN);
        let mut is_announced = false;
        if known == Membership::UNKNOWN
            && let Some(first) = self.first_members(timeline).await?
        {
            (known, is_announced) = (first, true);
        }
        let unknown_acceptor = match known == Membership::UNKNOWN {
            true => self.acceptor_names.not_joined(&self.nodes).await?.pop(),
            false => None,
        };
        let census =
            self.census(&Timeline { membership: Some(known.clone()), ..row.clone() }).await?;
        let floor = row.unverified_generation.unwrap_or(Generation(0));
        let obstacle = match recover(&known, &census.statuses, floor) {
            Finding::Unproven(newest) => {
                if row.membership.as_ref() != Some(&newest) {
                    self.store(row, Some(newest), Standing::InDoubt(floor)).await?;
                }
                "most of its acceptors are down, on other disks or catching up"
            }
            Finding::Found(found) => match self.fate(row, &found, &census.statuses).await? {
                Fate::InDoubt(obstacle) => obstacle,
                Fate::Kept => return self.store_found(row, found, Standing::Verified).await,
                Fate::Purged => {
                    tracing::warn!(%timeline, "this timeline was purged after the catalog's backup");
                    return self.store_found(row, found, Standing::Purged).await;
                }
            },
            Finding::Unheard if self.was_uploaded(row).await? => {
                "it has been written, but its acceptors do not know of it"
            }
            // Earlier releases did not announce writers.
            Finding::Unheard if census.silent.len() + census.displaced.len() > 0 => {
                "an acceptor that may have it is silent"
            }
            Finding::Unheard if is_announced => "the object of its first members is damaged",
            Finding::Unheard => match unknown_acceptor {
                Some(node) => &format!(
                    "the object acceptor-names/{node} names an acceptor that has not joined"
                ),
                None => return self.store(row, None, Standing::Verified).await,
            },
        };
        Err(Error::unavailable(format_args!(
            "the WAL of timeline {timeline} is not found: {obstacle}; start every acceptor on its \
             disk, or see `silt rescue`"
        )))
    }

    /// Asks object storage only if the acceptors leave a doubt.
    async fn fate(&self, row: &Timeline, found: &Membership, shown: &Statuses) -> Result<Fate> {
        let by_acceptors = fate(found, shown, None);
        let Fate::InDoubt(_) = by_acceptors else { return Ok(by_acceptors) };
        let (first_members, was_uploaded) =
            tokio::try_join!(self.look_for_first_members(row), self.was_uploaded(row))?;
        Ok(fate(found, shown, Some(Traces { first_members, was_uploaded })))
    }

    pub(super) async fn look_for_first_members(&self, timeline: &Timeline) -> Result<FirstMembers> {
        Ok(match (self.first_members(timeline.reference()).await?, timeline.announcement) {
            (Some(_), _) => FirstMembers::Stored,
            (None, Some(Announcement::Made)) => FirstMembers::Removed,
            (None, Some(Announcement::Due) | None) => FirstMembers::Absent,
        })
    }

    async fn store_found(
        &self,
        row: &Timeline,
        found: Membership,
        standing: Standing,
    ) -> Result<()> {
        // Or the same backup, restored once more, would give out this generation again.
        self.rollback_guard.confirm_start().await?;
        self.store(row, Some(found), standing).await
    }

    /// Asks the members, and every acceptor's present disk.
    pub async fn census(&self, timeline: &Timeline) -> Result<Census> {
        Ok(self.unchecked_log(timeline).census(self.nodes.every_acceptor().await?).await)
    }

    pub(super) fn unchecked_log(&self, timeline: &Timeline) -> Log {
        self.acceptors.log(timeline.tenant.id, &timeline.spec())
    }

    /// Whether the catalog or object storage knows of layers or archived WAL.
    async fn was_uploaded(&self, timeline: &Timeline) -> Result<bool> {
        let uploads = self.rows.get(&Uploads::at(timeline.id)).await?;
        if uploads.is_some_and(|it| it.shards.iter().any(|lsn| *lsn > timeline.start)) {
            return Ok(true);
        }
        // Deleted names hide no folder's first object, and manifests and WAL sort newest first.
        let mut objects =
            self.objects.list(Some(&timeline_prefix(timeline.tenant.id, timeline.id)));
        Ok(promptly(objects.try_next()).await?.is_some())
    }

    /// A damaged object gives [`Membership::UNKNOWN`]: there was a writer, and acceptors know more.
    pub async fn first_members(&self, timeline: TimelineRef) -> Result<Option<Membership>> {
        let path = first_members_path(timeline.tenant, timeline.id);
        let Some(object) = self.read(&path).await? else { return Ok(None) };
        let first = members_object::first_members(&path, &object)
            .inspect_err(|error| tracing::warn!(%path, %error, "cannot read first members"));
        Ok(Some(first.unwrap_or(Membership::UNKNOWN)))
    }

    /// Returns false if the object was there already. Either way, it is durable.
    pub(super) async fn create(&self, path: &Path, object: Vec<u8>) -> Result<bool> {
        match promptly(self.objects.put_opts(path, object.into(), PutMode::Create.into())).await {
            Err(error) if error.kind() == ErrorKind::Conflict => {}
            put => return put.map(|_| true),
        }
        let synced = tokio::time::timeout(OBJECT_PATIENCE, make_durable(&self.objects, path)).await;
        let synced = synced.unwrap_or(Err(Error::unavailable("object storage does not answer")));
        synced.map(|()| false).map_err(|error| {
            Error::unavailable(format_args!("{path} exists, but may not be durable: {error}"))
        })
    }

    pub(super) async fn read(&self, path: &Path) -> Result<Option<Bytes>> {
        match promptly(async { self.objects.get(path).await?.bytes().await }).await {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            object => object.map(Some),
        }
    }

    /// Does nothing unless the row is still as `before`, and is not written off.
    pub(super) async fn store(
        &self,
        before: &Timeline,
        found: Option<Membership>,
        standing: Standing,
    ) -> Result<()> {
        let found = &found;
        let store = self.rows.transact(|transaction| async move {
            let (key, write_off) = (before.key(), WriteOff::at(before.id));
            let rows = tokio::try_join!(transaction.get(&key), transaction.get(&write_off))?;
            let (Some(row), None) = rows else { return Ok(false) };
            if (&row.membership, row.unverified_generation)
                != (&before.membership, before.unverified_generation)
            {
                return Ok(false);
            }
            let mut row = match standing {
                Standing::Verified => Timeline { unverified_generation: None, ..row },
                Standing::InDoubt(floor) => Timeline { unverified_generation: Some(floor), ..row },
                Standing::Purged => Timeline { was_purged: true, ..row },
            };
            if !before.is_membership_unverified() {
                transaction.put(&Work::FinishMove(row.reference()).now());
            }
            match found {
                Some(found) => {
                    set_membership(&transaction, &self.nodes.roster(), &mut row, found.clone())
                }
                None => transaction.put(&Timeline { membership: None, ..row }),
            }
            Ok(true)
        });
        if store.await? && !before.is_membership_unverified() {
            tracing::error!(timeline = %before.id, "the catalog is an old copy: it lacks a membership");
        }
        Ok(())
    }
}

pub(super) async fn promptly<T>(
    request: impl Future<Output = object_store::Result<T>>,
) -> Result<T> {
    let answer = tokio::time::timeout(OBJECT_PATIENCE, request).await;
    answer.map_err(|_| Error::unavailable("object storage does not answer"))?.map_err(classify)
}
