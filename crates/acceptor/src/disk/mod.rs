//! The disk, behind an interface that tests can break.

#[cfg(test)]
pub(crate) mod breakable;
mod directory;

use std::fmt::Debug;
use std::io;
use std::sync::Arc;

pub use directory::Directory;
use silt_base::{Error, Result};

/// One flat directory. A change to its names is durable only after [`Disk::sync_names`].
pub trait Disk: Send + Sync + 'static {
    fn names(&self) -> io::Result<Vec<String>>;

    fn has(&self, name: &str) -> io::Result<bool> {
        Ok(self.names()?.iter().any(|it| it == name))
    }

    /// Makes an empty file, in place of any file of that name.
    fn create(&self, name: &str) -> io::Result<Arc<dyn File>>;

    /// Opens a file so that all it shows is durable, even if the last process to write it died
    /// before a sync or saw one fail.
    fn open(&self, name: &str) -> io::Result<Arc<dyn File>>;

    fn rename(&self, from: &str, to: &str) -> io::Result<()>;

    fn remove(&self, name: &str) -> io::Result<()>;

    fn sync_names(&self) -> io::Result<()>;
}

/// A file. Until [`File::sync`] returns, any of the sectors written may be lost.
pub trait File: Debug + Send + Sync + 'static {
    fn size(&self) -> io::Result<u64>;

    /// Cuts the file, or extends it with zeros for which space is reserved.
    fn resize(&self, size: u64) -> io::Result<()>;

    /// Only for [`File::read`].
    fn read_from_device(&self, offset: u64, into: &mut [u8]) -> io::Result<()>;

    /// Any failure is `Damaged`, since that is how a bad sector shows. The caller checks the bytes.
    fn read(&self, offset: u64, into: &mut [u8]) -> Result<()> {
        self.read_from_device(offset, into).map_err(Error::damaged)
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()>;

    fn sync(&self) -> io::Result<()>;
}

/// Sorts the failure of an operation that needed new space. Lack of space is `Busy`: it passes.
pub fn space_error(error: io::Error) -> Error {
    match error.kind() {
        io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => {
            Error::busy("the acceptor's disk is full")
        }
        _ => error.into(),
    }
}
