//! The thread that takes one Postgres's WAL from its socket to the acceptors.
//!
//! It blocks while too much is unsaved, and Postgres's writes then block on the full socket. A
//! failure ends the compute, and Postgres never hears of it: it would go on to recover, and could
//! bring back a commit that was refused.

use std::io::{BufReader, Read};
use std::os::unix::net::UnixStream;
use std::sync::Arc;
use std::sync::atomic::Ordering::Release;
use std::time::{Duration, Instant};

use rustix::net::SendFlags;
use silt_base::scheduling::Slice;
use silt_base::waits::{self, On};
use silt_base::{Context, Error, Lsn, Result};
use silt_preload_protocol::monotonic_nanos;
use silt_preload_protocol::wal::{Header, WRITE_BYTES_MAX};
use tokio::runtime::Handle;

use super::Wal;
use super::large_records::{LARGE_RECORD_BYTES, Turns};
use crate::metrics::METRICS;

const BUFFER_BYTES: usize = 128 << 10;

struct Receiver {
    wal: Arc<Wal>,
    socket: Arc<UnixStream>,
    turns: Turns,
    runtime: Handle,
    /// Consecutive writes that have arrived together. Acceptors get them as one.
    pending: Vec<u8>,
    pending_start: Lsn,
    /// Since the last flush, the last run with a record that is not known to be safe to lose.
    awaited: Option<Awaited>,
}

#[derive(Clone, Copy)]
struct Awaited {
    end: Lsn,
    sent_at: u64,
}

/// Serves `socket` on a thread of its own, until Postgres has gone.
pub fn receive(wal: Arc<Wal>, socket: UnixStream, turns: Turns, slice: Slice) -> Result<()> {
    let mut receiver = Receiver {
        wal,
        socket: Arc::new(socket),
        turns,
        runtime: Handle::current(),
        pending: Vec::new(),
        pending_start: Lsn::ZERO,
        awaited: None,
    };
    let run = move || {
        slice.give_to(None);
        let runtime = receiver.runtime.clone();
        let _inside = runtime.enter();
        let ended = waits::blocking_operation("postgres_wal", || receiver.run());
        let _ = receiver.wal.end_on_failure(ended);
    };
    std::thread::Builder::new().name("wal".into()).spawn(run).map(drop).context("start a thread")
}

impl Receiver {
    fn run(&mut self) -> Result<()> {
        let socket = self.socket.clone();
        let (mut reader, mut header) = (BufReader::with_capacity(BUFFER_BYTES, &*socket), [0; _]);
        // If Postgres has gone, its output says better why.
        while reader.read_exact(&mut header).is_ok() {
            let header = Header::decode(header);
            if header == Header::FLUSH {
                self.append_pending()?;
                self.flush()?;
                continue;
            }
            let (lsn, length) = (Lsn(header.lsn), header.length as usize);
            if length > WRITE_BYTES_MAX || header.lsn > Lsn::MAX.0 / 2 {
                return Err(Error::invalid("Postgres's library sent a malformed write of WAL"));
            }
            let continues = lsn == self.pending_start + self.pending.len() as u64;
            if !continues || self.pending.len() + length > WRITE_BYTES_MAX {
                self.append_pending()?;
                self.pending_start = lsn;
            }
            self.pending.reserve(length);
            if (&mut reader).take(length as u64).read_to_end(&mut self.pending).ok() != Some(length)
            {
                break;
            }
            if reader.buffer().is_empty() {
                self.append_pending()?;
            }
        }
        Ok(())
    }

    /// Checks the records that the pending bytes complete, and sends them to the acceptors.
    fn append_pending(&mut self) -> Result<()> {
        if self.pending.is_empty() {
            return Ok(());
        }
        self.wal.termination.check()?;
        let writer = self.wal.writable()?;
        let run = self.wal.take_in(self.pending_start, &self.pending);
        let run = run.context("WAL was refused")?;
        self.pending_start += self.pending.len() as u64;
        self.pending.clear();
        if let Some(run) = run {
            let sent_at = monotonic_nanos();
            let wait = || self.runtime.block_on(self.wal.termination.guard(self.turns.take()));
            let turn = (run.bytes.len() > LARGE_RECORD_BYTES).then(wait).transpose()?;
            let (end, bytes) = (run.end(), run.bytes.len() as u64);
            if writer.append(run.bytes)? != end {
                return Err(Error::internal("Postgres and its writer disagree on the WAL's end"));
            }
            self.wal.appended.store(end.0, Release);
            self.awaited = run.must_wait.then_some(Awaited { end, sent_at }).or(self.awaited);
            METRICS.log_bytes.inc_by(bytes);
            if let Some(turn) = turn {
                writer.when_saved(end, move |_| drop(turn));
            }
            if let Some(delay) = self.wal.throttle.delay(bytes, Instant::now()) {
                METRICS.slowed_writes.inc();
                std::thread::sleep(delay);
            }
        }
        Ok(())
    }

    /// Has the reply sent by whichever thread learns that a quorum has the awaited records.
    fn flush(&mut self) -> Result<()> {
        waits::add(On::Host);
        let (wal, socket, end) = (self.wal.clone(), self.socket.clone(), self.wal.end());
        let reply = move || {
            let flags = SendFlags::DONTWAIT | SendFlags::NOSIGNAL;
            let _ = rustix::net::send(&*socket, &end.0.to_le_bytes(), flags);
        };
        let Some(Awaited { end, sent_at }) = self.awaited.take() else {
            return self.wal.termination.check().map(|()| reply());
        };
        waits::add(On::Quorum);
        self.wal.writable()?.when_saved(end, move |saved| {
            if wal.end_on_failure(saved).is_ok() {
                let waited = Duration::from_nanos(monotonic_nanos() - sent_at);
                wal.commits.add(waited);
                reply();
                METRICS.commit_seconds.observe(waited.as_secs_f64());
            }
        });
        Ok(())
    }
}
