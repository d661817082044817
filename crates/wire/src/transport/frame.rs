//! A message on the wire: its length, its checksum, then its `postcard` encoding.

use bytes::{BufMut, BytesMut};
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

pub(super) struct Header {
    pub length: usize,
    checksum: u32,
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
        Ok(Self { length, checksum: (both >> 32) as u32 })
    }

    pub fn check(&self, body: &[u8]) -> Result<()> {
        let intact = body.len() == self.length && checksum(body) == self.checksum;
        if intact { Ok(()) } else { Err(connection_failed("a message is damaged")) }
    }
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
