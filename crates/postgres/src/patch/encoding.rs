//! A patch as bytes. Nothing is lost here.
//!
//! It is a list of operations: first stretches of bytes, then the bits to invert in each [`Series`].
//! An operation begins with a variable-length integer, which holds its kind and its first operand.
//! One statement's work on a page, the usual case in a bulk load or a migration, so takes one to
//! three bytes. Values that follow no rule take at most 33 bits for a command id, 5 for a tuple's
//! hints and 2 for a dead mark.

use silt_base::{Error, Result};

use super::PATCH_BYTES_MAX;
use super::series::Series;
use crate::page::{PAGE_BYTES, Page};

/// A value, for all fields of the series that have none yet.
const REST: u64 = 0;
/// A value, and the number of fields that have it.
const SAME: u64 = 1;
/// A value, and the number of fields over which it rises by [`NEXT_COMMAND`] each.
const RISING: u64 = 2;
/// A value, a number of fields, the least step from one value to the next, and a width. Then, for
/// each later field, that many bits: by how much its step exceeds the least. Steps wrap around.
const STEPPING: u64 = 3;
/// Each series of a page has its own kind for each of the forms above.
const FORMS: u64 = 4;
/// An offset in the page, a length, and that many bytes.
const BYTES: u64 = FORMS * Series::PER_PAGE as u64;
const KINDS: u64 = BYTES + 1;

const VALUE_BITS: u32 = u32::BITS + 1;
const VALUE_MASK: u64 = (1 << VALUE_BITS) - 1;
/// Added to each step, so that a short one backwards is near a short one forwards.
const STEP_BIAS: u64 = 1 << (VALUE_BITS - 1);

/// The lowest bit of a command id is a flag.
const NEXT_COMMAND: u64 = 2;
/// Equal bytes between two differences are copied if that is shorter than a new operation.
const GAP_BYTES_MAX: usize = 3;

/// The patch that turns `stored` into exactly `wanted`, unless it would be too long.
pub fn encode(wanted: &Page, stored: &Page) -> Option<Vec<u8>> {
    if wanted == stored {
        return Some(Vec::new());
    }
    let is_good = |patch: &Vec<u8>| {
        let mut page = stored.clone();
        patch.len() <= PATCH_BYTES_MAX && apply(&mut page, patch).is_ok() && page == *wanted
    };
    // Packing fails on a page whose fields overlap, and may be the longer way between unrelated ones.
    [Series::of(wanted), &[]].into_iter().map(|it| encode_with(it, wanted, stored)).find(is_good)
}

fn encode_with(packed: &[Series], wanted: &Page, stored: &Page) -> Vec<u8> {
    let (mut rest, mut operations) = (wanted.clone(), Vec::new());
    for (series, first_kind) in packed.iter().zip((0..).step_by(FORMS as usize)) {
        let flips = Vec::from_iter(series.places(wanted).into_iter().map(|place| {
            let bits = series.get(wanted, place) ^ series.get(stored, place);
            series.flip(&mut rest, place, bits);
            bits
        }));
        if flips.iter().any(|&bits| bits != 0) {
            let (mut runs, mut steps) = (Encoder::default(), Encoder::default());
            runs.runs(first_kind, &flips);
            steps.steps(first_kind, &flips);
            operations.extend(std::cmp::min_by_key(runs.0, steps.0, Vec::len));
        }
    }
    let mut stretches = Encoder::default();
    stretches.bytes(&rest, stored);
    [stretches.0, operations].concat()
}

#[derive(Default)]
struct Encoder(Vec<u8>);

