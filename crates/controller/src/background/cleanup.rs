//! Decides what of a timeline's history may go, and has the owners of its shards drop it.
//!
//! The order is what makes it safe.
//!
//! 1. Pick a horizon at or below a saved position, and then lower it to every writer's floor. A
//!    writer that starts later reads at the head, which is above.
//! 2. Store it. A fork or a read-only compute that commits later has seen it.
//! 3. Only then read the pins. All that committed earlier are among them.

use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use futures::future::try_join_all;
use silt_api::{CleanupProgress, Timestamp};
use silt_base::{Error, ErrorKind, Lsn, Result, Retention, Shard, TenantId, TimelineId, planted};
use silt_log_client::archive;
use silt_postgres::tail;
use silt_wire::protocol::pages::{self, Moment};

use super::GcSchedule;
use crate::cluster::Shards;
use crate::computes::Computes;
use crate::history::{self, History, window};
use crate::rollback::DeletionGate;
use crate::rows::{Milestone, Milestones, Pin, Rows, Timeline, TimelineRef, Uploads, WriteOff};

const PINS_PER_PAGE: usize = 1000;
const WRITES_AT_ONCE: usize = 64;
/// A call takes seconds, unless the owner must first ingest the ancestors' WAL.
const CALL_TIMEOUT: Duration = Duration::from_secs(600);

pub struct Cleaner {
    pub rows: Rows,
    pub shards: Arc<Shards>,
    pub history: Arc<History>,
    pub computes: Arc<Computes>,
    pub deletions: DeletionGate,
    pub gc_schedule: GcSchedule,
}

impl Cleaner {
    /// A queued cleanup. It queues the next for as long as there is history left to age.
    pub async fn clean_queued(&self, reference: TimelineRef) -> Result<()> {
        let Some(timeline) = self.rows.get(&Timeline::at(reference)).await? else { return Ok(()) };
        let horizon = self.clean(&timeline, false).await?.horizon;
        let uploaded = self.history.uploads(&timeline).await?.everywhere();
        let objects = self.deletions.pass_for(&timeline).await?;
        // An upload that a page server made unasked has not discarded the log that it covers.
        archive::discard_before(objects, reference.tenant, reference.id, uploaded).await?;
        let window = window(&self.rows, &timeline).await?;
        let plan = self.rows.transact(|transaction| async move {
            match transaction.get(&Uploads::at(reference.id)).await? {
                Some(now) => {
                    self.gc_schedule.plan(&transaction, reference, &now, horizon, window).await
                }
                None => Ok(()),
            }
        });
        plan.await
    }

    pub async fn queue_tenant(&self, tenant: TenantId) -> Result<()> {
        let queue = |timeline: Timeline| async move {
            let task = self.gc_schedule.prompt_cleanup(timeline.reference());
            self.rows.write(|transaction| transaction.put(&task)).await
        };
        self.rows.scan(Timeline::of(tenant)).try_for_each_concurrent(WRITES_AT_ONCE, queue).await
    }

    /// Returns what is kept. Page servers that have applied that before are told again only if
    /// `is_forced`.
    pub async fn clean(&self, timeline: &Timeline, is_forced: bool) -> Result<Retention> {
        let objects = match self.deletions.pass_for(timeline).await {
            // An operator's client would repeat the request in vain.
            Err(held) if is_forced && held.kind() == ErrorKind::Busy => Err(Error::conflict(held)),
            passed => passed,
        }?;
        let uploads = self.history.uploads(timeline).await?;
        self.history.drop_if_unclaimed(std::slice::from_ref(timeline)).await?;
        let is_finished = self.is_finished(timeline, uploads.everywhere()).await?;
        let horizon = self.advance_horizon(timeline, &uploads, is_finished).await?;
        let mut last_kept = None;
        if is_finished
            && horizon < Lsn::MAX
            && let Some(last_pin) = self.points_below(timeline.id, Lsn::MAX).await?.pop()
        {
            let (timeline, end) = (Timeline { horizon, ..timeline.clone() }, uploads.everywhere());
            last_kept = Box::pin(self.history.abandon_after(&timeline, last_pin, end)).await?;
        }
        let retention =
            Retention { horizon, points: self.points_below(timeline.id, horizon).await? };

        let summary = Some((horizon, retention.points.len()));
        let is_news = horizon > timeline.start && uploads.cleaned != summary || last_kept.is_some();
        if uploads.everywhere() > timeline.start && (is_news || is_forced) {
            self.apply(timeline, &retention, last_kept).await?;
            self.history.log(timeline).discard_dates(&retention, objects).await?;
            let note = self.rows.transact(|transaction| async move {
                if let Some(now) = transaction.get(&Uploads::at(timeline.id)).await? {
                    transaction.put(&Uploads { cleaned: summary, ..now });
                }
                Ok(())
            });
            note.await?;
        }
        Ok(retention)
    }

