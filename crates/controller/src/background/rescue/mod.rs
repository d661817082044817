//! An operator's way out for a timeline that has lost a majority of its acceptors for good.
//!
//! 1. A [`survey`] finds what is left. Any refusal so far has changed nothing that a client can see.
//! 2. The writer is fenced: no new one starts, every host ends its own, and each acceptor within
//!    reach is sealed. If the majority comes back from here on, the change finishes with no loss.
//!    A task fences those that come back too late for that.
//! 3. All WAL that is known to be committed is uploaded, and a [`WriteOff`] stands in for the seal.
//!    Page servers ingest only such WAL, so what they hold in memory counts too, as far as the shard
//!    that is furthest behind has it.
//! 4. The branch moves to a fork. The timeline is never written again: page servers and forks may
//!    have seen commits that no survivor has, so other WAL at those LSNs would give wrong pages.
//!
//! A survivor's *tail*, beyond its commit position, mostly has the last acknowledged commits. But it
//! may be a deposed writer's, so it is checked against the saved WAL, and then becomes the first WAL
//! of that fork, the *heir*. As far as a pin proves the tail committed, it is uploaded in step 3 instead,
//! since the pin's holder reads it from this timeline. A tail that cannot be checked is set aside on a
//! branch of its own, or as an object if the pages at its start have expired.

mod count;
mod heir;
mod survey;

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::try_join_all;
use silt_api::Rescue;
use silt_base::{Error, Lsn, Member, Membership, NodeName, Result, Shard, TimelineSpec};
use silt_consensus::reconfiguration::is_running;
use silt_layers::{TimelineName, is_stored_beyond};
use silt_objects::Objects;
use silt_wire::protocol::pages;

use self::heir::RescuedTimeline;
use self::survey::Survey;
use super::{LONG_CALL, Uploader};
use crate::branches::{Branches, record_rescue};
use crate::cluster::{Memberships, Nodes, Shards, set_membership};
use crate::computes::Computes;
use crate::history::{self, History};
use crate::rows::{
    AcceptedDisk, Announcement, Holder, Row, Rows, Timeline, TimelineRef, Work, WriteOff,
};

/// The roster may be wrong, so the acceptors are asked for this long before they are given up.
const LAST_CALL: Duration = Duration::from_secs(1);
/// The healer may have begun to replace one lost acceptor, and turn back when it sees the second.
const ATTEMPTS_MAX: u32 = 3;
/// How long a node may stall before the rescue is refused because of it.
const STALL_PATIENCE: Duration = Duration::from_secs(5);
const STALL_PAUSE: Duration = Duration::from_millis(250);

pub struct Rescuer {
    pub rows: Rows,
    pub nodes: Arc<Nodes>,
    pub memberships: Arc<Memberships>,
    pub shards: Arc<Shards>,
    pub history: Arc<History>,
    pub computes: Arc<Computes>,
    pub objects: Objects,
    pub branches: Arc<Branches>,
    pub uploader: Arc<Uploader>,
}

impl Rescuer {
    /// Whether the timeline has members, and no majority of them is running.
    pub fn is_stranded(&self, timeline: &Timeline) -> bool {
        let roster = self.nodes.roster();
        let membership = timeline.membership.as_ref();
        membership.is_some_and(|it| !it.is_quorum(|member| is_running(&*roster, *member)))
    }

    /// Ends the timeline, and returns how far its WAL is kept. Safe to repeat.
    pub async fn rescue(&self, reference: TimelineRef, agreed: &Rescue) -> Result<Lsn> {
        let mut attempts = 0..ATTEMPTS_MAX;
        let end = loop {
            attempts.next().ok_or_else(|| Error::conflict("its acceptors keep changing"))?;
            let timeline = self.rows.get(&Timeline::at(reference)).await?;
            let timeline = timeline.ok_or_else(|| Error::not_found("there is no such timeline"))?;
            if let Some(earlier) = self.rows.get(&WriteOff::at(reference.id)).await? {
                break earlier.tail_end.unwrap_or(earlier.end);
            }
            if let Some(end) = Box::pin(self.write_off(&timeline, agreed)).await? {
                break end;
            }
        };
        if let Some(name) = &agreed.branch {
            self.branches.finish_change(reference.tenant, name).await?;
        }
        Box::pin(self.history.search.announce_heir(reference)).await?;
        Ok(end)
    }

