//! Every timeline's state and log on one disk. Nothing here starts a thread or opens a socket.
//!
//! - The [`Committer`] turns requests into journal entries, and syncs them.
//! - The [`Tables`] show what is durable. They change only by applying entries that were synced,
//!   the same way while running as at start-up, so nothing else can ever be served.
//! - The [`Reclaimer`] copies the tables into the [`Index`], which bounds replay, lets idle
//!   timelines leave memory, and frees segments.

mod boot_witness;
mod catalog_witness;
mod clock;
mod committer;
mod draws;
mod enrolment;
mod entry;
mod extents;
mod identity;
mod index;
mod reading;
mod reclaimer;
mod recovery;
mod restamping;
mod room;
mod tables;
#[cfg(test)]
mod tests;
mod ticket;
mod timeline;
mod witnessed;
mod writers;

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::{Duration, Instant};

use catalog_witness::CatalogWitness;
pub use clock::Now;
use clock::StampClock;
pub use committer::{Answer, Committer, Task};
use enrolment::Standing;
pub use identity::{Identity, MarkKey, is_same_stretch};
pub use index::TOMBSTONE_LIFE;
use index::{Index, Summary};
use parking_lot::Mutex;
pub use reading::Reading;
pub use reclaimer::Reclaimer;
pub use room::Space;
use serde::{Deserialize, Serialize};
use silt_base::{
    Error, Incarnation, Lsn, Member, Membership, NodeName, Result, TenantId, Term, TimelineId,
    TimelineSpec, planted,
};
use silt_consensus::enrolment::DiskPast;
use silt_consensus::{
    Acceptor, Action, Backpressure, DiskWatermark, Reply, Request, RequestContext, Status, Step,
    TimelineRecovery,
};
use tables::{Resident, Tables};
use tokio::sync::watch;
use writers::Told;

use crate::UptimeClock;
use crate::disk::Disk;
use crate::journal::{Layout, Segments};

/// Names a timeline's log. The tenant is part of the name, so no request can reach another's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LogId {
    pub tenant: TenantId,
    pub timeline: TimelineId,
}

/// A timeline that holds log here, or has put some in object storage.
#[derive(Clone, Debug)]
pub struct Holding {
    pub id: LogId,
    pub start: Lsn,
    pub status: Status,
    /// Log below this may be in object storage. Zero if none is.
    pub offloaded: Lsn,
    /// How long it has held log without a trim.
    pub age: Duration,
}

impl Holding {
    /// The timeline as this acceptor knows it, for asking the other members.
    pub fn spec(&self) -> TimelineSpec {
        let membership = Some((*self.status.membership).clone());
        TimelineSpec { id: self.id.timeline, start: self.start, membership }
    }

    pub fn bytes(&self) -> u64 {
        self.status.end.since(self.status.trimmed)
    }
}

/// A copy of a timeline for requests to be tried on. Dropping it undoes them.
struct Draft {
    acceptor: Acceptor,
    context: RequestContext,
    /// Whether its writer is still below the limits on log that is not committed.
    takes_uncommitted: bool,
    /// The room for log that a node copies from another member.
    room_for_repairs: Backpressure,
    heard_writer: bool,
    /// As in a [`Resident`].
    told: Told,
    timeline_recovery: TimelineRecovery,
}

impl Draft {
    fn handle(&mut self, request: Request, context: &RequestContext) -> Step {
        let asked = request.membership.clone();
        let news = request.news;
        let mut step = self.acceptor.handle(request, context);
        if let Some(reply) = &mut step.reply {
            // A poll stores no membership.
            let generation = reply.status.membership.generation.max(asked.generation);
            // A candidate may give up, and leave the writer before it to go on.
            if step.heard_writer && reply.status.follows(reply.status.promised) {
                self.told.note(reply.status.promised, generation, news);
            }
            if reply.status.history.term() > Term(0) {
                reply.status.news = self.told.news(generation);
            }
            self.timeline_recovery.qualify(&mut reply.status, context.me, &self.acceptor, &asked);
        }
        step
    }
}

pub struct Store {
    pub clock: StampClock,
    pub catalog_witness: CatalogWitness,
    pub standing: Standing,
    me: Member,
    key: MarkKey,
    is_new: bool,
    may_be_old: bool,
    limit: u64,
    opened: Instant,
    uptime: UptimeClock,
    /// The uptime in milliseconds up to which a [`crate::uptime::GapWatch`] has looked, if any runs.
    watched_until: AtomicU64,
    /// The uptime in milliseconds at which the watch last woke from a long stop, until the witnesses
    /// of this disk have been asked since. Otherwise zero. Is set before `watched_until` passes it.
    unchecked_stop: AtomicU64,
    /// The date at which the watch last woke from a long stop. Is set before `unchecked_stop`.
    last_stop: Mutex<Option<Duration>>,
    /// Whether checkpoints may drop old tombstones.
    may_forget: AtomicBool,
    tables: Mutex<Tables>,
    disk: Arc<dyn Disk>,
    index: Arc<Index>,
    segments: Arc<Segments>,
}

