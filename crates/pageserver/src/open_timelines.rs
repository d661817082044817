//! The timelines that are in memory.
//!
//! There is at most one [`Resident`] for each name. It leaves only when nothing refers to it, which
//! a child does to its parent. Log is trimmed only once it is uploaded, but acceptors can lose it, so
//! one first makes sure that it is not the last copy.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::{BoxFuture, join_all};
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::{Mutex, RwLock};
use silt_base::waits::{self, Wait, Waits};
use silt_base::{Context, Error, ErrorKind, Lsn, Result, TenantId, TimelineId, TimelineSpec};
use silt_layers::{Origin, Store, Timeline, TimelineName};
use silt_wire::Node;
use tokio::sync::{OnceCell, oneshot};
use tokio_util::sync::DropGuard;

use crate::Options;
use crate::access::Target;
use crate::ingest::{Feed, IngestPool};
use crate::last_copies::OtherCopy;
use crate::ownership::Ownership;
use crate::tenants::{Tenant, Tenants};

/// How many timelines of a lineage fetch their manifests side by side.
const OPENS_AT_ONCE: usize = 16;
/// After this long, a timeline whose WAL is all on the acceptors opens without object storage.
const MANIFEST_PATIENCE: Duration = Duration::from_secs(1);
/// How long an idle timeline stays for what may be the last copy of its WAL. It may have been deleted.
const LAST_COPY_KEPT_FOR: Duration = Duration::from_hours(24);
pub(crate) const SEARCHES_AT_ONCE: usize = 64;
/// How long a server looks for other copies while a caller waits.
pub(crate) const SEARCH_PATIENCE: Duration = Duration::from_secs(2);

/// One shard of one timeline.
pub(crate) struct Resident {
    pub layers: Timeline,
    pub feed: Arc<Feed>,
    pub ownership: Ownership,
    pub tenant: Arc<Tenant>,
    /// `None` once it should leave as soon as it can.
    last_used: Mutex<Option<Instant>>,
    /// From the last search that found what it had ingested elsewhere too.
    other_copy: Mutex<Option<OtherCopy>>,
    /// When a search for that last began, or else when it was opened.
    last_checked: Mutex<Instant>,
    /// When a full server last looked for that.
    last_sought: Mutex<Option<Instant>>,
    /// What opening it waited for, which counts for all who waited meanwhile.
    opening: Waits,
    _parent: Option<Arc<Resident>>,
    _stop_ingest: DropGuard,
}

impl Resident {
    /// Counts as a use, unless it was told to leave.
    pub fn stay(&self) {
        if let Some(used) = &mut *self.last_used.lock() {
            *used = Instant::now();
        }
    }

    pub fn is_idle_for(&self, idle: Duration) -> bool {
        self.last_used.lock().is_none_or(|used| used.elapsed() >= idle)
    }

    pub fn is_unchecked_for(&self, time: Duration) -> bool {
        self.last_checked.lock().elapsed() >= time
    }

    /// True until [`Self::seek_another_copy`] has found one, unless all is uploaded.
    pub fn may_be_last_copy(&self) -> bool {
        let (ingested, last_used) = (self.layers.ingested(), *self.last_used.lock());
        !self.layers.is_uploaded()
            && !self.other_copy.lock().is_some_and(|it| it.stands_in_for(ingested, last_used))
            && !self.is_idle_for(LAST_COPY_KEPT_FOR)
    }

    /// Looks for what is ingested on the acceptors, or else has it uploaded. False if neither works.
    pub async fn seek_another_copy(&self) -> bool {
        let began = Instant::now();
        *self.last_checked.lock() = began;
        let ingested = self.layers.ingested();
        let found = match self.feed.known_to_acceptors(ingested).await {
            Ok(known) if known >= ingested => Ok(known),
            Err(error) if error.kind() == ErrorKind::NotFound => Err(error),
            _ => self.ownership.upload().await,
        };
        let reaches = match found {
            Ok(reaches) => reaches,
            // The timeline was deleted.
            Err(error) if error.kind() == ErrorKind::NotFound => Lsn::MAX,
            // The owner may have uploaded it.
            Err(_) => return self.layers.refresh().await.is_ok() && self.layers.is_uploaded(),
        };
        *self.other_copy.lock() = Some(OtherCopy { reaches, began, ended: Instant::now() });
        true
    }
}

/// Empty while the timeline is being opened, and after that has failed.
type Slot = Arc<OnceCell<Arc<Resident>>>;

/// A parent that is being opened, or `None` for a timeline that forks from the image.
type PendingParent = oneshot::Receiver<Option<Arc<Resident>>>;

pub(crate) struct OpenTimelines {
    node: Node,
    store: Store,
    pool: Arc<IngestPool>,
    tenants: Tenants,
    capacity: usize,
    slots: RwLock<HashMap<TimelineName, Slot>>,
    /// A search refers to timelines, and so would keep another from evicting them.
    making_room: tokio::sync::Mutex<()>,
}

