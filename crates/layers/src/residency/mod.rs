//! Residency: the shards whose stored layers are all kept in the disk cache.
//!
//! A shard is *active* from when it is asked for until it has long been unused. It is *resident*
//! while `admission` finds room for it too: its layers are then pinned, and `download` fetches those
//! that are lacking. None of that needs an open timeline, and `saved` carries it over a restart.
//!
//! Its lists only guide the cache. It also keeps each timeline's [`LastManifest`], to reopen it from.

mod admission;
mod download;
mod manifests;
mod saved;

use std::collections::{BTreeMap, HashMap, HashSet};
use std::ops::RangeBounds;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use parking_lot::Mutex;
use silt_base::{ImageId, Result, Shard, TenantId, TimelineId};
use silt_objects::Objects;
use tokio::time::Instant;

use self::admission::Candidate;
pub use self::manifests::LastManifest;
use self::saved::Saved;
use crate::Options;
use crate::background::{Chore, Turns};
use crate::format::LayerId;
use crate::metrics::METRICS;
use crate::sorted_run::SortedRun;
use crate::storage::{Chunks, Home, Layer, ManifestName, Pin};

/// The part of the disk cache that resident shards may take. The rest serves all other reads.
const RESIDENT_PERCENT: u64 = 80;
/// The same with the output of merges under way, which is pinned beside its input.
const MERGING_PERCENT: u64 = 95;
/// Requests under way, of up to 2 MiB each. One tenant gets half of them.
const DOWNLOADS_AT_ONCE: usize = 32;
/// Outlasts the uploads and reads that were under way when a timeline was deleted.
const DELETION_REMEMBERED_FOR: Duration = Duration::from_secs(600);

pub type ShardName = (TenantId, Shard);

/// Why a shard's timelines are wanted.
#[derive(Clone, Copy, PartialEq)]
pub enum Use {
    /// A compute is starting, and this server is the owner.
    Start,
    /// This server may have to take over from the owner.
    Standby,
    /// A compute reads, or its WAL is uploaded. That makes no shard active, but keeps it so.
    Read,
}

/// How much of an active shard is on the disk. Sizes are in whole chunks.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ShardResidency {
    /// False if the disk has no room for it.
    pub is_resident: bool,
    pub bytes: u64,
    pub bytes_on_disk: u64,
    pub timelines: Vec<TimelineId>,
    pub image: Option<ImageId>,
}

/// All of a store's active shards together.
#[derive(Clone, Copy, Debug, Default)]
pub struct ResidencyTotals {
    pub resident_shards: u64,
    pub resident_bytes: u64,
    /// Active shards for which there is no room, apart from standbys.
    pub refused_shards: u64,
    pub refused_bytes: u64,
    pub limit_bytes: u64,
}

/// The stored layers of a timeline or an image at one moment.
pub struct Listing {
    /// The newest run's first.
    layers: Vec<Arc<Layer>>,
    manifest: Option<ManifestName>,
    /// An owner is ahead of its manifest, and frees the layers that it replaces by itself.
    is_owners: bool,
    /// `None` unless the timeline was opened to make this list.
    pub last_manifest: Option<LastManifest>,
}

impl Listing {
    pub fn new(runs: &[Arc<SortedRun>], manifest: Option<ManifestName>, is_owners: bool) -> Self {
        let layers = runs.iter().rev().flat_map(|run| run.layers.iter().cloned()).collect();
        Self { layers, manifest, is_owners, last_manifest: None }
    }

    /// What the newest manifest lists, if there is one.
    pub async fn newest(objects: &Objects, home: Home) -> Result<Self> {
        let (name, manifest) = home.newest_manifest(objects, None).await?.unzip();
        let runs = manifest.unwrap_or_default().runs.into_iter();
        let runs = Vec::from_iter(runs.map(|run| SortedRun::from_record(home, run)));
        Ok(Self::new(&runs, name, false))
    }
}

/// One timeline of an active shard, or its image.
struct Member {
    listing: Listing,
    bytes: u64,
    last_used: SystemTime,
    /// One for each layer while the shard is resident, and otherwise none.
    pins: Vec<Pin>,
}

