//! Labels say which chunk each slot of the disk cache holds, so that the cache outlives a restart.
//!
//! They are hints. A label is cleared before its slot is written and set afterwards, so a crash of
//! the process leaves them true. Nothing is synced, so after a power loss one may name a chunk that
//! its slot does not hold. That chunk then fails its layer's checksums, and is fetched again.

use std::fs::File;
use std::io::{BufReader, Read};
use std::os::unix::fs::FileExt;
use std::path::Path;

use silt_base::{Context, Result, checksum};

use super::files;
use crate::format::LayerId;

/// A layer, and the number of a chunk in it.
pub type ChunkName = (LayerId, u64);

/// The layer's id, the chunk's number, the size of chunks, and a checksum of those three.
type Label = [u8; LABEL_BYTES];
const LABEL_BYTES: usize = 32;

/// A file with one label for each slot, in order.
pub struct Labels {
    file: File,
    chunk_bytes: u32,
}

impl Labels {
    pub fn open(path: &Path, chunk_bytes: u64) -> Result<Self> {
        Ok(Self { file: files::open(path)?, chunk_bytes: chunk_bytes as u32 })
    }

    /// Drops all labels after the first `slots`, and returns those that can be read. Call it once.
    pub fn keep_first(&self, slots: usize) -> Result<Vec<Option<ChunkName>>> {
        let (mut reader, mut label) = (BufReader::new(&self.file), Label::default());
        let read = || reader.read_exact(&mut label).ok().map(|()| self.decode(&label));
        let names = Vec::from_iter(std::iter::from_fn(read).take(slots));
        self.truncate(names.len())?;
        Ok(names)
    }

    /// Drops all labels after the first `slots`.
    pub fn truncate(&self, slots: usize) -> Result<()> {
        self.file.set_len((slots * LABEL_BYTES) as u64).context("shorten the disk cache's labels")
    }

    /// A write that fails costs the next process one request.
    pub fn set(&self, slot: usize, name: Option<ChunkName>) {
        let label = name.map_or(Label::default(), |name| self.encode(name));
        let _ = self.file.write_all_at(&label, (slot * LABEL_BYTES) as u64);
    }

    fn encode(&self, (layer, number): ChunkName) -> Label {
        let mut label = Label::default();
        label[..16].copy_from_slice(&layer.0);
        label[16..24].copy_from_slice(&number.to_le_bytes());
        label[24..28].copy_from_slice(&self.chunk_bytes.to_le_bytes());
        let sum = checksum(&label[..28]);
        label[28..].copy_from_slice(&sum.to_le_bytes());
        label
    }

    fn decode(&self, label: &Label) -> Option<ChunkName> {
        let (layer, rest) = label.split_first_chunk()?;
        let name = (LayerId(*layer), u64::from_le_bytes(*rest.first_chunk()?));
        (self.encode(name) == *label).then_some(name)
    }
}
