//! How records lie in the log: aligned, and cut by the headers of pages and segments.

use bytes::BufMut;
use serde::{Deserialize, Serialize};
use silt_base::{Lsn, PostgresVersion, Result};

use crate::format::Format;
use crate::reader::Reader;

pub const SEGMENT_BYTES: u64 = 16 << 20;
pub const LOG_PAGE_BYTES: u64 = 8192;
pub const RECORD_ALIGNMENT: u64 = 8;
/// Postgres's own timeline. Silt keeps the forks of history apart itself, so it never changes.
pub const POSTGRES_TIMELINE: u32 = 1;

const CONTINUES_RECORD: u16 = 1;
const STARTS_SEGMENT: u16 = 2;
pub const PAGE_HEADER_BYTES: u64 = 24;
const SEGMENT_HEADER_BYTES: u64 = 40;
/// A segment's name has its number in two parts, split where a position's text is.
const SEGMENTS_PER_PREFIX: u64 = (1 << 32) / SEGMENT_BYTES;

/// A place between two records.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Boundary {
    /// Where the record before it begins. The next record must name this.
    pub last_start: Lsn,
    /// Where that record ends, padding included.
    pub end: Lsn,
}

/// The name of the file in `pg_wal` that holds the byte at `position`.
pub fn segment_name(position: Lsn) -> String {
    let number = position.0 / SEGMENT_BYTES;
    let (high, low) = (number / SEGMENTS_PER_PREFIX, number % SEGMENTS_PER_PREFIX);
    format!("{POSTGRES_TIMELINE:08X}{high:08X}{low:08X}")
}

/// The position of a file's first byte, if `name` is a segment's.
pub fn segment_start(name: &str) -> Option<Lsn> {
    let part = |digits| u64::from_str_radix(name.get(digits)?, 16).ok();
    let number = part(8..16)? * SEGMENTS_PER_PREFIX + part(16..24)?;
    Some(Lsn(number.checked_mul(SEGMENT_BYTES)?)).filter(|start| segment_name(*start) == name)
}

pub fn round_down(position: Lsn, unit: u64) -> Lsn {
    Lsn(position.0 - position.0 % unit)
}

pub fn round_up(position: Lsn, unit: u64) -> Lsn {
    round_down(position + (unit - 1), unit)
}

/// `position`, or the end of the header that begins there.
pub fn skip_header(position: Lsn) -> Lsn {
    match (position.0 % SEGMENT_BYTES, position.0 % LOG_PAGE_BYTES) {
        (0, _) => position + SEGMENT_HEADER_BYTES,
        (_, 0) => position + PAGE_HEADER_BYTES,
        _ => position,
    }
}

/// The part of a record that lies on one page.
pub struct Piece {
    /// The page's start, if the page's header comes directly before this piece.
    pub header: Option<Lsn>,
    /// What that header must say is left of a record begun earlier.
    pub continued: u32,
    pub start: Lsn,
    pub length: usize,
}

/// The pieces of a record of `length` bytes that follows position `after`.
pub fn pieces(after: Lsn, length: u32) -> impl Iterator<Item = Piece> {
    let (mut position, mut left) = (after, length);
    std::iter::from_fn(move || {
        let start = skip_header(position);
        let taken = left.min((LOG_PAGE_BYTES - start.0 % LOG_PAGE_BYTES) as u32);
        let piece = Piece {
            header: (start != position).then_some(position),
            continued: if left == length { 0 } else { left },
            start,
            length: taken as usize,
        };
        (position, left) = (start + taken.into(), left - taken);
        (taken > 0).then_some(piece)
    })
}

/// Whether `bytes` begin with the header that belongs at `page`.
pub fn is_page_header(version: PostgresVersion, bytes: &[u8], page: Lsn, continued: u32) -> bool {
    let fields = |mut reader: Reader| -> Result<_> {
        let (magic, flags) = (reader.u16()?, reader.u16()? & (CONTINUES_RECORD | STARTS_SEGMENT));
        Ok((magic, flags, reader.u32()?, reader.u64()?, reader.u32()?))
    };
    let magic = Format::of(version).wal_magic;
    let expected = (magic, header_flags(page, continued), POSTGRES_TIMELINE, page.0, continued);
    fields(Reader::new(bytes)) == Ok(expected)
}

pub fn page_header(
    version: PostgresVersion,
    page: Lsn,
    continued: u32,
    system_identifier: u64,
) -> Vec<u8> {
    let mut header = Vec::new();
    header.put_u16_le(Format::of(version).wal_magic);
    header.put_u16_le(header_flags(page, continued));
    header.put_u32_le(POSTGRES_TIMELINE);
    header.put_u64_le(page.0);
    header.put_u64_le(continued.into());
    if page.0.is_multiple_of(SEGMENT_BYTES) {
        header.put_u64_le(system_identifier);
        header.put_u32_le(SEGMENT_BYTES as u32);
        header.put_u32_le(LOG_PAGE_BYTES as u32);
    }
    header
}

fn header_flags(page: Lsn, continued: u32) -> u16 {
    let continues = if continued > 0 { CONTINUES_RECORD } else { 0 };
    continues | if page.0.is_multiple_of(SEGMENT_BYTES) { STARTS_SEGMENT } else { 0 }
}

/// The log that holds just `record`, from position `after` to the record's end.
pub fn lay_out(
    version: PostgresVersion,
    mut record: &[u8],
    after: Lsn,
    system_identifier: u64,
) -> Vec<u8> {
    let mut log = Vec::new();
    for piece in pieces(after, record.len() as u32) {
        if let Some(page) = piece.header {
            log.extend(page_header(version, page, piece.continued, system_identifier));
        }
        let (part, rest) = record.split_at(piece.length);
        log.extend(part);
        record = rest;
    }
    log.resize(log.len().next_multiple_of(RECORD_ALIGNMENT as usize), 0);
    log
}
