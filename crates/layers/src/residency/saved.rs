//! One file for each shard that keeps something, so that the next process protects its layers from the start.
//!
//! The files are hints and are never synced. A shard whose file is lost or damaged keeps its cached
//! chunks, and is resident again from its next fork or wake.
//!
//! The [`Details`] and then [`Lent`] follow the other fields, where earlier releases pass over them.

use std::collections::HashSet;
use std::fs;
use std::io::ErrorKind::NotFound;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use silt_base::{Context, Result};

use super::portion::{Portion, Stretches};
use super::{ActiveShard, Member, Place, Residency, ShardName};
use crate::format::{LayerRecord, decode_sealed, encode_sealed};
use crate::storage::{Home, Layer, ManifestName};

const VERSION: u8 = 1;

pub struct Saved {
    /// Locked throughout a save, and before the state.
    folder: Mutex<PathBuf>,
}

#[derive(Serialize, Deserialize)]
struct SavedShard {
    name: ShardName,
    is_standby: bool,
    members: Vec<SavedMember>,
}

#[derive(Serialize, Deserialize)]
struct SavedMember {
    home: Home,
    last_used: SystemTime,
    manifest: Option<ManifestName>,
    layers: Vec<LayerRecord>,
}

#[derive(Serialize, Deserialize)]
struct Details {
    place: Place,
    /// For each layer of each member, in order, the chunks with the shard's data.
    data: Vec<Option<Stretches>>,
}

/// For each layer as in [`Details`], whether its data has been downloaded and left to eviction.
type Lent = Vec<bool>;

impl Saved {
    pub fn new(directory: &Path) -> Self {
        Self { folder: Mutex::new(directory.join("resident")) }
    }
}

impl Residency {
    pub(super) fn restore(&self) {
        let folder = self.saved.folder.lock();
        for path in fs::read_dir(&*folder).into_iter().flatten().flatten().map(|it| it.path()) {
            if let Err(error) = self.restore_shard(&path) {
                tracing::warn!(%error, "a shard is not resident until it is used again");
                let _ = fs::remove_file(path);
            }
        }
    }

    fn restore_shard(&self, path: &Path) -> Result<()> {
        let bytes = fs::read(path).context(path.display())?;
        let (SavedShard { name, is_standby, members }, Details { place, data }, lent) =
            decode(&bytes).context(path.display())?;
        let mut shard = ActiveShard::new(place, is_standby);
        let mut data = data.into_iter();
        let layers = members.iter().flat_map(|it| &it.layers).zip(lent);
        let lent_layers = HashSet::<_>::from_iter(layers.filter(|it| it.1).map(|it| it.0.id));
        for SavedMember { home, last_used, manifest, layers } in members {
            let portions = layers.into_iter().filter_map(|record| {
                let known = data.next().flatten();
                let mut portion = Portion::new(&self.chunks, name.1, Layer::stored(home, record))?;
                if let Some(known) = known.filter(|_| portion.data().is_none()) {
                    portion.learn_data(&self.chunks, known);
                }
                Some(portion)
            });
            let member = Member::new(portions.collect(), manifest, last_used.min(self.now()));
            shard.members.insert(home, member);
        }
        shard.pin(&self.chunks);
        let lent = shard.portions_mut().filter(|it| lent_layers.contains(&it.layer.record.id));
        lent.for_each(|portion| portion.lend(&self.chunks));
        self.state.lock().shards.insert(name, shard);
        Ok(())
    }

    /// Blocks its thread.
    pub(super) fn save(&self) {
        let folder = self.saved.folder.lock();
        let unsaved = std::mem::take(&mut self.state.lock().unsaved);
        for name @ (tenant, shard) in unsaved {
            let path = folder.join(format!("{tenant}-{}", shard.number));
            let outcome = match self.to_saved(name) {
                Some(saved) => fs::create_dir_all(&*folder)
                    .and_then(|()| fs::write(&path, encode_sealed(VERSION, &saved))),
                None => fs::remove_file(&path),
            };
            if let Some(error) = outcome.err().filter(|error| error.kind() != NotFound) {
                tracing::warn!(%error, "cannot update {}", path.display());
            }
        }
    }

    fn to_saved(&self, name: ShardName) -> Option<(SavedShard, Details, Lent)> {
        let state = self.state.lock();
        let shard = state.shards.get(&name).filter(|shard| shard.place != Place::default())?;
        let members = shard.members.iter().map(|(&home, member)| SavedMember {
            home,
            last_used: member.last_used,
            manifest: member.manifest,
            layers: member.portions.iter().map(|it| it.layer.record.clone()).collect(),
        });
        let data = shard.portions().map(|it| it.data().cloned()).collect();
        let saved = SavedShard { name, is_standby: shard.is_standby, members: members.collect() };
        Some((
            saved,
            Details { place: shard.place, data },
            shard.portions().map(Portion::is_lent).collect(),
        ))
    }
}

/// A file without details is of a shard that was resident.
fn decode(bytes: &[u8]) -> Result<(SavedShard, Details, Lent)> {
    decode_sealed(VERSION, bytes).or_else(|_| {
        let whole = || Details { place: Place::Whole, data: Vec::new() };
        let (shard, details) = decode_sealed(VERSION, bytes)
            .or_else(|_| decode_sealed(VERSION, bytes).map(|shard| (shard, whole())))?;
        Ok((shard, details, Lent::new()))
    })
}

#[cfg(test)]
mod tests {
    use silt_base::{Shard, TenantId};

    use super::*;

    #[test]
    fn a_release_that_knows_no_details_reads_our_files_and_we_read_its() {
        let name = (TenantId(7), Shard::WHOLE);
        let saved = || SavedShard { name, is_standby: true, members: Vec::new() };
        let place = Place::Part { has_directories: true, more_bytes: 9 };
        let ours = encode_sealed(VERSION, &(saved(), Details { place, data: vec![None] }));
        assert_eq!(decode_sealed::<SavedShard>(VERSION, &ours).unwrap().name, name);
        assert_eq!(decode(&ours).unwrap().1.place, place);
        let (its, details, _) = decode(&encode_sealed(VERSION, &saved())).unwrap();
        assert_eq!((its.name, details.place), (name, Place::Whole));
    }
}
