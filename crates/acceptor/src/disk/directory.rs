//! The real disk.

use std::fs;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rustix::fs::{Advice, FallocateFlags, fadvise, fallocate};
use rustix::io::Errno;

use super::{Disk, File};

/// A directory of the local file system, locked against other processes.
pub struct Directory {
    path: PathBuf,
    handle: fs::File,
}

impl Directory {
    /// Opens `path`, making it if it is missing.
    pub fn open(path: &Path) -> io::Result<Self> {
        let path = std::path::absolute(path)?;
        fs::create_dir_all(&path)?;
        // Whoever made the directories above may not have synced their entries.
        for above in path.ancestors().skip(1).take(2) {
            fs::File::open(above)?.sync_all()?;
        }
        let handle = fs::File::open(&path)?;
        handle.try_lock().map_err(|_| io::Error::other("another process is using it"))?;
        handle.sync_all()?;
        Ok(Self { path, handle })
    }
}

impl Disk for Directory {
    fn names(&self) -> io::Result<Vec<String>> {
        fs::read_dir(&self.path)?
            .map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()))
            .collect()
    }

    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let mut options = fs::File::options();
        options.read(true).write(true).create(true).truncate(true);
        Ok(Arc::new(options.open(self.path.join(name))?))
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let file = fs::File::options().read(true).write(true).open(self.path.join(name))?;
        file.sync_all()?;
        // Linux marks pages clean when their write fails, so only the device tells the truth.
        fadvise(&file, 0, None, Advice::DontNeed)?;
        Ok(Arc::new(file))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        fs::rename(self.path.join(from), self.path.join(to))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        fs::remove_file(self.path.join(name))
    }

    fn sync_names(&self) -> io::Result<()> {
        self.handle.sync_all()
    }
}

impl File for fs::File {
    fn size(&self) -> io::Result<u64> {
        Ok(self.metadata()?.len())
    }

    fn resize(&self, size: u64) -> io::Result<()> {
        let before = self.size()?;
        if size <= before {
            return self.set_len(size);
        }
        let reserved = match fallocate(self, FallocateFlags::empty(), before, size - before) {
            Err(Errno::OPNOTSUPP) => reserve_by_writing(self, before..size),
            reserved => reserved.map_err(io::Error::from),
        };
        // A failed reservation keeps what it got so far. Giving that back is only a courtesy.
        reserved.inspect_err(|_| drop(self.set_len(before)))
    }

    fn read_from_device(&self, offset: u64, into: &mut [u8]) -> io::Result<()> {
        self.read_exact_at(into, offset)
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.write_all_at(bytes, offset)
    }

    fn sync(&self) -> io::Result<()> {
        self.sync_data()
    }
}

/// For a file system that has no `fallocate`.
fn reserve_by_writing(file: &fs::File, range: Range<u64>) -> io::Result<()> {
    static ZEROS: [u8; 64 << 10] = [0; _];
    range.clone().step_by(ZEROS.len()).try_for_each(|offset| {
        file.write_all_at(&ZEROS[..ZEROS.len().min((range.end - offset) as usize)], offset)
    })
}