impl OpenTimelines {
    pub fn new(node: &Node, store: Store, pool: IngestPool, options: &Options) -> Self {
        Self {
            node: node.clone(),
            store,
            pool: Arc::new(pool),
            tenants: Tenants::new(options.ingest_threads()),
            capacity: options.timelines_max,
            slots: RwLock::default(),
            making_room: tokio::sync::Mutex::default(),
        }
    }

    pub fn pool(&self) -> &IngestPool {
        &self.pool
    }

    pub fn tenants(&self) -> &Tenants {
        &self.tenants
    }

    pub fn store(&self) -> &Store {
        &self.store
    }

    /// Finds or opens `timeline`, which is one of the target's lineage, and counts that as a use.
    pub async fn open(&self, target: &Target, timeline: &TimelineSpec) -> Result<Arc<Resident>> {
        let resident = match self.find(target, timeline) {
            Some(resident) => resident,
            None => Box::pin(self.open_with_ancestors(target, timeline)).await?,
        };
        *resident.last_used.lock() = Some(Instant::now());
        if target.is_for_compute {
            resident.layers.prefetch();
            resident.layers.stay_resident();
        }
        Ok(resident)
    }

    pub fn all(&self) -> Vec<Arc<Resident>> {
        self.slots.read().values().filter_map(|slot| slot.get().cloned()).collect()
    }

    /// Sends a timeline, or all of a tenant's, away now or as soon as their last reads end.
    /// A timeline is named only once it is deleted. Any other stays if it may be the last copy.
    pub async fn forget(&self, tenant: TenantId, timeline: Option<TimelineId>) -> Result<()> {
        if timeline.is_none() {
            let mut held = self.all();
            held.retain(|it| it.layers.name().tenant == tenant && it.may_be_last_copy());
            search_briefly(held).await;
        }
        let may_go = |it: &Resident| timeline.is_some() || !it.may_be_last_copy();
        let mut any_found = false;
        for (name, slot) in self.slots.read().iter() {
            let is_meant = name.tenant == tenant && timeline.is_none_or(|id| id == name.timeline);
            if let Some(resident) = slot.get().filter(|it| is_meant && may_go(it)) {
                *resident.last_used.lock() = None;
                any_found = true;
            }
        }
        if any_found {
            self.evict(|resident| resident.is_idle_for(Duration::MAX));
        }
        match timeline {
            Some(timeline) => self.store.release_timeline(tenant, timeline),
            None => self.store.forget(tenant).await?,
        }
        Ok(())
    }

    /// Drops the timelines that nothing refers to, and of which `is_unwanted` holds.
    pub fn evict(&self, is_unwanted: impl Fn(&Resident) -> bool) {
        let may_leave = |slot: &Slot| {
            let is_unused = |resident: &Arc<Resident>| {
                Arc::strong_count(resident) == 1 && is_unwanted(resident)
            };
            Arc::strong_count(slot) == 1 && slot.get().is_none_or(is_unused)
        };
        // Each round frees the parents of the next. Their memory is released outside the lock.
        loop {
            let left: Vec<_> = self.slots.write().extract_if(|_, slot| may_leave(slot)).collect();
            if left.is_empty() {
                return self.tenants.forget_unused();
            }
        }
    }

    /// `timeline`, if it is in memory. This does not count as a use.
    pub fn find(&self, target: &Target, timeline: &TimelineSpec) -> Option<Arc<Resident>> {
        let resident = Arc::clone(self.slots.read().get(&target.name_of(timeline))?.get()?);
        resident.feed.learn(timeline.membership.as_ref());
        Some(resident)
    }

    /// Fetches the manifests side by side, and completes from the eldest on. An ancestor that wrote
    /// nothing before the fork is passed over.
    async fn open_with_ancestors(
        &self,
        target: &Target,
        timeline: &TimelineSpec,
    ) -> Result<Arc<Resident>> {
        let mut missing = vec![timeline];
        let mut parent = None;
        let mut next = target.lineage().writer_before(timeline.start);
        while let Some(ancestor) = next {
            parent = self.find(target, ancestor);
            if parent.is_some() {
                break;
            }
            missing.push(ancestor);
            next = target.lineage().writer_before(ancestor.start);
        }
        let (eldest, mut parent_opened) = oneshot::channel();
        let _ = eldest.send(parent);
        let mut opens = Vec::new();
        for timeline in missing.into_iter().rev() {
            let (tell_child, opened) = oneshot::channel();
            let parent = std::mem::replace(&mut parent_opened, opened);
            opens.push(async move {
                let resident = self.open_one(target, timeline, parent).await?;
                let _ = tell_child.send(Some(Arc::clone(&resident)));
                Result::<_>::Ok(resident)
            });
        }
        let mut opened: Vec<_> = stream::iter(opens).buffered(OPENS_AT_ONCE).try_collect().await?;
        Ok(opened.pop().expect("the timeline itself comes last"))
    }

    async fn open_one(
        &self,
        target: &Target,
        timeline: &TimelineSpec,
        parent: PendingParent,
    ) -> Result<Arc<Resident>> {
        let slot = self.slot(target.name_of(timeline)).await?;
        let wait = (!slot.initialized()).then(Wait::begin);
        let resident = slot.get_or_try_init(|| self.load(target, timeline, parent)).await;
        let resident = resident.context(format_args!("open timeline {}", timeline.id))?;
        if let Some(wait) = wait {
            wait.end(resident.opening);
        }
        resident.feed.learn(timeline.membership.as_ref());
        Ok(Arc::clone(resident))
    }

