//! The messages on the WAL socket.
//!
//! Postgres's `pwrite` to a segment is a [`Header`] and its bytes, and has no reply. Its
//! `fdatasync` is [`Header::FLUSH`], which is answered in [`Flushes`] once a quorum of acceptors
//! has every record that needs it. If that fails there is no answer, and the compute is ended.

use std::sync::atomic::Ordering::{AcqRel, Acquire, Release};
use std::sync::atomic::{AtomicU32, AtomicU64};

use rustix::thread::futex;

/// A longer write is sent in parts. Other tenants' commits wait at an acceptor for one part.
pub const WRITE_BYTES_MAX: usize = 256 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Header {
    pub lsn: u64,
    pub length: u32,
}

impl Header {
    pub const BYTES: usize = 12;
    pub const FLUSH: Self = Self { lsn: 0, length: 0 };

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

/// The host's answers to flushes, in shared memory. On the socket they would cost two more wake-ups
/// a commit, since reading a Unix socket wakes a peer that is blocked reading it too.
///
/// Invariant: at most one flush is unanswered, as Postgres holds its `WALWriteLock` around each.
#[derive(Default)]
#[repr(C)]
pub struct Flushes {
    asked: AtomicU32,
    answered: AtomicU32,
    /// The end of the last whole record, as of the last answer.
    end: AtomicU64,
}

impl Flushes {
    /// For the library: calls `ask`, and waits for the host's answer.
    pub fn wait(&self, ask: impl FnOnce()) -> u64 {
        let earlier = self.asked.fetch_add(1, AcqRel);
        assert_eq!(self.answered.load(Acquire), earlier, "two processes flush the WAL at once");
        ask();
        while self.answered.load(Acquire) == earlier {
            let _ = futex::wait(&self.answered, futex::Flags::empty(), earlier, None);
        }
        self.end.load(Acquire)
    }

    /// For the host. It never blocks.
    pub fn answer(&self, end: u64) {
        self.end.store(end, Release);
        self.answered.fetch_add(1, AcqRel);
        let _ = futex::wake(&self.answered, futex::Flags::empty(), 1);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_flush_returns_only_with_its_own_answer() {
        let (flushes, (ask, asked)) = (&Flushes::default(), std::sync::mpsc::channel());
        std::thread::scope(|scope| {
            scope.spawn(move || asked.iter().for_each(|end| flushes.answer(end)));
            (1..1000).for_each(|end| assert_eq!(flushes.wait(|| ask.send(end).unwrap()), end));
            drop(ask);
        });
    }
}
