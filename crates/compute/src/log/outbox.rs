//! The runs that Postgres has written and the writer has yet to be given.
//!
//! Sending a long run to three acceptors takes longer than Postgres took to make it, so another
//! thread does that. A short run is sent by its own thread, as waking one would take longer.

use std::collections::VecDeque;

use parking_lot::{Condvar, Mutex};
use silt_postgres::wal::Run;

const QUEUED_BYTES_MAX: usize = 4 << 20;

/// Invariant: while any run is queued, exactly one thread has the duty to drain the queue.
#[derive(Default)]
pub struct Outbox {
    queue: Mutex<Queue>,
    shortened: Condvar,
}

#[derive(Default)]
struct Queue {
    runs: VecDeque<Run>,
    bytes: usize,
    is_being_drained: bool,
}

impl Outbox {
    /// Blocks while the queue is full. If it returns true, the caller must see to [`Self::drain`].
    #[must_use]
    pub fn push(&self, run: Run) -> bool {
        let mut queue = self.queue.lock();
        self.shortened.wait_while(&mut queue, |queue| queue.bytes >= QUEUED_BYTES_MAX);
        queue.bytes += run.bytes.len();
        queue.runs.push_back(run);
        !std::mem::replace(&mut queue.is_being_drained, true)
    }

    /// Gives `send` each run in order, those that are pushed meanwhile too.
    pub fn drain(&self, mut send: impl FnMut(Run)) {
        while let Some(run) = self.next() {
            self.shortened.notify_all();
            send(run);
        }
    }

    fn next(&self) -> Option<Run> {
        let mut queue = self.queue.lock();
        let run = queue.runs.pop_front();
        queue.bytes -= run.as_ref().map_or(0, |run| run.bytes.len());
        queue.is_being_drained = run.is_some();
        run
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use silt_base::Lsn;

    use super::*;

    #[test]
    fn runs_leave_in_order_whichever_thread_drains_them() {
        let (outbox, sent) = (Outbox::default(), Mutex::new(Vec::new()));
        let drain = || outbox.drain(|run| sent.lock().push(run.bytes.len()));
        let lengths = || (0..2000).map(|index| index * 7919 % QUEUED_BYTES_MAX / 2);
        let zeros = Bytes::from(vec![0; QUEUED_BYTES_MAX]);
        std::thread::scope(|scope| {
            for length in lengths() {
                let bytes = zeros.slice(..length);
                match outbox.push(Run { start: Lsn::ZERO, bytes, must_wait: false }) {
                    true if length % 3 == 0 => drain(),
                    true => drop(scope.spawn(drain)),
                    false => {}
                }
            }
        });
        assert!(sent.into_inner().into_iter().eq(lengths()));
    }
}
