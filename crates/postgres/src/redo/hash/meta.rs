//! A hash index's metapage.
//!
//! The file grows in *phases*, each of which sets aside blocks for a batch of buckets. The first
//! ten phases each double the buckets; later doublings take four phases.

use serde::{Deserialize, Serialize};
use silt_base::Result;

use super::layout;
use crate::page::{Array, Field, HEADER_BYTES, Page};
use crate::reader::Reader;
use crate::redo::delta::Delta;

const MAGIC: Field<u32> = Field::at(HEADER_BYTES);
const VERSION: Field<u32> = Field::at(HEADER_BYTES + 4);
pub const TUPLE_COUNT: Field<f64> = Field::at(HEADER_BYTES + 8);
const TUPLES_PER_BUCKET: Field<u16> = Field::at(HEADER_BYTES + 16);
const USABLE_BYTES: Field<u16> = Field::at(HEADER_BYTES + 18);
const BITMAP_BYTES: Field<u16> = Field::at(HEADER_BYTES + 20);
pub const BITMAP_BITS_LOG2: Field<u16> = Field::at(HEADER_BYTES + 22);
pub const LAST_BUCKET: Field<u32> = Field::at(HEADER_BYTES + 24);
pub const HIGH_MASK: Field<u32> = Field::at(HEADER_BYTES + 28);
pub const LOW_MASK: Field<u32> = Field::at(HEADER_BYTES + 32);
pub const PHASE: Field<u32> = Field::at(HEADER_BYTES + 36);
pub const FIRST_FREE: Field<u32> = Field::at(HEADER_BYTES + 40);
pub const BITMAP_COUNT: Field<u32> = Field::at(HEADER_BYTES + 44);
const HASH_FUNCTION: Field<u32> = Field::at(HEADER_BYTES + 48);
/// For each phase, the overflow and bitmap pages made up to its end.
pub const SPARE_PAGES: Array<u32> = Array::at(HEADER_BYTES + 52, 98);
pub const BITMAP_BLOCKS: Array<u32> = Array::at(HEADER_BYTES + 444, 1024);
const META_END: usize = HEADER_BYTES + 4544;

const HASH_MAGIC: u32 = 0x0644_0640;
const HASH_VERSION: u32 = 4;
const FIRST_BUCKETS_MAX: u32 = 1 << 30;
const WHOLE_DOUBLINGS: u32 = 10;
const PHASES_PER_DOUBLING: u32 = 4;

#[derive(Debug, Serialize, Deserialize)]
pub enum HashEdit {
    CountTuples(i64),
    CountSparePage,
    AddBitmap {
        block: u32,
    },
    /// The first bitmap follows the metapage and the first buckets.
    AddFirstBitmap,
}

impl HashEdit {
    pub fn apply(self, page: &mut Page) -> Result<()> {
        let increment = |count: u32| count.wrapping_add(1);
        match self {
            Self::CountTuples(change) => page.update(TUPLE_COUNT, |count| count + change as f64),
            Self::CountSparePage => page.update(SPARE_PAGES.element(page.get(PHASE))?, increment),
            Self::AddBitmap { block } => {
                page.set(BITMAP_BLOCKS.element(page.get(BITMAP_COUNT))?, block);
                page.update(BITMAP_COUNT, increment);
            }
            Self::AddFirstBitmap => {
                Self::AddBitmap { block: page.get(LAST_BUCKET).wrapping_add(2) }.apply(page)?;
            }
        }
        Ok(())
    }
}

/// The record gives only an estimate of the rows, from which the first buckets follow.
pub(super) fn build(delta: &mut Delta, mut main: Reader) -> Result<()> {
    let (rows, function, tuples_per_bucket) =
        (f64::from_bits(main.u64()?), main.u32()?, main.u16()?);
    let wanted = ((rows / f64::from(tuples_per_bucket)) as u32).clamp(2, FIRST_BUCKETS_MAX);
    let (phase, buckets) = phase_with(wanted);
    let high_mask = (buckets + 1).next_power_of_two() - 1;
    let bitmap_bytes: u16 = 1 << layout::USABLE_BYTES.ilog2();

    layout::initialize(delta, layout::META)?;
    delta.set(MAGIC, HASH_MAGIC)?;
    delta.set(VERSION, HASH_VERSION)?;
    delta.set(TUPLES_PER_BUCKET, tuples_per_bucket)?;
    delta.set(USABLE_BYTES, layout::USABLE_BYTES as u16)?;
    delta.set(BITMAP_BYTES, bitmap_bytes)?;
    delta.set(BITMAP_BITS_LOG2, (u32::from(bitmap_bytes) * u8::BITS).ilog2() as u16)?;
    delta.set(LAST_BUCKET, buckets - 1)?;
    delta.set(HIGH_MASK, high_mask)?;
    delta.set(LOW_MASK, high_mask >> 1)?;
    delta.set(PHASE, phase)?;
    delta.set(HASH_FUNCTION, function)?;
    delta.set(SPARE_PAGES.element(phase)?, 1)?;
    delta.end_contents_at(META_END)
}

/// The first phase with at least `wanted` buckets, and how many it has.
pub fn phase_with(wanted: u32) -> (u32, u32) {
    let doubled = wanted.next_power_of_two();
    let doubling = doubled.ilog2();
    if doubling < WHOLE_DOUBLINGS {
        return (doubling, doubled);
    }
    let step = doubled / 2 / PHASES_PER_DOUBLING;
    let steps = (wanted - doubled / 2).div_ceil(step);
    let earlier_phases = WHOLE_DOUBLINGS + (doubling - WHOLE_DOUBLINGS) * PHASES_PER_DOUBLING;
    (earlier_phases + steps - 1, doubled / 2 + steps * step)
}
