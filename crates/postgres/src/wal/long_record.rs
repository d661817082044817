//! Shortens a record that is over the limit, by dropping what nothing will read.
//!
//! Of a logical message that is all, since no branch is decoded. Of a commit it is the invalidation
//! messages. Postgres logs one of 16 bytes for nearly every command that changes a catalog, such as
//! each `lo_create`. Only a standby that replays the record needs them, and no compute does that.
//!
//! Later LSNs must not move, so a filler record takes the place of the first messages:
//!
//! ```text
//! before  | header, lists | messages . . . . . . . . . . . . . . . . . . | rest |
//! after   | XLOG_NOOP . . . . . . . . . . . . . | header, lists | . . . . | rest |
//! ```
//!
//! That is repeated until the record fits. A log that ends with a filler has not committed.

use crc_fast::CrcAlgorithm::Crc32Iscsi;
use silt_base::{Lsn, PostgresVersion, checksum, planted};

use super::effect::{Ending, INVALIDATION_BYTES};
use super::frame::RECORD_BYTES_MAX;
use super::layout::{self, Boundary, LOG_PAGE_BYTES, PAGE_HEADER_BYTES};
use super::operation::{transaction, xlog};
use super::record::{self, CHECKSUM_AT, HEADER_BYTES, Header, Manager, TAG_MAIN_LONG, TAG_ORIGIN};
use crate::reader::Reader;

/// How much of a record is rewritten at a time. It never reaches the record's last page, so it is
/// settled by the time that Postgres has written the whole record.
const WINDOW_BYTES: u32 = RECORD_BYTES_MAX - LOG_PAGE_BYTES as u32;
/// Each step copies the window, so it must gain enough.
const FILLER_BYTES_MIN: usize = 1 << 20;

pub enum Attempt {
    /// The log now begins with a filler, and the record begins at this LSN.
    Moved(Lsn),
    /// Postgres has yet to write enough of the record.
    TooEarly,
    /// The record is of another kind, or has too little to drop.
    Impossible,
}

/// `log` begins at `after`, with a record that should name `named` as the one before it. Its bytes
/// before `settled` are final.
pub fn shorten(
    version: PostgresVersion,
    log: &mut [u8],
    after: Boundary,
    named: Lsn,
    settled: Lsn,
) -> Attempt {
    let Some(header) = read(log, after.end, HEADER_BYTES as u32, settled) else {
        return Attempt::TooEarly;
    };
    let can_shrink = |header: &Header| {
        header.length > RECORD_BYTES_MAX
            && header.previous == named
            && (is_commit(header) || is_unread(header))
            && !planted::is_on("long-records-stay-long")
    };
    let Some(header) = Header::decode(&header).ok().filter(can_shrink) else {
        return Attempt::Impossible;
    };
    let Some(window) = read(log, after.end, WINDOW_BYTES, settled) else {
        return Attempt::TooEarly;
    };
    let Some((front, dropped)) =
        new_front(version, header, &window, layout::skip_header(after.end))
    else {
        return Attempt::Impossible;
    };
    drop(window);
    write(version, log, after.end, dropped, &filler(dropped, after.last_start));
    let moved = end_of(after.end, dropped);
    write(
        version,
        &mut log[moved.since(after.end) as usize..],
        moved,
        header.length - dropped,
        &front,
    );
    Attempt::Moved(layout::skip_header(moved))
}

/// Makes the whole record at the front of `log` name the one that really is before it.
pub fn relink(version: PostgresVersion, log: &mut [u8], after: Boundary) {
    let bytes = read(log, after.end, HEADER_BYTES as u32, Lsn::MAX).expect("all is settled");
    let old = Header::decode(&bytes).expect("it is long enough");
    let mut new = Header { previous: after.last_start, ..old };
    new.checksum ^= header_sum(&bytes) ^ header_sum(&new.encode());
    write(version, log, after.end, new.length, &new.encode());
}

fn is_commit(header: &Header) -> bool {
    let operation = header.info & (transaction::MASK | transaction::HAS_FLAGS);
    header.manager == Manager::Transaction as u8
        && operation == transaction::COMMIT | transaction::HAS_FLAGS
}

/// A logical message, or the filler that shortening it has made of its rest.
fn is_unread(header: &Header) -> bool {
    header.manager == Manager::LogicalMessage as u8
        || (header.manager, header.info) == (Manager::Xlog as u8, xlog::NOTHING)
}

