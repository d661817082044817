//! Adds one compute's reads to its timeline's profile and to the host's profile of catalogs.
//!
//! Page servers keep the first in object storage, so it outlasts the cache and reaches other hosts.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use silt_base::{Error, Key};
use silt_postgres::directory::is_system;
use tokio::time::Instant;

use crate::levels::Levels;
use crate::metrics::METRICS;
use crate::profile::{Forecast, ReadProfile, Reader, ScanDetector};

/// A profile is stored after its first, second, fourth compute and so on, and when this has passed.
const STORE_INTERVAL: Duration = Duration::from_secs(600);
/// No catalog of a new database is this long. Later blocks hold one tenant's own rows, such as its
/// large objects, and say nothing about what another will read.
const COMMON_BLOCKS_MAX: u32 = 256;

pub struct Recorder {
    levels: Arc<Levels>,
    /// Only forks load and store the profile. A tenant that is never forked so costs no requests.
    is_fork: bool,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    scans: ScanDetector,
    /// In the timeline's profile and in the host's, from its first read on.
    readers: Option<(Reader, Reader)>,
}

impl Recorder {
    pub fn new(levels: Arc<Levels>, is_fork: bool) -> Self {
        Self { levels, is_fork, state: Mutex::default() }
    }

    pub fn note_read(&self, key: Key, is_index: bool) {
        let (mut state, profile) = (self.state.lock(), &self.levels.base().profile);
        if state.scans.is_scan(key) {
            return;
        }
        let add = || {
            let own = profile.lock().add_reader();
            (own, self.catalog_profile().add_reader())
        };
        let (own, common) = *state.readers.get_or_insert_with(add);
        profile.lock().note_read(own, key, is_index);
        if is_system(key) && key.block < COMMON_BLOCKS_MAX {
            self.catalog_profile().note_read(common, key, is_index);
        }
    }

    /// Goes by the timeline's other computes.
    pub fn forecast(&self) -> Forecast {
        let own = self.state.lock().readers.map(|(own, _)| own);
        // A copy, so that no read waits for the sorting.
        let profile = self.levels.base().profile.lock().clone();
        profile.forecast(own)
    }

    /// Of any tenant with the same version of Postgres, the likeliest first.
    pub fn common_catalog_pages(&self) -> Vec<Key> {
        let profile = self.catalog_profile().clone();
        profile.forecast(None).likely
    }

    /// Adds the stored profile to the host's, once. Returns whether that has happened meanwhile.
    pub async fn load(&self) -> bool {
        let (levels, base) = (&self.levels, self.levels.base());
        let load = async || {
            let stored = levels.client.load_profile(levels.base_timeline()).await?;
            if let Some(Err(error)) = stored.map(|it| base.profile.lock().add_earlier(&it)) {
                tracing::info!(%error, "a stored read profile will be replaced");
            }
            Ok::<_, Error>(())
        };
        self.is_fork
            && !base.profile_loaded.initialized()
            && base.profile_loaded.get_or_try_init(load).await.is_ok()
    }

    /// Stores the profile in the background, if that is due.
    pub fn store(&self) {
        let (base, timeline) = (self.levels.base(), self.levels.base_timeline());
        // One that could not be loaded may know more than this one.
        if !self.is_fork
            || !base.profile_loaded.initialized()
            || self.state.lock().readers.is_none()
        {
            return;
        }
        let Ok(runtime) = tokio::runtime::Handle::try_current() else { return };
        let (profile, mut stored_at) = (base.profile.lock(), base.profile_stored_at.lock());
        let is_recent = stored_at.is_some_and(|at| at.elapsed() < STORE_INTERVAL);
        if is_recent && !profile.readers().is_power_of_two() {
            return;
        }
        *stored_at = Some(Instant::now());
        let (client, profile) = (self.levels.client.clone(), profile.clone());
        runtime.spawn(async move {
            match client.store_profile(timeline, profile.encode().into()).await {
                Ok(()) => _ = METRICS.profiles_stored.inc(),
                Err(error) => tracing::debug!(%error, "cannot store a read profile"),
            }
        });
    }

    fn catalog_profile(&self) -> MappedMutexGuard<'_, ReadProfile> {
        let version = self.levels.client.lineage().postgres;
        let profiles = self.levels.caches.catalog_profiles.lock();
        MutexGuard::map(profiles, |profiles| profiles.entry(version).or_default())
    }
}
