//! Makes the *heir*: the fork that has a survivor's tail as its first WAL.

use silt_base::{Error, Generation, Lsn, Membership, Result, Term, TimelineId, TimelineSpec};
use silt_log_client::{Log, WriterOptions, archive};

use super::Rescuer;
use super::survey::{Survey, TailFate};
use crate::cluster::placement;
use crate::rows::Timeline;

/// A timeline that has a survivor's tail on a quorum of its own, and no row yet.
pub(super) struct RescuedTimeline {
    pub spec: TimelineSpec,
    pub end: Lsn,
    /// The last writer that the survivor followed.
    pub term: Term,
    /// Whether it gets [a branch of its own](TailFate::OwnBranch).
    pub is_aside: bool,
}

impl Rescuer {
    /// Nobody else knows the heir until it is recorded, so nobody else can write it.
    pub(super) async fn seed_heir(
        &self,
        timeline: &Timeline,
        survey: &Survey,
    ) -> Result<Option<RescuedTimeline>> {
        let Some((donor, status)) = survey.donor() else { return Ok(None) };
        let fetch = async || self.history.log(timeline).fetch_tail(donor, status).await;
        let (start, is_aside) = match self.tail_fate(timeline, survey).await? {
            TailFate::Dropped => return Ok(None),
            TailFate::Joined => (survey.end, false),
            TailFate::OwnBranch => (status.commit, true),
            TailFate::Object(path) => {
                let wal = fetch().await?.concat().into();
                archive::put_at(&self.objects, &path, timeline.id, status.commit, wal).await?;
                tracing::warn!(%path, "set aside WAL that no branch can get");
                return Ok(None);
            }
        };
        let mut runs = fetch().await?;
        let mut overlap = start.since(status.commit) as usize;
        runs.retain_mut(|run| {
            overlap -= run.split_to(overlap.min(run.len())).len();
            !run.is_empty()
        });
        self.memberships.check_disks().await?;
        let members = placement::members(&self.nodes.roster())?;
        let membership = Some(Membership { generation: Generation(1), members, successors: None });
        let spec = TimelineSpec { id: TimelineId::generate(), start, membership };
        let log = self.log_of(timeline, &spec);
        let write = async {
            let (writer, mut end) = log.elect(WriterOptions::default()).await?;
            for run in runs {
                let appender = writer.clone();
                let append = tokio::task::spawn_blocking(move || appender.append(run));
                end = append.await.map_err(Error::internal)??;
            }
            writer.wait_saved(end).await?;
            writer.close().await;
            Ok(end)
        };
        match write.await {
            Ok(end) => {
                Ok(Some(RescuedTimeline { spec, end, term: status.history.term(), is_aside }))
            }
            Err(error) => {
                log.delete().await.ok();
                Err(error)
            }
        }
    }

    /// The survivors' stamps date what is kept. The heir's acceptors stamped their copy too late.
    pub(super) async fn store_dates(
        &self,
        timeline: &Timeline,
        survey: &Survey,
        heir: Option<&RescuedTimeline>,
    ) -> Result<()> {
        let (log, objects) = (self.history.log(timeline), &self.objects);
        let agreed_through = match heir {
            Some(heir) if !heir.is_aside => heir.end,
            _ => survey.proven.map_or(Lsn::ZERO, |(end, _)| end),
        };
        let survivors = timeline.survivors(agreed_through);
        log.store_dates(timeline.start..survey.end, survivors, objects).await?;
        let Some(RescuedTimeline { spec, end, .. }) = heir else { return Ok(()) };
        let donor = timeline.survivors(*end);
        log.copy_dates(&self.log_of(timeline, spec), spec.start..*end, donor, objects).await
    }

    pub(super) fn log_of(&self, parent: &Timeline, heir: &TimelineSpec) -> Log {
        self.history.search.acceptors.log(parent.tenant.id, heir)
    }
}