impl Store {
    /// Recovers what is on `disk`, or starts a new incarnation if it is empty. `Damaged` means
    /// that the disk has lost something that it may have promised. Without a `node_directory`
    /// there is no boot witness.
    pub fn open(
        disk: Arc<dyn Disk>,
        node: NodeName,
        node_directory: Option<&Path>,
        key: MarkKey,
        limit: u64,
        unix_time: Duration,
        uptime: UptimeClock,
    ) -> Result<(Arc<Self>, Committer, Reclaimer)> {
        let is_new = !Index::exists(&*disk)?;
        if is_new {
            create(&disk, node, limit)?;
        }
        let (index, summary) = Index::open(disk.clone(), unix_time)?;
        let me = summary.identity.member();
        if me.node != node {
            return Err(Error::invalid(format_args!("this disk belongs to {}", me.node)));
        }
        let catalog_witness = CatalogWitness::open(disk.clone())?;
        let (index, segments) =
            (Arc::new(index), Arc::new(Segments::open(disk.clone(), summary.layout)?));
        let opened = Instant::now();
        let mut tables = Tables::load(index.clone(), summary, opened)?;
        let (journal, unfinished) = restamping::replay(&segments, &mut tables, opened)?;
        let first_sequence = tables.summary.identity.first_sequence_at(unix_time);
        let mut store = Self {
            clock: StampClock::default(),
            catalog_witness,
            standing: Standing::of(&*disk)?,
            me,
            key,
            is_new,
            may_be_old: true,
            limit,
            opened,
            uptime,
            watched_until: u64::MAX.into(),
            unchecked_stop: 0.into(),
            last_stop: None.into(),
            may_forget: false.into(),
            tables: tables.into(),
            disk,
            index,
            segments,
        };
        store.may_be_old = store.consult_boot_witness(node_directory, first_sequence)?;
        if is_new || store.past()? == DiskPast::Blank {
            store.standing.note_belonging();
        }
        let store = Arc::new(store);
        let mut committer = Committer::start(store.clone(), journal, first_sequence)?;
        committer.forget_stamps(unfinished, opened)?;
        Ok((store.clone(), committer, Reclaimer::new(store, unix_time)))
    }

    pub fn member(&self) -> Member {
        self.me
    }

    /// Whether the incarnation began with this process, so that it has no past to have lost.
    pub fn is_new(&self) -> bool {
        self.is_new
    }

    /// Whether this process found a disk that no boot witness speaks for.
    pub fn may_be_old(&self) -> bool {
        self.may_be_old
    }

    /// Evidence of how far this disk has come, for others to keep.
    pub fn mark(&self) -> DiskWatermark {
        let mut tables = self.tables.lock();
        let sequence = tables.summary.identity.sequence();
        let draw = tables.draws.of_present(sequence);
        drop(tables);
        self.key.sign(self.me, sequence, draw)
    }

    /// The mark that a copy of this disk has after `records` more, with a draw that is not ours.
    #[cfg(test)]
    pub fn mark_ahead(&self, records: u64) -> DiskWatermark {
        match records {
            0 => self.mark(),
            _ => self.key.sign(self.me, self.mark().sequence + records, draws::NO_DRAW),
        }
    }

    /// Whether this disk once reached `sequence` and no longer holds it.
    pub fn has_lost(&self, sequence: u64) -> bool {
        self.tables.lock().summary.identity.has_lost(sequence)
    }

    /// Whether `mark` is genuine and shows that this disk is an old copy.
    pub fn is_exposed_by(&self, mark: DiskWatermark) -> bool {
        let is_of_another_copy = || {
            let tables = self.tables.lock();
            tables.summary.identity.has_lost(mark.sequence)
                || tables.draws.contradict(mark.sequence, identity::draw_of(mark))
        };
        mark.member == self.me && is_of_another_copy() && self.key.has_signed(mark)
    }

    pub fn is_exposed_by_any(&self, marks: &[DiskWatermark]) -> bool {
        marks.iter().any(|&mark| self.is_exposed_by(mark))
    }

    /// The marks of a peer that clients have shown: the highest of each of its latest stretches,
    /// and those before the latest pauses.
    pub fn witnessed(&self, peer: NodeName) -> Vec<DiskWatermark> {
        let tables = self.tables.lock();
        tables.summary.witnessed.of(peer).chain(tables.pauses.marks_of(peer)).collect()
    }

    pub fn space(&self) -> Space {
        let (used, is_disk_full) = (self.segments.bytes_in_use(), self.segments.is_disk_full());
        Space { limit: self.limit, used, is_disk_full }
    }

    /// Only a checkpoint frees segments, so on a full disk the index must not outgrow its ballast.
    fn takes_new_timelines(&self) -> bool {
        self.index.has_ballast() && !planted::is_on("no-room-for-timelines")
    }

    pub fn timelines_in_memory(&self) -> usize {
        self.tables.lock().open_timelines().count()
    }

