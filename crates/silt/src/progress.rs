//! Tells a person, on standard error, how far a long command has come.

use std::io::IsTerminal;
use std::time::{Duration, Instant};

/// A terminal has its line rewritten. A log gets a new one now and then.
const TERMINAL_INTERVAL: Duration = Duration::from_millis(100);
const LOG_INTERVAL: Duration = Duration::from_secs(5);

/// One stage of a command, counted in bytes.
pub struct Progress {
    stage: &'static str,
    is_terminal: bool,
    shown_at: Option<Instant>,
    is_finished: bool,
}

impl Progress {
    pub fn new(stage: &'static str) -> Self {
        Self {
            stage,
            is_terminal: std::io::stderr().is_terminal(),
            shown_at: None,
            is_finished: false,
        }
    }

    pub fn report(&mut self, done: u64, total: u64) {
        let interval = if self.is_terminal { TERMINAL_INTERVAL } else { LOG_INTERVAL };
        let is_due = self.shown_at.is_none_or(|shown| shown.elapsed() >= interval);
        if self.is_finished || !is_due && done < total {
            return;
        }
        (self.shown_at, self.is_finished) = (Some(Instant::now()), done >= total);
        let percent = (done * 100).checked_div(total).unwrap_or(100);
        let end = if self.is_terminal && !self.is_finished { '\r' } else { '\n' };
        eprint!("{}: {} of {} MiB ({percent}%){end}", self.stage, done >> 20, total >> 20);
    }
}
