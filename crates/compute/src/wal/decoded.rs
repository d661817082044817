//! Reads a writer's WAL back for logical decoding: from memory, or else through a page server.

use std::collections::VecDeque;
use std::sync::atomic::Ordering::Release;

use bytes::Bytes;
use parking_lot::Mutex;
use silt_base::{Lsn, Result};
use silt_page_client::PageClient;
use silt_postgres::directory::lay_pieces;
use silt_postgres::wal::SLOT_SNAPSHOT_BYTES_MAX;
use silt_preload_protocol::ControlBlock;
use tokio::sync::Semaphore;

use super::Wal;
use super::window::Window;

/// A consumer that keeps up reads only this.
const RECENT_BYTES: usize = 16 << 20;
/// Each consumer that is catching up needs one of the archive's objects, of 8 MiB.
const FETCHED_BYTES: usize = 64 << 20;
const FETCHES_AT_ONCE: usize = 2;

/// The WAL that a writer with replication slots keeps at hand.
pub struct DecodedWal {
    /// Invariant: it ends where the validator does.
    recent: Mutex<Window>,
    /// Older runs that a consumer is in the middle of, each with its LSN. The last was used last.
    fetched: Mutex<VecDeque<(Lsn, Bytes)>>,
    fetches: Semaphore,
}

impl DecodedWal {
    /// For the writer that begins with `run`, which ends at `end`. Tells the library to log its slots.
    pub fn new(run: Bytes, end: Lsn, control: &ControlBlock) -> Self {
        control.slots.snapshot_bytes_max.store(SLOT_SNAPSHOT_BYTES_MAX as u32, Release);
        control.slots.slots_max.store(silt_postgres::SLOTS_MAX as u32, Release);
        let mut recent = Window::new(Lsn(end.0 - run.len() as u64));
        recent.push(run);
        Self {
            recent: Mutex::new(recent),
            fetched: Mutex::default(),
            fetches: Semaphore::new(FETCHES_AT_ONCE),
        }
    }

    /// Takes the next records that Postgres has written.
    pub fn keep(&self, run: Bytes) {
        let mut recent = self.recent.lock();
        recent.push(run);
        let oldest = Lsn(recent.end().0.saturating_sub(RECENT_BYTES as u64));
        recent.drop_before(oldest);
    }

    /// A run that has the byte at `lsn`, with its start. One that ends by `done_at` is not kept.
    async fn older(&self, pages: &PageClient, lsn: Lsn, done_at: Lsn) -> Result<(Lsn, Bytes)> {
        let end_of = |(start, run): &(Lsn, Bytes)| *start + run.len() as u64;
        let kept = {
            let mut fetched = self.fetched.lock();
            let place = fetched.iter().position(|it| (it.0..end_of(it)).contains(&lsn));
            place.and_then(|place| fetched.remove(place))
        };
        let found = match kept {
            Some(found) => found,
            None => {
                let _turn = self.fetches.acquire().await;
                (lsn, pages.read_wal(lsn).await?)
            }
        };
        if end_of(&found) > done_at {
            let mut fetched = self.fetched.lock();
            let mut bytes: usize = fetched.iter().chain([&found]).map(|it| it.1.len()).sum();
            while bytes > FETCHED_BYTES
                && let Some((_, oldest)) = fetched.pop_front()
            {
                bytes -= oldest.len();
            }
            fetched.push_back(found.clone());
        }
        Ok(found)
    }
}

impl Wal {
    /// The `length` bytes at `lsn`, for a slot that reads no record before `from`. Postgres also checks
    /// the headers of that record's page and segment, which are made up.
    ///
    /// Postgres counts some records as flushed before they are saved. A consumer that confirmed the
    /// position of one would skip the commits that the next writer puts there. So this waits for them.
    pub async fn read_decoded(
        &self,
        pages: &PageClient,
        (lsn, length): (Lsn, usize),
        from: Lsn,
    ) -> Result<Vec<u8>> {
        let mut bytes = self.read(lsn, length);
        let Some(decoded) = &self.decoded else { return Ok(bytes) };
        let end = lsn + length as u64;
        let (recent_start, whole_end) = {
            let (validator, recent) = (self.validator.lock(), decoded.recent.lock());
            debug_assert_eq!(recent.end(), validator.end());
            recent.lay(lsn, &mut bytes);
            validator.lay_unfinished(lsn, &mut bytes);
            (recent.start(), recent.end())
        };
        self.writable()?.wait_saved(end.min(whole_end)).await?;
        let mut next = lsn.max(from);
        while next < end.min(recent_start) {
            let (start, run) = decoded.older(pages, next, end).await?;
            next = start + run.len() as u64;
            lay_pieces(&[(start.0, run)], lsn.0, &mut bytes);
        }
        Ok(bytes)
    }
}
