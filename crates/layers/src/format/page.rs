//! A page of a directory: rows of numbers, any of which is read without decoding the others.
//!
//! Each column is stored as its distance above a straight line, in as many bits as the largest
//! distance takes. So a column that is constant, or that counts up evenly, takes no bits at all.
//!
//! The bytes are the [`Column`]s in postcard, and then the rows' bits, lowest first and with no gaps.
//! The number of rows is stored with whatever refers to the page.

use serde::{Deserialize, Serialize};
use silt_base::{Error, Result};

use super::{serialize, take};

pub const COLUMNS: usize = 8;
/// A cell is taken from one load of this many bytes, so as many follow the last.
const WINDOW_BYTES: usize = size_of::<u128>();

pub type Row = [u64; COLUMNS];

/// The cell of row `n` is `base + step * n`, plus its stored bits. The arithmetic wraps.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Column {
    base: u64,
    step: u64,
    bits: u8,
}

/// How some rows are packed.
pub struct Layout {
    columns: [Column; COLUMNS],
    /// The first bit of each column within a row.
    starts: [u16; COLUMNS],
    row_bits: usize,
    rows: u32,
}

pub struct Page {
    layout: Layout,
    packed: Box<[u8]>,
}

impl Column {
    /// The narrower of a level line and one from the first cell to the last.
    fn fit(rows: &[Row], column: usize) -> Self {
        let along = |step: u64| {
            let (mut low, mut high, mut line) = (i128::MAX, i128::MIN, 0);
            for row in rows {
                let distance = i128::from(row[column]) - line;
                (low, high, line) =
                    (low.min(distance), high.max(distance), line + i128::from(step));
            }
            let bits = i128::BITS - (high - low).leading_zeros();
            Self { base: low as u64, step, bits: bits as u8 }
        };
        let rise = rows[rows.len() - 1][column].saturating_sub(rows[0][column]);
        match rise / (rows.len() as u64 - 1).max(1) {
            0 => along(0),
            step => std::cmp::min_by_key(along(0), along(step), |it| it.bits),
        }
    }

    fn line_at(&self, row: u32) -> u64 {
        self.base.wrapping_add(self.step.wrapping_mul(row.into()))
    }
}

impl Layout {
    /// There must be a row.
    pub fn fit(rows: &[Row]) -> Self {
        Self::new(std::array::from_fn(|column| Column::fit(rows, column)), rows.len() as u32)
    }

    fn new(columns: [Column; COLUMNS], rows: u32) -> Self {
        let mut row_bits = 0;
        let starts = columns.map(|column| {
            row_bits += u16::from(column.bits);
            row_bits - u16::from(column.bits)
        });
        Self { columns, starts, row_bits: row_bits.into(), rows }
    }

    pub fn rows(&self) -> u32 {
        self.rows
    }

    /// The size of the rows, without the columns' lines.
    pub fn packed_bytes(&self) -> usize {
        (self.rows as usize * self.row_bits).div_ceil(8)
    }

    /// Encodes the rows that it was fitted to.
    pub fn encode(&self, rows: &[Row]) -> Vec<u8> {
        assert_eq!(rows.len(), self.rows as usize);
        let mut bytes = serialize(&self.columns);
        let end = bytes.len() + self.packed_bytes();
        bytes.reserve_exact(self.packed_bytes() + WINDOW_BYTES);
        let (mut pending, mut pending_bits) = (0u128, 0);
        for (number, row) in (0..).zip(rows) {
            for (cell, column) in row.iter().zip(&self.columns).filter(|(_, it)| it.bits > 0) {
                pending |= u128::from(cell.wrapping_sub(column.line_at(number))) << pending_bits;
                pending_bits += u32::from(column.bits);
                if pending_bits >= u64::BITS {
                    bytes.extend((pending as u64).to_le_bytes());
                    (pending, pending_bits) = (pending >> u64::BITS, pending_bits - u64::BITS);
                }
            }
        }
        bytes.extend(pending.to_le_bytes());
        bytes.truncate(end);
        bytes
    }
}

impl Page {
    /// Reads only the columns' lines.
    pub fn open(mut bytes: &[u8], rows: u32) -> Result<Self> {
        let columns: [Column; COLUMNS] = take(&mut bytes)?;
        let layout = Layout::new(columns, rows);
        let has_wide_column = columns.iter().any(|it| u32::from(it.bits) > u64::BITS);
        if rows == 0 || has_wide_column || bytes.len() != layout.packed_bytes() {
            return Err(Error::damaged("a page of its directory does not match its header"));
        }
        Ok(Self { layout, packed: [bytes, &[0; WINDOW_BYTES]].concat().into() })
    }

    pub fn rows(&self) -> u32 {
        self.layout.rows
    }

    /// The memory that it holds apart from its own fields.
    pub fn held_bytes(&self) -> usize {
        self.packed.len()
    }

    /// How many rows begin with cells that are at most `probe`. They must be in that order.
    pub fn rows_upto(&self, probe: &[u64]) -> u32 {
        // Most often all but the last are the same in every row.
        let is_shared =
            |(cell, it): &(&u64, &Column)| (it.base, it.step, it.bits) == (**cell, 0, 0);
        let shared = probe.iter().zip(&self.layout.columns).take_while(is_shared).count();
        let (mut low, mut high) = (0, self.rows());
        while low < high {
            let middle = low.midpoint(high);
            let cells = (shared..probe.len()).map(|column| self.cell(middle, column));
            (low, high) = match cells.le(probe[shared..].iter().copied()) {
                true => (middle + 1, high),
                false => (low, middle),
            };
        }
        low
    }

    #[inline]
    pub fn cell(&self, row: u32, column: usize) -> u64 {
        let Layout { columns, starts, row_bits, .. } = &self.layout;
        let (line, bits) = (columns[column].line_at(row), columns[column].bits);
        if bits == 0 {
            return line;
        }
        let start = row as usize * row_bits + usize::from(starts[column]);
        let window = self.packed[start / 8..].first_chunk().expect("the rows are padded");
        let stored = (u128::from_le_bytes(*window) >> (start % 8)) as u64;
        line.wrapping_add(stored & (u64::MAX >> (u64::BITS - u32::from(bits))))
    }
}
