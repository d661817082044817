//! The end of one Postgres's log, in memory.

use std::collections::VecDeque;
use std::time::SystemTime;

use parking_lot::Mutex;
use silt_base::ComputeId;
use silt_wire::protocol::compute::{ServerLog, ServerLogLine};

const BYTES_MAX: usize = 256 << 10;

#[derive(Default)]
pub struct LogTail(Mutex<State>);

/// Invariant: `bytes` is the sum of the lines' sizes, and at most [`BYTES_MAX`].
#[derive(Default)]
struct State {
    lines: VecDeque<ServerLogLine>,
    bytes: usize,
    dropped: u64,
    is_eventful: bool,
}

/// The room that a line takes.
pub fn size(text: &str) -> usize {
    size_of::<ServerLogLine>() + text.len()
}

fn micros(time: SystemTime) -> u64 {
    time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_micros() as u64
}

impl LogTail {
    /// The oldest lines make room.
    pub fn push(&self, pid: Option<u32>, text: &str, is_tenants: bool) {
        let line =
            ServerLogLine { time: micros(SystemTime::now()), pid, is_tenants, text: text.into() };
        let mut state = self.0.lock();
        state.bytes += size(text);
        state.lines.push_back(line);
        while state.bytes > BYTES_MAX {
            let oldest = state.lines.pop_front().expect("only lines have a size");
            state.bytes -= size(&oldest.text);
            state.dropped += 1;
        }
    }

    /// Says that it holds more than every start and stop prints.
    pub fn mark_eventful(&self) {
        self.0.lock().is_eventful = true;
    }

    /// How many lines there have been, or zero while it is not eventful.
    pub fn lines_worth_saving(&self) -> u64 {
        let state = self.0.lock();
        if state.is_eventful { state.dropped + state.lines.len() as u64 } else { 0 }
    }

    pub fn copy(&self, compute: ComputeId, started_at: SystemTime) -> ServerLog {
        let state = self.0.lock();
        let lines = state.lines.iter().cloned().collect();
        ServerLog { compute, started_at: micros(started_at), dropped: state.dropped, lines }
    }
}
