//! Imports and exports: requests that last as long as a database takes to copy.

mod export;
mod import;
mod lease;

use std::sync::Arc;
use std::time::Duration;

pub use lease::Leases;
use silt_base::{Error, Result};
use silt_objects::Objects;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, SemaphorePermit};

use crate::branches::Branches;
use crate::history::History;
use crate::migrations::VersionKeeper;
use crate::rows::Rows;
use crate::tenants::Tenants;

/// Each holds a few chunks in memory.
const EXPORTS_MAX: usize = 16;
/// Pieces of imports. Each holds a layer in memory, and may keep a core busy.
const PIECES_MAX: usize = 16;
/// How long a client may send or take nothing.
const STALL_MAX: Duration = Duration::from_secs(120);

pub struct Transfers {
    pub rows: Rows,
    pub objects: Objects,
    pub leases: Leases,
    pub history: Arc<History>,
    pub branches: Arc<Branches>,
    pub tenants: Arc<Tenants>,
    pub version: Arc<VersionKeeper>,
    pub places: Places,
    /// For the databases and tablespaces of an export.
    pub directories_max: usize,
}

/// Limits the transfers of one controller.
pub struct Places {
    exports: Arc<Semaphore>,
    pieces: Semaphore,
}

impl Default for Places {
    fn default() -> Self {
        Self { exports: Arc::new(Semaphore::new(EXPORTS_MAX)), pieces: Semaphore::new(PIECES_MAX) }
    }
}

impl Places {
    fn take_for_export(&self) -> Result<OwnedSemaphorePermit> {
        let place = self.exports.clone().try_acquire_owned();
        place.map_err(|_| Error::busy(format_args!("{EXPORTS_MAX} exports are running already")))
    }

    /// A piece takes seconds, and the body of one that waits is not read.
    async fn wait_for_piece(&self) -> SemaphorePermit<'_> {
        self.pieces.acquire().await.expect("it is never closed")
    }
}
