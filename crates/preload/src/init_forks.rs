//! The init forks that this process's transaction has made.
//!
//! An index may fill its init fork without logging it, as bloom does from Postgres 16 on, and count
//! on a checkpoint. Storage learns of pages only through the WAL, so the library logs those itself.

use std::sync::Mutex;

use crate::link::lock;
use crate::path::{self, DatabaseDirectory, PagedPath};

/// `RelFileLocator`, which Postgres 15 calls `RelFileNode`.
#[repr(C)]
#[derive(Clone, Copy)]
pub struct Locator {
    tablespace: u32,
    database: u32,
    relation: u32,
}

impl Locator {
    fn of(path: &PagedPath) -> Option<Self> {
        let DatabaseDirectory { tablespace, database } = DatabaseDirectory::parse(path.directory)?;
        Some(Self { tablespace, database, relation: path.number? })
    }
}

#[derive(Default)]
pub struct InitForks(Mutex<Vec<(Locator, String)>>);

impl InitForks {
    /// Postgres has made this file, which may be of any kind.
    pub fn note_new_file(&self, path: &PagedPath) {
        if path::is_init_fork(path.whole)
            && let Some(locator) = Locator::of(path)
        {
            lock(&self.0).push((locator, path.whole.to_owned()));
        }
    }

    /// Takes one of them, with its path.
    pub fn pop(&self) -> Option<(Locator, String)> {
        lock(&self.0).pop()
    }

    pub fn end_transaction(&self) {
        lock(&self.0).clear();
    }
}
