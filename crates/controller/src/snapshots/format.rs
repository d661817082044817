//! The bytes of a snapshot.
//!
//! | Bytes | Field (little-endian) |
//! |---|---|
//! | 8 | `SILT-CAT` |
//! | 4 | format version |
//! | 4 | CRC-32C of the rest |
//! | the rest | a zstd frame of rows, each a key and a value with four bytes of length before either |
//! | 12 | a skippable zstd frame with the [`seal`] of those rows, which Silt 0.2 does not write |

use std::io::Write;

use bytes::{Buf, Bytes};
use object_store::path::Path;
use silt_base::{Error, Result, checksum};
use silt_catalog::Entry;
use silt_objects::seal;

const MAGIC: &[u8; 8] = b"SILT-CAT";
const VERSION: u32 = 1;
const HEADER_BYTES: usize = 16;
/// The magic number of a skippable frame, and the length of its contents.
const SEAL_FRAME: [u8; 8] = [0x50, 0x2A, 0x4D, 0x18, seal::BYTES as u8, 0, 0, 0];
/// The fastest: most of a row is random ids, which no level shrinks.
const ZSTD_LEVEL: i32 = 1;

/// Compresses as it goes, so it is for a thread that may block.
pub fn encode(path: &Path, rows: impl Iterator<Item = Entry>) -> Result<Vec<u8>> {
    let mut frame = zstd::Encoder::new(Vec::new(), ZSTD_LEVEL)?;
    for Entry { key, value, .. } in rows {
        for field in [key.as_bytes(), &value] {
            frame.write_all(&u32::try_from(field.len()).map_err(Error::internal)?.to_le_bytes())?;
            frame.write_all(field)?;
        }
    }
    let mut body = frame.finish()?;
    body.extend(SEAL_FRAME);
    let body = seal::append(path, body);
    Ok([header_of(&body), body].concat())
}

pub fn decode(path: &Path, object: &[u8]) -> Result<Vec<(String, Bytes)>> {
    let version = object.strip_prefix(MAGIC).and_then(<[u8]>::first_chunk).copied();
    if let Some(version) = version.map(u32::from_le_bytes).filter(|&version| version != VERSION) {
        return Err(Error::damaged(format_args!(
            "it is damaged, or a later release wrote it: its format is {version}"
        )));
    }
    let body = object.split_at_checked(HEADER_BYTES);
    let body = body.filter(|(header, body)| **header == header_of(body));
    let (_, body) = body.ok_or_else(|| Error::damaged("it is damaged: its checksum is wrong"))?;
    if body[..body.len().saturating_sub(seal::BYTES)].ends_with(&SEAL_FRAME) {
        seal::strip(path, body)?;
    }
    let rows = zstd::decode_all(body).ok().and_then(|rows| split_rows(rows.into()));
    rows.ok_or_else(|| Error::damaged("it is damaged: its rows cannot be read"))
}

fn header_of(body: &[u8]) -> Vec<u8> {
    [&MAGIC[..], &VERSION.to_le_bytes(), &checksum(body).to_le_bytes()].concat()
}

fn split_rows(mut rest: Bytes) -> Option<Vec<(String, Bytes)>> {
    let field = |rest: &mut Bytes| {
        let length = rest.try_get_u32_le().ok()? as usize;
        (length <= rest.len()).then(|| rest.split_to(length))
    };
    let mut rows = Vec::new();
    while !rest.is_empty() {
        rows.push((String::from_utf8(field(&mut rest)?.into()).ok()?, field(&mut rest)?));
    }
    Some(rows)
}