#[derive(Default)]
struct ActiveShard {
    members: HashMap<Home, Member>,
    is_resident: bool,
    is_standby: bool,
    /// Layers that another server has replaced, and that may still take room here.
    replaced: Vec<Arc<Layer>>,
    download: Arc<Chore>,
}

impl ActiveShard {
    fn bytes(&self) -> u64 {
        self.members.values().map(|member| member.bytes).sum()
    }

    fn layers(&self) -> impl Iterator<Item = &Arc<Layer>> {
        self.members.values().flat_map(|member| &member.listing.layers)
    }
}

#[derive(Default)]
struct State {
    shards: BTreeMap<ShardName, ActiveShard>,
    unsaved: HashSet<ShardName>,
    /// Deleted layers. Until their slots are free, the cache would grow rather than reuse them.
    unwanted: HashSet<LayerId>,
    /// When timelines were deleted. No use makes one of them a member again.
    deleted: BTreeMap<TimelineId, Instant>,
}

/// Its lock is taken before a snapshot's and the disk cache's.
pub struct Residency {
    chunks: Arc<Chunks>,
    resident_for: Duration,
    started: (SystemTime, Instant),
    saved: Saved,
    download_turns: Turns,
    state: Mutex<State>,
}

impl Residency {
    /// Pins what was resident in the last process. Nothing is downloaded until it is used again.
    pub fn new(chunks: Arc<Chunks>, options: &Options) -> Arc<Self> {
        let residency = Self {
            chunks,
            resident_for: options.resident_for,
            started: (SystemTime::now(), Instant::now()),
            saved: Saved::new(&options.directory),
            download_turns: Turns::new(DOWNLOADS_AT_ONCE),
            state: Mutex::default(),
        };
        residency.restore();
        residency.maintain();
        Arc::new(residency)
    }

    /// Renews `homes` in a shard, or adds them, and makes the shard resident if there is room.
    pub fn note_use(
        self: &Arc<Self>,
        name: ShardName,
        usage: Use,
        homes: impl Iterator<Item = (Home, Listing)>,
    ) {
        let mut state = self.state.lock();
        if usage == Use::Read && !state.shards.contains_key(&name) {
            return;
        }
        let State { shards, deleted, .. } = &mut *state;
        let is_deleted =
            |home| matches!(home, Home::Timeline(it) if deleted.contains_key(&it.timeline));
        let homes = homes.filter(|(home, _)| !is_deleted(*home));
        let shard = shards.entry(name).or_default();
        if usage != Use::Read {
            shard.is_standby = usage == Use::Standby;
        }
        homes.for_each(|(home, listing)| self.set_member(shard, home, listing, self.now()));
        self.settle(&mut state, name, true);
    }

    /// A standby that has taken over competes for room as any owner does.
    pub fn note_owned(self: &Arc<Self>, name: ShardName) {
        let mut state = self.state.lock();
        if state.shards.get_mut(&name).is_some_and(|it| std::mem::take(&mut it.is_standby)) {
            self.settle(&mut state, name, true);
        }
    }

    /// Follows a change to the stored layers of a timeline, if it is active. That is no use of it.
    pub fn note_change(self: &Arc<Self>, home: Home, listing: impl FnOnce() -> Listing) {
        let (Some(name), mut state) = (shard_of(home), self.state.lock()) else { return };
        let Some(shard) = state.shards.get_mut(&name) else { return };
        let Some(last_used) = shard.members.get(&home).map(|it| it.last_used) else { return };
        self.set_member(shard, home, listing(), last_used);
        self.settle(&mut state, name, false);
    }

    /// Pins a layer that a resident timeline is about to list, if there is room.
    pub fn pin_upload(&self, layer: &Layer) -> Option<Pin> {
        let state = self.state.lock();
        let shard = state.shards.get(&shard_of(layer.home)?)?;
        let has_room = self.chunks.pinned_bytes() < self.part_of_cache(MERGING_PERCENT);
        (shard.is_resident && shard.members.contains_key(&layer.home) && has_room)
            .then(|| self.chunks.pin(layer))
    }