    /// Whether the timeline has ended, and has WAL of which all is uploaded.
    async fn is_finished(&self, timeline: &Timeline, uploaded: Lsn) -> Result<bool> {
        Ok(timeline.is_ended && uploaded > timeline.start && {
            let log = self.history.log(timeline);
            uploaded >= self.history.head_or_write_off(timeline, log.head()).await?
        })
    }

    /// Raises the catalog's horizon, and returns the one that page servers may act on.
    ///
    /// Ingest reads the state at the position that it has reached. So while any log remains to be
    /// uploaded, all from there on is kept, even if the timeline has lost its name.
    async fn advance_horizon(
        &self,
        timeline: &Timeline,
        uploads: &Uploads,
        is_finished: bool,
    ) -> Result<Lsn> {
        let uploaded = uploads.everywhere();
        let edge = self.rows.clock().ago(window(&self.rows, timeline).await?);
        let horizon = self.horizon_for(timeline, uploads, edge).await?;
        let at = edge.min(uploads.advanced_at);
        let aged = (horizon > timeline.horizon).then_some(Milestone { uploaded: horizon, at });
        // Acceptors that return after a rescue may have commits that go on from the last state.
        let is_final = is_finished && self.rows.get(&WriteOff::at(timeline.id)).await?.is_none();
        let wanted = match horizon {
            // After a restore the last state is read only by the branch that keeps it, with a pin.
            wanted if is_final && wanted >= uploaded => Lsn::MAX,
            wanted => wanted,
        };
        Ok(match self.raise_horizon(timeline.reference(), wanted, aged).await? {
            Lsn::MAX if !is_finished => uploaded,
            horizon => horizon,
        })
    }

    /// Keeps every position that was the head within the window. The window began at `edge`.
    ///
    /// Only the time of an upload proves WAL old: no wall clock alone may drop history.
    async fn horizon_for(
        &self,
        timeline: &Timeline,
        uploads: &Uploads,
        edge: Timestamp,
    ) -> Result<Lsn> {
        let mut wanted = uploads.everywhere();
        if wanted <= timeline.horizon {
            return Ok(timeline.horizon);
        }
        if uploads.advanced_at > edge {
            let milestones = self.rows.get(&Milestones::at(timeline.id)).await?;
            let expired = milestones.and_then(|milestones| milestones.uploaded_by(edge));
            wanted = expired.unwrap_or_default().min(wanted).max(timeline.horizon);
        }
        if wanted > timeline.horizon {
            wanted = self.spare_tails(timeline, uploads.everywhere(), wanted).await?;
        }
        match self.computes.lowest_floor(timeline.id).await? {
            floor if floor >= wanted => Ok(wanted),
            floor if floor <= timeline.horizon => Ok(timeline.horizon),
            // Users may fork at the horizon, and a floor need not be a record's end.
            floor => self.history.locate(timeline, Moment::Position(floor), wanted).await,
        }
    }

