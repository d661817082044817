//! Postgres's writes and flushes of its WAL, which go to the host instead of a file.
//!
//! A write is only sent. The flush that follows a commit waits for the host, and so for a quorum of
//! acceptors. Postgres holds its `WALWriteLock` around both, which keeps the socket in order.

use std::os::fd::{AsFd, OwnedFd};

use silt_preload_protocol::wal::{Flushes, Header, WRITE_BYTES_MAX};

use crate::link::send_all;

pub struct Wal(pub OwnedFd);

impl Wal {
    pub fn write(&self, mut lsn: u64, bytes: &[u8]) {
        for part in bytes.chunks(WRITE_BYTES_MAX) {
            let header = Header { lsn, length: part.len() as u32 }.encode();
            let parts = [&header[..], part].map(std::io::IoSlice::new);
            // Postgres ignores SIGPIPE. After any failure, `send_all` tries again or gives up.
            let sent = rustix::io::writev(&self.0, &parts).unwrap_or(0);
            send_all(self.0.as_fd(), header.get(sent..).unwrap_or_default());
            send_all(self.0.as_fd(), &part[sent.saturating_sub(header.len())..]);
            lsn += part.len() as u64;
        }
    }

    /// Returns the end of the last whole record that has been written.
    pub fn flush(&self, flushes: &Flushes) -> u64 {
        flushes.wait(|| send_all(self.0.as_fd(), &Header::FLUSH.encode()))
    }
}
