//! One active shard: the layers of its timelines, and which of their chunks it pins.

use std::cmp::Reverse;
use std::collections::{HashMap, HashSet};
use std::sync::{Arc, Weak};
use std::time::SystemTime;

use silt_base::{Result, Shard};
use silt_objects::Objects;

use super::LastManifest;
use super::admission::Place;
use super::portion::{Kept, Portion, Size};
use crate::background::Chore;
use crate::format::LayerId;
use crate::format::Manifest;
use crate::sorted_run::SortedRun;
use crate::storage::{Chunks, Home, Layer, ManifestName};

/// A shard that is kept in part pins one part in this many of its room for data. That is for its young
/// runs, which nearly every read visits. The rest goes to whatever is read, since age says little of that.
const PINNED_DATA_DIVISOR: u64 = 4;

/// The stored layers of a timeline or an image at one moment.
pub struct Listing {
    runs: Vec<Arc<SortedRun>>,
    pub(super) manifest: Option<ManifestName>,
    /// An owner is ahead of its manifest, and frees the layers that it replaces by itself.
    is_owners: bool,
    /// `None` unless the timeline was opened to make this list.
    pub last_manifest: Option<LastManifest>,
}

impl Listing {
    pub fn new(runs: &[Arc<SortedRun>], manifest: Option<ManifestName>, is_owners: bool) -> Self {
        Self { runs: runs.to_vec(), manifest, is_owners, last_manifest: None }
    }

    /// What the newest manifest lists, if there is one.
    pub async fn newest(objects: &Objects, home: Home) -> Result<Self> {
        let (name, manifest) = home.newest_manifest(objects, None).await?.unzip();
        let Manifest { runs, folded_upto, .. } = manifest.unwrap_or_default();
        Ok(Self::new(&SortedRun::from_records(home, runs, folded_upto), name, false))
    }

    /// The newest run's first.
    pub(super) fn layers(&self) -> impl Iterator<Item = &Arc<Layer>> {
        self.runs.iter().rev().flat_map(|run| &run.layers)
    }
}

/// One timeline of an active shard, or its image.
pub struct Member {
    /// Only for the layers that may have a key of the shard.
    pub portions: Vec<Portion>,
    /// The sum over `portions`.
    pub size: Size,
    /// Those that `portions` were made of. They spare a start the look at every layer.
    runs: Vec<Weak<SortedRun>>,
    pub manifest: Option<ManifestName>,
    pub last_manifest: Option<LastManifest>,
    pub last_used: SystemTime,
}

impl Member {
    pub fn new(
        portions: Vec<Portion>,
        manifest: Option<ManifestName>,
        last_used: SystemTime,
    ) -> Self {
        let size = portions.iter().map(|it| it.size).sum();
        Self { portions, size, runs: Vec::new(), manifest, last_manifest: None, last_used }
    }

    fn is_made_of(&self, runs: &[Arc<SortedRun>]) -> bool {
        self.runs.iter().map(Weak::as_ptr).eq(runs.iter().map(Arc::as_ptr))
            && (!runs.is_empty() || self.portions.is_empty())
    }
}

/// Whoever changes `members` or `place` calls [`Self::pin`] afterwards.
#[derive(Default)]
pub struct ActiveShard {
    pub members: HashMap<Home, Member>,
    pub place: Place,
    pub is_standby: bool,
    /// What its pins take, with a guess for layers whose directories have not been read.
    pub kept_bytes: u64,
    /// [`Chunks::pinned_losses`] when all of that was last found on the disk, unless the pins have changed.
    downloaded_at: Option<u64>,
    /// Layers that another server has replaced, and that may still take room here.
    pub replaced: Vec<Arc<Layer>>,
    pub download: Arc<Chore>,
}

impl ActiveShard {
    pub fn new(place: Place, is_standby: bool) -> Self {
        Self { place, is_standby, ..Self::default() }
    }

    /// Whether it is known to lack nothing. That spares every start the look at each of its layers.
    pub fn is_downloaded(&self, chunks: &Chunks) -> bool {
        self.downloaded_at == Some(chunks.pinned_losses())
    }

    /// The part of `kept_bytes` that has arrived.
    pub fn count_bytes_on_disk(&mut self, chunks: &Arc<Chunks>) -> u64 {
        if self.is_downloaded(chunks) {
            return self.kept_bytes;
        }
        let losses = chunks.pinned_losses();
        self.portions_mut().for_each(|portion| portion.lend_if_downloaded(chunks));
        let bytes = self.portions().map(Portion::bytes_on_disk).sum();
        let is_all = bytes == self.kept_bytes && !self.portions().any(Portion::awaits_directory);
        self.downloaded_at = is_all.then_some(losses);
        bytes
    }

