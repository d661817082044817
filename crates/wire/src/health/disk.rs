//! Shows that a node's disk takes writes, and how fast.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering::Relaxed};
use std::time::{Duration, Instant};

use silt_base::{Context, Error, Result};

const FILE: &str = "health-probe";
const BLOCK: [u8; 4096] = [0; 4096];
/// With less than this free, the disk counts as full.
const FREE_BYTES_MIN: u64 = 256 << 10;
/// A spinning disk that is well takes less.
pub const SLOW_FLUSH: Duration = Duration::from_millis(50);
/// How many of the last probes [`Flushes`] remembers.
pub const FLUSHES_COUNTED: u8 = 4;

/// Which of the last probes were slow, a bit for each. Clones share them.
#[derive(Clone, Default)]
pub struct Flushes(Arc<AtomicU8>);

impl Flushes {
    pub fn slow_count(&self) -> u8 {
        (self.0.load(Relaxed) & ((1 << FLUSHES_COUNTED) - 1)).count_ones() as u8
    }

    /// Only one probe runs at a time.
    fn note(&self, took: Duration) {
        self.0.store(self.0.load(Relaxed) << 1 | u8::from(took >= SLOW_FLUSH), Relaxed);
    }
}

/// Writes and flushes one block in `directory`. If the disk hangs, so does this.
pub async fn probe_disk(directory: PathBuf, flushes: Flushes) -> Result<()> {
    let probe = move || {
        let began = Instant::now();
        write_block(&directory).inspect(|()| flushes.note(began.elapsed()))
    };
    tokio::task::spawn_blocking(probe).await.map_err(Error::internal)?
}

/// The block is overwritten in place. A new file would make the file system commit its journal,
/// and hold up the node's real writes.
fn write_block(directory: &Path) -> Result<()> {
    let path = directory.join(FILE);
    let write = || {
        let file = File::options().write(true).create(true).truncate(false).open(&path)?;
        file.write_all_at(&BLOCK, 0)?;
        file.sync_data()?;
        Ok::<_, std::io::Error>(rustix::fs::fstatvfs(&file)?)
    };
    let space = write().context(path.display())?;
    // Some file systems give no size at all.
    if space.f_blocks > 0 && space.f_bavail.saturating_mul(space.f_frsize) < FREE_BYTES_MIN {
        return Err(Error::unavailable(format_args!("{} is full", directory.display())));
    }
    Ok(())
}
