//! A patch as bytes.
//!
//! It is a list of operations. Each begins with a variable-length integer whose three lowest bits
//! are its kind, and whose other bits are its first operand. One statement's work on a page, the
//! usual case in a bulk load or a migration, so takes one to three bytes. Command ids that follow no
//! such rule take at most 33 bits each, which on a page of 226 one-column rows is still a patch.

use silt_base::{Error, Result};

use super::hints::{CommandId, heap_tuples, set_command_id};
use crate::page::{PAGE_BYTES, Page};

const KIND_BITS: u32 = 3;
/// A command id, for all tuples that have none yet.
const REST_OF_TUPLES: u64 = 0;
/// A command id, and the number of tuples that have it.
const SAME_COMMAND: u64 = 1;
/// A command id, and the number of tuples over which it rises by one each.
const RISING_COMMANDS: u64 = 2;
/// An offset in the page, a length, and that many bytes.
const BYTES: u64 = 3;
/// A command id, a number of tuples, the least step from one id to the next, and a width. Then, for
/// each later tuple, that many bits: by how much its step exceeds the least. Steps wrap around.
const STEPPING_COMMANDS: u64 = 4;

const COMMAND_BITS: u32 = u32::BITS + 1;
const COMMAND_MASK: CommandId = (1 << COMMAND_BITS) - 1;
/// Added to each step, so that a short one backwards is near a short one forwards.
const STEP_BIAS: u64 = 1 << (COMMAND_BITS - 1);

/// The lowest bit of a [`CommandId`] is a flag.
const NEXT_COMMAND: CommandId = 2;
/// Equal bytes between two differences are copied if that is shorter than a new operation.
const GAP_BYTES_MAX: usize = 3;

#[derive(Default)]
pub struct Encoder(Vec<u8>);

impl Encoder {
    /// Takes one entry for each tuple, with `None` where any command id will do.
    pub fn command_ids(&mut self, ids: &[Option<CommandId>]) {
        let (mut runs, mut steps) = (Self::default(), Self::default());
        runs.command_runs(ids);
        steps.command_steps(ids);
        self.0.extend(std::cmp::min_by_key(runs.0, steps.0, Vec::len));
    }

    fn command_steps(&mut self, ids: &[Option<CommandId>]) {
        let Some(&first) = ids.iter().flatten().next() else { return };
        let steps = Vec::from_iter(ids[1..].iter().scan(first, |last, id| {
            let before = std::mem::replace(last, id.unwrap_or(*last));
            Some((*last + STEP_BIAS).wrapping_sub(before) & COMMAND_MASK)
        }));
        let least = steps.iter().copied().min().unwrap_or(0);
        let width = u64::BITS - steps.iter().fold(0, |all, it| all | (it - least)).leading_zeros();
        self.operation(STEPPING_COMMANDS, first);
        [ids.len() as u64, least, width.into()].into_iter().for_each(|it| self.number(it));
        let mut bits = vec![0; (steps.len() * width as usize).div_ceil(8)];
        let values = steps.iter().flat_map(|it| (0..width).map(move |bit| (it - least) >> bit & 1));
        values.enumerate().for_each(|(at, bit)| bits[at / 8] |= (bit as u8) << (at % 8));
        self.0.extend(bits);
    }

    fn command_runs(&mut self, mut ids: &[Option<CommandId>]) {
        while let Some(&first) = ids.iter().flatten().next() {
            let run = |step: CommandId| {
                let fits = |(id, index): &(&Option<_>, u64)| {
                    id.is_none_or(|id| id == first + step * index)
                };
                ids.iter().zip(0..).take_while(fits).count()
            };
            let (same, rising) = (run(0), run(NEXT_COMMAND));
            if same == ids.len() {
                return self.operation(REST_OF_TUPLES, first);
            }
            self.operation(if rising > same { RISING_COMMANDS } else { SAME_COMMAND }, first);
            self.number(same.max(rising) as u64);
            ids = &ids[same.max(rising)..];
        }
    }

