//! Postgres's writes and flushes of its WAL, which go to the host instead of a file.
//!
//! A write is only sent. A flush returns once a quorum of acceptors has the writes before it, so
//! Postgres never counts WAL as flushed too early, whoever asks and why.
//!
//! Postgres calls both under its `WALWriteLock`, which keeps the socket in order. A flush gives that
//! lock up while it waits, so that the next commits can leave. See `journal/overlapping-commits.md`.

use std::os::fd::{AsFd, OwnedFd};
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use silt_preload_protocol::wal::{Header, SavedWrites, SentWrites, WRITE_BYTES_MAX};
use silt_preload_protocol::{ControlBlock, PAGE_BYTES};

use crate::link::{exit, is_readable, send_all};
use crate::path::WAL_SEGMENT_BYTES;
use crate::postgres::wal_write::WalWrite;

/// A flush that waits looks this often whether the host has gone.
const HOST_CHECK_INTERVAL: Duration = Duration::from_millis(250);

pub struct Wal {
    socket: OwnedFd,
    sent: &'static SentWrites,
    saved: &'static SavedWrites,
}

impl Wal {
    pub fn new(socket: OwnedFd, control: &'static ControlBlock) -> Self {
        Self { socket, sent: &control.sent_writes, saved: &control.saved_writes }
    }

    pub fn write(&self, lsn: u64, bytes: &[u8]) {
        // Postgres begins at the last flush that has returned, and so repeats those under way.
        let repeated = self.sent.flushing_lsn.load(Relaxed).saturating_sub(lsn);
        let mut lsn = lsn + repeated;
        for part in bytes.get(repeated as usize..).unwrap_or_default().chunks(WRITE_BYTES_MAX) {
            let header = Header { lsn, length: part.len() as u32 }.encode();
            let parts = [&header[..], part].map(std::io::IoSlice::new);
            // Postgres ignores SIGPIPE. After any failure, `send_all` tries again or gives up.
            let sent = rustix::io::writev(&self.socket, &parts).unwrap_or(0);
            send_all(self.socket.as_fd(), header.get(sent..).unwrap_or_default());
            send_all(self.socket.as_fd(), &part[sent.saturating_sub(header.len())..]);
            lsn += part.len() as u64;
            self.sent.count.fetch_add(1, Relaxed);
            self.sent.last_end.store(lsn, Relaxed);
        }
    }

    /// Returns the end of the last whole record that is flushed.
    pub fn flush(&self) -> u64 {
        let end = self.sent.last_end.load(Relaxed);
        let last_page = end.saturating_sub(PAGE_BYTES as u64) + 1..=end;
        match WalWrite::current(&self.sent.written_lsn_address, last_page) {
            // At a segment's end Postgres flushes amid its loop over pages, which needs the lock.
            Some(write) if !write.lsn().is_multiple_of(WAL_SEGMENT_BYTES) => {
                self.overlap(write.lsn(), |wait| write.unlocked(wait))
            }
            _ => self.wait_for_all(),
        }
        self.saved.end()
    }

    /// Flushes up to `own`, and waits inside `unlocked`, which is [`WalWrite::unlocked`].
    fn overlap(&self, own: u64, unlocked: impl FnOnce(&dyn Fn()) -> u64) {
        if self.sent.flushing_lsn.fetch_max(own, Relaxed) < own {
            self.sent.flushing_count.store(self.sent.count.load(Relaxed), Relaxed);
        }
        if self.saved.end() >= own {
            return;
        }
        let count = self.sent.flushing_count.load(Relaxed);
        let written = unlocked(&|| self.wait_for(count));
        // Postgres will now call all that others have written meanwhile flushed. One that only
        // needed room in the WAL buffers has not waited for its write.
        if written > own.max(self.saved.end()) {
            self.wait_for_all();
        }
    }

    fn wait_for_all(&self) {
        self.wait_for(self.sent.count.load(Relaxed));
    }

    /// No cancel or termination ends this wait.
    fn wait_for(&self, count: u64) {
        while !self.saved.wait(count, HOST_CHECK_INTERVAL) {
            // The host sends nothing, and only ever closes the socket.
            if is_readable(self.socket.as_fd(), Duration::ZERO) {
                exit();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::net::UnixStream;
    use std::thread;

    use super::*;

    #[test]
    fn a_flush_also_waits_for_a_write_that_was_made_meanwhile_without_a_flush() {
        let control = &*Box::leak(Box::new(ControlBlock::create().unwrap().0));
        let (socket, _host) = UnixStream::pair().unwrap();
        let (wal, saved) = (Wal::new(socket.into(), control), &control.saved_writes);
        wal.write(0, &[1; 100]);
        wal.overlap(100, |wait| {
            wal.write(0, &[1; 200]);
            saved.advance(1, 100);
            wait();
            thread::spawn(|| {
                thread::sleep(Duration::from_millis(100));
                saved.advance(2, 200);
            });
            200
        });
        assert_eq!(saved.end(), 200);
    }
}