impl Encoder {
    /// There must be a value.
    fn steps(&mut self, first_kind: u64, values: &[u64]) {
        let step = |pair: &[u64]| (pair[1] + STEP_BIAS).wrapping_sub(pair[0]) & VALUE_MASK;
        let steps = Vec::from_iter(values.windows(2).map(step));
        let least = steps.iter().copied().min().unwrap_or(0);
        let width = u64::BITS - steps.iter().fold(0, |all, it| all | (it - least)).leading_zeros();
        self.operation(first_kind + STEPPING, values[0]);
        [values.len() as u64, least, width.into()].into_iter().for_each(|it| self.number(it));
        let mut bytes = vec![0; (steps.len() * width as usize).div_ceil(8)];
        let bits = steps.iter().flat_map(|it| (0..width).map(move |bit| (it - least) >> bit & 1));
        bits.enumerate().for_each(|(at, bit)| bytes[at / 8] |= (bit as u8) << (at % 8));
        self.0.extend(bytes);
    }

    fn runs(&mut self, first_kind: u64, mut values: &[u64]) {
        while let Some(&first) = values.first() {
            let run = |step: u64| {
                let fits = |(value, index): &(&u64, u64)| **value == first + step * index;
                values.iter().zip(0..).take_while(fits).count()
            };
            let (same, rising) = (run(0), run(NEXT_COMMAND));
            if same == values.len() {
                if first != 0 {
                    self.operation(first_kind + REST, first);
                }
                return;
            }
            self.operation(first_kind + if rising > same { RISING } else { SAME }, first);
            self.number(same.max(rising) as u64);
            values = &values[same.max(rising)..];
        }
    }

    /// Records the bytes of `wanted` that differ from those of `stored`.
    fn bytes(&mut self, wanted: &Page, stored: &Page) {
        if wanted == stored {
            return;
        }
        let (wanted, stored) = (wanted.bytes(), stored.bytes());
        let mut differing = (0..PAGE_BYTES).filter(|&at| wanted[at] != stored[at]).peekable();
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

    fn operation(&mut self, kind: u64, operand: u64) {
        self.number(operand * KINDS + kind);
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
    // The series that is under way, by its number and itself, and the places that it has left.
    let (mut current, mut places) = (None, Vec::new().into_iter());
    while !patch.is_empty() {
        let operation = take_number(&mut patch)?;
        let (kind, operand) = (operation % KINDS, operation / KINDS);
        if kind == BYTES {
            let length = take_number(&mut patch)? as usize;
            page.write(operand as usize, patch.split_off(..length).ok_or_else(malformed)?)?;
            continue;
        }
        let (number, form) = ((kind / FORMS) as usize, kind % FORMS);
        let series = match current {
            Some((begun, series)) if begun == number => series,
            Some((begun, _)) if begun > number => return Err(malformed()),
            _ => {
                let series = *Series::of(page).get(number).ok_or_else(malformed)?;
                (current, places) = (Some((number, series)), series.places(page).into_iter());
                series
            }
        };
        let count = if form == REST { places.len() as u64 } else { take_number(&mut patch)? };
        let flips = match form {
            _ if count > places.len() as u64 => return Err(malformed()),
            RISING => (0..count).map(|it| operand + NEXT_COMMAND * it).collect(),
            STEPPING => take_steps(&mut patch, operand, count)?,
            _ => vec![operand; count as usize],
        };
        for (bits, place) in flips.into_iter().zip(&mut places) {
            series.flip(page, place, bits);
        }
    }
    Ok(())
}

/// The rest of a [`STEPPING`], as the values that it stands for.
fn take_steps(patch: &mut &[u8], first: u64, count: u64) -> Result<Vec<u64>> {
    let (least, width) = (take_number(patch)?, take_number(patch)?);
    let steps = count.checked_sub(1).filter(|_| width <= VALUE_BITS.into());
    let steps = steps.ok_or_else(malformed)?;
    let bits = patch.split_off(..(steps * width).div_ceil(8) as usize).ok_or_else(malformed)?;
    let bit = |at: u64| u64::from(bits[at as usize / 8] >> (at % 8) & 1);
    let (mut values, mut value) = (vec![first], first);
    for step in 0..steps {
        let excess: u64 = (0..width).map(|place| bit(step * width + place) << place).sum();
        value = (value + excess + STEP_BIAS).wrapping_add(least) & VALUE_MASK;
        values.push(value);
    }
    Ok(values)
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
