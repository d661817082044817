//! The compressed runs of rows that make up a posting tree's leaf.
//!
//! A segment is its first row, a count of bytes, and then the distance from each row to the next
//! as a variable-length number. It is padded to an even length.

use arrayvec::ArrayVec;
use silt_base::{Error, Result};

use super::layout::CONTENTS_BYTES_MAX;
use crate::page::{Field, Scalar, Tid};
use crate::reader::Reader;

const FIRST_ROW: Field<Tid> = Field::at(0);
const DISTANCES_BYTES: Field<u16> = Field::at(6);
const HEADER_BYTES: usize = 8;
/// A row is numbered by its block and this many bits of its slot.
const SLOT_BITS: u32 = 11;
const DIGIT_BITS: u32 = 7;
const MORE_DIGITS: u8 = 1 << DIGIT_BITS;

/// A leaf's new contents.
#[derive(Default)]
pub struct Segments(ArrayVec<u8, CONTENTS_BYTES_MAX>);

impl Segments {
    pub fn bytes(&self) -> &[u8] {
        &self.0
    }

    pub fn copy(&mut self, segments: &[u8]) -> Result<()> {
        let too_long = |_| Error::damaged("a posting tree's leaf outgrows its page");
        self.0.try_extend_from_slice(segments).map_err(too_long)
    }

    /// Adds one segment with the rows of `segment` and the plain, ascending `added`.
    pub fn merge(&mut self, segment: Option<&[u8]>, added: &[u8]) -> Result<()> {
        let added = added.chunks_exact(Tid::BYTES).map(|row| number_of(Tid::load(row)));
        let mut added = added.peekable();
        let mut writer = Writer { start: self.0.len(), segments: self, last: None };
        if let Some(segment) = segment {
            for_each_row(segment, |row| {
                while let Some(earlier) = added.next_if(|new| *new < row) {
                    writer.push(earlier)?;
                }
                writer.push(row)
            })?;
        }
        added.try_for_each(|row| writer.push(row))?;
        writer.finish()
    }
}

/// Takes one segment, with its padding.
pub fn read<'a>(reader: &mut Reader<'a>) -> Result<&'a [u8]> {
    let distances = usize::from(DISTANCES_BYTES.read(reader.rest())?);
    reader.take(HEADER_BYTES + distances.next_multiple_of(2))
}

fn number_of(row: Tid) -> u64 {
    u64::from(row.block) << SLOT_BITS | u64::from(row.slot)
}

fn for_each_row(segment: &[u8], mut visit: impl FnMut(u64) -> Result<()>) -> Result<()> {
    let mut row = number_of(FIRST_ROW.read(segment)?);
    let length = DISTANCES_BYTES.read(segment)?.into();
    let distances = Reader::new(segment).skip(HEADER_BYTES)?.take(length)?;
    visit(row)?;
    for digits in distances.split_inclusive(|digit| digit & MORE_DIGITS == 0) {
        let append = |sum: u64, digit: &u8| sum << DIGIT_BITS | u64::from(digit & !MORE_DIGITS);
        row = row.saturating_add(digits.iter().rev().fold(0, append));
        visit(row)?;
    }
    Ok(())
}

struct Writer<'a> {
    segments: &'a mut Segments,
    start: usize,
    last: Option<u64>,
}

impl Writer<'_> {
    fn push(&mut self, row: u64) -> Result<()> {
        let Some(last) = self.last.replace(row) else {
            let slot = (row & ((1 << SLOT_BITS) - 1)) as u16;
            let mut header = [0; HEADER_BYTES];
            FIRST_ROW.write(&mut header, Tid { block: (row >> SLOT_BITS) as u32, slot })?;
            return self.segments.copy(&header);
        };
        let mut distance =
            row.checked_sub(last).ok_or_else(|| Error::damaged("a segment's rows descend"))?;
        // A row that is already there has no distance, and so is not written again.
        while distance != 0 {
            let digit = distance as u8 & !MORE_DIGITS;
            distance >>= DIGIT_BITS;
            self.segments.copy(&[if distance == 0 { digit } else { digit | MORE_DIGITS }])?;
        }
        Ok(())
    }

    fn finish(self) -> Result<()> {
        if self.last.is_none() {
            return Ok(());
        }
        let segment = &mut self.segments.0[self.start..];
        let distances = segment.len() - HEADER_BYTES;
        DISTANCES_BYTES.write(segment, distances as u16)?;
        self.segments.copy(&[0][..distances % 2])
    }
}

/// What a record does to the segment with some number, counted before any of its changes.
pub enum Change<'a> {
    Delete,
    InsertBefore(&'a [u8]),
    Replace(&'a [u8]),
    /// Plain rows, ascending.
    AddRows(&'a [u8]),
}

impl<'a> Change<'a> {
    const DELETE: u8 = 1;
    const INSERT: u8 = 2;
    const REPLACE: u8 = 3;
    const ADD_ROWS: u8 = 4;

    /// Reads a segment's number and its change.
    pub fn read(reader: &mut Reader<'a>) -> Result<(usize, Self)> {
        let number = reader.u8()?.into();
        let change = match reader.u8()? {
            Self::DELETE => Self::Delete,
            Self::INSERT => Self::InsertBefore(read(reader)?),
            Self::REPLACE => Self::Replace(read(reader)?),
            Self::ADD_ROWS => {
                let count = usize::from(reader.u16()?);
                Self::AddRows(reader.take(count * Tid::BYTES)?)
            }
            _ => return Err(Error::damaged("an unknown change to a segment")),
        };
        Ok((number, change))
    }
}
