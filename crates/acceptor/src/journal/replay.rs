//! Reads the journal at start-up, and tells a torn tail from damage.

use silt_base::{Error, Result, checksum, planted};

use super::format::{HEADER_BYTES, Header, MAGIC, entries};
use super::{Address, Position, Segments, Span};

/// Shows `visit` the entries of every whole batch from `end` on, and returns where they end. It also
/// returns where the last begins, unless something after it shows that its sync had ended.
pub(super) fn replay(
    segments: &Segments,
    mut end: Position,
    mut visit: impl FnMut(Span, &[u8]) -> Result<()>,
) -> Result<(Position, Option<Address>)> {
    let secret = segments.layout().secret;
    let (first, mut unfinished) = (end.address, None);
    segments.file(first.segment)?;
    for segment in segments.numbers().into_iter().filter(|&number| number >= first.segment) {
        let bytes = segments.read_whole(segment)?;
        let mut address =
            if segment == first.segment { first } else { Address { segment, offset: 0 } };
        while let Some(batch) = whole_batch(&bytes, secret, address, end.sequence) {
            for entry in entries(batch, address) {
                let (span, entry) = entry?;
                visit(span, entry)?;
            }
            unfinished = Some(address);
            address.offset += batch.len() as u32;
            end = Position { address, sequence: end.sequence + 1 };
        }
        let newest = headers_from(&bytes, secret, address).map(|found| found.sequence).max();
        unfinished.take_if(|_| newest == Some(end.sequence));
        let later = newest > Some(end.sequence);
        if later && !planted::is_on("damage-passes-for-a-torn-tail") {
            return Err(Error::damaged(format_args!(
                "batch {} of the journal was synced but cannot be read at {:?}",
                end.sequence, end.address
            )));
        }
    }
    Ok((end, unfinished))
}

fn whole_batch(segment: &[u8], secret: u64, address: Address, sequence: u64) -> Option<&[u8]> {
    let header = Header::decode(segment, secret, address)?;
    let batch = segment[address.offset as usize..].get(..HEADER_BYTES + header.length as usize)?;
    let is_seal = header.length == 0;
    (header.sequence == sequence && !is_seal && checksum(&batch[HEADER_BYTES..]) == header.checksum)
        .then_some(batch)
}

fn headers_from(segment: &[u8], secret: u64, from: Address) -> impl Iterator<Item = Header> {
    let rest = segment.get(from.offset as usize..).unwrap_or_default();
    memchr::memmem::find_iter(rest, &MAGIC).filter_map(move |distance| {
        Header::decode(segment, secret, Address { offset: from.offset + distance as u32, ..from })
    })
}
