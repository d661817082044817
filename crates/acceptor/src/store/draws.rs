//! The random numbers in this process's marks, which tell two futures of one disk apart.
//!
//! A machine that is resumed with its memory numbers its records as the lost future did, but it
//! draws anew. Nothing here is stored: a disk says nothing of a mark whose draw it has forgotten.

use std::collections::VecDeque;
use std::hash::{BuildHasher, RandomState};
use std::time::Instant;

/// Each takes one byte.
const SEQUENCES_REMEMBERED: u64 = 4 << 20;
/// Stands for a sequence that no mark has shown, as in the middle of a batch. It is never drawn.
pub const NO_DRAW: u8 = 0;

/// Invariants: no other process on this copy of the disk has shown any of these sequences, and
/// the draw of one never changes.
#[derive(Default)]
pub struct Draws {
    /// The sequence after the last of `draws`.
    end: u64,
    draws: VecDeque<u8>,
}

impl Draws {
    /// The draw for a mark of the disk's present `sequence`.
    pub fn of_present(&mut self, sequence: u64) -> u8 {
        if let Some(draw) = self.get(sequence) {
            return draw;
        }
        let skipped = sequence.checked_sub(self.end).expect("the sequence only rises");
        if self.draws.is_empty() || skipped >= SEQUENCES_REMEMBERED {
            self.draws.clear();
        } else {
            let kept = (SEQUENCES_REMEMBERED - skipped - 1) as usize;
            self.draws.drain(..self.draws.len().saturating_sub(kept));
            self.draws.resize(self.draws.len() + skipped as usize, NO_DRAW);
        }
        let draw = 1 + (draw() % u64::from(u8::MAX)) as u8;
        self.draws.push_back(draw);
        self.end = sequence + 1;
        draw
    }

    /// Whether this process is known to have made no mark of `sequence` with `draw`.
    pub fn contradict(&self, sequence: u64, draw: u8) -> bool {
        self.get(sequence).is_some_and(|own| own != draw)
    }

    fn get(&self, sequence: u64) -> Option<u8> {
        let index = sequence.checked_sub(self.end - self.draws.len() as u64)?;
        self.draws.get(usize::try_from(index).ok()?).copied()
    }
}

/// A number that differs between two futures of one snapshot. Every generator's state is in the
/// snapshot, the kernel's too, but the nanosecond at which a thread gets here is not.
pub fn draw() -> u64 {
    RandomState::new().hash_one(Instant::now())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn memory_is_bounded_and_what_is_forgotten_contradicts_nothing() {
        let (mut draws, mut sequence, mut shown) = (Draws::default(), 7, Vec::new());
        let all = SEQUENCES_REMEMBERED;
        for step in [0, 0, 1, 3, all / 2, all / 2, 1, all - 1, all, 2, all + 1, 1, 1 << 40, 1] {
            sequence += step;
            shown.push((sequence, draws.of_present(sequence)));
            assert!(draws.draws.len() as u64 <= all);
            assert!(shown.iter().all(|&(sequence, draw)| !draws.contradict(sequence, draw)));
            assert!(draws.contradict(sequence, NO_DRAW));
            assert!(!draws.contradict(6, 1) && !draws.contradict(sequence + 1, 1));
        }
        assert!(shown[..12].iter().all(|&(sequence, _)| draws.get(sequence).is_none()));
    }
}
