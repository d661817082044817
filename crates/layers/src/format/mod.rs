//! The stored formats. Nothing here does I/O.
//!
//! A layer is a sequence of compressed blocks followed by its directory. Checksums form a tree: a
//! manifest holds its own and those of each directory and of its index, an index holds that of each
//! page, and the directory has that of each block. So bytes that are intact but come from the wrong
//! place fail their check too.

mod block;
mod directory;
mod index;
mod legacy;
mod manifest;
mod page;
mod table;
mod writer;

use std::ops::Range;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use silt_base::{Error, Result, checksum};

pub use block::Block;
pub use directory::Directory;
pub use index::{Index, Listed};
pub use manifest::{
    IndexRecord, LayerId, LayerRecord, Manifest, OwnerEpoch, PartName, PartRecord, RunRecord, Span,
    Survey, Surveys,
};
pub use page::Page;
pub use table::{Lacking, PagePlace, Pages};
pub use writer::{NewLayer, RunWriter, raw_size};

/// A stretch of a layer, and the checksum of its bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extent {
    pub offset: u64,
    pub length: u32,
    pub checksum: u32,
}

impl Extent {
    /// Adds `bytes` to the end of `layer`.
    fn append(layer: &mut Vec<u8>, bytes: &[u8]) -> Self {
        let offset = layer.len() as u64;
        layer.extend_from_slice(bytes);
        Self { offset, length: bytes.len() as u32, checksum: checksum(bytes) }
    }

    pub fn range(&self) -> Range<u64> {
        self.offset..self.offset + u64::from(self.length)
    }

    pub fn verify(&self, bytes: &[u8]) -> Result<()> {
        if bytes.len() == self.length as usize && checksum(bytes) == self.checksum {
            return Ok(());
        }
        Err(Error::damaged(format_args!("bytes {:?} fail their checksum", self.range())))
    }
}

fn compress(bytes: &[u8]) -> Vec<u8> {
    lz4_flex::block::compress_prepend_size(bytes)
}

fn decompress(bytes: &[u8]) -> Result<Vec<u8>> {
    lz4_flex::block::decompress_size_prepended(bytes).map_err(Error::damaged)
}

fn serialize(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("a vector has room")
}

fn encode_versioned(version: u8, value: &impl Serialize) -> Vec<u8> {
    with_version(version, &serialize(value))
}

fn with_version(version: u8, serialized: &[u8]) -> Vec<u8> {
    [&[version], compress(serialized).as_slice()].concat()
}

/// The version, which is at most `newest`, and the serialized value.
fn decode_versioned(newest: u8, bytes: &[u8]) -> Result<(u8, Vec<u8>)> {
    match bytes.split_first() {
        Some((version, body)) if (1..=newest).contains(version) => {
            Ok((*version, decompress(body)?))
        }
        Some((version, _)) => Err(too_new(*version, newest)),
        None => Err(Error::damaged("it is empty")),
    }
}

fn too_new(version: u8, newest: u8) -> Error {
    Error::damaged(format_args!(
        "it is in format {version}, and this release reads only up to format {newest}"
    ))
}

/// A whole file or object: a version, `value`, and a checksum of both.
pub fn encode_sealed(version: u8, value: &impl Serialize) -> Vec<u8> {
    with_checksum(encode_versioned(version, value))
}

fn with_checksum(mut bytes: Vec<u8>) -> Vec<u8> {
    bytes.extend(checksum(&bytes).to_le_bytes());
    bytes
}

pub fn decode_sealed<T: DeserializeOwned>(version: u8, bytes: &[u8]) -> Result<T> {
    deserialize(&unseal(version, bytes)?.1)
}

/// As [`decode_versioned`], for what [`encode_sealed`] made.
fn unseal(newest: u8, bytes: &[u8]) -> Result<(u8, Vec<u8>)> {
    match bytes.split_last_chunk() {
        Some((body, sum)) if checksum(body).to_le_bytes() == *sum => decode_versioned(newest, body),
        _ => Err(Error::damaged("it fails its checksum")),
    }
}

fn deserialize<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    postcard::from_bytes(bytes).map_err(Error::damaged)
}

/// Deserializes the next value of `rest`.
fn take<T: DeserializeOwned>(rest: &mut &[u8]) -> Result<T> {
    let value;
    (value, *rest) = postcard::take_from_bytes(rest).map_err(Error::damaged)?;
    Ok(value)
}

/// Refuses bytes after the value.
fn deserialize_all<T: DeserializeOwned>(mut bytes: &[u8]) -> Result<T> {
    let value = take(&mut bytes)?;
    bytes.is_empty().then_some(value).ok_or_else(|| Error::damaged("it has bytes after its end"))
}
