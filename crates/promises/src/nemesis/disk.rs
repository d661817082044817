//! Fills a node's disk, makes it hang, and flips bits on it.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use rand::Rng;
use rand::seq::SliceRandom;
use rustix::fs::{FallocateFlags, fallocate, statvfs};
use rustix::mount::{MountFlags, UnmountFlags, mount, unmount};
use silt_base::{Error, Result};

use super::node::Node;
use super::run;

const DISK_BYTES: u64 = 16 << 30;
const FILLER: &str = "filler";
/// Files may be mostly zeros that nobody reads, so look about for a byte that is in use.
const PROBES_PER_FLIP: u32 = 200;

/// Gives the node a file system of its own, in memory, that can be frozen. It needs a loop device.
pub async fn attach(node: &Node) -> Result<()> {
    mount("tmpfs", &node.disk, "tmpfs", MountFlags::empty(), c"mode=755")
        .map_err(Error::internal)?;
    let image = node.disk.join("image");
    File::create(&image)?.set_len(DISK_BYTES)?;
    let (image, disk) = (image.display(), node.disk.display());
    run("mkfs.ext4", &format!("-q -m 0 -O ^has_journal -E lazy_itable_init {image}")).await?;
    run("mount", &format!("-o loop,discard,noinit_itable {image} {disk}")).await.map(drop)
}

pub fn release(node: &Node) {
    while unmount(&node.disk, UnmountFlags::DETACH).is_ok() {}
}

/// Returns once all that was written is flushed. Until [`thaw`], no write or flush returns.
pub async fn freeze(node: &Node) -> Result<()> {
    run("fsfreeze", &format!("--freeze {}", node.disk.display())).await.map(drop)
}

pub async fn thaw(node: &Node) -> Result<()> {
    run("fsfreeze", &format!("--unfreeze {}", node.disk.display())).await.map(drop)
}

/// Takes all the space that is free just now. The node may still free some, and use that.
pub fn fill(node: &Node) -> Result<()> {
    let mut filler = File::options().create(true).append(true).open(node.disk.join(FILLER))?;
    let space = statvfs(&node.disk).map_err(Error::internal)?;
    // It takes what it can before it fails. Writes get the last few blocks.
    let _ = fallocate(&filler, FallocateFlags::empty(), 0, space.f_blocks * space.f_frsize);
    while filler.write_all(&[0; 4096]).is_ok() {}
    Ok(())
}

pub fn make_room(node: &Node) -> Result<()> {
    Ok(fs::remove_file(node.disk.join(FILLER))?)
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

fn files_under(dir: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(dir).into_iter().flatten().flatten();
    let files = entries.flat_map(|entry| match entry.metadata() {
        Ok(metadata) if metadata.is_file() => vec![entry.path()],
        Ok(metadata) if metadata.is_dir() => files_under(&entry.path()),
        _ => Vec::new(),
    });
    files.collect()
}
