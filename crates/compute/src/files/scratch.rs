//! Holds the pages that Postgres has written, in slots of a [`Medium`] that is never synced.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};

use silt_base::{Context, Error, Result, checksum};

use super::PAGE_BYTES;
use super::disk::{Allotment, Bounds};
use super::medium::Medium;

/// The kernel caches and writes back half pages, each on its own.
pub const HALF_BYTES: u64 = PAGE_BYTES / 2;
const HALF: usize = HALF_BYTES as usize;

/// Numbers the stretches of time between the keeper's looks at Postgres's transactions.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Epoch(pub u64);

impl Epoch {
    /// The mark of pages that storage cannot give back.
    pub const KEPT: Self = Self(u64::MAX);

    pub fn next(self) -> Self {
        Self(self.0 + 1)
    }
}

/// Room for one page.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Slot(u32);

impl Slot {
    pub fn offset(self) -> u64 {
        u64::from(self.0) * PAGE_BYTES
    }
}

/// A stretch of a request's buffer, and where it lies in the scratch file.
#[derive(Clone, Copy)]
pub struct Extent {
    pub in_buffer: usize,
    pub in_scratch: u64,
    pub length: usize,
}

/// Extents in which neighbours are joined, so that a long request costs few system calls.
#[derive(Default)]
pub struct Extents(Vec<Extent>);

impl Extents {
    pub fn push(&mut self, next: Extent) {
        match self.0.last_mut() {
            Some(last)
                if last.in_buffer + last.length == next.in_buffer
                    && last.in_scratch + last.length as u64 == next.in_scratch =>
            {
                last.length += next.length;
            }
            _ => self.0.push(next),
        }
    }
}

/// Invariants: all slots but the holes fit the allotment, every slot is free, a hole or counted in
/// `census` under its stamp, and a stamp is never later than `epoch` unless it is [`Epoch::KEPT`].
pub struct Scratch {
    medium: Medium,
    allotment: Allotment,
    epoch: Epoch,
    /// For each slot, when it was last written.
    stamps: Vec<Epoch>,
    /// For each half of each slot. Postgres would take a damaged page for true, and log it.
    checksums: Vec<u32>,
    census: BTreeMap<Epoch, u64>,
    /// Lowest first, which keeps the file short and long writes in one piece.
    free: BinaryHeap<Reverse<Slot>>,
    /// Free slots whose room the file system has got back, the lowest last.
    holes: Vec<Slot>,
}

impl Scratch {
    pub fn new(medium: Medium, allotment: Allotment) -> Self {
        let (stamps, checksums, census, free, holes, epoch) = Default::default();
        Self { medium, allotment, epoch, stamps, checksums, census, free, holes }
    }

    pub fn bounds(&self) -> Bounds {
        self.allotment.bounds()
    }

    /// Learns how much room other scratches now leave to this one.
    pub fn review_bounds(&mut self) {
        self.allotment.review();
    }

    /// Returns the room of the free slots to the file system.
    pub fn shrink(&mut self) -> Result<()> {
        // Done later, this would fill the holes again.
        while self.repay_some()? {}
        let mut free = Vec::from_iter(self.free.iter().map(|&Reverse(slot)| slot));
        free.sort_unstable();
        for run in free.chunk_by(|slot, next| slot.0 + 1 == next.0) {
            let punched = self.medium.punch(run[0].offset(), run.len() as u64 * PAGE_BYTES);
            punched.context("shrink its scratch")?;
        }
        self.free.clear();
        self.holes.extend(free);
        self.holes.sort_by_key(|&slot| Reverse(slot));
        self.allotment.resize(self.used_bytes())
    }

    pub fn free_bytes(&self) -> u64 {
        self.free.len() as u64 * PAGE_BYTES
    }

    pub fn epoch(&self) -> Epoch {
        self.epoch
    }

    /// Starts a new epoch, and returns the one that has ended.
    pub fn close_epoch(&mut self) -> Epoch {
        let closed = self.epoch;
        self.epoch = closed.next();
        closed
    }

    pub fn used_bytes(&self) -> u64 {
        (self.stamps.len() - self.free.len() - self.holes.len()) as u64 * PAGE_BYTES
    }

    /// The bytes last written in `epoch` or later, with those that are kept.
    pub fn bytes_since(&self, epoch: Epoch) -> u64 {
        self.census.range(epoch..).map(|(_, slots)| slots * PAGE_BYTES).sum()
    }

