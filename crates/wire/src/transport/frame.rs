//! A message on the wire: its length, its checksum, then its `postcard` encoding.
//!
//! If the length's highest bit is set, the encoding is compressed with LZ4, and begins with its own length.

use bytes::{BufMut, Bytes, BytesMut};
use serde::Serialize;
use serde::de::DeserializeOwned;
use silt_base::{Error, Result, checksum};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use super::connection_failed;

pub(super) const HEADER_BYTES: usize = 8;
/// Room for the largest run of log, 64 MiB, and what travels with it.
pub(super) const MESSAGE_BYTES_MAX: usize = 80 << 20;
/// For messages outside a channel. The token of the deepest lineage fits.
const GREETING_BYTES_MAX: usize = 2 << 20;
const COMPRESSED: u32 = 1 << 31;

pub(super) fn encode(message: &impl Serialize, into: &mut BytesMut) -> Result<()> {
    let start = into.len();
    into.put_bytes(0, HEADER_BYTES);
    let encoded = postcard::to_io(message, into.writer()).map(drop);
    let length = into.len() - start - HEADER_BYTES;
    if encoded.is_err() || length > MESSAGE_BYTES_MAX {
        into.truncate(start);
        return Err(Error::invalid(format_args!("cannot send a message of {length} bytes")));
    }
    let (header, body) = into[start..].split_at_mut(HEADER_BYTES);
    header[..4].copy_from_slice(&(length as u32).to_le_bytes());
    header[4..].copy_from_slice(&checksum(body).to_le_bytes());
    Ok(())
}

/// Makes one encoded message shorter, if it can. The checksum stays that of the plain bytes.
pub(super) fn compress(frame: &mut BytesMut) {
    let packed = lz4_flex::block::compress_prepend_size(&frame[HEADER_BYTES..]);
    if HEADER_BYTES + packed.len() < frame.len() {
        frame[..4].copy_from_slice(&(packed.len() as u32 | COMPRESSED).to_le_bytes());
        frame.truncate(HEADER_BYTES);
        frame.put_slice(&packed);
    }
}

pub(super) struct Header {
    pub length: usize,
    checksum: u32,
    is_compressed: bool,
}

impl Header {
    pub fn parse(bytes: [u8; HEADER_BYTES], length_max: usize) -> Result<Self> {
        let both = u64::from_le_bytes(bytes);
        let length = both as u32 as usize;
        if length > length_max {
            return Err(connection_failed(format_args!(
                "a message of {length} bytes is too large"
            )));
        }
        Ok(Self { length, checksum: (both >> 32) as u32, is_compressed: false })
    }

    /// Like [`Self::parse`], for a message that may be compressed.
    pub fn parse_either(mut bytes: [u8; HEADER_BYTES]) -> Result<Self> {
        let length = u64::from_le_bytes(bytes) as u32;
        bytes[..4].copy_from_slice(&(length & !COMPRESSED).to_le_bytes());
        let is_compressed = length & COMPRESSED != 0;
        Ok(Self { is_compressed, ..Self::parse(bytes, MESSAGE_BYTES_MAX)? })
    }

    pub fn check(&self, body: &[u8]) -> Result<()> {
        let intact = body.len() == self.length && checksum(body) == self.checksum;
        if intact { Ok(()) } else { Err(damaged()) }
    }

    /// The message's encoding, given the bytes that followed this header.
    pub fn open(self, body: Bytes) -> Result<Bytes> {
        if !self.is_compressed {
            return self.check(&body).map(|()| body);
        }
        let sized = lz4_flex::block::uncompressed_size(&body).ok();
        // LZ4 shrinks nothing by more than this, so a claimed length costs little more than its bytes.
        let length_max = MESSAGE_BYTES_MAX.min(body.len() * 256);
        let (length, packed) = sized.filter(|it| it.0 <= length_max).ok_or_else(damaged)?;
        let plain = lz4_flex::block::decompress(packed, length).map_err(|_| damaged())?;
        Self { length, ..self }.check(&plain).map(|()| plain.into())
    }
}

fn damaged() -> Error {
    connection_failed("a message is damaged")
}

pub(super) fn decode<T: DeserializeOwned>(body: &[u8]) -> Result<T> {
    postcard::from_bytes(body).map_err(connection_failed)
}

/// Writes one small message to a bare stream.
pub async fn write_message(
    stream: &mut (impl AsyncWrite + Unpin),
    message: &impl Serialize,
) -> Result<()> {
    let mut bytes = BytesMut::new();
    encode(message, &mut bytes)?;
    stream.write_all(&bytes).await.map_err(connection_failed)?;
    stream.flush().await.map_err(connection_failed)
}

/// Reads one small message from a bare stream, and not a byte more.
pub async fn read_message<T: DeserializeOwned>(stream: &mut (impl AsyncRead + Unpin)) -> Result<T> {
    decode(&read_within(stream, GREETING_BYTES_MAX).await?)
}

pub(super) async fn read_within(
    stream: &mut (impl AsyncRead + Unpin),
    length_max: usize,
) -> Result<Vec<u8>> {
    let mut header = [0; HEADER_BYTES];
    stream.read_exact(&mut header).await.map_err(connection_failed)?;
    let header = Header::parse(header, length_max)?;
    // Grown as bytes arrive, so that a claimed length alone costs no memory.
    let mut body = Vec::with_capacity(header.length.min(4096));
    stream.take(header.length as u64).read_to_end(&mut body).await.map_err(connection_failed)?;
    header.check(&body)?;
    Ok(body)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn open(frame: &[u8]) -> Result<Vec<u8>> {
        let header = Header::parse_either(*frame.first_chunk().unwrap())?;
        let body = frame.get(HEADER_BYTES..HEADER_BYTES + header.length).ok_or_else(damaged)?;
        decode(&header.open(Bytes::copy_from_slice(body))?)
    }

    fn compressed(message: &Vec<u8>) -> BytesMut {
        let mut frame = BytesMut::new();
        encode(message, &mut frame).unwrap();
        compress(&mut frame);
        frame
    }

    #[test]
    fn a_compressed_message_opens_as_it_was_or_not_at_all() {
        for message in [vec![0; 16 << 20], vec![], (0..999).map(|_| rand::random()).collect()] {
            assert!(open(&compressed(&message)).unwrap() == message);
        }
        let message = b"a row of a table, ".repeat(500);
        let frame = compressed(&message);
        assert!(frame.len() < 200);
        assert!(Header::parse(*frame.first_chunk().unwrap(), MESSAGE_BYTES_MAX).is_err());
        for bit in 0..8 * frame.len() {
            let mut flipped = frame.clone();
            flipped[bit / 8] ^= 1 << (bit % 8);
            assert!(open(&flipped).ok().is_none_or(|it| it == message), "bit {bit}");
        }
    }
}
