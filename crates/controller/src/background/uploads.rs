//! From an acceptor's report to its trim: asks for uploads, confirms them, and says how far they go.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::sync::Arc;
use std::time::Duration;

use futures::future::OptionFuture;
use parking_lot::Mutex;
use silt_api::Timestamp;
use silt_base::{Error, FairShare, Generation, Lsn, NodeName, Place, Result, Shard, TenantId};
use silt_log_client::archive;
use silt_objects::Objects;
use silt_wire::protocol::control::{LogAdvice, LogReport};

use super::storage_limit::is_check_due;
use super::{GcSchedule, LONG_CALL, Running, within};
use crate::cluster::Shards;
use crate::history::{History, window};
use crate::rows::{
    Announcement, DeletionHold, Key, LostEdition, Owners, Rows, Tenant, Timeline, TimelineRef,
    Uploads, Work,
};

/// Reports repeat, so a timeline that finds no room is uploaded on a later one.
/// One page server may have 38% of these, so one that is stuck leaves room for the others.
const UPLOADS_AT_ONCE: usize = 128;
/// An upload that cannot ingest waits for minutes, so one tenant may not have every place.
const UPLOADS_PER_TENANT: usize = 32;
/// The page server goes on with the upload after that, and a later report asks for it again.
const UPLOAD_DEADLINE: Duration = Duration::from_secs(600);
/// Timelines share these by their ids, and so seldom with another that is being uploaded.
const CONFIRMATION_TURNS: usize = 1024;

/// The uploads that acceptors' reports have started.
pub struct Places {
    timelines: Mutex<Running<TimelineRef, TenantId>>,
    servers: FairShare<NodeName>,
    /// All shards of a timeline confirm at about the same moment, and in one row. Without turns, each
    /// commit would have all the others run again.
    confirming: Vec<tokio::sync::Mutex<()>>,
}

impl Default for Places {
    fn default() -> Self {
        let timelines = Mutex::new(Running::new(UPLOADS_AT_ONCE, UPLOADS_PER_TENANT));
        let confirming = (0..CONFIRMATION_TURNS).map(|_| Default::default()).collect();
        Self { timelines, servers: FairShare::new(UPLOADS_AT_ONCE), confirming }
    }
}

/// For each shard, the place on its owner. The shards of one owner share one.
type ShardPlaces = Vec<Arc<Place<NodeName>>>;

impl Places {
    fn take(&self, owners: &Owners) -> Option<ShardPlaces> {
        let mut taken = HashMap::new();
        let mut place_on = |node| match taken.entry(node) {
            Entry::Occupied(place) => Some(Arc::clone(place.get())),
            Entry::Vacant(free) => Some(free.insert(Arc::new(self.servers.take(node)?)).clone()),
        };
        owners.shards.iter().map(|owner| place_on(owner.node)).collect()
    }
}

pub struct Uploader {
    pub rows: Rows,
    pub shards: Arc<Shards>,
    pub history: Arc<History>,
    pub objects: Objects,
    pub gc_schedule: GcSchedule,
    pub places: Places,
}

impl Uploader {
    pub async fn advise(self: &Arc<Self>, report: &LogReport) -> Result<LogAdvice> {
        let reference = TimelineRef { tenant: report.tenant, id: report.timeline };
        let timeline = self.rows.get(&Timeline::at(reference)).await?;
        let membership = timeline.as_ref().and_then(|timeline| timeline.membership.clone());
        let Some((timeline, membership)) = timeline.zip(membership) else {
            return Ok(LogAdvice::Unknown);
        };
        let uploaded = self.history.uploads(&timeline).await?.everywhere();
        if report.wants_upload && report.flushed > uploaded {
            self.upload_in_background(timeline, report.committed);
        }
        Ok(LogAdvice::Keep { uploaded, membership })
    }

    fn upload_in_background(self: &Arc<Self>, timeline: Timeline, committed: Lsn) {
        let reference = timeline.reference();
        if !self.places.timelines.lock().try_start(reference, reference.tenant) {
            return;
        }
        let uploader = self.clone();
        tokio::spawn(async move {
            let upload = uploader.upload_if_there_is_room(&timeline, committed);
            if let Err(error) = within(UPLOAD_DEADLINE, upload).await {
                tracing::warn!(timeline = %timeline.id, %error, "an upload failed");
            }
            uploader.places.timelines.lock().finish(&reference);
        });
    }

    async fn upload_if_there_is_room(&self, timeline: &Timeline, committed: Lsn) -> Result<()> {
        let owners = self.shards.owners(timeline.tenant.id).await?;
        let Some(places) = self.places.take(&owners) else { return Ok(()) };
        // Asking for the head settles a log that its writer left. With no majority, what the
        // acceptor knows to be committed can still be uploaded.
        let through = self.history.log(timeline).head().await.unwrap_or(committed);
        self.upload_in(places, timeline, through).await.map(drop)
    }

    /// Has every shard upload at least up to `through`, and returns how far all of them have.
    pub async fn upload(&self, timeline: &Timeline, through: Lsn) -> Result<Lsn> {
        self.upload_in(Vec::new(), timeline, through).await
    }