    /// `None` if the timeline has changed meanwhile, so that all must be looked at again.
    async fn write_off(&self, timeline: &Timeline, agreed: &Rescue) -> Result<Option<Lsn>> {
        if timeline.is_membership_unverified() {
            self.nodes.every_acceptor().await?;
            let settled = self.history.search.settle(timeline.reference()).await;
            let now = self.rows.get(&timeline.key()).await?;
            if settled.is_ok() || now.is_none_or(|now| now.membership != timeline.membership) {
                return Ok(None);
            }
        }
        let log = self.history.log(timeline).with_patience(LAST_CALL);
        if !self.is_stranded(timeline) || log.head().await.is_ok() {
            return Err(Error::conflict("a majority of its acceptors is running; nothing is lost"));
        }
        let survey = self.survey_for(timeline, agreed).await?;
        check_loss(survey.donor().map_or(survey.end, |(_, status)| status.end), agreed)?;
        self.history.search.rollback_guard.stop_waiting_for_witnesses().await?;
        let is_wanted = !self.history.is_unreachable(timeline).await?;
        if is_wanted {
            insist(|| self.secure_ancestors(timeline, &survey)).await?;
        }
        self.fence(timeline, &survey, agreed).await?;

        let survey = if is_wanted { self.upload_all(timeline, agreed).await? } else { survey };
        let heir = self.seed_heir(timeline, &survey).await?;
        if is_wanted {
            self.store_dates(timeline, &survey, heir.as_ref()).await?;
        }
        let kept = heir.as_ref().filter(|heir| !heir.is_aside).map_or(survey.end, |heir| heir.end);
        let outcome = match check_loss(kept, agreed) {
            Ok(()) if self.record(timeline, survey.end, heir.as_ref(), agreed).await? => {
                tracing::warn!(timeline = %timeline.id, %kept, "an operator gave up the later WAL");
                return Ok(Some(kept));
            }
            outcome => outcome.map(|()| None),
        };
        if let Some(heir) = heir {
            self.log_of(timeline, &heir.spec).delete().await.ok();
        }
        outcome
    }

    async fn survey_for(&self, timeline: &Timeline, agreed: &Rescue) -> Result<Survey> {
        let survey = insist(|| async {
            let survey = self.survey(timeline).await?;
            self.check_silences(timeline, &survey, &agreed.switched_off).map(|()| survey)
        });
        survey.await
    }

    /// Page servers ingest through the ancestors. This puts what is left of their WAL where it can be
    /// read, and refuses if that is too little, since the page servers would wait in vain.
    async fn secure_ancestors(&self, timeline: &Timeline, survey: &Survey) -> Result<()> {
        let (ancestry, mut needed) = (self.history.ancestry(timeline).await?, timeline.start);
        let mut stranded = Vec::new();
        for ancestor in &ancestry.timelines()[1..] {
            if self.history.uploads(ancestor).await?.everywhere() < needed {
                let refusal = |advice| {
                    Err(Error::conflict(format_args!(
                        "it needs the WAL of timeline {} through {needed}, which is not within reach. {advice}",
                        ancestor.id
                    )))
                };
                if !self.has_more_to_upload(timeline, survey).await? {
                    return Ok(());
                } else if self.rows.get(&WriteOff::at(ancestor.id)).await?.is_some() {
                    return refusal(
                        "Bring the missing acceptors back. Or, to give this one up, delete its branch \
                             and any forks of that with --purge, and rescue it again",
                    );
                } else if self.is_stranded(ancestor) {
                    let left = self.survey(ancestor).await?;
                    if left.end < needed {
                        return refusal("Rescue that timeline first");
                    }
                    stranded.push((ancestor, left));
                }
            }
            needed = needed.min(ancestor.start);
        }
        // The oldest first, since an upload may read through its own ancestors.
        for (ancestor, left) in stranded.iter().rev() {
            self.archive(ancestor, left).await?;
            try_join_all(left.holders.iter().map(|it| self.upload_held(ancestor, *it))).await?;
        }
        Ok(())
    }

