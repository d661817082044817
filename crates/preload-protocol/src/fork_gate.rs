//! Keeps every byte of Postgres's from its clients until their fork is confirmed.

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use rustix::thread::futex::{self, Flags, Timespec};

const OPEN: u32 = 0;
const CLOSED: u32 = 1;

/// The host closes it before a compute's first session, if an old copy of the catalog could still
/// undo the compute's branch. It then opens once, and for good.
#[derive(Default)]
#[repr(C)]
pub struct ForkGate(AtomicU32);

impl ForkGate {
    pub fn close(&self) {
        self.0.store(CLOSED, SeqCst);
    }

    pub fn open(&self) {
        self.0.store(OPEN, SeqCst);
        let _ = futex::wake(&self.0, Flags::empty(), i32::MAX.cast_unsigned());
    }

    /// Returns whether it is open, after waiting for that for at most `patience`.
    pub fn wait(&self, patience: Duration) -> bool {
        let is_open = || self.0.load(SeqCst) == OPEN;
        if !is_open() {
            let patience = Timespec::try_from(patience).ok();
            let _ = futex::wait(&self.0, Flags::empty(), CLOSED, patience.as_ref());
        }
        is_open()
    }
}
