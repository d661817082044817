//! The bytes of the journal, all little-endian.
//!
//! ```text
//! batch  = header entry*
//! header = magic:4 length:4 sequence:8 checksum of entries:4 checksum of header:4
//! entry  = length:4 checksum:4 bytes
//! ```
//!
//! Entries have checksums of their own so that a few can be read without the rest of their batch.

use bytes::{Buf, BufMut};
use serde::Serialize;
use silt_base::{Error, Result, checksum};

use super::{Address, Position, Span};

/// As a length it is far beyond any entry's, which tells a header from an entry.
pub(super) const MAGIC: [u8; 4] = *b"SiL\xF7";
pub(super) const HEADER_BYTES: usize = 24;
const ENTRY_HEADER_BYTES: usize = 8;
/// A buffer that one huge batch grew beyond this is given back.
const BUFFER_BYTES_KEPT: usize = 4 << 20;

#[derive(Clone, Copy)]
pub(super) struct Header {
    pub length: u32,
    pub sequence: u64,
    pub checksum: u32,
}

impl Header {
    pub fn of(entries: &[u8], sequence: u64) -> Self {
        Self { length: entries.len() as u32, sequence, checksum: checksum(entries) }
    }

    pub fn encode(self, secret: u64, address: Address) -> [u8; HEADER_BYTES] {
        const FIELD_BYTES: usize = HEADER_BYTES - size_of::<u32>();
        let mut summed = [0; 2 * HEADER_BYTES];
        let mut rest = &mut summed[..];
        rest.put_slice(&MAGIC);
        rest.put_u32_le(self.length);
        rest.put_u64_le(self.sequence);
        rest.put_u32_le(self.checksum);
        rest.put_u64_le(secret);
        rest.put_u64_le(address.segment);
        rest.put_u32_le(address.offset);

        let mut header = [0; HEADER_BYTES];
        header[..FIELD_BYTES].copy_from_slice(&summed[..FIELD_BYTES]);
        header[FIELD_BYTES..].copy_from_slice(&checksum(&summed).to_le_bytes());
        header
    }

    /// The header at `address` in the bytes of its segment, if this journal wrote one there.
    pub fn decode(segment: &[u8], secret: u64, address: Address) -> Option<Self> {
        let bytes = segment.get(address.offset as usize..)?.get(..HEADER_BYTES)?;
        let mut rest = bytes.strip_prefix(&MAGIC)?;
        let (length, sequence) = (rest.get_u32_le(), rest.get_u64_le());
        let header = Self { length, sequence, checksum: rest.get_u32_le() };
        (header.encode(secret, address) == bytes).then_some(header)
    }
}

/// Entries that will be made durable together.
pub struct Batch(Vec<u8>);

impl Default for Batch {
    fn default() -> Self {
        Self(vec![0; HEADER_BYTES])
    }
}

impl Batch {
    pub fn is_empty(&self) -> bool {
        self.size() == HEADER_BYTES
    }

    pub fn size(&self) -> usize {
        self.0.len()
    }

    pub fn clear(&mut self) {
        self.0.truncate(HEADER_BYTES);
        self.0.shrink_to(BUFFER_BYTES_KEPT);
    }

    pub fn push(&mut self, entry: &impl Serialize) {
        let start = self.0.len();
        self.0.put_bytes(0, ENTRY_HEADER_BYTES);
        postcard::to_io(entry, &mut self.0).expect("a vector has room");
        let (mut header, bytes) = self.0[start..].split_at_mut(ENTRY_HEADER_BYTES);
        header.put_u32_le(bytes.len() as u32);
        header.put_u32_le(checksum(bytes));
    }

    /// The entries, each with its place if the batch starts at `start`.
    pub fn entries(&self, start: Address) -> impl Iterator<Item = Result<(Span, &[u8])>> {
        entries(&self.0, start)
    }

    pub(super) fn finish(&mut self, secret: u64, at: Position) -> &[u8] {
        let (header, entries) = self.0.split_at_mut(HEADER_BYTES);
        header.copy_from_slice(&Header::of(entries, at.sequence).encode(secret, at.address));
        &self.0
    }
}

/// Checks and splits `bytes`, which were read at `address` and may run through several batches.
pub fn entries(
    mut bytes: &[u8],
    mut address: Address,
) -> impl Iterator<Item = Result<(Span, &[u8])>> {
    std::iter::from_fn(move || {
        if bytes.starts_with(&MAGIC) && bytes.len() >= HEADER_BYTES {
            bytes.advance(HEADER_BYTES);
            address.offset += HEADER_BYTES as u32;
        }
        if bytes.is_empty() {
            return None;
        }
        let Some(entry) = first_entry(bytes) else {
            bytes = &[];
            return Some(Err(Error::damaged(format_args!("bad journal entry at {address:?}"))));
        };
        let span = Span { start: address, length: (ENTRY_HEADER_BYTES + entry.len()) as u32 };
        bytes.advance(span.length as usize);
        address.offset += span.length;
        Some(Ok((span, entry)))
    })
}

fn first_entry(mut bytes: &[u8]) -> Option<&[u8]> {
    let (length, expected) = (bytes.try_get_u32_le().ok()?, bytes.try_get_u32_le().ok()?);
    bytes.get(..length as usize).filter(|entry| !entry.is_empty() && checksum(entry) == expected)
}