    /// Ends the residency of a tenant, or of a deleted timeline, whose chunks [`Self::maintain`] frees.
    pub fn release(&self, tenant: TenantId, timeline: Option<TimelineId>) {
        let is_meant = |home| matches!(home, Home::Timeline(it) if timeline.is_none_or(|id| id == it.timeline));
        let names = (tenant, Shard { number: 0, count: 0 })
            ..=(tenant, Shard { number: u8::MAX, count: u8::MAX });
        let mut state = self.state.lock();
        let layers = state.shards.range(names.clone()).flat_map(|(_, shard)| shard.layers());
        let ids = Vec::from_iter(layers.filter(|it| is_meant(it.home)).map(|it| it.record.id));
        // A whole tenant may be wanted again before then.
        state.unwanted.extend(ids.into_iter().filter(|_| timeline.is_some()));
        state.deleted.extend(timeline.map(|id| (id, Instant::now())));
        state.remove_members(names, |home, _| is_meant(home));
    }

    pub fn release_shard(&self, name: ShardName) {
        self.state.lock().remove_members(name..=name, |_, _| true);
    }

    /// Lets go of what has expired or no longer fits, and saves what has changed. Blocks its thread.
    pub fn maintain(&self) {
        let mut state = self.state.lock();
        state.remove_members(.., |_, member| self.unused_for(member) >= self.resident_for);
        state.deleted.retain(|_, at| at.elapsed() < DELETION_REMEMBERED_FOR);
        self.admit(&mut state, None);
        let unwanted = std::mem::take(&mut state.unwanted);
        drop(state);
        self.chunks.remove_layers(&unwanted);
        self.save();
    }

    pub fn of(&self, name: ShardName) -> Option<ShardResidency> {
        let state = self.state.lock();
        let shard = state.shards.get(&name)?;
        let mut report = ShardResidency {
            is_resident: shard.is_resident,
            bytes: shard.bytes(),
            bytes_on_disk: shard.layers().map(|layer| self.chunks.cached_bytes(layer)).sum(),
            ..ShardResidency::default()
        };
        for home in shard.members.keys() {
            match home {
                Home::Timeline(name) => report.timelines.push(name.timeline),
                Home::Image(image) => report.image = Some(*image),
            }
        }
        Some(report)
    }

    pub fn totals(&self) -> ResidencyTotals {
        let state = self.state.lock();
        let refused = state.shards.values().filter(|shard| !shard.is_resident && !shard.is_standby);
        let refused = Vec::from_iter(refused.map(ActiveShard::bytes));
        ResidencyTotals {
            resident_shards: state.shards.values().filter(|it| it.is_resident).count() as u64,
            resident_bytes: self.chunks.pinned_bytes(),
            refused_shards: refused.len() as u64,
            refused_bytes: refused.iter().sum(),
            limit_bytes: self.part_of_cache(RESIDENT_PERCENT),
        }
    }

    fn set_member(&self, shard: &mut ActiveShard, home: Home, new: Listing, used: SystemTime) {
        if let Some(Member { listing: old, last_used, .. }) = shard.members.get_mut(&home) {
            *last_used = used;
            if !new.is_owners && new.manifest < old.manifest {
                return;
            }
            let id = |layer: &Arc<Layer>| layer.record.id;
            if new.layers.iter().map(id).eq(old.layers.iter().map(id)) {
                *old = new;
                return;
            }
            if !new.is_owners {
                let listed: HashSet<_> = new.layers.iter().map(id).collect();
                shard.replaced.extend(old.layers.drain(..).filter(|it| !listed.contains(&id(it))));
            }
        }
        let bytes = new.layers.iter().map(|layer| self.chunks.slot_bytes(layer)).sum();
        // The old pins go only after these are taken.
        let pins = if shard.is_resident { self.pins_for(&new) } else { Vec::new() };
        shard.members.insert(home, Member { listing: new, bytes, last_used: used, pins });
    }

