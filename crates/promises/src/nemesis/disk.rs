//! Fills a node's disk, and flips bits on it.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

use rand::Rng;
use rand::seq::SliceRandom;
use rustix::fs::statvfs;
use rustix::mount::{MountFlags, UnmountFlags, mount, mount_remount, unmount};
use silt_base::{Error, Result};

use super::node::Node;
use super::run;

const DISK_BYTES: u64 = 16 << 30;
const SHRINK_ATTEMPTS: u32 = 100;
const UNMOUNT_POLLS: u32 = 600;
const UNMOUNT_POLL_PAUSE: Duration = Duration::from_millis(50);
/// Files may be mostly zeros that nobody reads, so look about for a byte that is in use.
const PROBES_PER_FLIP: u32 = 200;

pub fn prepare(node: &Node, is_isolated: bool) -> Result<()> {
    fs::create_dir_all(&node.disk)?;
    if is_isolated {
        mount("tmpfs", &node.disk, "tmpfs", MountFlags::empty(), c"mode=755")
            .map_err(Error::internal)?;
        make_room(node)?;
    }
    Ok(())
}

/// A killed compute host is to leave nothing behind, but an ordinary user's mounts take a moment.
pub async fn until_unmounted(node: &Node) -> Result<()> {
    for _ in 0..UNMOUNT_POLLS {
        let mounts = fs::read_to_string("/proc/self/mounts")?;
        let mut points = mounts.lines().filter_map(|line| line.split(' ').nth(1));
        if !points.any(|point| Path::new(point).starts_with(node.dir())) {
            return Ok(());
        }
        tokio::time::sleep(UNMOUNT_POLL_PAUSE).await;
    }
    Err(Error::internal(format_args!("{} was killed, and has left a mount behind", node.name)))
}

/// Copies a killed node's directory. A compute host's sandboxes outlive it for a moment and remove
/// their own files, so a copy that sees files vanish is made anew.
pub async fn copy(from: &Path, to: &Path) -> Result<()> {
    let arguments = format!("--archive {} {}", from.display(), to.display());
    for _ in 0..UNMOUNT_POLLS {
        match run("cp", &arguments).await {
            Err(error) if error.to_string().contains("No such file") => fs::remove_dir_all(to)?,
            outcome => return outcome.map(drop),
        }
        tokio::time::sleep(UNMOUNT_POLL_PAUSE).await;
    }
    Err(Error::internal(format_args!(
        "{} keeps changing after its node was killed",
        from.display()
    )))
}

pub fn release(node: &Node) {
    let _ = unmount(&node.disk, UnmountFlags::DETACH);
}

/// Puts an empty directory in the place of the node's, as if its volume had been unmounted.
pub fn cover(node: &Node) -> Result<()> {
    mount("tmpfs", node.dir(), "tmpfs", MountFlags::empty(), c"mode=755").map_err(Error::internal)
}

/// Whatever was written to the empty directory is gone.
pub fn uncover(node: &Node) -> Result<()> {
    unmount(node.dir(), UnmountFlags::DETACH).map_err(Error::internal)
}

/// Shrinks the disk to what is in use, which fails if the node has just written more.
pub fn fill(node: &Node) -> Result<()> {
    let shrink = || {
        let space = statvfs(&node.disk).map_err(Error::internal)?;
        let used = (space.f_blocks - space.f_bfree).max(1) * space.f_frsize;
        set_size(node, used)
    };
    (0..SHRINK_ATTEMPTS).fold(shrink(), |result, _| result.or_else(|_| shrink()))
}

pub fn make_room(node: &Node) -> Result<()> {
    set_size(node, DISK_BYTES)
}

fn set_size(node: &Node, bytes: u64) -> Result<()> {
    mount_remount(&node.disk, MountFlags::empty(), format!("size={bytes}")).map_err(Error::internal)
}

/// As an operator does, since an acceptor keeps only so many.
pub fn delete_what_was_given_up(node: &Node) -> Result<()> {
    for entry in fs::read_dir(node.dir()).into_iter().flatten().flatten() {
        if entry.file_name().to_string_lossy().starts_with("given-up") {
            fs::remove_dir_all(entry.path())?;
        }
    }
    Ok(())
}

/// One bit of one file.
pub struct Flip {
    file: File,
    offset: u64,
    original: u8,
}

impl Flip {
    pub fn undo(self) -> Result<()> {
        Ok(self.file.write_all_at(&[self.original], self.offset)?)
    }
}

/// Flips `bits` bits in each of at most `files` files.
pub fn flip_bits(node: &Node, files: usize, bits: usize, random: &mut impl Rng) -> Vec<Flip> {
    let mut paths = files_under(&node.dir());
    paths.shuffle(random);
    let targets = paths.iter().take(files).flat_map(|path| std::iter::repeat_n(path, bits));
    targets.filter_map(|path| flip(path, random)).collect()
}

fn flip(path: &Path, random: &mut impl Rng) -> Option<Flip> {
    let file = File::options().read(true).write(true).open(path).ok()?;
    let last = file.metadata().ok()?.len().checked_sub(1)?;
    let (offset, original) = (0..PROBES_PER_FLIP).find_map(|_| {
        let (offset, mut byte) = (random.random_range(0..=last), [0]);
        file.read_exact_at(&mut byte, offset).ok()?;
        (byte != [0]).then_some((offset, byte[0]))
    })?;
    file.write_all_at(&[original ^ (1 << random.random_range(0..8))], offset).ok()?;
    Some(Flip { file, offset, original })
}

/// Stays on one file system, since a compute's mount is not its disk.
fn files_under(dir: &Path) -> Vec<PathBuf> {
    let device = fs::metadata(dir).map(|metadata| metadata.dev()).ok();
    let entries = fs::read_dir(dir).into_iter().flatten().flatten();
    let files = entries.flat_map(|entry| match entry.metadata() {
        Ok(metadata) if metadata.is_file() => vec![entry.path()],
        Ok(metadata) if metadata.is_dir() && Some(metadata.dev()) == device => {
            files_under(&entry.path())
        }
        _ => Vec::new(),
    });
    files.collect()
}