    pub fn bytes(&self) -> u64 {
        self.members.values().map(|member| member.size.all).sum()
    }

    pub fn portions(&self) -> impl Iterator<Item = &Portion> {
        self.members.values().flat_map(|member| &member.portions)
    }

    pub fn portions_mut(&mut self) -> impl Iterator<Item = &mut Portion> {
        self.members.values_mut().flat_map(|member| &mut member.portions)
    }

    /// Adds or renews a member. A list that is older than the member's is passed over.
    pub fn set_member(
        &mut self,
        chunks: &Arc<Chunks>,
        (shard, home): (Shard, Home),
        new: Listing,
        used: SystemTime,
    ) {
        let member =
            self.members.entry(home).or_insert_with(|| Member::new(Vec::new(), None, used));
        member.last_used = used;
        if !new.is_owners && new.manifest < member.manifest {
            return;
        }
        (member.manifest, member.last_manifest) = (new.manifest, new.last_manifest.clone());
        if member.is_made_of(&new.runs) {
            return;
        }
        let old = std::mem::take(&mut member.portions).into_iter();
        let mut old: foldhash::HashMap<LayerId, _> =
            old.map(|it| (it.layer.record.id, it)).collect();
        let portion = |layer: &Arc<Layer>| {
            old.remove(&layer.record.id).or_else(|| Portion::new(chunks, shard, layer.clone()))
        };
        member.portions = new.layers().filter_map(portion).collect();
        member.runs = new.runs.iter().map(Arc::downgrade).collect();
        if !new.is_owners {
            self.replaced.extend(old.values().map(|it| it.layer.clone()));
        }
        self.pin(chunks);
    }

    /// Whether a member lists one of `layers`.
    pub fn lists_any(&self, home: Home, layers: &HashSet<LayerId>) -> bool {
        let mut portions = self.members.get(&home).into_iter().flat_map(|it| &it.portions);
        portions.any(|it| layers.contains(&it.layer.record.id))
    }

    /// Keeps as much as its place allows: all directories, and then data from the newest to the
    /// oldest, which is the order in which a read of the head needs them.
    pub fn pin(&mut self, chunks: &Arc<Chunks>) {
        for member in self.members.values_mut() {
            member.size = member.portions.iter().map(|it| it.size).sum();
        }
        let directories = self.members.values().map(|it| it.size.directories).sum();
        let mut portions =
            Vec::from_iter(self.members.values_mut().flat_map(|it| &mut it.portions));
        let mut levels = vec![Kept::All; portions.len()];
        if let Place::Part { has_directories, more_bytes } = self.place {
            portions.sort_by_key(|it| (Reverse(it.layer.record.newest), it.layer.record.first));
            let room = more_bytes + if has_directories { directories } else { 0 };
            levels = levels_within(room, Vec::from_iter(portions.iter().map(|it| it.size)));
            let mut pinned = 0;
            for (level, portion) in levels.iter_mut().zip(&portions) {
                pinned += portion.size.all - portion.size.directories;
                let is_young = matches!(portion.layer.home, Home::Timeline(_))
                    && pinned <= more_bytes / PINNED_DATA_DIVISOR;
                if *level == Kept::All && !is_young {
                    *level = Kept::Once;
                }
            }
        }
        portions.iter_mut().zip(levels).for_each(|(portion, kept)| portion.keep(chunks, kept));
        self.kept_bytes = portions.iter().map(|it| it.kept_bytes()).sum();
        self.downloaded_at = None;
    }
}

/// Each round ends at the first that does not fit, so a small change of `room` changes little.
fn levels_within(mut room: u64, sizes: Vec<Size>) -> Vec<Kept> {
    let mut levels = vec![Kept::Nothing; sizes.len()];
    for round in [Kept::Directory, Kept::All] {
        for (level, size) in levels.iter_mut().zip(&sizes) {
            let more = match round {
                Kept::Directory if size.directories == 0 => continue,
                Kept::Directory => size.directories,
                _ => size.all - size.directories,
            };
            let Some(left) = room.checked_sub(more) else { return levels };
            (room, *level) = (left, round);
        }
    }
    levels
}