    /// Acts on a change to a shard's members.
    fn settle(self: &Arc<Self>, state: &mut State, name: ShardName, is_use: bool) {
        let applies = is_use && !state.shards[&name].is_resident;
        self.admit(state, applies.then_some(name));
        state.unsaved.insert(name);
        let chore = &state.shards[&name].download;
        if chore.request() {
            tokio::spawn(self.clone().download(name, chore.clone()));
        }
    }

    /// Keeps the resident shards within their limit, with `applicant` among them if it wins a place.
    fn admit(&self, state: &mut State, applicant: Option<ShardName>) {
        let limit = self.part_of_cache(RESIDENT_PERCENT);
        let more = applicant.map_or(0, |name| state.shards[&name].bytes());
        let mut losers = Vec::new();
        if self.chunks.pinned_bytes() + more > limit {
            let rivals =
                state.shards.iter().filter(|it| it.1.is_resident || applicant == Some(*it.0));
            let candidates = rivals.map(|(&name, shard)| Candidate {
                name,
                is_resident: shard.is_resident,
                is_standby: shard.is_standby,
                unused_for: shard
                    .members
                    .values()
                    .map(|it| self.unused_for(it))
                    .min()
                    .unwrap_or_default(),
                parts: shard.members.iter().map(|(&home, member)| (home, member.bytes)).collect(),
            });
            losers = admission::losers(candidates.collect(), limit);
        }
        if losers.iter().filter(|&&name| self.drop_unused_timelines(state, name)).count() > 0 {
            return self.admit(state, applicant);
        }
        let winner = applicant.filter(|name| !losers.contains(name));
        for name in winner.into_iter().chain(losers) {
            let shard = state.shards.get_mut(&name).expect("only active shards compete");
            METRICS.displaced_shards.inc_by(shard.is_resident.into());
            shard.is_resident = winner == Some(name);
            for Member { listing, pins, .. } in shard.members.values_mut() {
                *pins = if shard.is_resident { self.pins_for(listing) } else { Vec::new() };
            }
            state.unsaved.insert(name);
        }
    }

    /// Shrinks a shard to the timelines that are in use, if some are and some are not. A use of a
    /// timeline is one of its ancestors and its image too, so those stay.
    fn drop_unused_timelines(&self, state: &mut State, name: ShardName) -> bool {
        let since = self.now() - admission::IN_USE_FOR;
        let mut timelines =
            state.shards[&name].members.iter().filter(|it| shard_of(*it.0).is_some());
        let is_mixed = timelines.clone().any(|(_, it)| it.last_used < since)
            && timelines.any(|(_, it)| it.last_used >= since);
        if is_mixed {
            state.remove_members(name..=name, |_, member| member.last_used < since);
        }
        is_mixed
    }

    fn pins_for(&self, listing: &Listing) -> Vec<Pin> {
        listing.layers.iter().map(|layer| self.chunks.pin(layer)).collect()
    }

    fn part_of_cache(&self, percent: u64) -> u64 {
        self.chunks.capacity_bytes() * percent / 100
    }

    /// Follows the monotonic clock, so that a step of the date expires nothing.
    fn now(&self) -> SystemTime {
        self.started.0 + self.started.1.elapsed()
    }

    fn unused_for(&self, member: &Member) -> Duration {
        self.now().duration_since(member.last_used).unwrap_or_default()
    }
}

impl State {
    /// A shard goes with its last timeline.
    fn remove_members(
        &mut self,
        among: impl RangeBounds<ShardName>,
        goes: impl Fn(Home, &Member) -> bool,
    ) {
        let emptied = self.shards.extract_if(among, |&name, ActiveShard { members, .. }| {
            if members.extract_if(|&home, member| goes(home, member)).count() > 0 {
                self.unsaved.insert(name);
            }
            members.keys().all(|home| matches!(home, Home::Image(_)))
        });
        emptied.for_each(drop);
    }
}

fn shard_of(home: Home) -> Option<ShardName> {
    match home {
        Home::Timeline(name) => Some((name.tenant, name.shard)),
        Home::Image(_) => None,
    }
}
