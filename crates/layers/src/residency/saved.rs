//! One file for each resident shard, so that the next process protects its layers from the start.
//!
//! The files are hints and are never synced. A shard whose file is lost or damaged keeps its cached
//! chunks, and is resident again from its next fork or wake.

use std::fs;
use std::io::ErrorKind::NotFound;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use silt_base::{Context, Result};

use super::{ActiveShard, Listing, Residency, ShardName};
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
        let SavedShard { name, is_standby, members } =
            decode_sealed(VERSION, &bytes).context(path.display())?;
        let mut shard = ActiveShard { is_resident: true, is_standby, ..ActiveShard::default() };
        for SavedMember { home, last_used, manifest, layers } in members {
            let layers = layers.into_iter().map(|record| Layer::stored(home, record)).collect();
            let listing = Listing { layers, manifest, is_owners: false, last_manifest: None };
            self.set_member(&mut shard, home, listing, last_used.min(self.now()));
        }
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

    fn to_saved(&self, name: ShardName) -> Option<SavedShard> {
        let state = self.state.lock();
        let shard = state.shards.get(&name).filter(|shard| shard.is_resident)?;
        let members = shard.members.iter().map(|(&home, member)| SavedMember {
            home,
            last_used: member.last_used,
            manifest: member.listing.manifest,
            layers: member.listing.layers.iter().map(|layer| layer.record.clone()).collect(),
        });
        Some(SavedShard { name, is_standby: shard.is_standby, members: members.collect() })
    }
}
