//! Where a scratch's bytes lie: in memory that the host lends, or else in a file.
//!
//! Most computes are gone within seconds. A file would cost each of them new pages of the kernel's
//! cache, which must be cleared first; lent memory has just been used by another.

use std::fs::{File, OpenOptions};
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::PathBuf;
use std::sync::Arc;

use parking_lot::Mutex;
use rustix::fs::{FallocateFlags, fallocate};

/// Small, since a compute that writes a single page takes a whole one.
const CHUNK_BYTES: usize = 256 << 10;

/// It comes with what its last borrower left in it.
type Chunk = Box<[u8]>;

/// The memory that a host lends to scratches. What has once been lent is kept for the next.
pub struct Lender(Mutex<Stock>);

struct Stock {
    returned: Vec<Chunk>,
    unmade: u64,
}

impl Lender {
    pub fn new(bytes_max: u64) -> Self {
        Self(Mutex::new(Stock { returned: Vec::new(), unmade: bytes_max / CHUNK_BYTES as u64 }))
    }

    fn lend(&self) -> Option<Chunk> {
        let mut stock = self.0.lock();
        if let Some(chunk) = stock.returned.pop() {
            return Some(chunk);
        }
        stock.unmade = stock.unmade.checked_sub(1)?;
        drop(stock);
        Some(vec![0; CHUNK_BYTES].into())
    }

    fn take_back(&self, chunks: impl IntoIterator<Item = Chunk>) {
        self.0.lock().returned.extend(chunks);
    }
}

/// Bytes at offsets. Only what has been written may be read: the rest can be another tenant's.
pub struct Medium {
    lender: Arc<Lender>,
    /// The first bytes. The others are at their own offsets in the file.
    chunks: Vec<Chunk>,
    /// Created by its first write.
    file: Option<File>,
    /// False once the file is in use, since a new chunk would hide what is there.
    may_borrow: bool,
    path: PathBuf,
}

impl Medium {
    pub fn new(path: PathBuf, lender: Arc<Lender>) -> Self {
        Self { lender, chunks: Vec::new(), file: None, may_borrow: true, path }
    }

    pub fn write(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        while self.may_borrow && self.borrowed_bytes() < offset + bytes.len() as u64 {
            match self.lender.lend() {
                Some(chunk) => self.chunks.push(chunk),
                None => self.may_borrow = false,
            }
        }
        let (mut offset, mut bytes) = (offset, bytes);
        while let Some(place) = self.in_memory(offset, bytes.len()) {
            let (part, rest) = bytes.split_at(place.len());
            place.copy_from_slice(part);
            (offset, bytes) = (offset + part.len() as u64, rest);
        }
        if bytes.is_empty() { Ok(()) } else { self.file()?.write_all_at(bytes, offset) }
    }

    pub fn read(&mut self, mut offset: u64, mut bytes: &mut [u8]) -> io::Result<()> {
        while let Some(place) = self.in_memory(offset, bytes.len()) {
            let (part, rest) = bytes.split_at_mut(place.len());
            part.copy_from_slice(place);
            (offset, bytes) = (offset + part.len() as u64, rest);
        }
        if bytes.is_empty() { Ok(()) } else { self.file()?.read_exact_at(bytes, offset) }
    }

    /// Returns the room of some bytes to the file system.
    pub fn punch(&mut self, offset: u64, length: u64) -> io::Result<()> {
        let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        Ok(fallocate(self.file()?, flags, offset, length)?)
    }

    /// Stops borrowing, and moves one chunk to the file, cut at `length`. Says if any is left.
    pub fn repay_some(&mut self, length: u64) -> io::Result<bool> {
        self.may_borrow = false;
        let Some(chunk) = self.chunks.pop() else { return Ok(false) };
        let offset = self.borrowed_bytes();
        let used = &chunk[..(length.saturating_sub(offset) as usize).min(CHUNK_BYTES)];
        let moved = self.file().and_then(|file| file.write_all_at(used, offset));
        match moved {
            Ok(()) => self.lender.take_back([chunk]),
            Err(_) => self.chunks.push(chunk),
        }
        moved.map(|()| !self.chunks.is_empty())
    }

    fn borrowed_bytes(&self) -> u64 {
        (self.chunks.len() * CHUNK_BYTES) as u64
    }

    /// As many of the `length` bytes at `offset` as lie in one chunk, if any do.
    fn in_memory(&mut self, offset: u64, length: usize) -> Option<&mut [u8]> {
        let (index, start) = (offset as usize / CHUNK_BYTES, offset as usize % CHUNK_BYTES);
        let chunk = self.chunks.get_mut(index).filter(|_| length > 0)?;
        Some(&mut chunk[start..CHUNK_BYTES.min(start + length)])
    }

    fn file(&mut self) -> io::Result<&File> {
        let file = match self.file.take() {
            Some(file) => file,
            None => {
                let mut options = OpenOptions::new();
                options.read(true).write(true).create_new(true).mode(0o600).open(&self.path)?
            }
        };
        Ok(self.file.insert(file))
    }
}

impl Drop for Medium {
    fn drop(&mut self) {
        self.lender.take_back(self.chunks.drain(..));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bytes_are_the_same_in_memory_in_the_file_and_after_moving() {
        let directory = tempfile::tempdir().unwrap();
        let lender = Arc::new(Lender::new(2 * CHUNK_BYTES as u64));
        let mut medium = Medium::new(directory.path().join("first"), lender.clone());
        let bytes: Vec<u8> = (0..3 * CHUNK_BYTES).map(|index| (index % 251) as u8).collect();
        medium.write(100, &bytes).unwrap();
        assert!(lender.lend().is_none());
        for chunks_left in [2, 1, 0] {
            assert_eq!(medium.chunks.len(), chunks_left);
            let mut read = vec![0; bytes.len()];
            medium.read(100, &mut read).unwrap();
            assert!(read == bytes);
            assert_eq!(medium.repay_some(u64::MAX).unwrap(), chunks_left > 1);
        }

        let path = directory.path().join("second");
        for _ in 0..2 {
            Medium::new(path.clone(), lender.clone()).write(0, &bytes[CHUNK_BYTES..]).unwrap();
            assert!(!path.exists(), "the memory was not given back");
        }
    }
}
