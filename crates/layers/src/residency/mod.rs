//! Residency: the shards whose stored layers are kept in the disk cache.
//!
//! A shard is *active* from when it is asked for until it has long been unused. `admission` gives it
//! a place, and it is *resident* if that holds all of it. As much as the place holds is pinned, and
//! `download` fetches what is lacking of that. A shard that is not resident then unpins its older data. None of this needs an open timeline, and `saved`
//! carries it over a restart.
//!
//! Its lists only guide the cache. It also keeps each timeline's [`LastManifest`], to reopen it from.

mod admission;
mod download;
mod manifests;
mod portion;
mod saved;
mod shard;
mod stripes;

use std::collections::{BTreeMap, HashSet};
use std::ops::RangeBounds;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use parking_lot::Mutex;
use silt_base::{ImageId, Shard, TenantId, TimelineId};
use tokio::time::Instant;

use self::admission::{Candidate, Place};
pub use self::manifests::LastManifest;
use self::saved::Saved;
pub use self::shard::Listing;
use self::shard::{ActiveShard, Member};
use crate::Options;
use crate::background::Turns;
use crate::format::LayerId;
use crate::metrics::METRICS;
use crate::storage::{Chunks, Home, Layer, Pin};

/// The part of the disk cache that active shards may pin. The rest serves all other reads.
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
    /// False if the disk has no room for all of it.
    pub is_resident: bool,
    pub bytes: u64,
    /// The part of `bytes` for which the disk has room.
    pub bytes_kept: u64,
    /// The part of that which has been downloaded. Unless the shard is resident, reads may have displaced some since.
    pub bytes_on_disk: u64,
    pub timelines: Vec<TimelineId>,
    pub image: Option<ImageId>,
}

/// All of a store's active shards together.
#[derive(Clone, Copy, Debug, Default)]
pub struct ResidencyTotals {
    pub resident_shards: u64,
    /// All that is kept, the parts of other active shards included.
    pub resident_bytes: u64,
    /// Active shards that are not resident, apart from standbys, and the part of them that is not kept.
    pub refused_shards: u64,
    pub refused_bytes: u64,
    pub limit_bytes: u64,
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