    pub fn allocate(&mut self, stamp: Epoch) -> Result<Slot> {
        let (needed, limit) = (self.used_bytes() + PAGE_BYTES, self.allotment.limit_max());
        if needed > limit {
            return Err(Error::unavailable(format_args!(
                "its scratch is full ({} MiB, of which {} MiB are temporary or unlogged data)",
                limit >> 20,
                self.bytes_since(Epoch::KEPT) >> 20,
            )));
        }
        if self.free.is_empty() {
            self.allotment.resize(needed)?;
        }
        let known = self.free.pop().map(|Reverse(slot)| slot).or_else(|| self.holes.pop());
        let slot = known.unwrap_or_else(|| {
            self.stamps.push(stamp);
            self.checksums.extend([0; 2]);
            Slot(self.stamps.len() as u32 - 1)
        });
        self.count(slot, stamp);
        Ok(slot)
    }

    pub fn stamp(&self, slot: Slot) -> Epoch {
        self.stamps[slot.0 as usize]
    }

    pub fn restamp(&mut self, slot: Slot, stamp: Epoch) {
        self.uncount(slot);
        self.count(slot, stamp);
    }

    pub fn release(&mut self, slot: Slot) {
        self.uncount(slot);
        self.free.push(Reverse(slot));
    }

    fn count(&mut self, slot: Slot, stamp: Epoch) {
        self.stamps[slot.0 as usize] = stamp;
        *self.census.entry(stamp).or_default() += 1;
    }

    fn uncount(&mut self, slot: Slot) {
        let stamp = self.stamp(slot);
        let slots = self.census.get_mut(&stamp).expect("a slot in use is counted");
        *slots -= 1;
        if *slots == 0 {
            self.census.remove(&stamp);
        }
    }

    /// Every extent must consist of whole halves.
    pub fn write(&mut self, extents: &Extents, buffer: &[u8]) -> Result<()> {
        extents.0.iter().try_for_each(|extent| {
            self.write_halves(extent.in_scratch, &buffer[extent.in_buffer..][..extent.length])
        })
    }

    /// Every extent must lie in halves that have been written.
    pub fn read(&mut self, extents: &Extents, buffer: &mut [u8]) -> Result<()> {
        for extent in &extents.0 {
            let bytes = &mut buffer[extent.in_buffer..][..extent.length];
            let lead = (extent.in_scratch % HALF_BYTES) as usize;
            let whole_length = (lead + bytes.len()).next_multiple_of(HALF);
            if whole_length == bytes.len() {
                self.read_halves(extent.in_scratch, bytes)?;
            } else {
                let mut whole = vec![0; whole_length];
                self.read_halves(extent.in_scratch - lead as u64, &mut whole)?;
                bytes.copy_from_slice(&whole[lead..][..extent.length]);
            }
        }
        Ok(())
    }

    /// Zeroes a half that has been written, from `offset` to its end.
    pub fn clear_from(&mut self, offset: u64) -> Result<()> {
        let (kept, mut half) = (offset % HALF_BYTES, [0; HALF]);
        self.read_halves(offset - kept, &mut half)?;
        half[kept as usize..].fill(0);
        self.write_halves(offset - kept, &half)
    }

    /// Gives a little of the host's memory back, for good. Says if it has more.
    pub fn repay_some(&mut self) -> Result<bool> {
        self.medium.repay_some(self.stamps.len() as u64 * PAGE_BYTES).context("write its scratch")
    }

    fn write_halves(&mut self, offset: u64, bytes: &[u8]) -> Result<()> {
        let sums = &mut self.checksums[(offset / HALF_BYTES) as usize..];
        sums.iter_mut().zip(bytes.chunks(HALF)).for_each(|(sum, half)| *sum = checksum(half));
        self.medium.write(offset, bytes).context("write its scratch")
    }

    fn read_halves(&mut self, offset: u64, bytes: &mut [u8]) -> Result<()> {
        self.medium.read(offset, bytes).context("read its scratch")?;
        let sums = &self.checksums[(offset / HALF_BYTES) as usize..];
        if bytes.chunks(HALF).zip(sums).any(|(half, &sum)| checksum(half) != sum) {
            return Err(Error::damaged("a page of its scratch fails its checksum"));
        }
        Ok(())
    }
}