/// The record up to what is dropped, once it lacks all of that in `window`, and the bytes dropped.
fn new_front(
    version: PostgresVersion,
    header: Header,
    window: &[u8],
    previous: Lsn,
) -> Option<(Vec<u8>, u32)> {
    let reader = &mut Reader::new(&window[HEADER_BYTES..]);
    let offset = |reader: &Reader| window.len() - reader.rest().len();
    if reader.rest().first() == Some(&TAG_ORIGIN) {
        reader.skip(1 + size_of::<u16>()).ok()?;
    }
    reader.u8().ok().filter(|tag| *tag == TAG_MAIN_LONG)?;
    let (main_length_at, main_length) = (offset(reader), reader.u32().ok()?);
    // Whole messages keep the rest aligned too.
    let fitting = |reader: &Reader| (reader.rest().len() / INVALIDATION_BYTES) as u32;
    let (mut new, mut front) = (header, window[..offset(reader)].to_vec());
    let messages = if is_commit(&header) {
        Ending::skip_to_invalidations(reader, version).ok().filter(|has_any| *has_any)?;
        front = window[..offset(reader)].to_vec();
        let count = reader.u32().ok()?;
        let messages = count.min(fitting(reader));
        front.extend((count - messages).to_le_bytes());
        messages
    } else {
        (new.manager, new.info) = (Manager::Xlog as u8, xlog::NOTHING);
        fitting(reader)
    };
    let dropped = Some(messages as usize * INVALIDATION_BYTES);
    let dropped = dropped.filter(|it| *it >= FILLER_BYTES_MIN)? as u32;
    front[main_length_at..][..4].copy_from_slice(&main_length.checked_sub(dropped)?.to_le_bytes());

    // A CRC is linear, so the new one follows from the old one and from what has changed. It is
    // right only if the old one was, and the rest of the record need not have been written.
    let replaced = &window[..front.len() + dropped as usize];
    let change = checksum(&replaced[HEADER_BYTES..]) ^ checksum(&front[HEADER_BYTES..]);
    let following = header.length as usize - replaced.len() + CHECKSUM_AT;
    let change = crc_fast::checksum_combine(Crc32Iscsi, change.into(), 0, following as u64) as u32;
    (new.length, new.previous) = (header.length - dropped, previous);
    new.checksum ^= change ^ header_sum(window) ^ header_sum(&new.encode());
    front[..HEADER_BYTES].copy_from_slice(&new.encode());
    Some((front, dropped))
}

fn header_sum(header: &[u8]) -> u32 {
    checksum(&header[..CHECKSUM_AT])
}

fn filler(length: u32, previous: Lsn) -> Vec<u8> {
    let (info, manager) = (xlog::NOTHING, Manager::Xlog as u8);
    let header = Header { length, xid: 0, previous, info, manager, checksum: 0 };
    let mut record = [&header.encode()[..], &[TAG_MAIN_LONG]].concat();
    record.extend((length - (record.len() + size_of::<u32>()) as u32).to_le_bytes());
    record.resize(length as usize, 0);
    let header = Header { checksum: record::checksum(&record), ..header };
    record[..HEADER_BYTES].copy_from_slice(&header.encode());
    record
}

/// Where the first `length` bytes of the record that follows `after` end.
fn end_of(after: Lsn, length: u32) -> Lsn {
    layout::pieces(after, length).last().map_or(after, |last| last.start + last.length as u64)
}

/// The first `length` bytes of the record at the front of `log`, if they are settled.
fn read(log: &[u8], after: Lsn, length: u32, settled: Lsn) -> Option<Vec<u8>> {
    let pieces = layout::pieces(after, length);
    let parts = pieces.map(|piece| &log[piece.start.since(after) as usize..][..piece.length]);
    (end_of(after, length) <= settled).then(|| Vec::from_iter(parts).concat())
}

/// Overwrites the front of `log` with the first bytes of a record of `length`, and with the headers
/// of their pages. What a segment's header has beyond a page's stays.
fn write(version: PostgresVersion, log: &mut [u8], after: Lsn, length: u32, mut bytes: &[u8]) {
    let mut put = |at: Lsn, part: &[u8]| {
        log[at.since(after) as usize..][..part.len()].copy_from_slice(part);
    };
    for piece in layout::pieces(after, length) {
        let (part, rest) = bytes.split_at(piece.length.min(bytes.len()));
        if part.is_empty() {
            return;
        }
        if let Some(page) = piece.header {
            let header = layout::page_header(version, page, piece.continued, 0);
            put(page, &header[..PAGE_HEADER_BYTES as usize]);
        }
        put(piece.start, part);
        bytes = rest;
    }
}

