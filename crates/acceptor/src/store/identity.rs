//! Which member this disk is, and how it recognizes that it is an old copy.

use std::collections::VecDeque;
use std::hash::Hasher;
use std::ops::RangeInclusive;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use silt_base::Member;
use silt_consensus::{Boot, DiskWatermark};
use siphasher::sip::SipHasher24;

use super::draws::draw;

/// A witness that has been away for more starts and long stops than this can no longer expose a rollback.
const BOOTS_REMEMBERED: usize = 256;
/// About a second of the clock. A longer stretch passes for several, which does no harm.
const STRETCH_MAX: u64 = 1 << 30;
/// The random part of a jump that cannot follow the clock is below this, about a minute.
const RANDOM_JUMP_MAX: u64 = 64 * STRETCH_MAX;

/// Whether two sequences are too close for a long stop to lie between them. A *stretch* is what
/// a disk numbers from one jump to the next.
pub fn is_same_stretch(one: u64, other: u64) -> bool {
    one.abs_diff(other) < STRETCH_MAX
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Identity {
    member: Member,
    /// Rises with every record that a reply waits for, and jumps to the clock at every start
    /// and after every long stop.
    sequence: u64,
    /// One for each start or long stop, the oldest first.
    boots: VecDeque<Jump>,
}

/// The sequences between these two were never used on this copy of the disk.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Jump {
    from: u64,
    to: u64,
}

impl Identity {
    pub(super) fn new(member: Member) -> Self {
        Self { member, sequence: 0, boots: VecDeque::new() }
    }

    pub(super) fn member(&self) -> Member {
        self.member
    }

    pub(super) fn first_sequence_at(&self, unix_time: Duration) -> u64 {
        self.jump_beyond(self.sequence, unix_time)
    }

    /// Begins another stretch even if the clock has been set back.
    pub(super) fn first_sequence_after_stop(&self, unix_time: Duration) -> u64 {
        self.jump_beyond(self.sequence + 2 * STRETCH_MAX, unix_time)
    }

    /// The date tells two futures of a disk apart. If it is too early for that, a draw must.
    fn jump_beyond(&self, least: u64, unix_time: Duration) -> u64 {
        match unix_time.as_nanos() as u64 {
            date if date > least => date,
            _ => self.sequence + 2 * STRETCH_MAX + draw() % RANDOM_JUMP_MAX,
        }
    }

    pub(super) fn note_boot(&mut self, first_sequence: u64) {
        if self.boots.len() == BOOTS_REMEMBERED {
            self.boots.pop_front();
        }
        self.boots.push_back(Jump { from: self.sequence, to: first_sequence });
        self.sequence = first_sequence;
    }

    pub(super) fn note_durable_record(&mut self) {
        self.sequence += 1;
    }

    pub(super) fn sequence(&self) -> u64 {
        self.sequence
    }

    /// Whether the disk holds `sequence`, whatever the clock has done.
    pub(super) fn holds(&self, sequence: u64) -> bool {
        sequence <= self.sequence && !self.has_lost(sequence)
    }

    /// The sequences since the last jump.
    pub(super) fn last_stretch(&self) -> RangeInclusive<u64> {
        self.boots.back().map_or(0, |jump| jump.to)..=self.sequence
    }

    pub(super) fn has_lost(&self, sequence: u64) -> bool {
        let mark = DiskWatermark { member: self.member, sequence, proof: 0 };
        let jump = self.boots.iter().rfind(|jump| jump.from < sequence);
        jump.is_some_and(|jump| {
            Boot::new(self.member, jump.from, jump.to).is_exposed_by(mark, self.sequence)
        })
    }
}

/// Signs marks, and is the same on every acceptor. Clients carry marks, and a forged one would make
/// a sound disk give up, or make a peer forget a true one.
#[derive(Clone, Copy)]
pub struct MarkKey(SipHasher24);

impl MarkKey {
    pub fn new(secret: [u8; 32]) -> Self {
        Self(SipHasher24::new_with_key(secret.first_chunk().expect("16 of its 32 bytes")))
    }

    /// The proof's last byte is the `draw`, and the others sign it too.
    pub(super) fn sign(self, member: Member, sequence: u64, draw: u8) -> DiskWatermark {
        const IN_NO_NAME: u8 = 0xff;
        let signature = self.hash(member, sequence, &[IN_NO_NAME, draw]);
        DiskWatermark { member, sequence, proof: signature << u8::BITS | u64::from(draw) }
    }

    /// Peers may still hold marks from earlier releases, which have no draw.
    pub(super) fn has_signed(self, mark: DiskWatermark) -> bool {
        mark == self.sign(mark.member, mark.sequence, draw_of(mark))
            || mark.proof == self.hash(mark.member, mark.sequence, &[])
    }

    fn hash(self, member: Member, sequence: u64, suffix: &[u8]) -> u64 {
        let mut hasher = self.0;
        hasher.write(&member.incarnation.0.to_le_bytes());
        hasher.write(&sequence.to_le_bytes());
        hasher.write(member.node.as_str().as_bytes());
        hasher.write(suffix);
        hasher.finish()
    }
}

pub(super) fn draw_of(mark: DiskWatermark) -> u8 {
    mark.proof as u8
}