    /// Answers a request that changes nothing, without waiting for the committer.
    pub fn poll(&self, id: LogId, request: Request, now: Instant) -> Result<Option<Reply>> {
        let (mut draft, asked) = (self.draft(id, now)?, request.membership.clone());
        let step = draft.handle(request, &{ draft.context });
        assert!(step.records.is_empty(), "a poll changes nothing");
        Ok(step.reply.map(|reply| self.stamped(reply, &asked, self.mark())))
    }

    /// What a poll would show, unless that might read the disk. A timeline with a writer is in memory.
    pub fn status_in_memory(
        &self,
        id: LogId,
        asked: &Arc<Membership>,
        now: Instant,
    ) -> Result<Option<Status>> {
        if !self.tables.lock().is_resident(id) {
            return Ok(None);
        }
        let request = Request::lone(self.me, Lsn::ZERO, asked.clone(), Action::Poll);
        Ok(self.poll(id, request, now)?.map(|reply| reply.status))
    }

    /// Completes a reply that is about to leave.
    fn stamped(&self, mut reply: Reply, asked: &Membership, mark: DiskWatermark) -> Reply {
        self.stamp_recovery_status(&mut reply.status, asked);
        Reply { sequence: mark.sequence, proof: mark.proof, ..reply }
    }

    /// A timeline's durable membership, if it has been heard of.
    pub fn membership(&self, id: LogId, now: Instant) -> Result<Option<Arc<Membership>>> {
        let mut tables = self.tables.lock();
        let acceptor = &tables.resident(id, now)?.timeline.acceptor;
        Ok((!acceptor.is_blank()).then(|| acceptor.membership().clone()))
    }

    pub fn allow_forgetting(&self, is_allowed: bool) {
        self.may_forget.store(is_allowed, Ordering::Relaxed);
    }

    /// Whether this disk still has every tombstone that it was given since `unix_time`.
    pub fn remembers_deletions_since(&self, unix_time: Duration) -> Result<bool> {
        Ok(self.index.forgotten_through()?.is_some_and(|forgotten| forgotten < unix_time))
    }

    /// The cheaper question, for each request: if it says no, the disk may just not know yet.
    pub fn has_forgotten_since(&self, unix_time: Duration) -> bool {
        self.index.known_forgotten() >= unix_time
    }

    /// A timeline's durable state.
    #[cfg(test)]
    pub fn status(&self, id: LogId, now: Instant) -> Result<Status> {
        let Draft { acceptor, context, .. } = self.draft(id, now)?;
        Ok(acceptor.status(&context))
    }

    /// Announces each change of a timeline, which stays in memory while it is watched.
    pub fn watch(&self, id: LogId, now: Instant) -> Result<watch::Receiver<()>> {
        Ok(self.tables.lock().resident(id, now)?.changes.subscribe())
    }

    pub fn holdings(&self, now: Instant) -> Vec<Holding> {
        let (space, tables) = (self.space(), self.tables.lock());
        let holding = |(&id, resident): (&LogId, &Resident)| {
            let timeline = &resident.timeline;
            timeline.is_holding().then(|| {
                let context = self.context(resident, space, tables.usage_of(id.tenant).held, now);
                Holding {
                    id,
                    start: timeline.acceptor.start(),
                    status: timeline.acceptor.status(&context),
                    offloaded: timeline.offloaded,
                    age: now.saturating_duration_since(resident.holding_since),
                }
            })
        };
        tables.open_timelines().filter_map(holding).collect()
    }

    fn draft(&self, id: LogId, now: Instant) -> Result<Draft> {
        let (space, mut tables) = (self.space(), self.tables.lock());
        let (tenant, timeline_recovery) =
            (tables.usage_of(id.tenant), tables.recovery.timeline_recovery(id));
        let room_for_repairs = match space.room_for(tenant.held) {
            Backpressure::Full => {
                space.without(tables.uncommitted_bytes()).room_for(tenant.held - tenant.uncommitted)
            }
            room => room,
        };
        let resident = tables.resident(id, now)?;
        let own = resident.timeline.usage();
        Ok(Draft {
            acceptor: resident.timeline.acceptor.clone(),
            context: self.context(resident, space, tenant.held, now),
            takes_uncommitted: space.takes_uncommitted(own.uncommitted, tenant.uncommitted),
            room_for_repairs,
            heard_writer: false,
            told: resident.told,
            timeline_recovery,
        })
    }

    fn context(
        &self,
        resident: &Resident,
        space: Space,
        held: u64,
        now: Instant,
    ) -> RequestContext {
        let silence = now.saturating_duration_since(resident.heard_writer.unwrap_or(self.opened));
        RequestContext { me: self.me, silence, room: space.room_for(held) }
    }
}

/// The index is named last, so a disk that has one has a journal too.
fn create(disk: &Arc<dyn Disk>, node: NodeName, limit: u64) -> Result<()> {
    let layout = Layout { secret: rand::random(), segment_bytes: room::segment_bytes(limit) };
    let identity = Identity::new(Member { node, incarnation: Incarnation::generate() });
    Segments::create(disk.clone(), layout)?;
    let summary =
        Summary { layout, identity, position: Default::default(), witnessed: Default::default() };
    Index::create(disk, &summary)
}
