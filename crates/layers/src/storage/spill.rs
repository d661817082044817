//! Keeps the layers that are flushed but not uploaded, and makes room for them on the local disk.
//!
//! Ingest stops without that room, while a smaller cache only slows reads. So the cache gives way.

use std::fs;
use std::io::ErrorKind::{NotFound, QuotaExceeded, StorageFull};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use silt_base::{Context, Error, Result};

use super::chunks::Chunks;
use super::files::SpillFile;
use super::{Home, Layer};
use crate::Options;
use crate::background::Budget;
use crate::format::NewLayer;
use crate::metrics::METRICS;

const FOLDER: &str = "spill";
/// What the cache leaves free for the node's other files, on a disk that is large enough.
const HEADROOM_BYTES: u64 = 1 << 30;
/// It also leaves one part in this many, since other roles may share the disk.
const HEADROOM_DIVISOR: u64 = 5;
/// For a cache that has no limit, on a file system that gives no size.
const BLIND_CACHE_BYTES: u64 = 10 << 30;

pub struct Spill {
    /// The store's own, which holds the cache too.
    directory: PathBuf,
    free_bytes: fn(&Path) -> Option<u64>,
    pub budget: Arc<Budget>,
    chunks: Arc<Chunks>,
    cache_bytes_max: u64,
}

impl Spill {
    /// Deletes what an earlier process spilled. Its WAL is kept until a manifest holds it.
    pub fn new(options: &Options, chunks: Arc<Chunks>) -> Result<Self> {
        let folder = options.directory.join(FOLDER);
        if let Some(error) = fs::remove_dir_all(&folder).err().filter(|it| it.kind() != NotFound) {
            return Err(error).context(format_args!("empty {}", folder.display()));
        }
        let spill = Self {
            directory: options.directory.clone(),
            free_bytes: options.free_bytes,
            budget: Budget::new(options.spill_bytes, &METRICS.spilled_bytes),
            chunks,
            cache_bytes_max: options.disk_cache_bytes,
        };
        if spill.cache_bytes_max == u64::MAX && spill.available_bytes().is_none() {
            spill.chunks.disk.resize(BLIND_CACHE_BYTES)?;
        }
        spill.fit_cache(0);
        Ok(spill)
    }

    /// Whether a flush of `bytes` may pass the budget. Others may keep half of that for long, so one
    /// that needs more could wait for ever. It uses up that half, and the next has to wait.
    pub fn may_overdraw(&self, bytes: u64) -> bool {
        let half = self.budget.limit / 2;
        bytes > half && self.budget.used() <= half
    }

    /// Blocks its thread.
    pub fn write(&self, home: Home, layer: &NewLayer, may_overdraw: bool) -> Result<Arc<Layer>> {
        let path = self.directory.join(FOLDER).join(layer.record.id.to_string());
        self.fit_cache(layer.record.bytes());
        // Others may take the room first, and a quota does not show in what is free.
        let mut cache_bytes = self.chunks.disk_bytes();
        loop {
            let mut charge = self.budget.empty_charge();
            charge.resize(layer.record.bytes());
            if self.budget.used() > self.budget.limit && !may_overdraw {
                return Err(Error::busy(
                    "the local disk's share for layers that await upload is used up",
                ));
            }
            match SpillFile::write(path.clone(), &layer.bytes, charge) {
                Err(error)
                    if cache_bytes > 0 && matches!(error.kind(), StorageFull | QuotaExceeded) =>
                {
                    cache_bytes /= 2;
                    self.chunks.disk.resize(cache_bytes)?;
                }
                written => {
                    let spill = Some(written.context(path.display())?);
                    let record = layer.record.clone();
                    return Ok(Arc::new(Layer {
                        record,
                        home,
                        spill,
                        overflow: None,
                        is_held: false,
                    }));
                }
            }
        }
    }

    /// Sizes the cache to the disk as it will be after `incoming` more bytes are spilled: it leaves
    /// room for the rest of the budget, or else takes half of what there is. Blocks its thread.
    pub fn fit_cache(&self, incoming: u64) {
        let Some(available) = self.available_bytes() else { return };
        let unused_budget = self.budget.limit.saturating_sub(self.budget.used());
        // Spilling within the budget must not move the limit, or it would drop resident chunks.
        let headroom = available.saturating_add(self.budget.used()) / HEADROOM_DIVISOR;
        let reserve = unused_budget.saturating_add(headroom.max(HEADROOM_BYTES));
        let spare = available.saturating_sub(reserve);
        let limit = spare.max(available.saturating_sub(incoming) / 2).min(self.cache_bytes_max);
        if let Err(error) = self.chunks.disk.resize(limit) {
            tracing::warn!(%error, "the disk cache cannot make room");
        }
    }

    /// How much one record may spill, if it has `held` bytes so far. It leaves half of the budget
    /// and half of the disk to others, unless it is small.
    pub fn room_for_draft(&self, held: u64) -> u64 {
        let (limit, of_others) = (self.budget.limit, self.budget.used().saturating_sub(held));
        let of_budget = (limit / 2).saturating_sub(of_others).max(limit / 16);
        self.available_bytes().map_or(of_budget, |it| of_budget.min(it.saturating_add(held) / 2))
    }

    /// What would be free without the cache.
    fn available_bytes(&self) -> Option<u64> {
        let free = (self.free_bytes)(&self.directory)?;
        Some(free.saturating_add(self.chunks.disk.allocated_bytes()))
    }
}
