//! Fills the kernel's cache around the pages that Postgres misses.
//!
//! A page that Postgres waits for costs many times one that comes with its neighbours. So a region
//! in which Postgres keeps missing is read whole. The launcher asks the kernel to read it, so it
//! takes the path of any other read, and a wrong guess costs nothing but work.

mod misses;

use std::time::Instant;

use parking_lot::Mutex;
use silt_postgres::page::PAGE_BYTES;
use tokio::sync::mpsc;

use self::misses::Misses;
use crate::metrics::METRICS;
use crate::sandbox::{Order, Orders};

pub const REGION_PAGES: u32 = 64;
pub const REGION_BYTES: u64 = REGION_PAGES as u64 * PAGE_BYTES as u64;
/// Regions that wait for the launcher. More are forgotten.
const WAITING_MAX: usize = 256;

/// An aligned stretch of one file.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Region {
    /// Relative to the mount.
    path: String,
    offset: u64,
}

pub struct Warmer {
    misses: Mutex<Misses>,
    wanted: mpsc::Sender<Region>,
}

impl Warmer {
    pub fn start(launcher: Orders) -> Self {
        let (wanted, mut waiting) = mpsc::channel(WAITING_MAX);
        launcher.fate.clone().spawn(async move {
            while let Some(Region { path, offset }) = waiting.recv().await {
                METRICS.regions_read.inc();
                launcher.give(Order::ReadAhead { path: &path, offset }).await;
            }
        });
        Self { misses: Mutex::default(), wanted }
    }

    /// Notes that neither the kernel nor the scratch had `size` bytes at `offset`.
    pub fn note_miss(&self, path: String, offset: u64, size: u64) {
        let region = Region { path, offset: offset - offset % REGION_BYTES };
        if self.misses.lock().note(&region, size, Instant::now()) {
            let _ = self.wanted.try_send(region);
        }
    }
}
