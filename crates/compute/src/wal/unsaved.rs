//! The writes of WAL that wait for a quorum, and the news for the library when they have one.

use std::collections::VecDeque;
use std::sync::Arc;

use parking_lot::Mutex;
use silt_base::Lsn;
use silt_preload_protocol::ControlBlock;

/// The library's first `count` writes, whose whole records reach to `end`.
#[derive(Clone, Copy)]
pub struct Writes {
    pub count: u64,
    pub end: Lsn,
}

pub struct UnsavedWrites {
    control: Arc<ControlBlock>,
    /// In order, each with the LSN that must be saved first. The writer limits what is unsaved.
    waiting: Mutex<VecDeque<(Lsn, Writes)>>,
}

impl UnsavedWrites {
    pub fn new(control: Arc<ControlBlock>, end: Lsn) -> Self {
        control.saved_writes.advance(0, end.0);
        Self { control, waiting: Mutex::default() }
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.lock().is_empty()
    }

    /// `must_wait` is about the records since the last call. Writes that need no quorum themselves
    /// still wait for earlier ones that do.
    pub fn push(&self, writes: Writes, must_wait: bool) {
        let mut waiting = self.waiting.lock();
        match waiting.back_mut() {
            _ if must_wait => waiting.push_back((writes.end, writes)),
            Some((_, last)) => *last = writes,
            None => self.control.saved_writes.advance(writes.count, writes.end.0),
        }
    }

    pub fn note_saved(&self, saved: Lsn) {
        let mut waiting = self.waiting.lock();
        let count = waiting.partition_point(|(awaited, _)| *awaited <= saved);
        if let Some((_, writes)) = waiting.drain(..count).next_back() {
            self.control.saved_writes.advance(writes.count, writes.end.0);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn a_write_that_needs_no_quorum_does_not_pass_a_commit() {
        let control = Arc::new(ControlBlock::create().unwrap().0);
        let unsaved = UnsavedWrites::new(control.clone(), Lsn(5));
        let told = || {
            let is_saved = |count: &u64| control.saved_writes.wait(*count, Duration::ZERO);
            ((1..).take_while(is_saved).count(), control.saved_writes.end())
        };
        assert_eq!(told(), (0, 5));
        for (count, must_wait) in [(1, false), (2, true), (3, false), (4, true), (5, true)] {
            unsaved.push(Writes { count, end: Lsn(count * 10) }, must_wait);
            assert_eq!(told(), (1, 10));
        }
        // Two threads' news may come in either order.
        for (saved, expected) in [(19, (1, 10)), (20, (3, 30)), (50, (5, 50)), (40, (5, 50))] {
            unsaved.note_saved(Lsn(saved));
            assert_eq!(told(), expected);
        }
        assert!(unsaved.is_empty());
    }
}