    async fn load(
        &self,
        target: &Target,
        timeline: &TimelineSpec,
        pending: PendingParent,
    ) -> Result<Arc<Resident>> {
        let mut parent = None;
        let origin = async {
            parent = pending.await.map_err(|_| Error::unavailable("an ancestor failed to open"))?;
            Ok(match &parent {
                Some(parent) => Origin::Fork { parent: parent.layers.clone(), at: timeline.start },
                None => Origin::Image(self.store.image(target.lineage().image).await?),
            })
        };
        let log_suffices = Box::pin(async {
            tokio::time::sleep(MANIFEST_PATIENCE).await;
            let log = self.pool.acceptors.log(target.lineage().tenant, timeline);
            waits::uncounted(log.is_held_from_start()).await
        });
        let open = self.store.timeline_beside(target.name_of(timeline), origin, log_suffices);
        let (layers, opening) = waits::apart(open).await;
        let layers = layers?;
        tracing::debug!(timeline = %timeline.id, ingested = %layers.ingested(), "opened");
        let tenant = self.tenants.get(target.lineage().tenant);
        let parent_feed = parent.as_ref().map(|parent| Arc::clone(&parent.feed));
        let (feed, _stop_ingest) =
            Feed::new(&self.pool, &tenant, &layers, target.lineage().postgres, parent_feed);
        Ok(Arc::new(Resident {
            ownership: Ownership::new(self.node.clone(), Arc::clone(&tenant), layers.clone()),
            layers,
            feed,
            tenant,
            last_used: Mutex::new(Some(Instant::now())),
            other_copy: Mutex::default(),
            last_checked: Mutex::new(Instant::now()),
            last_sought: Mutex::default(),
            opening,
            _parent: parent,
            _stop_ingest,
        }))
    }

    /// When the server is full, makes room by evicting with ever less patience.
    async fn slot(&self, name: TimelineName) -> Result<Slot> {
        const IDLE_WHEN_FULL: [Duration; 3] =
            [Duration::from_secs(30), Duration::from_secs(1), Duration::ZERO];
        if let Some(slot) = self.free_slot(name) {
            return Ok(slot);
        }
        let _making_room = self.making_room.lock().await;
        for idle in IDLE_WHEN_FULL {
            let evict_and_take = || {
                self.free_slot(name).or_else(|| {
                    self.evict(|it| it.is_idle_for(idle) && !it.may_be_last_copy());
                    self.free_slot(name)
                })
            };
            if let Some(slot) = evict_and_take() {
                return Ok(slot);
            }
            self.seek_copies(idle).await;
            if let Some(slot) = evict_and_take() {
                return Ok(slot);
            }
        }
        Err(Error::busy(format_args!("all {} timelines are in use", self.capacity)))
    }

    fn free_slot(&self, name: TimelineName) -> Option<Slot> {
        let mut slots = self.slots.write();
        let has_room = slots.len() < self.capacity || slots.contains_key(&name);
        has_room.then(|| Arc::clone(slots.entry(name).or_default()))
    }

    /// For some of the timelines that could otherwise leave.
    fn seek_copies(&self, idle: Duration) -> BoxFuture<'static, ()> {
        let mut held = self.all();
        // Its slot and this list refer to each.
        held.retain(|it| {
            Arc::strong_count(it) == 2 && it.is_idle_for(idle) && it.may_be_last_copy()
        });
        take_turns(&mut held, |it| &it.last_sought);
        search_briefly(held)
    }
}

/// For timelines that are about to leave.
fn search_briefly(held: Vec<Arc<Resident>>) -> BoxFuture<'static, ()> {
    held.iter().for_each(|resident| resident.feed.pause());
    Box::pin(async move {
        let searches = join_all(held.iter().map(|resident| resident.seek_another_copy()));
        tokio::time::timeout(SEARCH_PATIENCE, searches).await.ok();
    })
}

/// Leaves those that have waited longest for a search, so that true last copies starve no others.
fn take_turns<T>(held: &mut Vec<T>, last_sought: impl Fn(&T) -> &Mutex<Option<Instant>>) {
    held.sort_by_cached_key(|it| *last_sought(it).lock());
    held.truncate(SEARCHES_AT_ONCE);
    held.iter().for_each(|it| *last_sought(it).lock() = Some(Instant::now()));
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn searches_that_fail_do_not_keep_a_full_server_from_the_other_timelines() {
        let all = Vec::from_iter((0..2 * SEARCHES_AT_ONCE + 1).map(|_| Mutex::new(None)));
        for _ in 0..3 {
            let mut held = Vec::from_iter(&all);
            take_turns(&mut held, |it| it);
            assert_eq!(held.len(), SEARCHES_AT_ONCE);
        }
        assert!(all.iter().all(|last_sought| last_sought.lock().is_some()));
    }
}