#[cfg(test)]
mod tests {
    use bytes::BufMut;
    use silt_base::PostgresVersion::V18;

    use super::*;
    use crate::wal::WalValidator;
    use crate::wal::effect::{Effect, TransactionEffect};
    use crate::wal::frame::Framer;
    use crate::wal::record::Record;

    const START: Boundary = Boundary { last_start: Lsn(0x100_0028), end: Lsn(0x100_1FF0) };
    /// Postgres's flags for subtransactions, invalidations and a replication origin.
    const FLAGS: u32 = 0b10_1010;

    /// Commits of transactions 10, 11, ... with a subtransaction and this many messages each.
    fn commits(messages: &[u32]) -> Vec<u8> {
        let (mut log, mut previous) = (Vec::new(), START.last_start);
        for (xid, &count) in (10..).zip(messages) {
            let mut main = vec![0; 8];
            [FLAGS, 1, xid + 100, count].into_iter().for_each(|it| main.put_u32_le(it));
            main.put_bytes(7, count as usize * INVALIDATION_BYTES);
            [0, xid.into()].into_iter().for_each(|it| main.put_u64_le(it));
            let directory = [TAG_ORIGIN, 3, 0, TAG_MAIN_LONG];
            let main_length = (main.len() as u32).to_le_bytes();
            let mut record = [&[0; HEADER_BYTES][..], &directory, &main_length, &main].concat();
            let (info, manager) = (transaction::HAS_FLAGS, Manager::Transaction as u8);
            let length = record.len() as u32;
            let mut header = Header { length, xid, previous, info, manager, checksum: 0 };
            record[..HEADER_BYTES].copy_from_slice(&header.encode());
            header.checksum = record::checksum(&record);
            record[..HEADER_BYTES].copy_from_slice(&header.encode());
            let after = START.end + log.len() as u64;
            previous = layout::skip_header(after);
            log.extend(layout::lay_out(V18, &record, after, 5));
        }
        log
    }

    /// Writes `log` as Postgres does, and returns the transactions that storage finds committed.
    fn committed(log: &[u8]) -> silt_base::Result<Vec<u32>> {
        const WRITE_BYTES: usize = 256 << 10;
        let (mut validator, mut framer) = (WalValidator::new(V18, START), Framer::new(V18));
        let (mut stored, mut xids) = (START, Vec::new());
        for (offset, part) in (0..).step_by(WRITE_BYTES).zip(log.chunks(WRITE_BYTES)) {
            let Some(run) = validator.write(START.end + offset, part)? else { continue };
            assert!(run.start == stored.end && run.bytes.len() <= 64 << 20);
            while stored.end < run.end() {
                let rest = &run.bytes[stored.end.since(run.start) as usize..];
                let framed = framer.frame(rest, stored.end, Some(stored.last_start));
                let frame = framed.map_err(|flaw| flaw.error).unwrap().unwrap();
                let effect = Effect::decode(&Record::decode(V18, frame.record).unwrap()).unwrap();
                if let Effect::Transactions(TransactionEffect::End(ending)) = effect {
                    assert!(run.must_wait && ending.origin_time == i64::from(ending.xid));
                    xids.extend(ending.xids());
                }
                stored = frame.boundary;
            }
        }
        assert_eq!(stored.end, START.end + log.len() as u64);
        Ok(xids)
    }

    #[test]
    fn a_commit_with_millions_of_invalidations_is_stored_and_so_is_what_follows() {
        let just_over = RECORD_BYTES_MAX / INVALIDATION_BYTES as u32 - 4;
        let log = commits(&[6_500_000, just_over, 2, 0]);
        assert_eq!(committed(&log).unwrap(), [10, 110, 11, 111, 12, 112, 13, 113]);
    }

    #[test]
    fn damage_among_the_dropped_messages_is_still_noticed() {
        let mut log = commits(&[3_200_000, 1000]);
        log[1_000_000] ^= 1;
        let error = committed(&log).unwrap_err().to_string();
        assert!(error.contains("wrong checksum"), "{error}");
    }
}