    /// Each of `places` is given up as soon as its shard is done.
    async fn upload_in(
        &self,
        places: ShardPlaces,
        timeline: &Timeline,
        through: Lsn,
    ) -> Result<Lsn> {
        let (tenant, before) = (timeline.tenant.id, self.history.uploads(timeline).await?);
        if before.everywhere() >= through {
            return Ok(before.everywhere());
        }
        let ancestry = &self.history.ancestry(timeline).await?;
        let shards = Shard::all(timeline.tenant.shard_count);
        let behind = shards.filter(|shard| before.shards[usize::from(shard.number)] < through);
        let uploads = behind.map(|shard| {
            let place = places.get(usize::from(shard.number)).cloned();
            self.shards.ask_owner(tenant, shard, move |owner| async move {
                let _place = place;
                owner.with_timeout(LONG_CALL).upload(ancestry.subject(shard), through).await
            })
        });
        let uploads = Vec::from_iter(uploads);
        drop(places);
        // One shard's failure must not cut short the wait for the others, or they are asked twice.
        futures::future::join_all(uploads).await.into_iter().try_for_each(|done| done.map(drop))?;
        let uploaded = self.history.uploads(timeline).await?.everywhere();
        archive::discard_before(&self.objects, tenant, timeline.id, uploaded).await?;
        Ok(uploaded)
    }

    /// Records an upload, in the transaction that finds its generation to be the newest. Returns
    /// the shard's furthest.
    ///
    /// The owner's word is proof enough: its puts succeed only in the cluster's store, durably.
    pub async fn confirm(
        &self,
        reference: TimelineRef,
        shard: Shard,
        generation: Generation,
        uploaded: Lsn,
    ) -> Result<Lsn> {
        let turn = &self.places.confirming[reference.id.0 as usize % CONFIRMATION_TURNS];
        let _turn = OptionFuture::from((uploaded > Lsn::ZERO).then(|| turn.lock())).await;
        let confirm = self.rows.transact(|transaction| async move {
            let timeline = match transaction.get(&Timeline::at(reference)).await? {
                Some(timeline) if self.history.is_unreachable(&timeline).await? => {
                    // While its reclaim is held, only an upload lets acceptors drop its WAL.
                    let hold = transaction.get(&Key::<DeletionHold>::all()).await?;
                    hold.is_some_and(|hold| hold.covers(&timeline)).then_some(timeline)
                }
                // If an earlier release was its first writer, nothing tells it from a reclaimed one.
                None if transaction.get(&Key::<LostEdition>::all()).await?.is_some() => {
                    return Ok(Err(Error::not_found("the timeline was deleted")));
                }
                found => found,
            };
            let Some(timeline) = timeline else {
                transaction.put(&Work::Sweep(reference).backstop());
                return Ok(Err(Error::not_found("the timeline was deleted")));
            };
            Shards::check_generation(&transaction, reference.tenant, shard, generation).await?;
            // Acceptors will trim the WAL, and only this keeps an old catalog from sweeping the layers.
            if timeline.announcement == Some(Announcement::Due)
                && self.history.search.store_first_members_once_named(&timeline).await?
            {
                let announcement = Some(Announcement::Made);
                transaction.put(&Timeline { announcement, ..timeline.clone() });
            }
            // A question alone must not conflict with the siblings' uploads. The answer only rises.
            let stored = match uploaded {
                Lsn::ZERO => self.rows.get(&Uploads::at(reference.id)).await?,
                _ => transaction.get(&Uploads::at(reference.id)).await?,
            };
            let mut uploads = stored.unwrap_or_else(|| Uploads::none(&timeline));
            uploads.aged = uploads.aged.or(Some(uploads.latest()));
            let furthest = &mut uploads.shards[usize::from(shard.number)];
            if uploaded > *furthest {
                *furthest = uploaded;
                uploads.advanced_at =
                    Timestamp::now().max(self.history.clocks.correction().unwrap_or_default());
                transaction.put(&uploads);
                let window = window(&self.rows, &timeline).await?;
                self.gc_schedule
                    .plan(&transaction, reference, &uploads, timeline.start, window)
                    .await?;
            }
            Ok(Ok(uploads.shards[usize::from(shard.number)]))
        });
        confirm.await?
    }

    /// Has the tenant measured now and then, as its timelines store `bytes` more.
    pub async fn note_growth(&self, reference: TimelineRef, bytes: u64) -> Result<()> {
        if bytes > 0
            && let Some(timeline) = self.rows.get(&Timeline::at(reference)).await?
            && let Some(tenant) = self.rows.get(&Tenant::at(&timeline.tenant.name)).await?
            && is_check_due(&tenant, bytes)
        {
            let check = Work::CheckStorage(tenant.facts).now();
            self.rows.write(|transaction| transaction.put(&check)).await?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use silt_base::TenantId;

    use super::*;
    use crate::rows::Owner;

    #[test]
    fn a_page_server_that_is_stuck_leaves_places_for_the_others() {
        let owners = |nodes: &[&str]| {
            let (generation, since) = (Generation(0), Timestamp::now());
            let owner = |node: &&str| Owner { node: node.parse().unwrap(), generation, since };
            Owners { tenant: TenantId(1), shards: nodes.iter().map(owner).collect() }
        };
        let places = Places::default();
        let stuck = Vec::from_iter(std::iter::from_fn(|| places.take(&owners(&["stuck"]))));
        assert!(stuck.len() < UPLOADS_AT_ONCE / 2);
        assert_eq!(places.take(&owners(&["well"; 200])).map(|shards| shards.len()), Some(200));
    }
}
