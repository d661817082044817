//! Finds the next whole record in the bytes of the log.

use silt_base::{Error, Lsn, PostgresVersion};

use super::layout::{self, Boundary, RECORD_ALIGNMENT, SEGMENT_BYTES};
use super::operation::xlog;
use super::record::{self, HEADER_BYTES, Manager};

/// With its page headers and one more segment of log, such a record still fits a run of 64 MiB.
pub const RECORD_BYTES_MAX: u32 = 47 << 20;

/// A record with the right checksum, in the right place.
pub struct Frame<'a> {
    /// Without page headers or padding.
    pub record: &'a [u8],
    pub boundary: Boundary,
}

/// Why the bytes are not the next record.
pub struct Flaw {
    /// Only bytes before this position were judged.
    pub reach: Lsn,
    pub error: Error,
}

/// Keeps the buffer in which a record that spans pages is put together.
pub struct Framer {
    version: PostgresVersion,
    joined: Vec<u8>,
}

impl Framer {
    /// One large record should not leave every timeline holding a large buffer.
    const KEPT_BYTES_MAX: usize = 512 << 10;

    pub fn new(version: PostgresVersion) -> Self {
        Self { version, joined: Vec::new() }
    }

    /// The record at the front of `log`, or `None` if it is not all there. `log` begins at
    /// `after`, the end of the record that begins at `last_start`, if that is known.
    pub fn frame<'a>(
        &'a mut self,
        log: &'a [u8],
        after: Lsn,
        last_start: Option<Lsn>,
    ) -> Result<Option<Frame<'a>>, Flaw> {
        let start = layout::skip_header(after);
        let offset = |position: Lsn| position.since(after) as usize;
        let flaw = |reach, what: &str| Flaw {
            reach,
            error: Error::damaged(format_args!("the log record at {start} {what}")),
        };

        // Records are aligned, so the length that begins one is never cut by a page's end.
        let Some(length) = log.get(offset(start)..).and_then(<[u8]>::first_chunk) else {
            return Ok(None);
        };
        let length = u32::from_le_bytes(*length);
        if length < HEADER_BYTES as u32 {
            return Err(flaw(start + RECORD_ALIGNMENT, "is shorter than a header"));
        } else if length > RECORD_BYTES_MAX {
            return Err(Flaw { reach: start + RECORD_ALIGNMENT, error: too_long(length) });
        }
        let last = layout::pieces(after, length).last().expect("a record is not empty");
        let mut end = layout::round_up(last.start + last.length as u64, RECORD_ALIGNMENT);
        if log.len() < offset(end) {
            return Ok(None);
        }

        let bytes = self.join(log, after, length).ok_or_else(|| flaw(end, "has a bad page"))?;
        let header = record::Header::decode(bytes).map_err(|error| Flaw { reach: end, error })?;
        if last_start.is_some_and(|last_start| last_start != header.previous) {
            return Err(flaw(end, "does not follow the record before it"));
        } else if header.checksum != record::checksum(bytes) {
            return Err(flaw(end, "has the wrong checksum"));
        }
        if header.manager == Manager::Xlog as u8 && header.info & xlog::MASK == xlog::SWITCH {
            end = layout::round_up(end, SEGMENT_BYTES);
        }
        let boundary = Boundary { last_start: start, end };
        Ok((offset(end) <= log.len()).then_some(Frame { record: bytes, boundary }))
    }

    /// Gives back the room that a large record took.
    pub fn forget(&mut self) {
        self.joined.clear();
        self.joined.shrink_to(Self::KEPT_BYTES_MAX);
    }

    /// The record without the page headers in it, or `None` if one of those is wrong.
    fn join<'a>(&'a mut self, log: &'a [u8], after: Lsn, length: u32) -> Option<&'a [u8]> {
        let from = |position: Lsn| &log[position.since(after) as usize..];
        self.forget();
        for piece in layout::pieces(after, length) {
            if let Some(page) = piece.header
                && !layout::is_page_header(self.version, from(page), page, piece.continued)
            {
                return None;
            }
            let bytes = &from(piece.start)[..piece.length];
            if piece.length == length as usize {
                return Some(bytes);
            }
            self.joined.reserve_exact(length as usize - self.joined.len());
            self.joined.extend_from_slice(bytes);
        }
        Some(&self.joined)
    }
}

/// The end of the last whole record in `log`, which begins at the record's end `after`.
pub fn last_record_end(version: PostgresVersion, log: &[u8], after: Lsn) -> Result<Lsn, Error> {
    let (mut framer, mut end) = (Framer::new(version), after);
    loop {
        let rest = &log[end.since(after) as usize..];
        match framer.frame(rest, end, None).map_err(|flaw| flaw.error)? {
            Some(frame) => end = frame.boundary.end,
            None => return Ok(end),
        }
    }
}

fn too_long(length: u32) -> Error {
    Error::invalid(format_args!(
        "a log record of {length} bytes is over the limit of {} MiB",
        RECORD_BYTES_MAX >> 20
    ))
}
