//! What a forwarder's replies have waited for, and why some took the slow way.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::upstream::Session;

/// While no term port has ever answered, one new session tries them again after this long.
const SILENCE_LASTS: Duration = Duration::from_secs(10);

/// What a forwarder's sessions have waited for.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Statistics {
    /// How many sessions have begun.
    pub sessions: u64,
    /// The replies that the term ports confirmed. Most do not wait at all.
    pub term_ports: Waits,
    /// The replies that the compute's host had to confirm after they had come.
    pub fallbacks: Waits,
    /// If a session has left its rounds to the compute, which takes a second round trip: why.
    pub slow_because: Option<String>,
    /// Whether the term ports have confirmed no reply since then.
    pub is_still_slow: bool,
}

/// Some replies, and how long they were held together.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Waits {
    /// How many replies.
    pub count: u64,
    /// From their arrival to their release.
    pub micros: u64,
}

#[derive(Default)]
pub struct Counters {
    sessions: AtomicU64,
    pub term_ports: WaitCounter,
    pub fallbacks: WaitCounter,
    slow_because: Mutex<Option<String>>,
    is_still_slow: AtomicBool,
    has_heard_term_ports: AtomicBool,
    silent_since: Mutex<Option<Instant>>,
}

#[derive(Default)]
pub struct WaitCounter {
    count: AtomicU64,
    micros: AtomicU64,
}

impl WaitCounter {
    pub fn add(&self, waited: Duration) {
        self.count.fetch_add(1, Relaxed);
        self.micros.fetch_add(waited.as_micros() as u64, Relaxed);
    }

    fn read(&self) -> Waits {
        Waits { count: self.count.load(Relaxed), micros: self.micros.load(Relaxed) }
    }
}

impl Counters {
    pub fn read(&self) -> Statistics {
        Statistics {
            sessions: self.sessions.load(Relaxed),
            term_ports: self.term_ports.read(),
            fallbacks: self.fallbacks.read(),
            slow_because: self.slow_because.lock().clone(),
            is_still_slow: self.is_still_slow.load(Relaxed),
        }
    }

    pub fn note_session(&self, session: &Session, wanted_pass: bool) {
        self.sessions.fetch_add(1, Relaxed);
        if let (Err(why), true) = (session.pass(), wanted_pass) {
            self.note_slowness(why.to_string());
        }
    }

    pub fn note_slowness(&self, why: String) {
        *self.slow_because.lock() = Some(why);
        self.is_still_slow.store(true, Relaxed);
    }

    pub fn note_term_ports_heard(&self) {
        self.has_heard_term_ports.store(true, Relaxed);
        self.is_still_slow.store(false, Relaxed);
    }

    pub fn note_term_ports_silent(&self) {
        *self.silent_since.lock() = Some(Instant::now());
    }

    /// Behind a firewall each new session would wait for the term ports once. But a session that
    /// begins without a pass is slow at first, so a silence after any answer is taken for a passing one.
    pub fn may_reach_term_ports(&self) -> bool {
        self.has_heard_term_ports.load(Relaxed)
            || self.silent_since.lock().is_none_or(|since| since.elapsed() > SILENCE_LASTS)
    }
}