    /// Renews `homes` in a shard, or adds them, and keeps as much of the shard as there is room for.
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
        for (home, listing) in homes {
            shard.set_member(&self.chunks, (name.1, home), listing, self.now());
        }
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
        shard.set_member(&self.chunks, (name.1, home), listing(), last_used);
        self.settle(&mut state, name, false);
    }

    /// Pins a layer that a resident timeline is about to list, if there is room.
    pub fn pin_upload(&self, layer: &Layer) -> Option<Pin> {
        let state = self.state.lock();
        let shard = state.shards.get(&shard_of(layer.home)?)?;
        let has_room = self.chunks.pinned_bytes() < self.part_of_cache(MERGING_PERCENT);
        (shard.place == Place::Whole && shard.members.contains_key(&layer.home) && has_room)
            .then(|| self.chunks.pin(layer, self.chunks.numbers(0..layer.record.bytes())))
    }

    /// Ends the residency of a tenant, or of a deleted timeline, whose chunks [`Self::maintain`] frees.
    pub fn release(&self, tenant: TenantId, timeline: Option<TimelineId>) {
        let is_meant = |home| matches!(home, Home::Timeline(it) if timeline.is_none_or(|id| id == it.timeline));
        let names = (tenant, Shard { number: 0, count: 0 })
            ..=(tenant, Shard { number: u8::MAX, count: u8::MAX });
        let mut state = self.state.lock();
        let layers = state.shards.range(names.clone()).flat_map(|(_, shard)| shard.portions());
        let layers = layers.map(|portion| &portion.layer);
        let ids = Vec::from_iter(layers.filter(|it| is_meant(it.home)).map(|it| it.record.id));
        // A whole tenant may be wanted again before then.
        state.unwanted.extend(ids.into_iter().filter(|_| timeline.is_some()));
        state.deleted.extend(timeline.map(|id| (id, Instant::now())));
        state.remove_members(&self.chunks, names, |home, _| is_meant(home));
    }

    pub fn release_shard(&self, name: ShardName) {
        self.state.lock().remove_members(&self.chunks, name..=name, |_, _| true);
    }

    /// Lets go of what has expired or no longer fits, and saves what has changed. Blocks its thread.
    pub fn maintain(&self) {
        let mut state = self.state.lock();
        state.remove_members(&self.chunks, .., |_, member| {
            self.unused_for(member) >= self.resident_for
        });
        state.deleted.retain(|_, at| at.elapsed() < DELETION_REMEMBERED_FOR);
        self.admit(&mut state, None);
        let unwanted = std::mem::take(&mut state.unwanted);
        drop(state);
        self.chunks.remove_layers(&unwanted);
        self.save();
    }

    pub fn of(&self, name: ShardName) -> Option<ShardResidency> {
        let mut state = self.state.lock();
        let shard = state.shards.get_mut(&name)?;
        let mut report = ShardResidency {
            is_resident: shard.place == Place::Whole,
            bytes: shard.bytes(),
            bytes_kept: shard.kept_bytes,
            bytes_on_disk: shard.count_bytes_on_disk(&self.chunks),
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
        let is_whole = |shard: &&ActiveShard| shard.place == Place::Whole;
        let refused = state.shards.values().filter(|shard| !is_whole(shard) && !shard.is_standby);
        let refused = Vec::from_iter(refused.map(|shard| shard.bytes() - shard.kept_bytes));
        ResidencyTotals {
            resident_shards: state.shards.values().filter(is_whole).count() as u64,
            resident_bytes: self.chunks.granted_bytes(),
            refused_shards: refused.len() as u64,
            refused_bytes: refused.iter().sum(),
            limit_bytes: self.part_of_cache(RESIDENT_PERCENT),
        }
    }

    /// Acts on a change to a shard's members.
    fn settle(self: &Arc<Self>, state: &mut State, name: ShardName, is_use: bool) {
        let applies = is_use && state.shards[&name].place != Place::Whole;
        self.admit(state, applies.then_some(name));
        state.unsaved.insert(name);
        let shard = &state.shards[&name];
        let has_work = !shard.is_downloaded(&self.chunks) || !shard.replaced.is_empty();
        if has_work && shard.download.request() {
            tokio::spawn(self.clone().download(name, shard.download.clone()));
        }
    }

    /// Keeps the pinned chunks within their limit. Only the place of the `applicant` can grow, since
    /// only a shard that is being used downloads.
    fn admit(&self, state: &mut State, applicant: Option<ShardName>) {
        let limit = self.part_of_cache(RESIDENT_PERCENT);
        let lacking = |name| state.shards[&name].bytes() - state.shards[&name].kept_bytes;
        let mut places = Vec::from_iter(applicant.map(|name| (name, Place::Whole)));
        if self.chunks.granted_bytes() + applicant.map_or(0, lacking) > limit {
            let candidates = state.shards.iter().map(|(&name, shard)| self.candidate(name, shard));
            places = admission::places(candidates.collect(), limit);
        }
        let in_part = places.iter().filter(|(_, place)| *place != Place::Whole);
        if in_part.filter(|(name, _)| self.drop_unused_timelines(state, *name)).count() > 0 {
            return self.admit(state, applicant);
        }
        for (name, place) in places {
            let shard = state.shards.get_mut(&name).expect("only active shards compete");
            let place = if applicant == Some(name) { place } else { shard.place.at_most(place) };
            if place != shard.place {
                METRICS.displaced_shards.inc_by((shard.place == Place::Whole).into());
                shard.place = place;
                shard.pin(&self.chunks);
                state.unsaved.insert(name);
            }
        }
    }

    fn candidate(&self, name: ShardName, shard: &ActiveShard) -> Candidate {
        let members = shard.members.iter();
        Candidate {
            name,
            is_whole: shard.place == Place::Whole,
            is_standby: shard.is_standby,
            unused_for: members
                .clone()
                .map(|(_, it)| self.unused_for(it))
                .min()
                .unwrap_or_default(),
            parts: members.map(|(&home, member)| (home, member.size)).collect(),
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
            state.remove_members(&self.chunks, name..=name, |_, member| member.last_used < since);
        }
        is_mixed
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
        chunks: &Arc<Chunks>,
        among: impl RangeBounds<ShardName>,
        goes: impl Fn(Home, &Member) -> bool,
    ) {
        let emptied = self.shards.extract_if(among, |&name, shard| {
            let has_changed = shard.members.extract_if(|&home, it| goes(home, it)).count() > 0;
            let is_empty = shard.members.keys().all(|home| matches!(home, Home::Image(_)));
            if has_changed {
                self.unsaved.insert(name);
            }
            if has_changed && !is_empty {
                shard.pin(chunks);
            }
            is_empty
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