    /// Lowers `wanted` so that a rescue could still check any member's tail. That takes either the
    /// pages at the member's commit position, or an uploaded commit after it that has a fingerprint.
    async fn spare_tails(&self, timeline: &Timeline, uploaded: Lsn, wanted: Lsn) -> Result<Lsn> {
        if timeline.is_ended
            || planted::is_on("horizon-passes-a-tail")
            || self.history.log(timeline).has_no_tail_across(wanted, uploaded).await
        {
            return Ok(wanted);
        }
        let evidence = tail::evidence_from(&self.history.pages(timeline).await?, uploaded).await?;
        Ok(evidence.unwrap_or_default().clamp(timeline.horizon, wanted))
    }

    /// Returns the horizon as the catalog then has it.
    async fn raise_horizon(
        &self,
        timeline: TimelineRef,
        wanted: Lsn,
        aged: Option<Milestone>,
    ) -> Result<Lsn> {
        let raise = self.rows.transact(|transaction| async move {
            let mut row = history::row_of(&transaction, timeline).await?;
            if wanted > row.horizon {
                row.horizon = wanted;
                transaction.put(&row);
                if let Some(uploads) = transaction.get(&Uploads::at(row.id)).await? {
                    transaction.put(&Uploads { aged: aged.or(uploads.aged), ..uploads });
                }
            }
            Ok(row.horizon)
        });
        raise.await
    }

    /// Each page starts at a new position. A page that began among the pins of one position could
    /// miss a new one before it while the last old one after it went.
    async fn points_below(&self, timeline: TimelineId, horizon: Lsn) -> Result<Vec<Lsn>> {
        let (prefix, mut after) = (Pin::on(timeline), None);
        let mut points = Vec::new();
        loop {
            let page = self.rows.page(&prefix, after.as_ref(), PINS_PER_PAGE).await?;
            points.extend(page.iter().map(|pin| pin.position).filter(|point| *point < horizon));
            points.dedup();
            match page.get(PINS_PER_PAGE - 1).filter(|last| last.position < horizon) {
                Some(last) => after = Some(Pin::past(timeline, last.position)),
                None => break,
            }
        }
        Ok(points)
    }

    async fn apply(
        &self,
        timeline: &Timeline,
        retention: &Retention,
        last_kept: Option<Lsn>,
    ) -> Result<()> {
        let ancestry = &self.history.ancestry(timeline).await?;
        // Only a tenant that has the shared, empty image can get a second timeline with no parent.
        let frees_image = timeline.parent.is_none()
            && self
                .rows
                .tenant_until_purged(&timeline.tenant)
                .await?
                .is_some_and(|it| it.owns_image);
        let cleanups = Shard::all(timeline.tenant.shard_count).map(|shard| async move {
            let call = |owner: pages::Client| async move {
                let owner = owner.with_timeout(CALL_TIMEOUT);
                if let Some(last_kept) = last_kept {
                    owner.give_up_after(ancestry.subject(shard), last_kept).await?;
                }
                owner.clean(ancestry.subject(shard), retention.clone(), frees_image).await
            };
            while let Some(progress) =
                self.shards.ask_owner(timeline.tenant.id, shard, call).await?
            {
                tracing::info!(timeline = %timeline.id, %shard, ?progress, "a cleanup goes on");
            }
            Ok(())
        });
        try_join_all(cleanups).await.map(drop)
    }

    /// Of the cleanups that are under way on `timeline` and its ancestors, whoever began them.
    pub async fn progress(&self, timeline: &Timeline) -> Result<CleanupProgress> {
        let mut sum = CleanupProgress::default();
        for timeline in self.history.ancestry(timeline).await?.timelines() {
            let ancestry = &self.history.ancestry(timeline).await?;
            let answers = Shard::all(timeline.tenant.shard_count).map(|shard| {
                self.shards.ask_owner(timeline.tenant.id, shard, move |owner| async move {
                    owner.cleanup_progress(ancestry.subject(shard)).await
                })
            });
            for answer in try_join_all(answers).await? {
                sum.done_bytes += answer.done_bytes;
                sum.total_bytes += answer.total_bytes;
            }
        }
        Ok(sum)
    }
}
