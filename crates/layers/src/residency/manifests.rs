//! Lets an active shard's timelines reopen without waiting for object storage.
//!
//! See `journal/reopening-from-the-last-manifest.md`.

use std::sync::Arc;

use parking_lot::Mutex;

use super::{ActiveShard, Residency, shard_of};
use crate::format::Manifest;
use crate::storage::{Home, ManifestName};

/// The manifest that this process last read, or wrote and had confirmed. `None` if it found none.
///
/// It is never saved: after a restore from a backup, the same LSNs have other WAL.
pub type LastManifest = Arc<Mutex<Option<(ManifestName, Manifest)>>>;

impl Residency {
    /// What `home` can be opened from with no request, if it is active and was open before.
    pub fn last_manifest(&self, home: Home) -> Option<LastManifest> {
        let state = self.state.lock();
        let within = |shard: &ActiveShard| shard.members.get(&home)?.last_manifest.clone();
        match shard_of(home) {
            Some(name) => within(state.shards.get(&name)?),
            None => state.shards.values().find_map(within),
        }
    }

    pub fn forget_manifests(&self) {
        let mut state = self.state.lock();
        for member in state.shards.values_mut().flat_map(|shard| shard.members.values_mut()) {
            member.last_manifest = None;
        }
    }
}
