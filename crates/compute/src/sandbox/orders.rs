//! What a host tells a launcher to do, and how the launcher does it.
//!
//! The host never touches a mount that it serves: killed in the middle, it would wait for itself.

use std::fmt::Display;
use std::fs::File;
use std::num::NonZero;
use std::ops::Range;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{self, SyncSender};

use parking_lot::Mutex;
use rustix::fs::{Advice, OFlags};
use rustix::process::{self, Pid, Signal};

use super::data_directory::MOUNT;
use super::{READ_AHEAD_BYTES, enclosure, memory};
use crate::warming::REGION_BYTES;

/// Each waits for what it reads. So no more than this many regions are ahead of Postgres's own reads.
const READERS: usize = 3;
/// Reads that wait for a reader. More are forgotten.
const WAITING_MAX: usize = 4096;

/// The most that the kernel reads on one piece of advice, unless root has raised it.
const UNTUNED_ADVICE_BYTES: u64 = 128 << 10;
/// A flag that means nothing for a file, and by which the host knows the reads that it ordered.
pub const LAUNCHER_MARK: i32 = OFlags::NONBLOCK.bits() as i32;

/// One line from the host. Each `Name` is a path relative to the mount.
#[derive(Debug, PartialEq, Eq)]
pub enum Order<Name> {
    /// Hand the host all that the kernel has accepted from Postgres.
    WriteBack,
    /// Empty the kernel's cache of one file.
    DropCache(Name),
    /// Have Postgres make a fast shutdown.
    ShutDown,
    /// Have the kernel allocate this many bytes of Postgres's shared memory, until the next order.
    Allocate(u64),
    /// Have the kernel learn whether a file exists.
    LookUp(Name),
    /// Have the kernel read the region of one file that begins at `offset`.
    ReadAhead { path: Name, offset: u64 },
    /// Have the kernel begin to read a stretch that a scan is about to reach.
    Lead { path: Name, start: u64, end: u64 },
    /// Have the kernel reuse the memory of a stretch that a scan has passed.
    Forget { path: Name, start: u64, end: u64 },
}

/// The launcher's side.
pub struct Obedience {
    postmaster: Arc<Postmaster>,
    reads: SyncSender<Order<String>>,
}

struct Postmaster {
    id: Pid,
    /// Whether an order has shown that it is no longer a spare.
    is_in_use: AtomicBool,
}

impl<Name: Display> Order<Name> {
    pub fn encode(&self) -> String {
        match self {
            Self::WriteBack => "write-back\n".into(),
            Self::ShutDown => "shut-down\n".into(),
            Self::Allocate(bytes) => format!("allocate {bytes}\n"),
            Self::DropCache(path) => format!("drop {path}\n"),
            Self::LookUp(path) => format!("look-up {path}\n"),
            Self::ReadAhead { path, offset } => format!("read {path} {offset}\n"),
            Self::Lead { path, start, end } => format!("lead {path} {start} {end}\n"),
            Self::Forget { path, start, end } => format!("forget {path} {start} {end}\n"),
        }
    }
}

impl Order<String> {
    fn decode(line: &str) -> Option<Self> {
        let mut words = line.split_whitespace();
        let (verb, first) = (words.next()?, words.next());
        let path = first.map(str::to_owned);
        let mut number = || words.next()?.parse().ok();
        Some(match verb {
            "write-back" => Self::WriteBack,
            "shut-down" => Self::ShutDown,
            "allocate" => Self::Allocate(first?.parse().ok()?),
            "drop" => Self::DropCache(path?),
            "look-up" => Self::LookUp(path?),
            "read" => Self::ReadAhead { path: path?, offset: number()? },
            "lead" => Self::Lead { path: path?, start: number()?, end: number()? },
            "forget" => Self::Forget { path: path?, start: number()?, end: number()? },
            _ => return None,
        })
    }

    /// The file may be gone by now, and an order only ever hastens what would happen anyway. So
    /// callers ignore a failure.
    fn carry_out(self, postmaster: &Postmaster) -> std::io::Result<()> {
        match self {
            Self::ShutDown => process::kill_process(postmaster.id, Signal::INT)?,
            Self::Allocate(bytes) => {
                memory::allocate(postmaster.id, bytes, || !postmaster.is_in_use.load(Relaxed))?;
            }
            Self::WriteBack => rustix::fs::syncfs(File::open(MOUNT)?)?,
            Self::DropCache(path) => {
                let file = File::open(in_mount(&path))?;
                file.sync_data()?;
                rustix::fs::fadvise(file, 0, None, Advice::DontNeed)?;
            }
            Self::LookUp(path) => _ = in_mount(&path).metadata()?,
            Self::ReadAhead { path, offset } => {
                begin_reading(&path, offset..offset + REGION_BYTES)?.read_at(&mut [0], offset)?;
            }
            Self::Lead { path, start, end } => drop(begin_reading(&path, start..end)?),
            Self::Forget { path, start, end } => {
                let file = File::open(in_mount(&path))?;
                rustix::fs::fadvise(file, start, NonZero::new(end - start), Advice::DontNeed)?;
            }
        }
        Ok(())
    }
}

impl Obedience {
    pub fn new(postmaster: Pid) -> std::io::Result<Self> {
        let postmaster = Arc::new(Postmaster { id: postmaster, is_in_use: false.into() });
        let (reads, waiting) = mpsc::sync_channel::<Order<String>>(WAITING_MAX);
        let waiting = Arc::new(Mutex::new(waiting));
        for waiting in std::iter::repeat_n(waiting, READERS) {
            let postmaster = postmaster.clone();
            let next = move || waiting.lock().recv().ok();
            std::thread::Builder::new().name("silt-reader".into()).spawn(move || {
                for order in std::iter::from_fn(next) {
                    let _ = order.carry_out(&postmaster);
                }
            })?;
        }
        Ok(Self { postmaster, reads })
    }

    /// Returns at once from a read, which may have to wait for storage.
    pub fn obey(&self, line: &str) {
        let order = Order::decode(line);
        self.postmaster.is_in_use.fetch_or(!matches!(order, Some(Order::Allocate(_))), Relaxed);
        match order {
            Some(order @ (Order::WriteBack | Order::DropCache(_) | Order::ShutDown)) => {
                drop(order.carry_out(&self.postmaster))
            }
            Some(read) => drop(self.reads.try_send(read)),
            None => {}
        }
    }
}

fn begin_reading(path: &str, range: Range<u64>) -> std::io::Result<File> {
    let file = File::options().read(true).custom_flags(LAUNCHER_MARK).open(in_mount(path))?;
    let step = if enclosure::is_private() { READ_AHEAD_BYTES } else { UNTUNED_ADVICE_BYTES };
    for start in range.clone().step_by(step as usize) {
        let length = NonZero::new(step.min(range.end - start));
        rustix::fs::fadvise(&file, start, length, Advice::WillNeed)?;
    }
    Ok(file)
}

fn in_mount(path: &str) -> PathBuf {
    Path::new(MOUNT).join(path)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn orders_survive_the_round_trip() {
        let path = || "base/5/16384_vm".to_owned();
        for order in [
            Order::WriteBack,
            Order::DropCache(path()),
            Order::ShutDown,
            Order::Allocate(48 << 20),
            Order::LookUp(path()),
            Order::ReadAhead { path: path(), offset: 3 * REGION_BYTES },
            Order::Lead { path: path(), start: 1, end: 2 },
            Order::Forget { path: path(), start: 1, end: 2 },
        ] {
            assert_eq!(Order::decode(&order.encode()), Some(order));
        }
    }
}