    /// Records the bytes of `wanted` that differ from those of `replayed`.
    pub fn bytes(&mut self, wanted: &Page, replayed: &Page) {
        if wanted == replayed {
            return;
        }
        let (wanted, replayed) = (wanted.bytes(), replayed.bytes());
        let mut differing = (0..PAGE_BYTES).filter(|&at| wanted[at] != replayed[at]).peekable();
        while let Some(start) = differing.next() {
            let mut end = start + 1;
            while let Some(next) = differing.next_if(|&next| next - end <= GAP_BYTES_MAX) {
                end = next + 1;
            }
            self.operation(BYTES, start as u64);
            self.number((end - start) as u64);
            self.0.extend(&wanted[start..end]);
        }
    }

    pub fn finish(self) -> Vec<u8> {
        self.0
    }

    fn operation(&mut self, kind: u64, operand: u64) {
        self.number(operand << KIND_BITS | kind);
    }

    fn number(&mut self, mut value: u64) {
        while value >= 0x80 {
            self.0.push(value as u8 | 0x80);
            value >>= 7;
        }
        self.0.push(value as u8);
    }
}

/// Applies a patch of [`super::diff`] to the page that it was made for. The patch has been in a
/// tenant's hands, so it may be anything.
pub fn apply(page: &mut Page, mut patch: &[u8]) -> Result<()> {
    let mut tuples = Vec::from_iter(heap_tuples(page)).into_iter();
    while !patch.is_empty() {
        let operation = take_number(&mut patch)?;
        let (kind, operand) = (operation & ((1 << KIND_BITS) - 1), operation >> KIND_BITS);
        let count = if kind == REST_OF_TUPLES { u64::MAX } else { take_number(&mut patch)? };
        let count_of_tuples = count.min(tuples.len() as u64);
        let ids = match kind {
            BYTES => {
                let bytes = patch.split_off(..count as usize).ok_or_else(malformed)?;
                page.write(operand as usize, bytes)?;
                continue;
            }
            REST_OF_TUPLES | SAME_COMMAND => vec![operand; count_of_tuples as usize],
            RISING_COMMANDS => (0..count_of_tuples).map(|it| operand + NEXT_COMMAND * it).collect(),
            STEPPING_COMMANDS if count == count_of_tuples => {
                take_steps(&mut patch, operand, count)?
            }
            _ => return Err(malformed()),
        };
        for (id, tuple) in ids.into_iter().zip(&mut tuples) {
            set_command_id(&mut page.bytes_mut()[tuple], id);
        }
    }
    Ok(())
}

/// The rest of a [`STEPPING_COMMANDS`], as the ids that it stands for.
fn take_steps(patch: &mut &[u8], first: CommandId, count: u64) -> Result<Vec<CommandId>> {
    let (least, width) = (take_number(patch)?, take_number(patch)?);
    let steps = count.checked_sub(1).filter(|_| width <= COMMAND_BITS.into());
    let steps = steps.ok_or_else(malformed)?;
    let bits = patch.split_off(..(steps * width).div_ceil(8) as usize).ok_or_else(malformed)?;
    let bit = |at: u64| u64::from(bits[at as usize / 8] >> (at % 8) & 1);
    let (mut ids, mut id) = (vec![first], first);
    for step in 0..steps {
        let excess: u64 = (0..width).map(|place| bit(step * width + place) << place).sum();
        id = (id + excess + STEP_BIAS).wrapping_add(least) & COMMAND_MASK;
        ids.push(id);
    }
    Ok(ids)
}

fn take_number(patch: &mut &[u8]) -> Result<u64> {
    let mut value = 0;
    for shift in (0..u64::BITS).step_by(7) {
        let byte = *patch.split_off_first().ok_or_else(malformed)?;
        value |= u64::from(byte & 0x7F) << shift;
        if byte < 0x80 {
            return Ok(value);
        }
    }
    Err(malformed())
}

fn malformed() -> Error {
    Error::invalid("a page's patch is malformed")
}
