//! The messages on the WAL socket, and how a flush learns that they are saved.
//!
//! Postgres's `pwrite` to a segment is a [`Header`] and its bytes, and has no reply. Both sides count
//! the writes. Its `fdatasync` sends nothing, and waits until [`SavedWrites`] has reached a count.
//! If saving fails that never happens, and the compute is ended.

use std::num::NonZeroU32;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::time::Duration;

use rustix::thread::futex::{self, Flags, Timespec};
use rustix::time::{ClockId, clock_gettime};

/// A longer write is sent in parts. Other tenants' commits wait at an acceptor for one part.
pub const WRITE_BYTES_MAX: usize = 256 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Header {
    pub lsn: u64,
    pub length: u32,
}

impl Header {
    pub const BYTES: usize = 12;

    pub fn encode(self) -> [u8; Self::BYTES] {
        let mut bytes = [0; Self::BYTES];
        bytes[..8].copy_from_slice(&self.lsn.to_le_bytes());
        bytes[8..].copy_from_slice(&self.length.to_le_bytes());
        bytes
    }

    pub fn decode([lsn @ .., a, b, c, d]: [u8; Self::BYTES]) -> Self {
        Self { lsn: u64::from_le_bytes(lsn), length: u32::from_le_bytes([a, b, c, d]) }
    }
}

/// Only for the library, and there for the process that holds `WALWriteLock`.
#[repr(C)]
pub struct SentWrites {
    pub count: AtomicU64,
    /// Where the last write ends, which is at the end of a page.
    pub last_end: AtomicU64,
    /// The furthest LSN that a flush has been begun for. Nothing before it will change.
    pub flushing_lsn: AtomicU64,
    /// This many writes hold all before `flushing_lsn`.
    pub flushing_count: AtomicU64,
    /// Where each process notes how far it has written, or zero until that is known.
    pub written_lsn_address: AtomicU64,
}

/// How fast Postgres may write WAL, while page servers are behind.
#[repr(C)]
#[derive(Default)]
pub struct WalRate {
    /// From the host: for all processes together, or zero for no limit.
    pub bytes_per_second: AtomicU64,
    /// Only for the library: until when, as `monotonic_nanos`, processes have used up that rate.
    pub paid_until: AtomicU64,
    /// From the library: how many pauses it has asked for since the host last took this.
    pub pauses: AtomicU64,
}

/// From the host: the writes of which a quorum has every record that needs it.
#[repr(C)]
#[derive(Default)]
pub struct SavedWrites {
    count: AtomicU64,
    end: AtomicU64,
    /// The futex, which cannot be as wide as `count`.
    advances: AtomicU32,
}

impl SavedWrites {
    /// The end of their last whole record.
    pub fn end(&self) -> u64 {
        self.end.load(SeqCst)
    }

    /// Returns true once `count` writes are saved, or false after `patience`.
    pub fn wait(&self, count: u64, patience: Duration) -> bool {
        let now = clock_gettime(ClockId::Monotonic);
        let deadline = Timespec::try_from(patience).ok().and_then(|it| now.checked_add(it));
        loop {
            let seen = self.advances.load(SeqCst);
            if self.count.load(SeqCst) >= count {
                return true;
            }
            let (deadline, bit) = (deadline.as_ref(), futex_bit(count));
            let slept = futex::wait_bitset(&self.advances, Flags::empty(), seen, deadline, bit);
            if slept == Err(rustix::io::Errno::TIMEDOUT) {
                return false;
            }
        }
    }

    /// For the host, in order. One system call wakes the flushes that this ends.
    pub fn advance(&self, count: u64, end: u64) {
        self.end.store(end, SeqCst);
        let before = self.count.swap(count, SeqCst);
        self.advances.fetch_add(1, SeqCst);
        let news = (before..count).take(u32::BITS as usize);
        if let Some(bits) = news.map(|it| futex_bit(it + 1)).reduce(|all, bit| all | bit) {
            let everyone = i32::MAX.cast_unsigned();
            let _ = futex::wake_bitset(&self.advances, Flags::empty(), everyone, bits);
        }
    }
}

/// Lets a flush sleep through the news of earlier writes.
fn futex_bit(count: u64) -> NonZeroU32 {
    NonZeroU32::new(1 << (count % u64::from(u32::BITS))).expect("the bit is within the word")
}
