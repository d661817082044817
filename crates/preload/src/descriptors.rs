//! What each of this process's stand-in descriptors stands for.

use std::collections::BTreeMap;
use std::os::fd::{AsRawFd, IntoRawFd, OwnedFd, RawFd};
use std::sync::Mutex;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use rustix::io::{Errno, Result};

use crate::files::OpenFile;
use crate::link::lock;

/// Postgres keeps at most `max_files_per_process` open, by default 1,000.
const DESCRIPTORS_MAX: usize = 1 << 16;

/// A bit for each stand-in. Signal handlers and extensions' threads use other descriptors, and
/// must get past the library without taking a lock.
static IS_STAND_IN: [AtomicU64; DESCRIPTORS_MAX / 64] = [const { AtomicU64::new(0) }; _];
static TABLE: Mutex<BTreeMap<RawFd, Descriptor>> = Mutex::new(BTreeMap::new());

pub struct Descriptor {
    pub target: Target,
    /// For `read`, `write` and `lseek`.
    pub position: u64,
    pub is_writable: bool,
}

pub enum Target {
    Paged(OpenFile),
    /// The segment that begins at this LSN.
    Wal(u64),
    Discarded,
}

pub fn is_stand_in(descriptor: RawFd) -> bool {
    bit(descriptor).is_some_and(|(word, bit)| word.load(Relaxed) & bit != 0)
}

/// Makes `stand_in` stand for `descriptor`, and gives it up to the caller.
pub fn insert(stand_in: OwnedFd, descriptor: Descriptor) -> Result<RawFd> {
    let (word, bit) = bit(stand_in.as_raw_fd()).ok_or(Errno::MFILE)?;
    lock(&TABLE).insert(stand_in.as_raw_fd(), descriptor);
    word.fetch_or(bit, Relaxed);
    Ok(stand_in.into_raw_fd())
}

/// To be called before `descriptor` is closed or replaced.
pub fn remove(descriptor: RawFd) {
    if let Some((word, bit)) = bit(descriptor).filter(|_| is_stand_in(descriptor)) {
        word.fetch_and(!bit, Relaxed);
        lock(&TABLE).remove(&descriptor);
    }
}

pub fn with<T>(descriptor: RawFd, work: impl FnOnce(&mut Descriptor) -> Result<T>) -> Result<T> {
    work(lock(&TABLE).get_mut(&descriptor).ok_or(Errno::BADF)?)
}

fn bit(descriptor: RawFd) -> Option<(&'static AtomicU64, u64)> {
    let index = usize::try_from(descriptor).ok()?;
    Some((IS_STAND_IN.get(index / 64)?, 1 << (index % 64)))
}
