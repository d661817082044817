//! Chunks of layers in the equal slots of one file.
//!
//! A slot may be reused while it is being read. No lock prevents that, because whatever is read
//! here is verified against a checksum that is kept elsewhere, and fetched again if it fails.
//! The same check makes it safe to keep the file across a restart or a power loss.

use std::collections::HashSet;
use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::{Mutex, RwLock};
use silt_base::{Context, Result};

use super::files;
use super::labels::{ChunkName, Labels};
use super::slots::Slots;
use crate::format::LayerId;

/// The unit of `st_blocks`.
const STAT_BLOCK_BYTES: u64 = 512;
/// Ingest may wait for a resize, so pinned chunks beyond these are dropped, and downloaded again.
const MOVED_BYTES_MAX: u64 = 1 << 30;

pub struct DiskCache {
    file: Arc<File>,
    labels: Labels,
    chunk_bytes: u64,
    /// Held throughout a resize, and taken first.
    resizing: Mutex<()>,
    /// Shared by all who have a slot to themselves, so that a resize drops none under them.
    slots_in_use: RwLock<()>,
    pub(super) table: Mutex<Slots>,
}

impl DiskCache {
    /// Opens the cache with what an earlier process left in it, as far as `limit` allows.
    pub fn new(path: &Path, limit: u64, chunk_bytes: u64) -> Result<Self> {
        let file = Arc::new(files::open(path)?);
        let labels = Labels::open(&path.with_extension("labels"), chunk_bytes)?;
        let length = file.metadata().context(path.display())?.len();
        let mut table = Slots::default();
        table.resize((limit / chunk_bytes) as usize);
        let slots = table.capacity().min(length.div_ceil(chunk_bytes) as usize);
        labels.keep_first(slots)?.into_iter().for_each(|label| table.restore(label));
        file.set_len(length.min(table.allocated() as u64 * chunk_bytes)).context(path.display())?;
        let (resizing, slots_in_use) = Default::default();
        Ok(Self { file, labels, chunk_bytes, resizing, slots_in_use, table: Mutex::new(table) })
    }

    /// Sets the limit, and gives what lies beyond it back to the disk. Blocks its thread.
    pub fn resize(&self, limit: u64) -> Result<()> {
        let (_resizing, capacity) = (self.resizing.lock(), (limit / self.chunk_bytes) as usize);
        let (pinned, has_shrunk) = {
            let (_unused, mut table) = (self.slots_in_use.write(), self.table.lock());
            let pinned =
                table.pinned_from(capacity).take((MOVED_BYTES_MAX / self.chunk_bytes) as usize);
            (Vec::from_iter(pinned), table.resize(capacity))
        };
        if has_shrunk {
            self.move_down(pinned);
            self.labels.truncate(capacity)?;
            let length = capacity as u64 * self.chunk_bytes;
            self.file.set_len(length).context("shorten the disk cache")?;
        }
        Ok(())
    }

    /// Copies chunks out of slots that are about to be cut off, while there is room for them.
    fn move_down(&self, chunks: Vec<(usize, ChunkName)>) {
        let mut chunk = vec![0; self.chunk_bytes as usize];
        for (slot, name) in chunks {
            let read = self.file.read_at(&mut chunk, slot as u64 * self.chunk_bytes);
            if !read.is_ok_and(|length| self.insert(name, &chunk[..length])) {
                return;
            }
        }
    }

    pub fn capacity_bytes(&self) -> u64 {
        self.table.lock().capacity() as u64 * self.chunk_bytes
    }

    /// What the file takes of the disk. A layer's last chunk leaves a hole in its slot.
    pub fn allocated_bytes(&self) -> u64 {
        self.file.metadata().map_or(0, |file| file.blocks() * STAT_BLOCK_BYTES)
    }

    pub fn bytes(&self) -> u64 {
        self.table.lock().allocated() as u64 * self.chunk_bytes
    }

    /// This does not count as a use.
    pub fn contains(&self, name: ChunkName) -> bool {
        self.table.lock().slot_of(name).is_some()
    }

    /// Part of a chunk, unverified.
    pub async fn read(&self, name: ChunkName, within: Range<u64>) -> Option<Bytes> {
        let start = self.table.lock().find(name)? as u64 * self.chunk_bytes;
        files::read_at(&self.file, start + within.start..start + within.end).await.ok()
    }

    /// Fills `buffer` from `offset` of a chunk, unverified, if that needs no wait.
    pub fn read_at_once(&self, name: ChunkName, buffer: &mut [u8], offset: u64) -> bool {
        let Some(slot) = self.table.lock().find(name) else { return false };
        files::read_without_waiting(&self.file, buffer, slot as u64 * self.chunk_bytes + offset)
    }

    /// Blocks its thread. Returns whether the chunk was written; a failure costs only the copy.
    pub fn insert(&self, name: ChunkName, chunk: &[u8]) -> bool {
        let _in_use = self.slots_in_use.read();
        let Some(slot) = self.table.lock().vacate() else { return false };
        self.labels.set(slot, None);
        let written = self.file.write_all_at(chunk, slot as u64 * self.chunk_bytes);
        let is_wanted = written.is_ok() && !self.contains(name);
        self.labels.set(slot, is_wanted.then_some(name));
        self.table.lock().give_back(slot, is_wanted.then_some(name));
        written.is_ok()
    }

    pub fn remove_layers(&self, layers: &HashSet<LayerId>) {
        for &layer in layers {
            let names = self.table.lock().names_of(layer);
            names.into_iter().for_each(|name| self.remove(name));
        }
    }

    pub fn remove(&self, name: ChunkName) {
        let _in_use = self.slots_in_use.read();
        let Some(slot) = self.table.lock().take(name) else { return };
        self.labels.set(slot, None);
        self.table.lock().give_back(slot, None);
    }
}
