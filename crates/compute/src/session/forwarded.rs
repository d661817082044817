//! The sessions of one compute whose clients are forwarders.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;
use silt_preload_protocol::ControlBlock;
use tokio::sync::Semaphore;

/// How many rounds forwarders can have a compute ask for at once.
const ROUNDS_MAX: usize = 8;

pub struct Forwarded {
    /// Only a forwarder that has had a session here knows it.
    pub secret: u128,
    pub rounds: Semaphore,
    control: Arc<ControlBlock>,
    /// The slots of the open sessions, by number. A backend in any other slot sends no `Hold`.
    slots: Mutex<HashMap<u64, usize>>,
}

impl Forwarded {
    pub fn new(control: Arc<ControlBlock>) -> Self {
        let rounds = Semaphore::new(ROUNDS_MAX);
        Self { secret: rand::random(), rounds, control, slots: Mutex::default() }
    }

    /// Returns a number for the session in `slot`, which takes no `Hold`s yet.
    pub(super) fn add(&self, slot: usize) -> u64 {
        let number = rand::random();
        self.slots.lock().insert(number, slot);
        number
    }

    /// Must come before the session's slot is given to another.
    pub(super) fn remove(&self, number: u64) {
        let mut slots = self.slots.lock();
        if let Some(slot) = slots.remove(&number) {
            self.control.sessions[slot].takes_holds.store(0, Relaxed);
        }
    }

    /// Does nothing if that session has ended.
    pub fn set_holds(&self, number: u64, takes_holds: bool) {
        let slots = self.slots.lock();
        if let Some(&slot) = slots.get(&number) {
            self.control.sessions[slot].takes_holds.store(takes_holds.into(), Relaxed);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_forwarder_cannot_mark_the_next_session_in_its_slot() {
        let control = Arc::new(ControlBlock::create().unwrap().0);
        let is_marked = || control.sessions[3].takes_holds.load(Relaxed) != 0;
        let forwarded = Forwarded::new(control.clone());
        let number = forwarded.add(3);
        assert!(!is_marked());
        forwarded.set_holds(number, true);
        assert!(is_marked());
        forwarded.remove(number);
        forwarded.set_holds(number, true);
        assert!(!is_marked());
    }
}
