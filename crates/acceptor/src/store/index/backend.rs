//! The index's file, as the database sees it: no page comes back unless it is what was stored.
//!
//! The database checks all pages that it can reach as it is opened, and none after that. So this
//! keeps a checksum of each page as it was then, or as it was last written. That takes 8 bytes of
//! memory for 4 KiB, and nothing on the disk.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;
use redb::{BackendError, Database};
use silt_base::checksum;

use crate::disk::File;

/// The database's smallest page. It reads and writes only from the start of one.
const PAGE_BYTES: usize = 4096;
const CACHE_BYTES: usize = 4 << 20;

/// Checks every page that is in use, now and whenever it is read again.
pub fn open(file: Arc<dyn File>) -> Result<Database, redb::Error> {
    let is_opening = Arc::new(AtomicBool::new(true));
    let backend = Backend { file, pages: Mutex::default(), is_opening: is_opening.clone() };
    let mut builder = Database::builder();
    builder.set_cache_size(CACHE_BYTES).set_check_integrity_on_open(true);
    let database = builder.create_with_backend(backend)?;
    is_opening.store(false, Ordering::Release);
    Ok(database)
}

/// Of the start of a page: only the database's header is shorter than one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct Fingerprint {
    /// Zero for a page that has been neither read nor written.
    length: u32,
    checksum: u32,
}

#[derive(Debug)]
struct Backend {
    file: Arc<dyn File>,
    pages: Mutex<Vec<Fingerprint>>,
    /// Meanwhile the database itself checks what it reads.
    is_opening: Arc<AtomicBool>,
}

impl Backend {
    /// Gives `visit` what is known of each page of `bytes`, and what that page shows.
    fn for_each_page(
        &self,
        offset: u64,
        bytes: &[u8],
        visit: impl Fn(&mut Fingerprint, Fingerprint) -> io::Result<()>,
    ) -> io::Result<()> {
        if !offset.is_multiple_of(PAGE_BYTES as u64) {
            return Err(io::Error::other("an access begins within a page"));
        }
        for (number, page) in (offset as usize / PAGE_BYTES..).zip(bytes.chunks(PAGE_BYTES)) {
            let found = Fingerprint { length: page.len() as u32, checksum: checksum(page) };
            let mut pages = self.pages.lock();
            if pages.len() <= number {
                pages.resize(number + 1, Fingerprint::default());
            }
            visit(&mut pages[number], found)?;
        }
        Ok(())
    }

    fn check(&self, known: &mut Fingerprint, found: Fingerprint) -> io::Result<()> {
        if known.length != found.length {
            // That would be a fault of the program, and no reason to give up the disk.
            if !self.is_opening.load(Ordering::Acquire) {
                return Err(io::Error::other("a page is read that nothing has checked"));
            }
            *known = found;
        }
        match *known == found {
            true => Ok(()),
            false => Err(damage("a page has changed on the disk")),
        }
    }
}

impl redb::StorageBackend for Backend {
    fn len(&self) -> Result<u64, BackendError> {
        Ok(self.file.size()?)
    }

    fn read(&self, offset: u64, into: &mut [u8]) -> Result<(), BackendError> {
        self.file.read(offset, into).map_err(damage)?;
        Ok(self.for_each_page(offset, into, |known, found| self.check(known, found))?)
    }

    fn set_len(&self, size: u64) -> Result<(), BackendError> {
        self.file.resize(size)?;
        self.pages.lock().truncate(size as usize / PAGE_BYTES);
        Ok(())
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        // Whatever the cause, a failed sync must not pass for a mere lack of space.
        Ok(self.file.sync().map_err(io::Error::other)?)
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> Result<(), BackendError> {
        self.file.write(offset, bytes)?;
        Ok(self.for_each_page(offset, bytes, |known, written| {
            *known = written;
            Ok(())
        })?)
    }
}

fn damage(cause: impl ToString) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, cause.to_string())
}
