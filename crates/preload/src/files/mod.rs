//! The paged files as Postgres sees them: storage's, with the scratch laid over them.
//!
//! This module has their names, and [`open_file`] their contents.
//!
//! A stored file enters the tables when Postgres first asks about any name of its *batch*, and
//! storage's answer about a batch is used only that once. Postgres cannot have changed a batch
//! before then. So the answer holds at whatever LSN the host reads, and a removed file never
//! comes back.

mod leftovers;
mod open_file;
mod read_ahead;
#[cfg(test)]
mod tests;

use std::ops::RangeInclusive;

use rustix::fs::OFlags;
use rustix::io::{Errno, Result};

pub use self::open_file::OpenFile;
use crate::host::Host;
use crate::path::{PagedPath, batch_of};
use crate::scratch::{FileId, Locked, Scratch};

/// Begins the name of an entry that is no file, but records that storage was asked about a batch.
const MARKER: char = '#';
const ALL_NUMBERS: RangeInclusive<u32> = 0..=u32::MAX;

pub struct Files<H> {
    pub scratch: Scratch,
    pub host: H,
}

impl<H: Host> Files<H> {
    pub fn find(&self, path: &PagedPath) -> Result<FileId> {
        self.lock_for(path)?.find(path.whole).ok_or(Errno::NOENT)
    }

    /// `has_directory` is asked before a file is created.
    pub fn open(
        &self,
        path: &PagedPath,
        flags: OFlags,
        has_directory: impl FnOnce() -> Result<()>,
    ) -> Result<OpenFile> {
        let may_create = flags.contains(OFlags::CREATE);
        if may_create {
            has_directory()?;
        }
        let locked = self.lock_for(path)?;
        let file = match locked.find(path.whole) {
            Some(_) if may_create && flags.contains(OFlags::EXCL) => return Err(Errno::EXIST),
            Some(file) => file,
            None if may_create => locked.create(path.whole)?,
            None => return Err(Errno::NOENT),
        };
        drop(locked);
        if flags.contains(OFlags::TRUNC) {
            self.scratch.truncate(file, 0)?;
        }
        Ok(OpenFile::new(file, path.kind))
    }

    pub fn remove(&self, path: &PagedPath) -> Result<()> {
        self.find(path)?;
        self.scratch.remove(path.whole)
    }

    /// Makes [`Self::list`] complete for a directory in which storage can have files.
    pub fn load_directory(&self, directory: &str) -> Result<()> {
        if self.scratch.lock().find(&marker(directory, &ALL_NUMBERS)).is_some() {
            return Ok(());
        }
        self.load(directory, ALL_NUMBERS)
    }

    /// The names of the files in `directory` that the tables have.
    pub fn list(&self, directory: &str) -> Vec<String> {
        let name = |path: String| {
            let (parent, name) = path.rsplit_once('/')?;
            (parent == directory && !name.starts_with(MARKER)).then(|| name.to_owned())
        };
        self.scratch.lock().paths().filter_map(name).collect()
    }

    /// Locks the tables, once they know whether `path` exists.
    fn lock_for(&self, path: &PagedPath) -> Result<Locked<'_>> {
        let locked = self.scratch.lock();
        match path.number {
            Some(number)
                if locked.find(path.whole).is_none()
                    && !is_loaded(&locked, path.directory, number) =>
            {
                drop(locked);
                self.load(path.directory, batch_of(number))?;
                Ok(self.scratch.lock())
            }
            _ => Ok(locked),
        }
    }

    fn load(&self, directory: &str, numbers: RangeInclusive<u32>) -> Result<()> {
        let stored = self.host.list_files(directory, numbers.clone())?;
        let locked = self.scratch.lock();
        let add = || {
            for file in &stored {
                let path = format!("{directory}/{}", file.name);
                let number = PagedPath::parse(&path).and_then(|path| path.number);
                // Another process may have been answered first, and have changed the batch since.
                if !is_loaded(&locked, directory, number.ok_or(Errno::IO)?) {
                    locked.inherit(&path, file)?;
                }
            }
            let marker = marker(directory, &numbers);
            locked.find(&marker).map_or_else(|| locked.create(&marker), Ok).map(drop)
        };
        // Half a batch cannot be told from a whole one.
        add().inspect_err(|_| self.host.fail("it has too many files"))
    }
}

fn is_loaded(locked: &Locked, directory: &str, number: u32) -> bool {
    [batch_of(number), ALL_NUMBERS].iter().any(|it| locked.find(&marker(directory, it)).is_some())
}

fn marker(directory: &str, numbers: &RangeInclusive<u32>) -> String {
    format!("{directory}/{MARKER}{}-{}", numbers.start(), numbers.end())
}