    /// Only a shard's owner may upload. Nothing is lost yet if the shard has moved again.
    async fn upload_held(
        &self,
        timeline: &Timeline,
        (shard, holder): (Shard, NodeName),
    ) -> Result<()> {
        let subject = self.history.ancestry(timeline).await?.subject(shard);
        let owner = self.shards.give_to(timeline.tenant.id, shard, holder).await?;
        let upload = owner.with_timeout(LONG_CALL).upload(subject, Lsn::ZERO).await;
        upload.map(drop).map_err(Error::unavailable)
    }

    async fn has_more_to_upload(&self, timeline: &Timeline, survey: &Survey) -> Result<bool> {
        let confirmed = self.history.uploads(timeline).await?.shards;
        for (shard, confirmed) in Shard::all(timeline.tenant.shard_count).zip(confirmed) {
            let name = TimelineName { tenant: timeline.tenant.id, timeline: timeline.id, shard };
            if confirmed < survey.end || is_stored_beyond(&self.objects, name, confirmed).await? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// The missing acceptors might still be a quorum for a writer, so only its host can stop it.
    async fn fence(&self, timeline: &Timeline, survey: &Survey, agreed: &Rescue) -> Result<()> {
        let kill = async || match timeline.is_ended {
            true => Ok(()),
            false => self.kill_writers(timeline, &agreed.switched_off).await,
        };
        // Once beforehand, so that a silent host leaves the branch as it was.
        kill().await?;
        let begin = self.rows.transact(|transaction| async move {
            self.new_disks(timeline).iter().for_each(|disk| transaction.put(disk));
            match history::row_of(&transaction, timeline.reference()).await? {
                row if row.is_ended => Ok(()),
                row => record_rescue(&transaction, &row, agreed.branch.as_deref()).await,
            }
        });
        begin.await?;
        kill().await?;
        let (log, reached) = (&self.history.log(timeline), survey.acceptors.statuses.iter());
        try_join_all(reached.map(|(acceptor, status)| log.fence(*acceptor, status))).await.map(drop)
    }

    /// The disks that its members' nodes run on instead. To give up the members is to accept those.
    /// Any acceptor may have been a member if the catalog has forgotten them.
    fn new_disks(&self, timeline: &Timeline) -> Vec<AcceptedDisk> {
        let roster = self.nodes.roster();
        if timeline.membership == Some(Membership::UNKNOWN) {
            let disks = roster.all().filter_map(|node| node.row.member());
            return disks.map(|member| AcceptedDisk { member }).collect();
        }
        let members = timeline.membership.iter().flat_map(|membership| membership.everyone());
        let new = |old: Member| roster.get(old.node)?.row.member().filter(|disk| *disk != old);
        members.filter_map(new).map(|member| AcceptedDisk { member }).collect()
    }

    async fn kill_writers(&self, timeline: &Timeline, switched_off: &[NodeName]) -> Result<()> {
        insist(|| self.computes.kill_writers_everywhere(timeline.id, switched_off)).await.map_err(|error| {
            Error::conflict(format_args!(
                "cannot fence the writer: {error}. Bring that host back, or make sure that it is off \
                 and name it in --switched-off"
            ))
        })
    }

    /// Uploads all committed WAL that is within reach, and returns a survey that ends there.
    async fn upload_all(&self, timeline: &Timeline, agreed: &Rescue) -> Result<Survey> {
        let (tenant, ancestry) = (timeline.tenant.id, &self.history.ancestry(timeline).await?);
        let holders = &self.survey_for(timeline, agreed).await?.holders;
        let confirmed = &self.history.uploads(timeline).await?.shards;
        let uploads = Shard::all(timeline.tenant.shard_count).map(|shard| async move {
            let name = TimelineName { tenant, timeline: timeline.id, shard };
            let confirmed = confirmed[usize::from(shard.number)];
            let is_ahead = is_stored_beyond(&self.objects, name, confirmed).await?;
            let upload = move |owner: pages::Client| async move {
                owner.with_timeout(LONG_CALL).upload(ancestry.subject(shard), Lsn::ZERO).await
            };
            match holders.iter().find(|(held, _)| *held == shard) {
                Some(held) => self.upload_held(timeline, *held).await,
                // The catalog may be old, or an owner deposed. The present one confirms what they left.
                None if is_ahead || timeline.is_membership_unverified() && !timeline.is_ended => {
                    self.shards.ask_owner(tenant, shard, upload).await.map(drop)
                }
                None => Ok(()),
            }
        });
        try_join_all(uploads).await?;

        let mut survey = self.survey_for(timeline, agreed).await?;
        self.archive(timeline, &survey).await?;
        survey.end = self.uploader.upload(timeline, survey.end).await?.max(survey.end);
        Ok(survey)
    }

    /// Archives the committed WAL that page servers cannot read: a former member's, and a proven tail.
    async fn archive(&self, timeline: &Timeline, survey: &Survey) -> Result<()> {
        let uploaded = self.history.uploads(timeline).await?.everywhere();
        let members = Vec::from_iter(timeline.membership.iter().flat_map(Membership::everyone));
        let statuses = survey.acceptors.statuses.iter();
        if let Some((holder, status)) =
            statuses.max_by_key(|(it, status)| (status.commit, members.contains(it)))
            && status.commit > uploaded
            && !members.contains(holder)
        {
            self.history.log(timeline).archive_from(*holder, uploaded, &self.objects).await?;
        }
        if let Some((end, holder)) = survey.proven {
            let (log, status) = (self.history.log(timeline), &survey.acceptors.statuses[&holder]);
            log.archive_tail(holder, status, end, &self.objects).await?;
        }
        Ok(())
    }

    /// Returns false, and records nothing, if the timeline is no longer as it was surveyed.
    async fn record(
        &self,
        timeline: &Timeline,
        end: Lsn,
        heir: Option<&RescuedTimeline>,
        agreed: &Rescue,
    ) -> Result<bool> {
        let record = self.rows.transact(|transaction| async move {
            let row = history::row_of(&transaction, timeline.reference()).await?;
            let is_as_surveyed =
                (&row.membership, row.is_ended) == (&timeline.membership, timeline.is_ended);
            if !is_as_surveyed || transaction.get(&WriteOff::at(row.id)).await?.is_some() {
                return Ok(false);
            }
            if let Some(TimelineSpec { id, start, membership: Some(members) }) =
                heir.map(|it| &it.spec)
            {
                let point = self.history.kept_point(&transaction, &row, *start).await?;
                // Its copy of the WAL has dates only where the original had stamps.
                let stamped_from = row.stamps_begin().or(heir.map(|it| it.end)).max(Some(*start));
                let mut fork = Timeline { id: *id, stamped_from, ..point.timeline.child(*start) };
                fork.announcement = Some(Announcement::Due);
                set_membership(&transaction, &self.nodes.roster(), &mut fork, members.clone());
                transaction.put(&point.pin(Holder(id.0)));
                if heir.is_some_and(|it| it.is_aside) {
                    let source = agreed.branch.as_deref();
                    self.branches.name_tail(&transaction, row.id, source, &fork).await?;
                }
            }
            // Its WAL will never move, so it must not keep a survivor from being drained.
            crate::cluster::unindex(&transaction, &row);
            let joined = heir.filter(|it| !it.is_aside);
            let (heir, tail_end) = joined.map(|it| (it.spec.id, it.end)).unzip();
            let tail_term = joined.map(|it| it.term);
            transaction.put(&WriteOff { timeline: row.id, end, heir, tail_end, tail_term });
            transaction.put(&Work::Seal(row.reference()).now());
            Ok(true)
        });
        record.await
    }
}

async fn insist<T, F: Future<Output = Result<T>>>(attempt: impl Fn() -> F) -> Result<T> {
    let began = Instant::now();
    loop {
        match attempt().await {
            Err(_) if began.elapsed() < STALL_PATIENCE => tokio::time::sleep(STALL_PAUSE).await,
            outcome => return outcome,
        }
    }
}

fn check_loss(kept: Lsn, &Rescue { accept_loss_after: accepted, .. }: &Rescue) -> Result<()> {
    if kept < accepted {
        return Err(Error::conflict(format_args!(
            "only the WAL through {kept} is within reach now, not through {accepted}"
        )));
    }
    Ok(())
}
