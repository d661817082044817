//! One append-only journal of opaque entries, shared by all the timelines of a disk.
//!
//! Entries are written in batches. Invariants:
//!
//! - A batch is written only after the one before it is synced. So at most the last batch can be
//!   torn, and a readable later header proves that an unreadable batch is damage.
//! - Batches are numbered consecutively, and each is checksummed together with its place and the
//!   journal's secret, so neither a recycled segment nor a tenant's data can pass for one.
//! - Segments exist at full size before their first batch, so a commit changes no file's size.
//! - The end of the last segment that there is, is kept for batches that free space.

mod format;
mod replay;
mod segments;
#[cfg(test)]
mod tests;

use std::sync::Arc;

pub use format::{Batch, entries};
use format::{HEADER_BYTES, Header};
pub use segments::Segments;
use serde::{Deserialize, Serialize};
use silt_base::{Context, Result, planted};

use crate::disk::File;

/// One of this many shares of a segment is the reserve.
const RESERVE_SHARES: u64 = 4;

/// Whether a batch may use the reserve of a full disk.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Priority {
    Ordinary,
    /// It frees space, or the process cannot start without it.
    Vital,
}

/// What is fixed when a journal is made.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Layout {
    pub secret: u64,
    pub segment_bytes: u32,
}

/// A place in the journal.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Address {
    pub segment: u64,
    pub offset: u32,
}

/// Whole entries that lie together in one segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Span {
    pub start: Address,
    pub length: u32,
}

/// A boundary between batches.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Position {
    pub address: Address,
    /// How many batches come before it.
    pub sequence: u64,
}

/// The writing end of the journal.
pub struct Journal {
    segments: Arc<Segments>,
    head: Arc<dyn File>,
    end: Position,
    sealed: bool,
    /// The batch that the last process may have been syncing when it ended.
    pub unfinished: Option<Address>,
}

impl Journal {
    /// Shows `visit` each entry after `from`, and continues after the last whole batch.
    ///
    /// Fails as `Damaged` if a batch that is known to have been synced cannot be read.
    pub fn open(
        segments: Arc<Segments>,
        from: Position,
        visit: impl FnMut(Span, &[u8]) -> Result<()>,
    ) -> Result<Self> {
        let (end, unfinished) = replay::replay(&segments, from, visit)?;
        let head = segments.enter(end.address.segment)?;
        Ok(Self { segments, head, end, sealed: false, unfinished })
    }

    pub fn end(&self) -> Position {
        self.end
    }

    /// Makes `batch` durable, and returns where it starts.
    ///
    /// `Busy` means that there was no room and nothing was written. After any other error the
    /// disk's state is unknown, and the journal must not be used again.
    pub fn append(&mut self, batch: &mut Batch, priority: Priority) -> Result<Address> {
        self.make_room(batch.size(), priority)?;
        let start = self.end.address;
        let bytes = batch.finish(self.segments.layout().secret, self.end);
        self.head.write(start.offset.into(), bytes).context("write the journal")?;
        if !planted::is_on("journal-skips-sync") {
            self.head.sync().context("sync the journal")?;
        }
        self.end.address.offset += bytes.len() as u32;
        self.end.sequence += 1;
        self.sealed = false;
        Ok(start)
    }

    /// Leaves proof that the last batch was synced, so that damage to it is not taken for a torn
    /// tail. The proof is an empty batch, which the next real one overwrites.
    pub fn seal(&mut self) -> Result<()> {
        if !std::mem::replace(&mut self.sealed, true) {
            let seal = Header::of(&[], self.end.sequence);
            let bytes = seal.encode(self.segments.layout().secret, self.end.address);
            self.head.write(self.end.address.offset.into(), &bytes).context("seal the journal")?;
        }
        Ok(())
    }

    fn make_room(&mut self, batch_bytes: usize, priority: Priority) -> Result<()> {
        let needed = (batch_bytes + HEADER_BYTES) as u64;
        let segment_bytes = u64::from(self.segments.layout().segment_bytes);
        let Address { segment, offset } = self.end.address;
        if offset > 0 && u64::from(offset) + needed > segment_bytes {
            self.seal()?;
            self.head = self.segments.enter(segment + 1)?;
            self.end.address = Address { segment: segment + 1, offset: 0 };
        }
        let Address { segment, offset } = self.end.address;
        let reaches_reserve =
            u64::from(offset) + needed > segment_bytes - segment_bytes / RESERVE_SHARES;
        if reaches_reserve && priority == Priority::Ordinary {
            self.segments.provide(segment + 1)?;
        }
        if needed > segment_bytes {
            self.segments.enlarge(segment, needed)?;
        }
        Ok(())
    }
}
